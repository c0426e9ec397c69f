# requires: root nft
"""WRK4: a run must finish while workers cannot reach each other.

The pool has one worker with 4 slots and three with 1 slot. `load_scene` has `cpus=4`, and its eight
readers have `cpus=1`, so the large worker alone could run the whole graph. The firewall of a new
network namespace drops the packets between workers. `--control` omits `cpus=4`. Needs root.
"""

import sys
import time

from _namespaces import drop_packets, enter_network_namespace
from _support import (
    HANG_TIMEOUT_S,
    IS_CONTROL,
    count_lines,
    describe_run,
    report_outcome,
    start_cluster_with_client,
)

import caravel


@caravel.task(cpus=1 if IS_CONTROL else 4)
def load_scene(log_path):
    with open(log_path, "a") as log_file:
        log_file.write("executed\n")
    return bytes(200_000)


@caravel.task
def measure_tile(scene, index):
    time.sleep(0.5)
    return len(scene) + index


def drop_worker_traffic(cluster):
    ports = ", ".join(
        node.address.rsplit(":", 1)[1] for node in cluster.list_nodes() if node.role == "worker"
    )
    drop_packets("workers", f"tcp dport {{ {ports} }}")


def main():
    enter_network_namespace()
    with start_cluster_with_client(workers=3, slots=1) as (cluster, client, directory):
        cluster.add_worker(slots=4)
        drop_worker_traffic(cluster)
        scene = load_scene.bind(directory / "executions")
        run = client.submit(
            caravel.task(sum).bind([measure_tile.bind(scene, index) for index in range(8)])
        )
        outcome = describe_run(run, HANG_TIMEOUT_S)
        print(f"load_scene has execution_count={count_lines(directory / 'executions')}")
    return report_outcome("result=1600028", outcome)


if __name__ == "__main__":
    sys.exit(main())
