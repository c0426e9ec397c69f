"""Values that the Raft core stores and exchanges."""

from enum import IntEnum
from random import Random

from msgspec import Struct

from caravel.protocol.membership import Membership

NO_NONCE = 0


def draw_nonce(random: Random) -> int:
    return random.randrange(NO_NONCE + 1, 1 << 63)


class Trust(IntEnum):
    """What a replica knows about the continuity of its own disk."""

    DAMAGED = 0  # Unverified, and known to have lost state.
    UNVERIFIED = 1  # May have lost state.
    VERIFIED = 2
    FORCED = 3  # Unverified, but counted as verified by order of an operator.


class HardState(Struct, frozen=True, array_like=True, gc=False):
    """State that must be durable before the replica sends any message."""

    term: int
    voted_for: int | None
    nonce: int
    trust: Trust
    member_id: int | None = None  # None for the founding member of the replica's index.
    min_membership_version: int = 0  # A committed version, which this replica's log may lack.
    is_forked: bool = False  # A leader's log contradicts an entry that this one has as committed.
    # Before the first membership entry: the nonce with which the previous release stopped.
    inherited_nonce: int = NO_NONCE


class Entry(Struct, frozen=True, array_like=True, gc=False):
    """A payload, a nonce of `member_id`, a membership, or none of them (a no-op)."""

    term: int
    payload: bytes | None = None
    member_id: int = 0
    nonce: int = NO_NONCE
    membership: Membership | None = None
    # Of the leader that appended it. Forked logs can have other entries of equal index and term.
    leader_nonce: int = NO_NONCE


class SnapshotMetadata(Struct, frozen=True, array_like=True):
    """The last entry that a snapshot covers, and the members and their nonces at that entry."""

    index: int = 0
    term: int = 0
    nonces: dict[int, int] = {}
    membership: Membership | None = None  # None until one is logged.
    leader_nonce: int = NO_NONCE


class WriteBatch(Struct, frozen=True, array_like=True):
    """One group commit. `entries` replace the log from `first_index` on.

    A batch with a `snapshot` is self-contained: it replaces the whole log.
    """

    hard_state: HardState
    commit_index: int
    first_index: int
    entries: list[Entry]
    snapshot: SnapshotMetadata | None = None


class Envelope(Struct, frozen=True, array_like=True, tag=True, gc=False):
    term: int
    sender_id: int
    sender_nonce: int


class Reply(Envelope, frozen=True):
    recipient_nonce: int
    trust: Trust
    min_membership_version: int  # The reply counts in no quorum of an older membership.


class PreVoteRequest(Envelope, frozen=True):
    """Asks whether the sender could win `term + 1`. A transfer overrides a live leader."""

    campaign_id: int
    last_term: int
    last_index: int
    is_transfer: bool


class PreVoteReply(Reply, frozen=True):
    campaign_id: int
    is_granted: bool
    logged_nonce: int  # The sender's latest nonce in its own log.
    inherited_nonce: int = NO_NONCE


class VoteRequest(Envelope, frozen=True):
    recipient_nonce: int
    last_term: int
    last_index: int


class VoteReply(Reply, frozen=True):
    is_granted: bool


class AppendRequest(Envelope, frozen=True):
    """Entries or a heartbeat. `sequence` numbers all of a leader's requests within its term."""

    sequence: int
    previous_index: int
    previous_term: int
    entries: list[Entry]
    commit_index: int
    previous_leader_nonce: int = NO_NONCE
    replicated_index: int = 0  # See `RaftLog`.


class KeepAliveRequest(AppendRequest, frozen=True):
    """A heartbeat at index 0. It matches every log, so it may overtake entries in flight."""


class SnapshotRequest(Envelope, frozen=True):
    """The driver delivers this only after the snapshot's files are durable at the recipient."""

    sequence: int
    snapshot: SnapshotMetadata


class AppendReply(Reply, frozen=True):
    """`index` is the last durable matching entry or, in a rejection, the next one to probe."""

    sequence: int
    is_accepted: bool
    index: int
    complete_version: int = 0  # The sender holds the blobs referenced at this membership version.


class CampaignRequest(Envelope, frozen=True):
    """The leader has stepped down in favor of the recipient."""


Message = (
    PreVoteRequest
    | PreVoteReply
    | VoteRequest
    | VoteReply
    | AppendRequest
    | KeepAliveRequest
    | SnapshotRequest
    | AppendReply
    | CampaignRequest
)
