"""Time usage, time and reuse reports through the API and the command line, before and after the
history grows. Then time the migration of that history from schema version 4.
"""

import argparse
import contextlib
import json
import multiprocessing
import random
import subprocess
import sys
import tempfile
import time
import timeit
from pathlib import Path

import caravel
from benchmarks.history import get_submission_time, report_latency, write_runs
from caravel.protocol.identifiers import get_shard_index
from caravel.store.history import database
from caravel.store.runs.record import decode_record, encode_record
from caravel.store.runs.usage import compute_run_usage
from caravel.store.snapshot_files import HISTORY_FILE_NAME

WIDE_TASK_COUNT = 6000
API_SAMPLE_COUNT = 20
COMMAND_SAMPLE_COUNT = 3
DOWNGRADE_SCRIPT = """
    DROP TABLE usage; DROP TABLE slot_loads; DROP INDEX runs_uncounted; DROP INDEX runs_by_retry_of;
    ALTER TABLE runs DROP COLUMN retry_of; ALTER TABLE runs DROP COLUMN stored_size;
    ALTER TABLE runs DROP COLUMN finished_us; PRAGMA user_version = 4; PRAGMA application_id = 4;
"""


def build_outputs(task_count: int, **options: int) -> list[caravel.Node]:
    return caravel.task(abs, **options).map(range(task_count))


def measure_reports(cluster: caravel.LocalCluster, runs: list[caravel.Run], run_count: int) -> None:
    def run_command(*arguments: str) -> bool:
        command = [sys.executable, "-m", "caravel", *arguments, "--cluster", cluster.cluster_file]
        return bool(subprocess.check_output(command))

    def check_period() -> bool:
        # A period that starts and ends within buckets of every width.
        start, stop = (random.randint(0, run_count // 20) for _ in range(2))
        rows = client.list_usage(*(get_submission_time(x + 4) for x in (start, run_count - stop)))
        return sum(row.run_count for row in rows) == run_count - stop - start

    print(json.dumps({"run_count": run_count}))
    with cluster.connect() as client:
        report_latency("usage", client.list_usage, API_SAMPLE_COUNT)
        report_latency("usage_of_period", check_period, API_SAMPLE_COUNT)
    report_latency("cli_usage", lambda: run_command("usage"), COMMAND_SAMPLE_COUNT)
    for name, run in zip(("small", "wide"), runs, strict=True):
        report_latency(f"time_{name}", run.explain_time, API_SAMPLE_COUNT)
        report_latency(
            f"cli_status_{name}", lambda x=run: run_command("status", x.id), COMMAND_SAMPLE_COUNT
        )
    report_latency("reuse_wide", runs[-1].explain_reuse, COMMAND_SAMPLE_COUNT)


def downgrade_history(path: Path) -> None:
    with contextlib.closing(database.connect_database(path)) as connection:
        connection.executescript(DOWNGRADE_SCRIPT)


def count_earlier_runs(path: Path) -> tuple[float, float]:
    """Return the seconds of the migration at startup, and of the background work after it."""
    start_time = time.perf_counter()
    database.prepare_database(path)
    migration_s = time.perf_counter() - start_time
    with contextlib.closing(database.connect_database(path)) as connection:
        while database.has_uncounted_runs(connection):
            database.count_earlier_runs(connection)
    return round(migration_s, 2), round(time.perf_counter() - start_time - migration_s, 1)


def read_archive(paths: list[Path], run_id: str) -> bytes:
    with contextlib.closing(
        database.connect_database(paths[get_shard_index(run_id)])
    ) as connection:
        return database.read_detail(connection, run_id, "archive")


def measure_accounting(archive: bytes) -> None:
    """Compare the accounting at the end of a run with the encoding of its record."""
    record = decode_record(archive)
    for function in compute_run_usage, encode_record:
        duration_s = min(timeit.repeat(lambda x=function: x(record), number=1, repeat=20))
        print(json.dumps({f"{function.__name__}_ns": round(1e9 * duration_s / WIDE_TASK_COUNT)}))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--runs", type=int, default=1_800_000, help="about 3 KB of disk each")
    parser.add_argument("--shards", type=int, default=4)
    options = parser.parse_args()
    with (
        tempfile.TemporaryDirectory(prefix="caravel-reports-") as directory_name,
        multiprocessing.get_context("spawn").Pool(options.shards) as pool,
    ):
        with (
            caravel.LocalCluster(
                workers=2, slots=2, shards=options.shards, replicas=1, directory=directory_name
            ) as cluster,
            cluster.connect() as client,
        ):
            runs = [client.submit(build_outputs(count)) for count in (1, 20, WIDE_TASK_COUNT)]
            assert {run.wait() for run in runs} == {"completed"}
            for options_of_task in {}, {"max_concurrency": 1}, {"max_concurrency": 4}:
                outputs = build_outputs(200, **options_of_task)
                name = f"200_tasks_limit_{options_of_task.get('max_concurrency')}"
                report_latency(name, lambda x=outputs: client.submit(x).result(), 3)
            measure_reports(cluster, runs[1:], 0)
            stores = [node for node in cluster.list_nodes() if node.role == "store"]
            paths = [node.directory / HISTORY_FILE_NAME for node in stores]
            measure_accounting(read_archive(paths, runs[-1].id))
            # The replicas are idle, so they do not write their files meanwhile.
            archive, step = read_archive(paths, runs[0].id), options.shards
            pool.starmap(
                write_runs,
                [
                    (path, archive, range(index, options.runs, step))
                    for index, path in enumerate(paths)
                ],
            )
            measure_reports(cluster, runs[1:], options.runs)
        pool.map(downgrade_history, paths)
        print(json.dumps({"migration_and_counting_s": pool.map(count_earlier_runs, paths)}))


if __name__ == "__main__":
    main()
