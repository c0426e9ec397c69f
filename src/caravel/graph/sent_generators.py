"""Finds the random generators that an earlier run has sent, in the same state, to one function.

A run draws from a copy, so the client's generator does not advance as it would in a direct call.
Seeding it to that state again leaves no trace, so such a generator counts as shared too.
"""

import contextlib
import threading
import weakref
from collections.abc import Hashable, Iterator
from typing import Any

from caravel.graph.nodes import Node
from caravel.protocol.limits import MAX_SENT_GENERATOR_COUNT
from caravel.serialization.arguments.running_task import running_task

_lock = threading.Lock()
# The first node that had each generator. The entry holds the generator, so its `id` is not reused.
_holders: dict[Hashable, tuple[weakref.ref[Node[Any]], object]] = {}


class SentGenerators:
    """The generators of one submission."""

    def __init__(self) -> None:
        self.added_keys: set[Hashable] = set()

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
            return key not in self.added_keys and _holders[key][0]() is not node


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
