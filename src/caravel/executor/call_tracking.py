"""Observes calls of library functions. Unlike a comparison of state, this is free when unused."""

import functools
import sys
from collections.abc import Callable, Iterable
from typing import Any


class CallTracker:
    def __init__(self) -> None:
        self.was_called = False

    def track_functions(self, module_name: str, names: Iterable[str]) -> None:
        """Replace those of the functions `names` that exist, if the module is loaded."""
        namespace = getattr(sys.modules.get(module_name), "__dict__", {})
        for name in namespace.keys() & names:
            wrapper = namespace[name] = self._wrap_function(namespace[name])
            wrapper.__module__, wrapper.__qualname__ = module_name, name  # For pickle.

    def track_methods(self, instance: object, names: Iterable[str]) -> None:
        for name in names:
            setattr(instance, name, self._wrap_function(getattr(instance, name)))

    def _wrap_function(self, function: Callable[..., Any]) -> Callable[..., Any]:
        @functools.wraps(function)
        def record_call(*args: Any, **kwargs: Any) -> Any:
            self.was_called = True
            return function(*args, **kwargs)

        return record_call
