"""Finds the file systems that were mounted after the isolation of the fork server."""

import json
import os

from caravel.executor.isolation import (
    ISOLATION_SETTINGS_VARIABLE,
    contains_path,
    list_aliases,
    read_mounts,
)


class MountMonitor:
    """`descriptor` reports `POLLPRI` once after each change of the mount table."""

    def __init__(self) -> None:
        self._settings = json.loads(os.environ.get(ISOLATION_SETTINGS_VARIABLE, "null"))
        self.descriptor = os.open("/proc/self/mountinfo", os.O_RDONLY)
        self._mounts = _read_mounts(os.getpid())

    def has_inaccessible_mount(self, fork_server_pid: int) -> bool:
        """Examine the mounts that were added since the previous call."""
        previous_mounts, self._mounts = self._mounts, _read_mounts(os.getpid())
        added_mounts = self._mounts - previous_mounts
        if not added_mounts or self._settings is None:
            return False
        aliases = set(list_aliases(self._settings["hidden_paths"]))
        aliases -= set(self._settings["hidden_paths"])
        if any(contains_path(point, alias) for _, point in added_mounts for alias in aliases):
            return True  # Only a new fork server hides these.
        if not self._settings["uses_landlock"]:
            # Only a shared mount propagates to the fork server's namespace.
            return not added_mounts <= _read_mounts(fork_server_pid)
        # The rules are on the entries of these directories, and a mount covers an entry's rule.
        return any(
            contains_path(os.path.dirname(mount_point), hidden_path)
            for _, mount_point in added_mounts
            for hidden_path in self._settings["hidden_paths"]
        )


def _read_mounts(pid: int) -> set[tuple[bytes, str]]:
    try:
        return {(device, mount_point) for device, _, mount_point in read_mounts(pid)}
    except OSError:  # The process has exited.
        return set()
