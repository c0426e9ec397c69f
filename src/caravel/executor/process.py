"""The executor's main loop: receive a task, call its function, reply."""

import contextlib
import faulthandler
import os
import select
import socket
import sys
import time

import msgspec

from caravel.executor import process_setup
from caravel.executor.child_processes import exit_forked_child
from caravel.executor.failures import build_failure, set_arguments_text
from caravel.executor.functions import FunctionCache
from caravel.executor.heap import TRIM_INTERVAL_S, HeapMonitor, configure_allocator
from caravel.executor.inputs import InputReader
from caravel.executor.outputs import OutputWriter
from caravel.executor.process_state import ProcessState
from caravel.executor.variables import variable_tracker
from caravel.protocol.executor_messages import (
    AddInputs,
    AllocateOutput,
    DataSource,
    ExecuteTask,
    ExecutorGreeting,
    ExecutorReply,
    ExecutorRequest,
    ExecutorSettings,
    FileRange,
    FunctionStarted,
    OutputAllocated,
    TaskFailed,
    TaskSucceeded,
)
from caravel.protocol.identifiers import compute_digest
from caravel.protocol.limits import KIB, MAX_HEAP_OBJECT_SIZE
from caravel.protocol.tasks import FailureKind
from caravel.serialization.calls import describe_arguments, load_arguments
from caravel.serialization.values import serialize_output
from caravel.transport.framing import FrameDecoder, FrameEncoder, get_decoder

_RECEIVE_SIZE = 96 * KIB
# Built before the fork, so that executors share the decoders' memory.
_decode_settings = msgspec.msgpack.Decoder(ExecutorSettings).decode
get_decoder(ExecutorRequest)


class _WorkerChannel:
    """Blocking, framed messages to and from the worker."""

    def __init__(self, connection: socket.socket) -> None:
        self._connection = connection
        self._poller = select.poll()
        self._poller.register(connection, select.POLLIN)
        self._encoder = FrameEncoder()
        self._decoder = FrameDecoder(ExecutorRequest)
        self._requests: list[ExecutorRequest] = []

    def wait_for_request(self, timeout_s: float) -> bool:
        return bool(self._requests or self._poller.poll(timeout_s * 1000))

    def receive_request(self) -> ExecutorRequest:
        while not self._requests:
            # A blocked `recv` would also wake, for nothing, when the worker reads the last reply.
            self._poller.poll()
            data = self._connection.recv(_RECEIVE_SIZE)
            if not data:
                raise ConnectionResetError("the worker closed the executor's connection")
            self._requests = self._decoder.decode_messages(data)
        return self._requests.pop(0)

    def send_reply(self, reply: ExecutorReply) -> None:
        self._encoder.add_message(reply)
        self._connection.sendall(self._encoder.take_frame())


class Executor:
    def __init__(
        self, connection: socket.socket, settings: ExecutorSettings, arena_descriptor: int
    ) -> None:
        self._channel = _WorkerChannel(connection)
        self._reader = InputReader(arena_descriptor)
        self._writer = OutputWriter(arena_descriptor)
        self._functions = FunctionCache(self._reader.copy_data)
        self._heap = HeapMonitor(settings.memory_share)
        self._standard_streams = sys.stdout, sys.stderr
        self._process_state = ProcessState()
        self._pid = os.getpid()
        self._last_output_size = 0  # If it was large. It predicts the next task's allocations.

    def serve_task(self) -> None:
        if self._heap.is_trim_pending and not self._channel.wait_for_request(TRIM_INTERVAL_S):
            self._heap.trim_heap()
        task = self._channel.receive_request()
        if type(task) is not ExecuteTask:
            task = self._receive_wide_task(task)
        reply = self.execute_task(task)
        if not self._process_state.restore_state():
            reply.should_retire = True
        if type(reply) is TaskFailed:
            with contextlib.suppress(OSError):
                set_arguments_text(reply.failure, self._describe_arguments(task))
        variable_tracker.end_task()
        # The reply lets the worker recycle the inputs' memory, so they are released first.
        if not self._reader.release_inputs():
            reply.should_retire = True
        task.inputs.clear()
        if not self._heap.check_heap():
            reply.should_retire = True
        sys.stdout, sys.stderr = self._standard_streams
        try:
            sys.stdout.flush()
            sys.stderr.flush()
        except (OSError, ValueError):
            reply.should_retire = True  # The task closed a stream that later tasks need.
        self._channel.send_reply(reply)

    def _receive_wide_task(self, request: ExecutorRequest) -> ExecuteTask:
        leading_inputs: list[DataSource] = []
        while isinstance(request, AddInputs):
            leading_inputs += request.inputs
            request = self._channel.receive_request()
        assert isinstance(request, ExecuteTask)
        request.inputs[:0] = leading_inputs
        return request

    def execute_task(self, task: ExecuteTask) -> TaskSucceeded | TaskFailed:
        """Run `task`. Only this frame refers to the task's values, so they end with it."""
        load_value = self._reader.load_value
        input_count = len(task.inputs) - task.literal_count
        error_prefix = "cannot load the function: "
        try:
            function = self._functions.prepare_function(task.function_key, task.code)
            variable_tracker.begin_task()
            error_prefix = "cannot load the arguments: "
            payload_size, self._last_output_size = self._last_output_size, 0
            for source in task.inputs:
                if type(source) is FileRange:
                    payload_size += source.size
            if payload_size:
                self._heap.prepare_heap(payload_size)
            values = []
            for index in range(input_count):
                # Each source is freed at once, so that a wide join needs memory for one copy only.
                source, task.inputs[index] = task.inputs[index], b""
                values.append(load_value(source))
            literals = self._read_literals(task) if task.literal_count else []
            args, kwargs = load_arguments(task.arguments, values, literals)
            error_prefix = ""
            if task.should_report_start:
                self._channel.send_reply(FunctionStarted())
            started_at, start = time.time(), time.monotonic()
            result = function(*args, **kwargs)
            duration_s = time.monotonic() - start
            error_prefix = "cannot serialize the return value: "
            segments = serialize_output(result, task.expected_digest)
            size = sum(map(len, segments))
            if size <= MAX_HEAP_OBJECT_SIZE:
                data = b"".join(segments)
                return TaskSucceeded(compute_digest(data), size, data, started_at, duration_s)
            error_prefix = f"cannot store the return value of size={size}: "
            self._last_output_size = size
            self._channel.send_reply(AllocateOutput(size))
            response = self._channel.receive_request()
            assert isinstance(response, OutputAllocated)
            digest = self._writer.write_output(segments, response.destination)
            return TaskSucceeded(digest, size, None, started_at, duration_s)
        except BaseException as error:
            if os.getpid() != self._pid:
                exit_forked_child(error)
            is_retryable = not error_prefix or isinstance(error, OSError | MemoryError)
            kind: FailureKind = "exception" if is_retryable else "serialization"
            return TaskFailed(build_failure(kind, error, error_prefix))

    def _read_literals(self, task: ExecuteTask) -> list[memoryview]:
        input_count = len(task.inputs) - task.literal_count
        return list(map(self._reader.read_input, task.inputs[input_count:]))

    def _describe_arguments(self, task: ExecuteTask) -> str:
        input_count = len(task.inputs) - task.literal_count
        return describe_arguments(task.arguments, input_count, self._read_literals(task))


def run_executor(
    connection: socket.socket, exit_socket_path: str, sample_task: ExecuteTask
) -> None:
    """Serve the worker at the other end of `connection`. Raise `ConnectionError` when it closes."""
    connection.sendall(msgspec.msgpack.encode(ExecutorGreeting(os.getpid(), exit_socket_path)))
    data, descriptors, _, _ = socket.recv_fds(connection, 8 * KIB, 3)
    if not data:
        return
    settings = _decode_settings(data)
    arena_descriptor, log_descriptor, liveness_descriptor = descriptors
    for descriptor in descriptors:
        os.set_inheritable(descriptor, False)
    process_setup.arm_liveness_pipe(liveness_descriptor)
    process_setup.redirect_standard_streams(log_descriptor)
    process_setup.configure_libraries(settings.memory_share)
    configure_allocator(settings.memory_share)
    faulthandler.enable()
    # The worker learns of a crash from the end of the stream, so no fork may keep it open.
    os.register_at_fork(after_in_child=connection.close)
    executor = Executor(connection, settings, arena_descriptor)
    # A first task causes about 200 copy-on-write faults. This takes them before load arrives.
    executor.execute_task(sample_task)
    variable_tracker.end_task()
    while True:
        executor.serve_task()
