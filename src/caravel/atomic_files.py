"""A file write that overlapping executions of a task cannot corrupt."""

import contextlib
import os
import shutil
import tempfile
from collections.abc import Iterator
from pathlib import Path

from caravel.file_system import sync_path
from caravel.protocol.errors import InvalidArgumentError


@contextlib.contextmanager
def write_atomically(path: str | os.PathLike[str]) -> Iterator[Path]:
    """Yield a temporary path, whose file replaces `path` if the block ends without an exception.

    Close the file inside the block. Files that a library writes beside it, such as `.aux.xml` or
    `.prj`, are each moved in the same way, before the file itself.
    """
    if "://" in os.fspath(path):
        raise InvalidArgumentError(
            f"{path=} is a URL; write it directly, since object storage replaces whole objects"
        )
    target_path = Path(path).resolve()  # A symbolic link stays one.
    # A directory keeps the file's name, from which libraries derive its format and sidecar files.
    with tempfile.TemporaryDirectory(prefix=".caravel-", dir=target_path.parent) as directory:
        temporary_path = Path(directory, target_path.name)
        yield temporary_path
        paths = sorted(Path(directory).iterdir(), key=temporary_path.__eq__)
        if not all(map(Path.is_file, [temporary_path, *paths])):
            raise InvalidArgumentError(
                f"write_atomically({path=}) requires that its block creates a file at the path "
                "that it yields, and no directory"
            )
        for source_path in paths:
            _replace_file(source_path, target_path.with_name(source_path.name))
    if os.name == "posix":  # Windows cannot open a directory.
        sync_path(target_path.parent)


def _replace_file(source_path: Path, target_path: Path) -> None:
    with open(source_path, "r+b") as file:
        os.fsync(file)
    with contextlib.suppress(FileNotFoundError):
        shutil.copymode(target_path, source_path)
    os.replace(source_path, target_path)
