"""Creation and removal of a cluster directory."""

import os
import shutil
from pathlib import Path

from caravel.cluster.layout import get_replica_name, list_replica_directories
from caravel.cluster.resources import validate_directory_path
from caravel.cluster.shard_requests import refresh_shard_map
from caravel.configuration.cluster_file import (
    CLUSTER_FILE_NAME,
    DEFAULT_DIRECTORY,
    ClusterConfig,
    ObjectStorageConfig,
    load_cluster_config,
    save_cluster_config,
    validate_shards,
)
from caravel.protocol.errors import ConfigurationError
from caravel.raft.directory import (
    RaftDirectory,
    copy_owner,
    force_verify_replica,
    remove_continuity_marker,
)
from caravel.store.identity import build_shard_identity, initialize_replica
from caravel.transport.credentials import create_node_credentials, require_node_role

DEFAULT_REPLICA_COUNT = 3


def validate_replica_count(replica_count: object) -> None:
    if type(replica_count) is not int or replica_count not in (1, 3, 5):
        raise ConfigurationError(
            f"replicas={replica_count!r} must be 3 or 5, or 1 for a shard that tolerates no failure"
        )


def generate_cluster_id() -> str:
    return os.urandom(8).hex()


def create_cluster(
    directory: Path,
    shards: list[list[str]],
    use_tls: bool,
    object_storage: ObjectStorageConfig | None = None,
) -> ClusterConfig:
    """Write new credentials, one directory per replica and the cluster file to `directory`."""
    validate_directory_path(directory)
    validate_shards(shards)
    for addresses in shards:
        validate_replica_count(len(addresses))
    cluster_file = directory / CLUSTER_FILE_NAME
    if cluster_file.exists():
        raise ConfigurationError(f"cluster_file={cluster_file} exists; choose another directory")
    if list_replica_directories(directory):
        raise ConfigurationError(
            f"directory={directory} has replica data but no {CLUSTER_FILE_NAME}; "
            "restore that file, or choose another directory"
        )
    directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    if directory.name == DEFAULT_DIRECTORY.name:
        # The default directory is usually inside a project, and `git add` would take its secret.
        (directory / ".gitignore").write_text("*\n")
    credentials = create_node_credentials()
    if use_tls:
        # Imported here because every node would otherwise inherit the X.509 code from its launcher.
        from caravel.configuration.certificates import add_certificates

        credentials = add_certificates(credentials, directory)
    config = ClusterConfig(generate_cluster_id(), shards, credentials, object_storage)
    for shard_index in range(len(shards)):
        initialize_shard(config, shard_index, directory)
    # Written last: a cluster file implies that its replicas were initialized.
    save_cluster_config(config, cluster_file)
    return config


def initialize_shard(config: ClusterConfig, shard_index: int, directory: Path) -> None:
    for replica_index in range(len(config.shards[shard_index])):
        replica_directory = directory / get_replica_name(shard_index, replica_index)
        replica_directory.mkdir(mode=0o700)
        initialize_replica(config, shard_index, replica_index, replica_directory)
        if (cluster_file := directory / CLUSTER_FILE_NAME).exists():
            copy_owner(cluster_file, [replica_directory, *replica_directory.iterdir()])


def require_stopped_replicas(config: ClusterConfig, directory: Path) -> None:
    """Raise `ConfigurationError` if a process holds one of the replica directories."""
    for shard_index, addresses in enumerate(config.shards):
        for replica_index in range(len(addresses)):
            if (path := directory / get_replica_name(shard_index, replica_index)).is_dir():
                RaftDirectory(path, build_shard_identity(config, shard_index)).close()


def remove_continuity_markers(directory: Path) -> None:
    """Free the tmpfs files of a stopped cluster. Its next start needs all of its replicas."""
    if (directory / CLUSTER_FILE_NAME).exists():
        config = load_cluster_config(directory / CLUSTER_FILE_NAME)
        for shard_index, addresses in enumerate(config.shards):
            for replica_index in range(len(addresses)):
                remove_continuity_marker(build_shard_identity(config, shard_index), replica_index)


def remove_cluster_directory(directory: Path) -> None:
    remove_continuity_markers(directory)
    shutil.rmtree(directory, ignore_errors=True)


def create_shard(cluster_file: Path, addresses: list[str]) -> int:
    """Initialize the replica directories of a new shard, and return its index."""
    validate_replica_count(len(addresses))
    config = refresh_shard_map(load_cluster_config(cluster_file))
    require_node_role(config.credentials, "create a shard")
    config.shards.append(addresses)
    validate_shards(config.shards)
    shard_index = len(config.shards) - 1
    initialize_shard(config, shard_index, cluster_file.parent)
    save_cluster_config(config, cluster_file)
    return shard_index


def force_verify(
    config: ClusterConfig, shard_index: int, replica_index: int, replica_directory: Path
) -> None:
    config.validate_replica(shard_index, replica_index)
    force_verify_replica(
        replica_directory, build_shard_identity(config, shard_index), replica_index
    )
