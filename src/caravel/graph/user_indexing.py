"""Tells whether `node[key]` may call the user's code."""

import weakref

from caravel.serialization.modules.locations import USER_KINDS, get_module_kind
from caravel.serialization.task_state.capture import FunctionCapture

_METHOD_NAMES = "__getitem__", "__missing__"
_results = weakref.WeakKeyDictionary[FunctionCapture, bool]()


def has_user_indexing(capture: FunctionCapture) -> bool:
    """`capture` has the code to which the container may refer."""
    if (result := _results.get(capture)) is None:
        values = *capture.collector.roots, *capture.collector.global_values.values()
        classes = {value if isinstance(value, type) else type(value) for value in values}
        bases = {base for cls in classes for base in cls.__mro__}
        result = _results[capture] = any(map(_defines_indexing, bases))
    return result


def _defines_indexing(cls: type) -> bool:
    has_method = any(name in vars(cls) for name in _METHOD_NAMES)
    return has_method and get_module_kind(cls.__module__) in USER_KINDS
