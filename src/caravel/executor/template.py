"""An executor that the fork server sets up once, so that a fork only replaces its descriptors.

A fork copies a page for nearly every object that it uses. See journal/process-memory.md.
"""

import faulthandler
import os
import socket
from typing import NoReturn

import msgspec

from caravel.executor import process_setup
from caravel.executor.global_generators import seed_tracker
from caravel.executor.heap import configure_allocator
from caravel.executor.process import Executor
from caravel.executor.process_state import ProcessState
from caravel.executor.secret_exposure import pop_secret_exposure
from caravel.executor.variables import variable_tracker
from caravel.executor.warm_up import build_sample_task
from caravel.protocol.executor_messages import ExecutorGreeting, ExecutorSettings

_GDAL_CACHE_VARIABLE = "GDAL_CACHEMAX"
_ANCILLARY_SIZE = socket.CMSG_SPACE(64)


class ExecutorTemplate:
    def __init__(self) -> None:
        # Placeholders, which reserve the descriptor numbers.
        self._connection = socket.socket(socket.AF_UNIX)
        self._arena_descriptor = os.open(os.devnull, os.O_RDONLY)
        self._log_descriptor = os.open(os.devnull, os.O_RDONLY)
        faulthandler.enable()
        self._process_state = ProcessState(self._log_descriptor)
        self._sample_task = build_sample_task(b"")
        self._has_operator_gdal_cache = _GDAL_CACHE_VARIABLE in os.environ
        self._secret_exposure = pop_secret_exposure()
        self._settings_data: bytes | None = None

    def apply_settings(self, data: bytes) -> None:
        """Call this before the fork. The workers of a machine usually have equal settings."""
        if data == self._settings_data:
            return
        settings = msgspec.msgpack.decode(data, type=ExecutorSettings)
        if not self._has_operator_gdal_cache:
            megabytes = process_setup.compute_gdal_cache_megabytes(settings.memory_share)
            os.environ[_GDAL_CACHE_VARIABLE] = str(megabytes)
        configure_allocator(settings.memory_share)
        self._executor = Executor(
            self._connection,
            settings,
            self._arena_descriptor,
            self._process_state,
            self._secret_exposure,
        )
        self._settings_data = data

    def run_executor(self, connection_descriptor: int, exit_socket_path: str) -> NoReturn:
        """Serve a worker in a fork. Raise `ConnectionError` when it closes the connection."""
        connection, executor = self._connection, self._executor
        os.dup2(connection_descriptor, connection.fileno(), False)
        os.close(connection_descriptor)
        executor.pid = os.getpid()
        connection.sendall(msgspec.msgpack.encode(ExecutorGreeting(executor.pid, exit_socket_path)))
        _, ancillary_items, _, _ = connection.recvmsg(1, _ANCILLARY_SIZE, socket.MSG_CMSG_CLOEXEC)
        if not ancillary_items:
            raise ConnectionResetError("the worker sent no descriptors")
        descriptors = memoryview(ancillary_items[0][2]).cast("i")
        # The third is the liveness pipe, which only has to stay open.
        arena_descriptor, log_descriptor, _, executor.batch_descriptor = descriptors
        os.dup2(self._arena_descriptor, 0)  # The placeholder is the null device.
        os.dup2(arena_descriptor, self._arena_descriptor, False)
        os.dup2(log_descriptor, self._log_descriptor, False)
        os.close(arena_descriptor)
        os.close(log_descriptor)
        self._process_state.restore_state()
        seed_tracker.reseed_numpy()
        # The worker learns of a crash from the end of the stream, so no fork may keep it open.
        os.register_at_fork(after_in_child=connection.close)
        # Nor may a fork that returns from its task continue the batch.
        os.register_at_fork(after_in_child=lambda: setattr(executor, "batch_descriptor", -1))
        # A first task causes about 100 copy-on-write faults. This takes them before load arrives.
        executor.execute_task(self._sample_task)
        variable_tracker.end_task()
        executor.heap.start_monitoring(os.open("/proc/self/statm", os.O_RDONLY))
        executor.serve_forever()
