"""Writes into a task's output which of its objects and functions are those of the task's state."""

import enum
import itertools
import types
from typing import Any

from caravel.serialization.modules.locations import (
    USER_KINDS,
    get_module_kind,
    get_namespace,
    get_registered_name,
)
from caravel.serialization.pickling.content_digests import (
    MAX_OUTPUT_DIGEST_COST,
    ContentDigester,
    compute_function_digest,
)
from caravel.serialization.pickling.function_values import GlobalsLink
from caravel.serialization.pickling.mutability import is_mutable
from caravel.serialization.pickling.reducers import get_global_name
from caravel.serialization.task_state.constants import ConstantTable, fill_constant, load_constant
from caravel.serialization.task_state.live_state import get_active_state
from caravel.serialization.task_state.snapshot import StateSnapshot, get_instance_dict
from caravel.serialization.task_state.state_reducers import collect_attributes


class _MutableObjectSearch(StateSnapshot):
    """Its `mutable_ids` omit the objects of which a copy is as good as the original."""

    def _add_object(self, value: Any) -> list[Any]:
        if is_mutable(value):
            return super()._add_object(value)
        is_function = type(value) is types.FunctionType
        is_definition = is_function and (get_global_name(value) or not value.__closure__)
        if is_definition or issubclass(type(value), enum.Enum):
            return []
        referents = super()._add_object(value)
        self.mutable_ids.discard(id(value))
        if (attributes := get_instance_dict(value)) is None:
            return referents
        return [*attributes.values(), *(item for item in referents if item is not attributes)]


class OutputLinker:
    def __init__(self, table: ConstantTable) -> None:
        self.is_state_unchanged: bool | None = None  # Set once the output depends on it.
        self.is_enabled = True
        self._table = table
        self._linked_constants: dict[int, object] = {}
        self._linked_functions: dict[int, list[object]] = {}  # By `id`, the globals of each.
        self._digester = ContentDigester(table.find_name, MAX_OUTPUT_DIGEST_COST)

    def _check_state(self) -> bool:
        if self.is_state_unchanged is None:
            self.is_state_unchanged = self._table.is_state_unchanged()
        return self.is_state_unchanged

    def splits_shared_objects(self, output: object) -> bool:
        """Return whether `output` also holds an object that a reader replaces through a link."""
        roots = [
            *self._linked_constants.values(),
            *itertools.chain(*self._linked_functions.values()),
        ]
        if not (self.is_enabled and roots):
            return False
        if self._digester.remaining_cost < 0:
            return True  # Only some of its constants have links.
        if id(output) in self._linked_constants:
            return False
        outer_ids = _MutableObjectSearch([output], skipped_ids=self._linked_constants).mutable_ids
        outer_ids -= self._linked_functions.keys()
        return bool(outer_ids) and not outer_ids.isdisjoint(_MutableObjectSearch(roots).mutable_ids)

    def reduce_constant(self, value: object) -> Any:
        """Tasks that have changed their copies of one constant return distinct objects."""
        if not self.is_enabled or (name := self._table.find_name(value)) is None:
            return NotImplemented
        if (digest := self._digester.compute_digest(value)) is None:
            return NotImplemented
        loaded_digest = self._table.find_loaded_digest(value)
        is_unchanged = self._check_state() if loaded_digest is None else loaded_digest == digest
        if self._digester.has_functions and not is_unchanged:
            return NotImplemented  # The task may have changed their globals.
        self._linked_constants[id(value)] = value
        arguments = name, digest, is_unchanged, type(value)
        return load_constant, arguments, collect_attributes(value), None, None, fill_constant

    def link_function(
        self, function: types.FunctionType, global_names: tuple[str, ...]
    ) -> GlobalsLink | None:
        module_name = get_registered_name(function.__globals__) or ""
        is_global = get_global_name(function) == (module_name, function.__name__)
        if get_module_kind(module_name) not in USER_KINDS or not (is_global or global_names):
            return None
        # The globals of a returned graph's task may have changes that its outer readers lack.
        if not self.is_enabled or get_active_state().is_captured_in_task or not self._check_state():
            return None
        values = map(function.__globals__.__getitem__, global_names)
        self._linked_functions[id(function)] = [
            x for x in values if x is not function and not get_namespace(x)
        ]
        digest = compute_function_digest(function) if is_global else None
        return module_name, global_names, function.__name__, digest
