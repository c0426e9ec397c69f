"""The executor's main loop: receive a task, call its function, reply."""

import contextlib
import contextvars
import functools
import socket
import sys
from collections.abc import Callable, Sequence
from os import getpid
from time import monotonic, time  # Bound here, since a task's state may patch the modules.
from typing import Any, NoReturn

from caravel.executor.argument_cache import ArgumentCache, CachingLoader
from caravel.executor.batches import advance_batch
from caravel.executor.channel import WorkerChannel
from caravel.executor.child_processes import exit_forked_child
from caravel.executor.failures import build_failure, select_failure_kind, set_arguments_text
from caravel.executor.functions import FunctionCache
from caravel.executor.heap import TRIM_INTERVAL_S, HeapMonitor
from caravel.executor.inputs import InputReader, LiteralViews
from caravel.executor.lazy_imports import LazyImportRecorder
from caravel.executor.leaks import LeakDetector
from caravel.executor.lock_guard import check_locked_updates, start_lock_guard, stop_lock_guard
from caravel.executor.open_writers import flush_writers, has_open_upload
from caravel.executor.outputs import OutputWriter
from caravel.executor.process_state import ProcessState
from caravel.executor.secret_exposure import SecretExposure, build_exposure_error
from caravel.executor.selected_inputs import TaskSelections, build_item_failure
from caravel.executor.task_requests import TaskRequests
from caravel.protocol.errors import GraphError
from caravel.protocol.executor_messages import (
    AllocateOutput,
    DataSource,
    ExecuteBatch,
    ExecuteTask,
    ExecutorChanged,
    FileRange,
    FunctionKey,
    FunctionStarted,
    Leaks,
    LoadFunction,
    OutputAllocated,
    TaskFailed,
    TaskSucceeded,
)
from caravel.protocol.identifiers import compute_digest
from caravel.protocol.item_selections import read_selections
from caravel.protocol.limits import MAX_HEAP_OBJECT_SIZE
from caravel.protocol.output_forms import CommittedForm
from caravel.serialization.arguments.decoder import (
    describe_arguments,
    has_plain_arguments,
    load_arguments,
)
from caravel.serialization.arguments.running_task import running_task
from caravel.serialization.context.task_modes import task_modes
from caravel.serialization.outputs import SerializedOutput, reproduce_output, serialize_output
from caravel.serialization.parts.loading import ItemLoader
from caravel.serialization.randomness.generators import call_task_function
from caravel.serialization.randomness.random_seeds import task_seeder
from caravel.serialization.shared_state import shared_state
from caravel.serialization.task_state.purity import PurityProof
from caravel.serialization.user_classes.class_scope import ClassScope
from caravel.serialization.user_classes.classes import release_defined_classes
from caravel.serialization.values import deserialize_value
from caravel.task_io.listing_caches import invalidate_listings
from caravel.task_io.task_hooks import task_hooks

# For longer tasks, a purity proof would cost more than the resets that it saves.
_MAX_SHORT_DURATION_S = 0.001


class Executor:
    leak_detector: LeakDetector  # Set after the fork.

    def __init__(
        self,
        connection: socket.socket,
        memory_share: int,
        arena_descriptor: int,
        process_state: ProcessState,
        secret_exposure: SecretExposure,
    ) -> None:
        self.pid = getpid()
        self.batch_descriptor = -1  # Set after the fork.
        self.heap = HeapMonitor(memory_share)
        self._channel = WorkerChannel(connection)
        self._requests = TaskRequests(self._channel)
        self._reader = InputReader(arena_descriptor)
        self._writer = OutputWriter(arena_descriptor)
        self.functions = FunctionCache(self._reader.copy_data, self.heap.reset_size_limit)
        self._arguments = ArgumentCache(self.heap.growth_limit // 2)
        self._standard_streams = sys.stdout, sys.stderr
        self._standard_input = sys.stdin
        self._process_state = process_state
        self._secret_exposure = secret_exposure
        self._lazy_imports = LazyImportRecorder()
        self._reported_state = Leaks.NONE, 0
        self._last_output_size = 0  # If it was large. It predicts the next task's allocations.
        self._last_duration_s = 0.0
        self._function_key: FunctionKey | None = None  # Of the last task.
        # Set if that task was a pure call, which left the process as it was prepared.
        self._pure_function: Callable[..., Any] | None = None
        self._repeated_proof: PurityProof | None = None  # Set if such a call may end its proof.
        self._leaks = Leaks.NONE
        self._item_loader: ItemLoader | None = None  # Set if the running task takes items.
        self._needs_leak_check = True  # Even after a pure task.
        task_modes.defer_modes()

    def serve_forever(self) -> NoReturn:
        while True:
            self.serve_task()

    def serve_task(self) -> None:
        if self.heap.is_trim_pending and not self._channel.wait_for_request(TRIM_INTERVAL_S):
            self.heap.trim_heap()
        request = self._channel.receive_request()
        if type(request) is ExecuteTask:
            reply = self.run_task(request)
        elif type(request) is LoadFunction:
            try:
                contextvars.Context().run(self.preload_function, request, True)
            except BaseException as error:
                if getpid() != self.pid:
                    exit_forked_child(error)
            return
        else:
            assert type(request) is ExecuteBatch
            reply = self.run_task(request.tasks[0])
            for task in request.tasks[1:]:
                # The worker attributes a leak to the batch's last task, and so to its run.
                has_new_leak = self._leaks is Leaks.RUN_RESOURCES is not self._reported_state[0]
                if has_new_leak or not advance_batch(self.batch_descriptor, reply):
                    break
                reply = self.run_task(task)
        self._send_last_reply(reply)

    def preload_function(self, request: LoadFunction, may_run_setups: bool) -> None:
        self._pure_function, self._needs_leak_check = None, True
        if not (request.requires_isolation and self._secret_exposure.describe_exposure()):
            key, code, run_id = request.function_key, request.code, request.run_id
            self.functions.preload_function(key, code, run_id, may_run_setups)

    def _send_last_reply(self, reply: TaskSucceeded | TaskFailed) -> None:
        state = self._leaks, self.heap.grown_size
        if state == self._reported_state and not self._lazy_imports.module_names:
            self._channel.send_reply(reply)
        else:
            self._reported_state = state
            change = ExecutorChanged(*state, self._lazy_imports.take_module_names())
            self._channel.send_reply(change, reply)

    def run_task(self, task: ExecuteTask) -> TaskSucceeded | TaskFailed:
        """Execute `task`, and prepare the process for the next one."""
        if task.requires_isolation and (exposure := self._secret_exposure.describe_exposure()):
            error = build_exposure_error(exposure)
            # The worker expects this process to have cached the function and read the inputs.
            return TaskFailed(build_failure("declined", error, ""), should_retire=True)
        reply = contextvars.Context().run(self.execute_task, task)
        sys.stdin, (sys.stdout, sys.stderr) = self._standard_input, self._standard_streams
        if self._pure_function is None:
            reply = self._clean_up_task(task, reply)
        elif self._needs_leak_check:
            reply = self._check_leaks(reply)
        if not self.heap.check_heap():
            reply.should_retire = True
        if not self._flush_streams():
            reply.should_retire = True  # The task closed a stream that later tasks need.
        return reply

    def _check_leaks(self, reply: TaskSucceeded | TaskFailed) -> TaskSucceeded | TaskFailed:
        """Flush the task's files. Its successors and its client can read them after the reply."""
        try:
            descriptors = self.leak_detector.list_written_descriptors()
            if descriptors or has_open_upload():
                reply = self._flush_files(descriptors, reply)
            self._leaks = self.leak_detector.find_leaks()
        except OSError:
            reply.should_retire = True
        self._needs_leak_check = self._leaks is not Leaks.NONE
        return reply

    def _flush_files(
        self, descriptors: set[int], reply: TaskSucceeded | TaskFailed
    ) -> TaskSucceeded | TaskFailed:
        try:
            if flush_writers(descriptors):
                reply.should_retire = True  # A cache may hold a file that is now closed.
        except Exception as error:
            if type(reply) is TaskSucceeded:
                prefix = "cannot flush a file that the task left open: "
                reply = TaskFailed(build_failure(select_failure_kind(error, ""), error, prefix))
            reply.should_retire = True
        return reply

    def _clean_up_task(
        self, task: ExecuteTask, reply: TaskSucceeded | TaskFailed
    ) -> TaskSucceeded | TaskFailed:
        if task_hooks.needs_checkpoint and type(reply) is TaskSucceeded:
            reply.needs_checkpoint = True
        invalidate_listings()  # The next task may read what another executor has written.
        is_restored = self._process_state.restore_state()
        reply = self._check_leaks(reply)
        if not is_restored:
            reply.should_retire = True
        if type(reply) is TaskFailed:
            if not reply.failure.is_of_item:
                with contextlib.suppress(OSError):
                    set_arguments_text(reply.failure, self._describe_arguments(task))
            if int in map(type, task.inputs):
                reply.should_retire = True  # The channel has unread inputs.
        # The reply lets the worker recycle the inputs' memory, so they are released first.
        if not self._reader.release_inputs():
            reply.should_retire = True
        return reply

    def _flush_streams(self) -> bool:
        try:
            for stream in self._standard_streams:
                stream.flush()
        except (OSError, ValueError):
            return False
        return True

    def execute_task(self, task: ExecuteTask) -> TaskSucceeded | TaskFailed:
        """Only this frame refers to the task's values, so they end with it."""
        error_prefix = "cannot load the function: "
        try:
            function, self._pure_function = self._pure_function, None
            is_pure = (
                function is not None
                and task.function_key == self._function_key
                and task.code is None
                and (self._repeated_proof is None or self._repeated_proof.is_valid())
                and has_plain_arguments(task.arguments, task.inputs)
            )
            if function is None or not is_pure:
                function, is_pure = self._prepare_function(task)
            error_prefix = "cannot load the arguments: "
            if is_pure:
                values = list(map(deserialize_value, task.inputs))  # type: ignore[arg-type]
                args, kwargs = load_arguments(task.arguments, values, ())
            else:
                values, args, kwargs = self._load_arguments(task)
                task_seeder.seed_generators(task.random_seed)
                running_task.run_id, running_task.input_digests = task.run_id, task.input_digests
                running_task.inputs, running_task.input_positions = values, None
            error_prefix = ""
            if task.should_report_start:
                self._channel.send_reply(FunctionStarted())
            started_at, start = time(), monotonic()
            self._requests.start_task(self.pid, task)
            is_exempt = is_pure or task.is_exclusive
            if locks := () if is_exempt else self.functions.get_guarded_locks(task.function_key):
                start_lock_guard(locks)
            try:
                task_modes.enter_modes()
                result = call_task_function(function, args, kwargs)
            finally:
                self._requests.end_task()
                task_modes.defer_modes()
                if locks:
                    stop_lock_guard()
            duration_s = self._last_duration_s = monotonic() - start
            if not is_pure and getpid() != self.pid:
                print(f"a fork of the task, pid={getpid()}, returned, and exits", file=sys.stderr)
                raise SystemExit  # A fork must not write to the task's destination.
            if locks:
                check_locked_updates()
            error_prefix = "cannot serialize the return value: "
            try:
                output, is_graph = self._serialize_output(task, result), False
            except GraphError:  # A node refuses to be pickled.
                is_graph = True
            if is_graph:
                error_prefix = "cannot add the returned graph: "
                output = serialize_output(None)
                output.segments = [self._serialize_graph(task, result)]
            segments = output.segments
            size = sum(map(len, segments))
            reply = TaskSucceeded(
                b"",
                size,
                None,
                started_at,
                duration_s,
                False,
                is_graph,
                output.unverified_name,
                0 if is_pure else task_seeder.find_drawn_mask(),
                output.has_globals,
                False,
                output.format_version,
                output.value_digest,
                output.remainder,
            )
            reply.parts = output.parts
            if self._item_loader is not None:
                reply.drawn_mask |= self._item_loader.drawn_mask
            if size <= MAX_HEAP_OBJECT_SIZE:
                reply.data = b"".join(segments)
                reply.digest = compute_digest(reply.data)
                if is_pure:
                    self._pure_function = function
                return reply
            error_prefix = f"cannot store the return value of size={size}: "
            self._last_output_size = size
            destination = task.destination
            if destination is None or destination.size < size:
                destination = self._allocate_output(size)
            destination.size = size
            self._flush_streams()  # A kill during the write would lose an unterminated log line.
            reply.digest = self._writer.write_output(segments, destination)
            return reply
        except BaseException as error:
            if getpid() != self.pid:
                exit_forked_child(error)
            context = self.functions.context if isinstance(error, OSError) else None
            if context and (problem := context.working_directory.describe_problem()):
                error.add_note(problem)
            if self._item_loader is not None and self._item_loader.failed_keys:
                return TaskFailed(build_item_failure(error, *self._item_loader.failed_keys))
            kind = select_failure_kind(error, error_prefix)
            return TaskFailed(build_failure(kind, error, error_prefix))
        finally:
            running_task.inputs, running_task.input_positions = (), None
            self._item_loader = running_task.selected_inputs = None
            shared_state.generators.clear()
            shared_state.guarded_views.clear()
            release_defined_classes()

    def _prepare_function(self, task: ExecuteTask) -> tuple[Callable[..., Any], bool]:
        """Return the function, and whether this call of it is pure."""
        if task.code is not None and task.code.evicted_key is not None:
            self.functions.evict_function(task.code.evicted_key)
        key = self._function_key = task.function_key
        function = self.functions.prepare_function(key, task.code, task.run_id, task.literals)
        if task.code is not None:
            self._lazy_imports.start_recording()
            return function, False
        # A large output needs the preparation of the heap.
        is_light = self._last_duration_s < _MAX_SHORT_DURATION_S and not self._last_output_size
        if not (is_light and (proof := self.functions.prove_purity(key))):
            return function, False
        self._repeated_proof = proof if proof.has_mutable_state else None
        return function, has_plain_arguments(task.arguments, task.inputs)

    def _load_arguments(
        self, task: ExecuteTask
    ) -> tuple[list[object], Sequence[Any], dict[str, Any]]:
        """Return the inputs, the positional arguments and the keyword arguments."""
        payload_size, self._last_output_size = self._last_output_size, 0
        for source in task.inputs:
            if type(source) is FileRange:
                payload_size += source.size
        for literal in task.literals:
            if type(literal) is FileRange:
                payload_size += literal.size
        for bundle, _ in task.part_bundles:
            if type(bundle) is FileRange:
                payload_size += bundle.size
        if payload_size:
            self.heap.prepare_heap(payload_size)
        self._arguments.start_task()
        with ClassScope():
            values = self._load_inputs(task)
            if not task.literals:
                return values, *load_arguments(task.arguments, values, ())
            literals = LiteralViews(self._reader, task.literals)
            loader = CachingLoader(self._arguments, task, values, literals)
            return values, *load_arguments(task.arguments, values, literals, loader)

    def _load_inputs(self, task: ExecuteTask) -> list[object]:
        """Return the values to which the arguments refer."""
        read_bytes = self._channel.read_bytes
        if selections := read_selections(task.arguments, len(task.inputs)):
            task.inputs = [bytes(read_bytes(x)) if isinstance(x, int) else x for x in task.inputs]
            selected = running_task.selected_inputs = TaskSelections(task, selections, self._reader)
            self._item_loader = selected.loader
            return selected.load_values(functools.partial(self._load_input, task))
        values: list[object] = []
        for position, item in enumerate(task.inputs):
            source = read_bytes(item) if isinstance(item, int) else item
            values.append(self._load_input(task, position, source))
            # Each source is freed at once, so that a wide join needs memory for one copy only.
            task.inputs[position] = b""
        return values

    def _load_input(
        self, task: ExecuteTask, position: int, source: DataSource | memoryview
    ) -> object:
        is_shared = position in task.shared_input_positions
        if not (is_shared and task.input_digests[position]):
            return self._reader.load_value(source, is_shared)
        return self._arguments.load_value(
            (task.run_id, task.function_key, task.input_digests[position]),
            functools.partial(self._reader.load_private_value, source),
            functools.partial(self._reader.load_value, source, is_shared),
            source.size if isinstance(source, FileRange) else len(source),
        )

    def _serialize_output(self, task: ExecuteTask, result: object) -> SerializedOutput:
        if task.expected_digest is not None:
            form = task.committed_form or CommittedForm(0)
            is_earlier_run = not self.functions.environment_spec.semantics_version
            base = task.remainder_base
            if output := reproduce_output(result, task.expected_digest, form, base, is_earlier_run):
                return output
        return serialize_output(
            result, task.max_remainder_size, task.remainder_base, task.item_readers
        )

    def _serialize_graph(self, task: ExecuteTask, result: object) -> bytes:
        # Most executors never need the compiler, whose import takes milliseconds.
        from caravel.graph.returned_graphs import serialize_returned_graph

        return serialize_returned_graph(result, self.functions.environment_spec, task.item_readers)

    def _allocate_output(self, size: int) -> FileRange:
        self._channel.send_reply(AllocateOutput(size))
        response = self._channel.receive_request()
        assert isinstance(response, OutputAllocated)
        return response.destination

    def _describe_arguments(self, task: ExecuteTask) -> str:
        literals = LiteralViews(self._reader, task.literals)
        return describe_arguments(task.arguments, len(task.inputs), literals)
