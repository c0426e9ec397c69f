# case:
# case: --pause
# marks: slow
"""`caravel drain` prints "drained" for a worker that crashes during its drain and restarts (OPS6).

The restarted worker has the same name, and takes new tasks.

--pause: the worker is paused for 20 s instead. It then continues its task.
--control: no fault.
"""

import json
import os
import signal
import sys
import time

from _deployment import Cluster
from _support import HANG_TIMEOUT_S, IS_CONTROL, poll_until, report_outcome, wait_until

import caravel


@caravel.task
def wait_for_gate(path):
    while not path.exists():
        time.sleep(0.05)


def list_workers(cluster):
    rows = json.loads(cluster.run_command("nodes", "--json").stdout)
    return [row for row in rows if row["role"] == "worker"]


def main():
    with Cluster() as cluster:
        cluster.initialize_cluster([cluster.allocate_addresses(1)])
        cluster.start_replicas()
        cluster.start_worker()
        with caravel.connect(cluster.cluster_file) as client:
            run = client.submit(wait_for_gate.bind(cluster.root / "gate"))
            wait_until(run.list_running_tasks, description="a running task")
        (worker,) = [row for row in cluster.list_nodes() if row["role"] == "worker"]
        command = cluster.start_process("drain", "drain", "worker-0", f"--timeout={HANG_TIMEOUT_S}")
        wait_until(lambda: list_workers(cluster)[0]["state"] == "draining", description="a drain")
        if not IS_CONTROL and "--pause" in sys.argv:
            os.kill(worker["pid"], signal.SIGSTOP)
            time.sleep(20)
            os.kill(worker["pid"], signal.SIGCONT)
        elif not IS_CONTROL:
            os.kill(worker["pid"], signal.SIGKILL)
        is_early = command.poll() is not None
        (cluster.root / "gate").touch()
        exit_code = command.wait()
        poll_until(lambda: not list_workers(cluster))
        states = [row["state"] for row in list_workers(cluster)]
        got = (
            f"{is_early=}, {exit_code=}, {cluster.read_output('drain').strip()!r}, worker {states=}"
        )
    return report_outcome("exit code 0 and no worker", got, not (is_early or exit_code or states))


if __name__ == "__main__":
    sys.exit(main())
