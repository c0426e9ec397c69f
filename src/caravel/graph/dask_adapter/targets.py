"""Compares the Zarr writes of a graph whose targets are computed by its own tasks."""

from collections.abc import Hashable
from typing import Any

from dask._task_spec import GraphNode, List, Task, TaskRef

from caravel.graph.dask_adapter.directories import select_first
from caravel.graph.dask_adapter.editing import GraphEditor, select_ancestors
from caravel.graph.dask_adapter.operands import OperandClassifier, OperandKind
from caravel.graph.dask_adapter.zarr import check_zarr_writes


def add_target_check(editor: GraphEditor, classifier: OperandClassifier) -> bool:
    """Let the writes to computed targets wait for one task that compares the writes to all targets.

    Return whether it was added. It cannot be if a target depends on a write.
    """
    stores = {
        key: entry
        for key, entry in editor.entries.items()
        if isinstance(entry, Task) and classifier.get_kind(entry.func) is OperandKind.STORE
    }
    writes_by_target: dict[int, list[Any]] = {}  # The target, and then each of its writes.
    computed_keys: list[Hashable] = []
    for key, entry in stores.items():
        if isinstance(target := editor.resolve_argument(entry.args[1]), GraphNode):
            computed_keys.append(key)
        write = List(entry.args[2], entry.kwargs.get("region"), entry.kwargs.get("lock"))
        writes_by_target.setdefault(id(target), [entry.args[1]]).append(write)
    if not computed_keys or len(writes_by_target) == 1:
        return False
    check_key = editor.create_key("check-writes")
    check = Task(check_key, check_zarr_writes, *(List(*x) for x in writes_by_target.values()))
    if not stores.keys().isdisjoint(select_ancestors(editor.entries, check.dependencies)):
        return False
    editor.entries[check_key] = check
    for key in computed_keys:
        chunk, *arguments = (entry := stores[key]).args
        chunk = Task(editor.create_key("chunk"), select_first, chunk, TaskRef(check_key))
        editor.entries[key] = Task(entry.key, entry.func, chunk, *arguments, **entry.kwargs)
    return True
