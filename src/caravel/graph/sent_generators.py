"""Finds the random generators that an earlier run has sent, in the same state.

A run draws from a copy, so the client's generator does not advance as it would in a direct call.
Seeding it to that state again leaves no trace, so such a generator counts as shared too.
"""

import contextlib
import threading
import weakref
from collections.abc import Callable, Hashable, Iterator
from typing import Any

from caravel.graph.nodes import Node
from caravel.protocol.limits import MAX_SENT_GENERATOR_COUNT
from caravel.serialization.arguments.running_task import running_task

_lock = threading.Lock()
# The first call that had each generator: a weak reference to its node, or the tokens of Dask keys.
# The entry holds the generator, so its `id` is not reused.
_holders: dict[Hashable, tuple[frozenset[Hashable], object]] = {}


class SentGenerators:
    """The generators of one submission."""

    def __init__(self) -> None:
        self.added_keys: set[Hashable] = set()
        # For a Dask graph, whose nodes are new in each submission. See `GeneratorCalls`.
        self.find_tokens: Callable[[object, Hashable], frozenset[Hashable]] | None = None

    def add_generator(self, node: Node[Any], generator: object, state_key: int) -> bool:
        """Return whether another call had it in an earlier submission.

        That call may only hold it. But only its task knows that, and may not have run yet.
        """
        if (key := (id(generator), state_key)) in self.added_keys:
            return False
        if node.binding is None and self.find_tokens:
            calls = self.find_tokens(generator, node.key)
        else:
            calls = frozenset([weakref.ref(node)])
        with _lock:
            if key not in _holders:
                _holders[key] = calls, generator
                self.added_keys.add(key)
                if len(_holders) > MAX_SENT_GENERATOR_COUNT:
                    del _holders[next(iter(_holders))]
                return False
            return calls.isdisjoint(_holders[key][0])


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
