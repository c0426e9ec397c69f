"""Finds the random generators that an earlier run has sent, in the same state, to one function.

A run draws from a copy, so the client's generator does not advance as it would in a direct call.
"""

import contextlib
import dis
import functools
import inspect
import itertools
import threading
import traceback
import types
import weakref
from collections.abc import Hashable, Iterator, Mapping
from typing import Any

from caravel.graph.nodes import Node
from caravel.protocol.limits import MAX_CODE_CACHE_ENTRY_COUNT, MAX_SENT_GENERATOR_COUNT
from caravel.serialization.arguments.running_task import running_task
from caravel.serialization.modules.locations import USER_KINDS, get_module_kind, get_namespace

_SEEDING_NAMES = frozenset({"bit_generator", "manual_seed", "seed", "set_state", "setstate"})

_BoundCode = tuple[types.CodeType, dict[str, Any]]  # With its globals.

_lock = threading.Lock()
# The first node that had each generator. The entry holds the generator, so its `id` is not reused.
_holders: dict[Hashable, tuple[weakref.ref[Node[Any]], object]] = {}


class SentGenerators:
    """The generators of one submission."""

    def __init__(self) -> None:
        self.added_keys: set[Hashable] = set()
        self._callers = [
            (frame.f_code, frame.f_globals)
            for frame, _ in traceback.walk_stack(inspect.currentframe())
            if _is_user_namespace(frame.f_globals)
        ]

    @functools.cached_property
    def _seeding_names(self) -> set[str]:
        return {
            name
            for code, namespace in _list_reachable_code(self._callers)
            for name, path in _list_seeding_uses(code)
            if not _is_global_generator_module(namespace, path)
        }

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
        return not any(is_bit_generator or hasattr(generator, name) for name in self._seeding_names)


def _is_user_namespace(namespace: Mapping[str, Any], key: str = "__name__") -> bool:
    return type(name := namespace.get(key)) is str and get_module_kind(name) in USER_KINDS


def _list_reachable_code(callers: list[_BoundCode]) -> list[_BoundCode]:
    """Add the user's functions and methods that `callers` name, also through each other."""
    reached_code, visited_values = list(callers), dict[int, object]()
    for code, namespace in reached_code:
        names = code.co_qualname.partition(".")[0], *code.co_names
        values, namespaces = [*code.co_consts], [namespace]
        for item in namespaces:
            values += (named_values := [item.get(name) for name in names])
            modules = (vars(x) for x in named_values if type(x) is types.ModuleType)
            namespaces += [
                x for x in modules if _is_user_namespace(x) and id(x) not in map(id, namespaces)
            ]
        for value in values:
            if id(value) in visited_values:
                continue
            visited_values[id(value)], cls = value, type(value)
            if cls is types.CodeType:
                reached_code.append((value, namespace))
            elif cls is types.FunctionType:
                values.append(vars(value).get("__wrapped__"))
                if _is_user_namespace(value.__globals__):
                    reached_code.append((value.__code__, value.__globals__))
            elif cls in (classmethod, staticmethod, types.MethodType):
                values.append(value.__func__)
            elif not issubclass(cls, type):
                values.append(cls)
            elif _is_user_namespace(vars(value), "__module__"):
                values += [*value.__bases__, *vars(value).values()]
    return reached_code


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
