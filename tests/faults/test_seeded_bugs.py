"""Each scenario keeps the promises, and violates one when its bug is patched into the nodes."""

import asyncio
import contextlib
import shutil
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from unittest.mock import patch

import pytest

from caravel.cluster.inspection import find_leaders, probe_replicas
from caravel.raft.core import RaftCore
from caravel.raft.directory import WalFile
from caravel.raft.log import RaftLog
from caravel.raft.quorum import Voter
from caravel.store.blobs.repair import BlobRepairer
from caravel.store.blobs.service import BlobService
from caravel.store.runs.run import ActiveRun
from tests.faults.harness import patches
from tests.faults.harness.faults import keep_paused
from tests.faults.harness.graphs import Graph, Task, build_fork_join, build_uniform_graph
from tests.faults.harness.network import CLIENT_HOST
from tests.faults.harness.recording_client import RecordingClient
from tests.faults.harness.replacements import retire_replica
from tests.faults.harness.scenario import RUN_TIMEOUT_S
from tests.simulation import seeded_bugs
from tests.support import wait_until


def get_observation_timeout(has_bug):
    """Return the seconds that a scenario waits for an event that only the bug causes."""
    return 60 if has_bug else 5


def acknowledge_before_sync():
    sync, executor = WalFile.sync, ThreadPoolExecutor(1)
    return patch.object(WalFile, "sync", lambda wal_file: executor.submit(sync, wal_file))


def fire_joins_early():
    """Repeat a committed input in place of a missing one, which no worker could decode."""
    seeded_bugs.decrement_counters_twice().start()
    build_spec = ActiveRun.build_spec

    def build_decodable_spec(run, task_index):
        spec = build_spec(run, task_index)
        spec.inputs = [item or next(filter(None, spec.inputs)) for item in spec.inputs]
        return spec

    return patch.object(ActiveRun, "build_spec", build_decodable_spec)


def count_unverified_votes():
    return patch.object(Voter, "counts_as_verified", lambda voter, latest_nonces: True)


def start_with_the_members_of_the_cluster_file():
    """As in 0.2.1, nothing on a disk tells a retired machine from its successor."""
    initialize_log = RaftLog.__init__

    def forget_membership(log, recovered, founding_membership):
        initialize_log(log, recovered, founding_membership)
        log.membership, log._memberships = founding_membership, {0: None}

    def accept_voter(core, reply):
        return Voter(reply.sender_id, reply.sender_nonce, reply.trust)

    patch.object(RaftCore, "assess_voter", accept_voter).start()
    patch.object(RaftCore, "raise_min_membership_version", lambda core, version: None).start()
    return patch.object(RaftLog, "__init__", forget_membership)


def report_health_without_blobs():
    return patch.object(BlobService, "wait_until_intact", lambda service: asyncio.sleep(0))


def delay_blob_repairs():
    """Each copy takes as long as that of a large output."""
    copy_blob = BlobRepairer._copy_blob

    async def copy_later(*arguments):
        await asyncio.sleep(6)
        await copy_blob(*arguments)

    return patch.object(BlobRepairer, "_copy_blob", copy_later)


def boot_every_retired_machine(scenario, has_bug):
    cluster, graph, machines = scenario.cluster, Graph([Task([])]), []
    for name in cluster.list_replicas():
        scenario.wait_for_run(scenario.submit_graph(Graph([Task([])])))
        machines.append(retire_replica(cluster, name))
        cluster.start_nodes([name])
        cluster.wait_until_recovered()
    with contextlib.ExitStack() as resources:
        resources.enter_context(keep_paused(cluster, cluster.list_replicas()))
        for machine in machines:
            machine.config = machines[0].config  # Only the new machines received new files.
            resources.enter_context(machine.keep_running())
        client = RecordingClient(machines[0].cluster_file, cluster.directory)
        resources.callback(client.close)
        if run_id := client.submit_graph(graph, timeout=get_observation_timeout(has_bug)).get(
            "run_id"
        ):
            scenario.runs.append((graph.key, run_id))


def delete_the_blobs_of_each_healthy_replica(scenario, has_bug):
    cluster = scenario.cluster
    scenario.wait_for_run(scenario.submit_graph(Graph([Task([], 1_000_000)])))
    for name in cluster.list_replicas():
        cluster.wait_until_recovered()
        cluster.stop_nodes([name])
        shutil.rmtree(cluster.get_directory(name) / "blobs")
        cluster.start_nodes([name])
    cluster.wait_until_recovered()
    scenario.client.read_final_state(*scenario.runs.pop(), 10 if has_bug else RUN_TIMEOUT_S)


def commit_a_join_input_twice(scenario, has_bug):
    patches.enable_failpoint(scenario.directory, patches.signal_after_return, signal.SIGSTOP)
    inputs = [Task([], 0), Task([], 0, barrier="second"), Task([], 0, barrier="never")]
    run = scenario.submit_graph(Graph([*inputs, Task([0, 1, 2])]))
    scenario.wait_for_commits(run, 1)
    scenario.cluster.signal_nodes(scenario.cluster.list_workers(), signal.SIGCONT)
    scenario.wait_for_workers()
    scenario.wait_for_run(scenario.submit_graph(build_uniform_graph(build_fork_join(16))))
    scenario.release_barrier("second")
    scenario.wait_for_commits(run, 2)
    scenario.client.cancel_run(*run)


def lose_power_during_a_sync(scenario, has_bug):
    cluster, graph = scenario.cluster, Graph([Task([], barrier="end")])
    scenario.wait_for_run(scenario.submit_graph(Graph([Task([])])))
    blocked_sync_file = scenario.directory / patches.BLOCKED_SYNC_FILE_NAME
    blocked_sync_file.touch()
    record = scenario.client.submit_graph(graph, timeout=get_observation_timeout(has_bug))
    if "run_id" in record:
        scenario.runs.append((graph.key, record["run_id"]))
    cluster.stop_nodes(cluster.list_replicas())
    for name in cluster.list_replicas():
        cluster.remove_marker(name)
    blocked_sync_file.unlink()
    cluster.start_nodes(cluster.list_replicas())
    scenario.release_barrier("end")


def lose_a_nondeterministic_output(scenario, has_bug):
    source = Task([], 6_000, function="compute_nondeterministic")
    tasks = [source, Task([0], 0), Task([1], 0, barrier="restart"), Task([0, 2])]
    run = scenario.submit_graph(Graph(tasks, "memory"))
    scenario.wait_for_commits(run, 2)
    scenario.cluster.stop_nodes(scenario.cluster.list_workers())
    scenario.cluster.start_nodes(scenario.cluster.list_workers())
    scenario.release_barrier("restart")
    if scenario.wait_for_run(run) == "failed":
        assert "checkpoint=True" in scenario.client.read_result(*run)["message"]


def read_from_a_deposed_leader(scenario, has_bug):
    cluster, network = scenario.cluster, scenario.cluster.network
    run = scenario.submit_graph(Graph([Task([]), Task([0], barrier="never")]))
    scenario.wait_for_commits(run, 1)
    leader_hosts = {cluster.hosts[cluster.find_leader()]}
    reader = threading.Thread(target=scenario.client.read_status, args=run)
    with network.partition_hosts(leader_hosts, set(cluster.store_hosts) - leader_hosts):
        with (
            network.partition_hosts(leader_hosts, [CLIENT_HOST]),
            contextlib.closing(RecordingClient(cluster.cluster_file, cluster.directory)) as client,
        ):
            assert "error" not in client.cancel_run(*run)
        reader.start()  # Its connection still leads to the deposed leader.
        reader.join(get_observation_timeout(has_bug))
    reader.join()


def restart_an_empty_and_an_outdated_replica(scenario, has_bug):
    cluster = scenario.cluster
    outdated, empty, current = cluster.list_replicas()
    scenario.wait_for_run(scenario.submit_graph(Graph([Task([])])))
    cluster.stop_nodes([outdated])
    scenario.submit_graph(Graph([Task([], barrier="end")]))
    cluster.stop_nodes([empty, current])
    shutil.rmtree(cluster.get_directory(empty))
    cluster.start_nodes([outdated, empty])
    cluster.wait_until_ready([outdated, empty])
    deadline = time.monotonic() + get_observation_timeout(has_bug)
    config = cluster.load_config()
    wait_until(lambda: find_leaders(probe_replicas(config)) or time.monotonic() > deadline)
    cluster.start_nodes([current])
    scenario.release_barrier("end")


@pytest.mark.parametrize("has_bug", [False, True], ids=["correct", "seeded"])
@pytest.mark.parametrize(
    ("run_scenario", "scenario_patches", "bug", "promise"),
    [
        (
            commit_a_join_input_twice,
            [patches.signal_after_return],
            fire_joins_early,
            "P3",
        ),
        (
            lose_power_during_a_sync,
            [patches.buffer_unsynced_wal_writes],
            acknowledge_before_sync,
            "P1",
        ),
        (lose_a_nondeterministic_output, [], seeded_bugs.skip_restore_digest_check, "P2"),
        (
            read_from_a_deposed_leader,
            [patches.disable_quorum_timeout],
            seeded_bugs.read_without_quorum,
            "P4",
        ),
        (restart_an_empty_and_an_outdated_replica, [], count_unverified_votes, "P1"),
        (boot_every_retired_machine, [], start_with_the_members_of_the_cluster_file, "P1"),
        (
            delete_the_blobs_of_each_healthy_replica,
            [delay_blob_repairs],
            report_health_without_blobs,
            "P4",
        ),
    ],
    ids=[
        "double_decrement",
        "early_acknowledgement",
        "restore_digest",
        "stale_read",
        "vote",
        "retired_quorum",
        "blob_health",
    ],
)
def test_checker_reports_only_the_seeded_bug(
    start_scenario, run_scenario, scenario_patches, bug, promise, has_bug
):
    scenario = start_scenario(
        patches=scenario_patches + ([bug] if has_bug else []),
        uses_network=run_scenario is read_from_a_deposed_leader,
    )
    run_scenario(scenario, has_bug)
    if has_bug:
        report = scenario.build_report()
        assert promise in report.violations, str(report)
    else:
        scenario.assert_promises()
