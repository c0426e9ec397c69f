"""Serializes the commands that change a cluster file."""

import contextlib
import os
from collections.abc import Iterator
from pathlib import Path

from caravel.configuration.cluster_file import ClusterConfig, load_cluster_config
from caravel.system.file_system import open_without_symlink


@contextlib.contextmanager
def lock_cluster_file(cluster_file: Path) -> Iterator[ClusterConfig]:
    """Yield the current content of `cluster_file`, which no other command changes meanwhile."""
    import fcntl  # `caravel shard` imports this module, and Windows has no `fcntl`.

    load_cluster_config(cluster_file)  # Reports a missing file before the lock file is created.
    path = cluster_file.resolve()
    # Each write gives `path` another inode, so it cannot hold the lock itself.
    with open(path.with_name(f".{path.name}.lock"), "ab", opener=open_without_symlink) as file:
        os.fchown(file.fileno(), path.stat().st_uid, -1)  # The command may run under sudo.
        fcntl.flock(file, fcntl.LOCK_EX)
        yield load_cluster_config(cluster_file)
