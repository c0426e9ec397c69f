"""A file write that overlapping executions of a task cannot corrupt."""

import contextlib
import os
import secrets
import shutil
import tempfile
from collections.abc import Iterator
from pathlib import Path

from caravel.file_system import sync_path
from caravel.protocol.errors import InvalidArgumentError
from caravel.task_hooks import task_hooks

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
    with tempfile.TemporaryDirectory(
        prefix=".caravel-", dir=target_path.parent, ignore_cleanup_errors=True
    ) as directory:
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
        sidecar_paths = _find_sidecar_files({target_path, link_path})
        stale_paths = {item for item in sidecar_paths if item.resolve() not in new_paths}
        renames = {item: target_path.with_name(item.name) for item in paths}
        for source_path, new_path in renames.items():
            _prepare_file(source_path, new_path)
        _wait_for_confirmation(target_path)
        _replace_files(renames, stale_paths)


def _find_sidecar_files(data_paths: set[Path]) -> Iterator[Path]:
    for path in data_paths:
        extensions = _SIDECAR_EXTENSIONS.get(path.suffix.lower(), ()) if path.exists() else ()
        for prefix, suffixes in (path.name, _NAME_SUFFIXES), (path.stem, extensions):
            for suffix in *suffixes, *map(str.upper, suffixes):
                if os.path.isfile(sidecar_path := path.with_name(prefix + suffix)):
                    yield sidecar_path


def _wait_for_confirmation(target_path: Path) -> None:
    """An execution that resumes after its run has ended must not replace a later run's file."""
    version = None
    while task_hooks.confirm_run and version != (version := _read_version(target_path)):
        task_hooks.confirm_run()


def _read_version(path: Path) -> tuple[int, int] | None:
    with contextlib.suppress(FileNotFoundError):
        return (status := path.stat()).st_ino, status.st_mtime_ns
    return None


def _prepare_file(source_path: Path, target_path: Path) -> None:
    with open(source_path, "r+b") as file:
        os.fsync(file)
    with contextlib.suppress(FileNotFoundError):
        shutil.copymode(target_path, source_path)


def _replace_files(renames: dict[Path, Path], stale_paths: set[Path]) -> None:
    """After an error, undo the steps before it. The last of `renames` is the main file's."""
    main_path = list(renames.values())[-1]
    with contextlib.ExitStack() as cleanup, contextlib.ExitStack() as rollback:

        def create_backup(path: Path) -> None:
            backup_path = path.with_name(f".caravel-{secrets.token_hex(8)}")
            cleanup.callback(_remove_backup, backup_path)
            try:
                os.link(path, backup_path, follow_symlinks=False)
            except FileNotFoundError:
                rollback.callback(path.unlink, missing_ok=True)
                return
            except OSError:  # The file system has no hard links, or another user owns the file.
                if path == main_path:  # It may be large, and only the last sync follows its rename.
                    return
                shutil.copy2(path, backup_path, follow_symlinks=False)
            rollback.callback(os.replace, backup_path, path)

        for path in *stale_paths, *renames.values():
            create_backup(path)
        for path in stale_paths:
            path.unlink(missing_ok=True)
        for source_path, path in renames.items():
            os.replace(source_path, path)
        if os.name == "posix":  # Windows cannot open a directory.
            sync_path(main_path.parent)
        rollback.pop_all()


def _remove_backup(path: Path) -> None:
    with contextlib.suppress(OSError):
        path.unlink()
