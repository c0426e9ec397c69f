"""Finds array operations that read one chunk and end in one task, as in `x.max(1) - x.min(1)`.

Each costs about as much as a task's overhead and the transfer of its input, so they become one
task. See journal/fused-branches.md.
"""

import collections
import functools
from collections.abc import Callable, Hashable, Mapping
from typing import Any

from dask._task_spec import Task

from caravel.graph.dask_adapter.editing import Graph
from caravel.graph.dask_adapter.function_names import CHEAP_FUNCTION_NAMES
from caravel.protocol.dask_limits import (
    MAX_FUSED_BRANCH_COUNT,
    MAX_FUSED_BRANCH_TASK_COUNT,
    MIN_FUSED_LAYER_CHUNK_COUNT,
)


def find_branches(
    graph: Graph,
    input_keys: Mapping[Hashable, list[Hashable]],
    reader_counts: Mapping[Hashable, int],
    can_fuse: Callable[[list[Hashable]], bool],
) -> dict[Hashable, list[Hashable]]:
    """Return, by the key of a chunk, the tasks that read only it and each other.

    `input_keys` and each list are in topological order. Only a list's last task has other readers.
    """
    source_keys = [
        key
        for key in input_keys
        if 2 <= reader_counts[key] <= MAX_FUSED_BRANCH_COUNT and type(key) is tuple and key
    ]
    chunk_counts = collections.Counter(key[0] for key in source_keys)
    source_keys = [x for x in source_keys if chunk_counts[x[0]] >= MIN_FUSED_LAYER_CHUNK_COUNT]
    reader_keys = collections.defaultdict[Hashable, list[Hashable]](list)
    for key, row in input_keys.items() if source_keys else ():
        for input_key in row:
            reader_keys[input_key].append(key)

    def list_branch_keys(source_key: Hashable) -> list[Hashable]:
        keys, unread_count = [source_key], reader_counts[source_key]
        for key in (pending_keys := reader_keys[source_key].copy()):
            if key not in keys and all(item in keys for item in input_keys[key]):
                keys.append(key)
                if (unread_count := unread_count - len(input_keys[key])) == 0:
                    return keys[1:]
                unread_count += reader_counts[key]
                if len(keys) > MAX_FUSED_BRANCH_TASK_COUNT or unread_count > MAX_FUSED_BRANCH_COUNT:
                    break
                pending_keys += reader_keys[key]
        return []

    branches: dict[Hashable, list[Hashable]] = {}
    inner_keys: set[Hashable] = set()
    for source_key in source_keys:
        keys = [] if source_key in inner_keys else list_branch_keys(source_key)
        if keys and can_fuse(keys) and all(_is_cheap_expression(graph[key]) for key in keys):
            branches[source_key] = keys
            inner_keys.update(keys[:-1])
    return branches


def _is_cheap_expression(expression: Any) -> bool:
    if not isinstance(expression, Task):
        return True
    if expression.has_subgraph():
        return all(map(_is_cheap_expression, (*expression.args[0].values(), *expression.args[3:])))
    arguments = *expression.args, *expression.kwargs.values()
    return _is_cheap_function(expression.func) and all(map(_is_cheap_expression, arguments))


def _is_cheap_function(function: Any) -> bool:
    """Return whether `function` is known to take linear time, and to change no argument."""
    cls = type(function)
    if cls is functools.partial:
        return _is_cheap_function(function.func)
    class_name = _get_name(cls)
    if class_name in (("toolz", "Compose"), ("cytoolz", "Compose")):
        return all(map(_is_cheap_function, (function.first, *function.funcs)))
    if class_name == ("numpy", "ufunc"):
        # Matrix products have a signature, and `frompyfunc` adds a suffix to a function's name.
        return function.signature is None and function.__name__.isidentifier()
    return _get_name(function) in CHEAP_FUNCTION_NAMES


def _get_name(function: Any) -> tuple[str, str]:
    module_name = str(getattr(function, "__module__", ""))
    return module_name.partition(".")[0], str(getattr(function, "__name__", ""))
