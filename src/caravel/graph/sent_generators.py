"""Finds the random generators that an earlier run has sent, in the same state, to one function.

A run draws from a copy, so the client's generator does not advance as it would in a direct call.
"""

import collections
import contextlib
import dis
import functools
import gc
import inspect
import itertools
import sys
import threading
import traceback
import types
import weakref
from collections.abc import Hashable, Iterator, Mapping
from typing import Any, NamedTuple

from caravel.graph.nodes import Node
from caravel.protocol.limits import MAX_CODE_CACHE_ENTRY_COUNT, MAX_SENT_GENERATOR_COUNT
from caravel.serialization.arguments.running_task import running_task
from caravel.serialization.generators import is_generator, list_user_referents
from caravel.serialization.modules.locations import USER_KINDS, get_module_kind, get_namespace
from caravel.serialization.reducers import is_process_singleton

_SEEDING_NAMES = frozenset({"bit_generator", "manual_seed", "seed", "set_state", "setstate"})
_CONTAINER_TYPES: tuple[Any, ...] = dict, list, tuple, collections.deque
_MAX_SEARCHED_LENGTH = 256
_MAX_SEARCHED_MEMBER_COUNT = 4096

_lock = threading.Lock()
# The first node that had each generator. The entry holds the generator, so its `id` is not reused.
_holders: dict[Hashable, tuple[weakref.ref[Node[Any]], object]] = {}


class _BoundCode(NamedTuple):
    code: types.CodeType
    namespace: dict[str, Any]  # Its globals.
    outer_imports: tuple[str, ...] = ()  # The modules that its enclosing functions import.


class SentGenerators:
    """The generators of one submission."""

    def __init__(self) -> None:
        self.added_keys: set[Hashable] = set()
        frames = [
            frame
            for frame, _ in traceback.walk_stack(inspect.currentframe())
            if _is_user_namespace(frame.f_globals)
        ]
        self._found_names: set[str] = set()
        self._remaining_names = _SeedingSearch(frames).iterate_names()

    def _iterate_seeding_names(self) -> Iterator[str]:
        """The search continues only until a name fits."""
        yield from tuple(self._found_names)
        for name in self._remaining_names:
            self._found_names.add(name)
            yield name

    def add_generator(self, node: Node[Any], generator: object, state_key: int) -> bool:
        """Return whether another node of the same function had it in an earlier submission."""
        code = getattr(node.task.function, "__code__", None)
        key = id(generator), state_key, node.task.name, code
        with _lock:
            if key not in _holders:
                _holders[key] = weakref.ref(node), generator
                self.added_keys.add(key)
                if len(_holders) > MAX_SENT_GENERATOR_COUNT:
                    del _holders[next(iter(_holders))]
                return False
            if key in self.added_keys or _holders[key][0]() is node:
                return False
        # After `generator.seed(0)`, an equal state is what a direct call would have too.
        is_bit_generator = hasattr(generator, "random_raw")  # Its holder has those names.
        names = self._iterate_seeding_names()
        return not any(is_bit_generator or hasattr(generator, name) for name in names)


def _is_user_namespace(namespace: Mapping[str, Any], key: str = "__name__") -> bool:
    return type(name := namespace.get(key)) is str and get_module_kind(name) in USER_KINDS


class _SeedingSearch:
    """Finds seeding methods in the user's code that some frames reach, by name or through data."""

    def __init__(self, frames: list[types.FrameType]) -> None:
        self._frames = frames
        self._visited_values: dict[int, object] = {}
        self._holders: list[object] = []
        self._remaining_member_count = _MAX_SEARCHED_MEMBER_COUNT

    def iterate_names(self) -> Iterator[str]:
        for frame in self._frames:
            yield from self._search_values(_BoundCode(frame.f_code, frame.f_globals))
        yield from self._search_holders()
        # Last, because before Python 3.13 a frame retains the values that `f_locals` has read.
        for frame in self._frames:
            if frame.f_code.co_flags & inspect.CO_OPTIMIZED:
                yield from self._search_values(*frame.f_locals.values())
        yield from self._search_holders()

    def _search_holders(self) -> Iterator[str]:
        for holder in self._holders:  # The search appends to it.
            if self._remaining_member_count <= 0:
                break
            members = _list_members(holder)
            self._remaining_member_count -= len(members)
            yield from self._search_values(*members)
        self._holders.clear()
        self._remaining_member_count = _MAX_SEARCHED_MEMBER_COUNT

    def _search_values(self, *roots: Any) -> Iterator[str]:
        values = list(roots)
        for value in values:
            if id(value) in self._visited_values:
                continue
            self._visited_values[id(value)], cls = value, type(value)
            if cls is _BoundCode:
                for name, path in _list_seeding_uses(value.code):
                    if not _is_global_generator_module(value.namespace, path):
                        yield name
                values += _list_named_values(*value)
            elif cls is types.FunctionType:
                values.append(vars(value).get("__wrapped__"))
                if _is_user_namespace(value.__globals__):
                    values.append(_BoundCode(value.__code__, value.__globals__))
                    self._holders += value.__closure__, value.__defaults__, value.__kwdefaults__
            elif cls in (types.MethodType, types.BuiltinMethodType):
                values.append(getattr(value, "__func__", None))
                self._holders.append([owner := value.__self__])
                is_own_generator = is_generator(owner) and not is_process_singleton(owner)
                if is_own_generator and getattr(value, "__name__", None) in _SEEDING_NAMES:
                    yield value.__name__
            elif cls in (classmethod, staticmethod):
                values.append(value.__func__)
            elif not issubclass(cls, type):
                values.append(cls)
                self._holders.append(value)
            elif _is_user_namespace(vars(value), "__module__"):
                values += [*value.__bases__, *vars(value).values()]


def _list_members(holder: Any) -> list[object]:
    """A large container has data, whose traversal at each submission would be slow."""
    for base in _CONTAINER_TYPES:
        if issubclass(type(holder), base) and base.__len__(holder) > _MAX_SEARCHED_LENGTH:
            return []
    is_cell = type(holder) is types.CellType
    members = gc.get_referents(holder) if is_cell else list_user_referents(holder)
    return list(filter(gc.is_tracked, members))


def _list_named_values(
    code: types.CodeType, namespace: dict[str, Any], outer_imports: tuple[str, ...]
) -> list[object]:
    """Return the nested code, and the globals that `code` names in its own or another module."""
    names = code.co_qualname.partition(".")[0], *code.co_names
    imports = *outer_imports, *_list_import_names(code, namespace)
    nested_code = (item for item in code.co_consts if type(item) is types.CodeType)
    values: list[object] = [_BoundCode(item, namespace, imports) for item in nested_code]
    namespaces = [namespace]
    modules: list[object] = [*map(sys.modules.get, imports)]
    for item in namespaces:
        values += (named_values := [item.get(name) for name in names])
        for module in modules + named_values:
            is_new = type(module) is types.ModuleType and id(vars(module)) not in map(
                id, namespaces
            )
            if is_new and _is_user_namespace(vars(module)):
                namespaces.append(vars(module))
        modules = []
    return values


def _list_import_names(code: types.CodeType, namespace: dict[str, Any]) -> list[str]:
    """Return the absolute names of the modules that a function's own imports may refer to."""
    if not code.co_flags & inspect.CO_OPTIMIZED or not (names := _list_imports(code)):
        return []
    parts = str(namespace.get("__package__") or "").split(".")
    packages = [parts[:count] for count in range(len(parts) + 1)]
    return [".".join(filter(None, [*package, name])) for name in names for package in packages]


@functools.lru_cache(MAX_CODE_CACHE_ENTRY_COUNT)
def _list_imports(code: types.CodeType) -> list[str]:
    return [item.argval for item in dis.get_instructions(code) if item.opname == "IMPORT_NAME"]


@functools.lru_cache(MAX_CODE_CACHE_ENTRY_COUNT)
def _list_seeding_uses(code: types.CodeType) -> list[tuple[str, list[str]]]:
    """Return each seeding name, with the path of its owner if that starts at a global.

    `seed` counts only if it is called, since many settings have that name.
    """
    if _SEEDING_NAMES.isdisjoint(code.co_names):
        return []
    instructions = [item for item in dis.get_instructions(code) if item.opname != "EXTENDED_ARG"]
    # The opcodes of a call vary, but it starts where its callee does, if that is on one line.
    call_starts = {_get_start(item) for item in instructions if item.opname.startswith("CALL")}
    uses, path = [], list[str]()
    for previous, item in itertools.pairwise(instructions):
        if item.opname not in ("LOAD_ATTR", "LOAD_METHOD"):
            path = [item.argval] if item.opname in ("LOAD_GLOBAL", "LOAD_NAME") else []
            continue
        may_be_called = (start := _get_start(item)) in call_starts
        may_be_called |= start[0] != _get_start(previous)[0]
        if item.argval in _SEEDING_NAMES and (item.argval != "seed" or may_be_called):
            uses.append((item.argval, path))
        path = path and [*path, item.argval]
    return uses


def _get_start(instruction: dis.Instruction) -> tuple[int | None, int | None]:
    positions = instruction.positions or dis.Positions()
    return positions.lineno, positions.col_offset


def _is_global_generator_module(namespace: dict[str, Any], path: list[str]) -> bool:
    for name in path:
        if not issubclass(type(module := namespace.get(name)), types.ModuleType):
            return False
        namespace = get_namespace(module)
    return bool(path) and namespace.get("__name__") in ("numpy.random", "random", "torch")


@contextlib.contextmanager
def record_sent_generators(is_reusing: bool) -> Iterator[SentGenerators | None]:
    """Enclose a submission. One with `reuse` replaces an earlier run, and may repeat draws."""
    # An executor keeps a function's generators for tasks of other runs.
    if is_reusing or running_task.capture_context is not None:
        yield None
        return
    generators = SentGenerators()
    try:
        yield generators
    except BaseException:
        with _lock:
            for key in generators.added_keys:
                _holders.pop(key, None)
        raise
