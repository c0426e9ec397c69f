"""Durable Raft state, and the decision at startup whether the disk can be trusted."""

import logging
import struct
from collections.abc import Callable
from random import Random
from typing import Protocol

from msgspec import msgpack
from msgspec.structs import replace

from caravel.raft.messages import (
    NO_NONCE,
    Entry,
    HardState,
    SnapshotMetadata,
    Trust,
    WriteBatch,
    draw_nonce,
)
from caravel.raft.wal import Record, WriteAheadLog

logger = logging.getLogger(__name__)

# The WAL's chained checksum stands for the term, the vote and the whole log at once.
_MARKER = struct.Struct("<IQQ")  # version, nonce, checksum of the last synced record
# Releases up to 0.4.0 write version 1. They treat others as missing, which allows a downgrade.
_RUNNING_MARKER_VERSION = 2
_STOPPED_MARKER_VERSION = 3
_MARKER_VERSIONS = (1, _RUNNING_MARKER_VERSION, _STOPPED_MARKER_VERSION)

_batch_decoder = msgpack.Decoder(WriteBatch)


class ContinuityMarker(Protocol):
    """A few bytes outside the data directory that survive a process crash but no reboot."""

    def read(self) -> bytes:
        """Return the contents, which are empty if the marker is missing."""

    def write(self, data: bytes) -> None: ...

    def remove(self) -> None: ...


def _create_empty_state(trust: Trust) -> WriteBatch:
    return WriteBatch(HardState(0, None, NO_NONCE, trust), 0, 1, [], SnapshotMetadata())


def _replay_records(records: list[Record]) -> WriteBatch:
    if not records:
        return _create_empty_state(Trust.DAMAGED)
    batches = [_batch_decoder.decode(record.body) for record in records]
    base = batches[0]
    entries: list[Entry] = []
    for batch in batches:
        entries[batch.first_index - base.first_index :] = batch.entries
    return replace(
        batches[-1], first_index=base.first_index, entries=entries, snapshot=base.snapshot
    )


def _has_membership(recovered: WriteBatch) -> bool:
    assert recovered.snapshot is not None
    return bool(recovered.snapshot.membership) or any(item.membership for item in recovered.entries)


class RaftStorage:
    """The WAL and its continuity marker. Every method blocks."""

    def __init__(self, wal: WriteAheadLog, marker: ContinuityMarker, random: Random) -> None:
        self._wal = wal
        self._marker = marker
        self._random = random
        self.has_lost_records = False  # The last recovery has found a corrupt or an empty log.

    def write(self, batch: WriteBatch) -> None:
        """Sync `batch`, then update the marker. Only then may the replica act on it."""
        self._wal.append(msgpack.encode(batch), is_base=batch.snapshot is not None)
        state = batch.hard_state
        if state.trust >= Trust.VERIFIED:
            checksum = self._wal.last_checksum
            self._marker.write(_MARKER.pack(_RUNNING_MARKER_VERSION, state.nonce, checksum))
        else:
            self._marker.remove()

    def erase_superseded_range(self) -> bool:
        return self._wal.erase_superseded_range()

    def record_stop(self) -> None:
        """Call this after the last write of a process that an operator has stopped."""
        if len(marker := self._marker.read()) == _MARKER.size:
            self._marker.write(_MARKER.pack(_STOPPED_MARKER_VERSION, *_MARKER.unpack(marker)[1:]))

    def recover(self, load_snapshot: Callable[[SnapshotMetadata], bool]) -> WriteBatch:
        """Return the state to start from, which is durable.

        `load_snapshot` restores the state machine, or resets it and returns False.
        """
        records, is_corrupt = self._wal.recover()
        self.has_lost_records = is_corrupt or not records
        if is_corrupt:
            logger.error("the write-ahead log is corrupt; its later records come from the peers")
        recovered = _replay_records(records)
        trust = Trust.DAMAGED if is_corrupt else self._assess_trust(recovered.hard_state, records)
        assert recovered.snapshot is not None
        if not load_snapshot(recovered.snapshot):
            recovered, trust, is_corrupt = _create_empty_state(Trust.DAMAGED), Trust.DAMAGED, True
        if trust is Trust.UNVERIFIED and not _has_membership(recovered):
            state = recovered.hard_state
            state = replace(state, inherited_nonce=state.inherited_nonce or state.nonce)
            recovered = replace(recovered, hard_state=state)
        if trust < Trust.VERIFIED:
            return self._renew_nonce(recovered, trust, is_corrupt)
        # The last record may have come from the page cache, unsynced or ahead of the marker.
        self._append_hard_state(recovered)
        return recovered

    def _append_hard_state(self, recovered: WriteBatch) -> None:
        next_index = recovered.first_index + len(recovered.entries)
        self.write(WriteBatch(recovered.hard_state, recovered.commit_index, next_index, []))

    def force_verification(
        self, min_term: int = 0, keep_files: Callable[[], None] = lambda: None
    ) -> None:
        """Make the replica count as verified, whatever it has lost.

        `min_term` should exceed every term and membership version that the shard has reached.
        A log of the abandoned history then wins no election, and no client refuses the new leader.
        `keep_files` is called if the next start will discard state that the log cannot rebuild.
        """
        records, is_corrupt = self._wal.recover()
        recovered = _replay_records(records)
        assert recovered.snapshot is not None
        # After the rewrite below, a start cannot tell that the log has lost records.
        if (is_corrupt or not records) and recovered.snapshot.index == 0:
            keep_files()
        state = replace(recovered.hard_state, is_forked=False)
        if min_term > state.term:
            state = replace(state, term=min_term, voted_for=None)
        self._renew_nonce(replace(recovered, hard_state=state), Trust.FORCED, is_corrupt)

    def _assess_trust(self, state: HardState, records: list[Record]) -> Trust:
        marker = self._marker.read()
        if len(marker) != _MARKER.size or _MARKER.unpack(marker)[0] not in _MARKER_VERSIONS:
            return min(state.trust, Trust.UNVERIFIED)
        version, nonce, checksum = _MARKER.unpack(marker)
        is_continuous = nonce == state.nonce and any(
            checksum in (record.checksum, record.previous_checksum) for record in reversed(records)
        )
        if is_continuous:
            return state.trust
        # An operator who restores all stopped replicas must get the same result as after a reboot.
        is_stopped = version == _STOPPED_MARKER_VERSION
        return min(state.trust, Trust.UNVERIFIED if is_stopped else Trust.DAMAGED)

    def _renew_nonce(self, recovered: WriteBatch, trust: Trust, is_corrupt: bool) -> WriteBatch:
        state = replace(recovered.hard_state, nonce=draw_nonce(self._random), trust=trust)
        renewed = replace(recovered, hard_state=state)
        # A new salt disowns the records that lie beyond a corrupt one.
        salt = draw_nonce(self._random)
        if is_corrupt or not self._wal.salt:
            self._wal.salt = salt
            self.write(renewed)
        else:
            self._append_hard_state(renewed)  # A full disk has no room for a copy of the log.
        return renewed


def initialize_wal(wal: WriteAheadLog) -> None:
    """Write the state of a new replica, which unlike an empty disk is not damaged."""
    wal.append(msgpack.encode(_create_empty_state(Trust.UNVERIFIED)), is_base=True)
