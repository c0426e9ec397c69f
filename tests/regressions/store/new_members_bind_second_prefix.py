# requires: weed
# marks: slow
"""P4, DUR2: a shard that has stored outputs under one bucket prefix accepts no second prefix.

After `caravel shard grow`, replicas 3 and 4 start with a wrong prefix, and so does replica 2 after
the loss of its disk. All five became healthy, and confirmed outputs under two prefixes. With the file
corrected, some outputs had no copy. `--control` keeps the disk of replica 2.
"""

import contextlib
import os
import shutil
import sys

from _bucket import serve_bucket
from _deployment import Cluster, read_config, write_config
from _support import HANG_TIMEOUT_S, IS_CONTROL, report_outcome, wait_until

import caravel

OUTPUT_SIZE = 2_000_000
RUN_COUNT = 12


def save_outputs(cluster, run_count):
    with caravel.connect(cluster.cluster_file) as client:
        runs = [client.submit(caravel.task(os.urandom).bind(OUTPUT_SIZE)) for _ in range(run_count)]
        return {run.id: run.result(HANG_TIMEOUT_S) for run in runs}


def restart_replicas(cluster, cluster_file):
    for replica_index in (2, 3, 4):
        if (name := f"store-0-{replica_index}") in cluster.processes:
            cluster.stop_process(name)
        cluster.start_replica(0, replica_index, cluster_file)


def read_outputs(cluster, outputs):
    with caravel.connect(cluster.cluster_file) as client:
        try:
            assert all(
                client.get_run(run_id).result(HANG_TIMEOUT_S) == outputs[run_id]
                for run_id in outputs
            )
        except caravel.ClusterUnavailableError as error:
            return str(error)
    return "readable outputs"


if __name__ == "__main__":
    with Cluster() as cluster, serve_bucket(cluster) as storage_file:
        addresses = cluster.allocate_addresses(5)
        cluster.initialize_cluster([addresses[:3]], "--object-storage", storage_file)
        cluster.start_replicas()
        cluster.wait_until_healthy()
        cluster.start_worker()
        outputs = save_outputs(cluster, 1)
        cluster.run_command("shard", "grow", "--shard", 0, ",".join(addresses[3:]))
        config = read_config(cluster.cluster_file)
        config["object_storage"]["prefix"] = "wrong"
        write_config(wrong_file := cluster.directory / "wrong.toml", config)
        wrong_file.chmod(0o600)
        cluster.stop_process("store-0-2")
        if not IS_CONTROL:
            shutil.rmtree(cluster.directory / "store-0-2")
        restart_replicas(cluster, wrong_file)
        with contextlib.suppress(TimeoutError):
            wait_until(cluster.is_healthy, 25, "healthy replicas")
        print(states := [row["state"] for row in cluster.list_replicas()])
        outputs |= save_outputs(cluster, RUN_COUNT)
        restart_replicas(cluster, cluster.cluster_file)
        cluster.wait_for_leader()
        outcome = read_outputs(cluster, outputs)
        if states.count("leader") + states.count("follower") > 2:
            outcome = f"{states=} under two prefixes"
    sys.exit(report_outcome("readable outputs", outcome, outcome == "readable outputs"))
