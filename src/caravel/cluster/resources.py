"""Defaults and limits that depend on this machine."""

import itertools
import os
import resource
import socket
from pathlib import Path

from caravel.cluster.layout import get_package_cache_directory
from caravel.configuration.cluster_file import ClusterConfig
from caravel.configuration.machine_capacity import get_cpu_capacity, get_memory_capacity
from caravel.configuration.worker_settings import PackageCacheSettings
from caravel.protocol.errors import ConfigurationError
from caravel.protocol.limits import MAX_DIRECTORY_PATH_SIZE, MIB
from caravel.transport.addresses import are_loopback_shards, is_loopback_host, split_address

# The remainder is for executors, store replicas and the page cache.
_WORKER_MEMORY_FRACTION = 0.5
_MIN_DEFAULT_MEMORY_LIMIT = 64 * MIB
_DEFAULT_PACKAGE_CACHE_SIZE = 20 * 1024 * MIB
_BASE_OPEN_FILE_COUNT = 64
_OPEN_FILES_PER_WORKER = 2  # On a replica.
_OPEN_FILES_PER_SLOT = 4


def raise_open_file_limit() -> None:
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))


def validate_open_file_limit(worker_count: int, slots: int) -> None:
    _, open_file_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    required_count = (
        _BASE_OPEN_FILE_COUNT + _OPEN_FILES_PER_WORKER * worker_count + _OPEN_FILES_PER_SLOT * slots
    )
    if open_file_limit < required_count:
        raise ConfigurationError(
            f"{open_file_limit=} is below the {required_count=} open files of a node; "
            "raise the hard limit of `ulimit -n`, or LimitNOFILE in a systemd unit"
        )


def resolve_worker_resources(
    worker_count: int, slots: int | None, memory_limit: float | None
) -> tuple[int, int]:
    """Return the slots and memory limit of each worker. None selects an equal share."""
    validate_integer("workers", worker_count, minimum=0)
    share_count = max(1, worker_count)
    if slots is None:
        slots = max(1, get_cpu_capacity() // share_count)
    if memory_limit is None:
        memory_share = int(get_memory_capacity() * _WORKER_MEMORY_FRACTION) // share_count
        memory_limit = max(_MIN_DEFAULT_MEMORY_LIMIT, memory_share)
    if isinstance(memory_limit, float) and memory_limit.is_integer():
        memory_limit = int(memory_limit)  # Sizes are often written as 4e9.
    validate_integer("slots", slots, minimum=1)
    validate_integer("memory_limit", memory_limit, minimum=MIB)
    validate_open_file_limit(worker_count, slots)
    return slots, int(memory_limit)


def prepare_package_cache(
    directory: Path, install_packages: bool, max_size: float | None
) -> PackageCacheSettings | None:
    """Return the cache of the workers of the cluster directory `directory`, if they need one."""
    if type(install_packages) is not bool:
        raise ConfigurationError(f"{install_packages=!r:.80} must be True or False")
    if not install_packages:
        if max_size is not None:
            raise ConfigurationError(f"package_cache_size={max_size!r} needs install_packages")
        return None
    size = _DEFAULT_PACKAGE_CACHE_SIZE if max_size is None else max_size
    size = int(size) if isinstance(size, float) and size.is_integer() else size
    validate_integer("package_cache_size", size, minimum=MIB)
    (path := get_package_cache_directory(directory)).mkdir(mode=0o700, parents=True, exist_ok=True)
    return PackageCacheSettings(str(path), int(size))


def validate_integer(name: str, value: object, minimum: int) -> None:
    if type(value) is not int or value < minimum:
        raise ConfigurationError(f"{name}={value!r} must be an integer of at least {minimum}")


def resolve_worker_host(config: ClusterConfig, host: str | None) -> str:
    """Return the host on which workers listen. None selects the one that routes to the store."""
    if host is None:
        return _find_routable_host(config)
    if host in ("", "0.0.0.0", "::"):
        raise ConfigurationError(f"host={host!r} is a wildcard; pass a host that peers can reach")
    is_private_cluster = are_loopback_shards(config.shards) and not config.credentials.uses_tls
    if is_private_cluster and not is_loopback_host(host):
        raise ConfigurationError(
            f"host={host!r} is not on loopback, and this loopback cluster has no TLS; "
            "create a multi-machine cluster with `caravel init`"
        )
    return host


def _find_routable_host(config: ClusterConfig) -> str:
    loopback_hosts, errors = [], []
    for address in itertools.chain(*config.shards):
        store_host, store_port = split_address(address)
        family = socket.AF_INET6 if ":" in store_host else socket.AF_INET
        try:
            with socket.socket(family, socket.SOCK_DGRAM) as route_socket:
                route_socket.connect((store_host, store_port))  # Sends no packet.
                host = str(route_socket.getsockname()[0])
        except OSError as error:
            errors.append(f"address={address}: {error.strerror}")
            continue
        # On a store machine, its own name may resolve to loopback.
        if not is_loopback_host(host):
            return host
        loopback_hosts.append(host)
    if not loopback_hosts:
        raise ConfigurationError(
            f"no route to any replica ({'; '.join(errors)}); check the cluster file or pass --host"
        )
    return loopback_hosts[0]


def validate_directory_path(directory: Path) -> None:
    try:
        os.path.abspath(directory).encode()
        path_size = len(os.path.realpath(directory).encode())
    except UnicodeEncodeError as error:
        raise ConfigurationError(
            f"directory={error.object!r} is not valid UTF-8; rename it, or choose another directory"
        ) from None
    if path_size > MAX_DIRECTORY_PATH_SIZE:
        raise ConfigurationError(
            f"{path_size=} bytes exceeds max_path_size={MAX_DIRECTORY_PATH_SIZE}; "
            f"choose a shorter absolute path than directory={directory}"
        )
