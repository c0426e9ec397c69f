"""Finds the Dask collections in the arguments of `Client.submit` and `Client.persist`."""

import contextlib
import importlib
import sys
from collections.abc import Mapping
from typing import Any

from caravel.graph.compiler import CompiledGraph, compile_outputs
from caravel.graph.dask_adapter.version import require_supported_dask
from caravel.graph.metadata import list_leaves, map_leaves
from caravel.graph.sent_generators import SentGenerators
from caravel.protocol.errors import GraphError


def _list_collections(outputs: Any) -> list[Any]:
    with contextlib.suppress(RecursionError):  # `compile_outputs` reports it.
        return list(filter(_is_collection, list_leaves(outputs))) if "dask" in sys.modules else []
    return []


def has_collections(outputs: Any) -> bool:
    return bool(_list_collections(outputs))


def refuse_returned_collections(outputs: Any) -> None:
    """A pipeline's run would complete without having computed them."""
    if has_collections(outputs):
        raise GraphError(
            "a pipeline's function has returned a Dask collection; return nodes of tasks, and call "
            "compute() inside a task"
        )


def compile_submission(
    outputs: Any,
    environment_variables: Mapping[str, str] | None,
    sent_generators: SentGenerators | None = None,
) -> tuple[CompiledGraph, Any]:
    """Return the graph, and `outputs` with a node in place of each collection."""
    dask, collections = sys.modules.get("dask"), _list_collections(outputs)
    if not dask or not collections:
        return compile_outputs(
            outputs, environment_variables, sent_generators=sent_generators
        ), outputs
    require_supported_dask()
    # Imported here because Dask is optional.
    from caravel.graph.dask_adapter.annotations import AnnotatedGraph
    from caravel.graph.dask_adapter.compiler import compile_dask_graph

    entries = AnnotatedGraph()
    keys_by_id: dict[int, Any] = {}

    def record_graph(expression: Any, keys: Any, **options: Any) -> Any:
        entries.add_graph(expression)
        return keys

    def arrange_nodes(nodes: Any) -> Any:
        nodes_by_id = dict(zip(keys_by_id, nodes, strict=True))
        return map_leaves(lambda item: nodes_by_id.get(id(item), item), outputs)

    lazy_values = [_convert_to_lazy_value(dask, item) for item in collections]
    for indices in _group_by_optimizer(lazy_values):
        keys = dask.compute(*(lazy_values[index] for index in indices), scheduler=record_graph)
        keys_by_id.update(zip((id(collections[index]) for index in indices), keys, strict=True))
    output_keys = list(keys_by_id.values())
    graph = compile_dask_graph(
        entries, output_keys, environment_variables, arrange_nodes, sent_generators=sent_generators
    )
    return graph, graph.outputs


def persist_collections(structure: Any, **options: Any) -> Any:
    """Like `dask.persist(structure)[0]`."""
    base = importlib.import_module("dask.base")
    collections, rebuild_structure = base.unpack_collections(structure)
    collections = list(map(_fix_partitions, collections))
    indices = [index for group in _group_by_optimizer(collections) for index in group]
    results = base.persist(*(collections[index] for index in indices), **options)
    return rebuild_structure([item for _, item in sorted(zip(indices, results, strict=True))])[0]


def _fix_partitions(collection: Any) -> Any:
    """Dask keeps a dataframe's divisions, although each optimization can merge its partitions."""
    if not type(collection).__module__.startswith(("dask.dataframe", "dask_geopandas")):
        return collection
    convert_to_expression = importlib.import_module("dask.base").collections_to_expr
    while True:
        # As `persist` does. The collection's own `optimize` merges no partitions of a bare read.
        (expression,) = convert_to_expression([collection]).optimize().operands
        if expression.npartitions == collection.npartitions:
            return collection
        collection = importlib.import_module("dask._collections").new_collection(expression)


def _group_by_optimizer(collections: list[Any]) -> list[list[int]]:
    """Dask returns results in the order of these groups of indices, not in its arguments' order."""
    groups: dict[object, list[int]] = {}
    for index, item in enumerate(collections):
        optimizer = (
            None if hasattr(type(item), "expr") else getattr(item, "__dask_optimize__", None)
        )
        groups.setdefault(optimizer, []).append(index)
    return list(groups.values())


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
