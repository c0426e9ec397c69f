# marks: slow
"""STO1, WRK26: the loss of a leader makes no valid run invalid.

The leader is paused, as after a power loss. A small worker is busy, and a large one is idle and
healthy. A client then submits tasks with `cpus=4`. `--control` leaves the leader running.
"""

import os
import signal
import sys
import time

from _nodes import get_leader
from _support import (
    HANG_TIMEOUT_S,
    IS_CONTROL,
    report_outcome,
    start_cluster_with_client,
    wait_until,
)

import caravel

SUBMISSION_COUNT = 40


@caravel.task(cpus=4)
def train_model(value):
    return value + 1


@caravel.task
def wait_for_file(path):
    while not os.path.exists(path):
        time.sleep(0.05)


def main():
    errors = []
    with start_cluster_with_client(workers=1, slots=1, shards=1) as (cluster, client, directory):
        wait_until(client.submit(wait_for_file.bind(directory / "stop")).list_running_tasks)
        cluster.add_worker(slots=4)
        assert client.submit(train_model.bind(1)).result(HANG_TIMEOUT_S) == 2
        time.sleep(3)  # The large worker learns that its run has ended.
        leader = get_leader(cluster)
        if not IS_CONTROL:
            os.kill(leader.pid, signal.SIGSTOP)
        try:
            for value in range(SUBMISSION_COUNT):
                try:
                    client.submit(train_model.bind(value))
                except caravel.InvalidArgumentError as error:
                    errors.append(error)
                time.sleep(0.1)
        finally:
            os.kill(leader.pid, signal.SIGCONT)
    print(*errors[:1])
    return report_outcome("refusal_count=0", f"refusal_count={len(errors)}")


if __name__ == "__main__":
    sys.exit(main())
