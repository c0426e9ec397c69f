# known-issue: N155
# marks: intermittent
"""WRK3: a worker's pause must not count toward `timeout`, or spend a retry.

A task needs 0.5 s of CPU time, and has timeout=1 and retries=0. Its worker and its executor are
paused together for 0.8 s, as in a VM migration. The task timer detects only a pause that makes one
of its 1 s steps end late, so this one counts and the run fails.

With --control, the pause lasts 3 s, which the timer detects.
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
    end_cpu_s = time.process_time() + 0.5
    while time.process_time() < end_cpu_s:
        pass
    return "completed"


def main():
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
        outcome = get_outcome(run)
    exit_with_verdict("completed", outcome)


if __name__ == "__main__":
    main()
