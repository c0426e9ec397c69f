"""DUR1, DYN1, WRK26: a run must wait while its large enough workers are away.

The pool has a worker with 4 slots when the run is saved. That worker and the shard's leader crash
and restart. Before the worker is back, a task returns a graph with `cpus=4`. `--control` leaves the
leader running.
"""

import os
import signal
import sys
import time

from _support import (
    HANG_TIMEOUT_S,
    IS_CONTROL,
    describe_run,
    report_outcome,
    start_cluster_with_client,
    wait_until,
)

import caravel

WORKER_DOWNTIME_S = 6


@caravel.task(cpus=4)
def train_model(value):
    return value + 1


@caravel.task
def plan_training(start_path):
    while not os.path.exists(start_path):
        time.sleep(0.05)
    return train_model.bind(41)


def main():
    with start_cluster_with_client(workers=1, slots=2, shards=1) as (cluster, client, directory):
        large_worker = cluster.add_worker(slots=4)
        assert client.submit(train_model.bind(1)).result(HANG_TIMEOUT_S) == 2
        run = client.submit(plan_training.bind(directory / "start"))
        wait_until(run.list_running_tasks)
        os.kill(large_worker.pid, signal.SIGKILL)
        if not IS_CONTROL:
            leaders = wait_until(lambda: [node for node in cluster.list_nodes() if node.is_leader])
            cluster.restart_node(leaders[0].name)
        time.sleep(WORKER_DOWNTIME_S)
        (directory / "start").touch()
        time.sleep(2)
        cluster.restart_node(large_worker.name)
        outcome = describe_run(run, HANG_TIMEOUT_S)
    return report_outcome("result=42", outcome)


if __name__ == "__main__":
    sys.exit(main())
