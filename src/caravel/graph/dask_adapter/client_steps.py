"""Selects and runs the Dask tasks that need the client. See journal/dask-client-steps.md.

These use an object of the client's process, or append, which a worker could do twice.
"""

import contextlib
import functools
import logging
import os
import threading
from collections.abc import Callable, Hashable, Iterator
from typing import Any

from dask._task_spec import Alias, DataNode, GraphNode, Task, TaskRef
from dask.order import order
from dask.sizeof import sizeof

from caravel.graph.dask_adapter.editing import Graph, GraphEditor, map_keys, select_ancestors
from caravel.graph.dask_adapter.locations import is_zarr_array, locate_array
from caravel.graph.dask_adapter.operands import (
    FileWrite,
    OperandClassifier,
    OperandKind,
    find_file_write,
    is_fsspec_file,
)
from caravel.graph.dask_adapter.partial_writes import store_zarr_chunk
from caravel.graph.dask_adapter.runtime import is_process_local_store
from caravel.graph.dask_adapter.zarr import (
    ZarrWrites,
    check_zarr_write,
    is_partial_write,
    is_unlocked_zarr_write,
)
from caravel.protocol import dask_limits

logger = logging.getLogger(__name__)

# Several threads may each compute a part of one Zarr chunk.
_zarr_lock = threading.RLock()


class ClientSteps:
    """Tasks that the client runs in a fixed order, on the values of `input_keys`."""

    def __init__(
        self,
        editor: GraphEditor,
        tasks: Graph,
        output_keys: list[Hashable],
        has_appends: bool,
        append_results: dict[Hashable, str | None] | None = None,
    ) -> None:
        """`append_results` has the result of each task whose repeat would duplicate rows."""
        self.has_appends = has_appends
        self._append_results = append_results or {}
        read_keys = set(output_keys).union(*(task.dependencies for task in tasks.values()))
        self._source_keys = {key: editor.resolve_key(key) for key in read_keys}
        self._tasks = self._sort_tasks(tasks)
        self._last_readers: dict[Hashable, Hashable] = {}  # In the order of first use.
        for key, task in self._tasks.items():
            for item in _sort_dependencies(task):
                self._last_readers[self._source_keys[item]] = key
        self._last_readers |= dict.fromkeys(map(self._source_keys.get, output_keys))
        self._literals: dict[Hashable, Any] = {}
        self.input_keys: list[Hashable] = []
        for key in self._last_readers:
            if isinstance(entry := editor.entries[key], DataNode):
                self._literals[key] = entry.value
            elif key not in tasks:
                self.input_keys.append(key)

    def compute_outputs(
        self, keys: Any, inputs: Iterator[Any], start_appends: Callable[[], bool] = lambda: True
    ) -> Any:
        """Take each of `inputs` just before its first use, and release it after its last.

        `start_appends` precedes the first append, and returns False to skip all of them.
        """
        should_append = functools.cache(start_appends)
        values = self._literals.copy()

        def read_value(key: Hashable) -> Any:
            if (source_key := self._source_keys[key]) not in values:
                values[source_key] = next(inputs)
            return values[source_key]

        for key, task in self._tasks.items():
            arguments = {item: read_value(item) for item in _sort_dependencies(task)}
            is_skipped = key in self._append_results and not should_append()
            values[key] = self._append_results[key] if is_skipped else task(arguments)
            del arguments
            for source_key in map(self._source_keys.get, task.dependencies):
                if self._last_readers[source_key] == key:
                    values.pop(source_key, None)
        return map_keys(read_value, keys)

    def _sort_tasks(self, tasks: Graph) -> Graph:
        """Dask's order finishes with one partition before it starts on the next."""
        edges: Graph = {key: Task(key, tuple) for key in self._source_keys.values()}
        for key, task in tasks.items():
            source_keys: Any = map(self._source_keys.get, task.dependencies)
            edges[key] = Task(key, tuple, *map(TaskRef, source_keys))
        return {key: tasks[key] for key in sorted(tasks, key=order(edges).__getitem__)}


def _sort_dependencies(task: GraphNode) -> list[Any]:
    return sorted(task.dependencies, key=str)


def extract_client_steps(
    editor: GraphEditor,
    output_keys: list[Hashable],
    classifier: OperandClassifier,
    has_client: bool,
) -> ClientSteps | None:
    """Replace process-local reads with their values. Return the writes and their descendants.

    With `has_client`, that includes each write that is not verified to be safe on a worker.
    """
    graph = editor.entries = select_ancestors(editor.entries, output_keys)
    operands = {key: list(editor.iterate_operands(entry)) for key, entry in graph.items()}
    kinds = {key: set(map(classifier.get_kind, items)) for key, items in operands.items()}
    append_keys = _find_appends(operands, kinds)
    write_keys = append_keys | _find_local_stores(editor, kinds, has_client)
    for key, entry in graph.items():
        write = find_file_write(*editor.resolve_call(entry)) if isinstance(entry, Task) else None
        if write is not None and not write.is_shared():
            write_keys.add(key)
    tasks: Graph = {}
    free_size = max_size = dask_limits.MAX_CLIENT_READ_SIZE
    for key, entry in graph.items():
        if isinstance(entry, Alias | DataNode):
            continue
        is_write = key in write_keys or OperandKind.OPEN_FILE in kinds[key]
        if is_write or not tasks.keys().isdisjoint(map(editor.resolve_key, entry.dependencies)):
            tasks[key] = entry
            continue
        literals = {
            item: source.value
            for item in entry.dependencies
            if isinstance(source := graph[editor.resolve_key(item)], DataNode)
        }
        # An earlier read may have returned another process-local object.
        if OperandKind.PROCESS_LOCAL in (*kinds[key], *map(classifier.get_kind, literals.values())):
            if free_size > 0 and len(literals) == len(entry.dependencies):
                graph[key] = DataNode(key, value := entry(literals))
                free_size -= sizeof(value)
            else:
                tasks[key] = entry
    if free_size <= 0:
        logger.warning(
            "the Dask graph reads more than max_client_read_size=%d bytes from objects of this "
            "process, so this process computes the rest; open the data by a shared path",
            max_size,
        )
    _lock_stores(editor, tasks, classifier)
    append_results = _build_append_results({key: operands[key] for key in append_keys})
    return (
        ClientSteps(editor, tasks, output_keys, bool(append_keys), append_results)
        if tasks
        else None
    )


def _build_append_results(operands: dict[Hashable, list[Any]]) -> dict[Hashable, str | None]:
    """Omit the writes to a file that the graph truncates first, which may repeat."""
    files = {key: next(filter(is_fsspec_file, items), None) for key, items in operands.items()}
    truncated_paths = {file.path for file in files.values() if file and "w" in file.mode}
    return {
        key: file and os.path.normpath(file.path)
        for key, file in files.items()
        if file is None or file.path not in truncated_paths
    }


def _find_appends(
    operands: dict[Hashable, list[Any]], kinds: dict[Hashable, set[OperandKind | None]]
) -> set[Hashable]:
    """Include the task that creates a file, whose repeat would truncate the appended rows."""

    def list_paths(key: Hashable) -> list[str]:
        return [item.path for item in operands[key] if is_fsspec_file(item)]

    keys = {key for key in operands if OperandKind.APPEND in kinds[key]}
    if paths := {path for key in keys for path in list_paths(key)}:
        keys.update(key for key in operands if not paths.isdisjoint(list_paths(key)))
    return keys


def find_client_stores(
    editor: GraphEditor, classifier: OperandClassifier, has_client: bool
) -> set[Hashable]:
    kinds = {
        key: set(map(classifier.get_kind, editor.iterate_operands(entry)))
        for key, entry in editor.entries.items()
    }
    return _find_local_stores(editor, kinds, has_client)


def _find_local_stores(
    editor: GraphEditor, kinds: dict[Hashable, set[OperandKind | None]], has_client: bool
) -> set[Hashable]:
    """Return all writes to each target that has a process-local one, and the tasks that open it.

    With `has_client`, also return each write of a part of a Zarr chunk.
    """
    target_ids: dict[Hashable, int] = {}
    local_targets: dict[int, Hashable] = {}  # By `id`: the target's key, if it has one.
    zarr_writes: dict[Hashable, tuple[Any, ...]] = {}
    for key, entry in editor.entries.items():
        if OperandKind.STORE in kinds[key] and isinstance(entry, Task) and "lock" in entry.kwargs:
            arguments = *entry.args[1:3], entry.kwargs["lock"], entry.kwargs.get("region")
            target, index, lock, region = map(editor.resolve_argument, arguments)
            index, region = map(_evaluate_constant, (index, region))
            target_ids[key] = id(target)
            is_known = is_zarr_array(target) and not any(
                isinstance(item, GraphNode) for item in (index, region)
            )
            if (
                (not FileWrite(locate_array(target), True).is_shared() if is_known else has_client)
                or OperandKind.PROCESS_LOCAL in kinds[key]
                or is_process_local_store(target, index, lock, region)
            ):
                local_targets[id(target)] = editor.find_argument_key(entry.args[1])
            elif is_known:
                zarr_writes[key] = target, index, region, lock
    target_keys = [key for key in local_targets.values() if key is not None]
    store_keys = {key for key, target_id in target_ids.items() if target_id in local_targets}
    unlocked_writes = ZarrWrites()
    for key, (target, index, region, lock) in zarr_writes.items():
        if key not in store_keys and is_unlocked_zarr_write(target, lock):
            unlocked_writes.add_write(target, index, region)
        if has_client and is_partial_write(target, index, region):
            store_keys.add(key)
    return store_keys.union(select_ancestors(editor.entries, target_keys))


def _evaluate_constant(argument: Any) -> Any:
    """Dask may express a tuple of slices as a task."""
    return argument() if isinstance(argument, Task) and not argument.dependencies else argument


def _lock_stores(editor: GraphEditor, tasks: Graph, classifier: OperandClassifier) -> None:
    writes = ZarrWrites()
    for key, task in tasks.items():
        if isinstance(task, Task) and classifier.get_kind(task.func) is OperandKind.STORE:
            regions = []
            if isinstance(target := editor.resolve_argument(task.args[1]), GraphNode):
                region = _evaluate_constant(editor.resolve_argument(task.kwargs.get("region")))
                regions = writes.add_region(id(target), region)
            store = functools.partial(_store_in_client, task.func, regions)
            tasks[key] = Task(task.key, store, *task.args, **task.kwargs)


def _store_in_client(
    store: Callable[..., Any],
    regions: list[Any],
    chunk: Any,
    target: Any,
    /,
    *args: Any,
    **kwargs: Any,
) -> Any:
    """Refuse the same regions of a computed target as a run without a client does."""
    if regions and is_unlocked_zarr_write(target, lock := kwargs.get("lock")) and not lock:
        check_zarr_write(target, args[0], kwargs.get("region"), regions)
    with _zarr_lock if is_zarr_array(target) else contextlib.nullcontext():
        return store_zarr_chunk(store, chunk, target, *args, **kwargs)
