"""Prepares the fork server's memory so that executors copy few of its pages."""

import pickle
import socket
import sys

from caravel.executor.process import Executor
from caravel.protocol.executor_messages import ExecuteTask, ExecutorSettings, FunctionCode
from caravel.serialization.calls import DIRECT_FORMAT
from caravel.serialization.values import serialize_value
from caravel.transport.framing import FrameEncoder

# The interpreter specializes a function's bytecode in place during its first calls.
_WARM_UP_TASK_COUNT = 40
_NO_DESCRIPTOR = -1


def execute_sample_tasks() -> None:
    """Do the lazy imports and cache fills of the task path once, instead of in every executor."""
    values: list[object] = [0, {"key": (1.0, b"", "text")}]
    if numpy := sys.modules.get("numpy"):
        values += [numpy.zeros(8), numpy.zeros(1024), numpy.float64(0)]
    code = FunctionCode(b"".join(serialize_value(lambda value: value)), None, False)
    arguments = pickle.dumps((DIRECT_FORMAT, [(0,)], ()))
    encoder = FrameEncoder()
    executor_end, worker_end = socket.socketpair()
    with executor_end, worker_end:
        executor = Executor(executor_end, ExecutorSettings(0), _NO_DESCRIPTOR)
        for value in values * _WARM_UP_TASK_COUNT:
            data = b"".join(serialize_value(value))
            encoder.add_message(ExecuteTask((b"", None), code, arguments, [data], 0))
            worker_end.sendall(encoder.take_frame())
            executor.serve_task()
            worker_end.recv(len(data) + 64 * 1024)
