"""Replaces the tasks of `node[key]` by edges that name the item. See journal/item-edges.md."""

import collections
import dataclasses
import itertools
import operator
import pickle
from collections.abc import Collection, Sequence
from typing import Any

from caravel.graph.nodes import Node
from caravel.protocol import item_selections
from caravel.protocol.item_selections import CONTAINER, ITEM, SHARED_ITEM, WHOLE, Selections
from caravel.protocol.limits import MAX_NARROW_DEGREE
from caravel.protocol.output_forms import ItemReaders
from caravel.serialization.pickling.pickler import PICKLE_PROTOCOL

# An output stays until all its readers have ended. So if a wide join takes one of fewer items than
# this, a task takes that item at once, and the rest of the output is freed.
MIN_EXCHANGED_ITEM_COUNT = 4
# An output with more items is split only if tasks take at least a quarter of them.
_MIN_ITEM_COUNT_LIMIT = 4096

_has_position = operator.attrgetter("has_position")
_get_key_id = operator.attrgetter("key_id")


@dataclasses.dataclass(slots=True)
class ItemEdges:
    """Rewrites a graph in which each item is a task. Its lists have one item for each of those."""

    nodes: Sequence[Node[Any]]
    input_indices: Sequence[list[int]]
    output_indices: Collection[int]
    kept_indices: list[int] = dataclasses.field(init=False)  # The tasks that remain.
    _item_indices: list[int] = dataclasses.field(init=False)
    _key_ids: list[int] = dataclasses.field(init=False)
    _modes: list[int] = dataclasses.field(init=False)  # How the readers of each task select it.
    _sources: list[int] = dataclasses.field(init=False)  # The new index of the task to read.
    _container_indices: list[int] = dataclasses.field(init=False)  # By item of `_item_indices`.
    _reader_counts: collections.Counter[int] = dataclasses.field(init=False)
    _item_counts: collections.Counter[int] = dataclasses.field(init=False)  # By container.

    def __post_init__(self) -> None:
        nodes, rows = self.nodes, self.input_indices
        key_ids = list(map(_get_key_id, nodes))
        self._item_indices = [index for index, item in enumerate(key_ids) if item is not None]
        self._container_indices = [rows[index][0] for index in self._item_indices]
        self._item_counts = collections.Counter(self._container_indices)
        self._reader_counts = collections.Counter(itertools.chain.from_iterable(rows))
        self._modes = modes = [WHOLE] * len(nodes)
        for index in self._item_indices:
            if nodes[index].container is not None:
                modes[index] = ITEM
        self._keep_item_tasks()
        self.kept_indices = list(itertools.compress(itertools.count(), map(operator.not_, modes)))
        self._sources = sources = [0] * len(nodes)
        for new_index, index in enumerate(self.kept_indices):
            sources[index], key_ids[index] = new_index, 0
        for index, container_index in zip(self._item_indices, self._container_indices, strict=True):
            if modes[index]:
                sources[index] = sources[container_index]
        self._key_ids = key_ids

    def _keep_item_tasks(self) -> None:
        """An item stays a task if it is a result or a broadcast, or if its own items are taken."""
        modes, item_counts = self._modes, self._item_counts
        for index, count in self._reader_counts.items():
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
                max(_MIN_ITEM_COUNT_LIMIT, 4 << (count - 1).bit_length()),
                count == self._reader_counts[index] and index not in self.output_indices,
            )
            for index, count in self._item_counts.items()
        }

    def list_seed_positions(self) -> list[int]:
        """Return the position of each task that remains."""
        positions = list(itertools.accumulate(map(_has_position, self.nodes), initial=0))
        return list(map(positions.__getitem__, self.kept_indices))

    def list_item_nodes(self) -> list[Node[Any]]:
        return list(map(self.nodes.__getitem__, self._item_indices))

    def list_selecting_nodes(self) -> list[Node[Any]]:
        """Return the tasks that take an item in place of a task of its own."""
        get_mode, rows = self._modes.__getitem__, self.input_indices
        return [self.nodes[x] for x in self.kept_indices if any(map(get_mode, rows[x]))]
