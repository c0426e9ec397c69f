"""Restores the permissions of the cluster's secrets where no mount hides them from task code.

Landlock restricts neither chmod(2) nor chown(2), so a task could open them to other accounts.
"""

import contextlib
import ctypes
import json
import logging
import os
import stat

logger = logging.getLogger(__name__)

GUARDED_PATHS_VARIABLE = "CARAVEL_GUARDED_PATHS"

_IN_ATTRIB = 0x4
_EVENT_BUFFER_SIZE = 65_536
_libc = ctypes.CDLL(None, use_errno=True)


class PermissionGuard:
    """Call `restore_permissions` whenever `descriptor` is readable."""

    def __init__(self, paths: list[str]) -> None:
        # A directory precedes its entries, which are unreachable while it has mode 0.
        self._statuses = {path: os.lstat(path) for path in sorted(filter(os.path.exists, paths))}
        self.descriptor: int = _libc.inotify_init1(os.O_CLOEXEC | os.O_NONBLOCK)
        if self.descriptor < 0:
            raise OSError(ctypes.get_errno(), "inotify_init1: raise fs.inotify.max_user_instances")
        # A directory's watch also covers a file that is replaced, but needs read permission.
        for path in {*self._statuses, *map(os.path.dirname, self._statuses)}:
            _libc.inotify_add_watch(self.descriptor, os.fsencode(path), _IN_ATTRIB)

    def restore_permissions(self) -> None:
        with contextlib.suppress(BlockingIOError):
            os.read(self.descriptor, _EVENT_BUFFER_SIZE)
        for path, initial_status in self._statuses.items():
            with contextlib.suppress(OSError):  # It was deleted, or another account owns it.
                _restore_path(path, initial_status)


def create_permission_guard() -> PermissionGuard | None:
    paths = os.environ.get(GUARDED_PATHS_VARIABLE)
    return PermissionGuard(json.loads(paths)) if paths else None


def _restore_path(path: str, initial_status: os.stat_result) -> None:
    status = os.lstat(path)
    if stat.S_ISLNK(status.st_mode):
        return
    # Access that the group or others have lost stays revoked.
    mode = stat.S_IMODE(initial_status.st_mode & (status.st_mode | stat.S_IRWXU))
    if mode != stat.S_IMODE(status.st_mode):
        os.chmod(path, mode)
        logger.warning("restored mode=%o of path=%s", mode, path)
    if (status.st_uid, status.st_gid) != (initial_status.st_uid, initial_status.st_gid):
        os.chown(path, initial_status.st_uid, initial_status.st_gid)
        logger.warning("restored the owner of path=%s", path)
