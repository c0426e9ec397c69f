# requires: root unshare weed
# marks: slow
"""A replica whose cluster file names another bucket prefix shows as healthy and confirms outputs.

Once that file is corrected, or that one machine is down, completed runs are unreadable.
The control leaves the prefix as it is. It needs root and `weed`.
"""

import os
import sys
from concurrent.futures import ThreadPoolExecutor

import msgspec
from _deployment import Cluster, read_config, write_config
from _object_storage import S3Server
from _store_machines import start_machines
from _support import HANG_TIMEOUT_S, IS_CONTROL, report_outcome

import caravel


def is_readable(run):
    try:
        return len(run.result(HANG_TIMEOUT_S)) == 100_000
    except caravel.CaravelError:
        return False


def restart_replica(cluster, machine, prefix):
    machine.stop_replica()
    config = read_config(machine.cluster_file)
    config["object_storage"]["prefix"] = prefix
    write_config(machine.cluster_file, config)
    machine.start_replica()


with Cluster() as cluster, S3Server(cluster.root / "s3") as server:
    (cluster.root / "storage.toml").write_bytes(msgspec.toml.encode(server.build_config()))
    (machines,) = start_machines(cluster, [3], "--object-storage", "storage.toml")
    restart_replica(cluster, machines[0], "production" if IS_CONTROL else "Production")
    try:
        cluster.wait_until_healthy(timeout_s=15)
    except TimeoutError:
        print("the replica was refused")
    cluster.start_worker()
    with caravel.connect(cluster.cluster_file) as client, ThreadPoolExecutor(30) as pool:
        runs = [client.submit(caravel.task(os.urandom).bind(100_000)) for _ in range(30)]
        assert all(run.wait(HANG_TIMEOUT_S) == "completed" for run in runs)
        restart_replica(cluster, machines[0], "production")
        cluster.wait_until_healthy()
        readable_count = sum(pool.map(is_readable, runs))
sys.exit(report_outcome("30 readable runs", readable_count, readable_count == 30))
