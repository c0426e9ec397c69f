"""The part of the Dask adapter that runs in executors. It does not import Dask."""

import contextlib
import functools
import inspect
import os
import sys
import types
import warnings
from collections.abc import Callable, Iterator, Sequence
from typing import TYPE_CHECKING, Any

from caravel.graph.dask_adapter.iterators import materialize_iterators
from caravel.graph.dask_adapter.locations import is_zarr_array, locate_array
from caravel.graph.dask_adapter.partial_writes import store_zarr_chunk
from caravel.graph.dask_adapter.read_monitor import WrittenLocations, monitor_reads
from caravel.graph.dask_adapter.zarr import (
    check_zarr_write,
    is_process_local_lock,
    is_unlocked_zarr_write,
    starts_inside_chunk,
)
from caravel.protocol.dask_limits import (
    MAX_FORWARDED_WARNING_COUNT,
    MAX_WARNING_MESSAGE_LENGTH,
    UPDATE_TASK_NAME,
)
from caravel.protocol.errors import GraphError, GraphTooLargeError
from caravel.protocol.limits import MAX_INLINE_BLOB_SIZE, MAX_RETURNED_TASK_COUNT, MAX_TASK_COUNT
from caravel.protocol.stored_names import keep_stored_names
from caravel.protocol.task_warnings import TaskWarning, get_warning_class_name
from caravel.serialization.arguments.pickler import SharedValue
from caravel.serialization.arguments.running_task import running_task
from caravel.serialization.context.user_code import is_user_file
from caravel.serialization.values import deserialize_value, serialize_value
from caravel.task_io.task_hooks import task_hooks

if TYPE_CHECKING:
    from caravel.graph.options import TaskOptions

Step = tuple[Any, list[Any], tuple[str, ...], dict[int, int]]
"""A function, its arguments (keyword values last), the keyword names, and for each argument that is
not a literal its index and register. Register `i` is the result of step `i`, and `~i` is input `i`.
"""


class ProcessLocalTargetError(GraphError):
    """A task of `dask.array.store` found that only the client can write to its target."""


def run_steps(
    steps: list[Step],
    inputs: list[Any],
    written: WrittenLocations | None = None,
    write_ranges: Sequence[tuple[int, int]] = (),
    options: "TaskOptions | None" = None,
) -> Any:
    """Return the result of the last of `steps`. It is checkpointed if they read from `written`.

    `write_ranges` has the start and the stop index of the steps of each write. `options` are
    those of the task, or None if the run has no capacity for a returned graph at each write.
    """
    registers = {~index: value for index, value in enumerate(inputs)}
    return _evaluate_steps(steps, 0, registers, written, write_ranges, options)


def resume_steps(state: tuple[Any, ...]) -> Any:
    """`state` has the arguments of `_evaluate_steps`, and padding. Stored graphs call this."""
    return _evaluate_steps(*state[:-1])


def _bind_steps(*arguments: Any, options: "TaskOptions | None") -> Any:
    if options is None:
        raise GraphTooLargeError(
            "the task has read data that its Dask graph overwrites, so its write needs a task of "
            f"its own, and those would exceed max_task_count={MAX_TASK_COUNT} or "
            f"max_returned_task_count={MAX_RETURNED_TASK_COUNT}; use larger chunks, "
            "or write regions in separate runs"
        )
    from caravel.graph.nodes import Node, Task  # Most executors never need it.

    # Without the padding, a small partition would count toward the `MAX_RETURNED_PLAN_SIZE`.
    state = SharedValue((*arguments, options, bytes(MAX_INLINE_BLOB_SIZE)))
    task = Task(resume_steps, options.apply_overrides({"name": UPDATE_TASK_NAME}))
    return Node(task, (state,))


def _evaluate_steps(
    steps: list[Step],
    start_index: int,
    registers: dict[int, Any],
    written: WrittenLocations | None,
    write_ranges: Sequence[tuple[int, int]],
    options: "TaskOptions | None",
) -> Any:
    """`steps[0]` has the index `start_index`.

    After a read from `written`, the steps from the next write on are returned as a graph. Its
    arguments are durable before it starts, so the read is never repeated after that write.
    """
    last_uses = {
        item: index for index, step in enumerate(steps, start_index) for item in step[3].values()
    }

    def call_steps(first_index: int, stop_index: int) -> None:
        for index in range(first_index, stop_index):
            _call_step(steps[index - start_index], index, registers, last_uses)

    def create_monitor() -> contextlib.AbstractContextManager[None]:
        run_id = running_task.run_id
        return monitor_reads(written, run_id) if written and run_id else contextlib.nullcontext()

    with _forward_warnings() if running_task.run_id else contextlib.nullcontext():
        next_index, end_index = start_index, start_index + len(steps)
        for write_index, stop_index in write_ranges if running_task.run_id else ():
            if next_index < write_index:
                with create_monitor():
                    call_steps(next_index, write_index)
                if task_hooks.needs_checkpoint:
                    registers = {
                        register: materialize_iterators(value)
                        for register, value in registers.items()
                        if last_uses.get(register, -1) >= write_index
                    }
                    ranges = [item for item in write_ranges if item[0] >= write_index]
                    if len(ranges) == 1:  # `written` has an item for each of the graph's files.
                        written = None
                        if options and stop_index < end_index:  # These steps are not monitored.
                            options = options.apply_overrides({"checkpoint": True})
                    state = steps[write_index - start_index :], write_index, registers, written
                    return _bind_steps(*state, ranges, options=options)
            call_steps(write_index, next_index := stop_index)
        with create_monitor() if next_index < end_index else contextlib.nullcontext():
            call_steps(next_index, end_index)
            return materialize_iterators(registers[end_index - 1])


@contextlib.contextmanager
def _forward_warnings() -> Iterator[None]:
    with warnings.catch_warnings():
        warnings.showwarning = _log_warning
        yield


def _log_warning(
    message: Warning | str, category: type[Warning], filename: str, lineno: int, *_: Any, **__: Any
) -> None:
    bases = [base for base in category.__mro__ if issubclass(base, Warning)]
    names = tuple(map(get_warning_class_name, bases[:-1]))
    text = str(message)[:MAX_WARNING_MESSAGE_LENGTH]
    _print_once(running_task.run_id, TaskWarning(text, names, filename, lineno))


@functools.lru_cache(MAX_FORWARDED_WARNING_COUNT)
def _print_once(run_id: str | None, warning: TaskWarning) -> None:
    print(warning.format_line(), file=sys.stderr)


def _call_step(
    step: Step, step_index: int, registers: dict[int, Any], last_uses: dict[int, int]
) -> None:
    function, arguments, keyword_names, argument_registers = step
    arguments = arguments.copy()
    for index, register in argument_registers.items():
        arguments[index] = registers[register]
    for register in argument_registers.values():
        if last_uses[register] == step_index:
            registers.pop(register, None)
    count = len(arguments) - len(keyword_names)
    keywords = dict(zip(keyword_names, arguments[count:], strict=True))
    registers[step_index] = function(*arguments[:count], **keywords)


def require_output_directory(output_directory: str) -> None:
    """Only the stored runs of 0.3.0 call this."""
    if not os.path.isdir(output_directory):
        raise FileNotFoundError(f"{output_directory=} exists on the client but not on this worker")


def is_process_local_store(target: object, index: Any, lock: object, region: object) -> bool:
    """Return whether workers' writes of `dask.array.store` would be lost, or would collide."""
    module_name = type(target).__module__
    if is_zarr_array(target):
        return locate_array(target) is None or (
            is_process_local_lock(lock)
            and (region is not None or starts_inside_chunk(target, index, region))
        )
    is_in_memory = hasattr(type(target), "__array_interface__")
    return is_in_memory or module_name.startswith("xarray.backends.") or is_process_local_lock(lock)


def store_chunk(
    store: Callable[..., Any],
    regions: list[Any],
    chunk: Any,
    target: Any,
    /,
    *args: Any,
    **kwargs: Any,
) -> Any:
    """Call Dask's `store` function, and fail if it wrote to this task's copy of `target`."""
    if is_process_local_store(target, args[0], kwargs.get("lock"), kwargs.get("region")):
        raise _build_in_memory_target_error(target)
    if regions and is_unlocked_zarr_write(target, kwargs.get("lock")):
        check_zarr_write(target, args[0], kwargs.get("region"), regions)
    if is_zarr_array(target):
        return store_zarr_chunk(store, chunk, target, *args, **kwargs)
    initial_state, initial_globals = _serialize_state(target), _serialize_method_globals(target)
    result = store(chunk, target, *args, **kwargs)
    if _serialize_method_globals(target) != initial_globals:
        raise _build_in_memory_target_error(target)
    if _serialize_state(target) == initial_state:
        return result
    # The change may be only a cache. If so, a copy from before the write reads the same chunk.
    kwargs.update(return_stored=True, load_stored=True)
    try:
        own_chunk = store(None, target, *args, **kwargs)
        shared_chunk = store(None, deserialize_value(initial_state), *args, **kwargs)
    except (TypeError, LookupError) as error:
        raise _build_in_memory_target_error(target) from error
    if _serialize_state(own_chunk) != _serialize_state(shared_chunk):
        raise _build_in_memory_target_error(target)
    return result


def _serialize_state(value: object) -> bytes:
    return b"".join(serialize_value(value))


def _serialize_method_globals(target: object) -> list[bytes]:
    """Return the arrays and containers that the user's methods reach by name."""
    states = []
    for cls in type(target).__mro__:
        for method in vars(cls).values():
            if type(method) is types.FunctionType and is_user_file(method.__code__.co_filename):
                variables = inspect.getclosurevars(method)
                for value in *variables.globals.values(), *variables.nonlocals.values():
                    if hasattr(type(value), "__setitem__"):
                        with contextlib.suppress(Exception):  # It holds open files, for example.
                            states.append(_serialize_state(value))
    return states


def _build_in_memory_target_error(target: object) -> GraphError:
    return ProcessLocalTargetError(
        f"dask.array.store has an in-memory {type(target).__name__} as its target, so each task "
        "would write to a private copy; use shared storage, or compute(scheduler=client.get)"
    )


keep_stored_names(__name__)
