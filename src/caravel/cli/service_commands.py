"""`caravel init`, `caravel store` and `caravel worker`: a cluster on several machines."""

import contextlib
import os
import re
import socket
from collections.abc import Iterable, Sequence
from pathlib import Path

import click

from caravel.cli.local_commands import directory_option, resolve_cluster_directory
from caravel.cli.node_options import (
    memory_limit_option,
    metrics_address_option,
    object_storage_option,
    parse_byte_size,
    parse_resource_options,
    replica_option,
    slots_option,
    split_addresses,
)
from caravel.cli.output import cluster_option, json_option, print_json, print_text
from caravel.cluster.directory_lock import DirectoryLock
from caravel.cluster.gpu_devices import divide_gpu_devices
from caravel.cluster.launcher import Launcher, NodeProcess
from caravel.cluster.launcher_messages import NodeSpec, StoreSpec, WorkerSpec
from caravel.cluster.layout import WORKERS_DIRECTORY_NAME, get_replica_name
from caravel.cluster.leader_balance import balance_leaders_periodically
from caravel.cluster.resources import (
    prepare_package_cache,
    resolve_worker_host,
    resolve_worker_resources,
)
from caravel.cluster.supervisor import Supervisor
from caravel.cluster.task_isolation import prepare_task_isolation
from caravel.configuration.cluster_file import (
    CLUSTER_FILE_NAME,
    ObjectStorageConfig,
    load_cluster_config,
    resolve_cluster_file,
    validate_shards,
)
from caravel.executor.executor_settings import predict_first_request
from caravel.protocol.errors import NodeStartError
from caravel.protocol.resources import parse_pool_name
from caravel.system.file_system import sync_path
from caravel.system.heap_trimming import limit_heap_fragmentation
from caravel.transport.addresses import are_loopback_shards

# Long enough to report a wrong option. A worker may wait longer for a store that is not up yet.
_START_CHECK_TIMEOUT_S = 5.0
_MAX_PORT = 65535


@click.option(
    "--shard",
    multiple=True,
    required=True,
    metavar="ADDRESSES",
    help="One shard's replicas as HOST:PORT,... Repeatable.",
)
@directory_option
@click.option(
    "--tls/--no-tls", default=None, help="Default: on, unless all replicas are on loopback."
)
@object_storage_option
@cluster_option
@json_option
def initialize_cluster(
    shard: Sequence[str],
    directory: Path | None,
    tls: bool | None,
    object_storage: ObjectStorageConfig | None,
    cluster_file: Path | None,
    as_json: bool,
) -> None:
    """Create the cluster file, credentials and replica directories of a multi-machine cluster."""
    # Loads the store's code.
    from caravel.cluster.provisioning import create_cluster, require_no_cluster_file

    directory = resolve_cluster_directory(directory, cluster_file)
    shards = [split_addresses(addresses) for addresses in shard]
    use_tls = not are_loopback_shards(shards) if tls is None else tls
    validate_shards(shards)
    require_no_cluster_file(directory)
    # A concurrent command would take this one's replica directories for abandoned ones.
    with contextlib.ExitStack() as resources:
        resources.callback(DirectoryLock(directory).release)
        config = create_cluster(directory, shards, use_tls, object_storage)
    file_name = str(directory / CLUSTER_FILE_NAME)
    if as_json:
        print_json({"cluster_file": file_name, "shards": shards, "uses_tls": use_tls})
        return
    shared_files = filter(None, [file_name, config.credentials.certificate_file])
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


@replica_option
@click.option("--shard", "shard_index", type=click.IntRange(min=0), default=0, help="Shard index.")
@directory_option
@metrics_address_option
@cluster_option
@json_option
def run_store(
    replica_index: int,
    shard_index: int,
    directory: Path | None,
    metrics_address: str | None,
    cluster_file: Path | None,
    as_json: bool,
) -> None:
    """Run one store replica on DIRECTORY/store-SHARD-REPLICA until SIGTERM."""
    cluster_file = resolve_cluster_file(cluster_file)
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


@click.option("--count", type=click.IntRange(min=1), default=1, help="Worker processes.")
@slots_option
@memory_limit_option
@click.option("--pool", help="Execute only the runs and tasks of this pool.")
@click.option(
    "--resource",
    "resource_texts",
    multiple=True,
    metavar="NAME=COUNT",
    help="A counted resource of each worker, such as gpu=2. Repeatable.",
)
# Off by default, since users then choose what the machine downloads from its package index.
# Turn it on where analysts need their own versions. See journal/package-environments.md.
@click.option(
    "--install-packages", is_flag=True, help="Install a run's packages with uv if they differ."
)
@click.option(
    "--package-cache-size",
    type=parse_byte_size,
    metavar="SIZE",
    help="Disk space for those packages. Default: 20GiB.",
)
@click.option("--host", help="Host at which peers reach this machine. Default: the store's route.")
@click.option(
    "--port",
    type=click.IntRange(min=1, max=_MAX_PORT),
    help="The first worker's data port. Further workers take the next ones. Default: free ports.",
)
@click.option("--name", help="Workers are named NAME-INDEX. Default: HOSTNAME-PID.")
@directory_option
@metrics_address_option
@cluster_option
@json_option
def run_workers(
    count: int,
    slots: int | None,
    memory_limit: int | None,
    pool: str | None,
    resource_texts: tuple[str, ...],
    install_packages: bool,
    package_cache_size: int | None,
    host: str | None,
    port: int | None,
    name: str | None,
    directory: Path | None,
    metrics_address: str | None,
    cluster_file: Path | None,
    as_json: bool,
) -> None:
    """Run workers. SIGTERM drains them, and a second signal stops them at once."""
    cluster_file = resolve_cluster_file(cluster_file)
    host = resolve_worker_host(load_cluster_config(cluster_file), host)
    slots, memory_limit = resolve_worker_resources(count, slots, memory_limit)
    directory = (directory or cluster_file.parent).absolute()
    name = name or f"{socket.gethostname()}-{os.getpid()}"
    if not re.fullmatch(r"\w[\w.-]{0,99}", name):
        raise click.BadParameter(f"name={name!r} must be 1 to 100 letters, digits, '.' or '-'")
    if port is not None and port + count - 1 > _MAX_PORT:
        raise click.BadParameter(f"{port=} and {count=} need ports above {_MAX_PORT}")
    resources = parse_resource_options(resource_texts)
    package_cache = prepare_package_cache(directory, install_packages, package_cache_size)
    names = [f"{name}-{index}" for index in range(count)]
    specs = [
        WorkerSpec(
            name,
            str(directory / WORKERS_DIRECTORY_NAME / name),
            host,
            slots,
            memory_limit,
            parse_pool_name(pool),
            resources=resources,
            gpu_devices=devices,
            package_cache=package_cache,
            port=0 if port is None else port + index,
        )
        for index, (name, devices) in enumerate(
            zip(names, divide_gpu_devices(count, resources), strict=True)
        )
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
    _sync_copied_files(filter(None, [cluster_file, config.credentials.certificate_file]))
    has_cache = any(isinstance(item, WorkerSpec) and item.package_cache for item in specs)
    isolation = prepare_task_isolation(cluster_file, directory, has_package_cache=has_cache)
    if not (config.credentials.uses_tls or are_loopback_shards(config.shards)):
        click.echo("warning: this cluster has no TLS, so its traffic is not encrypted", err=True)
    request = None
    if isinstance(spec := specs[0], WorkerSpec):
        request = predict_first_request(spec.memory_limit // spec.slots)
        if isolation.warning:
            warning = f"warning: these workers run only the operator's tasks: {isolation.warning}"
            click.echo(warning, err=True)
    launcher = Launcher(directory, environment=isolation.environment, expected_request=request)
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
        raise SystemExit(os.EX_CONFIG) from None  # The systemd unit does not restart after this.
    finally:
        launcher.stop()


def _sync_copied_files(paths: Iterable[Path | str]) -> None:
    """`cp` and `scp` do not sync, and after a power loss no node starts without these files."""
    for path in map(Path, paths):
        for synced_path in (path, path.resolve().parent, path.parent):
            # A read-only mount has nothing to sync, and a node reports a missing file itself.
            with contextlib.suppress(OSError):
                sync_path(synced_path)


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
