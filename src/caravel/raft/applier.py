"""Feeds committed entries to the state machine, and completes the reads that wait for them."""

import asyncio
import logging
import time
from collections import deque
from collections.abc import Callable
from typing import NamedTuple

from caravel.protocol.errors import NotLeaderError
from caravel.raft.compaction import SnapshotManager
from caravel.raft.core import RaftCore
from caravel.raft.log import get_entry_size
from caravel.raft.membership import select_receipt_issuers
from caravel.raft.messages import NO_NONCE
from caravel.raft.replication import ReadBarrier
from caravel.raft.state_machine import StateMachine

logger = logging.getLogger(__name__)

# A long backlog is applied in slices, between which the event loop handles heartbeats.
APPLY_SLICE_S = 0.02
# A follower applies small entries in groups, because the first of a group finds cold CPU caches.
MAX_DEFERRED_ENTRY_COUNT = 16
MAX_DEFERRED_BYTES = 32 * 1024


class _PendingRead(NamedTuple):
    barrier: ReadBarrier
    is_confirmed: asyncio.Future[bool]


class Applier:
    def __init__(
        self, core: RaftCore, state_machine: StateMachine, snapshots: SnapshotManager
    ) -> None:
        self.is_leader = False
        self.applied_index = core.log.applied_index
        self._core = core
        self._state_machine = state_machine
        self._snapshots = snapshots
        # Bounded in time: a leader that cannot confirm reads steps down.
        self._reads: deque[_PendingRead] = deque()
        self._apply_membership()

    async def confirm_read(self) -> None:
        if self.is_leader and self._core.replication is not None:
            read = _PendingRead(self._core.replication.start_read(), asyncio.Future())
            self._reads.append(read)
            if await read.is_confirmed:
                return
        raise NotLeaderError(
            f"member_id={self._core.member_id} does not lead its shard; "
            f"retry at leader_id={self._core.leader_id}"
        )

    def has_full_backlog(self) -> bool:
        log = self._core.log
        indices = range(log.applied_index + 1, log.commit_index + 1)
        return (
            len(indices) >= MAX_DEFERRED_ENTRY_COUNT
            or sum(map(get_entry_size, map(log.get_entry, indices))) >= MAX_DEFERRED_BYTES
        )

    def has_work(self) -> bool:
        """Of a round's three events at the leader, only one commits an entry."""
        core = self._core
        return (
            self.applied_index < core.log.commit_index
            or bool(self._reads)
            or core.is_serving != self.is_leader
        )

    def apply_entries(self, must_defer_entry: Callable[[bytes], bool]) -> None:
        core, log = self._core, self._core.log
        # Leadership ends before a successor's entry is applied, so none passes for a proposal.
        self.set_leadership(core.is_serving)
        if log.snapshot.index > self.applied_index:
            self.applied_index = log.snapshot.index
            self._snapshots.load_installed_snapshot()
            self._apply_membership()
        deadline = time.monotonic() + APPLY_SLICE_S
        while (
            not self._is_deferring(must_defer_entry)
            and (entry := log.take_committed_entry()) is not None
        ):
            self.applied_index = log.applied_index
            if entry.payload is not None:
                self._state_machine.apply_entry(log.applied_index, entry.payload)
            elif entry.nonce != NO_NONCE or entry.membership is not None:
                self._apply_membership()
            self._snapshots.record_applied_bytes(get_entry_size(entry))
            if time.monotonic() > deadline:
                break
        self.set_leadership(core.is_serving)
        while (
            self._reads and core.replication and core.replication.can_read(self._reads[0].barrier)
        ):
            self._complete_read(is_confirmed=True)

    def _is_deferring(self, must_defer_entry: Callable[[bytes], bool]) -> bool:
        log = self._core.log
        if self._core.replication is not None or log.applied_index >= log.commit_index:
            return False
        return must_defer_entry(log.get_entry(log.applied_index + 1).payload or b"")

    def _apply_membership(self) -> None:
        log = self._core.log
        self.membership = log.get_membership(self.applied_index)
        nonces = log.get_nonces(self.applied_index)
        self._state_machine.apply_membership(*select_receipt_issuers(self.membership, nonces))

    def set_leadership(self, is_leader: bool) -> None:
        if is_leader == self.is_leader:
            return
        self.is_leader = is_leader
        logger.info("is_leader=%s in term=%d", is_leader, self._core.state.term)
        while self._reads:
            self._complete_read(is_confirmed=False)
        self._state_machine.handle_leadership(is_leader)

    def _complete_read(self, is_confirmed: bool) -> None:
        future = self._reads.popleft().is_confirmed
        if not future.cancelled():
            future.set_result(is_confirmed)
