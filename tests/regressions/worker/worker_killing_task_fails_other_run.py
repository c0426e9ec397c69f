# marks: slow
"""WRK5: a task that keeps killing its worker also fails another run with WorkerLost.

Both tasks share a worker, so both come to run alone. The harmless one returns, and releases its
slots while its output uploads. The harmful one then starts and kills the worker, and the store
counts that loss against both. This script kills and restarts the worker whenever the harmful task
starts, as an OOM kill under systemd would. With `--control` the harmless output is small.
"""

import os
import signal
import sys
import time

from _nodes import list_workers
from _support import (
    HANG_TIMEOUT_S,
    IS_CONTROL,
    MIB,
    describe_call,
    report_outcome,
    start_cluster_with_client,
    wait_until,
)

import caravel

OUTPUT_SIZE = 100 if IS_CONTROL else 200 * MIB


@caravel.task
def render_map(size):
    time.sleep(1)
    return bytes(size)


@caravel.task
def kill_worker(marker_path):
    marker_path.touch()
    time.sleep(60)


def main():
    with start_cluster_with_client(workers=1, shards=1, memory_limit=512 * MIB) as (
        cluster,
        client,
        directory,
    ):
        marker_path = directory / "started"
        harmless_run = client.submit(render_map.bind(OUTPUT_SIZE))
        harmful_run = client.submit(kill_worker.bind(marker_path))
        kill_count = 0
        while True:
            (worker,) = list_workers(cluster)
            wait_until(lambda: marker_path.exists() or harmful_run.get_info().status.is_final)
            if not marker_path.exists():
                break
            os.kill(worker.pid, signal.SIGKILL)
            marker_path.unlink()
            kill_count += 1
            cluster.restart_node(worker.name)
        print(f"{kill_count=} harmful run: {describe_call(harmful_run.result)}")
        outcome = describe_call(lambda: len(harmless_run.result(HANG_TIMEOUT_S)))
    return report_outcome(f"result={OUTPUT_SIZE}", outcome)


if __name__ == "__main__":
    sys.exit(main())
