"""Digests of the user's objects that are equal in a client and in its executors."""

import math
import types
from collections.abc import Callable
from typing import Any

import xxhash

from caravel.serialization.modules.locations import ModuleKind, get_module_kind
from caravel.serialization.pickling.canonical import ValuePickler
from caravel.serialization.pickling.reducers import get_global_name
from caravel.serialization.task_state.sentinels import get_sentinel_key
from caravel.serialization.task_state.state_reducers import collect_attributes
from caravel.serialization.user_classes.classes import get_class_token

# In units of the time to hash one byte of a buffer.
_PICKLE_BYTE_COST = 100
_REFERENCE_COST = 10_000
MAX_OUTPUT_DIGEST_COST = 10**9  # Constants that refer to each other have a cubic cost.


class ContentDigester:
    """Pickles each constant once, however many others refer to it."""

    def __init__(
        self, find_name: Callable[[object], str | None], max_cost: float = math.inf
    ) -> None:
        self.has_functions = False  # Whether any digest so far omits the globals of a function.
        self.remaining_cost = max_cost
        self._find_name = find_name
        # By `id`: the object, the digest of its own content, and the constants in that content.
        self._entries: dict[int, tuple[object, bytes, list[object]]] = {}

    def compute_digest(self, constant: object) -> bytes | None:
        """Return None if a digest cannot identify the content, or once `max_cost` is spent."""
        hasher, pending, visited_ids = xxhash.xxh3_128(), [constant], {id(constant)}
        try:
            for value in pending:
                if self.remaining_cost < 0:
                    return None
                _, digest, children = self._entries.get(id(value)) or self._add_entry(value)
                self.remaining_cost -= _REFERENCE_COST * len(children)
                hasher.update(digest)
                pending += [item for item in children if id(item) not in visited_ids]
                visited_ids.update(map(id, children))
        except Exception:
            return None
        return hasher.digest()

    def _add_entry(self, value: object) -> tuple[object, bytes, list[object]]:
        pickler = _ContentPickler(self._find_name)
        entry = value, pickler.compute_digest(collect_attributes(value)), pickler.constants
        self.has_functions |= pickler.has_functions
        if self._entries:  # The data of several constants may be the same.
            self.remaining_cost -= _PICKLE_BYTE_COST * sum(map(len, pickler.chunks))
            self.remaining_cost -= sum(map(len, pickler.buffers))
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
        self.has_functions = False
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
            return str, (_require_identity(get_sentinel_key(value)),)
        if isinstance(value, type | types.FunctionType) and not _is_installed(value):
            if isinstance(value, type):
                return str, (_require_identity(get_class_token(value) or get_global_name(value)),)
            self.has_functions = True
            state = value.__defaults__, value.__kwdefaults__, value.__closure__, vars(value)
            return str, (value.__qualname__,), (value.__code__, *state)
        return super().reducer_override(value)


def _require_identity(identity: object) -> object:
    if identity is None:
        raise TypeError("the object has no name that another process shares")
    return identity


def _is_installed(definition: Any) -> bool:
    return get_module_kind(definition.__module__) is ModuleKind.INSTALLED
