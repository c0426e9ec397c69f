# requires: root strace
# marks: slow
# case: --reads-and-syncs
# case: --syncs-only
# case: --idle
"""A leader whose disk hangs keeps leading, and no completed run can be read.

Its syncs and its uncached reads block. The event loop's own lookups are in the page cache, so its
thread is not traced. With `--syncs-only`, reads work, and `list_usage` fails instead.
With `--idle`, nothing is written during the hang.
With `--control`, a follower's disk hangs.
"""

import contextlib
import os
import subprocess
import sys
import time

import psutil
from _nodes import get_replica_states, list_replicas_by_role
from _support import (
    HANG_TIMEOUT_S,
    IS_CONTROL,
    describe_call,
    report_outcome,
    start_cluster_with_client,
)

import caravel

HANGS_READS = "--syncs-only" not in sys.argv


@caravel.task
def create_tile(index):
    return os.urandom(3000), index


@contextlib.contextmanager
def block_disk_threads(pid):
    calls = "fsync,fdatasync" + ",pread64" * HANGS_READS
    command = ["strace", "-o", os.devnull, "-e", f"trace={calls}"]
    command += ["-e", f"inject={calls}:delay_enter=3600s"]
    command += [f"--attach={item.id}" for item in psutil.Process(pid).threads() if item.id != pid]
    tracer = subprocess.Popen(command, stderr=subprocess.PIPE)
    try:
        assert b"attached" in tracer.stderr.readline()
        time.sleep(1)
        yield
    finally:
        tracer.kill()
        tracer.wait()


def main():
    with start_cluster_with_client(workers=1) as (cluster, client, _):
        runs = [client.submit(create_tile.map(range(400))) for _ in range(5)]
        for run in runs:
            run.wait(HANG_TIMEOUT_S)
            time.sleep(1)
            run.result(HANG_TIMEOUT_S)
        with block_disk_threads(list_replicas_by_role(cluster)[IS_CONTROL].pid):
            if "--idle" not in sys.argv:
                assert client.submit(caravel.task(abs).bind(-1)).result(HANG_TIMEOUT_S) == 1
            if HANGS_READS:
                outcome = describe_call(
                    lambda: len(client.get_run(runs[0].id).result(HANG_TIMEOUT_S))
                )
            else:
                outcome = describe_call(
                    lambda: client.list_usage(timeout=HANG_TIMEOUT_S)[0].task_count - 1601
                )
            leader_names = [node.name for node in cluster.list_nodes() if node.is_leader]
            print(f"{leader_names=} states={get_replica_states(cluster)}")
    return report_outcome("result=400", outcome)


if __name__ == "__main__":
    sys.exit(main())
