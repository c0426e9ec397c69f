"""Lets the client concatenate a large result, so that its chunks are saved and read in parallel.

See journal/dask-client-steps.md.
"""

import math
from collections.abc import Hashable, Mapping
from typing import Any

from dask.highlevelgraph import HighLevelGraph

from caravel.graph.dask_adapter.client_steps import ClientSteps
from caravel.graph.dask_adapter.editing import Graph, GraphEditor
from caravel.graph.dask_adapter.operands import get_qualified_name
from caravel.protocol import dask_limits


def extract_concatenations(
    dsk: Any, graph: Graph, output_keys: list[Hashable]
) -> ClientSteps | None:
    """`graph` is materialized from the expression `dsk`, which alone knows the arrays' sizes."""
    tasks = {
        key: graph[key]
        for key in output_keys
        if get_qualified_name(getattr(graph.get(key), "func", None)) == "dask.array.core.finalize"
        and len(graph[key].dependencies) > 1
    }
    sizes = {} if not tasks or isinstance(dsk, Mapping) else _collect_array_sizes(dsk)
    for key, task in list(tasks.items()):
        chunk_key: Any = next(iter(task.dependencies))
        min_size = len(task.dependencies) * dask_limits.MIN_STREAMED_CHUNK_SIZE
        # The size is NaN if a chunk's shape is unknown.
        if not sizes.get(chunk_key[0], 0) >= max(min_size, dask_limits.MIN_STREAMED_ARRAY_SIZE):
            del tasks[key]
    if not tasks:
        return None
    editor = GraphEditor(graph, output_keys)
    if any(not tasks.keys().isdisjoint(entry.dependencies) for entry in editor.entries.values()):
        return None  # A worker needs the whole array anyway.
    return ClientSteps(editor, tasks, output_keys, has_appends=False)


def _collect_array_sizes(expression: Any) -> dict[str, float]:
    return {
        name: math.prod(annotations["shape"]) * annotations["dtype"].itemsize
        for item in expression.walk()
        for operand in item.operands
        if isinstance(operand, HighLevelGraph)
        for name, layer in operand.layers.items()
        if "shape" in (annotations := layer.collection_annotations or {})
    }
