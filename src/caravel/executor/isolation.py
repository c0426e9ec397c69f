"""`isolation.py SETTINGS COMMAND...` executes COMMAND without access to some paths.

SETTINGS is a JSON object of the arguments of `isolate_process`. This is a script without
dependencies because unshare(2) needs a single-threaded process, which a worker is not.
"""

import contextlib
import ctypes
import json
import os
import re
import struct
import sys
from collections.abc import Iterator

ISOLATION_SETTINGS_VARIABLE = "CARAVEL_ISOLATION_SETTINGS"

_CLONE_NEWNS = 0x2_0000
_CLONE_NEWUSER = 0x1000_0000
_MS_RDONLY = 0x1
_MS_REMOUNT = 0x20
_MS_BIND = 0x1000
_MS_REC = 0x4000
_MS_SLAVE = 0x8_0000
_PR_CAPBSET_READ = 23
_PR_CAPBSET_DROP = 24
# CHOWN, DAC_OVERRIDE, FOWNER, FSETID, KILL, SETGID, SETUID, NET_BIND_SERVICE, NET_RAW, IPC_LOCK,
# SYS_NICE and SYS_RESOURCE. Others reach hidden data by file handles, devices, /proc or umount(2).
_KEPT_CAPABILITIES = frozenset({0, 1, 3, 4, 5, 6, 7, 10, 13, 14, 23, 24})
# LEASE. A task of root lacks it, and so may not reach the installer's mounts through /proc.
_INSTALLER_CAPABILITY = 28
_MAX_CAPABILITY_COUNT = 64
_CAPABILITY_VERSION_3 = 0x2008_0522
_OCTAL_ESCAPE = re.compile(rb"\\([0-7]{3})")
_PR_SET_NO_NEW_PRIVS = 38
_SYS_LANDLOCK_CREATE_RULESET = 444
_SYS_LANDLOCK_ADD_RULE = 445
_SYS_LANDLOCK_RESTRICT_SELF = 446
_LANDLOCK_CREATE_RULESET_VERSION = 1
_LANDLOCK_RULE_PATH_BENEATH = 1
_READ_ACCESS = 0x4  # LANDLOCK_ACCESS_FS_READ_FILE.
_FILE_ACCESS = 0x6  # LANDLOCK_ACCESS_FS_WRITE_FILE and _READ_FILE.
_DIRECTORY_ACCESS = 0x3FF0  # _REMOVE_*, _MAKE_* and _REFER, which needs Linux 5.19.
_TRUNCATE_ACCESS = 0x4000  # From ABI version 3 on. Landlock permits every access that is not named.
_libc = ctypes.CDLL(None, use_errno=True)


def build_isolated_command(settings: str, command: list[str]) -> list[str]:
    return [sys.executable, "-P", "-S", __file__, settings, *command]


def build_installer_command(settings: str, command: list[str]) -> list[str]:
    return build_isolated_command(
        json.dumps(json.loads(settings) | {"is_installer": True}), command
    )


def isolate_process(
    hidden_paths: list[str],
    visible_directory: str,
    uses_landlock: bool,
    package_directory: str | None = None,
    is_installer: bool = False,
) -> None:
    """`package_directory` stays visible too, but only the installer may write to it."""
    package_directories = [package_directory] if package_directory else []
    if package_directory and not is_installer:
        os.makedirs(package_directory, mode=0o700, exist_ok=True)
    read_only_directories = [] if is_installer else list_aliases(package_directories)
    capabilities = _KEPT_CAPABILITIES | ({_INSTALLER_CAPABILITY} if is_installer else set())
    visible_directories = [visible_directory, *package_directories]
    hide_paths = _deny_paths if uses_landlock else _cover_paths
    hide_paths(list_aliases(hidden_paths), visible_directories, read_only_directories)
    if not uses_landlock:
        _drop_capabilities(capabilities)
    _restrict_capabilities(capabilities)


def read_mounts(pid: int | str = "self") -> list[tuple[bytes, str, str]]:
    """Return each mount's device, root and mount point. See proc_pid_mountinfo(5)."""
    with open(f"/proc/{pid}/mountinfo", "rb") as file:
        rows = [line.split() for line in file]
    return [(row[2], _decode_path(row[3]), _decode_path(row[4])) for row in rows]


def _decode_path(field: bytes) -> str:
    return os.fsdecode(_OCTAL_ESCAPE.sub(lambda match: bytes([int(match[1], 8)]), field))


def list_aliases(paths: list[str]) -> list[str]:
    """Return `paths`, and where other mounts of their file systems show them or parts of them."""
    mounts, aliases = [item for item in read_mounts() if item[1].startswith("/")], set(paths)
    # Each is a path within the file system of a device.
    locations = [
        (device, _move_path(path, mount_point, root), path)
        for device, root, mount_point in mounts
        for path in paths
        if contains_path(mount_point, path)
    ]
    for device, location, path in locations:
        for _, root, mount_point in (item for item in mounts if item[0] == device):
            if contains_path(root, location):
                source, alias = path, _move_path(location, root, mount_point)
            elif contains_path(location, root):
                source, alias = _move_path(root, location, path), mount_point
            else:
                continue
            # Another mount may cover either path, and the account may be unable to reach one.
            with contextlib.suppress(OSError):
                if os.path.samefile(source, alias) and not contains_path(path, alias):
                    aliases.add(alias)
    return sorted(aliases)


def _move_path(path: str, old_directory: str, new_directory: str) -> str:
    return os.path.normpath(os.path.join(new_directory, os.path.relpath(path, old_directory)))


def _restrict_capabilities(kept_capabilities: frozenset[int]) -> None:
    """It needs no CAP_SETPCAP. With `no_new_privs`, execve(2) restores none, even for root.

    The bounding set does not limit the inheritable and ambient sets: see capabilities(7).
    """
    header, sets = (ctypes.c_uint32 * 2)(_CAPABILITY_VERSION_3, 0), (ctypes.c_uint32 * 6)()
    _check_result(_libc.capget(header, sets), "capget")
    mask = sum(1 << capability for capability in kept_capabilities)
    sets[:] = [*(item & mask for item in sets[:3]), 0, 0, 0]  # The low words, then the high ones.
    _check_result(_libc.capset(header, sets), "capset")


def _drop_capabilities(kept_capabilities: frozenset[int]) -> None:
    for capability in set(range(_MAX_CAPABILITY_COUNT)) - kept_capabilities:
        if _libc.prctl(_PR_CAPBSET_READ, ctypes.c_ulong(capability)) == 1:
            _check_result(_libc.prctl(_PR_CAPBSET_DROP, ctypes.c_ulong(capability)), "prctl")


def _deny_paths(
    hidden_paths: list[str], visible_directories: list[str], read_only_directories: list[str]
) -> None:
    """Allow every other path that exists now. Landlock also denies ptrace access to the nodes."""
    hidden_paths = [*hidden_paths, *read_only_directories]  # A rule can only add access.

    def is_usable(directory: str) -> bool:
        """No rule can allow new entries in an ancestor of a hidden path."""
        is_ancestor = any(contains_path(os.path.realpath(directory), x) for x in hidden_paths)
        return not is_ancestor and os.access(directory, os.W_OK)

    if not is_usable(os.environ.get("TMPDIR") or "/tmp"):
        # A short path comes first, since that of a Unix socket has at most 107 bytes.
        private_directory = os.path.join(visible_directories[0], ".tmp")
        os.environ["TMPDIR"] = next(filter(is_usable, ["/tmp", "/var/tmp"]), private_directory)
        os.makedirs(os.environ["TMPDIR"], mode=0o700, exist_ok=True)
    version = _call_landlock(_SYS_LANDLOCK_CREATE_RULESET, 0, 0, _LANDLOCK_CREATE_RULESET_VERSION)
    file_access = _FILE_ACCESS | (_TRUNCATE_ACCESS if version >= 3 else 0)
    attributes = struct.pack("=Q", file_access | _DIRECTORY_ACCESS)
    ruleset = _call_landlock(_SYS_LANDLOCK_CREATE_RULESET, attributes, len(attributes), 0)
    for path in (*visible_directories, *_list_other_paths("/", hidden_paths)):
        try:
            descriptor = os.open(path, os.O_PATH | os.O_NOFOLLOW)
        except OSError:  # It has been deleted, or the account has no access anyway.
            continue
        access = file_access | (_DIRECTORY_ACCESS if os.path.isdir(descriptor) else 0)
        access = _READ_ACCESS if path in read_only_directories else access
        rule = struct.pack("=Qi", access, descriptor)
        _call_landlock(_SYS_LANDLOCK_ADD_RULE, ruleset, _LANDLOCK_RULE_PATH_BENEATH, rule, 0)
        os.close(descriptor)
    _check_result(_libc.prctl(_PR_SET_NO_NEW_PRIVS, *map(ctypes.c_ulong, (1, 0, 0, 0))), "prctl")
    _call_landlock(_SYS_LANDLOCK_RESTRICT_SELF, ruleset, 0)


def _list_other_paths(directory: str, hidden_paths: list[str]) -> Iterator[str]:
    """Yield the topmost paths below `directory` that contain none of `hidden_paths`."""
    # The entries of a directory that this account cannot list stay denied.
    names = os.listdir(directory) if os.access(directory, os.R_OK) else []
    for path in (os.path.join(directory, name) for name in names):
        if not any(contains_path(path, hidden_path) for hidden_path in hidden_paths):
            yield path
        elif path not in hidden_paths:
            yield from _list_other_paths(path, hidden_paths)


def _call_landlock(*arguments: int | bytes) -> int:
    values = (ctypes.c_long(item) if isinstance(item, int) else item for item in arguments)
    return _check_result(_libc.syscall(*values), "Landlock")


def _cover_paths(
    hidden_paths: list[str], visible_directories: list[str], read_only_directories: list[str]
) -> None:
    """Cover `hidden_paths` with empty ones, except for `visible_directories` below one of them.

    After the next execve(2) the process cannot remove the mounts. It also fails the ptrace access
    check for the nodes, whose user namespace or capabilities differ: see ptrace(2).
    """
    _enter_namespaces()
    for path in read_only_directories:
        _mount_path(path, path, _MS_BIND | _MS_REC)
        _remount_read_only(path)  # A bind mount of it below is read-only too.
    descriptors = {path: os.open(path, os.O_PATH) for path in visible_directories}
    working_directory = os.readlink("/proc/self/cwd")
    for path in filter(os.path.exists, hidden_paths):
        if not os.path.isdir(path):
            _mount_path(os.devnull, path, _MS_BIND)
            _remount_read_only(path)  # Otherwise a chmod(2) by root would change the device.
            continue
        _mount_path("tmpfs", path, 0)
        for directory, descriptor in descriptors.items():
            if contains_path(path, directory):
                os.makedirs(directory)
                _mount_path(f"/proc/self/fd/{descriptor}", directory, _MS_BIND | _MS_REC)
        _remount_read_only(path)
        if contains_path(path, working_directory):
            os.chdir(path)  # The working directory would still refer to the covered one.


def _enter_namespaces() -> None:
    user_id, group_id = os.geteuid(), os.getegid()
    # In a user namespace, root would lose its access to the files of other accounts.
    _check_result(_libc.unshare(_CLONE_NEWNS | (_CLONE_NEWUSER if user_id else 0)), "unshare")
    if user_id:
        for name, content in (
            ("setgroups", "deny"),
            ("uid_map", f"{user_id} {user_id} 1"),
            ("gid_map", f"{group_id} {group_id} 1"),
        ):
            with open(f"/proc/self/{name}", "w") as file:
                file.write(content)
    # Later mounts of the host propagate to this namespace, and none propagate back.
    _mount_path("none", "/", _MS_SLAVE | _MS_REC)


def _remount_read_only(path: str) -> None:
    # A user namespace may not clear these flags, whose values are the same in mount(2).
    locked_flags = os.statvfs(path).f_flag & (os.ST_NOSUID | os.ST_NODEV | os.ST_NOEXEC)
    _mount_path("none", path, _MS_REMOUNT | _MS_BIND | _MS_RDONLY | locked_flags)


def contains_path(directory: str, path: str) -> bool:
    return os.path.commonpath([directory, path]) == directory


def _mount_path(source: str, target: str, flags: int) -> None:
    # The file system type is ignored unless `flags` create a new mount.
    arguments = (os.fsencode(source), os.fsencode(target), b"tmpfs", ctypes.c_ulong(flags), None)
    _check_result(_libc.mount(*arguments), f"mount on {target}")


def _check_result(result: int, operation: str) -> int:
    if result < 0:
        raise OSError(ctypes.get_errno(), f"{operation}: {os.strerror(ctypes.get_errno())}")
    return result


if __name__ == "__main__":
    try:
        isolate_process(**json.loads(sys.argv[1]))
    except OSError as error:
        sys.exit(str(error))
    os.execv(sys.argv[2], sys.argv[2:])
