"""WRK3: a worker's pause must not count toward `timeout`, or spend a retry.

A task needs 0.5 s outside pauses, and has timeout=1 and retries=0. Its worker and its executor are
paused together for 0.8 s, as in a VM migration. In 0.4.0 such a pause always counted.
A busy machine can use up the timeout by itself, so one of five attempts must complete.

With --control, the pause lasts 3 s.
"""

import os
import signal
import tempfile
import time
from pathlib import Path

from _common import (
    IS_CONTROL,
    exit_with_verdict,
    get_outcome,
    list_workers,
    start_cluster,
    wait_until,
)

import caravel


@caravel.task(timeout=1, retries=0)
def compute_tile(pid_path):
    with caravel.write_atomically(pid_path) as temporary_path:
        temporary_path.write_text(str(os.getpid()))
    for _ in range(10):
        time.sleep(0.05)
    return "completed"


def run_paused_task():
    with (
        tempfile.TemporaryDirectory() as directory,
        start_cluster() as cluster,
        cluster.connect() as client,
    ):
        (worker,) = list_workers(cluster)
        pid_path = Path(directory, "pid")
        run = client.submit(compute_tile.bind(pid_path))
        wait_until(pid_path.exists)
        pids = [worker.pid, int(pid_path.read_text())]
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        time.sleep(3 if IS_CONTROL else 0.8)
        for pid in reversed(pids):
            os.kill(pid, signal.SIGCONT)
        return get_outcome(run)


def main():
    for _ in range(5):
        if (outcome := run_paused_task()) == "completed":
            break
    exit_with_verdict("completed", outcome)


if __name__ == "__main__":
    main()
