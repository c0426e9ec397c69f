"""Refuses a change to a global that Numba may have compiled into a function."""

import sys
import weakref
from typing import Any

from caravel.protocol.errors import SerializationError
from caravel.serialization.canonical import SCALAR_TYPES
from caravel.serialization.modules.code_paths import scan_function
from caravel.serialization.modules.locations import get_namespace
from caravel.serialization.values import compute_segments_digest, serialize_value

_first_digests = weakref.WeakKeyDictionary[object, dict[tuple[str, ...], bytes]]()


def require_unchanged_globals(dispatcher: Any) -> None:
    """Each executor, like the client, would keep the value that its first call saw."""
    function = dispatcher.py_func
    digests = _first_digests.setdefault(function, {})
    numpy = sys.modules["numpy"]
    for _, names in scan_function(function, "").paths:
        value = function.__globals__.get(names[0]) if names else None
        for name in names[1:]:
            value = get_namespace(value).get(name, value)
        if type(value) in SCALAR_TYPES or isinstance(value, tuple | numpy.ndarray | numpy.generic):
            digest = compute_segments_digest(serialize_value(value))
            if digests.setdefault(names, digest) != digest:
                raise SerializationError(
                    f"{'.'.join(names)} has changed since an earlier bind, but Numba compiles its "
                    f"first value into {function.__name__}; pass it as an argument, or define "
                    "that function again"
                )
