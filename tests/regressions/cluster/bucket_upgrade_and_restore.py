# requires: weed CARAVEL_040_PYTHON
# marks: slow
"""A cluster with a bucket and an added shard is upgraded, restored and downgraded (UPG1, UPG6, OPS3).

Upgraded and restored replicas delete nothing until the operator removes the object that `caravel shard` names.
"""

import os
import re
import shutil
import sys
import time

import msgspec
from _deployment import Cluster
from _object_storage import BUCKET_NAME, S3Server
from _support import HANG_TIMEOUT_S, report_outcome, wait_until

PIPELINE = """
import caravel

def build_graph(size: int):
    return caravel.task(lambda size: "x" * size).bind(size)
"""
SIZE = 100_000


def list_blob_keys(server):
    return [key for key in server.list_keys() if re.search("/v1/[0-9a-f]{2}/", key)]


def submit_runs(cluster, *options):
    """Return one run of each shard."""
    run_ids = {}
    while len(run_ids) < 2:
        output = cluster.run_command("submit", "pipeline.py:build_graph", SIZE, *options).stdout
        run_ids[output[:2]] = output.strip()
    return list(run_ids.values())


def count_readable_runs(cluster, run_ids):
    results = [
        cluster.run_command("result", run_id, f"--timeout={HANG_TIMEOUT_S}") for run_id in run_ids
    ]
    return sum(len(result.stdout.strip()) == SIZE for result in results)


def restart_cluster(cluster, python, backup_name=None, restored_name=None):
    cluster.stop_nodes()
    for path in cluster.directory.glob("store-*"):
        if backup_name is not None:
            shutil.copytree(path, cluster.root / backup_name / path.name)
        if restored_name is not None:
            shutil.rmtree(path)
            shutil.copytree(cluster.root / restored_name / path.name, path)
    cluster.python = python
    cluster.start_replicas()
    cluster.wait_until_healthy()
    cluster.start_worker()


def list_conflict_keys(cluster):
    problems = " ".join(row["problem"] or "" for row in cluster.list_replicas())
    return set(re.findall(rf"s3://{BUCKET_NAME}/(\S+/conflict)", problems))


def main():
    old_python, got = os.environ["CARAVEL_040_PYTHON"], {}
    with Cluster(old_python) as cluster, S3Server(cluster.root / "s3") as server:
        (cluster.root / "pipeline.py").write_text(PIPELINE)
        (cluster.root / "storage.toml").write_bytes(msgspec.toml.encode(server.build_config()))
        cluster.initialize_cluster([cluster.allocate_addresses(3)], "--object-storage=storage.toml")
        cluster.start_replicas()
        cluster.wait_until_healthy()
        cluster.add_shard(cluster.allocate_addresses(1))
        cluster.start_worker()
        run_ids = submit_runs(cluster, "--wait")
        cluster.stop_process("worker")
        run_ids += submit_runs(cluster)

        restart_cluster(cluster, sys.executable, backup_name="old")
        got["upgraded"] = count_readable_runs(cluster, run_ids + submit_runs(cluster))
        wait_until(
            lambda: len(list_conflict_keys(cluster)) == 2, description="a conflict on each shard"
        )
        for key in list_conflict_keys(cluster):
            server.open_bucket().delete(key)
        restart_cluster(cluster, sys.executable)
        got["restarted"] = count_readable_runs(cluster, submit_runs(cluster))
        got["conflicts after a restart"] = len(list_conflict_keys(cluster))
        restart_cluster(cluster, old_python, restored_name="old")
        got["downgraded"] = count_readable_runs(cluster, run_ids)

        restart_cluster(cluster, sys.executable)
        wait_until(
            lambda: len(list_conflict_keys(cluster)) == 2, description="a conflict on each shard"
        )
        blob_keys = set(list_blob_keys(server))
        for run_id in run_ids:
            cluster.run_command("delete", run_id)
        time.sleep(3)
        got["deleted in a conflict"] = len(blob_keys - set(list_blob_keys(server)))
        for key in list_conflict_keys(cluster):
            server.open_bucket().delete(key)
        wait_until(
            lambda: len(blob_keys - set(list_blob_keys(server))) >= 4, description="the deletions"
        )
        wait_until(lambda: not list_conflict_keys(cluster), description="the end of the conflict")
        cluster.stop_nodes()
    expected = {
        "upgraded": 6,
        "restarted": 2,
        "conflicts after a restart": 0,
        "downgraded": 4,
        "deleted in a conflict": 0,
    }
    return report_outcome(expected, got, got == expected)


if __name__ == "__main__":
    sys.exit(main())
