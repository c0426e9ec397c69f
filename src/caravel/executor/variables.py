"""Keeps the environment variables that user code sets from reaching other runs.

A task's assignment lasts until the task ends. One that a shipped module makes while it is imported
belongs to that module's environment. One that an installed package makes while it is imported
lasts, like the package, as long as the executor.
"""

import os
import sys
from types import FrameType

from caravel.executor.environment import Environment, assign_variables

_Variables = dict[str, str | None]


class VariableTracker:
    def __init__(self) -> None:
        self.is_task_running = False
        self._values_before_task: _Variables = {}
        self._values_before_modules: _Variables = {}
        self._environment: Environment | None = None

    def track_assignments(self) -> None:
        """Observe `os.environ`. Unlike an audit hook or a comparison, this is free when unused."""
        record_assignment = self._record_assignment

        class TrackedEnviron(os._Environ[str]):
            def __setitem__(self, name: str, value: str) -> None:
                previous_value = self.get(name)
                super().__setitem__(name, value)
                record_assignment(name, previous_value, value)

            def __delitem__(self, name: str) -> None:
                previous_value = self.get(name)
                super().__delitem__(name)
                record_assignment(name, previous_value, None)

        os.environ.__class__ = TrackedEnviron

    def switch_environment(self, environment: Environment | None) -> None:
        """Replace the active environment of this process. None restores the process's own."""
        if self._values_before_modules:
            assign_variables(self._values_before_modules)
            self._values_before_modules = {}
        if self._environment is not None:
            self._environment.deactivate()
        self._environment = environment
        if environment is not None:
            environment.activate()
            if variables := environment.module_variables:
                for name in variables:
                    self._values_before_modules.setdefault(name, os.environ.get(name))
                assign_variables(variables)

    def end_task(self) -> None:
        self.is_task_running = False
        if self._values_before_task:
            variables, self._values_before_task = self._values_before_task, {}
            assign_variables(variables)

    def _record_assignment(self, name: str, previous_value: str | None, value: str | None) -> None:
        loader = _find_importing_loader()
        if isinstance(loader, Environment):
            previous_value = self._values_before_task.pop(name, previous_value)
            self._values_before_modules.setdefault(name, previous_value)
            loader.module_variables[name] = value
        elif loader is None and self.is_task_running:
            self._values_before_task.setdefault(name, previous_value)


def _find_importing_loader() -> object:
    """Return the loader of the innermost module that this thread is importing, if any."""
    frame: FrameType | None = sys._getframe()
    while frame is not None:
        if frame.f_code.co_name == "<module>" and frame.f_globals.get("__name__") != "__main__":
            return frame.f_globals.get("__loader__")
        frame = frame.f_back
    return None


variable_tracker = VariableTracker()
"""The one tracker of this process, as `os.environ` is its one environment."""
