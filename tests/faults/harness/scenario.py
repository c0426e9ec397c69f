"""A cluster with a recording client, for tests of one specific fault."""

import contextlib

from caravel.cluster.inspection import probe_replicas
from caravel.cluster.shard_requests import call_shard
from caravel.protocol.client_messages import ListWorkers, TransferLeadership, WorkerInfo
from tests.faults.harness.checker import check_history
from tests.faults.harness.cluster import FaultCluster
from tests.faults.harness.load import Load, LoadSettings
from tests.faults.harness.patches import build_patch_environment
from tests.faults.harness.recording_client import RecordingClient
from tests.support import wait_until

RUN_TIMEOUT_S = 120
LIGHT_LOAD = LoadSettings(concurrency=6, rate=8, run_timeout_s=RUN_TIMEOUT_S)


@contextlib.contextmanager
def open_scenario(directory, patches=(), **cluster_options):
    environment = build_patch_environment(directory, patches)
    with (
        FaultCluster(directory, environment=environment, **cluster_options) as cluster,
        contextlib.closing(RecordingClient(cluster.cluster_file, directory)) as client,
    ):
        yield Scenario(cluster, client)


class Scenario:
    """A run is the tuple of its key and its ID."""

    def __init__(self, cluster, client):
        self.cluster, self.client, self.directory = cluster, client, cluster.directory
        self.runs = []

    def submit_graph(self, graph, **options):
        record = self.client.submit_graph(graph, **options)
        assert "error" not in record, record["message"]
        self.runs.append((graph.key, record["run_id"]))
        return graph.key, record["run_id"]

    def wait_for_run(self, run):
        record = self.client.wait_for_run(*run, RUN_TIMEOUT_S)
        assert "error" not in record, record["message"]
        return record["status"]

    def wait_for_commits(self, run, commit_count):
        def count_commits():
            return self.client.read_status(*run)["committed_count"]

        wait_until(lambda: count_commits() >= commit_count, RUN_TIMEOUT_S)

    def wait_for_workers(self):
        """Wait until every worker is connected to the leader of shard 0."""
        config, expected = self.cluster.load_config(), set(self.cluster.list_workers())

        def list_connected_names():
            return {info.name for info in call_shard(config, 0, ListWorkers(), list[WorkerInfo])}

        wait_until(lambda: list_connected_names() == expected)

    def release_barrier(self, name):
        (self.directory / name).touch()

    def get_replica_status(self, name):
        reports = probe_replicas(self.cluster.load_config())
        return next(report.status for report in reports if report.name == name)

    def get_stall_reason(self, names):
        statuses = filter(None, map(self.get_replica_status, names))
        return "".join(status.stall_reason or "" for status in statuses)

    def transfer_leadership(self, name):
        spec = self.cluster.specs[name]

        def request_transfer():
            request = TransferLeadership(spec.replica_index)
            call_shard(self.cluster.load_config(), spec.shard_index, request)
            return self.cluster.find_leader(spec.shard_index) == name

        wait_until(request_transfer)

    def read_final_state(self, run):
        self.client.read_final_state(*run, RUN_TIMEOUT_S)

    @contextlib.contextmanager
    def apply_load(self, settings=LIGHT_LOAD):
        """Run a load that finishes some runs both before and after the body."""
        with Load(self.cluster.cluster_file, self.directory, settings) as load:
            wait_for_progress(load)
            yield load
            wait_for_progress(load)

    def build_report(self, expects_single_execution=False):
        for run in self.runs:
            self.read_final_state(run)
        return check_history([self.directory], expects_single_execution)

    def assert_promises(self, expects_single_execution=False):
        """Await the submitted runs, require that no promise is violated, and return the counts."""
        report = self.build_report(expects_single_execution)
        assert not report.violations, str(report)
        return report.counts


def wait_for_progress(load, run_count=LIGHT_LOAD.concurrency + 2, timeout_s=RUN_TIMEOUT_S):
    expected_count = len(load.finished_runs) + run_count
    wait_until(lambda: len(load.finished_runs) >= expected_count, timeout_s)
