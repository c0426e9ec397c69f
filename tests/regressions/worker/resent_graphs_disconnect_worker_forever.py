# marks: slow
"""After a store outage, a worker never reconnects, and its runs never end (STO2, P1, DUR1).

During the outage its tasks return graphs of 4 MB each. On every new connection the worker writes all
of its unanswered commits at once, exceeds its own limit on unsent data, and closes the connection.
With --control there are 40 runs instead of 72, so the commits stay below that limit.
"""

import os
import signal
import tempfile
import time
from pathlib import Path

from _nodes import get_leader, list_replicas
from _support import HANG_TIMEOUT_S, IS_CONTROL, MIB, exit_with_verdict, poll_until, wait_until

import caravel

SLOT_COUNT = 72
RUN_COUNT = 40 if IS_CONTROL else SLOT_COUNT
TILE_COUNT = 4400
OUTAGE_S = 20


@caravel.task
def measure_tile(description):
    return len(description)


@caravel.task
def plan_scene(scene_index, directory):
    descriptions = [f"{scene_index}/{index}".ljust(900) for index in range(TILE_COUNT)]
    total = caravel.task(sum).bind(measure_tile.map(descriptions))
    Path(directory, f"started-{scene_index}").touch()
    while not Path(directory, "gate").exists():
        time.sleep(0.05)
    return total


def main():
    with (
        tempfile.TemporaryDirectory() as directory,
        caravel.LocalCluster(
            workers=1, slots=SLOT_COUNT, shards=1, memory_limit=2048 * MIB
        ) as cluster,
        cluster.connect() as client,
    ):
        for scene_index in range(RUN_COUNT):
            client.submit(plan_scene.bind(scene_index, directory))
        wait_until(lambda: len(os.listdir(directory)) == RUN_COUNT, timeout_s=300)
        leader = get_leader(cluster)
        follower = next(node for node in list_replicas(cluster) if node.pid != leader.pid)
        for node in leader, follower:
            os.kill(node.pid, signal.SIGKILL)
        Path(directory, "gate").touch()
        time.sleep(OUTAGE_S)
        for node in leader, follower:
            cluster.restart_node(node.name)

        def count_committed_tasks():
            return sum(
                info.committed_count for info in client.list_runs(None, timeout=HANG_TIMEOUT_S)
            )

        if poll_until(
            lambda: count_committed_tasks() > RUN_COUNT,
            interval_s=1,
            get_progress=count_committed_tasks,
        ):
            got = "the runs resume"
        else:
            log_text = Path(cluster.directory, "logs", "worker-0.log").read_text()
            got = (
                f"{count_committed_tasks()} tasks committed {HANG_TIMEOUT_S} s after the last commit; "
                f"the worker closed {log_text.count('max_write_buffer_size')} connections"
            )
    exit_with_verdict("the runs resume", got)


if __name__ == "__main__":
    main()
