# case:
# case: --pause
# marks: slow
"""After a leader change, an output of an unverified type is not stored, although the store has room.

A new leader's upload allowance is 0 until its first disk measurement, and a worker keeps that value
until its next heartbeat. A later worker crash then fails a deterministic run (VAL15, WRK1).
Each of the attempts has one leader change, and one worker crash 2 s after the task.
--pause: the leader is paused instead of killed.
--control: no leader change. The worker still crashes.
"""

import sys
import tempfile
import time
from pathlib import Path

import psutil
from _nodes import crash_workers
from _support import (
    HANG_TIMEOUT_S,
    IS_CONTROL,
    exit_with_verdict,
    get_run_outcome,
    start_cluster,
    wait_until,
)

import caravel

ATTEMPT_COUNT = 5


class Tile:
    def __init__(self, metadata, index):
        self.metadata = metadata
        self.index = index


@caravel.task
def list_tiles():
    metadata = {f"key_{index}": index for index in range(70)}
    return {Tile(metadata, index) for index in range(50)}


@caravel.task
def wait_for_gate(tiles, directory):
    Path(directory, "was_read").touch()
    wait_until(Path(directory, "gate").exists)


@caravel.task
def count_tiles(tiles, gate):
    return len(tiles)


def run_attempt(cluster, client, directory):
    tiles = list_tiles.bind()
    client.submit(count_tiles.bind(tiles, None)).result(HANG_TIMEOUT_S)
    leader, *_ = wait_until(lambda: [node for node in cluster.list_nodes() if node.is_leader])
    process = psutil.Process(leader.pid)
    paused = [process, *process.children()] if "--pause" in sys.argv and not IS_CONTROL else []
    is_killed = not (IS_CONTROL or paused)
    for item in paused:
        item.suspend()
    if is_killed:
        process.kill()
    try:
        run = client.submit(count_tiles.bind(tiles, wait_for_gate.bind(tiles, directory)))
        wait_until(Path(directory, "was_read").exists)
        time.sleep(2)
        crash_workers(cluster)
        Path(directory, "gate").touch()
        return get_run_outcome(run)
    finally:
        for item in paused:
            item.resume()
        if is_killed:
            cluster.restart_node(leader.name)
        time.sleep(3)


if __name__ == "__main__":
    outcomes = []
    with start_cluster(slots=2) as cluster, cluster.connect() as client:
        for _ in range(ATTEMPT_COUNT):
            with tempfile.TemporaryDirectory() as directory:
                outcomes.append(run_attempt(cluster, client, directory))
    exit_with_verdict([50] * ATTEMPT_COUNT, outcomes)
