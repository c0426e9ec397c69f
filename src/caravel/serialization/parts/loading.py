"""Loads the items that a task takes of its inputs, as a task for each `node[key]` would."""

import collections
import functools
import operator
import pickle
from collections.abc import Callable, Mapping
from typing import Any

from caravel.protocol import item_selections
from caravel.protocol.item_selections import CONTAINER, SHARED_ITEM, WHOLE, Selections
from caravel.protocol.output_parts import find_part, has_parts
from caravel.protocol.plan import RANDOM_SEEDS_SIZE, build_task_seed
from caravel.serialization.outputs import serialize_output
from caravel.serialization.randomness.generators import call_task_function, generator_tracker
from caravel.serialization.randomness.random_seeds import task_seeder
from caravel.serialization.shared_state import isolate_shared_state
from caravel.serialization.values import deserialize_value

_BUILTIN_CONTAINER_TYPES = frozenset({list, tuple, dict})
_ATOMIC_TYPES = frozenset({type(None), bool, int, str})
_POSITION_MODULUS = 1 << 32


class _SelectedItem:
    """Stands for the container of a `getitem` task, which has read only this item."""

    def __init__(self, item: object) -> None:
        self._item = item

    def __getitem__(self, key: object) -> object:
        return self._item


class ItemLoader:
    """Loads the selections of one task. It may reseed the global generators."""

    def __init__(self, arguments: bytes, selections: Selections, random_seed: bytes) -> None:
        self.drawn_mask = 0  # See `TaskOutput`. It covers the `__getitem__` methods.
        self.failed_keys: list[object] = []  # After an exception, the key that caused it, if any.
        self.partless_indices: list[int] = []  # The selections that it took from whole values.
        self._record = item_selections.decode_arguments(arguments)
        self._selections = selections
        self._random_seed = random_seed
        self._views: dict[int, memoryview] = {}  # By input position.
        self._aliased_parts: set[tuple[int, int]] = set()

    def load_selections(
        self,
        whole_values: Mapping[int, object],
        parts: Mapping[int, memoryview],
        read_input: Callable[[int], memoryview],
        is_shared: Callable[[int], bool],
    ) -> list[object]:
        """Return the value of each selection. `parts` has some of them, by index.

        The other parameters take an input's position. `whole_values` has those read as `WHOLE`.
        """
        positions, modes, key_ids = self._selections
        use_counts = collections.Counter(positions) if len(parts) < len(positions) else {}
        values: list[object] = []
        for index, mode in enumerate(modes):
            if mode == WHOLE:
                values.append(whole_values[positions[index]])
                continue
            if (part := parts.get(index)) is None:
                position = positions[index]
                if position not in self._views:
                    self._views[position] = read_input(position)
                part = self._find_part(position, key_ids[index], position in whole_values)
                if part is None:
                    has_other_readers = is_shared(position) or use_counts[position] > 1
                    self.partless_indices.append(index)
                    values.append(self._load_from_container(index, has_other_readers))
                    continue
            value = deserialize_value(part, mode == SHARED_ITEM)
            values.append(_SelectedItem(value) if mode == CONTAINER else value)
        self._views.clear()
        return values

    def _find_part(self, position: int, key_id: int, is_loaded: bool) -> memoryview | None:
        view = self._views[position]
        if not has_parts(view):
            return None
        part: Any = find_part(view, key_id)
        if part is None:
            return None
        # Two selections are two objects, and a read-only view forces a copy.
        may_be_aliased = is_loaded or key_id < 0 or (position, key_id) in self._aliased_parts
        self._aliased_parts.add((position, key_id))
        return part.toreadonly() if may_be_aliased else part  # type: ignore[no-any-return]

    def _load_from_container(self, index: int, is_container_shared: bool) -> object:
        view, mode = (
            self._views[self._selections.input_positions[index]],
            self._selections.modes[index],
        )
        if mode == CONTAINER:
            return deserialize_value(view, is_container_shared)
        earlier_generators = generator_tracker.take_generators()
        with isolate_shared_state():
            item = self._take_item(deserialize_value(view, is_container_shared), index)
            # The copy shares nothing with the container, and has the marks of shared generators.
            is_atomic = type(item) in _ATOMIC_TYPES
            data = None if is_atomic else bytearray().join(serialize_output(item).segments)
        generator_tracker.loaded_generators.extend(earlier_generators)
        return item if data is None else deserialize_value(memoryview(data), mode == SHARED_ITEM)

    def get_key(self, index: int) -> object:
        key_id = self._selections.key_ids[index]
        return self._keys.get(key_id, key_id)

    def _take_item(self, container: object, index: int) -> object:
        key = self.get_key(index)
        if may_draw := type(container) not in _BUILTIN_CONTAINER_TYPES:
            task_seeder.seed_generators(self._build_seed(index))
        self.failed_keys = [key]
        item = call_task_function(operator.getitem, (container, key), {})
        self.failed_keys = []
        if may_draw:
            self.drawn_mask |= task_seeder.find_drawn_mask()
        return item

    @functools.cached_property
    def _keys(self) -> dict[int, object]:
        return pickle.loads(self._record.keys) if self._record.keys else {}

    @functools.cached_property
    def _seed_offsets(self) -> list[int]:
        return item_selections.unpack_integers(self._record.seed_offsets)

    def _build_seed(self, index: int) -> bytes:
        position = int.from_bytes(self._random_seed[RANDOM_SEEDS_SIZE:], "little")
        position = (position - self._seed_offsets[index]) % _POSITION_MODULUS
        return build_task_seed(self._random_seed[:RANDOM_SEEDS_SIZE], position)
