"""The result of `str(node)`, which `print` needs and which is no value of the node's task."""

import sys
from collections.abc import Callable
from typing import Any

from caravel.protocol.errors import GraphError
from caravel.serialization.context.user_code import is_user_file

NODE_TEXT_SUFFIX = ", not computed yet>"


def _guard_method(method: Callable[..., Any]) -> Any:
    def call_method(text: str, /, *args: Any, **kwargs: Any) -> Any:
        code = sys._getframe(1).f_code
        if is_user_file(code.co_filename) and code.co_name != "write":  # `print` calls `write`.
            raise GraphError(
                f"{str.__str__(text)!r} has the label from str(node), not the task's output; pass "
                "the node to a task that converts the value, or use repr(node) for its label"
            )
        return method(text, *args, **kwargs)

    return call_method


class NodeText(str):
    """`submit` searches values for `NODE_TEXT_SUFFIX`. These methods could remove it."""

    __slots__ = ()
    __getitem__ = _guard_method(str.__getitem__)
    encode = _guard_method(str.encode)
    lower, upper = _guard_method(str.lower), _guard_method(str.upper)
    partition, rpartition = _guard_method(str.partition), _guard_method(str.rpartition)
    replace = _guard_method(str.replace)
    split, rsplit = _guard_method(str.split), _guard_method(str.rsplit)

    def __add__(self, other: str) -> str:
        return NodeText("".join((self, other))) if isinstance(other, str) else NotImplemented

    def __radd__(self, other: str) -> str:
        return NodeText("".join((other, self))) if isinstance(other, str) else NotImplemented

    def __reduce__(self) -> tuple[Any, ...]:
        return str, (str.__str__(self),)
