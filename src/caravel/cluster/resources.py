"""Defaults and limits that depend on this machine."""

import os
import resource
import socket
from pathlib import Path

from caravel.configuration.cluster_file import ClusterConfig
from caravel.protocol.errors import ConfigurationError
from caravel.protocol.limits import MAX_DIRECTORY_PATH_SIZE, MIB
from caravel.transport.addresses import are_loopback_shards, is_loopback_host, split_address

# The remainder is for executors, store replicas and the page cache.
_WORKER_MEMORY_FRACTION = 0.5
_MIN_DEFAULT_MEMORY_LIMIT = 64 * MIB


def raise_open_file_limit() -> None:
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))


def get_memory_capacity(root: Path = Path("/")) -> int:
    """Return the smallest of the physical memory and the limits of this process's cgroups."""
    limits = [os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")]
    for line in (root / "proc/self/cgroup").read_text().splitlines():
        _, controller, cgroup = line.split(":", 2)
        if controller and "memory" not in controller.split(","):
            continue
        file_name = "memory.limit_in_bytes" if controller else "memory.max"  # cgroup v1 or v2.
        cgroup_path = Path(cgroup.lstrip("/"))
        for ancestor in (cgroup_path, *cgroup_path.parents):
            limit_file = root / "sys/fs/cgroup" / controller / ancestor / file_name
            if (
                os.access(limit_file, os.R_OK)
                and (text := limit_file.read_text().strip()).isdecimal()
            ):
                limits.append(int(text))
    return min(limits)


def resolve_worker_resources(
    worker_count: int, slots: int | None, memory_limit: float | None
) -> tuple[int, int]:
    """Return the slots and memory limit of each worker. None selects an equal share."""
    validate_integer("workers", worker_count, minimum=0)
    share_count = max(1, worker_count)
    if slots is None:
        slots = max(1, len(os.sched_getaffinity(0)) // share_count)
    if memory_limit is None:
        memory_share = int(get_memory_capacity() * _WORKER_MEMORY_FRACTION) // share_count
        memory_limit = max(_MIN_DEFAULT_MEMORY_LIMIT, memory_share)
    if isinstance(memory_limit, float) and memory_limit.is_integer():
        memory_limit = int(memory_limit)  # Sizes are often written as 4e9.
    validate_integer("slots", slots, minimum=1)
    validate_integer("memory_limit", memory_limit, minimum=MIB)
    return slots, int(memory_limit)


def validate_integer(name: str, value: object, minimum: int) -> None:
    if type(value) is not int or value < minimum:
        raise ConfigurationError(f"{name}={value!r} must be an integer of at least {minimum}")


def resolve_worker_host(config: ClusterConfig, host: str | None) -> str:
    """Return the host on which workers listen. None selects the one that routes to the store."""
    if host is None:
        store_host, store_port = split_address(config.shards[0][0])
        family = socket.AF_INET6 if ":" in store_host else socket.AF_INET
        with socket.socket(family, socket.SOCK_DGRAM) as route_socket:
            route_socket.connect((store_host, store_port))  # Sends no packet.
            return str(route_socket.getsockname()[0])
    if host in ("", "0.0.0.0", "::"):
        raise ConfigurationError(f"host={host!r} is a wildcard; pass a host that peers can reach")
    is_private_cluster = are_loopback_shards(config.shards) and not config.credentials.uses_tls
    if is_private_cluster and not is_loopback_host(host):
        raise ConfigurationError(
            f"host={host!r} is not on loopback, and this loopback cluster has no TLS; "
            "create a multi-machine cluster with `caravel init`"
        )
    return host


def validate_directory_path(directory: Path) -> None:
    path_size = len(os.fsencode(os.path.realpath(directory)))
    if path_size > MAX_DIRECTORY_PATH_SIZE:
        raise ConfigurationError(
            f"{path_size=} bytes exceeds max_path_size={MAX_DIRECTORY_PATH_SIZE}; "
            f"choose a shorter absolute path than directory={directory}"
        )
