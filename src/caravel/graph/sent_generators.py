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
from collections.abc import Hashable, Iterator
from typing import Any

from caravel.graph.nodes import Node
from caravel.protocol.limits import MAX_CODE_CACHE_ENTRY_COUNT, MAX_SENT_GENERATOR_COUNT
from caravel.serialization.arguments.running_task import running_task
from caravel.serialization.modules.locations import USER_KINDS, get_module_kind

_SEEDING_NAMES = frozenset({"bit_generator", "manual_seed", "seed", "set_state", "setstate"})

_lock = threading.Lock()
# The first node that had each generator. The entry holds the generator, so its `id` is not reused.
_holders: dict[Hashable, tuple[weakref.ref[Node[Any]], object]] = {}


class SentGenerators:
    """The generators of one submission."""

    def __init__(self) -> None:
        self.added_keys: set[Hashable] = set()
        # After `generator.seed(0)`, an equal state is what a direct call would have too.
        self._seeding_names = {
            name
            for frame, _ in traceback.walk_stack(inspect.currentframe())
            if get_module_kind(frame.f_globals.get("__name__", "")) in USER_KINDS
            for name in _list_seeding_names(frame.f_code)
        }

    def add_generator(self, node: Node[Any], generator: object, state_key: int) -> bool:
        """Return whether another node of the same function had it in an earlier submission."""
        is_bit_generator = hasattr(generator, "random_raw")  # Its holder has those names.
        if any(is_bit_generator or hasattr(generator, name) for name in self._seeding_names):
            return False
        code = getattr(node.task.function, "__code__", None)
        key = id(generator), state_key, node.task.name, code
        with _lock:
            if key not in _holders:
                _holders[key] = weakref.ref(node), generator
                self.added_keys.add(key)
                if len(_holders) > MAX_SENT_GENERATOR_COUNT:
                    del _holders[next(iter(_holders))]
                return False
            return key not in self.added_keys and _holders[key][0]() is not node


@functools.lru_cache(MAX_CODE_CACHE_ENTRY_COUNT)
def _list_seeding_names(code: types.CodeType) -> list[str]:
    """Omit a variable or an attribute named `seed`, and the functions of the global generators."""
    if _SEEDING_NAMES.isdisjoint(code.co_names):
        return []
    instructions = (item for item in dis.get_instructions(code) if item.opname != "EXTENDED_ARG")
    return [
        item.argval
        for owner, item in itertools.pairwise(instructions)
        if item.opname in ("LOAD_ATTR", "LOAD_METHOD")
        and item.argval in _SEEDING_NAMES
        and owner.argval not in ("random", "torch")
        and (item.argval != "seed" or item.opname == "LOAD_METHOD" or "NULL" in item.argrepr)
    ]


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
