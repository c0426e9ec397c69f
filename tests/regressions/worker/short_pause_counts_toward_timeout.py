"""WRK3: a worker's pause must not count toward `timeout`, or spend a retry.

A task with timeout=15 and retries=0 waits for a file. Its worker and its executor are paused together
100 times for 0.2 s, as in a VM migration. In 0.4.0 such a pause always counted.

With --control, there is one pause of 20 s.
"""

import contextlib
import os
import signal
import tempfile
import time
from pathlib import Path

from _nodes import list_live_workers
from _support import IS_CONTROL, exit_with_verdict, get_run_outcome, start_cluster, wait_until

import caravel


@caravel.task(timeout=15, retries=0)
def compute_tile(pid_path):
    with caravel.write_atomically(pid_path) as temporary_path:
        temporary_path.write_text(str(os.getpid()))
    wait_until(pid_path.with_name("released").exists)
    return "completed"


def send_signal(pids, signal_number):
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):  # A timeout kills the executor.
            os.kill(pid, signal_number)


def run_paused_task():
    with (
        tempfile.TemporaryDirectory() as directory,
        start_cluster() as cluster,
        cluster.connect() as client,
    ):
        (worker,) = list_live_workers(cluster)
        pid_path = Path(directory, "pid")
        run = client.submit(compute_tile.bind(pid_path))
        wait_until(pid_path.exists)
        pids = [worker.pid, int(pid_path.read_text())]
        for duration_s in [20] if IS_CONTROL else [0.2] * 100:
            send_signal(pids, signal.SIGSTOP)
            time.sleep(duration_s)
            send_signal(reversed(pids), signal.SIGCONT)
            time.sleep(0.005)
        pid_path.with_name("released").touch()
        return get_run_outcome(run)


if __name__ == "__main__":
    exit_with_verdict("completed", run_paused_task())
