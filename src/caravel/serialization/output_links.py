"""Writes into a task's output which of its objects and functions are those of the task's state."""

import types
from typing import Any

from caravel.serialization.content_digests import ContentDigester, compute_function_digest
from caravel.serialization.function_values import GlobalsLink
from caravel.serialization.modules.locations import USER_KINDS, get_module_kind, get_registered_name
from caravel.serialization.reducers import get_global_name
from caravel.serialization.task_state.constants import ConstantTable, fill_constant, load_constant
from caravel.serialization.task_state.state_reducers import collect_attributes


class OutputLinker:
    def __init__(self, table: ConstantTable) -> None:
        self.is_state_unchanged: bool | None = None  # Set once the output depends on it.
        self._table = table
        self._digester = ContentDigester(table.find_name)

    def _check_state(self) -> bool:
        if self.is_state_unchanged is None:
            self.is_state_unchanged = self._table.is_state_unchanged()
        return self.is_state_unchanged

    def reduce_constant(self, value: object) -> Any:
        """Tasks that have changed their copies of one constant return distinct objects."""
        if (name := self._table.find_name(value)) is None:
            return NotImplemented
        if (digest := self._digester.compute_digest(value)) is None:
            return NotImplemented
        loaded_digest = self._table.find_loaded_digest(value)
        is_unchanged = self._check_state() if loaded_digest is None else loaded_digest == digest
        arguments = name, digest, is_unchanged, type(value)
        return load_constant, arguments, collect_attributes(value), None, None, fill_constant

    def link_function(
        self, function: types.FunctionType, global_names: tuple[str, ...]
    ) -> GlobalsLink | None:
        module_name = get_registered_name(function.__globals__) or ""
        is_global = get_global_name(function) == (module_name, function.__name__)
        if get_module_kind(module_name) not in USER_KINDS or not (is_global or global_names):
            return None
        if not self._check_state():
            return None
        digest = compute_function_digest(function) if is_global else None
        return module_name, global_names, function.__name__, digest
