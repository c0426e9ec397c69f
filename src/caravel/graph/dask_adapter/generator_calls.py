"""Finds the Dask calls that hold a random generator, to tell a repeat from a replicate.

To Dask, calls with one key are one task. So a second `compute` of a collection repeats its draws,
and a call with a new key shares the generator. Fusion renames a key, but keeps its token.
"""

import collections
import functools
import gc
import re
from collections.abc import Hashable, Mapping
from typing import Any

from dask._task_spec import Alias, DataNode, Task, TaskRef

from caravel.graph.dask_adapter.editing import Graph
from caravel.graph.dask_adapter.updates import iterate_parts
from caravel.serialization.pickling.canonical import NUMBER_TYPES
from caravel.serialization.randomness.generators import is_generator

_TOKEN = re.compile(r"[0-9a-f]{32}|[0-9a-f]{8}(?:-[0-9a-f]{4}){3}-[0-9a-f]{12}")
_SCALAR_TYPES = NUMBER_TYPES | {str, bytes, slice}


class GeneratorCalls:
    def __init__(self, graph: Graph) -> None:
        self._graph = graph
        self._tokens: dict[int, set[str]] | None = None  # By the `id` of the generator.
        self._operands: dict[int, list[int]] = {}  # By `id`, the `id` of each generator inside.

    def find_tokens(self, generator: object, task_key: Hashable) -> frozenset[str]:
        """Return the tokens of its calls, or else that of `task_key`, whose task holds it."""
        if self._tokens is None:
            self._tokens = collections.defaultdict(set)
            self._add_calls(self._graph, {})
        return frozenset(self._tokens.get(id(generator)) or _list_tokens(task_key))

    def _add_calls(self, graph: Mapping[Any, Any], inputs: dict[Hashable, list[int]]) -> None:
        assert self._tokens is not None
        for key, entry in graph.items():
            if isinstance(entry, Task):
                for generator_id in self._list_generator_ids(entry, graph, inputs):
                    self._tokens[generator_id].update(_list_tokens(key))

    def _list_generator_ids(
        self, value: Any, graph: Mapping[Any, Any], inputs: dict[Hashable, list[int]]
    ) -> list[int]:
        """Only literals count. `inputs` has those that are passed to the fused task `graph`."""
        if type(value) in _SCALAR_TYPES:
            return []
        if isinstance(value, Task):
            if value.has_subgraph():
                inner_graph, _, keys, *values = value.args
                id_lists = (self._list_generator_ids(item, graph, inputs) for item in values)
                self._add_calls(inner_graph, dict(zip(keys, id_lists, strict=True)))
                return []
            operands = value.func, *value.args, *value.kwargs.values()
            return [x for item in operands for x in self._list_generator_ids(item, graph, inputs)]
        if isinstance(value, Alias | TaskRef):
            key = value.target if isinstance(value, Alias) else value.key
            if not isinstance(value := graph.get(key), Alias | DataNode):
                return inputs.get(key, [])
            return self._list_generator_ids(value, graph, inputs)
        if isinstance(value, DataNode):
            value = value.value
        if id(value) not in self._operands:  # The graph holds it, so its `id` is not reused.
            parts = list(filter(is_generator, iterate_parts(value)))
            for part in parts:  # NumPy's `Generator` holds a `BitGenerator`, and that its seeds.
                parts += [x for x in gc.get_referents(part) if is_generator(x) and x not in parts]
            self._operands[id(value)] = list(map(id, parts))
        return self._operands[id(value)]


def _list_tokens(key: Hashable) -> list[str]:
    return _parse_name(str(key[0] if isinstance(key, tuple) and key else key))


@functools.lru_cache
def _parse_name(name: str) -> list[str]:
    return _TOKEN.findall(name)[-1:]
