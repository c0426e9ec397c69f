"""`caravel up` and `caravel down`: a whole supervised cluster on this machine."""

import os
import subprocess
import sys
from pathlib import Path

import click

from caravel.cli.node_options import (
    memory_limit_option,
    metrics_address_option,
    object_storage_option,
    slots_option,
)
from caravel.cli.output import cluster_option, json_option, print_json, print_text
from caravel.cluster.directory_lock import stop_lock_owner
from caravel.cluster.layout import get_log_file
from caravel.configuration.cluster_file import (
    CLUSTER_FILE_NAME,
    ObjectStorageConfig,
    load_cluster_config,
    resolve_cluster_file,
)
from caravel.protocol.errors import ConfigurationError

directory_option = click.option(
    "--directory",
    type=click.Path(path_type=Path),
    help="Cluster directory. Default: that of the cluster file, usually ./.caravel.",
)


def resolve_cluster_directory(directory: Path | None, cluster: Path | None) -> Path:
    if directory is not None:
        return directory.expanduser().absolute()
    cluster_file = resolve_cluster_file(cluster)
    if cluster_file.name != CLUSTER_FILE_NAME:
        raise ConfigurationError(
            f"cluster_file={cluster_file} is not named {CLUSTER_FILE_NAME}; pass --directory"
        )
    return cluster_file.parent


@click.option("--workers", type=int, default=4, help="Worker processes.")
@slots_option
@click.option("--shards", type=int, help="Store shards. Default: 1, plus 1 per 700 slots, up to 4.")
@click.option("--replicas", type=int, help="Replicas per shard. Default: 3.")
@directory_option
@memory_limit_option
@metrics_address_option
@object_storage_option
@click.option("--detach", is_flag=True, help="Return once the cluster is ready.")
@click.option("--detached-child", "is_detached_child", is_flag=True, hidden=True)
@cluster_option
@json_option
def start_cluster(
    workers: int,
    slots: int | None,
    shards: int | None,
    replicas: int | None,
    directory: Path | None,
    memory_limit: int | None,
    metrics_address: str | None,
    object_storage: ObjectStorageConfig | None,
    detach: bool,
    is_detached_child: bool,
    cluster_file: Path | None,
    as_json: bool,
) -> None:
    """Start a cluster on this machine, or reopen one, and restart its nodes when they die."""
    if detach and not is_detached_child:
        raise SystemExit(_run_detached_child())
    # Imported here, so that the other commands start without loading the node code.
    from caravel.cluster.local import LocalCluster
    from caravel.cluster.metrics_endpoint import serve_metrics_endpoint
    from caravel.cluster.node_logging import configure_logging
    from caravel.cluster.supervisor import Supervisor

    directory = resolve_cluster_directory(directory, cluster_file)
    with LocalCluster(
        workers, slots, shards, replicas, directory, memory_limit, object_storage
    ) as local_cluster:
        launcher, cluster_file = local_cluster.launcher, local_cluster.cluster_file
        config = load_cluster_config(cluster_file)
        supervisor = Supervisor(launcher, cluster_file)
        local_cluster.lock.record_owner(os.getpid())
        with serve_metrics_endpoint(metrics_address, launcher, config.credentials):
            _print_summary(cluster_file, workers, len(config.shards), as_json)
            if is_detached_child:
                # This replaces stdout and stderr, which tells the parent to return.
                configure_logging("supervisor", get_log_file(directory, "supervisor"))
            supervisor.supervise_nodes()


@directory_option
@cluster_option
@json_option
def stop_cluster(directory: Path | None, cluster_file: Path | None, as_json: bool) -> None:
    """Stop the cluster on this machine. Its runs stay on disk for the next `caravel up`."""
    directory = resolve_cluster_directory(directory, cluster_file)
    was_running = stop_lock_owner(directory)
    if as_json:
        print_json({"directory": str(directory), "was_running": was_running})
    elif was_running:
        print_text(f"Stopped the cluster in {directory}.")
    else:
        print_text(f"No cluster is running in {directory}.")


def _print_summary(cluster_file: Path, worker_count: int, shard_count: int, as_json: bool) -> None:
    summary = {"workers": worker_count, "shards": shard_count, "cluster_file": str(cluster_file)}
    if as_json:
        print_json({**summary, "pid": os.getpid()})
    else:
        fields = " ".join(f"{name}={value}" for name, value in summary.items())
        print_text(f"The cluster is ready: {fields}")


def _run_detached_child() -> int:
    """Repeat this command in a new session, relay its start-up output and return an exit code."""
    child = subprocess.Popen(
        [sys.executable, "-P", "-m", "caravel", *sys.argv[1:], "--detached-child"],
        stdin=subprocess.DEVNULL,
        stdout=subprocess.PIPE,
        text=True,
        start_new_session=True,
    )
    assert child.stdout is not None
    try:
        summary = child.stdout.read()
    except KeyboardInterrupt:
        child.terminate()
        raise
    sys.stdout.write(summary)
    return 0 if summary else child.wait() or 1
