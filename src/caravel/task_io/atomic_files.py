"""A file write that overlapping executions of a task cannot corrupt."""

import contextlib
import itertools
import os
import shutil
from collections.abc import Iterator
from pathlib import Path

from caravel.protocol.errors import InvalidArgumentError
from caravel.protocol.stored_names import keep_stored_names
from caravel.system.file_system import sync_path
from caravel.task_io import staged_writes
from caravel.task_io.task_hooks import task_hooks

_MAX_COMMIT_COUNT = 10_000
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
    with staged_writes.create_write_directory(target_path) as directory:
        temporary_path = directory / target_path.name
        yield temporary_path
        paths = sorted(directory.iterdir(), key=temporary_path.__eq__)
        if not all(map(Path.is_file, [temporary_path, *paths])):
            raise InvalidArgumentError(
                f"write_atomically({path=}) requires that its block creates a file at the path "
                "that it yields, and no directory"
            )
        for item in paths:
            _prepare_file(item, target_path.with_name(item.name))
        # Readers look for sidecar files beside the path that they open, which may be the link.
        link_path = Path(path).parent.resolve() / Path(path).name
        for attempt_count in itertools.count(1):
            try:
                _commit_files(paths, target_path, link_path)
                return
            except FileNotFoundError:  # Another writer has revoked the commit.
                if attempt_count == _MAX_COMMIT_COUNT or set(paths) != set(directory.iterdir()):
                    raise


def _commit_files(paths: list[Path], target_path: Path, link_path: Path) -> None:
    """The last of `paths` is the main file."""
    directory = paths[-1].parent
    commit_directory = staged_writes.create_commit_directory(directory)
    sources = [commit_directory / f"new-{index}" for index in range(len(paths) - 1)]
    sources.append(commit_directory / staged_writes.MAIN_FILE_NAME)
    renames = {x: target_path.with_name(path.name) for x, path in zip(sources, paths, strict=True)}
    try:
        for path, source_path in zip(paths[:-1], sources, strict=False):
            _link_file(path, source_path)
        os.replace(paths[-1], sources[-1])
        _fence_writers(commit_directory, target_path)
        sidecar_paths = _find_sidecar_files({target_path, link_path})
        stale_paths = {item for item in sidecar_paths if item.resolve() not in renames.values()}
        _replace_files(renames, stale_paths)
    except FileNotFoundError:
        staged_writes.revoke_commit(commit_directory, target_path.name)
        raise


def _fence_writers(commit_directory: Path, target_path: Path) -> None:
    """A replaced execution must not replace the file of a later execution, task or run.

    Each writer that follows the confirmation finds `commit_directory`, and revokes it unless it
    ends first. Of any two concurrent commits, at least one finds the other.
    """
    other_commits = staged_writes.list_other_commits(commit_directory)
    replaced_directories = staged_writes.list_other_executions(commit_directory.with_suffix(""))
    if needs_confirmation := bool(replaced_directories) or target_path.exists():
        task_hooks.confirm_run()
    else:
        task_hooks.confirm_new_file()
    staged_writes.wait_for_commits(commit_directory, other_commits)
    for directory in other_commits:
        staged_writes.revoke_commit(directory, target_path.name)
    if not needs_confirmation and target_path.exists():
        task_hooks.confirm_run()
    for directory in replaced_directories:
        staged_writes.remove_write_directory(directory)


def _find_sidecar_files(data_paths: set[Path]) -> Iterator[Path]:
    for path in data_paths:
        extensions = _SIDECAR_EXTENSIONS.get(path.suffix.lower(), ()) if path.exists() else ()
        for prefix, suffixes in (path.name, _NAME_SUFFIXES), (path.stem, extensions):
            for suffix in *suffixes, *map(str.upper, suffixes):
                if os.path.isfile(sidecar_path := path.with_name(prefix + suffix)):
                    yield sidecar_path


def _prepare_file(source_path: Path, target_path: Path) -> None:
    with open(source_path, "r+b") as file:
        os.fsync(file)
    with contextlib.suppress(FileNotFoundError):
        shutil.copymode(target_path, source_path)


def _link_file(source_path: Path, path: Path, may_copy: bool = True) -> bool:
    """Return whether `path` has been created."""
    try:
        os.link(source_path, path, follow_symlinks=False)
    except FileNotFoundError:
        raise
    except OSError:  # The file system has no hard links, or another user owns the file.
        if not may_copy:
            return False
        shutil.copy2(source_path, path, follow_symlinks=False)
    return True


def _replace_files(renames: dict[Path, Path], stale_paths: set[Path]) -> None:
    """After an error, undo the steps before it. The last of `renames` is the main file's."""
    main_source_path, main_path = list(renames.items())[-1]
    with contextlib.ExitStack() as rollback:
        for index, path in enumerate([*stale_paths, *renames.values()]):
            backup_path = main_source_path.with_name(f"old-{index}")
            try:
                # The main file may be large, and only the last sync follows its rename.
                if _link_file(path, backup_path, may_copy=path != main_path):
                    rollback.callback(_move_if_present, backup_path, path)
            except FileNotFoundError:
                rollback.callback(_move_if_present, path, backup_path)
        for index, path in enumerate(stale_paths):
            _move_if_present(path, main_source_path.with_name(f"stale-{index}"))
        for source_path, path in renames.items():
            os.replace(source_path, path)
        if os.name == "posix":  # Windows cannot open a directory.
            sync_path(main_path.parent)
        rollback.pop_all()


def _move_if_present(source_path: Path, path: Path) -> None:
    with contextlib.suppress(FileNotFoundError):
        os.replace(source_path, path)


keep_stored_names(__name__)
