"""The executor's cache of loaded functions, and the environment that each runs in."""

import gc
import time
from collections.abc import Callable
from typing import Any

from caravel.executor.variables import variable_tracker
from caravel.protocol.executor_messages import DataSource, FunctionCode, FunctionKey
from caravel.protocol.identifiers import BlobId
from caravel.serialization.environment import Environment, load_environment
from caravel.serialization.values import deserialize_function

_UNKNOWN_ENVIRONMENT_ID = b""
# A module is a reference cycle, so only a collection frees it. Several evictions share one.
_MIN_EVICTIONS_PER_COLLECTION = 4
_COLLECTION_CPU_PER_EVICTION_S = 50e-6

_Functions = dict[BlobId, Callable[..., Any]]


class FunctionCache:
    def __init__(self, copy_data: Callable[[DataSource], bytes]) -> None:
        self._copy_data = copy_data
        self._entries: dict[BlobId | None, tuple[Environment | None, _Functions]] = {}
        self._active_environment_id: BlobId | None = _UNKNOWN_ENVIRONMENT_ID
        self._active_functions: _Functions = {}
        self._evictions_until_collection: float = _MIN_EVICTIONS_PER_COLLECTION

    def prepare_function(self, key: FunctionKey, code: FunctionCode | None) -> Callable[..., Any]:
        """Activate the function's environment and return the function."""
        function_id, environment_id = key
        if code is None and environment_id == self._active_environment_id:
            return self._active_functions[function_id]
        if code is not None and environment_id not in self._entries:
            source = code.environment
            environment = None if source is None else load_environment(self._copy_data(source))
            self._entries[environment_id] = environment, {}
        environment, functions = self._entries[environment_id]
        if environment_id != self._active_environment_id:
            # A failed activation may be partial, so the next task must activate its own.
            self._active_environment_id = _UNKNOWN_ENVIRONMENT_ID
            variable_tracker.switch_environment(environment)
            self._active_environment_id, self._active_functions = environment_id, functions
        if code is not None and function_id not in functions:
            import_module = None if environment is None else environment.import_module
            data = self._copy_data(code.function)
            functions[function_id] = deserialize_function(data, import_module)
        return functions[function_id]

    def evict_function(self, key: FunctionKey, next_key: FunctionKey) -> None:
        function_id, environment_id = key
        _, functions = self._entries.get(environment_id, (None, {}))
        functions.pop(function_id, None)  # Its load may have failed.
        if functions or environment_id == next_key[1]:
            return
        self._entries.pop(environment_id, None)
        if environment_id == self._active_environment_id:
            self._active_environment_id = _UNKNOWN_ENVIRONMENT_ID
        self._evictions_until_collection -= 1
        if self._evictions_until_collection <= 0:
            start_cpu_s = time.process_time()
            gc.collect()
            count = (time.process_time() - start_cpu_s) / _COLLECTION_CPU_PER_EVICTION_S
            self._evictions_until_collection = max(count, _MIN_EVICTIONS_PER_COLLECTION)
