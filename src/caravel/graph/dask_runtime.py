"""The part of the Dask adapter that runs in executors. It does not import Dask."""

import contextlib
import functools
import inspect
import os
import sys
import types
import warnings
from collections.abc import Callable
from typing import Any

from caravel.graph.dask_iterators import materialize_iterators
from caravel.graph.dask_locations import is_zarr_array, locate_array
from caravel.graph.dask_partial_writes import store_zarr_chunk
from caravel.graph.dask_read_monitor import WrittenLocations, monitor_reads
from caravel.graph.dask_zarr import (
    check_zarr_write,
    is_process_local_lock,
    is_unlocked_zarr_write,
    starts_inside_chunk,
)
from caravel.protocol.dask_limits import MAX_FORWARDED_WARNING_COUNT, MAX_WARNING_MESSAGE_LENGTH
from caravel.protocol.errors import GraphError
from caravel.protocol.task_warnings import TaskWarning, get_warning_class_name
from caravel.serialization.arguments.running_task import running_task
from caravel.serialization.context.user_code import is_user_file
from caravel.serialization.values import deserialize_value, serialize_value

Step = tuple[Any, list[Any], tuple[str, ...], dict[int, int]]
"""A function, its arguments (keyword values last), the keyword names, and for each argument that is
not a literal its index and register. Register `i` is the result of step `i`, and `~i` is input `i`.
"""


class ProcessLocalTargetError(GraphError):
    """A task of `dask.array.store` found that only the client can write to its target."""


def run_steps(steps: list[Step], inputs: list[Any], written: WrittenLocations | None = None) -> Any:
    """Return the result of the last of `steps`. It is checkpointed if they read from `written`."""
    if running_task.run_id is None:
        return _evaluate_steps(steps, inputs)
    monitor = monitor_reads(written, running_task.run_id) if written else contextlib.nullcontext()
    with warnings.catch_warnings(), monitor:
        warnings.showwarning = _log_warning
        return _evaluate_steps(steps, inputs)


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


def _evaluate_steps(steps: list[Step], inputs: list[Any]) -> Any:
    registers = {~index: value for index, value in enumerate(inputs)}
    last_uses = {item: index for index, step in enumerate(steps) for item in step[3].values()}
    for step_index, (function, arguments, keyword_names, argument_registers) in enumerate(steps):
        arguments = arguments.copy()
        for index, register in argument_registers.items():
            arguments[index] = registers[register]
        for register in argument_registers.values():
            if last_uses[register] == step_index:
                registers.pop(register, None)
        count = len(arguments) - len(keyword_names)
        keywords = dict(zip(keyword_names, arguments[count:], strict=True))
        registers[step_index] = function(*arguments[:count], **keywords)
    return materialize_iterators(registers[len(steps) - 1])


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
