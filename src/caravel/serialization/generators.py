"""Refuses a draw from a random generator of which several tasks have a copy.

The check is at run time, because many objects, such as fitted models, hold an unused generator.
"""

import collections
import functools
import pickle
import pkgutil
import threading
import zlib
from collections.abc import Callable
from typing import Any

from caravel.protocol.errors import SharedGeneratorError
from caravel.protocol.limits import MAX_TRACKED_GENERATOR_COUNT
from caravel.serialization.classes import has_base_class
from caravel.serialization.reducers import is_process_singleton

_BASE_CLASSES = frozenset(
    {
        ("random", "Random"),
        *(("numpy", name) for name in ("Generator", "BitGenerator", "RandomState")),
    }
)


class _GeneratorTracker(threading.local):
    def __init__(self) -> None:
        self.run_generators: list[object] = []  # Held by the current function's state.
        self.loaded_generators = collections.deque[tuple[int, object]](
            maxlen=MAX_TRACKED_GENERATOR_COUNT
        )

    def take_generators(self) -> list[tuple[int, object]]:
        """Return the copies loaded since the last call, each after its key."""
        generators = list(self.loaded_generators)
        self.loaded_generators.clear()
        return generators


generator_tracker = _GeneratorTracker()


def is_generator(value: object) -> bool:
    value_type: type = type(value)
    return _is_generator_type(value_type)


@functools.lru_cache
def _is_generator_type(cls: type) -> bool:
    return has_base_class(cls, _BASE_CLASSES)


def compute_generator_key(generator: object, holder_name: str) -> int:
    """Identify a generator among a task's arguments. Unlike `id`, this is reproducible."""
    return zlib.crc32(holder_name.encode() + _serialize_state(generator))


def reduce_generator(generator: Any, key: int) -> tuple[Any, ...]:
    constructor, arguments, *remainder = generator.__reduce_ex__(pickle.HIGHEST_PROTOCOL)
    return _create_generator, (key, constructor, arguments), *remainder


def _create_generator(key: int, constructor: Callable[..., Any], arguments: Any) -> Any:
    generator = constructor(*arguments)
    generator_tracker.loaded_generators.append((key, generator))
    return generator


def call_and_check_generators(
    function: Callable[..., Any],
    shared_ids: frozenset[int],
    global_names: tuple[str, ...],
    /,
    *args: Any,
    **kwargs: Any,
) -> Any:
    """Call `function`. `global_names` are the `module:name` of further shared generators."""
    generators = [item for key, item in generator_tracker.take_generators() if key in shared_ids]
    generators += [*generator_tracker.run_generators, *map(pkgutil.resolve_name, global_names)]
    initial_states = list(map(_serialize_state, generators))
    result = function(*args, **kwargs)
    for generator, initial_state in zip(generators, initial_states, strict=True):
        if _serialize_state(generator) != initial_state:
            if is_process_singleton(generator):
                name = "random" if type(generator).__name__ == "Random" else "numpy.random"
                raise SharedGeneratorError(
                    f"the task drew from {name}, but the client's {name}.seed does not apply to "
                    f"tasks; pass each task its own seed, and call {name}.seed(seed) in it"
                )
            raise SharedGeneratorError(
                f"the task drew from a {type(generator).__name__} of which other tasks have a "
                "copy, so they would draw the same numbers; pass each task its own seed, or one "
                "generator of rng.spawn(task_count)"
            )
    return result


def _serialize_state(generator: object) -> bytes:
    return pickle.dumps(generator.__reduce_ex__(pickle.HIGHEST_PROTOCOL)[1:])
