"""Compares, serializes and applies the options of `option_table`."""

import contextlib
import functools
import importlib.machinery
import importlib.util
import itertools
import pickle
import pickletools
import sys
from collections.abc import Callable, Collection, Iterable
from types import FunctionType, MethodType, ModuleType
from typing import Any

import cloudpickle

from caravel.protocol.errors import SerializationError
from caravel.serialization.context.credentials import is_private_option
from caravel.serialization.context.option_table import OPTION_NAMES, get_option_access
from caravel.serialization.modules.locations import ModuleKind, get_module_kind

local_callbacks: dict[str, tuple[object, ...]] = {"functions": ()}
"""The callbacks of options that refer to local modules. Each function's state includes them."""


class OptionSnapshot:
    """The options of the loaded libraries at construction."""

    def __init__(self, excluded_name: str | None = None) -> None:
        self.is_complete = True  # False if a library was still being imported.
        self._options: dict[str, Any] = {}
        self._entries: list[tuple[str, Callable[[Any], Any], ModuleType, Any]] = []
        # By library, the callbacks whose pickles have globals, each with its pickle.
        self._callbacks: dict[str, list[tuple[object, bytes]]] = {}
        for name in OPTION_NAMES:
            if name == excluded_name or (module := sys.modules.get(name)) is None:
                continue
            if getattr(getattr(module, "__spec__", None), "_initializing", False):
                self.is_complete = False
            else:
                self.add_library(name, module)

    def add_library(self, name: str, module: ModuleType) -> None:
        access = get_option_access(name)
        try:
            options = self._options[name] = _copy_containers(access.read(module))
        except AttributeError:  # A local module or a stub has the library's name.
            return
        entry = name, access.read, module, options
        if access.probe is not None:
            with contextlib.suppress(AttributeError):  # Private state differs between versions.
                entry = name, access.probe, module, _copy_containers(access.probe(module))
        self._entries = [*(item for item in self._entries if item[0] != name), entry]

    def list_changed_libraries(self) -> list[tuple[str, ModuleType]]:
        changed_libraries = []
        for name, probe_state, module, state in self._entries:
            try:
                if probe_state(module) == state and (
                    name not in self._callbacks or all(map(_is_current, self._callbacks[name]))
                ):
                    continue
            except (AttributeError, ValueError):  # A new thread, or an array as an option.
                pass
            changed_libraries.append((name, module))
        return changed_libraries

    def publish_local_callbacks(self) -> None:
        """Call this after `serialize_options`."""
        callbacks = itertools.chain(*self._callbacks.values())
        functions = tuple(function for function, data in callbacks if _names_local_module(data))
        if list(map(id, functions)) != list(map(id, local_callbacks["functions"])):
            local_callbacks["functions"] = functions

    def list_default_libraries(self) -> list[str]:
        names = []
        for name, _, module, _ in self._entries:
            with contextlib.suppress(Exception):  # Private state differs between versions.
                is_default = get_option_access(name).is_default
                if is_default and is_default(module, self._options[name]):
                    names.append(name)
        return names

    def read_changed_options(self) -> dict[str, tuple[Any, Any]]:
        """Return the recorded and the present options of each library in which they differ."""
        changed_options = {}
        for name, module in self.list_changed_libraries():
            with contextlib.suppress(AttributeError, ValueError):  # As for a probe.
                if (options := get_option_access(name).read(module)) != self._options[name]:
                    changed_options[name] = self._options[name], _copy_containers(options)
        return changed_options

    def write_options(self, name: str, *options: Any) -> None:
        """Without an item in `options`, write those of this snapshot."""
        module = next(item[2] for item in self._entries if item[0] == name)
        (value,) = options or (self._options[name],)
        get_option_access(name).write(module, _copy_containers(value))

    def restore_options(self) -> None:
        for name, module in self.list_changed_libraries():
            options = self._options[name]
            self.write_options(name)
            self.add_library(name, module)  # A probe may compare objects that the write replaced.
            self._options[name] = options

    def serialize_options(
        self, private_names: Collection[bytes], only_name: str | None = None
    ) -> list[tuple[str, bytes]]:
        items = []
        for name, _, module, _ in self._entries:
            if only_name not in (None, name):
                continue
            access, options = get_option_access(name), self._options[name]
            if access.export is not None:
                options = access.export(module)
            # None is a value of `PIL.Image.MAX_IMAGE_PIXELS`.
            if options != access.default or (options is None and access.export is None):
                callbacks: list[tuple[object, bytes]] = []
                options = _prepare_value(options, name, private_names, callbacks)
                if callbacks and only_name is None:
                    self._callbacks[name] = callbacks
                items.append((name, cloudpickle.dumps(options)))
        return items


class DefaultOptions:
    """The options of a template. Most clients have the same, so executors need not apply them."""

    def __init__(self) -> None:
        self.snapshot: OptionSnapshot | None = None
        self._serialized_options: dict[str, bytes | None] = {}

    def record_options(self) -> None:
        self.snapshot = OptionSnapshot()
        self._serialized_options = dict.fromkeys(OPTION_NAMES & sys.modules.keys())
        for name in list(self._serialized_options):
            try:
                for _, data in self.snapshot.serialize_options((), name):
                    pickle.loads(data)  # Caches the compiled patterns of warning filters.
                    self._serialized_options[name] = data
            except Exception:  # A library has set an option that cannot be sent.
                del self._serialized_options[name]

    def has_options(self, name: str, data: bytes | None) -> bool:
        return self._serialized_options.get(name, b"") == data


default_options = DefaultOptions()


class TaskOptions:
    """Applies the client's options in an executor, to each library as soon as it is imported."""

    def __init__(
        self, serialized_options: Iterable[tuple[str, bytes]], default_names: Collection[str] = ()
    ) -> None:
        self._default_names = default_names
        self._serialized_options = dict(serialized_options)
        self._searched_names: set[str] = set()
        self.snapshot = default_options.snapshot or OptionSnapshot()
        changed_names = dict(self.snapshot.list_changed_libraries())
        for name in OPTION_NAMES:
            if (module := sys.modules.get(name)) is not None and (
                name in changed_names
                or not default_options.has_options(name, self._serialized_options.get(name))
            ):
                self._apply_options(name, module)
                self.snapshot.add_library(name, module)
        sys.meta_path.insert(0, self)

    def find_spec(
        self, name: str, path: object = None, target: object = None
    ) -> importlib.machinery.ModuleSpec | None:
        if name not in OPTION_NAMES or name in self._searched_names or name in sys.modules:
            return None
        self._searched_names.add(name)
        try:
            spec = importlib.util.find_spec(name)
        finally:
            self._searched_names.discard(name)
        if spec is not None and isinstance(spec.loader, importlib.machinery.SourceFileLoader):
            execute_module = spec.loader.exec_module

            def execute_and_configure(module: ModuleType) -> None:
                execute_module(module)
                self._apply_options(name, module)
                self.snapshot.add_library(name, module)

            spec.loader.exec_module = execute_and_configure  # type: ignore[method-assign]
        return spec

    def _apply_options(self, name: str, module: ModuleType) -> None:
        if name not in self._serialized_options:
            return
        try:
            get_option_access(name).write(module, pickle.loads(self._serialized_options[name]))
        except Exception as error:
            # A requirement may bring a version that lacks an option, and has its own defaults.
            if name in self._default_names:
                return
            raise SerializationError(
                f"cannot apply the client's options of {name}: {type(error).__name__}: {error}"
            ) from error


def _copy_containers(value: Any) -> Any:
    """Other values keep their identity, which makes a comparison fast."""
    if type(value) is dict:
        return {key: _copy_containers(item) for key, item in list(value.items())}
    if type(value) is list:
        return list(map(_copy_containers, value))
    return value.copy() if type(value).__name__ == "SignalDict" else value  # `decimal`'s traps.


def _is_current(callback: tuple[object, bytes]) -> bool:
    with contextlib.suppress(Exception):  # The next serialization reports the error.
        return bool(cloudpickle.dumps(callback[0]) == callback[1])
    return False


def _names_local_module(data: bytes) -> bool:
    return any(get_module_kind(item) is ModuleKind.LOCAL for _, item, _ in pickletools.genops(data))


def _prepare_value(
    value: Any,
    option_name: str,
    private_names: Collection[bytes],
    callbacks: list[tuple[object, bytes]],
) -> Any:
    if type(value) is dict:
        return {
            key: _prepare_value(item, f"{option_name}.{key}", private_names, callbacks)
            for key, item in value.items()
            if not is_private_option(f"{option_name}.{key}", item, private_names)
        }
    if value is None or isinstance(value, str | int | float):
        return value
    try:
        data = cloudpickle.dumps(value)
    except Exception as error:
        raise SerializationError(
            f"cannot serialize the library option {option_name}: {error}; set it inside the task"
        ) from error
    if callable(value) and (b"cloudpickle" in data or _names_local_module(data)):
        callbacks.append((value, data))
    if isinstance(value, FunctionType | MethodType):
        # A formatter or a callback can be in a local module, which is loaded later or not at all.
        return functools.partial(_call_pickled_function, data)
    return value


_load_function = functools.lru_cache(pickle.loads)


def _call_pickled_function(data: bytes, /, *args: Any, **kwargs: Any) -> Any:
    # Each load of a task's function replaces those of local modules.
    load_function = pickle.loads if local_callbacks["functions"] else _load_function
    return load_function(data)(*args, **kwargs)
