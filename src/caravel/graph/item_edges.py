"""Replaces the tasks of `node[key]` by edges that name the item. See journal/item-edges.md."""

import collections
import dataclasses
import itertools
import operator
import pickle
from array import array
from collections.abc import Callable, Collection, Iterable, Mapping, Sequence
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
    """Rewrites a graph in which each item is a task. Its lists have one item for each of those.

    `implicit_items` has, by a reader's index, the items that only it reads. They count as tasks
    that directly precede it, but the lists omit them, and its row has their containers.
    """

    nodes: Sequence[Node[Any]]
    input_indices: Sequence[list[int]]
    output_indices: Collection[int]
    implicit_items: Mapping[int, list[Node[Any]]]
    kept_indices: list[int] = dataclasses.field(init=False)  # The tasks that remain.
    _key_ids: list[int] = dataclasses.field(init=False)
    _modes: list[int] = dataclasses.field(init=False)  # How the readers of each task select it.
    _sources: list[int] = dataclasses.field(init=False)  # The new index of the task to read.
    _items: dict[int, list[Node[Any]]] = dataclasses.field(init=False)  # By container.
    _reader_counts: "array[int]" = dataclasses.field(init=False)  # Without a task's own items.
    _ranks: "array[int]" = dataclasses.field(init=False)  # The indices with the implicit items.
    # The last wide row, its distinct new inputs, and the position of each item among those.
    _last_row: tuple[list[int], list[int], list[int]] = ([], [], [])

    def __post_init__(self) -> None:
        nodes, rows = self.nodes, self.input_indices
        key_ids = self._key_ids = list(map(_get_key_id, nodes))
        items = self._items = collections.defaultdict(list)
        sources = array("I", range(len(nodes)))  # A list would have an int object for each item.
        reader_counts = self._reader_counts = array("I", [0]) * len(nodes)
        for index, row in enumerate(rows):
            if key_ids[index] is not None:
                sources[index] = row[0]
                items[row[0]].append(nodes[index])
            elif index in self.implicit_items:
                item_lists = map(items.__getitem__, row)
                collections.deque(map(list.append, item_lists, self.implicit_items[index]), 0)
            else:
                for input_index in row:
                    reader_counts[input_index] += 1
        self._ranks = self._count_earlier_nodes(itertools.repeat(1, len(nodes)), len)
        self._modes = [ITEM if type(node) is ItemNode else WHOLE for node in nodes]
        self._keep_item_tasks()
        is_kept = map(operator.not_, self._modes)
        self.kept_indices = list(itertools.compress(itertools.count(), is_kept))
        for index in self.kept_indices:
            sources[index], key_ids[index] = index, 0
        new_indices = dict(zip(self.kept_indices, itertools.count()))
        self._sources = list(map(new_indices.__getitem__, sources))

    def _count_earlier_nodes(
        self, counts: Iterable[int], count_items: Callable[[list[Node[Any]]], int]
    ) -> "array[int]":
        """Return by index the sum of the earlier `counts`, with those of the implicit items."""
        steps = array("I", itertools.chain([0], counts))
        for index, items in self.implicit_items.items():
            steps[index] += count_items(items)
        return array("I", itertools.accumulate(steps))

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

    def keeps_implicit_items(self) -> bool:
        """Return whether an implicit item would stay a task. It then needs entries in the lists."""
        indices = {x for x, items in self._items.items() if len(items) < MIN_EXCHANGED_ITEM_COUNT}
        rows = map(self.input_indices.__getitem__, self.implicit_items)
        return bool(indices) and not all(map(indices.isdisjoint, rows))

    def rewrite_task(self, index: int, arguments: bytes) -> tuple[list[int], bytes]:
        """Return the new inputs and arguments of a task that remains."""
        row, node = self.input_indices[index], self.nodes[index]
        if items := self.implicit_items.get(index):
            modes, key_ids = [ITEM] * len(row), list(map(_get_key_id, items))
            offsets: Sequence[int] = range(len(row), 0, -1)
            items_by_key = dict(zip(key_ids, items, strict=True))
        elif node.key_id is not None:
            selections = Selections([0], [CONTAINER], [node.key_id])
            arguments = item_selections.encode_arguments(selections, b"", [0], arguments)
            return [self._sources[row[0]]], arguments
        elif any(modes := list(map(self._modes.__getitem__, row))):
            key_ids = list(map(self._key_ids.__getitem__, row))
            offsets = list(map(self._ranks[index].__sub__, map(self._ranks.__getitem__, row)))
            pairs = zip(key_ids, map(self.nodes.__getitem__, row), strict=True)
            items_by_key = dict(itertools.compress(pairs, modes))
        else:
            return list(map(self._sources.__getitem__, row)), arguments
        if row is not self._last_row[0]:
            sources = list(map(self._sources.__getitem__, row))
            positions = dict(zip(dict.fromkeys(sources), itertools.count()))
            self._last_row = row, list(positions), list(map(positions.__getitem__, sources))
        _, inputs, input_positions = self._last_row
        keys = {key_id: item.arguments[1] for key_id, item in items_by_key.items()}
        keys = {key_id: key for key_id, key in keys.items() if type(key) is not int}
        key_data = pickle.dumps(keys, PICKLE_PROTOCOL) if keys else b""
        selections = Selections(input_positions, modes, key_ids)
        return inputs, item_selections.encode_arguments(selections, key_data, offsets, arguments)

    def describe_readers(self) -> dict[Node[Any], ItemReaders]:
        """Return an entry for each task of which an item is taken."""
        return {
            self.nodes[index]: ItemReaders(
                1 << (count - 1).bit_length(),
                not self._reader_counts[index] and index not in self.output_indices,
            )
            for index, count in zip(self._items, map(len, self._items.values()), strict=True)
        }

    def list_seed_positions(self) -> list[int]:
        """Return the position of each task that remains."""
        positions = self._count_earlier_nodes(
            map(_has_position, self.nodes), lambda items: sum(map(_has_position, items))
        )
        return list(map(positions.__getitem__, self.kept_indices))

    def group_item_nodes(self) -> dict[Node[Any], list[Node[Any]]]:
        return {self.nodes[index]: items for index, items in self._items.items()}

    def list_selecting_nodes(self) -> list[Node[Any]]:
        """Return the tasks that take an item in place of a task of its own."""
        get_mode, rows = self._modes.__getitem__, self.input_indices
        return [
            self.nodes[index]
            for index in self.kept_indices
            if index in self.implicit_items or any(map(get_mode, rows[index]))
        ]
