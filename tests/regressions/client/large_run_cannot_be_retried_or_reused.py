# marks: slow
"""REU8, REU1, LIM1: a run that `submit` accepted must be able to be retried and reused.

The run has 120,000 tasks, half of the limit, and each returns 450 bytes. Its last task fails once.
With `--control` each task returns 50 bytes. There is no fault.
"""

import functools
import hashlib
import sys

from _support import (
    HANG_TIMEOUT_S,
    IS_CONTROL,
    report_outcome,
    start_cluster_with_client,
    wait_for_run,
)

import caravel

TASK_COUNT = 120_000
OUTPUT_SIZE = 50 if IS_CONTROL else 450


@caravel.task
def summarize_tile(index):
    return hashlib.shake_128(str(index).encode()).digest(OUTPUT_SIZE)


@caravel.task(retries=0)
def publish_total(counts, path):
    path.read_text()
    return sum(counts)


def describe_outcome(create_run):
    try:
        wait_for_run(run := create_run(timeout=HANG_TIMEOUT_S))
        return run.result(HANG_TIMEOUT_S)
    except caravel.CaravelError as error:
        return f"{type(error).__name__}: {error}"


def main():
    with start_cluster_with_client(shards=1) as (_, client, directory):
        summaries = summarize_tile.map(range(TASK_COUNT))
        counts = caravel.task(len).map(
            [summaries[start : start + 1000] for start in range(0, TASK_COUNT, 1000)]
        )
        total = publish_total.bind(counts, directory / "credentials")
        run = client.submit(total, timeout=HANG_TIMEOUT_S)
        assert wait_for_run(run) == "failed"
        (directory / "credentials").touch()
        outcomes = {
            "retry": describe_outcome(run.retry),
            "reuse": describe_outcome(functools.partial(client.submit, total, reuse=run)),
        }
    return report_outcome(dict.fromkeys(outcomes, TASK_COUNT), outcomes)


if __name__ == "__main__":
    sys.exit(main())
