"""Prepares a spawner's memory so that executors copy few of its pages.

The first calls of a function specialize its bytecode in place and fill the interpreter's caches.
In an executor, each of those writes would copy a page. See journal/cold-cache-cost.md.
"""

import contextvars
import ctypes
import pickle
import socket
import sys
from collections.abc import Callable
from typing import Any, cast

import msgspec

from caravel.executor.leaks import LeakDetector
from caravel.executor.process import Executor
from caravel.executor.process_state import ProcessState
from caravel.executor.secret_exposure import SecretExposure
from caravel.protocol.executor_messages import ExecuteTask, encode_task
from caravel.protocol.limits import KIB
from caravel.serialization.adapters.registry import list_active_adapters
from caravel.serialization.arguments.decoder import DIRECT_FORMAT
from caravel.serialization.context.library_options import default_options
from caravel.serialization.randomness.random_seeds import task_seeder
from caravel.serialization.values import serialize_value

_REPETITION_COUNT = 16
_NO_DESCRIPTOR = -1
_MAX_REPLY_SIZE = 64 * KIB


class _SampleFunctions:
    """Replaces `FunctionCache`, which binds its process to one client."""

    def prepare_function(self, *_: object) -> Callable[[object], object]:
        return lambda value: value

    def prove_purity(self, key: object) -> None:
        return None


def warm_up_spawner() -> None:
    """Run the code of an executor's start and of its tasks. The process must have one thread."""
    list_active_adapters()  # So that no executor imports them.
    # Replacing an inherited entry of the type cache would copy the page of its name.
    ctypes.pythonapi.PyType_ClearCache()
    # Tasks run in empty contexts, which lack the context variables that imports have set.
    contextvars.Context().run(default_options.record_options)
    for _ in range(_REPETITION_COUNT):
        _run_setup_steps()
    run_sample_tasks(_REPETITION_COUNT)


def run_sample_tasks(repetition_count: int) -> None:
    values: list[object] = [0, bytes(8 * KIB), {"key": (1.0, b"", "text")}]
    if numpy := sys.modules.get("numpy"):
        values += [numpy.zeros(8), numpy.zeros(1024), [numpy.zeros(1024)], numpy.float64(0)]
    tasks = [_build_sample_task(value) for value in values]
    for _ in range(repetition_count):
        _execute_tasks(tasks)


def _run_setup_steps() -> None:
    """Run those steps of an executor's start that have no lasting effect here."""
    ctypes.pythonapi.PyOS_BeforeFork()
    ctypes.pythonapi.PyOS_AfterFork_Child()
    task_seeder.start_executor()


def _build_sample_task(value: object) -> ExecuteTask:
    arguments = pickle.dumps((DIRECT_FORMAT, [(0,)], ()))
    return ExecuteTask((b"function", None), None, arguments, [b"".join(serialize_value(value))], [])


def _execute_tasks(tasks: list[ExecuteTask]) -> None:
    executor_end, worker_end = socket.socketpair()
    with executor_end, worker_end, open("/proc/self/statm", "rb") as statm_file:
        state = ProcessState(sys.stderr.fileno())
        executor = Executor(executor_end, 0, _NO_DESCRIPTOR, state, SecretExposure())
        executor.functions = cast(Any, _SampleFunctions())
        executor.leak_detector = LeakDetector([])
        executor.heap.start_monitoring(statm_file.fileno())
        for task in tasks:
            worker_end.sendall(b"".join(encode_task(msgspec.structs.replace(task))))
            executor.serve_task()
            worker_end.recv(_MAX_REPLY_SIZE)
        executor.leak_detector.close()
