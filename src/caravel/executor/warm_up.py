"""Prepares the fork server's memory so that executors copy few of its pages.

The first calls of a function specialize its bytecode in place and fill the interpreter's caches.
In an executor, each of those writes would copy a page. See journal/cold-cache-cost.md.
"""

import ctypes
import marshal
import pickle
import socket
import sys

import msgspec

from caravel.executor.environment import Environment
from caravel.executor.global_generators import seed_tracker
from caravel.executor.process import Executor
from caravel.executor.process_state import ProcessState
from caravel.executor.secret_exposure import SecretExposure
from caravel.executor.variables import variable_tracker
from caravel.protocol.executor_messages import (
    ExecuteTask,
    ExecutorSettings,
    FunctionCode,
    encode_task,
)
from caravel.protocol.limits import KIB
from caravel.serialization.arguments.decoder import DIRECT_FORMAT
from caravel.serialization.modules.environment_spec import (
    EnvironmentSpec,
    ShippedModule,
    serialize_environment,
)
from caravel.serialization.values import serialize_value

_REPETITION_COUNT = 16
_NO_DESCRIPTOR = -1
_MAX_REPLY_SIZE = 64 * KIB
_SAMPLE_NAME = "caravel_warm_up_sample"
_SAMPLE_SOURCE = "import time\ndef return_value(value): return value"


def warm_up_fork_server() -> None:
    """Run the code of an executor's start and of its tasks. The process must have one thread."""
    values: list[object] = [0, bytes(8 * KIB), {"key": (1.0, b"", "text")}]
    if numpy := sys.modules.get("numpy"):
        values += [numpy.zeros(8), numpy.zeros(1024), numpy.float64(0)]
    tasks = [build_sample_task(value) for value in values]
    tasks += [msgspec.structs.replace(task, code=None, run_id="other") for task in tasks]
    # Replacing an inherited entry of the type cache would copy the page of its name.
    ctypes.pythonapi.PyType_ClearCache()
    for _ in range(_REPETITION_COUNT):
        _run_setup_steps()
        _execute_tasks(tasks)


def _run_setup_steps() -> None:
    """Run those steps of an executor's start that have no lasting effect here."""
    ctypes.pythonapi.PyOS_BeforeFork()
    ctypes.pythonapi.PyOS_AfterFork_Child()
    seed_tracker.reseed_numpy()


def build_sample_task(value: object) -> ExecuteTask:
    """Return a task that passes `value` to a function of a shipped module."""
    bytecode = marshal.dumps(compile(_SAMPLE_SOURCE, _SAMPLE_NAME, "exec"))
    spec = EnvironmentSpec(
        {_SAMPLE_NAME: ShippedModule(f"/{_SAMPLE_NAME}.py", None, bytecode, b"")}, b"", {}
    )
    variable_tracker.switch_environment(Environment(spec))
    function = b"".join(serialize_value(__import__(_SAMPLE_NAME).return_value))
    variable_tracker.switch_environment(None)
    code = FunctionCode(function, serialize_environment(spec), None)
    arguments = pickle.dumps((DIRECT_FORMAT, [(0,)], ()))
    data = b"".join(serialize_value(value))
    return ExecuteTask((b"function", b"environment"), code, arguments, [data], [])


def _execute_tasks(tasks: list[ExecuteTask]) -> None:
    executor_end, worker_end = socket.socketpair()
    with executor_end, worker_end, open("/proc/self/statm", "rb") as statm_file:
        state = ProcessState(sys.stderr.fileno())
        executor = Executor(
            executor_end, ExecutorSettings(0), _NO_DESCRIPTOR, state, SecretExposure()
        )
        executor.heap.start_monitoring(statm_file.fileno())
        for task in tasks:
            worker_end.sendall(b"".join(encode_task(msgspec.structs.replace(task))))
            executor.serve_task()
            worker_end.recv(_MAX_REPLY_SIZE)
    variable_tracker.switch_environment(None)
