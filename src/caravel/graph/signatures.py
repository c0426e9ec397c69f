"""Checks the arguments of a `bind` against the function's signature."""

import functools
import inspect
import types
from collections.abc import Callable
from typing import Any

from caravel.protocol.errors import SignatureError
from caravel.protocol.limits import MAX_CODE_CACHE_ENTRY_COUNT


def check_signature(
    name: str, function: Callable[..., Any], argument_count: int, keyword_names: tuple[str, ...]
) -> None:
    """Raise only if the call itself would. `argument_count` includes the keyword arguments."""
    arguments = [None] * (argument_count - len(keyword_names))
    keywords = dict.fromkeys(keyword_names)
    while type(function) is not types.FunctionType:
        if type(function) is functools.partial:
            # A placeholder, of Python 3.14, takes one of the call's arguments.
            placeholder = getattr(functools, "Placeholder", functools)
            arguments += [None for item in function.args if item is not placeholder]
            keywords, function = function.keywords | keywords, function.func
        elif type(function) is types.MethodType:
            function, arguments = function.__func__, [None, *arguments]
        else:
            return  # The declared signature of another callable may not be what it accepts.
    default_count, default_names = len(function.__defaults__ or ()), function.__kwdefaults__ or ()
    _bind_parameters(
        name,
        function.__code__,
        default_count,
        tuple(default_names),
        len(arguments),
        tuple(keywords),
    )


# `options` and each access to a decorated method create a task that has checked nothing yet.
@functools.lru_cache(MAX_CODE_CACHE_ENTRY_COUNT)
def _bind_parameters(
    name: str,
    code: types.CodeType,
    default_count: int,
    default_names: tuple[str, ...],
    positional_count: int,
    keyword_names: tuple[str, ...],
) -> None:
    # A copy has neither `__wrapped__` nor `__signature__`: a decorator may supply arguments.
    closure = tuple(types.CellType() for _ in code.co_freevars)
    copy = types.FunctionType(code, {}, None, (None,) * default_count, closure)
    copy.__kwdefaults__ = dict.fromkeys(default_names)
    signature, keywords = inspect.signature(copy), dict.fromkeys(keyword_names)
    if code.co_flags & inspect.CO_VARKEYWORDS:
        # Python 3.11 refuses such a keyword in `Signature.bind`, and accepts it in a call.
        for parameter_name in code.co_varnames[: code.co_posonlyargcount]:
            keywords.pop(parameter_name, None)
    try:
        signature.bind(*range(positional_count), **keywords)
    except TypeError as error:
        parameters = str(signature).replace("=None", "=...")
        raise SignatureError(f"cannot bind {name}{parameters}: {error}") from None
