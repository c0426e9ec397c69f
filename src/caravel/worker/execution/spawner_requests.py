"""Derives from a task the template that its executor needs."""

import contextlib
import os
from collections.abc import Iterable

import msgspec

from caravel.executor.executor_settings import build_executor_settings
from caravel.protocol import limits
from caravel.protocol.errors import CaravelError
from caravel.protocol.executor_messages import DataSource
from caravel.protocol.identifiers import BlobId
from caravel.protocol.template_messages import SpawnerRequest, Variables
from caravel.serialization.modules.stored_environment import decode_environment
from caravel.worker.execution.executions import Execution

_ModuleNames = tuple[str, ...]
# Slow imports that a package makes on nearly any use. Executors would report them too, but only
# after each executor of the first run had made them.
_KNOWN_LAZY_IMPORTS = {"xarray": "dask.array", "rioxarray": "dask.array"}


class SpawnerRequests:
    def __init__(self, memory_share: int, arena_descriptor: int, has_gpus: bool = False) -> None:
        self._has_gpus = has_gpus
        self._memory_share = memory_share
        self._arena_descriptor = arena_descriptor
        self._environments: dict[BlobId | None, tuple[_ModuleNames, Variables]] = {}
        self._lazy_module_names: dict[_ModuleNames, _ModuleNames] = {}

    def build_default_request(self) -> SpawnerRequest:
        return SpawnerRequest(build_executor_settings(self._memory_share))

    def build_request(self, execution: Execution) -> SpawnerRequest:
        owner, _, cpu_count, gpu_devices = execution.executor_key
        module_names, variables = self._get_environment(execution)
        settings = build_executor_settings(self._memory_share, cpu_count)
        if directory := execution.spec.package_directory:
            settings = msgspec.structs.replace(settings, package_directory=directory)
        if self._has_gpus:
            settings = msgspec.structs.replace(settings, gpu_devices=gpu_devices)
            variables = tuple(item for item in variables if item[0] != b"CUDA_VISIBLE_DEVICES")
        return SpawnerRequest(
            settings,
            module_names,
            self._lazy_module_names.get(module_names, ()),
            variables,
            repr(owner) if variables else "",
            execution.spec.template.requires_isolation,
        )

    def add_lazy_modules(self, execution: Execution, names: Iterable[str]) -> None:
        """Let later executors with the packages of `execution` start with the modules `names`."""
        module_names, _ = self._get_environment(execution)
        known_names = self._lazy_module_names.pop(module_names, ())
        self._lazy_module_names[module_names] = _limit_names([*known_names, *names])
        if len(self._lazy_module_names) > limits.MAX_CACHED_ENVIRONMENT_COUNT:
            del self._lazy_module_names[next(iter(self._lazy_module_names))]

    def _get_environment(self, execution: Execution) -> tuple[_ModuleNames, Variables]:
        blob_id = execution.spec.template.environment_blob_id
        if execution.environment is not None and blob_id not in self._environments:
            if len(self._environments) >= limits.MAX_CACHED_ENVIRONMENT_COUNT:
                del self._environments[next(iter(self._environments))]
            # The executor gets the same error, and reports it as the task's.
            with contextlib.suppress(CaravelError, msgspec.DecodeError, OSError, UnicodeError):
                data = self._read_source(execution.environment)
                self._environments[blob_id] = _summarize_environment(data)
        return self._environments.get(blob_id, ((), ()))

    def _read_source(self, source: DataSource) -> bytes:
        if isinstance(source, bytes):
            return source
        if source.path is None:
            return os.pread(self._arena_descriptor, source.size, source.offset)
        with open(source.path, "rb") as file:
            return os.pread(file.fileno(), source.size, source.offset)


def _summarize_environment(data: bytes) -> tuple[_ModuleNames, Variables]:
    spec = decode_environment(data)
    module_names = spec.context.imported_modules + spec.preloaded_modules
    module_names += tuple(filter(None, map(_KNOWN_LAZY_IMPORTS.get, module_names)))
    variables = dict(spec.context.variables)
    if len(msgspec.msgpack.encode(variables)) > limits.MAX_TEMPLATE_VARIABLES_SIZE:
        return (), ()  # The executor sets the variables, and then imports everything itself.
    return _limit_names(module_names), tuple(variables.items())


def _limit_names(names: Iterable[str]) -> _ModuleNames:
    valid_names = [name for name in dict.fromkeys(names) if len(name) <= limits.MAX_NAME_LENGTH]
    return tuple(sorted(valid_names[: limits.MAX_TEMPLATE_MODULE_COUNT]))
