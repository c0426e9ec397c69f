"""Converts the `retries`, `resources` and `pool` of `dask.annotate` to the options of tasks."""

import functools
import logging
import math
from collections.abc import Hashable, Mapping
from typing import Any

import dask
from dask._expr import HLGExpr, _HLGExprSequence
from dask.highlevelgraph import HighLevelGraph

from caravel.graph.dask_adapter.shuffles import materialize_graph
from caravel.protocol.resources import GPU_RESOURCE

logger = logging.getLogger(__name__)

# Fusion would rename the keys of an annotated layer, or spread its annotations to its neighbors.
_NO_FUSION = {"optimization.fuse.active": False, "optimization.annotations.fuse": False}
_OPTIONS_BY_RESOURCE = {"cpu": "cpus", "cpus": "cpus", "cores": "cpus", "memory": "memory"}


class AnnotatedGraph(dict[Any, Any]):
    def __init__(self) -> None:
        self.options_by_key: dict[Hashable, dict[str, Any]] = {}

    def add_graph(self, dsk: Any) -> None:
        """`dsk` is what Dask passes to a scheduler."""
        if isinstance(dsk, AnnotatedGraph):
            self.options_by_key |= dsk.options_by_key
        if not (graphs := _list_annotated_graphs(dsk)):
            self.update(materialize_graph(dsk))
        for layer in (layer for graph in graphs for layer in graph.layers.values()):
            self.update(layer.items())
            items = (layer.annotations or {}).items()
            for key in layer if items else ():
                annotations = {name: item(key) if callable(item) else item for name, item in items}
                self.options_by_key[key] = convert_annotations(annotations)


def _list_annotated_graphs(dsk: Any) -> list[HighLevelGraph]:
    """Return the layered graphs of `dsk`, or none if no layer has an option."""
    if isinstance(dsk, HighLevelGraph):
        return [dsk] if _has_annotations(dsk) else []
    operands = dsk.operands if isinstance(dsk, _HLGExprSequence) else [dsk]
    if not all(isinstance(item, HLGExpr) for item in operands):
        return []
    if not any(_has_annotations(item.hlg) for item in operands):
        return []
    with dask.config.set(_NO_FUSION):
        # Only the optimizer of arrays can keep the layers. That of bags always merges them.
        return [
            item.low_level_optimizer(item.hlg, item.__dask_keys__())
            if getattr(item.low_level_optimizer, "__module__", "") == "dask.array.optimization"
            else item.hlg
            for item in operands
        ]


def _has_annotations(graph: HighLevelGraph) -> bool:
    names = {name for layer in graph.layers.values() for name in layer.annotations or ()}
    return not names.isdisjoint(("pool", "retries", "resources", "workers"))


def convert_annotations(annotations: Mapping[str, Any]) -> dict[str, Any]:
    # Dask 2025.4 gives this value to the keys of an optimized layer that have no annotation.
    annotations = {
        name: item
        for name, item in annotations.items()
        if type(item).__name__ != "_AnnotationsTombstone"
    }
    options = {}
    for name in ("pool", "retries"):
        if annotations.get(name) is not None:
            options[name] = annotations[name]
    for name, amount in (annotations.get("resources") or {}).items():
        if name.lower() == GPU_RESOURCE:
            options["resources"] = {GPU_RESOURCE: math.ceil(amount)}
        elif (option_name := _OPTIONS_BY_RESOURCE.get(name.lower())) is None:
            _warn_once(f"resources={{{name!r}: ...}}")
        elif amount:
            options[option_name] = math.ceil(amount)
    if annotations.get("workers"):
        _warn_once("workers=...")
    return options


@functools.lru_cache
def _warn_once(annotation: str) -> None:
    logger.warning("dask.annotate(%s) has no effect; select workers with pool=", annotation)
