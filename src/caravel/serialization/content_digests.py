"""Digests of the user's objects that are equal in a client and in its executors."""

import types
from collections.abc import Callable
from typing import Any

import xxhash

from caravel.serialization.canonical import ValuePickler
from caravel.serialization.modules.locations import ModuleKind, get_module_kind
from caravel.serialization.task_state.state_reducers import collect_attributes


class ContentDigester:
    """Pickles each constant once, however many others refer to it."""

    def __init__(self, find_name: Callable[[object], str | None]) -> None:
        self._find_name = find_name
        # By `id`: the object, the digest of its own content, and the constants in that content.
        self._entries: dict[int, tuple[object, bytes, list[object]]] = {}

    def compute_digest(self, constant: object) -> bytes | None:
        """Return None if `constant` cannot be pickled."""
        hasher, pending, visited_ids = xxhash.xxh3_128(), [constant], {id(constant)}
        try:
            for value in pending:
                _, digest, children = self._entries.get(id(value)) or self._add_entry(value)
                hasher.update(digest)
                pending += [item for item in children if id(item) not in visited_ids]
                visited_ids.update(map(id, children))
        except Exception:
            return None
        return hasher.digest()

    def _add_entry(self, value: object) -> tuple[object, bytes, list[object]]:
        pickler = _ContentPickler(self._find_name)
        entry = value, pickler.compute_digest(collect_attributes(value)), pickler.constants
        return self._entries.setdefault(id(value), entry)


def compute_function_digest(function: types.FunctionType) -> bytes | None:
    """It omits the function's globals. None means that the function cannot be pickled."""
    try:
        return _ContentPickler(lambda _: None).compute_digest(function)
    except Exception:
        return None


class _ContentPickler(ValuePickler):
    """Writes only the names of classes and constants. The result is never loaded."""

    def __init__(self, find_name: Callable[[object], str | None]) -> None:
        super().__init__(None, flattens_mutable_items=False)
        self.constants: list[object] = []
        self._find_name = find_name

    def compute_digest(self, value: object) -> bytes:
        self.dump(value)
        hasher = xxhash.xxh3_128(b"".join(self.chunks))
        for buffer in self.buffers:
            hasher.update(xxhash.xxh3_128_digest(buffer))
        return hasher.digest()

    def reducer_override(self, value: Any) -> Any:
        if (name := self._find_name(value)) is not None:
            self.constants.append(value)
            return str, (name,)
        if type(value) is object:
            return NotImplemented  # Only an executor knows the name of a sentinel.
        if isinstance(value, type | types.FunctionType) and not _is_installed(value):
            if isinstance(value, type):
                return str, (value.__qualname__,)
            state = value.__defaults__, value.__kwdefaults__, value.__closure__, vars(value)
            return str, (value.__qualname__,), (value.__code__, *state)
        return super().reducer_override(value)


def _is_installed(definition: Any) -> bool:
    return get_module_kind(definition.__module__) is ModuleKind.INSTALLED
