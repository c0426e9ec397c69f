"""A file write that overlapping executions of a task cannot corrupt."""

import contextlib
import os
import shutil
import tempfile
from collections.abc import Iterator
from pathlib import Path

from caravel.file_system import sync_path
from caravel.protocol.errors import InvalidArgumentError

# Files that readers apply to a data file, and that would describe the old contents after a rename.
_NAME_SUFFIXES = (
    *(".aux", ".aux.xml", ".msk", ".msk.aux.xml", ".msk.ovr", ".ovr", ".ovr.aux.xml"),  # GDAL
    *("-journal", "-shm", "-wal"),  # SQLite and GeoPackage
)
# These replace the extension, so another format's file of the same stem may own them.
_TIFF_EXTENSIONS = ".aux", ".tfw", ".tifw", ".tiffw"
_SIDECAR_EXTENSIONS = {
    ".shp": (".cpg", ".prj", ".qix", ".qpj", ".sbn", ".sbx"),
    ".tif": _TIFF_EXTENSIONS,
    ".tiff": _TIFF_EXTENSIONS,
}


@contextlib.contextmanager
def write_atomically(path: str | os.PathLike[str]) -> Iterator[Path]:
    """Yield a temporary path, whose file replaces `path` if the block ends without an exception.

    Close the file inside the block. Files that a library writes beside it, such as `.aux.xml` or
    `.prj`, are each moved in the same way, before the file itself. The replaced file's other
    sidecar files, such as overviews, are removed.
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
        new_paths = {target_path.with_name(item.name) for item in paths}
        # Readers look for sidecar files beside the path that they open, which may be the link.
        link_path = Path(path).parent.resolve() / Path(path).name
        for stale_path in _find_sidecar_files({target_path, link_path}):
            if stale_path.resolve() not in new_paths:
                stale_path.unlink(missing_ok=True)
        for source_path in paths:
            _replace_file(source_path, target_path.with_name(source_path.name))
    if os.name == "posix":  # Windows cannot open a directory.
        sync_path(target_path.parent)


def _find_sidecar_files(data_paths: set[Path]) -> Iterator[Path]:
    for path in data_paths:
        extensions = _SIDECAR_EXTENSIONS.get(path.suffix.lower(), ()) if path.exists() else ()
        for prefix, suffixes in (path.name, _NAME_SUFFIXES), (path.stem, extensions):
            for suffix in *suffixes, *map(str.upper, suffixes):
                if os.path.isfile(sidecar_path := path.with_name(prefix + suffix)):
                    yield sidecar_path


def _replace_file(source_path: Path, target_path: Path) -> None:
    with open(source_path, "r+b") as file:
        os.fsync(file)
    with contextlib.suppress(FileNotFoundError):
        shutil.copymode(target_path, source_path)
    os.replace(source_path, target_path)
