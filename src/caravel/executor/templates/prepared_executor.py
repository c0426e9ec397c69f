"""An executor that a spawner sets up once, so that a fork only replaces its descriptors.

A fork copies a page for nearly every object that it uses. See journal/process-memory.md.
"""

import faulthandler
import os
import socket
from typing import NoReturn

from caravel.executor.leaks import LeakDetector
from caravel.executor.prctl import become_subreaper
from caravel.executor.process import Executor
from caravel.executor.process_state import ProcessState
from caravel.executor.secret_exposure import get_secret_exposure
from caravel.executor.templates.unseeded_generators import unseeded_generators
from caravel.executor.thread_pools import reset_thread_pools
from caravel.serialization.randomness.random_seeds import task_seeder

_ANCILLARY_SIZE = socket.CMSG_SPACE(64)


class PreparedExecutor:
    def __init__(self, memory_share: int) -> None:
        # Placeholders, which reserve the descriptor numbers.
        self._connection = socket.socket(socket.AF_UNIX)
        self._arena_descriptor = os.open(os.devnull, os.O_RDONLY)
        self._log_descriptor = os.open(os.devnull, os.O_RDONLY)
        faulthandler.enable()
        self._process_state = ProcessState(self._log_descriptor)
        self.executor = Executor(
            self._connection,
            memory_share,
            self._arena_descriptor,
            self._process_state,
            get_secret_exposure(),
        )

    def run_executor(self, connection_descriptor: int) -> NoReturn:
        """Serve a worker in a fork. Raise `ConnectionError` when it closes the connection."""
        connection, executor = self._connection, self.executor
        os.dup2(connection_descriptor, connection.fileno(), False)
        os.close(connection_descriptor)
        executor.pid = os.getpid()
        _, ancillary_items, _, _ = connection.recvmsg(1, _ANCILLARY_SIZE, socket.MSG_CMSG_CLOEXEC)
        if not ancillary_items:
            raise ConnectionResetError("the worker sent no descriptors")
        arena, log, liveness, executor.batch_descriptor = memoryview(ancillary_items[0][2]).cast(
            "i"
        )
        os.dup2(arena, self._arena_descriptor, False)
        os.dup2(log, self._log_descriptor, False)
        os.close(arena)
        os.close(log)
        self._process_state.restore_state()
        task_seeder.start_executor()
        unseeded_generators.reseed_generators()
        become_subreaper()  # A shell's background job then counts as a child.
        # The worker learns of a crash from the end of the stream, so no fork may keep it open.
        os.register_at_fork(after_in_child=connection.close)
        # Nor may a fork that returns from its task continue the batch.
        os.register_at_fork(after_in_child=lambda: setattr(executor, "batch_descriptor", -1))
        os.register_at_fork(after_in_child=reset_thread_pools)
        statm = os.open("/proc/self/statm", os.O_RDONLY)
        executor.heap.start_monitoring(statm)
        descriptors = [connection.fileno(), self._arena_descriptor, self._log_descriptor]
        executor.leak_detector = LeakDetector(
            [*descriptors, liveness, executor.batch_descriptor, statm]
        )
        executor.serve_forever()
