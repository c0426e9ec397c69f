"""Finds the Dask tasks that read what their own graph writes.

A repeat of such a read could see the new data, and apply an update twice. So it is checkpointed.
What the user's functions read is also monitored while they run.
"""

import collections
import contextlib
import dataclasses
import functools
import gc
import itertools
import os
import sys
import types
from collections.abc import Hashable, Iterator
from typing import Any

from dask._task_spec import GraphNode, Task, TaskRef
from dask.utils import key_split

from caravel.graph.dask_adapter.editing import GraphEditor, select_ancestors
from caravel.graph.dask_adapter.locations import (
    Location,
    is_instance,
    is_zarr_array,
    locate_array,
    locate_local_path,
    locate_path,
    locate_remote_path,
    locate_store,
)
from caravel.graph.dask_adapter.operands import OperandClassifier, OperandKind, find_file_write
from caravel.graph.dask_adapter.read_monitor import WrittenLocations, load_chunk
from caravel.serialization.context.user_code import is_user_file
from caravel.serialization.modules.locations import USER_KINDS, get_module_kind
from caravel.serialization.pickling.canonical import NUMBER_TYPES
from caravel.serialization.user_classes.classes import get_package_name

_MAX_SEARCHED_OBJECT_COUNT = 2000  # For each operand.
_MAX_PATH_LENGTH = 4096
_MAX_WATCHED_DIRECTORY_COUNT = 256  # For each array. Each monitored task adds these watches.
_SKIPPED_TYPES = NUMBER_TYPES | {bytes, slice, types.ModuleType, types.CodeType}
_SKIPPED_PACKAGE_NAMES = frozenset({"logging", "numpy", "pandas"})
# Their functions read only the arrays and paths that they are passed.
_LIBRARY_NAMES = frozenset(
    {"builtins", "caravel", "cytoolz", "dask", "fsspec", "numpy", "pandas", "pyarrow", "scipy"}
    | {"rasterio", "rioxarray", "toolz", "xarray", "zarr", *sys.stdlib_module_names}
) - {"glob", "posixpath"}  # These compute paths.


def iterate_parts(operand: object) -> Iterator[Any]:
    """Yield `operand` and the objects in it, nearest first. A path or Zarr array has no parts."""
    parts: list[Any] = [operand]
    seen_ids = {id(operand)}
    for part in parts:
        yield part
        for child in _list_children(part):
            if len(parts) >= _MAX_SEARCHED_OBJECT_COUNT:
                break
            if type(child) not in _SKIPPED_TYPES and id(child) not in seen_ids:
                seen_ids.add(id(child))
                parts.append(child)


def _list_children(value: Any) -> list[Any]:
    cls: type = type(value)
    if cls is types.FunctionType:
        if not is_user_file(value.__code__.co_filename):
            return list(value.__closure__ or ())
        names = _list_names(value.__code__)
        values = [*map(value.__globals__.get, names), *gc.get_referents(*value.__closure__ or ())]
        for item in values:  # This also visits the submodules that it appends.
            if type(item) is types.ModuleType and get_module_kind(item.__name__) in USER_KINDS:
                seen_ids = set(map(id, values))
                values += [x for x in map(vars(item).get, names) if id(x) not in seen_ids]
        return [*values, value.__defaults__, value.__kwdefaults__, *_list_strings(value.__code__)]
    if issubclass(cls, type) and get_module_kind(value.__module__) in USER_KINDS:
        return [*vars(value).values(), *value.__bases__]
    if is_instance(value, "pyarrow.dataset", "FileFragment"):
        return [value.path]
    is_leaf = issubclass(cls, str | type | os.PathLike | GraphNode) or is_zarr_array(value)
    if is_instance(value, "fsspec.core", "OpenFile"):
        return [(locate_path(value.fs, value.path) or value).path]
    if is_leaf or get_package_name(cls) in _SKIPPED_PACKAGE_NAMES:
        return []
    return gc.get_referents(value)


def _iterate_groups(location: Location) -> Iterator[Location]:
    """Yield the groups above an array, which may have been opened by its own path."""
    while (parent := os.path.dirname(location.path)) != location.path:
        location = location._replace(path=parent)
        paths = (os.path.join(parent, name) for name in ("zarr.json", ".zgroup"))
        if any(map(os.path.exists, paths)) if location.is_local else ".zarr" in parent:
            yield location


def _list_chunk_directories(array_path: str) -> list[Location]:
    """Return the directories in which code other than Zarr could read a chunk, or none if many."""
    entries = list(itertools.islice(os.walk(array_path), _MAX_WATCHED_DIRECTORY_COUNT + 1))
    if len(entries) > _MAX_WATCHED_DIRECTORY_COUNT:
        return []
    return [
        Location(True, path)
        for path, _, names in entries
        if any(name != "zarr.json" and not name.startswith(".") for name in names)
    ]


def _list_names(code: types.CodeType) -> list[str]:
    inner_codes = [item for item in code.co_consts if type(item) is types.CodeType]
    return [*code.co_names, *(name for item in inner_codes for name in _list_names(item))]


def _list_strings(code: types.CodeType) -> list[Any]:
    inner_codes = [item for item in code.co_consts if type(item) is types.CodeType]
    constants = [item for item in code.co_consts if type(item) in (str, tuple, frozenset)]
    return [*constants, *(text for item in inner_codes for text in _list_strings(item))]


@dataclasses.dataclass
class UpdatedReads:
    checkpoint_keys: set[Hashable] = dataclasses.field(default_factory=set)
    # The tasks before a write that may read `written`, and the writes that may be fused with them.
    monitored_keys: set[Hashable] = dataclasses.field(default_factory=set)
    written: WrittenLocations | None = None
    write_keys: set[Any] = dataclasses.field(default_factory=set)


class _WrittenData:
    def __init__(self) -> None:
        self.trees: set[Location] = set()  # Files, and directories with all their contents.
        self.files: set[Location] = set()  # Local data that exists at the submission.
        self.arrays: set[Location] = set()
        self.store_roots: set[Location | None] = set()
        self.target_ids: set[int] = set()
        self.has_unknown_array = False
        self._operands: dict[int, tuple[bool, object]] = {}
        self._array_operands: dict[int, bool] = {}
        self._is_written_path = functools.cache(self._match_path)

    def add_target(self, target: Any) -> None:
        if isinstance(target, GraphNode):
            self.has_unknown_array = True
        elif id(target) not in self.target_ids:
            self.target_ids.add(id(target))
            for array in filter(is_zarr_array, iterate_parts(target)):
                if location := locate_array(array):
                    if location.is_local and location not in self.arrays:
                        self.files.update(_list_chunk_directories(location.path))
                    self.trees.add(location)
                    self.arrays.add(location)
                    self.store_roots.add(locate_store(array.store))
                    self.store_roots.update(_iterate_groups(location))

    def add_file(self, location: Location | None) -> None:
        if location is not None and location not in self.trees:
            self.trees.add(location)
            path = location.path
            if location.is_local and (
                os.listdir(path) if os.path.isdir(path) else os.path.exists(path)
            ):
                self.files.add(location)

    def is_in_operand(self, operand: object) -> bool:
        if type(operand) in _SKIPPED_TYPES:
            return False
        if (entry := self._operands.get(id(operand))) is None:
            is_found = any(map(self._is_written, iterate_parts(operand)))
            entry = self._operands[id(operand)] = is_found, operand
        return entry[0]

    def has_array(self, operand: object) -> bool:
        """Whether `operand` holds a written array. A path or a group may give only a handle."""
        if not self.is_in_operand(operand):
            return False
        if id(operand) not in self._array_operands:
            self._array_operands[id(operand)] = any(map(self._is_array, iterate_parts(operand)))
        return self._array_operands[id(operand)]

    def _is_array(self, value: Any) -> bool:
        if not is_zarr_array(value):
            return id(value) in self.target_ids
        return (
            id(value) in self.target_ids
            or self.has_unknown_array
            or locate_array(value) in self.trees
        )

    def _is_written(self, value: Any) -> bool:
        if self._is_array(value):
            return True
        if is_instance(value, "zarr", "Group"):
            return self.has_unknown_array or locate_store(value.store) in self.store_roots
        is_path = issubclass(type(value), str) or get_package_name(type(value)) in (
            "pathlib",
            "upath",
        )
        # The `str` of an enum's member is its name.
        to_text = str.__str__ if issubclass(type(value), str) else str
        return is_path and self._is_written_path(to_text(value))

    @functools.cached_property
    def _working_directory_names(self) -> set[str] | None:
        with contextlib.suppress(OSError):
            return {"", os.curdir, os.pardir, *map(str.casefold, os.listdir())}
        return None

    def _may_exist(self, path: str) -> bool:
        """Most strings are data, so a relative path must start with a listed name."""
        if not (name := path.partition("/")[0]).isascii():  # A file system may normalize it.
            return True
        names = self._working_directory_names
        return names is None or name.casefold() in names

    def _match_path(self, text: str) -> bool:
        if not 0 < len(text) < _MAX_PATH_LENGTH or "\0" in text:
            return False
        locations = [locate_remote_path(text)]
        path = text.removeprefix("file://")
        path = os.path.expanduser(path) if path.startswith("~/") else path
        if self._may_exist(path) and os.path.exists(path):
            locations.append(locate_local_path(path))
        for location in locations:
            if location in self.store_roots:
                return True
            while location.path.strip("/"):
                if location in self.trees:
                    return True
                if (parent := os.path.dirname(location.path)) == location.path:
                    break
                location = location._replace(path=parent)
        return False


def separate_updated_reads(
    editor: GraphEditor, classifier: OperandClassifier, fuses_stores: bool
) -> UpdatedReads:
    """Give each read of written data a task of its own.

    Each write must already have its own key. Unless `fuses_stores`, the write of an array's chunk,
    or over local Parquet or ORC files, is also separated from the user's code.
    """
    written, write_keys, target_keys, store_keys = _WrittenData(), set(), set(), set()
    dataset_keys: set[Any] = set()
    for key, entry in editor.entries.items():
        if not isinstance(entry, Task) or entry.has_subgraph():
            continue
        if classifier.get_kind(entry.func) is OperandKind.STORE:
            store_keys.add(key)
            written.add_target(target := editor.resolve_argument(entry.args[1]))
            if isinstance(target, GraphNode):
                target_keys.add(editor.find_argument_key(entry.args[1]))
        elif write := find_file_write(*editor.resolve_call(entry)):
            written.add_file(write.location)
            if write.is_directory and write.location in written.files:
                # Arrow reads natively, so a fused task's repeat could read its own write unnoticed.
                dataset_keys.add(key)
        else:
            continue
        write_keys.add(key)
    if not write_keys:
        return UpdatedReads()
    editor.inline_calls(written.has_array, write_keys)
    read_keys = {
        key
        for key, entry in editor.entries.items()
        if key not in write_keys and isinstance(entry, Task)
        if any(map(written.has_array, editor.iterate_operands(entry)))
        or not target_keys.isdisjoint(map(editor.resolve_key, entry.dependencies))
    }
    # Any other read may be lazy, so each derived value that leaves its task is checkpointed.
    derived_keys: set[Hashable] = set()
    reader_counts = collections.Counter[Hashable]()
    for key, entry in select_ancestors(editor.entries, list(editor.entries)).items():
        if not isinstance(entry, Task):
            continue
        source_keys = set(map(editor.resolve_key, entry.dependencies))
        input_keys = derived_keys & source_keys
        is_join = sum(isinstance(editor.entries[item], Task) for item in source_keys) > 1
        reader_counts.update(input_keys)
        for item in input_keys:
            if (is_join or reader_counts[item] > 1) and not editor.is_inlined(item):
                read_keys.add(item)
        if key in write_keys:
            read_keys |= input_keys - target_keys
        else:
            operands = () if key in read_keys else editor.iterate_operands(entry)
            reads_target = not target_keys.isdisjoint(map(editor.resolve_key, entry.dependencies))
            if input_keys or reads_target or any(map(written.is_in_operand, operands)):
                derived_keys.add(key)
    editor.keep_keys(read_keys)
    if not (written.arrays or written.has_unknown_array or written.files):
        return UpdatedReads(read_keys, write_keys=write_keys)
    arrays, files = frozenset(written.arrays), frozenset(written.files)
    locations = WrittenLocations(arrays, written.has_unknown_array, files)
    separated_keys = set() if fuses_stores else store_keys | dataset_keys
    monitored_keys = _separate_user_code(editor, write_keys, store_keys, separated_keys)
    return UpdatedReads(read_keys, monitored_keys, locations, write_keys)


def _separate_user_code(
    editor: GraphEditor, write_keys: set[Any], store_keys: set[Any], separated_keys: set[Any]
) -> set[Hashable]:
    """Return the ancestors of writes that call the user's code, or take a value from it.

    That includes each write that may be fused with them, and the key of its Dask task.
    """
    operands: dict[int, tuple[bool, object]] = {}

    def has_user_code(operand: object) -> bool:
        if type(operand) in _SKIPPED_TYPES:
            return False
        if id(operand) not in operands:
            operands[id(operand)] = any(map(_is_user_code, iterate_parts(operand))), operand
        return operands[id(operand)][0]

    keys: set[Hashable] = set()
    entry: Any
    for key, entry in select_ancestors(editor.entries, write_keys).items():
        input_keys = keys.intersection(map(editor.resolve_key, entry.dependencies))
        if key in write_keys:
            if key in store_keys and (source := editor.find_argument_key(entry.args[0])) in keys:
                # A lazy chunk may not be picklable, and its reads belong in the monitored task.
                chunk_key = editor.create_key(key_split(source), source)
                editor.entries[chunk_key] = Task(chunk_key, load_chunk, entry.args[0])
                arguments = TaskRef(chunk_key), *entry.args[1:]
                editor.entries[key] = Task(entry.key, entry.func, *arguments, **entry.kwargs)
                keys.add(chunk_key)
                input_keys.discard(source)
            if key in separated_keys:
                editor.keep_keys(input_keys)
            elif input_keys or key in store_keys:
                keys.update((key, editor.owner_keys.get(key, key)))
        elif isinstance(entry, Task) and (
            input_keys or any(map(has_user_code, editor.iterate_operands(entry)))
        ):
            keys.add(key)
    return keys


def _is_user_code(value: Any) -> bool:
    owner = value if type(value) is types.FunctionType or isinstance(value, type) else type(value)
    return str(owner.__module__).partition(".")[0] not in _LIBRARY_NAMES
