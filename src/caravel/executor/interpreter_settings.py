"""Warning filters, the root logger, and context variables such as those of `numpy.seterr`."""

import contextvars
import logging
import sys
import warnings
from typing import Any

from caravel.executor.call_tracking import CallTracker


class InterpreterSettings:
    """The settings at construction."""

    __slots__ = ("_disabled_level", "_filters", "_handlers", "_level", "_variables")

    def __init__(self, context: contextvars.Context) -> None:
        self._filters = list(warnings.filters)
        self._handlers = list(logging.root.handlers)
        self._level = logging.root.level
        self._disabled_level = logging.root.manager.disable
        self._variables = [(variable, _copy_value(value)) for variable, value in context.items()]

    def apply_settings(self) -> None:
        warnings.resetwarnings()  # Also invalidates the registries of warnings already shown.
        warnings.filters[:] = self._filters  # type: ignore[index]
        logging.root.handlers[:] = self._handlers
        if (logging.root.level, logging.root.manager.disable) != (
            self._level,
            self._disabled_level,
        ):
            logging.root.setLevel(self._level)  # This visits every logger.
            logging.disable(self._disabled_level)
        for variable, value in self._variables:
            variable.set(_copy_value(value))


class SettingsTracker(CallTracker):
    def __init__(self) -> None:
        super().__init__()
        # Tasks run in this context while it is empty, and afterwards each in a new one.
        self.context = contextvars.Context()

    def capture_changed_settings(self) -> InterpreterSettings | None:
        # The first `copy_context` in a fork copies 0.1 MiB of shared pages.
        if self.was_called or (self.context and contextvars.copy_context()):
            return InterpreterSettings(contextvars.copy_context())
        return None

    def track_settings(self) -> None:
        self._initial_settings = InterpreterSettings(contextvars.Context())
        self.track_functions("warnings", ("filterwarnings", "simplefilter", "resetwarnings"))
        self.track_functions("logging", ("disable",))
        self.track_methods(logging.root, ("addHandler", "removeHandler", "setLevel"))

    def restore_settings(self) -> None:
        self._initial_settings.apply_settings()
        self.was_called = False


settings_tracker = SettingsTracker()


def _copy_value(value: Any) -> Any:
    """`decimal` mutates its variable's value, where other libraries replace theirs."""
    decimal = sys.modules.get("decimal")
    return value.copy() if decimal and type(value) is decimal.Context else value
