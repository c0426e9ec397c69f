"""The executor's cache of loaded functions, and the environment that each runs in."""

from collections.abc import Callable
from typing import Any

from caravel.executor.variables import variable_tracker
from caravel.protocol.executor_messages import DataSource, FunctionCode, FunctionKey
from caravel.protocol.identifiers import BlobId
from caravel.serialization.calls import load_function
from caravel.serialization.environment import Environment, load_environment

_UNKNOWN_ENVIRONMENT_ID = b""


class FunctionCache:
    def __init__(self, copy_data: Callable[[DataSource], bytes]) -> None:
        self._copy_data = copy_data
        self._functions: dict[FunctionKey, Callable[..., Any]] = {}
        self._environments: dict[BlobId | None, Environment | None] = {None: None}
        self._active_environment_id: BlobId | None = None

    def prepare_function(self, key: FunctionKey, code: FunctionCode | None) -> Callable[..., Any]:
        """Activate the function's environment and return the function."""
        environment_id = key[1]
        if code is not None:
            if code.should_clear_cache:
                self._functions.clear()
                self._environments = {None: None}
                self._active_environment_id = _UNKNOWN_ENVIRONMENT_ID
            if code.environment is not None and environment_id not in self._environments:
                environment = load_environment(self._copy_data(code.environment))
                self._environments[environment_id] = environment
        if environment_id != self._active_environment_id:
            # A failed activation may be partial, so the next task must activate its own.
            self._active_environment_id = _UNKNOWN_ENVIRONMENT_ID
            variable_tracker.switch_environment(self._environments[environment_id])
            self._active_environment_id = environment_id
        if code is not None and key not in self._functions:
            self._functions[key] = load_function(self._copy_data(code.function))
        return self._functions[key]
