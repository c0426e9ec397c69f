# requires: root strace
# marks: slow
"""A leader whose fsync hangs keeps leading, and refuses every new run of its shard.

Both followers are healthy. The leader's finished runs wait in memory for its history file. Above
256 MiB it answers ClusterOverloadedError, and never hands over as it does for a full disk.
`--control` hangs a follower's disk instead. Needs root and strace.
"""

import os
import sys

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

measure_argument = caravel.task(len)


def submit_runs(client):
    for index in range(100):
        nodes = [measure_argument.bind(os.urandom(900)) for _ in range(4000)]
        run = client.submit(nodes, timeout=HANG_TIMEOUT_S)
        run.cancel()  # A completed run has the same effect, and takes longer.
        if index % 10 == 0:
            print(f"run_count={index + 1}", flush=True)
    return client.submit(measure_argument.bind("a"), timeout=HANG_TIMEOUT_S).result(HANG_TIMEOUT_S)


def main():
    with start_cluster_with_client(workers=1, shards=1) as (cluster, client, _):
        hung = list_replicas_by_role(cluster)[1 if IS_CONTROL else 0]
        with delay_system_calls(hung.pid):
            outcome = describe_call(lambda: submit_runs(client))
            print(f"\nhung={hung.name} states={get_replica_states(cluster)}")
    return report_outcome("result=1", outcome)


if __name__ == "__main__":
    sys.exit(main())
