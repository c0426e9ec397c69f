"""Copies of the classes of runs, for a reader that lacks their code.

Two runs give one token to classes that read other globals, so each run has its own copies. Classes
that are equal in all that they reach share one, so that the results of two runs can be compared.
"""

import collections
import functools
import io
import pickle
import threading
import weakref
from collections.abc import Callable
from typing import Any

from caravel.protocol.limits import MAX_CODE_CACHE_ENTRY_COUNT
from caravel.serialization.pickle_digests import PickleHasher
from caravel.serialization.user_classes.class_structures import find_local_class
from caravel.serialization.user_classes.classes import (
    add_imported_class,
    is_imported_class,
)
from caravel.serialization.user_classes.result_classes import serialize_class_content

_CONSTRUCTOR_NAMES = frozenset({"create_empty_class", "create_enum", "_make_skeleton_enum"})
_SETTER_NAMES = frozenset({"_class_setstate", "_set_enum_state"})

_digests = weakref.WeakKeyDictionary[type, bytes | None]()  # Of each copy, once it is needed.
_import_lock = threading.RLock()


def resolve_run_class(definitions: bytes, token: str) -> type | None:
    """Return this process's own class of `token`, or else the copy from a run's `definitions`."""
    cls = find_local_class(token)
    if (cls is not None and not is_imported_class(cls)) or not definitions:
        return cls
    with _import_lock:
        return _import_definitions(definitions).get(token, cls)


class _DefinitionLoader(pickle.Unpickler):
    """Loads the result of `serialize_classes`."""

    def __init__(self, definitions: bytes, substitutes: list[type | None]) -> None:
        """`substitutes` has, by the order of creation, a class to use instead of a new one."""
        super().__init__(io.BytesIO(definitions))
        self.created_classes: list[type] = []
        self._substitutes = substitutes

    def load_classes(self) -> dict[str, type]:
        self.load()
        classes: dict[str, type] = self.load()
        return classes

    def find_class(self, module_name: str, name: str) -> Any:
        value = super().find_class(module_name, name)
        if name in _CONSTRUCTOR_NAMES:
            return functools.partial(self._create_class, value)
        return functools.partial(self._fill_class, value) if name in _SETTER_NAMES else value

    def _create_class(self, constructor: Callable[..., type], *arguments: object) -> type:
        substitute = self._substitutes[len(self.created_classes)] if self._substitutes else None
        self.created_classes.append(constructor(*arguments) if substitute is None else substitute)
        return self.created_classes[-1]

    def _fill_class(self, setter: Callable[..., object], cls: type, state: object) -> None:
        if cls not in self._substitutes:
            setter(cls, state)


@functools.lru_cache(MAX_CODE_CACHE_ENTRY_COUNT)
def _import_definitions(definitions: bytes) -> dict[str, type]:
    classes = (loader := _DefinitionLoader(definitions, [])).load_classes()
    substitutes = _find_equal_copies(loader.created_classes)
    if substitutes.count(None) < len(substitutes):
        classes = _DefinitionLoader(definitions, substitutes).load_classes()
    for token, cls in classes.items():
        add_imported_class(token, cls)
        _digests.setdefault(cls, None)
    return classes


def _find_equal_copies(classes: list[type]) -> list[type | None]:
    """Return for each of `classes` a distinct earlier copy with the same content, or None."""
    names = {cls.__qualname__ for cls in classes}
    copies = collections.defaultdict[tuple[str, bytes], list[type]](list)
    for cls in [item for item in _digests if item.__qualname__ in names]:
        digest = _digests[cls] = _digests[cls] or _compute_digest(cls)
        copies[cls.__qualname__, digest].append(cls)
    known_names = {name for name, _ in copies}
    matches = (
        copies[cls.__qualname__, _compute_digest(cls)] if cls.__qualname__ in known_names else []
        for cls in classes
    )
    return [items.pop(0) if items else None for items in matches]


def _compute_digest(cls: type) -> bytes:
    data = serialize_class_content(cls)
    return str(id(cls)).encode() if data is None else PickleHasher().hash_pickle(data)
