"""K40: a lost output that no task has read is not replaced if its recomputation returns a graph.

With --control, the recomputation returns other bytes, which replace it.
"""

import time
from pathlib import Path

from _cases import TIMEOUT_S
from _nodes import kill_node, list_nodes  # fmt: skip
from _support import (
    IS_CONTROL,
    exit_with_verdict,
    get_call_outcome,
    poll_until,
    start_cluster_with_directory,
)

import caravel


@caravel.task
def load_tile(marker_path):
    if not Path(marker_path).exists():
        return bytes(100_000)
    return b"x" * 100_000 if IS_CONTROL else caravel.task(bytes).bind(100_000)


@caravel.task
def wait_for_marker(marker_path):
    while not Path(marker_path).exists():
        time.sleep(0.05)


with start_cluster_with_directory() as (cluster, directory), cluster.connect() as client:
    marker_path = str(directory / "marker")
    join = caravel.task(lambda tile, _: len(tile))
    run = client.submit(join.bind(load_tile.bind(marker_path), wait_for_marker.bind(marker_path)))
    assert poll_until(lambda: run.get_info().committed_count == 1)
    kill_node(cluster, worker := list_nodes(cluster, "worker")[0])
    Path(marker_path).touch()
    time.sleep(3)
    cluster.restart_node(worker.name)
    got = get_call_outcome(lambda: run.result(TIMEOUT_S))
exit_with_verdict(100_000, got)
