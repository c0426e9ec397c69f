"""Identifies by token the classes that cannot be imported, such as those of a script or notebook.

A run carries the definitions once, and its functions, arguments and outputs carry only tokens.
So an output's bytes do not depend on the state of a class, and two runs never share a class.
"""

import functools
import io
import os
import pickle
import weakref

from caravel.protocol.errors import SerializationError
from caravel.protocol.limits import MAX_CODE_CACHE_ENTRY_COUNT

_tokens_by_class: weakref.WeakKeyDictionary[type, str] = weakref.WeakKeyDictionary()
_classes_by_token: weakref.WeakValueDictionary[str, type] = weakref.WeakValueDictionary()
# The classes of the run whose task this executor is running.
_active_classes: dict[str, type] = {}
_active_tokens: dict[type, str] = {}


def register_class(cls: type) -> str:
    """Return the token that resolves to `cls` in this process."""
    token = _tokens_by_class.setdefault(cls, f"{cls.__name__}-{os.urandom(8).hex()}")
    _classes_by_token[token] = cls
    return token


def get_registered_token(cls: type) -> str | None:
    return _tokens_by_class.get(cls)


def has_base_class(cls: type, class_names: frozenset[tuple[str, str]]) -> bool:
    """Like `issubclass` for (package, class) names, so that no package has to be imported."""
    return any(
        (base.__module__.partition(".")[0], base.__name__) in class_names for base in cls.__mro__
    )


def resolve_class(token: str) -> type:
    cls = _active_classes.get(token, _classes_by_token.get(token))
    if cls is None:
        raise SerializationError(f"class {token!r} belongs to a run whose classes are not loaded")
    return cls


def get_active_token(cls: type) -> str | None:
    return _active_tokens.get(cls)


def activate_classes(classes: dict[str, type]) -> None:
    _active_classes.clear()
    _active_tokens.clear()
    for token, cls in classes.items():
        _active_classes[token] = cls
        _active_tokens[cls] = token


def load_classes(definitions: bytes) -> dict[str, type]:
    """Create new classes from the result of `pickler.serialize_classes`."""
    if not definitions:
        return {}
    unpickler = pickle.Unpickler(io.BytesIO(definitions))
    unpickler.load()
    classes: dict[str, type] = unpickler.load()
    return classes


def import_classes(tokens: list[str], definitions: bytes) -> None:
    """Make `tokens` resolvable in a client. The submitting process keeps its original classes."""
    if not all(token in _classes_by_token for token in tokens):
        for token, cls in _load_and_retain_classes(definitions).items():
            _classes_by_token.setdefault(token, cls)


_load_and_retain_classes = functools.lru_cache(MAX_CODE_CACHE_ENTRY_COUNT)(load_classes)
