"""The memory and the cores that this process may use."""

import math
import os
from collections.abc import Iterator
from pathlib import Path


def _list_cgroup_directories(root: Path, controller: str) -> Iterator[Path]:
    """Yield this process's cgroups, of version 1 and 2, and their ancestors."""
    for line in (root / "proc/self/cgroup").read_text().splitlines():
        _, controllers, cgroup = line.split(":", 2)
        if not controllers or controller in controllers.split(","):
            mount_point = root / "sys/fs/cgroup" / controllers
            cgroup_path = Path(cgroup.lstrip("/"))
            yield from (mount_point / path for path in (cgroup_path, *cgroup_path.parents))


def _read_integers(directory: Path, *file_names: str) -> list[int]:
    """Return the values in those files that exist, without the "max" or -1 of an absent limit."""
    paths = [directory / name for name in file_names if os.access(directory / name, os.R_OK)]
    return [int(word) for path in paths for word in path.read_text().split() if word.isdecimal()]


def get_memory_capacity(root: Path = Path("/")) -> int:
    """Return the smallest of the physical memory and the limits of this process's cgroups."""
    limits = [os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")]
    for directory in _list_cgroup_directories(root, "memory"):
        limits += _read_integers(directory, "memory.max", "memory.limit_in_bytes")
    return min(limits)


def measure_available_memory(root: Path = Path("/")) -> int:
    """Return how much more memory the machine and each of this process's cgroups can supply."""
    sizes = [1024 * _read_statistics(root / "proc/meminfo")["MemAvailable:"]]
    for directory in _list_cgroup_directories(root, "memory"):
        names = "memory.max", "memory.current", "memory.limit_in_bytes", "memory.usage_in_bytes"
        match _read_integers(directory, *names):
            case [limit, used_size]:
                statistics = _read_statistics(directory / "memory.stat")
                cached_size = statistics.get("total_inactive_file", statistics["inactive_file"])
                sizes.append(limit - used_size + cached_size)
    return min(sizes)


def _read_statistics(path: Path) -> dict[str, int]:
    rows = map(str.split, path.read_text().splitlines())
    return {name: int(value) for name, value, *_ in rows}


def get_cpu_quota(root: Path = Path("/")) -> float:
    """Return the smallest CPU quota of this process's cgroups in cores, or infinity."""
    quotas = [math.inf]
    for directory in _list_cgroup_directories(root, "cpu"):
        match _read_integers(directory, "cpu.max", "cpu.cfs_quota_us", "cpu.cfs_period_us"):
            case [quota_us, period_us]:
                quotas.append(quota_us / period_us)
    return min(quotas)


def get_cpu_capacity(root: Path = Path("/")) -> int:
    """Return the smallest of the usable cores and the CPU quotas of this process's cgroups."""
    return math.ceil(min(len(os.sched_getaffinity(0)), get_cpu_quota(root)))
