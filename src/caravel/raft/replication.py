"""A leader's state for one term: follower progress, pipelining, commits and read confirmation."""

from collections import deque
from collections.abc import Collection
from dataclasses import dataclass, field

from caravel.protocol.limits import MAX_RAFT_APPEND_BYTES, MAX_RAFT_IN_FLIGHT_BYTES
from caravel.protocol.membership import Membership, Role
from caravel.raft.log import RaftLog, get_entry_size
from caravel.raft.membership import assign_version
from caravel.raft.messages import (
    NO_NONCE,
    AppendReply,
    AppendRequest,
    Entry,
    KeepAliveRequest,
    Message,
    SnapshotRequest,
    Trust,
)
from caravel.raft.quorum import Quorum, Voter

# A membership change waits behind the uncommitted entries, so proposals stop at this many.
MAX_UNCOMMITTED_ENTRY_COUNT = 16
# A follower that lacks committed entries may have this many in flight, even beyond its window. With
# the others' window it would never catch up with a saturated shard.
MAX_CATCH_UP_ENTRY_COUNT = 2 * MAX_UNCOMMITTED_ENTRY_COUNT
MAX_CATCH_UP_BYTES = 4 * MAX_RAFT_IN_FLIGHT_BYTES
# A follower has caught up if it holds what was committed this many ticks ago.
MAX_LAG_TICK_COUNT = 3


@dataclass(frozen=True, slots=True)
class FlowLimits:
    """Bounds per request and per follower. The entry that crosses a bound is still sent."""

    append_bytes: int = MAX_RAFT_APPEND_BYTES
    in_flight_bytes: int = MAX_RAFT_IN_FLIGHT_BYTES


@dataclass(frozen=True, slots=True)
class ReadBarrier:
    """A linearizable read waits for a quorum to answer `sequence`, and for `index` to apply."""

    sequence: int
    index: int


@dataclass(slots=True)
class Progress(Voter):
    """What the leader knows about one follower with one nonce."""

    next_index: int
    created_sequence: int = 0
    rewound_sequence: int = 0
    acknowledged_sequence: int = 0
    match_index: int = 0
    tick_match_index: int = 0  # At the leader's last timer tick.
    complete_version: int = 0
    is_probing: bool = False
    is_heartbeat_due: bool = True
    needs_snapshot: bool = False
    in_flight: deque[tuple[int, int]] = field(default_factory=deque)  # (last index, byte count)
    in_flight_bytes: int = 0

    def start_probe(self, next_index: int, sequence: int) -> None:
        self.next_index, self.rewound_sequence, self.is_probing = next_index, sequence, True
        self.in_flight.clear()
        self.in_flight_bytes = 0

    def record_match(self, index: int) -> None:
        self.match_index = max(self.match_index, index)
        self.next_index = max(self.next_index, index + 1)
        while self.in_flight and self.in_flight[0][0] <= index:
            self.in_flight_bytes -= self.in_flight.popleft()[1]


class Replication:
    """Replicates `log` on behalf of `leader`, whose trust the core keeps current."""

    def __init__(
        self,
        term: int,
        leader: Voter,
        membership: Membership,
        log: RaftLog,
        limits: FlowLimits,
        accepted_nonces: Collection[int] = (),
    ) -> None:
        """`membership` elected `leader`. It has the same voters as the one in `log`."""
        self._term = term
        self._leader = leader
        self._first_nonce = leader.nonce  # With the term, it identifies the entries of this leader.
        self._log = log
        self._limits = limits
        self._accepted_nonces = accepted_nonces
        self._quorum = Quorum(membership)
        self._nonce_change_sequence = 0
        self.sequence = 0
        self.first_index = log.last_index + 1
        self.followers: dict[int, Progress] = {}
        self._tick_commit_indexes = deque([log.last_index], maxlen=MAX_LAG_TICK_COUNT)
        if membership == log.get_logged_membership(log.last_index):
            self.append_entry()
            self._update_followers()
        else:
            self.append_membership(membership)
        self._append_nonce_if_absent(leader)

    def append_entry(
        self,
        payload: bytes | None = None,
        member_id: int = 0,
        nonce: int = NO_NONCE,
        membership: Membership | None = None,
    ) -> None:
        self._log.append(
            Entry(self._term, payload, member_id, nonce, membership, self._first_nonce)
        )

    def append_membership(self, membership: Membership) -> None:
        membership = assign_version(membership, self._log.membership)
        self.append_entry(membership=membership)
        self._quorum = Quorum(membership)
        self._update_followers()

    def add_committed_learners(self) -> None:
        follower_count = len(self.followers)
        self._update_followers()
        if len(self.followers) > follower_count:
            # Only a write records the commit index, without which a restart forgets the learners.
            self.append_entry()

    def _update_followers(self) -> None:
        self.followers = {
            member.member_id: self.followers.get(member.member_id)
            or Progress(member.member_id, NO_NONCE, Trust.UNVERIFIED, self._log.last_index)
            for member in self._log.list_recipients()
            if member.member_id != self._leader.member_id
        }

    def record_tick(self) -> None:
        log = self._log
        self._tick_commit_indexes.append(log.commit_index)
        match_indices = (progress.match_index for progress in self.followers.values())
        log.replicated_index = min(log.commit_index, log.durable_index, *match_indices)

    def is_pipeline_full(self) -> bool:
        return self._log.last_index - self._log.commit_index >= MAX_UNCOMMITTED_ENTRY_COUNT

    def list_complete_followers(self) -> list[int]:
        """Return the verified followers that have caught up and hold the membership's blobs."""
        return [
            member_id
            for member_id, progress in self.followers.items()
            if progress.complete_version == self._log.membership.version
            and progress.match_index >= self._tick_commit_indexes[0]
            and progress.counts_as_verified(self._log.latest_nonces)
        ]

    def _append_nonce_if_absent(self, voter: Voter) -> None:
        # A superseded nonce is never reinstated: its replica draws a new one on seeing the log.
        is_logged = self._log.latest_nonces.get(voter.member_id) == voter.nonce
        if not is_logged and voter.trust is not Trust.VERIFIED:
            self.append_entry(member_id=voter.member_id, nonce=voter.nonce)

    def request_heartbeats(self) -> int:
        """Schedule a request to each follower, and return the first sequence number they use."""
        for progress in self.followers.values():
            progress.is_heartbeat_due = True
        return self.sequence + 1

    def request_idle_heartbeats(self) -> int:
        """As `request_heartbeats`, but not for a follower that has just acknowledged an entry."""
        for progress in self.followers.values():
            progress.is_heartbeat_due |= progress.match_index == progress.tick_match_index
            progress.tick_match_index = progress.match_index
        return self.sequence + 1

    def start_read(self) -> ReadBarrier:
        """Start a read on a serving leader. Concurrent reads share one round of heartbeats."""
        return ReadBarrier(self.request_heartbeats(), self._log.commit_index)

    def can_read(self, barrier: ReadBarrier) -> bool:
        return (
            self._log.applied_index >= barrier.index
            and self.get_confirmed_sequence() >= barrier.sequence
        )

    def handle_reply(self, reply: AppendReply) -> None:
        if (progress := self.followers.get(reply.sender_id)) is None:
            return
        if reply.sender_nonce != progress.nonce:
            # A predecessor cannot answer a request sent after its successor was first seen.
            if reply.sequence <= progress.created_sequence:
                return
            progress = self._adopt_nonce(progress, reply)
        if reply.sequence >= progress.acknowledged_sequence:
            progress.acknowledged_sequence = reply.sequence
            progress.complete_version = reply.complete_version
        if reply.trust is Trust.VERIFIED:
            progress.trust = Trust.VERIFIED
        is_current = reply.sequence > progress.rewound_sequence
        if reply.is_accepted:
            progress.record_match(reply.index)
            if is_current:
                progress.is_probing = False
            self.advance_commit_index()
        elif is_current:
            probe_index = max(reply.index, progress.match_index)
            progress.start_probe(max(probe_index, self._log.base_index) + 1, self.sequence)
            if probe_index < self._log.base_index:
                progress.needs_snapshot = True
            else:
                progress.is_heartbeat_due = True

    def _adopt_nonce(self, previous: Progress, reply: AppendReply) -> Progress:
        progress = self.followers[reply.sender_id] = Progress(
            reply.sender_id, reply.sender_nonce, reply.trust, previous.next_index, self.sequence
        )
        self._nonce_change_sequence = self.sequence
        self._append_nonce_if_absent(progress)
        self.request_heartbeats()
        return progress

    def _compute_quorum_value(self, acknowledgements: list[tuple[Voter, int]]) -> int:
        # Unanimity proves something only about nonces that coexisted: replicas that lose their
        # disks one after another could otherwise each acknowledge a deposed leader.
        stale_ids = (
            progress.member_id
            for progress in self.followers.values()
            if progress.acknowledged_sequence <= self._nonce_change_sequence
        )
        if nonces := self._accepted_nonces:
            acknowledgements = [
                (voter.accept_damage(nonces), value) for voter, value in acknowledgements
            ]
        return self._quorum.compute_value(acknowledgements, self._log.latest_nonces, stale_ids)

    def advance_commit_index(self) -> None:
        followers = self.followers.values()
        matches = [(progress, progress.match_index) for progress in followers]
        index = self._compute_quorum_value([(self._leader, self._log.durable_index), *matches])
        # Counting replicas commits only entries of the current term (Raft paper, section 5.4.2).
        if index >= self.first_index and index > self._log.commit_index:
            self._log.commit_index = index
            for progress in followers:
                if progress.trust is not Trust.VERIFIED and not progress.is_probing:
                    progress.is_heartbeat_due = True

    def get_confirmed_sequence(self) -> int:
        """Return the highest sequence number at which a quorum still accepted this leader."""
        replies = [
            (follower, follower.acknowledged_sequence) for follower in self.followers.values()
        ]
        return self._compute_quorum_value([(self._leader, self.sequence + 1), *replies])

    def find_successor(self, excluded_indices: Collection[int] = ()) -> int | None:
        """Return the verified voter that is most up to date."""
        candidates = [
            (progress.match_index, progress.acknowledged_sequence, member.member_id)
            for member in self._log.membership.members
            if member.role is Role.VOTER
            and member.replica_index not in excluded_indices
            and (progress := self.followers.get(member.member_id))
            and progress.counts_as_verified(self._log.latest_nonces)
        ]
        return max(candidates)[2] if candidates else None

    def can_transfer_to(self, member_id: int) -> bool:
        progress = self.followers.get(member_id)
        return (
            progress is not None
            and progress.counts_as_verified(self._log.latest_nonces)
            and not progress.is_probing
            and progress.next_index > self._log.last_index
        )

    def add_requests(self, outbox: list[tuple[int, Message]]) -> None:
        """Append every request that is due and fits the followers' windows to `outbox`."""
        log = self._log
        for member_id, progress in self.followers.items():
            if progress.next_index <= log.base_index:
                progress.start_probe(log.base_index + 1, self.sequence)
            if progress.needs_snapshot:
                progress.needs_snapshot = False
                outbox.append((member_id, SnapshotRequest(*self._create_header(), log.snapshot)))
            if progress.is_heartbeat_due and progress.in_flight_bytes >= self._limits.append_bytes:
                # On a slow link, a heartbeat behind large entries would miss the election timeout.
                outbox.append((member_id, KeepAliveRequest(*self._create_header(), 0, 0, [], 0)))
            while progress.is_heartbeat_due or self._can_send_entry(progress):
                outbox.append((member_id, self._create_append_request(progress)))

    def _create_header(self) -> tuple[int, int, int, int]:
        self.sequence += 1
        return self._term, self._leader.member_id, self._leader.nonce, self.sequence

    def _can_send_entry(self, progress: Progress) -> bool:
        if progress.next_index > self._log.last_index or progress.is_probing:
            return False
        has_room = progress.in_flight_bytes < self._limits.in_flight_bytes
        return has_room or self._can_send_catch_up_entry(progress)

    def _can_send_catch_up_entry(self, progress: Progress) -> bool:
        max_index = min(self._log.commit_index, progress.match_index + MAX_CATCH_UP_ENTRY_COUNT)
        return progress.next_index <= max_index and progress.in_flight_bytes < MAX_CATCH_UP_BYTES

    def _create_append_request(self, progress: Progress) -> AppendRequest:
        log = self._log
        previous_index = progress.next_index - 1
        entries: list[Entry] = []
        byte_count = 0
        while self._can_send_entry(progress) and (
            byte_count < self._limits.append_bytes
            or (byte_count < MAX_RAFT_APPEND_BYTES and self._can_send_catch_up_entry(progress))
        ):
            entries.append(log.get_entry(progress.next_index))
            byte_count += get_entry_size(entries[-1])
            progress.next_index += 1
        if entries:
            progress.in_flight.append((progress.next_index - 1, byte_count))
            progress.in_flight_bytes += byte_count
        progress.is_heartbeat_due = False
        previous_term = log.get_term(previous_index)
        return AppendRequest(
            *self._create_header(),
            previous_index,
            previous_term,
            entries,
            log.commit_index,
            log.get_leader_nonce(previous_index),
            log.replicated_index,
        )
