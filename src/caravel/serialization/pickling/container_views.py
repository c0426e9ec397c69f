"""Reducers for views and weak containers, which cloudpickle detaches, empties or converts.

Stored pickles call the `build_` and `fill_` functions by name.
"""

import collections
import contextvars
import gc
import itertools
import operator
import os
import sys
import types
import weakref
from collections.abc import Callable, Collection
from typing import Any, TypeVar

from caravel.protocol.errors import SerializationError
from caravel.protocol.stored_names import keep_stored_names
from caravel.serialization.arguments.running_task import running_task
from caravel.serialization.pickling.instances import (
    PICKLING_METHOD_NAMES,
    has_plain_instances,
    reduce_without_hooks,
)
from caravel.serialization.task_state.live_state import active

T = TypeVar("T")

# The last two are partial only in the second call of `retry_with_detached_views`.
PARTIAL_VIEW_TYPES: tuple[type, ...] = (
    *(type(getattr(collections.OrderedDict(), name)()) for name in ("keys", "values", "items")),
    *(type({}.keys()), type({}.values())),
    *(type({}.items()), types.MappingProxyType),
)
_detaches_views = contextvars.ContextVar("detaches_views", default=False)
_RETAINED_ITEMS_NAME = "_caravel_retained_items"
# The weak containers of the value that is being loaded, unless it is a function's state.
_loaded_containers = contextvars.ContextVar[list[Any] | None]("loaded_containers", default=None)


def reduce_dict_view(view: Any) -> Any:
    """Keep the view attached to its mapping."""
    (mapping,) = gc.get_referents(view)
    if type(view) is types.MappingProxyType:
        return types.MappingProxyType, (mapping,)
    return operator.methodcaller(type(view).__name__.partition("_")[2]), (mapping,)


def reduce_partial_view(view: Any, has_pickled_dict: Callable[[object], bool]) -> Any:
    """The other half of the mapping must not be stored only because of its keys or values."""
    (mapping,) = gc.get_referents(view)
    is_stored = _can_create_view(type(mapping), type(view)) and has_pickled_dict(mapping)
    return reduce_dict_view(view) if is_stored else NotImplemented


def _can_create_view(cls: type, view_type: type) -> bool:
    """Return whether a mapping of type `cls` loads without its view, and has a method for it."""
    if not issubclass(cls, dict):
        return False
    prefix, _, method_name = view_type.__name__.partition("_")
    base = collections.OrderedDict if prefix == "odict" else dict
    if method_name and getattr(cls, method_name) is not getattr(base, method_name):
        return False
    subclasses = (
        item for item in cls.__mro__ if item.__module__ not in ("builtins", "collections")
    )
    return all(PICKLING_METHOD_NAMES.isdisjoint(vars(item)) for item in subclasses)


def find_dict_owners(objects: Collection[object], dict_ids: set[int]) -> dict[int, object]:
    """Return by its `id` the owner of each `__dict__` in `dict_ids`, which pickle copies."""
    plain_types = {
        cls
        for cls in set(map(type, objects if dict_ids else ()))
        if cls is types.SimpleNamespace or (cls.__dictoffset__ and has_plain_instances(cls))
    }
    return {
        key: item
        for item in (objects if plain_types else ())
        if type(item) in plain_types
        and (key := id(object.__getattribute__(item, "__dict__"))) in dict_ids
        and reduce_without_hooks(item) is NotImplemented
    }


def _reduce_whole_view(view: Any) -> Any:
    """Another mapping may hold more than its items, such as a connection."""
    (mapping,) = gc.get_referents(view)
    is_plain = type(mapping) in (dict, collections.OrderedDict, collections.Counter)
    if type(mapping) is collections.defaultdict:  # A function's closure may hold anything.
        is_plain = isinstance(mapping.default_factory, type | None)
    # The variables that a task has set end with it, so its proxy is a copy.
    is_in_task = running_task.run_id is not None or active.state is not None
    is_attached = is_plain and not _detaches_views.get()
    is_attached = is_attached or (not is_in_task and _exposes_environ(mapping))
    return reduce_dict_view(view) if is_attached else NotImplemented


def _exposes_environ(mapping: Any) -> bool:
    """`os.environ` is pickled as a reference, but a copy of its items would have every variable."""
    if type(mapping) is types.MappingProxyType:
        return _exposes_environ(gc.get_referents(mapping)[0])
    if type(mapping) is collections.ChainMap:
        return any(map(_exposes_environ, mapping.maps))
    return mapping is os.environ


def retry_with_detached_views(serialize: Callable[[], T]) -> T:
    """Pickling a dict fails if another thread resizes it. cloudpickle copies a view atomically."""
    try:
        return serialize()
    except RuntimeError as error:
        if not str(error).endswith(("changed size during iteration", "mutated during iteration")):
            raise
    token = _detaches_views.set(True)
    try:
        return serialize()
    finally:
        _detaches_views.reset(token)


def _reduce_weak_container(container: Any) -> Any:
    items = list(container if type(container) is weakref.WeakSet else container.items())
    return type(container), (), items, None, None, fill_weak_container


def fill_weak_container(container: Any, items: list[Any]) -> None:
    """The objects that keep the original's items alive may not be in the pickle."""
    container.update(items)
    is_value_weak = type(container) is weakref.WeakValueDictionary
    weak_items = container.values() if is_value_weak else container
    setattr(container, _RETAINED_ITEMS_NAME, list(weak_items))
    if (containers := _loaded_containers.get()) is not None:
        containers.append(container)


def load_and_release_items(load: Callable[..., Any], *arguments: Any) -> Any:
    """Call `load`. Its weak containers then retain only the items that nothing else holds."""
    containers: list[Any] = []
    token = _loaded_containers.set(containers)
    try:
        value = load(*arguments)
    finally:
        _loaded_containers.reset(token)
    if containers:
        _release_held_items([getattr(item, _RETAINED_ITEMS_NAME) for item in containers])
    return value


def _release_held_items(item_lists: list[list[object]]) -> None:
    """Retain the items that the garbage collector would free without `item_lists`."""
    referent_ids, external_ids = _trace_references(item_lists)
    held_ids: set[int] = set()

    def hold_objects(pending_ids: list[int]) -> None:
        while pending_ids:
            if (key := pending_ids.pop()) not in held_ids:
                held_ids.add(key)
                pending_ids += referent_ids[key]

    hold_objects(external_ids)
    referenced_ids = set(itertools.chain.from_iterable(referent_ids.values()))
    retained_ids = set()
    # An item that a retained one holds needs no further reference.
    for key in sorted(map(id, itertools.chain(*item_lists)), key=referenced_ids.__contains__):
        if key not in held_ids:
            retained_ids.add(key)
            hold_objects([key])
    for items in item_lists:
        items[:] = [item for item in items if id(item) in retained_ids]


def _trace_references(item_lists: list[list[object]]) -> tuple[dict[int, list[int]], list[int]]:
    """Return by `id` what each object below the items refers to, and which have other holders."""
    list_ids = set(map(id, item_lists))
    counts = collections.Counter(map(id, itertools.chain(*item_lists)))
    objects = list({id(item): item for item in itertools.chain(*item_lists)}.values())
    item_ids = set(counts)

    def is_traced(value: object) -> bool:
        is_global = issubclass(type(value), type | types.ModuleType) or (
            type(value) is dict and ("__builtins__" in value or "__build_class__" in value)
        )
        is_local = gc.is_tracked(value) and not is_global and id(value) not in list_ids
        return is_local or id(value) in item_ids

    def add_referents(value: object) -> list[int]:
        referents = list(filter(is_traced, gc.get_referents(value)))
        for item in referents:
            if id(item) not in counts:
                objects.append(item)
            counts[id(item)] += 1
        return list(map(id, referents))

    referent_ids = dict(zip(map(id, objects), map(add_referents, objects), strict=True))
    (own_count,) = map(sys.getrefcount, [object()])  # That of an item of one list.
    pairs = zip(referent_ids, list(map(sys.getrefcount, objects)), strict=True)
    return referent_ids, [key for key, count in pairs if count - own_count > counts[key]]


def _reduce_memory_view(view: memoryview) -> Any:
    with memoryview(view.obj) as whole_view:
        get_layout = operator.attrgetter("format", "shape", "strides", "readonly")
        is_whole = get_layout(whole_view) == get_layout(view)
    if is_whole and type(view.obj).__name__ in ("array", "bytearray", "bytes", "ndarray"):
        return memoryview, (view.obj,)
    data = view.tobytes() if view.readonly else bytearray(view)
    try:
        build_memory_view(data, view.format, view.shape)
    except (TypeError, ValueError) as error:
        raise SerializationError(
            f"cannot copy a memoryview with format={view.format!r} and shape={view.shape}: "
            f"{error}; use numpy.asarray(view) instead"
        ) from None
    return build_memory_view, (data, view.format, view.shape)


def build_memory_view(data: bytes | bytearray, item_format: Any, shape: Any) -> memoryview:
    view = memoryview(data)
    return view.cast(item_format) if len(shape) == 1 else view.cast(item_format, shape)


CONTAINER_REDUCERS: dict[type, Callable[[Any], Any]] = {
    memoryview: _reduce_memory_view,
    types.MappingProxyType: _reduce_whole_view,
    type({}.items()): _reduce_whole_view,
    weakref.WeakKeyDictionary: _reduce_weak_container,
    weakref.WeakSet: _reduce_weak_container,
    weakref.WeakValueDictionary: _reduce_weak_container,
}


keep_stored_names(__name__)
