"""Makes cached results refer to the newest load of a function, in place of a discarded one."""

import collections
import contextlib
import functools
import gc
import operator
import types
from typing import Any

from caravel.serialization.pickling.canonical import SCALAR_TYPES
from caravel.serialization.task_state.buffers import find_memory_owner, is_array
from caravel.serialization.task_state.data_snapshot import DataSnapshot
from caravel.serialization.task_state.global_paths import GlobalPaths, ObjectPath, follow_path
from caravel.serialization.task_state.live_state import ABSENT, LiveState
from caravel.serialization.task_state.native_state import PickleMonitor
from caravel.serialization.task_state.snapshot import get_instance_dict, list_slots, read_slot

_MAX_RESCANNED_OBJECT_COUNT = 4096
_CONTAINER_TYPES = dict, list, collections.OrderedDict, collections.defaultdict, collections.deque
_SKIPPED_TYPES = type, types.ModuleType, types.FrameType


class MissingSuccessorError(Exception):
    """A result holds a changed object of the discarded load that cannot be replaced."""


class LoadedObjects:
    """The mutable objects of one load. Construct it before a task can move them."""

    def __init__(self, state: LiveState, mutable_ids: set[int], records_parts: bool) -> None:
        """Without `records_parts`, only the values of globals and attributes have paths."""
        self.mutable_ids, self.records_parts = mutable_ids, records_parts
        roots: dict[ObjectPath, object] = {
            (id(owner), name): value for owner, name, value in state.assignments
        }
        self.roots = roots | {(None, index): item for index, item in enumerate(state.instances)}
        self.paths = GlobalPaths(self.roots, [mutable_ids]).collect_paths(records_parts)
        # A task may drop an object, and another one must not get its `id`.
        self.objects = [self.resolve_path(path) for path in self.paths.values()]
        self.arrays: dict[int, list[object]] = {}  # By the `id` of their memory's owner.
        for array in filter(is_array, self.objects):
            self.arrays.setdefault(id(find_memory_owner(array)), []).append(array)

    def resolve_path(self, path: ObjectPath) -> object:
        with contextlib.suppress(LookupError, TypeError):
            return follow_path(self.roots[path[:2]], path[2:])
        return ABSENT


class Successors:
    def __init__(self, old_load: LoadedObjects, new_load: LoadedObjects) -> None:
        self.discarded_ids = old_load.mutable_ids - new_load.mutable_ids
        self._old_load, self._new_load = old_load, new_load
        self._checked_ids: set[int] = set()

    def get_successor(self, value: object) -> object:
        """Return `value` itself if no path leads to it."""
        if (path := self._old_load.paths.get(id(value))) is None and self._old_load.records_parts:
            return value
        if path is None or type(successor := self._new_load.resolve_path(path)) is not type(value):
            raise MissingSuccessorError
        return successor

    def check_unchanged(self, value: object) -> None:
        """A result that keeps `value` must not show the changes of an earlier task."""
        if id(value) not in self._checked_ids and type(value) is not types.FunctionType:
            _check_equal([value], [self.get_successor(value)])
            self._checked_ids.add(id(value))

    def check_view(self, view: object) -> None:
        for array in self._old_load.arrays.get(id(find_memory_owner(view)), ()):
            if id(array) in self.discarded_ids:
                self.check_unchanged(array)


def _check_equal(old_values: list[object], new_values: list[object]) -> None:
    if len(old_values) != len(new_values) or any(
        old is not new
        and PickleMonitor(old).compute_fingerprint() != PickleMonitor(new).compute_fingerprint()
        for old, new in zip(old_values, new_values, strict=True)
    ):
        raise MissingSuccessorError


class AliasReplacer:
    """Searches all of a new result once. Later searches cover only its outer objects."""

    def __init__(self) -> None:
        self._holders: dict[int, object] = {}  # By `id`, the containers that had an alias.
        self._results: dict[int, object] = {}  # By `id`, those of the last search.

    def has_holders(self) -> bool:
        return bool(self._holders)

    def replace_aliases(
        self, results: list[object], successors: Successors, has_misses: bool
    ) -> list[object]:
        """Change the containers in `results`, and return an equivalent of that list."""
        search = _Search(successors, has_misses)
        for holder in self._holders.values():
            search.replace_items(holder)
        new_results = list(map(search.replace_value, results))
        search.visit_objects([item for item in new_results if id(item) not in self._results], None)
        search.visit_objects(new_results, _MAX_RESCANNED_OBJECT_COUNT)
        self._holders = search.holders
        self._results = {id(item): item for item in new_results}
        return new_results


class _Search:
    def __init__(self, successors: Successors, has_misses: bool) -> None:
        self._has_misses = has_misses  # Whether the cached function ran in the discarded load.
        self.holders: dict[int, object] = {}
        self._successors = successors
        self._discarded_ids = successors.discarded_ids
        self._tuples: dict[int, tuple[object, object]] = {}  # By `id`, a tuple and its equivalent.
        self._visited_ids: set[int] = set()

    def replace_value(self, value: Any) -> Any:
        if type(value) is types.MethodType:
            parts = self.replace_value(value.__func__), self.replace_value(value.__self__)
            is_same = parts[0] is value.__func__ and parts[1] is value.__self__
            return value if is_same else types.MethodType(*parts)
        if id(value) in self._discarded_ids:
            successor = self._successors.get_successor(value)
            if (
                self._has_misses
                and successor is not value
                and id(successor) not in self._visited_ids
            ):
                # The function may have changed a library's object, such as a model that it fitted.
                _check_equal(*(DataSnapshot([item]).library_objects for item in (value, successor)))
            self._visited_ids.add(id(successor))
            return successor
        cls: Any = type(value)
        if cls is frozenset:
            return self._replace_frozen_set(value)
        if cls is not tuple and not (issubclass(cls, tuple) and hasattr(cls, "_make")):
            return value
        if id(value) not in self._tuples:
            old_items = list(tuple.__iter__(value))
            items = list(map(self.replace_value, old_items))
            is_changed = any(old is not new for old, new in zip(old_items, items, strict=True))
            is_replaced = is_changed and not get_instance_dict(value)
            self._tuples[id(value)] = value, tuple.__new__(cls, items) if is_replaced else value
        return self._tuples[id(value)][1]

    def _replace_frozen_set(self, value: frozenset[object]) -> object:
        if id(value) not in self._tuples:
            items = self._replace_members(value)
            self._tuples[id(value)] = value, value if items is None else frozenset(items)
        return self._tuples[id(value)][1]

    def _replace_members(self, members: Any) -> list[object] | None:
        """Return None if no item of the set `members` has a successor."""
        if _are_scalars(old_items := list(members)):
            return None
        items = list(map(self.replace_value, old_items))
        return items if any(map(operator.is_not, old_items, items)) else None

    def _replace_fields(self, holder: Any) -> None:
        """Cover the references that are neither in a dict nor in a list."""
        cls: type = type(holder)
        if cls is set and (items := self._replace_members(holder)) is not None:
            holder.clear()
            holder.update(items)
            self.holders[id(holder)] = holder
        elif cls is functools.partial:
            function, args = self.replace_value(holder.func), self.replace_value(holder.args)
            if function is not holder.func or args is not holder.args:
                holder.__setstate__((function, args, holder.keywords, vars(holder)))
                self.holders[id(holder)] = holder
        for slot in list_slots(cls):
            if (new_item := self.replace_value(item := read_slot(slot, holder))) is not item:
                slot.__set__(holder, new_item)
                self.holders[id(holder)] = holder

    def replace_items(self, holder: Any) -> None:
        cls: type = type(holder)
        if cls not in _CONTAINER_TYPES:
            self._replace_fields(holder)
        if cls is types.CellType:
            for item in gc.get_referents(holder):
                if (new_item := self.replace_value(item)) is not item:
                    holder.cell_contents, self.holders[id(holder)] = new_item, holder
            return
        container: Any = holder if cls in _CONTAINER_TYPES else get_instance_dict(holder) or {}
        if type(container) in (list, collections.deque):
            keys, items = range(len(container)), list(container)
        else:
            keys, items = list(container), list(container.values())  # type: ignore[assignment]
        for key, item in () if _are_scalars(items) else zip(keys, items, strict=False):
            if (new_item := self.replace_value(item)) is not item:
                container[key], self.holders[id(holder)] = new_item, holder

    def visit_objects(self, roots: list[object], max_count: int | None) -> None:
        """With `max_count`, stop after so many objects, and skip a container of more."""
        pending, count = collections.deque[Any](roots), 0
        while pending and (max_count is None or (count := count + 1) <= max_count):
            cls: type = type(value := pending.popleft())
            if id(value) in self._discarded_ids:
                self._successors.check_unchanged(value)
                continue
            if cls in SCALAR_TYPES or id(value) in self._visited_ids:
                continue
            self._visited_ids.add(id(value))
            if is_array(value):
                self._successors.check_view(value)
            if cls is types.FunctionType:
                pending += value.__closure__ or ()
            elif not issubclass(cls, _SKIPPED_TYPES) and not (
                max_count and cls in (dict, list, set) and len(value) > max_count
            ):
                self.replace_items(value)
                pending += () if _are_scalars(items := gc.get_referents(value)) else items


def _are_scalars(items: list[object]) -> bool:
    return SCALAR_TYPES.issuperset(map(type, items))
