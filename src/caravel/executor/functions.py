"""The executor's cache of loaded code. Runs share code only while no task has changed its state."""

import functools
import gc
import mmap
import os
import time
import weakref
from collections.abc import Callable
from typing import Any

from caravel.executor.environment import Environment
from caravel.executor.mappings import AlignedMapping, create_memfd
from caravel.executor.variables import variable_tracker
from caravel.file_system import write_fully
from caravel.protocol.executor_messages import DataSource, FunctionCode, FunctionKey
from caravel.protocol.identifiers import BlobId, RunId
from caravel.protocol.limits import (
    MAX_CODE_INSTANCE_COUNT,
    MAX_COMPARED_MODULE_ARRAY_SIZE,
    MAX_COPIED_INPUT_SIZE,
)
from caravel.serialization.modules.environment_spec import EnvironmentSpec, decode_environment
from caravel.serialization.task_state.private_function import PrivateFunction
from caravel.serialization.task_state.snapshot import StateSnapshot
from caravel.serialization.values import deserialize_function, deserialize_value

# A module is a reference cycle, so only a collection frees it. Several evictions share one.
_MIN_EVICTIONS_PER_COLLECTION = 4
_COLLECTION_CPU_PER_EVICTION_S = 50e-6


class _FunctionFile:
    """A large serialized function. Each load maps its arrays copy-on-write."""

    def __init__(self, data: bytes) -> None:
        self._descriptor = create_memfd(b"caravel-function")
        weakref.finalize(self, os.close, self._descriptor)
        write_fully(self._descriptor, data, 0)

    def load_function(self) -> Any:
        return deserialize_value(AlignedMapping(self._descriptor, mmap.MAP_PRIVATE).view)


class _CodeInstance:
    """One load of an environment's modules and classes, and the functions that refer to them."""

    __slots__ = (
        "_is_reusable",
        "_is_stateless",
        "_module_count",
        "_snapshot",
        "environment",
        "functions",
    )

    def __init__(self, spec: EnvironmentSpec | None) -> None:
        self.environment = None if spec is None else Environment(spec)
        self.functions: dict[BlobId, PrivateFunction] = {}
        self._is_stateless = spec is None or spec.is_stateless
        self._is_reusable = True
        self._snapshot: StateSnapshot | None = None
        self._module_count = -1

    def is_reusable(self) -> bool:
        """Return whether another run would find the state of a new instance."""
        if self._is_reusable and self._snapshot is not None and self.environment is not None:
            self._is_reusable = (
                len(self.environment.modules) == self._module_count and self._snapshot.is_current()
            )
            for function in self._snapshot.cached_functions:
                self._is_reusable &= not function.cache_info().currsize
        return self._is_reusable

    def load_function(self, function_id: BlobId, source: bytes | _FunctionFile) -> None:
        """The environment must be active."""
        environment = self.environment
        is_reusable, self._is_reusable = self.is_reusable(), False  # In case the load fails.
        if isinstance(source, bytes):
            importer = None if environment is None else environment.import_module
            function = PrivateFunction(functools.partial(deserialize_function, source, importer))
        else:
            function = PrivateFunction(source.load_function)
        self.functions[function_id] = function
        if not is_reusable or function.cached_functions:
            return
        if (
            environment
            and not self._is_stateless
            and len(environment.modules) != self._module_count
        ):
            self._module_count = len(environment.modules)
            self._snapshot = StateSnapshot(
                environment.list_classes(), environment.modules, MAX_COMPARED_MODULE_ARRAY_SIZE
            )
        self._is_reusable = True


class _CacheEntry:
    __slots__ = ("instances", "sources", "spec")

    def __init__(self, spec: EnvironmentSpec | None) -> None:
        self.spec = spec
        self.sources: dict[BlobId, bytes | _FunctionFile] = {}
        self.instances: dict[RunId, _CodeInstance] = {}  # Least recently used first.


class FunctionCache:
    def __init__(self, copy_data: Callable[[DataSource], bytes]) -> None:
        self._copy_data = copy_data
        self._entries: dict[BlobId | None, _CacheEntry] = {}
        self._active_instance: _CodeInstance | None = None
        self._evictions_until_collection: float = _MIN_EVICTIONS_PER_COLLECTION

    def prepare_function(
        self, key: FunctionKey, code: FunctionCode | None, run_id: RunId
    ) -> Callable[..., Any]:
        """Activate the function's environment and return the function, for one call."""
        function_id, environment_id = key
        if code is not None:
            self._add_code(key, code)
        entry = self._entries[environment_id]
        instance = entry.instances.pop(run_id, None) or self._acquire_instance(entry)
        entry.instances[run_id] = instance
        if instance.environment is not None and instance.environment.settings is not None:
            instance.environment.settings.apply_settings()
        if instance is not self._active_instance:
            # A failed activation may be partial, so the next task must activate its own.
            self._active_instance = None
            variable_tracker.switch_environment(instance.environment)
            self._active_instance = instance
        if function_id not in instance.functions:
            instance.load_function(function_id, entry.sources[function_id])
        return instance.functions[function_id].prepare_call()

    def _add_code(self, key: FunctionKey, code: FunctionCode) -> None:
        function_id, environment_id = key
        if environment_id not in self._entries:
            source = code.environment
            spec = None if source is None else decode_environment(self._copy_data(source))
            self._entries[environment_id] = _CacheEntry(spec)
        sources = self._entries[environment_id].sources
        if function_id not in sources:
            data = self._copy_data(code.function)
            is_small = len(data) <= MAX_COPIED_INPUT_SIZE
            sources[function_id] = data if is_small else _FunctionFile(data)

    def _acquire_instance(self, entry: _CacheEntry) -> _CodeInstance:
        for run_id, instance in entry.instances.items():
            if instance.is_reusable():
                return entry.instances.pop(run_id)
        if len(entry.instances) >= MAX_CODE_INSTANCE_COUNT:
            del entry.instances[next(iter(entry.instances))]
            self._count_eviction()
        return _CodeInstance(entry.spec)

    def evict_function(self, key: FunctionKey, next_key: FunctionKey) -> None:
        function_id, environment_id = key
        if (entry := self._entries.get(environment_id)) is None:
            return  # Its load has failed.
        entry.sources.pop(function_id, None)
        for run_id in entry.instances:
            entry.instances[run_id].functions.pop(function_id, None)
        if not entry.sources and environment_id != next_key[1]:
            del self._entries[environment_id], entry
            self._count_eviction()

    def _count_eviction(self) -> None:
        self._evictions_until_collection -= 1
        if self._evictions_until_collection <= 0:
            start_cpu_s = time.process_time()
            gc.collect()
            count = (time.process_time() - start_cpu_s) / _COLLECTION_CPU_PER_EVICTION_S
            self._evictions_until_collection = max(count, _MIN_EVICTIONS_PER_COLLECTION)
