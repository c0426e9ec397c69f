# requires: root strace
# marks: slow
"""One follower's disk hangs on reads, and a result of 100 MB takes 45 s, not 1 s.

The other two replicas have every blob. The hung replica sends keep-alives for 15 s per read, and
the client has already queued a third of the outputs on that connection, 32 at a time.
`--control` stops the replica's blob process with SIGSTOP instead. Needs root and strace.
"""

import contextlib
import os
import sys
import time

import psutil
from _namespaces import delay_system_calls
from _nodes import get_replica_states, list_replicas_by_role
from _support import (
    HANG_TIMEOUT_S,
    IS_CONTROL,
    describe_call,
    report_outcome,
    start_cluster_with_client,
    wait_until,
)

import caravel

OUTPUT_COUNT = 1000
MAX_DURATION_S = 29  # With the bug, two timers of 15 s expire on any machine.


@contextlib.contextmanager
def pause_process(process):
    process.suspend()
    try:
        yield
    finally:
        process.resume()


def main():
    with start_cluster_with_client(workers=1, shards=1) as (cluster, client, _):
        run = client.submit(caravel.task(os.urandom).map([100_000] * OUTPUT_COUNT))
        run.wait(HANG_TIMEOUT_S)
        wait_until(lambda: "unverified" not in get_replica_states(cluster).values())
        (process,) = psutil.Process(list_replicas_by_role(cluster)[1].pid).children()
        hang = delay_system_calls(process.pid, "pread64,preadv,preadv2")
        with pause_process(process) if IS_CONTROL else hang:
            start_time = time.monotonic()
            outcome = describe_call(lambda: len(run.result(HANG_TIMEOUT_S)))
            duration_s = time.monotonic() - start_time
            print(get_replica_states(cluster))
    return report_outcome(
        f"result={OUTPUT_COUNT} within {MAX_DURATION_S} s",
        f"{outcome} after {duration_s:.1f} s",
        outcome == f"result={OUTPUT_COUNT}" and duration_s < MAX_DURATION_S,
    )


if __name__ == "__main__":
    sys.exit(main())
