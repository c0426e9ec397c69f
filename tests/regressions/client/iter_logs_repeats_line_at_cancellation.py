"""`iter_logs` yields a line twice if the run is cancelled while the leader asks for running logs.

One reply then has the line both in the run's record and in the running logs. This script repeats
the race. With `--control`, it follows the logs only after the cancellation.
"""

import collections
import random
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from _support import (
    HANG_TIMEOUT_S,
    IS_CONTROL,
    report_outcome,
    start_cluster_with_client,
    wait_until,
)

import caravel

ATTEMPT_COUNT = 20 if IS_CONTROL else 100


@caravel.task
def print_and_wait(path):
    print("started", flush=True)
    path.touch()
    time.sleep(HANG_TIMEOUT_S)


def main():
    attempt_counts = collections.Counter()
    with (
        start_cluster_with_client(workers=1) as (_, client, directory),
        ThreadPoolExecutor(9) as pool,
    ):
        for attempt in range(2 * ATTEMPT_COUNT):
            # A cancellation omits the logs of a worker that does not answer within 1 s.
            if attempt - attempt_counts[0] == ATTEMPT_COUNT:
                break
            run = client.submit(print_and_wait.bind(path := directory / str(attempt)))
            wait_until(path.exists)

            def count_lines(delay_s, run=run):
                time.sleep(delay_s)
                return "".join(log.text for log in run.iter_logs()).count("started")

            cancellation = pool.submit(run.cancel)
            if IS_CONTROL:
                cancellation.result()
            delays_s = [random.uniform(0, 0.004) for _ in range(8)]
            attempt_counts[max(pool.map(count_lines, delays_s))] += 1
    is_correct = max(attempt_counts) == 1 and attempt_counts[1] == ATTEMPT_COUNT
    return report_outcome("line_count=1", f"attempts by line_count: {attempt_counts}", is_correct)


if __name__ == "__main__":
    sys.exit(main())
