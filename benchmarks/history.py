"""Measure status, list, memory and restart on a shard with many finished runs on record.

The records are copies of one real run, written to the stopped replicas by the store's own SQL.
"""

import argparse
import contextlib
import json
import math
import random
import shutil
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import msgspec
import psutil

import caravel
from benchmarks.harness.statistics import summarize_samples
from caravel.cluster.shard_requests import call_shard
from caravel.configuration.cluster_file import load_cluster_config
from caravel.protocol.client_messages import RunStatus, TransferLeadership
from caravel.store.history import database
from caravel.store.runs.record import decode_record, encode_record
from caravel.store.runs.reports import build_run_result
from caravel.store.snapshot_files import HISTORY_FILE_NAME

USER_COUNT = 900
RUNS_PER_TRANSACTION = 20_000
FIRST_SUBMISSION_TIME = 1_700_000_000
SUBMISSION_INTERVAL_S = 1.5  # 1.8 million runs take 31 days.
RUN_DURATION_S = 6.0


def build_run_id(run_index: int) -> str:
    suffix = random.Random(run_index).randbytes(9).hex()
    return f"00{FIRST_SUBMISSION_TIME + run_index:08x}{suffix}"


def get_submission_time(run_index: int) -> float:
    return FIRST_SUBMISSION_TIME + SUBMISSION_INTERVAL_S * run_index


def get_expected_status(run_index: int) -> RunStatus:
    return RunStatus.COMPLETED if run_index % 100 else RunStatus.FAILED


def create_shard(directory: Path) -> str:
    """Complete runs until each replica has a snapshot, and return the ID of the first run."""
    with (
        caravel.LocalCluster(workers=1, slots=2, shards=1, directory=directory) as cluster,
        cluster.connect() as client,
    ):
        first_run = client.submit_graph({"output": (abs, -1)}, "output")
        first_run.wait()
        print(json.dumps({"empty_rss_mb": measure_memory(cluster)}))
        replicas = [node for node in cluster.list_nodes() if node.role == "store"]
        # A replica without a snapshot would rebuild its history from the log.
        while not all(list(node.directory.glob("snapshots/[0-9]*")) for node in replicas):
            graph = {str(index): (len, random.randbytes(500)) for index in range(2000)}
            client.submit_graph(graph, list(graph)).wait()
        return first_run.id


def write_runs(path: Path, archive: bytes, run_indices: range) -> None:
    """Add copies of the one-task run `archive`."""
    written_index, record = database.prepare_database(path), decode_record(archive)
    header, commit, encode = record.header, record.commits[0], msgspec.msgpack.encode
    with contextlib.closing(database.connect_database(path)) as connection:
        for start in range(0, len(run_indices), RUNS_PER_TRANSACTION):
            changes = database.ChangeSet(written_index)
            for run_index in run_indices[start : start + RUNS_PER_TRANSACTION]:
                header.run_id = build_run_id(run_index)
                header.user = f"analyst-{int(USER_COUNT ** random.random())}"  # Zipf-distributed.
                header.name = f"{random.choice(['flood', 'crop'])}-{run_index % 5000}-{run_index}"
                record.status = get_expected_status(run_index)
                record.submitted_at = commit.started_at = get_submission_time(run_index)
                commit.duration_s = RUN_DURATION_S
                record.finished_at = commit.committed_at = commit.started_at + RUN_DURATION_S
                result = build_run_result(record)
                encoded_values = encode(result.info), encode(result), encode_record(record)
                row = database.RunRow(0, result.info, set(), *encoded_values, result.usage)
                changes.runs[header.run_id] = row
            database.write_changes(connection, changes)


def populate_history(directory: Path, template_run_id: str, run_count: int) -> None:
    # The newest file satisfies the snapshots of all replicas.
    *other_paths, path = sorted(
        directory.glob(f"*/{HISTORY_FILE_NAME}"), key=database.prepare_database
    )
    with contextlib.closing(database.connect_database(path)) as connection:
        archive = database.read_detail(connection, template_run_id, "archive")
    write_runs(path, archive, range(run_count))
    for other_path in other_paths:
        database.remove_database(other_path)
        shutil.copyfile(path, other_path)
    print(json.dumps({"run_count": run_count, "file_size_mb": path.stat().st_size // 10**6}))


def measure_memory(cluster: caravel.LocalCluster) -> list[int]:
    pids = [node.pid for node in cluster.list_nodes() if node.role == "store"]
    return [psutil.Process(pid).memory_info().rss // 10**6 for pid in pids]


def report_latency(name: str, operation: Callable[[], object], sample_count: int) -> None:
    samples_ms = []
    for _ in range(sample_count):
        start_time = time.perf_counter()
        if not operation():
            raise AssertionError(f"operation={name} returned a wrong result")
        samples_ms.append(1000 * (time.perf_counter() - start_time))
    print(json.dumps({f"{name}_ms": summarize_samples(samples_ms)}), flush=True)


def measure_queries(client: caravel.Client, run_count: int) -> None:
    def check_status() -> bool:
        run_index = random.randrange(run_count)
        return client.get_run(build_run_id(run_index)).get_status() == get_expected_status(
            run_index
        )

    def choose_user() -> str:
        return f"analyst-{random.randrange(1, 20)}"

    def check_list(filters: dict[str, Any]) -> bool:
        runs = client.list_runs(limit=50, **filters)
        times = [run.submitted_at for run in runs]
        return (
            bool(runs)
            and times == sorted(times, reverse=True)
            and times[0] < filters.get("submitted_before", math.inf)
            and all(run.user == filters.get("user", run.user) for run in runs)
            and all(run.status == filters.get("status", run.status) for run in runs)
            and all((run.name or "").startswith(filters.get("name_prefix", "")) for run in runs)
        )

    report_latency("get_run_and_status", check_status, 2000)
    for name, build_filters in {
        "newest": lambda: {},
        "user": lambda: {"user": choose_user()},
        "status": lambda: {"status": "failed"},
        "user_and_status": lambda: {"user": choose_user(), "status": "failed"},
        "common_prefix": lambda: {"name_prefix": "flood"},
        "rare_prefix": lambda: {"name_prefix": f"crop-{random.randrange(100, 500)}"},
        "time": lambda: {"submitted_before": get_submission_time(random.randint(1, run_count))},
    }.items():
        report_latency(f"list_by_{name}", lambda build=build_filters: check_list(build()), 200)


def restart_replica(cluster: caravel.LocalCluster) -> bool:
    """Kill and restart a follower, and return once it has caught up enough to lead."""
    config = load_cluster_config(cluster.cluster_file)
    index, node = next(item for item in enumerate(cluster.list_nodes()) if not item[1].is_leader)
    cluster.restart_node(node.name)
    while not cluster.list_nodes()[index].is_leader:
        call_shard(config, 0, TransferLeadership(index))
        time.sleep(0.02)
    return True


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--runs", type=int, default=1_800_000, help="about 4 KB of disk each")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="caravel-history-") as directory_name:
        directory = Path(directory_name)
        populate_history(directory, create_shard(directory), options.runs)
        with (
            caravel.LocalCluster(workers=0, shards=1, directory=directory) as cluster,
            cluster.connect() as client,
        ):
            measure_queries(client, options.runs)
            print(json.dumps({"rss_mb": measure_memory(cluster)}))
            report_latency("restart_until_leading", lambda: restart_replica(cluster), 3)


if __name__ == "__main__":
    main()
