# known-issue: N25
# marks: slow
"""A deleted run without a key must leave about 100 bytes per replica.

4,000 one-task runs are completed and deleted. The size of the closed history file is compared with
that of a new cluster.
`--control` cancels each run in a pool without workers, so it holds no slot.
"""

import asyncio
import contextlib
import sqlite3
import tempfile
import time
from pathlib import Path

from _support import HANG_TIMEOUT_S, IS_CONTROL, exit_with_verdict

import caravel

RUN_COUNT = 4000
MAX_SIZE_PER_RUN = 130


@caravel.task
def echo(value):
    return value


async def complete_and_delete_runs(cluster_file):
    async def submit_runs(count):
        for index in range(count):
            run = await client.submit(echo.bind(index), pool="empty" if IS_CONTROL else None)
            await (run.cancel() if IS_CONTROL else run.wait(HANG_TIMEOUT_S))
            await run.delete()

    async with caravel.connect_async(cluster_file) as client:
        await asyncio.gather(*(submit_runs(RUN_COUNT // 20) for _ in range(20)))


def measure_history_size(directory):
    path = directory / "store-0-0" / "history.sqlite"
    with contextlib.closing(sqlite3.connect(path)) as connection:
        connection.execute("PRAGMA wal_checkpoint(TRUNCATE)")
    return path.stat().st_size


def main():
    with tempfile.TemporaryDirectory() as parent:
        directory = Path(parent, "cluster")
        caravel.LocalCluster(0, 1, directory=directory).close()
        initial_size = measure_history_size(directory)
        with caravel.LocalCluster(2, 2, directory=directory, memory_limit=2**29) as cluster:
            asyncio.run(complete_and_delete_runs(cluster.cluster_file))
            time.sleep(2)
        size_per_run = (measure_history_size(directory) - initial_size) / RUN_COUNT
    is_correct = size_per_run <= MAX_SIZE_PER_RUN
    exit_with_verdict("about 100 bytes per deleted run", f"{size_per_run:.0f} bytes", is_correct)


if __name__ == "__main__":
    main()
