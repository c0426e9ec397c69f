"""`iter_logs` yields a line twice if the run is cancelled while the leader asks for running logs.

One reply then has the line both in the run's record and in the running logs. This script repeats
the race. With `--control`, it follows the logs only after the cancellation.
"""

import random
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from _support import IS_CONTROL, report_outcome, start_cluster_with_client, wait_until

import caravel

ATTEMPT_COUNT = 100


@caravel.task
def print_and_wait(path):
    print("started", flush=True)
    path.touch()
    time.sleep(60)


def main():
    with (
        start_cluster_with_client(workers=1) as (_, client, directory),
        ThreadPoolExecutor(9) as pool,
    ):
        for attempt in range(ATTEMPT_COUNT):
            run = client.submit(print_and_wait.bind(path := directory / str(attempt)))
            wait_until(path.exists)

            def count_lines(delay_s, run=run):
                time.sleep(delay_s)
                return "".join(log.text for log in run.iter_logs()).count("started")

            cancellation = pool.submit(run.cancel)
            if IS_CONTROL:
                cancellation.result()
            line_count = max(pool.map(count_lines, [random.uniform(0, 0.004) for _ in range(8)]))
            if line_count != 1 or (IS_CONTROL and attempt == 20):
                break
        print(f"{attempt=}")
    return report_outcome("line_count=1", f"{line_count=}")


if __name__ == "__main__":
    sys.exit(main())
