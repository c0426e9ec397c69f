"""Pins the listed literals of a function once for all of its tasks that follow each other."""

import asyncio
from dataclasses import dataclass

from caravel.protocol.executor_messages import DataSource
from caravel.protocol.identifiers import BlobId, RunId
from caravel.worker.data.object_store import ObjectStore
from caravel.worker.data.objects import StoredObject

# Pinning 2,000 literals again takes 5 ms, which is little beside this gap between two tasks.
IDLE_TIMEOUT_S = 0.1

LiteralListKey = tuple[RunId, BlobId | None]


@dataclass(slots=True, eq=False)
class PinnedLiterals:
    key: LiteralListKey
    objects: list[StoredObject]
    sources: list[DataSource]
    execution_count: int = 0
    timer: asyncio.TimerHandle | None = None


class FunctionLiteralPins:
    def __init__(self, store: ObjectStore) -> None:
        self.by_key: dict[LiteralListKey, PinnedLiterals] = {}
        self._store = store

    def add_execution(self, literals: PinnedLiterals) -> None:
        self.by_key[literals.key] = literals
        literals.execution_count += 1
        if literals.timer is not None:
            literals.timer.cancel()

    def remove_execution(self, literals: PinnedLiterals) -> None:
        literals.execution_count -= 1
        if not literals.execution_count:
            loop = asyncio.get_running_loop()
            literals.timer = loop.call_later(IDLE_TIMEOUT_S, self._unpin_literals, literals)

    def _unpin_literals(self, literals: PinnedLiterals) -> None:
        del self.by_key[literals.key]
        self._store.unpin_objects(literals.objects)
