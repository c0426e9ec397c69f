# marks: slow
"""A global lock that one task leaves held is still held in the next task, which hangs (VAL3).

The docs say that each task gets a new lock. With --control every task releases it.
"""

import threading

from _support import (
    HANG_TIMEOUT_S,
    IS_CONTROL,
    describe_outcome,
    exit_with_verdict,
    start_value_cluster,
)

import caravel

LOCK = threading.Lock()


@caravel.task
def invert(value):
    LOCK.acquire()
    if value == 0 and not IS_CONTROL:
        return None
    LOCK.release()
    return 1 / value if value else None


if __name__ == "__main__":
    with start_value_cluster(slot_count=1) as cluster, cluster.connect() as client:
        run = client.submit(invert.map([0, 2, 4]))
        got = describe_outcome(lambda: run.result(HANG_TIMEOUT_S))
        run.cancel()
    exit_with_verdict([None, 0.5, 0.25], got)
