"""Describes an executor to start, and the code that it may load before its first task."""

import hashlib

import msgspec

from caravel.executor.templates.spawn_requests import CLIENT_DIGEST_SIZE
from caravel.protocol.executor_messages import FileRange, FunctionCode, LoadFunction
from caravel.protocol.limits import MAX_PRELOADED_FUNCTION_SIZE
from caravel.protocol.template_messages import SpawnerRequest
from caravel.worker.execution.executions import Execution


class ExecutorOrder:
    """`client_digest` and `function_id` are empty if that code must wait for a task."""

    def __init__(self, execution: Execution, spawner_request: SpawnerRequest) -> None:
        self.key = execution.executor_key
        self.spawner_request = spawner_request
        self.client_digest = self.function_id = b""
        self.load_request: LoadFunction | None = None
        spec, function, environment = execution.spec, execution.function, execution.environment
        if isinstance(environment, FileRange):  # Only an execution pins a range of the arena.
            return
        if self.key.gpu_devices:  # Its code may take a device's memory as it loads.
            return
        key_data = msgspec.msgpack.encode(self.key)
        self.client_digest = hashlib.blake2b(key_data, digest_size=CLIENT_DIGEST_SIZE).digest()
        code = FunctionCode(b"", environment, None, execution.get_user_key())
        is_small = isinstance(function, bytes) and len(function) <= MAX_PRELOADED_FUNCTION_SIZE
        if is_small and not (spec.literal_blob_ids or spec.template.literal_list_id):
            self.function_id, code.function = spec.template.function_blob_id, function
        self.load_request = LoadFunction(
            execution.function_key, code, spec.run_id, spec.template.requires_isolation
        )
