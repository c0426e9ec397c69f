# marks: slow
# case: --log
# case: --snapshot
# case: --log --force-verify
"""P4, DUR2, N345: one flipped bit in the log or snapshot destroys the only replica's intact history.

The fix of N345 renames a history that it cannot use. Two paths still lose its runs for good:
the default flips a bit in the log's first record, and the start unlinks history.sqlite.
--snapshot: the bit is in the snapshot. The start renames the file, but unlinks history.sqlite-wal.
--force-verify: `caravel shard force-verify` replaces the corrupt log before the first start.

--control: no bit is flipped.
"""

import contextlib
import sqlite3
import sys
import time

import psutil
from _deployment import Cluster
from _support import HANG_TIMEOUT_S, IS_CONTROL, report_outcome, wait_until

import caravel

RUN_COUNT = 6


def count_kept_runs(directory):
    counts = [0]
    for path in (directory / "history.sqlite", directory / "history.corrupt"):
        if path.exists():
            connection = sqlite3.connect(path)
            with contextlib.closing(connection), contextlib.suppress(sqlite3.Error):
                counts += connection.execute("SELECT count(*) FROM run_details").fetchone()
    return max(counts)


def main():
    with Cluster() as cluster:
        cluster.initialize_cluster([cluster.allocate_addresses(1)])
        directory = cluster.directory / "store-0-0"
        cluster.start_replicas()
        cluster.wait_until_healthy()
        cluster.start_worker()
        with caravel.connect(cluster.cluster_file) as client:
            (run := client.submit(caravel.task(abs).bind(-7))).wait(HANG_TIMEOUT_S)
            run.delete()  # It starts a snapshot.
            wait_until(lambda: any(directory.glob("snapshots/[0-9]*")), description="a snapshot")
            runs = [client.submit(caravel.task(abs).bind(-7)) for _ in range(RUN_COUNT)]
            assert all(run.result(HANG_TIMEOUT_S) == 7 for run in runs)
            wait_until(
                lambda: count_kept_runs(directory) == RUN_COUNT, description="a written history"
            )
        cluster.stop_process("worker")
        supervisor = psutil.Process(cluster.processes["store-0-0"].pid)
        supervisor.suspend()  # It would restart the replica.
        children = supervisor.children(recursive=True)
        for process in children:
            with contextlib.suppress(psutil.NoSuchProcess):  # Each exits when the other does.
                process.kill()
        cluster.stop_process("store-0-0", 9)
        time.sleep(1)
        pattern = "snapshots/*/state.msgpack" if "--snapshot" in sys.argv else "wal.*"
        for path in [] if IS_CONTROL else directory.glob(pattern):
            if any(data := bytearray(path.read_bytes())):
                data[60] ^= 1
                path.write_bytes(data)
                print(f"flipped a bit of {path.name}")
        if "--force-verify" in sys.argv:
            options = "--shard=0", "--replica=0", "--accept-data-loss"
            cluster.run_command("shard", "force-verify", *options)
        cluster.start_replicas()
        wait_until(cluster.list_replicas, description="a start")
        print(cluster.run_command("shard", check=False).stdout)
        cluster.stop_nodes()
        print(sorted(path.name for path in directory.glob("history*")))
        got = count_kept_runs(directory)
    return report_outcome(f"{RUN_COUNT} runs in some history file", got, got == RUN_COUNT)


if __name__ == "__main__":
    sys.exit(main())
