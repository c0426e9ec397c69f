# marks: slow
"""A supervising command ignores a SIGTERM that another of its threads receives (OPS6, OPS7).

Each supervising process is paused, and gets SIGTERM and SIGCONT, as from systemd or from a
shell's `kill` of a suspended job. The kernel then delivers the signal to any of its threads.
With --control, the processes are resumed before they get SIGTERM.
"""

import signal
import sys
import time

from _deployment import Cluster
from _support import IS_CONTROL, poll_until, report_outcome

ROUND_COUNT = 7


def terminate_processes(cluster, names):
    """Return the names of the processes that still run after `HANG_TIMEOUT_S`."""
    processes = [cluster.processes[name] for name in names]
    order = (signal.SIGCONT, signal.SIGTERM) if IS_CONTROL else (signal.SIGTERM, signal.SIGCONT)
    for signal_number in (signal.SIGSTOP, *order):
        for process in processes:
            process.send_signal(signal_number)
        time.sleep(0.5)
    poll_until(lambda: all(process.poll() is not None for process in processes))
    running_names = [
        name for name, process in zip(names, processes, strict=False) if process.poll() is None
    ]
    for name in names:
        cluster.stop_process(name)
    return running_names


def main():
    running_names = []
    with Cluster() as cluster:
        cluster.initialize_cluster([cluster.allocate_addresses(3)])
        for round_index in range(ROUND_COUNT):
            cluster.start_replicas()
            cluster.wait_until_healthy()
            worker_name = f"worker{round_index}"
            cluster.start_worker(worker_name)
            assert cluster.wait_for_start(worker_name)
            running_names += terminate_processes(cluster, [worker_name])
            running_names += terminate_processes(cluster, list(cluster.processes))
            if running_names:
                break
    return report_outcome("still running: []", f"still running: {running_names}", not running_names)


if __name__ == "__main__":
    sys.exit(main())
