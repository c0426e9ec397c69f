"""Finds the Dask collections in the arguments of `Client.submit` and `Client.persist`."""

import contextlib
import importlib
import sys
from collections.abc import Callable, Mapping
from typing import Any

from caravel.graph.compiler import CompiledGraph, compile_outputs
from caravel.graph.dask_version import require_supported_dask
from caravel.graph.metadata import list_leaves, map_leaves


def compile_submission(
    outputs: Any, environment_variables: Mapping[str, str] | None
) -> tuple[CompiledGraph, Any]:
    """Return the graph, and `outputs` with a node in place of each collection."""
    collections = []
    if dask := sys.modules.get("dask"):
        with contextlib.suppress(RecursionError):  # `compile_outputs` reports it.
            collections = list(filter(_is_collection, list_leaves(outputs)))
    if not dask or not collections:
        return compile_outputs(outputs, environment_variables), outputs
    require_supported_dask()
    # Imported here because Dask is optional.
    from caravel.graph.dask_adapter import compile_dask_graph

    expressions = []

    def record_graph(expression: Any, keys: Any, **options: Any) -> Any:
        expressions.append(expression)
        return keys

    def arrange_nodes(nodes: Any) -> Any:
        nodes_by_id = dict(zip(map(id, collections), nodes, strict=True))
        return map_leaves(lambda item: nodes_by_id.get(id(item), item), outputs)

    lazy_values = [_convert_to_lazy_value(dask, item) for item in collections]
    keys = _call_in_order(dask.compute, lazy_values, scheduler=record_graph)
    graph = compile_dask_graph(expressions[0], keys, environment_variables, arrange_nodes)
    return graph, graph.outputs


def persist_collections(structure: Any, **options: Any) -> Any:
    """Like `dask.persist(structure)[0]`."""
    base = importlib.import_module("dask.base")
    collections, rebuild_structure = base.unpack_collections(structure)
    return rebuild_structure(_call_in_order(base.persist, collections, **options))[0]


def _call_in_order(
    function: Callable[..., Any], collections: list[Any], **options: Any
) -> list[Any]:
    """Dask returns its results grouped by optimizer, so it must receive them in that order."""
    groups: dict[object, list[int]] = {}
    for index, item in enumerate(collections):
        optimizer = (
            None if hasattr(type(item), "expr") else getattr(item, "__dask_optimize__", None)
        )
        groups.setdefault(optimizer, []).append(index)
    indices = [index for group in groups.values() for index in group]
    results = function(*(collections[index] for index in indices), **options)
    return [result for _, result in sorted(zip(indices, results, strict=True))]


def _is_collection(value: object) -> bool:
    return hasattr(type(value), "__dask_graph__") or type(value).__name__ == "DataTree"


def _convert_to_lazy_value(dask: Any, value: Any) -> Any:
    """To Dask, an xarray tree and an xarray object without chunks are no collections."""
    if dask.is_dask_collection(value):
        return value
    if type(value).__name__ != "DataTree":
        return dask.delayed(value.compute(), traverse=False)
    datasets = {path: _convert_to_lazy_value(dask, item) for path, item in value.to_dict().items()}
    return dask.delayed(type(value).from_dict)(datasets, name=value.name)
