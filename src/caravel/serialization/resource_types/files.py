"""Opens files again, if they are open for reading. See `ResourceType`."""

import gc
import io
import os
from typing import Any

from caravel.serialization.resource_types.base import (
    ResourceStateError,
    ResourceType,
    Settings,
    defer_import,
    require_state,
)

_MAX_COPIED_MAP_SIZE = 256 * 2**20
WRITING_REASON = "it is open for writing"


def resolve_path(path: object, descriptor: int) -> str:
    require_state(isinstance(path, str | bytes | os.PathLike), "it has no path")
    absolute_path = os.path.abspath(os.fsdecode(path))  # type: ignore[arg-type]
    is_same_file = os.path.isfile(absolute_path) and os.path.samestat(
        os.stat(absolute_path), os.fstat(descriptor)
    )
    if not is_same_file:
        raise ResourceStateError(f"its file is no longer at {absolute_path!r}")
    return absolute_path


def _read_file(file: Any) -> Settings:
    require_state(not file.writable(), WRITING_REASON)
    binary_file = getattr(file, "buffer", file)
    require_state(type(getattr(binary_file, "raw", binary_file)) is io.FileIO, "it is a stream")
    options: Settings = {"mode": "rb", "buffering": 0 if type(file) is io.FileIO else -1}
    if type(file) is io.TextIOWrapper:
        options = {"encoding": file.encoding, "errors": file.errors, "newline": _get_newline(file)}
    return {
        "path": resolve_path(file.name, file.fileno()),
        "size": os.fstat(file.fileno()).st_size,
        "position": file.tell(),
        "options": options,
    }


def _get_newline(file: io.TextIOWrapper) -> str | None:
    """Return the `newline` argument of `open`, which only the garbage collector exposes."""
    # After the buffer, the encoding and the decoder come `newline` unless it is None, the decoded
    # text and the decoder's state if there are any, and `errors`.
    first, second = [item for item in gc.get_referents(file) if item is not type(file)][3:5]
    return first if type(first) is type(second) is str else None


def _open_file(path: str, size: int, position: int, options: Settings) -> Any:
    if (actual_size := os.path.getsize(path)) != size:
        raise OSError(f"{path!r} has size={actual_size} here, and had {size=} on the client")
    file = open(path, **options)  # noqa: SIM115
    file.seek(position)
    return file


def _read_archive(archive: Any) -> Settings:
    require_state(archive.mode == "r", WRITING_REASON)
    require_state(archive.pwd is None, "it has a password")
    return {"file": resolve_path(archive.filename, archive.fp.fileno())}


def _is_copied_memory_map(array: Any) -> bool:
    """A copy also serves workers that lack the file. A view does not record its offset."""
    is_large_map = array.nbytes > _MAX_COPIED_MAP_SIZE and type(array.base).__name__ == "mmap"
    return array.mode in (None, "c") or (array.mode == "r" and not is_large_map)


def _read_memory_map(array: Any) -> Settings:
    require_state(array.mode == "r", "it is a writable memory map")
    order = "C" if array.flags.c_contiguous else "F"
    names = "filename", "dtype", "mode", "offset", "shape"
    return {"order": order} | {name: getattr(array, name) for name in names}


_FILE_TYPE = ResourceType(_read_file, _open_file, select_configuration=None)
RESOURCE_TYPES = {
    **dict.fromkeys(("_io.FileIO", "_io.BufferedReader", "_io.TextIOWrapper"), _FILE_TYPE),
    **dict.fromkeys(("_io.BufferedWriter", "_io.BufferedRandom"), _FILE_TYPE),
    "zipfile.ZipFile": ResourceType(_read_archive, defer_import("zipfile:ZipFile")),
    "numpy.memmap": ResourceType(
        _read_memory_map, defer_import("numpy:memmap"), is_copied=_is_copied_memory_map
    ),
}
