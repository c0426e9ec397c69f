"""Settings of one worker process."""

from pathlib import Path

import msgspec

from caravel.protocol.lifetimes import NodeLifetime
from caravel.protocol.resources import DEFAULT_POOL, Resources

SPILL_DIRECTORY_NAME = "spill"  # In `WorkerSettings.directory`.


class PackageCacheSettings(msgspec.Struct, frozen=True):
    directory: str
    max_size: int  # Bytes.


class WorkerSettings(msgspec.Struct, frozen=True):
    name: str
    host: str  # The worker listens on this host and advertises it to its peers.
    slots: int
    memory_limit: int  # Bytes.
    directory: Path  # The parent of the spill directory.
    fork_server_path: str
    pool: str = DEFAULT_POOL
    lifetime: NodeLifetime = NodeLifetime()
    resources: Resources = ()
    gpu_devices: tuple[str, ...] = ()  # An item of `CUDA_VISIBLE_DEVICES` for each unit of `gpu`.
    package_cache: PackageCacheSettings | None = None  # Set if the worker installs packages.
    port: int = 0  # 0 selects a free port.
