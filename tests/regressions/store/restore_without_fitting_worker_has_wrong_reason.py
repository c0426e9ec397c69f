# marks: slow
"""WRK26, CLI5: a run waits for a larger worker, and its stall reason says that it is recomputing.

The only worker with 4 slots is lost, with the output of a task that has `cpus=4`. The other worker
has 1 slot. With `--control` the large worker is lost before that task commits.
"""

import os
import signal
import sys
import time

from _support import IS_CONTROL, poll_until, report_outcome, start_cluster_with_client, wait_until

import caravel


@caravel.task(cpus=4)
def load_scene(marker_path):
    marker_path.touch()
    time.sleep(60 if IS_CONTROL else 0)
    return bytes(1_000_000)


@caravel.task
def measure_scene(scene, marker_path):
    if not marker_path.exists():
        marker_path.touch()
        time.sleep(60)
    return len(scene)


def main():
    expected = "load_scene needs cpus=4"
    with start_cluster_with_client(workers=0, shards=1) as (cluster, client, directory):
        large_worker = cluster.add_worker(slots=4)
        run = client.submit(measure_scene.bind(load_scene.bind(directory / "a"), directory / "b"))
        wait_until((directory / ("a" if IS_CONTROL else "b")).exists)
        cluster.add_worker(slots=1)
        os.kill(large_worker.pid, signal.SIGKILL)
        poll_until(lambda: expected in str(run.get_info().stall_reason))
        time.sleep(5)  # The reason must last.
        reason = run.get_info().stall_reason
    return report_outcome(expected, expected if expected in str(reason) else reason)


if __name__ == "__main__":
    sys.exit(main())
