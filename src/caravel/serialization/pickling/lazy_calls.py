"""Evaluates an iterator such as `map(task.bind, items)`, whose reader would get raw nodes."""

import copy
import functools
import itertools
import pickle
import types
from collections.abc import Iterator
from typing import Any

from caravel.protocol.errors import SerializationError
from caravel.protocol.limits import MAX_RETURNED_TASK_COUNT
from caravel.serialization.modules.locations import ModuleKind, get_module_kind

LAZY_CALL_TYPES = frozenset({map, filter, itertools.starmap, itertools.accumulate})


def reduce_lazy_calls(iterator: Iterator[Any]) -> Any:
    """Reduce `iterator` to its items if it can call `bind`. Any other stays lazy."""
    search = _BindSearch(types.SimpleNamespace(write=len), 5, buffer_callback=lambda _: None)
    search.dump(iterator)
    if not search.has_found_bind:
        return NotImplemented
    # A value may be pickled several times, so the original must stay unconsumed.
    items = list(itertools.islice(copy.deepcopy(iterator), MAX_RETURNED_TASK_COUNT + 1))
    if len(items) > MAX_RETURNED_TASK_COUNT:
        raise SerializationError(f"{iterator!r} binds more than {MAX_RETURNED_TASK_COUNT=} items")
    return iter, (items,)


class _BindSearch(pickle.Pickler):
    """Visits the objects and the user's code that a value can reach."""

    has_found_bind = False

    def reducer_override(self, value: Any) -> Any:
        if value is list:
            return NotImplemented
        if isinstance(value, types.FunctionType):
            referents = self._list_function_referents(value)
        elif isinstance(value, types.MethodType):
            referents = [value.__func__, value.__self__]
        elif isinstance(value, staticmethod | classmethod):
            referents = [value.__func__]
        elif isinstance(value, functools.partial):
            referents = [value.func, value.args, value.keywords]
        elif isinstance(value, type):
            is_searched = _is_user_module(value.__module__)
            referents = [*vars(value).values(), *value.__bases__] if is_searched else []
        elif isinstance(value, types.ModuleType):
            referents = [*vars(value).values()] if _is_user_module(value.__name__) else []
        elif type(value).__module__ in ("builtins", "itertools") and isinstance(value, Iterator):
            return (list, ()) if isinstance(value, types.GeneratorType) else NotImplemented
        else:
            is_searched = _is_user_module(type(value).__module__)
            referents = [type(value), getattr(value, "__dict__", None)] if is_searched else []
        # List items are pickled after their owner is memoized, so cycles end.
        return list, (), None, iter(referents)

    def _list_function_referents(self, function: types.FunctionType) -> list[Any]:
        if function.__module__ == "caravel.graph.nodes":  # `Task.bind`, or a caller of it.
            self.has_found_bind = True
        if not _is_user_module(function.__module__):
            return [getattr(function, "__wrapped__", None)]
        names = _list_names(function.__code__)
        self.has_found_bind |= "bind" in names
        cells = [cell for cell in function.__closure__ or () if cell != types.CellType()]
        referents = [*map(function.__globals__.get, names), function.__defaults__]
        return referents + [cell.cell_contents for cell in cells]


def _list_names(code: types.CodeType) -> set[str]:
    nested = [constant for constant in code.co_consts if isinstance(constant, types.CodeType)]
    return set(code.co_names).union(*map(_list_names, nested))


def _is_user_module(name: str | None) -> bool:
    return name is None or get_module_kind(name) is not ModuleKind.INSTALLED
