"""Faults while a worker prefetches the inputs of a join that waits for its last one."""

import signal

import pytest

from caravel.protocol.limits import MIB
from tests.faults.harness.graphs import Graph, Task
from tests.faults.harness.patches import extend_silence_limit

LARGE_JOIN_SIZE = 128 * MIB
WIDE_JOIN_INPUT_COUNT = 400


@pytest.mark.parametrize("signal_name", ["SIGKILL", "SIGSTOP", "SIGTERM"])
@pytest.mark.parametrize(
    ("input_count", "payload_size"),
    [(WIDE_JOIN_INPUT_COUNT, 6_000), (20, LARGE_JOIN_SIZE // 16)],
    ids=["wide", "large"],
)
def test_join_survives_the_loss_of_its_prefetching_worker(
    start_scenario, input_count, payload_size, signal_name
):
    is_drain = signal_name == "SIGTERM"
    scenario = start_scenario(patches=[extend_silence_limit] if is_drain else [])
    cluster = scenario.cluster
    inputs = [Task([], payload_size) for _ in range(input_count)] + [Task([0], barrier="last")]
    run = scenario.submit_graph(Graph([*inputs, Task(list(range(len(inputs))))]))
    scenario.wait_for_commits(run, input_count)
    initial_workers = cluster.list_workers()
    cluster.add_workers(2)
    scenario.wait_for_workers()
    cluster.signal_nodes(initial_workers, signal.Signals[signal_name])
    scenario.release_barrier("last")
    assert scenario.wait_for_run(run) == "completed"
    counts = scenario.assert_promises(expects_single_execution=is_drain)
    assert (counts["outputs restored"] == 0) == is_drain
