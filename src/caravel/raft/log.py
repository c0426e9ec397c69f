"""The in-memory log, and how much of it is durable, committed and applied."""

from caravel.protocol.membership import Member, Membership, Role
from caravel.raft.membership import override_addresses
from caravel.raft.messages import (
    NO_NONCE,
    AppendRequest,
    Entry,
    HardState,
    SnapshotMetadata,
    SnapshotRequest,
    WriteBatch,
)

ENTRY_OVERHEAD_BYTES = 128


def get_entry_size(entry: Entry) -> int:
    """Return the approximate memory use of `entry` in bytes."""
    return ENTRY_OVERHEAD_BYTES + len(entry.payload or b"")


class RaftLog:
    """Entries after `base_index`, which trails the snapshot for the sake of slow followers.

    `membership` is the latest one: a change takes effect when it is appended.
    """

    def __init__(self, recovered: WriteBatch, founding_membership: Membership) -> None:
        assert recovered.snapshot is not None
        self._founding_membership = founding_membership
        self._reset(recovered.snapshot)
        for entry in recovered.entries:
            self.append(entry)
        self.commit_index = recovered.commit_index
        self.durable_index = self.last_index
        self.replicated_index = 0  # A committed entry that every member has synced.
        self._submitted_index = self.last_index
        self._submitted_snapshot = self.snapshot

    def _reset(self, snapshot: SnapshotMetadata) -> None:
        self.snapshot: SnapshotMetadata = snapshot
        self.base_index = self.applied_index = self.commit_index = snapshot.index
        self.last_index: int = snapshot.index
        self.latest_nonces = dict(snapshot.nonces)
        self._base_entry = Entry(snapshot.term, leader_nonce=snapshot.leader_nonce)
        self._entries: list[Entry] = []
        self._nonce_indexes: list[int] = []
        self._memberships = {0: snapshot.membership}  # By log index.
        self.membership = self.get_membership(self.last_index)

    def get_entry(self, index: int) -> Entry:
        assert index > self.base_index
        return self._entries[index - self.base_index - 1]

    def get_term(self, index: int) -> int:
        return self._base_entry.term if index == self.base_index else self.get_entry(index).term

    def get_leader_nonce(self, index: int) -> int:
        entry = self._base_entry if index == self.base_index else self.get_entry(index)
        return entry.leader_nonce

    def get_last_position(self) -> tuple[int, int]:
        """Return the last term and index, which order logs by recency."""
        return self.get_term(self.last_index), self.last_index

    def has_entry(self, index: int, term: int, leader_nonce: int | None = None) -> bool:
        """Test for an entry of a current leader. A compacted one matches unless it is too new."""
        if index < self.base_index and term < self._base_entry.term:
            return True
        index = max(index, self.base_index)
        return (
            index <= self.last_index
            and self.get_term(index) == term
            and leader_nonce in (None, self.get_leader_nonce(index))
        )

    def contradicts_commit(self, request: AppendRequest | SnapshotRequest) -> bool:
        """Whether a current leader lacks a committed entry, which only a fork can cause."""
        if isinstance(request, SnapshotRequest):
            snapshot = request.snapshot
            # A later snapshot has no entry to compare, but its history has none of an earlier term
            # after such an index.
            for index, term in snapshot.membership.forced_positions if snapshot.membership else ():
                if self.commit_index > index and self.get_term(self.commit_index) < term:
                    return True
            first_index, entries = snapshot.index, []
            previous = Entry(snapshot.term, leader_nonce=snapshot.leader_nonce)
        else:
            first_index, entries = request.previous_index, request.entries
            previous = Entry(request.previous_term, leader_nonce=request.previous_leader_nonce)
        indices = range(first_index, self.commit_index + 1)
        return not all(
            self.has_entry(index, entry.term, entry.leader_nonce)
            for index, entry in zip(indices, (previous, *entries), strict=False)
        )

    def find_probe_index(self, rejected_index: int) -> int:
        """Return an earlier index that may match, skipping the whole conflicting term."""
        if rejected_index > self.last_index:
            return self.last_index
        index, conflicting_term = rejected_index, self.get_term(rejected_index)
        while index > self.commit_index and self.get_term(index) == conflicting_term:
            index -= 1
        return index

    def append(self, entry: Entry) -> None:
        self._entries.append(entry)
        self.last_index += 1
        if entry.nonce != NO_NONCE:
            self._nonce_indexes.append(self.last_index)
            self.latest_nonces[entry.member_id] = entry.nonce
        elif entry.membership is not None:
            self._memberships[self.last_index] = entry.membership
            self.membership = self.get_membership(self.last_index)

    def merge_entries(self, first_index: int, entries: list[Entry]) -> None:
        """Add a leader's entries, dropping a suffix that conflicts with them."""
        for index, entry in enumerate(entries, first_index):
            if not self.has_entry(index, entry.term, entry.leader_nonce):
                if index <= self.last_index:
                    self._truncate_after(index - 1)
                self.append(entry)

    def _truncate_after(self, index: int) -> None:
        if index < self.commit_index:
            raise AssertionError(f"truncation to index={index} < commit_index={self.commit_index}")
        self.latest_nonces = self.get_nonces(index)
        self._nonce_indexes = [kept for kept in self._nonce_indexes if kept <= index]
        self._memberships = {key: item for key, item in self._memberships.items() if key <= index}
        self.membership = self.get_membership(index)
        del self._entries[index - self.base_index :]
        self.last_index = index
        self._invalidate_writes_after(index)

    def _invalidate_writes_after(self, index: int) -> None:
        self.durable_index = min(self.durable_index, index)
        self._submitted_index = min(self._submitted_index, index)

    def get_nonces(self, index: int) -> dict[int, int]:
        """Return each member's nonce as of `index`, which must not precede the snapshot."""
        entries = (self.get_entry(logged) for logged in self._nonce_indexes if logged <= index)
        return self.snapshot.nonces | {entry.member_id: entry.nonce for entry in entries}

    def get_logged_membership(self, index: int) -> Membership | None:
        """Return the membership entry in effect at `index`, which must not precede the snapshot."""
        return next(item for key, item in reversed(self._memberships.items()) if key <= index)

    def get_membership(self, index: int) -> Membership:
        """Like `get_logged_membership`, with the defaults and overrides of the cluster file."""
        founding = self._founding_membership
        return override_addresses(self.get_logged_membership(index) or founding, founding)

    def get_committed_membership(self) -> Membership:
        return self.get_membership(self.commit_index)

    def list_recipients(self) -> list[Member]:
        """Return the members that receive requests.

        A replica adopts the ID under which it is contacted, so a learner's must be committed.
        """
        committed = self.get_committed_membership()
        return [
            member
            for member in self.membership.members
            if member.role is not Role.LOST
            and (member.role is not Role.LEARNER or member in committed.members)
        ]

    def take_committed_entry(self) -> Entry | None:
        """Advance `applied_index` and return the entry there, if it is committed."""
        if self.applied_index == self.commit_index:
            return None
        self.applied_index += 1
        return self.get_entry(self.applied_index)

    def describe_applied_state(self) -> SnapshotMetadata:
        index = self.applied_index
        return SnapshotMetadata(
            index,
            self.get_term(index),
            self.get_nonces(index),
            self.get_logged_membership(index),
            self.get_leader_nonce(index),
        )

    def compact(self, snapshot: SnapshotMetadata, retained_bytes: int) -> None:
        """Adopt a durable local snapshot, and keep `retained_bytes` of the entries it covers."""
        if snapshot.index <= self.snapshot.index:
            return
        self.snapshot = snapshot
        self._nonce_indexes = [index for index in self._nonce_indexes if index > snapshot.index]
        base_index = snapshot.index
        while base_index > self.base_index:
            retained_bytes -= get_entry_size(self.get_entry(base_index))
            if retained_bytes < 0:
                break
            base_index -= 1
        leader_nonce = self.get_leader_nonce(base_index)
        self._base_entry = Entry(self.get_term(base_index), leader_nonce=leader_nonce)
        del self._entries[: base_index - self.base_index]
        self.base_index = base_index

    def install_snapshot(self, snapshot: SnapshotMetadata) -> None:
        """Replace the log with a leader's snapshot, which the driver then loads."""
        self._invalidate_writes_after(self.commit_index)
        self._reset(snapshot)

    def has_unsubmitted_changes(self) -> bool:
        return (
            self._submitted_index < self.last_index or self._submitted_snapshot is not self.snapshot
        )

    def take_write(self, hard_state: HardState) -> WriteBatch:
        snapshot = None if self._submitted_snapshot is self.snapshot else self.snapshot
        previous_index = self._submitted_index if snapshot is None else snapshot.index
        self._submitted_index, self._submitted_snapshot = self.last_index, self.snapshot
        entries = self._entries[previous_index - self.base_index :]
        return WriteBatch(hard_state, self.commit_index, previous_index + 1, entries, snapshot)

    def handle_write_complete(self) -> None:
        self.durable_index = self._submitted_index
