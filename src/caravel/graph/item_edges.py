"""Replaces the tasks of `node[key]` by edges that name the item. See journal/item-edges.md."""

import collections
import dataclasses
import functools
import itertools
import operator
import pickle
from array import array
from collections.abc import Collection, Sequence
from typing import Any

from caravel.graph.nodes import ItemNode, Node
from caravel.protocol import item_selections
from caravel.protocol.item_selections import CONTAINER, ITEM, SHARED_ITEM, WHOLE, Selections
from caravel.protocol.limits import MAX_NARROW_DEGREE
from caravel.protocol.output_forms import ItemReaders
from caravel.serialization.pickling.pickler import PICKLE_PROTOCOL

# An output stays until all its readers have ended. So if a wide join takes one of fewer items than
# this, a task takes that item at once, and the rest of the output is freed.
MIN_EXCHANGED_ITEM_COUNT = 4

_has_position = operator.attrgetter("has_position")
_get_key_id = operator.attrgetter("key_id")


@dataclasses.dataclass(slots=True)
class ItemEdges:
    """Rewrites a graph in which each item is a task. Its lists have one item for each of those."""

    nodes: Sequence[Node[Any]]
    input_indices: Sequence[list[int]]
    output_indices: Collection[int]
    kept_indices: list[int] = dataclasses.field(init=False)  # The tasks that remain.
    _key_ids: list[int] = dataclasses.field(init=False)
    _modes: list[int] = dataclasses.field(init=False)  # How the readers of each task select it.
    _sources: list[int] = dataclasses.field(init=False)  # The new index of the task to read.
    _items: dict[int, "array[int]"] = dataclasses.field(init=False)  # By container.
    _reader_counts: "array[int]" = dataclasses.field(init=False)

    def __post_init__(self) -> None:
        nodes, rows = self.nodes, self.input_indices
        key_ids = self._key_ids = list(map(_get_key_id, nodes))
        items = self._items = collections.defaultdict(functools.partial(array, "I"))
        sources = array("I", range(len(nodes)))  # A list would have an int object for each item.
        for index, key_id in enumerate(key_ids):
            if key_id is not None:
                sources[index] = container_index = rows[index][0]
                items[container_index].append(index)
        reader_counts = self._reader_counts = array("I", [0]) * len(nodes)
        for index in itertools.chain.from_iterable(rows):
            reader_counts[index] += 1
        self._modes = [ITEM if type(node) is ItemNode else WHOLE for node in nodes]
        self._keep_item_tasks()
        is_kept = map(operator.not_, self._modes)
        self.kept_indices = list(itertools.compress(itertools.count(), is_kept))
        for index in self.kept_indices:
            sources[index], key_ids[index] = index, 0
        new_indices = dict(zip(self.kept_indices, itertools.count()))
        self._sources = list(map(new_indices.__getitem__, sources))

    def _keep_item_tasks(self) -> None:
        """An item stays a task if it is a result or a broadcast, or if its own items are taken."""
        modes, item_counts = self._modes, {index: len(x) for index, x in self._items.items()}
        for index, count in enumerate(self._reader_counts):
            if count > 1 and modes[index]:
                modes[index] = SHARED_ITEM if count <= MAX_NARROW_DEGREE else WHOLE
        for index in itertools.chain(self.output_indices, item_counts):
            modes[index] = WHOLE
        if min(item_counts.values()) < MIN_EXCHANGED_ITEM_COUNT:
            rows = self.input_indices
            for index in {x for row in rows if len(row) > MAX_NARROW_DEGREE for x in row}:
                if modes[index] and item_counts[rows[index][0]] < MIN_EXCHANGED_ITEM_COUNT:
                    modes[index] = WHOLE

    def rewrite_task(self, index: int, arguments: bytes) -> tuple[list[int], bytes]:
        """Return the new inputs and arguments of a task that remains."""
        row, node = self.input_indices[index], self.nodes[index]
        sources, modes = list(map(self._sources.__getitem__, row)), [CONTAINER]
        if node.key_id is not None:
            selections = Selections([0], modes, [node.key_id])
            return sources, item_selections.encode_arguments(selections, b"", [0], arguments)
        if not any(modes := list(map(self._modes.__getitem__, row))):
            return sources, arguments
        positions = dict(zip(dict.fromkeys(sources), itertools.count()))
        key_ids = list(map(self._key_ids.__getitem__, row))
        selections = Selections(list(map(positions.__getitem__, sources)), modes, key_ids)
        items = itertools.compress(zip(key_ids, row, strict=True), modes)
        keys = {key_id: self.nodes[item].arguments[1] for key_id, item in dict(items).items()}
        keys = {key_id: key for key_id, key in keys.items() if type(key) is not int}
        offsets = list(map(index.__sub__, row))
        key_data = pickle.dumps(keys, PICKLE_PROTOCOL) if keys else b""
        return list(positions), item_selections.encode_arguments(
            selections, key_data, offsets, arguments
        )

    def describe_readers(self) -> dict[Node[Any], ItemReaders]:
        """Return an entry for each task of which an item is taken."""
        return {
            self.nodes[index]: ItemReaders(
                1 << (count - 1).bit_length(),
                count == self._reader_counts[index] and index not in self.output_indices,
            )
            for index, count in zip(self._items, map(len, self._items.values()), strict=True)
        }

    def list_seed_positions(self) -> list[int]:
        """Return the position of each task that remains."""
        positions = array("I", itertools.accumulate(map(_has_position, self.nodes), initial=0))
        return list(map(positions.__getitem__, self.kept_indices))

    def group_item_nodes(self) -> dict[Node[Any], list[Node[Any]]]:
        nodes = self.nodes
        return {nodes[index]: [*map(nodes.__getitem__, x)] for index, x in self._items.items()}

    def list_selecting_nodes(self) -> list[Node[Any]]:
        """Return the tasks that take an item in place of a task of its own."""
        get_mode, rows = self._modes.__getitem__, self.input_indices
        return [self.nodes[x] for x in self.kept_indices if any(map(get_mode, rows[x]))]
