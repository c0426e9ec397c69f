"""The history check of speculative runs whose attempts stall, under all kinds of faults."""

import dataclasses

import caravel
from tests.faults.harness.campaign import CampaignSettings, check_cluster, inject_faults
from tests.faults.harness.load import Load
from tests.faults.harness.network import can_create_network
from tests.faults.harness.recording_client import RecordingClient
from tests.faults.harness.scenario import LIGHT_LOAD, RUN_TIMEOUT_S
from tests.faults.harness.stalls import add_stalls, check_written_files
from tests.support import wait_until


class SpeculativeClient(RecordingClient):
    def submit_graph(self, graph, **options):
        add_stalls(graph)
        return super().submit_graph(graph, speculative=True, **options)


class SpeculativeLoad(Load):
    client_class = SpeculativeClient


def test_second_attempts_under_mixed_faults(start_scenario, seed=1):
    scenario = start_scenario(workers=6, uses_network=can_create_network())
    cluster, settings = scenario.cluster, dataclasses.replace(LIGHT_LOAD, concurrency=12, seed=seed)
    with SpeculativeLoad(cluster.cluster_file, cluster.directory, settings) as load:
        inject_faults(cluster, CampaignSettings(duration_s=15, fault_count=12, seed=seed))
        with caravel.connect(cluster.cluster_file) as client:

            def has_winning_second_attempt():
                runs = [client.get_run(run_id) for _, run_id in load.finished_runs]
                return any(task.stalled_s for run in runs for task in run.list_tasks())

            wait_until(has_winning_second_attempt, RUN_TIMEOUT_S, interval_s=1)
    report = check_cluster(cluster)
    assert not report.violations, str(report)
    files = dict(check_written_files(scenario.client, cluster.directory, load.finished_runs))
    assert files and all(files.values()), f"some of {files=} are not the committed attempt's"
