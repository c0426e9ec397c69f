"""The part of the Dask adapter that runs in executors. It does not import Dask."""

from collections.abc import Callable
from typing import Any

from caravel.graph.dask_zarr import check_zarr_write, is_process_local_lock, is_unlocked_zarr_write
from caravel.protocol.errors import GraphError
from caravel.serialization.values import deserialize_value, serialize_value

Step = tuple[Any, list[Any], tuple[str, ...], dict[int, int]]
"""A function, its arguments (keyword values last), the keyword names, and for each argument that is
not a literal its index and register. Register `i` is the result of step `i`, and `~i` is input `i`.
"""

_COMPUTE_FIRST_REMEDY = "call compute() first and write the result in this process"


def run_steps(steps: list[Step], inputs: list[Any]) -> Any:
    """Return the result of the last of `steps`."""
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
    return registers[len(steps) - 1]


def check_store_arguments(target: object, keywords: dict[str, Any]) -> None:
    """Refuse a `dask.array.store` whose writes would be lost, or would not exclude each other."""
    if hasattr(type(target), "__array_interface__"):
        raise _build_in_memory_target_error(target)
    if type(target).__module__.startswith("xarray.backends."):
        raise GraphError(
            "to_netcdf of chunked data writes to one open file under a lock that covers only one "
            f"process; use to_zarr, or {_COMPUTE_FIRST_REMEDY}"
        )
    lock, region = keywords.get("lock"), keywords.get("region")
    is_zarr = type(target).__module__.startswith("zarr")
    if is_process_local_lock(lock) and (region is not None or not is_zarr):
        raise GraphError(
            f"dask.array.store has {lock=}, which excludes only the threads of one process; pass "
            f"lock=False if concurrent writes of chunks are safe, or {_COMPUTE_FIRST_REMEDY}"
        )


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
    check_store_arguments(target, kwargs)
    if regions and is_unlocked_zarr_write(target, kwargs.get("lock")):
        check_zarr_write(target, args[0], kwargs.get("region"), regions)
    initial_state = _serialize_state(target)
    result = store(chunk, target, *args, **kwargs)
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


def _build_in_memory_target_error(target: object) -> GraphError:
    return GraphError(
        f"dask.array.store has an in-memory {type(target).__name__} as its target, so each task "
        f"would write to a private copy; use shared storage, or {_COMPUTE_FIRST_REMEDY}"
    )
