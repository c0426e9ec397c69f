"""Run one Ray node until it is killed: GCS_ADDRESS NODE_ADDRESS CPU_COUNT OBJECT_STORE_SIZE."""

import os
import signal
import sys

from ray._private.node import Node
from ray._private.parameter import RayParams


def main() -> None:
    gcs_address, node_address, cpu_count, object_store_size = sys.argv[1:]
    head_address, _, gcs_port = gcs_address.partition(":")
    is_head = node_address == head_address
    # Nodes that start at once would choose the same default names.
    socket_prefix = f"{os.environ['RAY_TMPDIR']}/{node_address}"
    parameters = RayParams(
        raylet_socket_name=f"{socket_prefix}-raylet",
        plasma_store_socket_name=f"{socket_prefix}-plasma",
        node_ip_address=node_address,
        num_cpus=int(cpu_count),
        num_gpus=0,
        object_store_memory=int(object_store_size),
        min_worker_port=0,
        max_worker_port=0,
        include_dashboard=False,
        include_log_monitor=False,
        no_monitor=True,
        **({"gcs_server_port": int(gcs_port)} if is_head else {"gcs_address": gcs_address}),
    )
    node = Node(parameters, head=is_head)
    print("ready", flush=True)
    signal.pause()
    node.kill_all_processes()


if __name__ == "__main__":
    main()
