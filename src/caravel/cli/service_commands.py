"""`caravel init`, `caravel store` and `caravel worker`: a cluster on several machines."""

import contextlib
import os
import re
import socket
from collections.abc import Sequence
from pathlib import Path
from typing import Annotated

import typer

from caravel.cli.local_commands import DirectoryOption, resolve_cluster_directory
from caravel.cli.node_options import (
    MemoryLimitOption,
    MetricsAddressOption,
    ObjectStorageOption,
    ReplicaOption,
    ShardOption,
    SlotsOption,
    split_addresses,
)
from caravel.cli.output import ClusterOption, JsonOption, print_json, print_text
from caravel.cluster.launcher import Launcher, NodeProcess
from caravel.cluster.launcher_messages import NodeSpec, StoreSpec, WorkerSpec
from caravel.cluster.layout import WORKERS_DIRECTORY_NAME, get_replica_name
from caravel.cluster.leader_balance import balance_leaders_periodically
from caravel.cluster.resources import resolve_worker_host, resolve_worker_resources
from caravel.cluster.supervisor import Supervisor
from caravel.cluster.task_isolation import prepare_task_isolation
from caravel.configuration.cluster_file import (
    CLUSTER_FILE_NAME,
    load_cluster_config,
    resolve_cluster_file,
)
from caravel.heap_trimming import limit_heap_fragmentation
from caravel.protocol.errors import NodeStartError
from caravel.protocol.resources import parse_pool_name
from caravel.transport.addresses import are_loopback_shards

# Long enough to report a wrong option. A worker may wait longer for a store that is not up yet.
_START_CHECK_TIMEOUT_S = 5.0


def initialize_cluster(
    shard: Annotated[
        list[str],
        typer.Option(metavar="ADDRESSES", help="One shard's replicas as HOST:PORT,... Repeatable."),
    ],
    directory: DirectoryOption = None,
    tls: Annotated[
        bool | None, typer.Option(help="Default: on, unless all replicas are on loopback.")
    ] = None,
    object_storage: ObjectStorageOption = None,
    cluster: ClusterOption = None,
    as_json: JsonOption = False,
) -> None:
    """Create the cluster file, credentials and replica directories of a multi-machine cluster."""
    from caravel.cluster.provisioning import create_cluster  # Loads the store's code.

    directory = resolve_cluster_directory(directory, cluster)
    shards = [split_addresses(addresses) for addresses in shard]
    use_tls = not are_loopback_shards(shards) if tls is None else tls
    config = create_cluster(directory, shards, use_tls, object_storage)
    cluster_file = str(directory / CLUSTER_FILE_NAME)
    if as_json:
        print_json({"cluster_file": cluster_file, "shards": shards, "uses_tls": use_tls})
        return
    shared_files = filter(None, [cluster_file, config.credentials.certificate_file])
    print_text(f"Copy {' and '.join(shared_files)} to every store and worker machine.")
    for shard_index, addresses in enumerate(shards):
        print_replica_instructions(directory, shard_index, addresses)
    print_text("On each worker machine, run: caravel worker")


def print_replica_instructions(directory: Path, shard_index: int, addresses: list[str]) -> None:
    for replica_index, address in enumerate(addresses):
        print_text(
            f"Move {directory / get_replica_name(shard_index, replica_index)} beside the cluster "
            f"file on {address}, and run: caravel store --shard {shard_index} "
            f"--replica {replica_index}"
        )


def run_store(
    replica_index: ReplicaOption,
    shard_index: ShardOption = 0,
    directory: DirectoryOption = None,
    metrics_address: MetricsAddressOption = None,
    cluster: ClusterOption = None,
    as_json: JsonOption = False,
) -> None:
    """Run one store replica on DIRECTORY/store-SHARD-REPLICA until SIGTERM."""
    cluster_file = resolve_cluster_file(cluster)
    config = load_cluster_config(cluster_file)
    config.validate_replica(shard_index, replica_index)
    directory = (directory or cluster_file.parent).absolute()
    name = get_replica_name(shard_index, replica_index)
    spec = StoreSpec(name, str(directory / name), shard_index, replica_index)
    with contextlib.ExitStack() as services:
        if shard_index == 0:  # Only its leader balances, so that transfers do not conflict.
            limit_heap_fragmentation()
            address = config.shards[0][replica_index]
            services.enter_context(balance_leaders_periodically(config, address))
        _run_nodes([spec], cluster_file, directory, metrics_address, as_json)


def run_workers(
    count: Annotated[int, typer.Option(min=1, help="Worker processes.")] = 1,
    slots: SlotsOption = None,
    memory_limit: MemoryLimitOption = None,
    pool: Annotated[str | None, typer.Option(help="Execute only the runs of this pool.")] = None,
    host: Annotated[
        str | None,
        typer.Option(help="Host at which peers reach this machine. Default: the store's route."),
    ] = None,
    name: Annotated[
        str | None, typer.Option(help="Workers are named NAME-INDEX. Default: HOSTNAME-PID.")
    ] = None,
    directory: DirectoryOption = None,
    metrics_address: MetricsAddressOption = None,
    cluster: ClusterOption = None,
    as_json: JsonOption = False,
) -> None:
    """Run workers. SIGTERM drains them, and a second signal stops them at once."""
    cluster_file = resolve_cluster_file(cluster)
    host = resolve_worker_host(load_cluster_config(cluster_file), host)
    slots, memory_limit = resolve_worker_resources(count, slots, memory_limit)
    directory = (directory or cluster_file.parent).absolute()
    name = name or f"{socket.gethostname()}-{os.getpid()}"
    if not re.fullmatch(r"\w[\w.-]{0,99}", name):
        raise typer.BadParameter(f"name={name!r} must be 1 to 100 letters, digits, '.' or '-'")
    names = [f"{name}-{index}" for index in range(count)]
    specs = [
        WorkerSpec(
            name,
            str(directory / WORKERS_DIRECTORY_NAME / name),
            host,
            slots,
            memory_limit,
            parse_pool_name(pool),
        )
        for name in names
    ]
    _run_nodes(specs, cluster_file, directory, metrics_address, as_json)


def _run_nodes(
    specs: Sequence[NodeSpec],
    cluster_file: Path,
    directory: Path,
    metrics_address: str | None,
    as_json: bool,
) -> None:
    from caravel.cluster.metrics_endpoint import serve_metrics_endpoint  # Loads an HTTP server.

    config = load_cluster_config(cluster_file)
    isolation = prepare_task_isolation(cluster_file, directory)
    if isolation.warning and isinstance(specs[0], WorkerSpec):
        typer.echo(
            f"warning: these workers run only the operator's tasks: {isolation.warning}", err=True
        )
    launcher = Launcher(directory, environment=isolation.environment)
    try:
        supervisor = Supervisor(launcher, cluster_file)
        with serve_metrics_endpoint(metrics_address, launcher, config.credentials):
            nodes = launcher.start_nodes(specs, config)
            launcher.wait_until_ready(nodes, _START_CHECK_TIMEOUT_S)
            _print_started_nodes(nodes, as_json)
            supervisor.supervise_nodes()
            supervisor.terminate_nodes()
    except NodeStartError as error:
        if all(node.exit_code != os.EX_CONFIG for node in launcher.list_nodes()):
            raise
        print_text(f"IncompatibleVersionError: {error}", is_error=True)
        raise typer.Exit(os.EX_CONFIG) from None  # The systemd unit does not restart after this.
    finally:
        launcher.stop()


def _print_started_nodes(nodes: list[NodeProcess], as_json: bool) -> None:
    if as_json:
        print_json(
            [
                {
                    "name": node.spec.name,
                    "pid": node.pid,
                    "address": node.address,
                    "is_ready": node.is_ready,
                }
                for node in nodes
            ]
        )
        return
    for node in nodes:
        state = f"ready at {node.address}" if node.is_ready else "waiting for the store"
        print_text(f"{node.spec.name} is {state}")
