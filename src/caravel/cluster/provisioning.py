"""Creation and removal of a cluster directory."""

import contextlib
import os
import shutil
from collections.abc import Iterable, Iterator
from pathlib import Path

from caravel.cluster.cluster_file_lock import lock_cluster_file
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
    TmpfsMarker,
    copy_owner,
    force_verify_replica,
)
from caravel.raft.directory_origin import ORIGIN_FILE_NAME
from caravel.store.identity import build_shard_identity, initialize_replica
from caravel.transport.credentials import create_node_credentials, require_node_role

DEFAULT_REPLICA_COUNT = 3
# In a new replica directory, until the cluster file names the replica.
_INCOMPLETE_FILE_NAME = "incomplete"


def validate_replica_count(replica_count: object) -> None:
    if type(replica_count) is not int or replica_count not in (1, 3, 5):
        raise ConfigurationError(
            f"replicas={replica_count!r} must be 3 or 5, or 1 for a shard that tolerates no failure"
        )


def generate_cluster_id() -> str:
    return os.urandom(8).hex()


def require_no_cluster_file(directory: Path) -> None:
    if (cluster_file := directory / CLUSTER_FILE_NAME).exists():
        raise ConfigurationError(f"cluster_file={cluster_file} exists; choose another directory")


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
    require_no_cluster_file(directory)
    for path in list_replica_directories(directory):
        _remove_incomplete_directory(path)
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
    with _initialize_shards(config, range(len(shards)), directory):
        save_cluster_config(config, directory / CLUSTER_FILE_NAME)
    return config


@contextlib.contextmanager
def _initialize_shards(
    config: ClusterConfig, shard_indices: Iterable[int], directory: Path
) -> Iterator[None]:
    """Create the replica directories. The body then saves the cluster file that names them."""
    paths = {
        (shard_index, replica_index): directory / get_replica_name(shard_index, replica_index)
        for shard_index in shard_indices
        for replica_index in range(len(config.shards[shard_index]))
    }
    for path in paths.values():
        _remove_incomplete_directory(path)
        if path.exists():
            raise ConfigurationError(
                f"directory={path} exists; delete it if it is from an abandoned "
                "`caravel shard init`, or else use the current cluster file"
            )
    for (shard_index, replica_index), path in paths.items():
        path.mkdir(mode=0o700)
        (path / _INCOMPLETE_FILE_NAME).touch()
        initialize_replica(config, shard_index, replica_index, path)
        if (cluster_file := directory / CLUSTER_FILE_NAME).exists():
            copy_owner(cluster_file, [path, *path.iterdir()])
    yield
    for path in paths.values():
        (path / _INCOMPLETE_FILE_NAME).unlink()


def _remove_incomplete_directory(path: Path) -> None:
    """Remove a replica directory whose creation was interrupted, and in which nothing has run."""
    if not path.is_dir() or path.is_symlink() or path.is_mount():
        return
    names = set(os.listdir(path))
    if not names or (_INCOMPLETE_FILE_NAME in names and ORIGIN_FILE_NAME not in names):
        shutil.rmtree(path)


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
                identity = build_shard_identity(config, shard_index)
                path = directory / get_replica_name(shard_index, replica_index)
                TmpfsMarker(identity, replica_index, path).remove_unless_foreign()


def remove_cluster_directory(directory: Path) -> None:
    remove_continuity_markers(directory)
    shutil.rmtree(directory, ignore_errors=True)


def create_shard(cluster_file: Path, addresses: list[str]) -> int:
    """Initialize the replica directories of a new shard, and return its index."""
    validate_replica_count(len(addresses))
    require_node_role(load_cluster_config(cluster_file).credentials, "create a shard")
    with lock_cluster_file(cluster_file) as config:
        config = refresh_shard_map(config)
        if any(config.shards[index : index + 1] == [addresses] for index in config.unadded_shards):
            return config.shards.index(addresses)  # The command is repeated.
        config.validate_new_addresses(addresses)
        shard_index = len(config.shards)
        config.shards.append(addresses)
        config.unadded_shards.append(shard_index)
        validate_shards(config.shards)
        with _initialize_shards(config, [shard_index], cluster_file.parent):
            save_cluster_config(config, cluster_file)
    return shard_index


def force_verify(
    config: ClusterConfig, shard_index: int, replica_index: int, replica_directory: Path
) -> None:
    # Imported here, so that the other commands start without loading the store.
    from caravel.store.history.run_history import RunHistory
    from caravel.store.snapshot_files import HISTORY_FILE_NAME

    config.validate_replica(shard_index, replica_index)
    identity = build_shard_identity(config, shard_index)
    history = RunHistory(replica_directory / HISTORY_FILE_NAME)
    force_verify_replica(replica_directory, identity, replica_index, history.keep_unusable_file)
