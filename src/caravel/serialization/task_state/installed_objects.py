"""Loads a mutable object of an installed package as the executor's own, with the client's content.

After `from package import table`, a copy would not be the table that the package reads. Stored
pickles call `resolve_object`, `resolve_search_path` and `fill_object` by name.
"""

import contextlib
import importlib
import inspect
import operator
import pkgutil
import sys
from typing import Any, NamedTuple

import cloudpickle

from caravel.serialization.adapters.registry import list_active_adapters
from caravel.serialization.modules.locations import ModuleKind, get_module_kind, get_namespace
from caravel.serialization.pickling.columns import Reduction
from caravel.serialization.task_state.live_state import get_active_state
from caravel.serialization.task_state.plugin_items import (
    ClientPackage,
    describe_package,
    import_client_modules,
    list_package_modules,
    select_plugin_keys,
)
from caravel.serialization.task_state.references import is_plain_class

CONTAINER_TYPES = dict, list, set

# By `id`, the containers that grew while a task imported modules of their package.
_extended_containers: dict[int, object] = {}


class ObjectLink(NamedTuple):
    module_name: str
    names: tuple[str, ...]
    is_written: bool = False  # Whether the user's code may change the object.
    is_exact: bool = False  # Whether that code may remove items.

    def find_value(self) -> object:
        """Return the object or None, without running any descriptor or lazy import."""
        value: object = sys.modules.get(self.module_name)
        for name in self.names:
            namespace = get_namespace(value)
            value = namespace.get(name) if namespace else inspect.getattr_static(value, name, None)
        return value


received_links: dict[ObjectLink, None] = {}  # A task passes them on to the tasks that it binds.


def is_linkable(value: object) -> bool:
    cls: Any = type(value)
    return cls in CONTAINER_TYPES or (
        get_module_kind(cls.__module__) is ModuleKind.INSTALLED
        and not (callable(value) or hasattr(cls, "__get__") or hasattr(cls, "__getattr__"))
        and dict not in cls.__mro__
        and is_plain_class(cls)
    )


def collect_context_references() -> dict[int, Reduction]:
    """Return by `id` the reductions of the objects that hold the options of libraries."""
    # The context sends their content, and restores it after each task.
    names = [name for adapter in list_active_adapters() for name in adapter.option_objects]
    return {
        id(namespace[name]): Reduction(pkgutil.resolve_name, (f"{module_name}:{name}",))
        for module_name, _, name in (item.partition(":") for item in ("warnings:filters", *names))
        if name in (namespace := get_namespace(sys.modules.get(module_name)))
    }


def resolve_search_path(client_entries: list[str]) -> list[str]:
    """Return `sys.path`, with the client's entries and then the others of this process."""
    for entry in client_entries:
        if entry not in sys.path:  # A local module's file there would lack the client's values.
            sys.path_importer_cache.setdefault(entry, None)
    entries = client_entries + [entry for entry in sys.path if entry not in client_entries]
    get_active_state().assign_value(_SearchPathOwner(), "entries", entries)
    return sys.path


class _SearchPathOwner:
    """Presents the content of `sys.path` as an attribute, which a `LiveState` assigns."""

    @property
    def entries(self) -> list[str]:
        return list(sys.path)

    @entries.setter
    def entries(self, entries: list[str]) -> None:
        sys.path[:] = entries


def reduce_linked_object(value: object, link: ObjectLink) -> Reduction:
    is_changed_table = link.is_written and type(value) in CONTAINER_TYPES
    package = describe_package(link.module_name, link.is_exact) if is_changed_table else None
    state = tuple(link), copy_items(value), package
    arguments = link.module_name, link.names, type(value)
    return Reduction(resolve_object, arguments, state, None, None, fill_object)


def resolve_object(module_name: str, names: tuple[str, ...], cls: Any) -> object:
    with contextlib.suppress(Exception):  # The worker may lack the package, or this attribute.
        value = operator.attrgetter(".".join(names))(importlib.import_module(module_name))
        if type(value) is cls:
            return value
    return cls() if cls in CONTAINER_TYPES else object.__new__(cls)


def fill_object(value: object, state: tuple[Any, ...]) -> None:
    link, items = ObjectLink(*state[0]), state[1]
    received_links[link] = None
    if link.is_exact and state[2] is not None:
        import_client_modules(state[2])
    owner = _ContentOwner(value, link)
    own_items = copy_items(value)
    if type(items) is dict:
        items = {k: _select_item(own_items.get(k, x), x) for k, x in items.items()}
    elif type(items) is list:
        items = [*map(_select_item, own_items, items), *items[len(own_items) :]]
    # A package may fill its table on first use, and only once in each process.
    if not link.is_exact and (not items or _has_imported_plugins(own_items, items)):
        items = _merge_items(own_items, items)
    content = _Content(items, owner.count_modules(), is_exact=link.is_exact)
    content.package = state[2]
    get_active_state().assign_value(owner, "content", content)


def _has_imported_plugins(own_items: Any, items: Any) -> bool:
    """Return whether this process has additional items that are functions or classes."""
    if type(items) is dict:
        return any(callable(item) for key, item in own_items.items() if key not in items)
    return len(own_items) > len(items) and any(map(callable, own_items))


def _is_extended_by_import(value: Any, items: Any) -> bool:
    """Return whether a task's import has added to `value`, and a merge keeps all of `items`."""
    if id(value) not in _extended_containers:
        return False
    return type(items) is not list or all(
        _select_item(own_item, item) is own_item
        for own_item, item in zip(value, items, strict=False)
    )


def copy_items(value: Any) -> Any:
    return value.copy() if type(value) in CONTAINER_TYPES else vars(value).copy()


def _select_item(own_item: object, item: object) -> object:
    """The package may compare its own item by identity, so an equal copy does not replace it."""
    with contextlib.suppress(Exception):  # An item cannot be pickled.
        if own_item is item or cloudpickle.dumps(own_item) == cloudpickle.dumps(item):
            return own_item
    return item


def _merge_items(own_items: Any, items: Any) -> Any:
    if type(items) is not list:
        return own_items | items
    return own_items if len(own_items) > len(items) else items


class _Content:
    def __init__(self, items: Any, module_count: int, is_exact: bool = True) -> None:
        self.items = items
        self.is_exact = is_exact  # If not, a container that an import has extended keeps its items.
        self.module_count = module_count
        self.package: ClientPackage | None = None  # If the user's code changes the table.

    def __eq__(self, other: Any) -> bool:
        """Items are compared by identity."""
        first, second = _list_references(self.items), _list_references(other.items)
        return len(first) == len(second) and all(map(operator.is_, first, second))


def _list_references(items: Any) -> list[object]:
    return [*items, *items.values()] if type(items) is dict else list(items)


class _ContentOwner:
    """Presents the content of `value` as an attribute, which a `LiveState` assigns and restores."""

    def __init__(self, value: object, link: ObjectLink) -> None:
        self._container: Any = value if type(value) in CONTAINER_TYPES else vars(value)
        self._is_written = link.is_written or self._container is not value
        self._package_name = link.module_name.partition(".")[0]
        self._written_items: Any = None

    def count_modules(self) -> int:
        return len(list_package_modules(self._package_name))

    def _add_plugin_items(self, items: Any, package: ClientPackage) -> Any:
        keys = select_plugin_keys(self._container, items, self._package_name, package)
        if type(items) is dict:
            return items | {key: self._container[key] for key in keys}
        return type(items)([*items, *keys])

    @property
    def content(self) -> _Content:
        return _Content(self._container.copy(), self.count_modules())

    @content.setter
    def content(self, content: _Content) -> None:
        items = content.items
        has_new_modules = content.module_count != self.count_modules()
        is_extended = not self._is_written or has_new_modules
        if self._written_items is not None and is_extended:  # The package keeps its additions.
            additions = _select_additions(self._container, self._written_items)
            if additions and has_new_modules:
                _extended_containers[id(self._container)] = self._container
            items = _merge_items(additions, items)
        if not content.is_exact and _is_extended_by_import(self._container, items):
            items = _merge_items(self._container.copy(), items)
        if content.package is not None:
            items = self._add_plugin_items(items, content.package)
        self._written_items = content.items
        if type(items) is list:
            self._container[:] = items
        else:
            self._container.clear()
            self._container.update(items)


def _select_additions(items: Any, earlier_items: Any) -> Any:
    if type(items) is dict:
        return {key: item for key, item in items.items() if key not in earlier_items}
    if type(items) is set:
        return items - earlier_items
    return list(items) if len(items) > len(earlier_items) else []
