# requires: weed
# marks: slow
"""After a downgrade with a bucket, a new run is confirmed without its literal, and never ends.

It follows the changelog: back up the stopped replicas, upgrade, restore, downgrade. In between, the
usual `caravel delete --older-than` runs. The control leaves that deletion out. It needs `weed`.
One release has both roles.
"""

import re
import shutil
import sys

import msgspec
from _deployment import Cluster
from _object_storage import S3Server
from _support import HANG_TIMEOUT_S, IS_CONTROL, report_outcome, wait_until

PIPELINE = """
import caravel

@caravel.task
def count_weights(weights):
    return len(weights)

def build_graph():
    return count_weights.bind(b"crop" * 100_000)
"""


def start_cluster(cluster, python, *options):
    cluster.python = python
    cluster.run_command("up", "--workers", 1, "--slots", 1, "--detach", *options)


def run_pipeline(cluster):
    run_id = cluster.run_command("submit", "pipeline.py:build_graph").stdout.strip()
    result = cluster.run_command("result", run_id, "--timeout", HANG_TIMEOUT_S, check=False)
    return (result.stdout or result.stderr).strip()


def list_blob_keys(server):
    return [key for key in server.list_keys() if re.search("/v1/[0-9a-f]{2}/", key)]


with Cluster() as cluster, S3Server(cluster.root / "s3") as server:
    (cluster.root / "pipeline.py").write_text(PIPELINE)
    (cluster.root / "storage.toml").write_bytes(msgspec.toml.encode(server.build_config()))
    try:
        start_cluster(cluster, sys.executable, "--object-storage", "storage.toml")
        assert run_pipeline(cluster) == "400000"
        cluster.run_command("down")
        directories = list(cluster.directory.glob("store-*"))
        for directory in directories:
            shutil.copytree(directory, cluster.root / "backup" / directory.name)
        start_cluster(cluster, sys.executable)
        assert list_blob_keys(server), f"no blob is among keys={server.list_keys()}"
        if not IS_CONTROL:
            cluster.run_command("delete", "--older-than", "0s")
            wait_until(lambda: not list_blob_keys(server), description="an empty bucket")
        cluster.run_command("down")
        for directory in directories:
            shutil.rmtree(directory)
            shutil.copytree(cluster.root / "backup" / directory.name, directory)
        start_cluster(cluster, sys.executable)
        outcome = run_pipeline(cluster)
    finally:
        cluster.run_command("down", check=False)
sys.exit(report_outcome("400000 from a new run", outcome, outcome == "400000"))
