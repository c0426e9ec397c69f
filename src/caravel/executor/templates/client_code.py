"""Loads a client's context and functions into its spawner, so that its executors need not."""

import contextvars
import gc
import socket
import sys
from types import FrameType

import msgspec

from caravel.executor.process import Executor
from caravel.executor.templates.fork_safety import ForkSafetyCheck
from caravel.executor.templates.unseeded_generators import unseeded_generators
from caravel.executor.templates.warm_up import run_sample_tasks
from caravel.protocol.executor_messages import LoadFunction
from caravel.protocol.limits import MAX_SPAWNER_FUNCTION_COUNT
from caravel.serialization.context.user_code import is_user_file

_MAX_COUNTED_FUNCTION_COUNT = 1024
_WARM_UP_COUNT = 12
_IMPORTABLE_PACKAGES = sys.stdlib_module_names | {"caravel"}
_decode_request = msgspec.msgpack.Decoder(LoadFunction).decode


class _RefusedCall(BaseException):
    """No handler for `Exception` may continue the load."""


class ClientCode:
    def __init__(self, client_digest: bytes, executor: Executor) -> None:
        self.client_digest = client_digest
        self.is_forkable = True
        self._function_ids: set[bytes] = set()  # Those received. b"" stands for the context.
        self._executor = executor
        self._request_counts: dict[bytes, int] = {}

    def has_function(self, function_id: bytes) -> bool:
        return function_id in self._executor.functions.preloaded_ids

    def count_request(self, function_id: bytes) -> bool:
        """Return whether to ask for the code. A worker may fail to send it, so this repeats."""
        known_ids = self._function_ids
        if function_id in known_ids or len(known_ids) > MAX_SPAWNER_FUNCTION_COUNT:
            return False
        if len(self._request_counts) >= _MAX_COUNTED_FUNCTION_COUNT:
            self._request_counts.clear()
        count = self._request_counts[function_id] = self._request_counts.get(function_id, 0) + 1
        return count > 1 and count.bit_count() == 1

    def receive_code(self, connection: socket.socket) -> None:
        with connection.makefile("rb") as file:
            request = _decode_request(file.read())
        function_id = request.function_key[0] if request.code.function else b""
        if self.is_forkable and function_id not in self._function_ids:
            self._load_code(request)
            if self.is_forkable and not self._function_ids:
                run_sample_tasks(1)  # The context has invalidated the interpreter's caches.
            gc.freeze()
            self._function_ids |= {b"", function_id}

    def _load_code(self, request: LoadFunction) -> None:
        safety_check = ForkSafetyCheck()
        try:
            with unseeded_generators.record_generators():
                sys.settrace(self._check_call)
                try:
                    self._preload_function(request)
                finally:
                    sys.settrace(None)
            self.is_forkable &= unseeded_generators.can_reseed and safety_check.is_fork_safe()
            for _ in range(_WARM_UP_COUNT if self.is_forkable else 0):
                self._preload_function(request)
        except BaseException:  # Each executor gets the error itself, and reports it.
            self.is_forkable = False

    def _preload_function(self, request: LoadFunction) -> None:
        contextvars.Context().run(self._executor.preload_function, request, False)

    def _check_call(self, frame: FrameType, event: str, argument: object) -> None:
        """The user's code may expect its own process, and an import may take any time."""
        code, module_name = frame.f_code, str(frame.f_globals.get("__name__"))
        if module_name.startswith("namedtuple_"):
            return  # `collections` generates `__new__` in such a namespace, from a string.
        if is_user_file(code.co_filename) or (
            code.co_name == "<module>" and module_name.partition(".")[0] not in _IMPORTABLE_PACKAGES
        ):
            self.is_forkable = False
            raise _RefusedCall
