"""API7: with `finish_branches=True`, every task that does not depend on a failure must finish.

A worker crash loses the output of `read_input`, whose file has been removed since, so its
recomputation raises. The branch `count_pixels` is independent of it. With `--control` there is no
crash, and the file is missing at the first execution.
"""

import os
import sys
import time

from _nodes import kill_workers
from _support import (
    HANG_TIMEOUT_S,
    IS_CONTROL,
    block_first_execution,
    report_outcome,
    start_cluster_with_client,
    wait_until,
)

import caravel


@caravel.task(retries=0)
def read_input(path):
    return path.read_bytes()


@caravel.task
def classify(data, directory):
    block_first_execution(directory / "started")
    return len(data)


@caravel.task
def count_pixels():
    time.sleep(8)
    return 7


def main():
    with start_cluster_with_client() as (cluster, client, directory):
        path = directory / "input"
        if not IS_CONTROL:
            path.write_bytes(bytes(100_000))
        outputs = {
            "dependent": classify.bind(read_input.bind(path), directory),
            "independent": count_pixels.bind(),
        }
        run = client.submit(outputs, finish_branches=True)
        if not IS_CONTROL:
            wait_until((directory / "started").exists)
            os.remove(path)
            kill_workers(cluster)
        result = run.get_partial_result(HANG_TIMEOUT_S)
        print([(item.task_name, item.failure.type_name) for item in run.list_failures()])
    return report_outcome({"dependent": None, "independent": 7}, result)


if __name__ == "__main__":
    sys.exit(main())
