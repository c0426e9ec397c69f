"""Keeps one user's temporary files from being taken for another's, as a cached download can be."""

import contextlib
import os
import stat


def select_temporary_directory(user_key: bytes) -> None:
    """Point `TMPDIR` at a directory that all of the user's executors on this machine share."""
    parent_directory = os.fsdecode(os.environb.get(b"TMPDIR") or b"/tmp")
    path = os.path.join(parent_directory, f"caravel-{os.getuid()}-{user_key.hex()}")
    with contextlib.suppress(FileExistsError):
        os.mkdir(path, 0o700)
    status = os.lstat(path)
    if not stat.S_ISDIR(status.st_mode) or status.st_uid != os.getuid():
        raise PermissionError(f"{path=} is not a directory of the worker's account; remove it")
    os.environ["TMPDIR"] = path
