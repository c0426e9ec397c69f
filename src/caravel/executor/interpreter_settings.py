"""Warning filters and context variables, such as `numpy.seterr` and the precision of `decimal`."""

import contextvars
import sys
import warnings
from typing import Any

from caravel.executor.call_tracking import CallTracker


class FilterTracker(CallTracker):
    def track_filters(self) -> None:
        self._initial_filters = list(warnings.filters)
        self.track_functions("warnings", ("filterwarnings", "simplefilter", "resetwarnings"))

    def restore_filters(self) -> None:
        _assign_filters(self._initial_filters)
        self.was_called = False


filter_tracker = FilterTracker()


class InterpreterSettings:
    """The settings at construction."""

    __slots__ = ("_filters", "_variables")

    def __init__(self) -> None:
        self._filters = list(warnings.filters)
        context = contextvars.copy_context()
        self._variables = [(variable, _copy_value(value)) for variable, value in context.items()]

    def apply_settings(self) -> None:
        """Call this in an empty `contextvars.Context`."""
        _assign_filters(self._filters)
        for variable, value in self._variables:
            variable.set(_copy_value(value))


def _assign_filters(filters: list[Any]) -> None:
    warnings.resetwarnings()  # Also invalidates the registries of warnings already shown.
    warnings.filters[:] = filters  # type: ignore[index]


def _copy_value(value: Any) -> Any:
    """`decimal` mutates its variable's value, where other libraries replace theirs."""
    decimal = sys.modules.get("decimal")
    return value.copy() if decimal and type(value) is decimal.Context else value
