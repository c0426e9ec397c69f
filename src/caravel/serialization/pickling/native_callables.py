"""Reducers for native objects that have no pickle, and only wrap functions and options."""

import functools
import gc
import sys
from collections.abc import Callable
from typing import Any

_CODEC_MODULE_NAMES = "msgspec.json", "msgspec.msgpack"
_CODEC_OPTION_NAMES = (
    *("enc_hook", "decimal_format", "uuid_format", "order"),
    *("type", "strict", "dec_hook", "float_hook", "ext_hook"),
)


def is_native_callable(value: object) -> bool:
    """Return whether `value` is a msgspec codec or a NumPy ufunc. Neither can change."""
    return _is_codec(value) or _is_ufunc(value)


def list_wrapped_objects(value: Any) -> list[Any]:
    if _is_codec(value):
        return list(_read_codec_options(value).values())
    return gc.get_referents(value) if _is_python_ufunc(value) else []


def _is_codec(value: object) -> bool:
    cls = type(value)
    return cls.__module__ in _CODEC_MODULE_NAMES and cls.__name__ in ("Encoder", "Decoder")


def _is_ufunc(value: object) -> bool:
    return type(value) is getattr(sys.modules.get("numpy"), "ufunc", None)


def _is_python_ufunc(value: Any) -> bool:
    return _is_ufunc(value) and value.__name__.endswith(" (vectorized)")


def _read_codec_options(codec: Any) -> dict[str, Any]:
    return {name: getattr(codec, name) for name in _CODEC_OPTION_NAMES if hasattr(codec, name)}


def _reduce_codec(codec: Any) -> Any:
    if not _is_codec(codec):
        return NotImplemented
    return functools.partial(codec.__class__, **_read_codec_options(codec)), ()


def _reduce_ufunc(ufunc: Any) -> Any:
    """Only the garbage collector has its function, which precedes any identity and attributes."""
    if not _is_python_ufunc(ufunc):
        return NotImplemented
    function, *others = gc.get_referents(ufunc)
    has_identity = any(item is ufunc.identity for item in others)
    options = {"identity": ufunc.identity} if has_identity else {}
    numpy: Any = sys.modules["numpy"]
    return functools.partial(numpy.frompyfunc, **options), (function, ufunc.nin, ufunc.nout)


NATIVE_CALLABLE_REDUCERS: dict[str, Callable[[Any], Any]] = {
    "Decoder": _reduce_codec,
    "Encoder": _reduce_codec,
    "ufunc": _reduce_ufunc,
}
