"""The configuration and store ports of a cluster that runs on loopback."""

import contextlib
import errno
import logging
import os
import secrets
import socket
from collections.abc import Iterator
from pathlib import Path

from msgspec.structs import replace

from caravel.cluster.layout import list_replica_directories
from caravel.cluster.provisioning import (
    DEFAULT_REPLICA_COUNT,
    create_cluster,
    generate_cluster_id,
    require_stopped_replicas,
    validate_replica_count,
)
from caravel.cluster.resources import validate_integer
from caravel.configuration.cluster_file import (
    CLUSTER_FILE_NAME,
    ClusterConfig,
    ObjectStorageConfig,
    load_cluster_config,
    save_cluster_config,
)
from caravel.protocol.errors import ConfigurationError
from caravel.protocol.limits import MAX_SHARD_COUNT
from caravel.raft.directory import remove_identity
from caravel.raft.directory_origin import ORIGIN_FILE_NAME, find_original_directory
from caravel.system.file_system import sync_path
from caravel.transport.addresses import (
    are_loopback_shards,
    bind_socket,
    join_address,
    split_address,
)
from caravel.transport.credentials import create_node_credentials, require_node_role

logger = logging.getLogger(__name__)

LOOPBACK_HOST = "127.0.0.1"
# With 0.4 s tasks, this many slots take 0.6 of a leader's core (journal/whole-peak-0.4.md).
_SLOTS_PER_SHARD = 700
# One machine's cores cannot execute enough tasks to load more shards.
_MAX_DEFAULT_SHARD_COUNT = 4
# Below Linux's default ephemeral range, so the kernel does not reassign a stopped cluster's ports.
_STORE_PORTS = range(20_000, 27_000)
_MAX_PORT_ATTEMPT_COUNT = 1000


def prepare_local_cluster(
    directory: Path,
    slot_count: int,
    shard_count: int | None,
    replica_count: int | None,
    object_storage: ObjectStorageConfig | None,
    reservations: contextlib.ExitStack,
) -> ClusterConfig:
    """Create or reopen the cluster in `directory`. Its ports are held by `reservations`."""
    if shard_count is not None:
        validate_integer("shards", shard_count, minimum=1)
        if shard_count > MAX_SHARD_COUNT:
            raise ConfigurationError(f"shards={shard_count} exceeds {MAX_SHARD_COUNT}")
    if replica_count is not None:
        validate_replica_count(replica_count)
    cluster_file = directory / CLUSTER_FILE_NAME
    if not cluster_file.exists():
        shard_count = shard_count or min(
            1 + slot_count // _SLOTS_PER_SHARD, _MAX_DEFAULT_SHARD_COUNT
        )
        unassigned = [join_address(LOOPBACK_HOST, 0)] * (replica_count or DEFAULT_REPLICA_COUNT)
        shards = _reserve_addresses([unassigned] * shard_count, reservations)
        return create_cluster(directory, shards, use_tls=False, object_storage=object_storage)

    config = load_cluster_config(cluster_file)
    _validate_reopening(config, directory, shard_count, replica_count)
    if object_storage is not None:
        _validate_object_storage(object_storage, config.object_storage, directory)
    if original_directories := _find_original_directories(directory):
        return _separate_copy(config, directory, original_directories, reservations)
    shards = _reserve_addresses(config.shards, reservations)
    if shards != config.shards:
        config = replace(config, shards=shards, address_version=config.address_version + 1)
        save_cluster_config(config, cluster_file)
    return config


def _find_original_directories(directory: Path) -> dict[Path, Path]:
    """Map each replica directory of a copied cluster to its original. Otherwise return none."""
    found = {path: find_original_directory(path) for path in list_replica_directories(directory)}
    if (known_original := next(filter(None, found.values()), None)) is None:
        return {}
    # A replica that has started empty, on either side, no longer shares its origin.
    originals = {path: found[path] or known_original.with_name(path.name) for path in found}
    return originals if all(map(Path.is_dir, originals.values())) else {}


def _separate_copy(
    config: ClusterConfig,
    directory: Path,
    original_directories: dict[Path, Path],
    reservations: contextlib.ExitStack,
) -> ClusterConfig:
    """Give a copied directory its own ID, secret and ports, so that no older file reaches it."""
    if config.object_storage is not None:
        raise ConfigurationError(
            f"directory={directory} is a copy, and would delete the original cluster's blobs in "
            f"bucket={config.object_storage.bucket}; to move the cluster, rename the original"
        )
    _require_own_files(directory, original_directories)
    with contextlib.ExitStack() as original_reservations:
        _reserve_addresses(config.shards, original_reservations)
        config.shards = _reserve_addresses(config.shards, reservations)
    config.address_version += 1
    config.cluster_id = generate_cluster_id()
    config.credentials = replace(config.credentials, secret=create_node_credentials().secret)
    # The origins go last, so that an interrupted separation is repeated.
    for replica_directory in list_replica_directories(directory):
        remove_identity(replica_directory)
    # A save would follow a symbolic link, which can lead to the original's file.
    separated_file = directory / f"{CLUSTER_FILE_NAME}.new"
    save_cluster_config(config, separated_file)
    separated_file.replace(directory / CLUSTER_FILE_NAME)
    sync_path(directory)
    for replica_directory in list_replica_directories(directory):
        (replica_directory / ORIGIN_FILE_NAME).unlink(missing_ok=True)
    logger.warning(
        "directory=%s is a copy, and is now a separate cluster; issue new files to its users",
        directory,
    )
    return config


def _require_own_files(directory: Path, original_directories: dict[Path, Path]) -> None:
    for replica_directory, original_directory in original_directories.items():
        for path in replica_directory.iterdir():
            original_path = original_directory / path.name
            if path.exists() and original_path.exists() and path.samefile(original_path):
                raise ConfigurationError(
                    f"directory={directory} is a copy, but {path} is a link to the original's "
                    "data; copy the directory again with `cp -rL`"
                )


def _validate_reopening(
    config: ClusterConfig, directory: Path, shard_count: int | None, replica_count: int | None
) -> None:
    for name, requested, existing in [
        ("shards", shard_count, len(config.shards)),
        ("replicas", replica_count, len(config.shards[0])),
    ]:
        if requested not in (None, existing):
            raise ConfigurationError(
                f"{name}={requested} differs from {name}={existing} of the cluster in "
                f"directory={directory}; omit it, or choose another directory"
            )
    if not are_loopback_shards(config.shards):
        raise ConfigurationError(
            f"the cluster in directory={directory} has replicas on other machines; "
            "start its nodes with `caravel store` and `caravel worker`"
        )
    # These files belong to a cluster that may be running, so they must keep their ports.
    require_node_role(config.credentials, "run a node")
    if not list_replica_directories(directory):
        raise ConfigurationError(
            f"directory={directory} has a {CLUSTER_FILE_NAME} but no replica data; "
            "pass the directory in which the cluster was created"
        )
    require_stopped_replicas(config, directory)


def _validate_object_storage(
    requested: ObjectStorageConfig, existing: ObjectStorageConfig | None, directory: Path
) -> None:
    if existing is None:
        raise ConfigurationError(
            f"the cluster in directory={directory} keeps its blobs on disk; "
            "omit object_storage, or choose another directory"
        )
    if replace(requested, credentials_file=os.path.abspath(requested.credentials_file)) != existing:
        raise ConfigurationError(
            f"object_storage={requested} differs from the cluster's {existing}; omit it, or edit "
            f"[object_storage] in {directory / CLUSTER_FILE_NAME}"
        )


def _reserve_addresses(
    shards: list[list[str]], reservations: contextlib.ExitStack
) -> list[list[str]]:
    return [[_reserve_address(address, reservations) for address in shard] for shard in shards]


def _reserve_address(preferred_address: str, reservations: contextlib.ExitStack) -> str:
    """Reserve `preferred_address`, or a random port of its host if its port is 0 or in use."""
    host, port = split_address(preferred_address)
    for _ in range(_MAX_PORT_ATTEMPT_COUNT):
        address = join_address(host, port or secrets.choice(_STORE_PORTS))
        try:
            reservations.enter_context(_lock_address(address))
            return address
        except OSError as error:
            if error.errno != errno.EADDRINUSE:
                raise
            port = 0
    raise ConfigurationError(f"host={host} has no free port in {_STORE_PORTS}")


@contextlib.contextmanager
def _lock_address(address: str) -> Iterator[None]:
    """Bind `address` without listening. Only a socket with SO_REUSEPORT can then listen on it.

    The bind needs SO_REUSEADDR after a recent stop. Another cluster could then bind it too, which
    the abstract Unix socket prevents.
    """
    with socket.socket(socket.AF_UNIX) as lock_socket:
        lock_socket.bind(f"\0caravel-store-{address}")
        with bind_socket(address) as reservation:
            reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEPORT, 1)
            reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 0)
            yield
