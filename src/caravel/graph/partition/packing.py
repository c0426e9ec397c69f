"""Merges narrow groups that start at one depth and read the same broadcasts, or nothing."""

from collections.abc import Iterator, Sequence

from caravel.graph.partition.task_groups import Rows, TaskGroups
from caravel.protocol.limits import MAX_GROUP_WIDTH, MAX_NARROW_DEGREE

_MAX_SIBLING_COUNT = 64  # The readers of one broadcast that a group considers.
_TASKS_PER_BROADCAST = 3
_MAX_PACKED_WIDTH = 8 * MAX_GROUP_WIDTH


class GroupPacker:
    def __init__(
        self, groups: TaskGroups, input_indices: Rows, successor_indices: Rows, depths: list[int]
    ) -> None:
        self._groups = groups
        self._successor_indices = successor_indices
        self._depths = depths
        self._cursors: dict[int, int] = {}  # By broadcast: its earlier readers are packed.
        self._broadcasts: dict[int, set[int]] = {}  # By root.
        last_readers: Sequence[int] = ()  # The inputs of an exchange have equal readers.
        narrow_readers: list[int] = []
        for index, readers in enumerate(successor_indices):
            if len(readers) > MAX_NARROW_DEGREE:
                if readers != last_readers:
                    last_readers = readers
                    narrow_readers = [
                        x for x in readers if len(input_indices[x]) <= MAX_NARROW_DEGREE
                    ]
                for reader in narrow_readers:
                    self._broadcasts.setdefault(groups.find_root(reader), set()).add(index)
        self._start_depths: dict[int, int] = {}  # By the root of each narrow, unpacked group.

    def pack_groups(self, order: Sequence[int]) -> None:
        groups, first_indices = self._groups, dict[int, int]()
        for task_index in order:
            first_indices.setdefault(groups.find_root(task_index), task_index)
        for root, task_index in first_indices.items():
            if groups.get_peak_width(root) < MAX_GROUP_WIDTH:
                self._start_depths[root] = self._depths[task_index]
        source_root = None
        for root in list(self._start_depths):
            if (depth := self._start_depths.pop(root, None)) is None:
                continue
            if depth:
                self._grow_group(root, depth)
            elif source_root is not None and groups.can_merge([source_root, root], MAX_GROUP_WIDTH):
                source_root = groups.merge_groups([source_root, root])
            else:
                source_root = root

    def _grow_group(self, root: int, depth: int) -> None:
        """Add the siblings that need no new input, and then the input that serves the most."""
        groups, broadcasts = self._groups, set[int]()
        new_inputs = self._broadcasts.get(root, set())
        # Candidates, by the broadcasts that they read and the group does not.
        siblings: dict[frozenset[int], dict[int, None]] = {}
        while new_inputs:
            broadcasts |= new_inputs
            earlier_siblings, siblings = siblings, {}
            for missing_inputs, roots in earlier_siblings.items():
                siblings.setdefault(missing_inputs - new_inputs, {}).update(roots)
            for broadcast in new_inputs:
                for sibling in self._list_unpacked_readers(broadcast, depth):
                    missing_inputs = frozenset(self._broadcasts[sibling] - broadcasts)
                    siblings.setdefault(missing_inputs, {})[sibling] = None
            for sibling in siblings.pop(frozenset(), ()):
                max_width = MAX_GROUP_WIDTH
                if groups.count_depths(root) == 1:
                    # Its link limits a group of single tasks with many inputs, so it runs in waves.
                    max_width = max(max_width, _TASKS_PER_BROADCAST * len(broadcasts))
                if not groups.can_merge([root, sibling], min(max_width, _MAX_PACKED_WIDTH)):
                    return
                del self._start_depths[sibling]
                root = groups.merge_groups([root, sibling])
            best_inputs = min(
                siblings, key=lambda key: (len(key), -len(siblings[key])), default=frozenset()
            )
            is_shared = len(best_inputs) == 1 and len(siblings[best_inputs]) > 1
            new_inputs = set(best_inputs) if is_shared or len(broadcasts) < 3 else set()

    def _list_unpacked_readers(self, broadcast: int, depth: int) -> Iterator[int]:
        readers, find_root = self._successor_indices[broadcast], self._groups.find_root
        cursor = self._cursors.get(broadcast, 0)
        while cursor < len(readers) and find_root(readers[cursor]) not in self._start_depths:
            cursor += 1
        self._cursors[broadcast] = cursor
        for root in map(find_root, readers[cursor : cursor + _MAX_SIBLING_COUNT]):
            if self._start_depths.get(root) == depth and root in self._broadcasts:
                yield root
