"""Shows a task's literal arguments without running their code, which may be another user's."""

import contextlib
import datetime
import io
import itertools
import pickle
import posixpath
import re
import reprlib
import struct
from typing import Any

from caravel.protocol.item_selections import remove_selections
from caravel.serialization.arguments.decoder import DIRECT_FORMAT, Location
from caravel.serialization.values import split_value

_MAX_TEXT_LENGTH = 300
_STRUCT_FORMATS = dict(
    zip(["i1", "i2", "i4", "i8", "u1", "u2", "u4", "u8", "f4", "f8"], "bhiqBHIQfd", strict=True)
)


class _Formatter(reprlib.Repr):
    def repr1(self, value: Any, level: int) -> str:
        is_stub = isinstance(value, _Stub)
        return _describe_stub(value, level) if is_stub else super().repr1(value, level)


_formatter = _Formatter()
_formatter.maxstring = _formatter.maxother = _MAX_TEXT_LENGTH
_formatter.maxlevel, _formatter.maxdict = 3, 10


class _Text(str):
    __repr__ = str.__str__


_INPUT = _Text("<input>")


class _Stub:
    """Stands for an instance of any class, and for the result of any function."""

    arguments: tuple[Any, ...] = ()
    state: Any = None

    def __new__(cls, *arguments: Any, **keywords: Any) -> Any:
        if cls.__name__ in ("resolve_class", "resolve_global_class"):
            return type(re.split("[:.]", arguments[0].partition("-")[0])[-1], (_Stub,), {})
        if cls.__name__ == "resolve_global_object":
            return arguments[1]
        if cls.__name__ == "create_copy":
            return arguments[0](*arguments[1])
        if cls.__name__ in ("__newobj__", "__newobj_ex__"):
            return arguments[0]()
        if cls.__name__ == "create_object":
            arguments = arguments[0], *arguments[1]
        if cls.__name__ == "fill_object":
            state = arguments[1]
            attributes, slots, content = state if type(state) is tuple else (state, None, None)
            arguments[0].state = (attributes or {}) | (slots or {})
            arguments[0].extend([item for item in content or () if type(item) in (dict, list, set)])
        if cls.__name__ == "load_nan":
            return float("nan")
        if cls.__name__ == "guard_regions":
            return arguments[0]
        stub = super().__new__(cls)
        stub.arguments = arguments
        return stub

    def __setstate__(self, state: Any) -> None:
        self.state = state

    def __setitem__(self, key: Any, value: Any) -> None:
        self.extend([(key, value)])

    def extend(self, items: list[Any]) -> None:
        self.arguments += tuple(items)


class _StubUnpickler(pickle.Unpickler):
    references: list[Any] | None = None

    def find_class(self, module_name: str, name: str) -> type:
        return type(name, (_Stub,), {})

    def persistent_load(self, key: Any) -> Any:
        return self.references[key] if self.references and type(key) is int else key


def load_without_code(data: bytes | memoryview, references: list[Any] | None = None) -> Any:
    """Load the built-in values of a pickle, and a stub for each other object."""
    unpickler = _StubUnpickler(io.BytesIO(data), buffers=itertools.repeat(b""))
    unpickler.references = references
    return unpickler.load()


def preview_arguments(arguments: bytes) -> str:
    """Return bounded text, or "" if every argument is another task's output. Never raises."""
    try:
        argument_format, expressions, keyword_names = load_without_code(
            remove_selections(arguments)
        )
        values = (
            list(map(_load_expression, expressions)) if argument_format == DIRECT_FORMAT else []
        )
        if all(value is _INPUT for value in values):
            return ""
        prefixes = [""] * (len(values) - len(keyword_names)) + [
            f"{name}=" for name in keyword_names
        ]
        items = zip(prefixes, map(_formatter.repr, values), strict=True)
        return ", ".join(map("".join, items))[: 4 * _MAX_TEXT_LENGTH]
    except Exception:
        return ""


def _load_expression(expression: Any) -> Any:
    if type(expression) is list and expression:
        return _INPUT
    if type(expression) is dict:
        [(key, expression)] = expression.items()
        values = _load_reference(*expression)
        return values[key] if type(key) is int and type(values) is tuple else values
    return _load_reference(*expression) if type(expression) is tuple else expression


def _load_reference(location: int | Location, references: list[Any] | None = None) -> Any:
    if isinstance(location, int):
        return _INPUT
    if isinstance(location, tuple):
        return _Text(f"<{location[2]} bytes>")
    with contextlib.suppress(Exception):
        if references is not None:
            return load_without_code(location, list(map(_load_reference, references)))
        if parts := split_value(location):
            return load_without_code(parts[0])
    return _Text(f"<{len(location)} bytes>")


def _describe_stub(stub: _Stub, level: int) -> str:
    name, arguments, state = type(stub).__name__, stub.arguments, stub.state
    if name.endswith("PosixPath"):
        return f"{name}({posixpath.join('', *arguments)!r})"
    if name in ("date", "datetime") and type(arguments[0]) is bytes:
        return repr(getattr(datetime, name)(arguments[0]))
    if name == "scalar" and (code := _STRUCT_FORMATS.get(arguments[0].arguments[0])):  # NumPy.
        return repr(struct.unpack(f"={code}", arguments[1])[0])
    if arguments and isinstance(arguments[0], type):
        name, arguments = arguments[0].__name__, arguments[1:]
    if type(state) is tuple and state and type(state[-1]) is dict:  # The values of slots.
        state = state[-1]
    if level <= 0:
        return f"{name}(...)"
    fields = state if type(state) is dict else {}
    items = [("", item) for item in (*arguments, *(state if type(state) is list else ()))]
    items += [(f"{key}=", item) for key, item in fields.items()]
    texts = [key + _formatter.repr1(item, level - 1) for key, item in items[: _formatter.maxdict]]
    return f"{name}({', '.join(texts)})"
