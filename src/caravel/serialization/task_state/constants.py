"""Keeps the identity of an instance, such as `WATER = LandCover("water")`, that a task returns.

`bind` names the instances in a function's state, and one object has one name in a task and its
descendants. An output has the name, a digest and the content. A reader takes its own object of that
name if the digest is equal. Stored pickles call some functions of this module by name.
"""

import types
import weakref
from collections.abc import Callable, Mapping
from typing import Any

from caravel.serialization.finalization.finalizers import guard_copy
from caravel.serialization.pickling.content_digests import ContentDigester, compute_function_digest
from caravel.serialization.pickling.instances import set_raw_attributes
from caravel.serialization.task_state.live_state import find_constant_table, get_active_state

# By the digest of a graph's functions, a name in that graph, and `id`.
_live_constants: dict[tuple[bytes, str], weakref.WeakValueDictionary[int, object]] = {}


class ConstantTable:
    """The constants of one task, or of the outputs that a client loads together."""

    def __init__(
        self, constants: Mapping[str, object], is_state_unchanged: Callable[[], bool] = bool
    ) -> None:
        """`constants` has each unambiguous name, with this reader's own object or None."""
        self.constants = constants
        self.is_state_unchanged = is_state_unchanged
        self._names: dict[int, str] | None = None
        self._digester: ContentDigester | None = None  # Valid until the function is called.
        # They are weak, since a copy may map the memory of an input.
        self._copies: dict[tuple[str, bytes], Callable[[], object]] = {}
        self._copy_keys: dict[int, tuple[Callable[[], object], str, bytes]] = {}
        self._empty_ids: set[int] = set()

    def find_name(self, value: object) -> str | None:
        if self._names is None:
            self._names = {
                id(item): name for name, item in self.constants.items() if item is not None
            }
        key = self._copy_keys.get(id(value))
        return key[1] if key and key[0]() is value else self._names.get(id(value))

    def has_copies(self) -> bool:
        """Return whether a loaded value holds a copy that the reader's other values may share."""
        return bool(self._copies)

    def find_loaded_digest(self, value: object) -> bytes | None:
        """Return None unless `value` is this reader's copy of a constant that it lacks."""
        key = self._copy_keys.get(id(value))
        return key[2] if key and key[0]() is value else None

    def load_constant(self, name: str, digest: bytes, is_unchanged: bool, cls: type) -> object:
        if type(value := self.constants.get(name)) is cls:
            self._digester = self._digester or ContentDigester(self.find_name)
            if self._digester.compute_digest(value) == digest:
                return value
        is_shared = is_unchanged and name in self.constants
        reference = self._copies.get((name, digest)) if is_shared else None
        if reference is not None and type(value := reference()) is cls:
            return value
        value = guard_copy(object.__new__(cls))
        self._empty_ids.add(id(value))
        if is_shared:
            reference = weakref.ref(value) if cls.__weakrefoffset__ else lambda: value
            self._copies[name, digest] = reference
            self._copy_keys[id(value)] = reference, name, digest
        return value

    def has_digest(self, function: types.FunctionType, digest: bytes) -> bool:
        return compute_function_digest(function) == digest

    def fill_constant(self, value: object, attributes: dict[str, Any]) -> None:
        if id(value) in self._empty_ids:
            self._empty_ids.remove(id(value))
            set_raw_attributes(value, attributes)


def load_constant(name: str, digest: bytes, is_unchanged: bool, cls: type) -> object:
    table = find_constant_table()
    if table:
        return table.load_constant(name, digest, is_unchanged, cls)
    return guard_copy(object.__new__(cls))


def fill_constant(value: object, attributes: dict[str, Any]) -> None:
    table = find_constant_table()
    (table.fill_constant if table else set_raw_attributes)(value, attributes)


def mark_task_capture() -> None:
    get_active_state().is_captured_in_task = True


def set_constants(constants: dict[str, object]) -> None:
    get_active_state().constants = constants


def register_constants(graph_key: bytes, constants: dict[str, object]) -> None:
    """Let this client read those objects themselves from a graph's result, while they exist."""
    for name, value in constants.items():
        if type(value).__weakrefoffset__:
            objects = _live_constants.setdefault((graph_key, name), weakref.WeakValueDictionary())
            if id(value) not in objects:
                objects[id(value)] = value
                weakref.finalize(value, _remove_unused_key, (graph_key, name)).atexit = False


def _remove_unused_key(key: tuple[bytes, str]) -> None:
    if not list(_live_constants.get(key, {}).values()):
        _live_constants.pop(key, None)


def create_client_table(graph_key: bytes, names: list[str]) -> ConstantTable:
    """A name that equal graphs have given to several objects selects none of them."""
    constants = {}
    for name in names:
        objects = list(_live_constants.get((graph_key, name), {}).values())
        constants[name] = objects[0] if len(objects) == 1 else None
    return ConstantTable(constants)
