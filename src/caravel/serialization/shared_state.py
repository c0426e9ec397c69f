"""Refuses a task's change to a value if a direct call would have shown that change to others.

The checks are at run time, because most tasks only read such a value: many fitted models hold an
unused random generator.
"""

import contextlib
import pickle
import threading
from collections.abc import Callable, Iterator, Sequence
from typing import Any

from caravel.protocol.errors import SerializationError, SharedGeneratorError
from caravel.serialization.adapters.registry import get_adapter
from caravel.serialization.task_state.buffers import ArrayMonitor


class _SharedState(threading.local):
    """What the running task has loaded."""

    def __init__(self) -> None:
        self.generators: dict[int, object] = {}  # By `id`, those of which other tasks have a copy.
        self.has_read_only_arrays = False  # It stays set, since a function's state is cached.
        self.guarded_views: list[Any] = []  # Arrays with shared memory, which must not change.


shared_state = _SharedState()


@contextlib.contextmanager
def isolate_shared_state() -> Iterator[None]:
    """Enclose a task that runs in a client, or inside another task."""
    outer_generators, shared_state.generators = shared_state.generators, {}
    outer_views, shared_state.guarded_views = shared_state.guarded_views, []
    try:
        yield
    finally:
        shared_state.generators, shared_state.guarded_views = outer_generators, outer_views


def call_with_checks(
    function: Callable[..., Any], args: Sequence[Any], kwargs: dict[str, Any]
) -> Any:
    generators = list(shared_state.generators.values())
    initial_states = [(serialize_generator_state(item), _get_seed(item)) for item in generators]
    views = [view for view in shared_state.guarded_views if not view.dtype.hasobject]
    initial_digests = [ArrayMonitor(view).compute_digest() for view in views]
    try:
        result = function(*args, **kwargs)
    except (TypeError, ValueError) as error:
        cause = error.__cause__ or error  # pandas reports a failed write as a wrong dtype.
        if not shared_state.has_read_only_arrays or "read-only" not in f"{error} {cause}":
            raise
        raise SerializationError(
            f"{cause}: an array or a dataframe is read-only if it is a copy of a writable memory "
            "map, or shares its memory with another argument or a global, since a write would not "
            "reach those; write to value.copy(), or pass the map's path and open it in the task"
        ) from error
    for view, digest in zip(views, initial_digests, strict=True):
        if ArrayMonitor(view).compute_digest() != digest:
            raise SerializationError(
                f"the task changed a value (dtype={view.dtype}, shape={view.shape}) that shares "
                "its memory with another argument or global, which the write did not reach, or "
                "among its own elements, as a broadcast does; write to a copy of it"
            )
    for generator, (state, seed) in zip(generators, initial_states, strict=True):
        if serialize_generator_state(generator) != state and _get_seed(generator) == seed:
            raise SharedGeneratorError(
                f"the task drew from a {type(generator).__name__} of which other tasks have a "
                "copy, in this run or an earlier one, so they would draw the same numbers; pass "
                "each task its own seed, a new generator, or one of rng.spawn(task_count)"
            )
    return result


def _get_seed(generator: Any) -> int | None:
    """Only some libraries keep the last seed. A new one shows that the task seeded it."""
    access = get_adapter(type(generator).__module__).generators
    return access.get_seed(generator) if access else None


def serialize_generator_state(generator: Any) -> bytes:
    if access := get_adapter(type(generator).__module__).generators:
        return access.serialize_state(generator)
    return pickle.dumps(generator.__reduce_ex__(pickle.HIGHEST_PROTOCOL)[1:])
