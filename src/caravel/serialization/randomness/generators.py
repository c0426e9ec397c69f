"""Finds the random generators of which several tasks have a copy. `shared_state` checks them."""

import collections
import functools
import gc
import itertools
import operator
import pickle
import pkgutil
import random
import sys
import threading
import types
import zlib
from collections.abc import Callable, Collection, Iterable, Iterator, Sequence
from typing import Any

from caravel.protocol.failure_values import TaskFailure
from caravel.protocol.limits import MAX_TRACKED_GENERATOR_COUNT
from caravel.protocol.stored_names import keep_stored_names
from caravel.serialization.adapters.registry import has_trait
from caravel.serialization.modules.locations import USER_KINDS, get_module_kind
from caravel.serialization.modules.setup_registry import get_members
from caravel.serialization.pickling.reducers import is_process_singleton
from caravel.serialization.randomness.item_generators import ItemKey, find_common_ids
from caravel.serialization.randomness.twister_seeds import has_chosen_seed
from caravel.serialization.shared_state import (
    call_with_checks,
    serialize_generator_state,
    shared_state,
)
from caravel.serialization.user_classes.classes import has_base_class

_BASE_CLASSES = frozenset(
    {
        ("random", "Random"),
        *(("numpy", name) for name in ("Generator", "BitGenerator", "RandomState")),
        ("numpy", "SeedSequence"),
    }
)
_HOLDER_TYPES = dict, list, tuple, types.SimpleNamespace, collections.deque, functools.partial
_HOLDER_CLASSES = frozenset({("argparse", "Namespace"), ("collections", "UserDict")})
_MAX_LIBRARY_OBJECT_COUNT = 4096  # The objects of a library may reach all of its state.
_MAX_TWIST_COUNT = 4  # The search follows the creation of a value, so it has had few draws.
# The key of a generator that was already shared when a task passed it on.
SHARED_GENERATOR_KEY = -1


class _GeneratorTracker(threading.local):
    def __init__(self) -> None:
        self.run_generators: list[object] = []  # Held by the current function's state.
        self.item_keys: list[list[ItemKey]] = []  # Those of the current `StoredFunction`.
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
    return is_generator_type(value_type)


@functools.lru_cache
def is_generator_type(cls: type) -> bool:
    return has_base_class(cls, _BASE_CLASSES) or has_trait(cls, "generator")


def compute_generator_key(generator: object, holder_name: str) -> int:
    """Identify a generator among a task's arguments. Unlike `id`, this is reproducible."""
    if id(generator) in shared_state.generators:
        return SHARED_GENERATOR_KEY
    return zlib.crc32(holder_name.encode() + serialize_generator_state(generator))


def reduce_generator(generator: Any, key: int) -> tuple[Any, ...]:
    constructor, arguments, *remainder = generator.__reduce_ex__(pickle.HIGHEST_PROTOCOL)
    return _create_generator, (key, constructor, arguments), *remainder


def _create_generator(key: int, constructor: Callable[..., Any], arguments: Any) -> Any:
    generator = constructor(*arguments)
    generator_tracker.loaded_generators.append((key, generator))
    return generator


def mark_shared_generators(objects: Collection[object]) -> None:
    """`objects` are all those of an input that other tasks read too."""
    if any(map(is_generator_type, set(map(type, objects)))):
        add_shared_generators(filter(is_generator, objects))


def find_user_generators(roots: Iterable[object]) -> list[object]:
    values = _list_reachable_values(roots, list_user_referents, sys.maxsize)
    library_values = _list_reachable_values(
        filter(_is_library_instance, values), _list_members, _MAX_LIBRARY_OBJECT_COUNT
    )
    values += itertools.filterfalse(_is_unseeded, library_values)
    return list(filter(is_generator, values))


def _is_unseeded(value: Any) -> bool:
    """A library's client draws its retry jitter from such a generator."""
    cls = type(value)
    return issubclass(cls, random.Random) and (
        issubclass(cls, random.SystemRandom)
        or not has_chosen_seed(random.Random.getstate(value)[1][:-1], _MAX_TWIST_COUNT)
    )


def _list_reachable_values(
    roots: Iterable[object], list_children: Callable[[object], Iterable[object]], max_count: int
) -> list[object]:
    """The search adds at most about `max_count` values to `roots`."""
    visited_ids: set[int] = set()

    def select_new_values(items: Iterable[object]) -> Iterator[object]:
        for item in filter(gc.is_tracked, items):  # Numbers, strings and arrays hold no generator.
            if id(item) not in visited_ids:
                visited_ids.add(id(item))
                yield item

    values = list(select_new_values(roots))
    root_count = len(values)
    for value in values:
        if len(values) - root_count < max_count and not issubclass(type(value), type):
            values += itertools.islice(select_new_values(list_children(value)), max_count)
    return values


def list_user_referents(value: object) -> list[object]:
    cls: type = type(value)
    return gc.get_referents(value) if _is_holder_type(cls) else []


@functools.lru_cache
def _is_holder_type(cls: type) -> bool:
    is_container = issubclass(cls, _HOLDER_TYPES) or has_base_class(cls, _HOLDER_CLASSES)
    return is_container or get_module_kind(cls.__module__) in USER_KINDS


def _is_library_instance(value: object) -> bool:
    cls = type(value)
    return bool(cls.__dictoffset__) and get_module_kind(cls.__module__) not in USER_KINDS


def _list_members(value: object) -> Iterable[object]:
    is_module = issubclass(type(value), types.ModuleType)
    return () if is_module else list_user_referents(value) or list(get_members(value).values())


def add_shared_generators(generators: Iterable[object]) -> None:
    # A task has its own seeds for the global generators.
    shared_state.generators |= {
        id(item): item for item in generators if not is_process_singleton(item)
    }


def _keep_common_generators(container: object, key: Any) -> None:
    """Each `node[key]` passes on the generators of its own item, such as one of `rng.spawn(n)`."""
    common_ids = find_common_ids(container, key, generator_tracker.item_keys)
    generators = shared_state.generators
    shared_state.generators = {key: generators[key] for key in common_ids.intersection(generators)}


def call_task_function(
    function: Callable[..., Any], args: Sequence[Any], kwargs: dict[str, Any]
) -> Any:
    """The caller clears `shared_state.generators` once it has serialized the result."""
    if function is operator.getitem and len(args) == 2:
        if type(args[0]) is TaskFailure:  # Each item of a failed task's output has failed too.
            return args[0]
        if shared_state.generators:
            _keep_common_generators(*args)
    loaded_generators = generator_tracker.loaded_generators
    has_arrays = shared_state.has_read_only_arrays or shared_state.guarded_views
    if not (loaded_generators or shared_state.generators or has_arrays):
        return function(*args, **kwargs)
    add_shared_generators(item for key, item in loaded_generators if key == SHARED_GENERATOR_KEY)
    try:
        return call_with_checks(function, args, kwargs)
    finally:
        loaded_generators.clear()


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
    add_shared_generators(generators)
    return call_with_checks(function, args, kwargs)


keep_stored_names(__name__)
