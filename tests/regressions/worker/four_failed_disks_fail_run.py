"""WRK12: a run fails after four workers with a failed disk, although a healthy worker is idle.

Each disk error counts as a crash of the task, and the fourth fails the run. Five of six workers
cannot create spill files. Each of 8 runs has one output above the memory limit.
`--control` has three such workers.
"""

import os
import sys

from _nodes import list_workers
from _support import (
    HANG_TIMEOUT_S,
    IS_CONTROL,
    MIB,
    describe_call,
    report_outcome,
    start_cluster_with_client,
)

import caravel

OUTPUT_SIZE = 20 * MIB


def main():
    with start_cluster_with_client(workers=6, slots=1, memory_limit=16 * MIB, shards=1) as (
        cluster,
        client,
        _,
    ):
        for worker in list_workers(cluster)[: 3 if IS_CONTROL else 5]:
            for file_number in range(200):  # Opening a spill file then fails with EISDIR.
                os.makedirs(worker.directory / "spill" / str(file_number))
        outcomes = set()
        for _ in range(8):
            run = client.submit(caravel.task(bytes, retries=0).bind(OUTPUT_SIZE))
            outcomes.add(describe_call(lambda: len(run.result(HANG_TIMEOUT_S))))
    return report_outcome(f"result={OUTPUT_SIZE}", min(outcomes))


if __name__ == "__main__":
    sys.exit(main())
