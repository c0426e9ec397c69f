"""Times ways to make 1,000 blobs of 16 kB durable, and a concurrent WAL's sync latency."""

import ctypes
import os
import sqlite3
import statistics
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from caravel.system.file_system import sync_path

DATA = os.urandom(16_000)
GROUPS = [range(start, start + 50) for start in range(0, 1000, 50)]


def write_synced_files(directory, thread_count):
    def write_file(index):
        path = directory / f"{index}.partial"
        path.write_bytes(DATA)
        sync_path(path)
        path.rename(directory / str(index))
        sync_path(directory)

    with ThreadPoolExecutor(thread_count) as pool:
        list(pool.map(write_file, range(1000)))


def write_files_with_syncfs(directory):
    descriptor = os.open(directory, os.O_RDONLY)
    for group in GROUPS:
        for index in group:
            (directory / str(index)).write_bytes(DATA)
        ctypes.CDLL(None).syncfs(descriptor)


def write_sqlite_rows(directory):
    database = sqlite3.connect(directory / "blobs.sqlite")
    database.executescript(
        "PRAGMA page_size = 16384; PRAGMA auto_vacuum = FULL; PRAGMA journal_mode = WAL;"
        "PRAGMA synchronous = FULL; CREATE TABLE blobs (id BLOB PRIMARY KEY, data BLOB)"
    )
    for group in GROUPS:
        with database:
            rows = [(os.urandom(23), DATA) for _ in group]
            database.executemany("INSERT INTO blobs VALUES (?, ?)", rows)
    database.close()


DESIGNS = {
    "files, 16 threads": lambda directory: write_synced_files(directory, 16),
    "files, 2 threads": lambda directory: write_synced_files(directory, 2),
    "files, syncfs per 50": write_files_with_syncfs,
    "sqlite, commit per 50": write_sqlite_rows,
}


def time_design(name):
    with (
        tempfile.TemporaryDirectory() as directory,
        tempfile.TemporaryFile() as wal,
        ThreadPoolExecutor(1) as pool,
    ):
        latencies_ms = []
        started_at = time.perf_counter()
        future = pool.submit(DESIGNS[name], Path(directory))
        while not future.done():
            sync_started_at = time.perf_counter()
            os.pwrite(wal.fileno(), b"entry", 0)
            os.fdatasync(wal)
            latencies_ms.append(1e3 * (time.perf_counter() - sync_started_at))
            time.sleep(0.002)
        future.result()
        print(
            f"{name:22} duration_s={time.perf_counter() - started_at:.3f} "
            f"wal_p50_ms={statistics.median(latencies_ms):.1f} wal_max_ms={max(latencies_ms):.1f}"
        )


if __name__ == "__main__":
    for design_name in list(DESIGNS) * 3:
        time_design(design_name)
