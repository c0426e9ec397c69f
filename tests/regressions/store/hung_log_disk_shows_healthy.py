# requires: root strace
# marks: slow
"""A follower whose fsync hangs shows as `follower`, with no new entry on its disk.

The operator follows the rolling restart of docs/deployment.md: all replicas are healthy, so one is
stopped. The shard then commits nothing. `--control` leaves the disk alone. Needs root and strace.
"""

import contextlib
import os
import signal
import sys
import time

from _namespaces import delay_system_calls
from _nodes import get_replica_states, list_replicas_by_role
from _support import (
    HANG_TIMEOUT_S,
    IS_CONTROL,
    describe_call,
    report_outcome,
    start_cluster_with_client,
)

import caravel


def main():
    with start_cluster_with_client(workers=1, shards=1) as (cluster, client, _):
        _, hung, other = list_replicas_by_role(cluster)
        with contextlib.nullcontext() if IS_CONTROL else delay_system_calls(hung.pid):
            for index in range(10):
                client.submit(caravel.task(abs).bind(index)).result(HANG_TIMEOUT_S)
                time.sleep(1)
            states = get_replica_states(cluster)
            print(f"hung={hung.name} {states=}")
            if states[hung.name] != "follower":
                return report_outcome("not healthy", "not healthy")
            os.kill(other.pid, signal.SIGTERM)
            time.sleep(2)
            node = caravel.task(abs).bind(-1)
            outcome = describe_call(
                lambda: client.submit(node, timeout=HANG_TIMEOUT_S).result(HANG_TIMEOUT_S)
            )
            print(f"after the stop of {other.name}: states={get_replica_states(cluster)}")
    return report_outcome("result=1", outcome)


if __name__ == "__main__":
    sys.exit(main())
