"""Removes a directory's marker before the user's own tasks after its writes, which could see it."""

import collections
from collections.abc import Hashable
from typing import Any

from dask._task_spec import Task, TaskRef

from caravel.graph.dask_adapter.client_steps import find_client_stores
from caravel.graph.dask_adapter.directories import DirectoryMarkers, remove_marker, select_first
from caravel.graph.dask_adapter.editing import GraphEditor, select_ancestors
from caravel.graph.dask_adapter.locations import locate_array
from caravel.graph.dask_adapter.operands import (
    FileWrite,
    OperandClassifier,
    OperandKind,
    find_file_write,
    get_qualified_name,
)

# Their functions only collect the results of writes, or write metadata.
_LIBRARY_NAMES = frozenset(
    {"builtins", "caravel", "cytoolz", "dask", "toolz", "xarray", "_operator"}
)


def add_marker_barriers(
    editor: GraphEditor, classifier: OperandClassifier, markers: DirectoryMarkers, has_client: bool
) -> set[Hashable]:
    """Return the keys of the writes to checkpoint, since they cannot repeat without the marker."""
    keys_by_directory = collections.defaultdict[str, list[Any]](list)
    readers = collections.defaultdict[Hashable, list[Any]](list)
    for key, entry in editor.entries.items():
        for dependency in entry.dependencies:
            readers[dependency].append(key)
        if isinstance(entry, Task) and (directory := _find_directory(editor, classifier, entry)):
            keys_by_directory[directory].append(key)
    checkpoint_keys: set[Hashable] = set()
    for directory, write_keys in keys_by_directory.items():
        if not (successor_keys := _list_user_successors(editor, readers, write_keys)):
            continue
        # The client's writes need no marker, and would move the barrier's successors there.
        client_keys = find_client_stores(editor, classifier, has_client)
        if write_keys := [key for key in write_keys if key not in client_keys]:
            # A write's result can be its chunk, which the barrier must not hold.
            discard_keys = [editor.create_key("finish-writes") for _ in write_keys]
            for key, write_key in zip(discard_keys, write_keys, strict=True):
                editor.entries[key] = Task(key, callable, TaskRef(write_key))
            key, path = editor.create_key("finish-writes"), markers.get_path(directory)
            editor.entries[key] = Task(key, remove_marker, path, *map(TaskRef, discard_keys))
            for successor_key in successor_keys:
                task = editor.entries[successor_key]
                editor.entries[successor_key] = Task(task.key, select_first, task, TaskRef(key))
            checkpoint_keys.update(write_keys)
    editor.keep_keys(checkpoint_keys)
    return checkpoint_keys


def has_other_user_calls(editor: GraphEditor, write_keys: set[Any]) -> bool:
    """Whether the graph calls a function of the user that none of `write_keys` depends on."""
    ancestors = select_ancestors(editor.entries, write_keys)
    return any(
        any(map(_is_user_function, editor.iterate_operands(entry)))
        for key, entry in editor.entries.items()
        if key not in ancestors
    )


def _find_directory(editor: GraphEditor, classifier: OperandClassifier, task: Task) -> str | None:
    function, values = editor.resolve_call(task)
    write = find_file_write(function, values)
    if classifier.get_kind(function) is OperandKind.STORE:
        write = FileWrite(locate_array(values[1]), True)
    return write.get_local_directory() if write and write.is_shared() else None


def _list_user_successors(
    editor: GraphEditor, readers: dict[Hashable, list[Any]], write_keys: list[Any]
) -> list[Any]:
    """Return the first such tasks on each path, unless a write follows them."""
    pending_keys, reached_keys = list(write_keys), set(write_keys)
    keys: list[Any] = []
    for key in pending_keys:
        for reader_key in readers[key]:
            if reader_key not in reached_keys:
                reached_keys.add(reader_key)
                operands = editor.iterate_operands(editor.entries[reader_key])
                (keys if any(map(_is_user_function, operands)) else pending_keys).append(reader_key)
    ancestors = select_ancestors(editor.entries, write_keys) if keys else {}
    return [key for key in keys if key not in ancestors]


def _is_user_function(operand: object) -> bool:
    name = get_qualified_name(operand) if callable(operand) else "builtins"
    return name.partition(".")[0] not in _LIBRARY_NAMES
