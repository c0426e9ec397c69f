"""The sans-I/O Raft core.

The driver feeds it events (`handle_*`), then collects effects: `take_write`, `take_messages` and
`log.take_committed_entry`. Time and randomness are passed in.
"""

from random import Random

from msgspec.structs import replace

from caravel.raft.election import (
    ELECTION_TIMEOUT_S,
    STALL_THRESHOLD_S,
    TICK_INTERVAL_S,
    Campaign,
    ElectionTimer,
)
from caravel.raft.log import RaftLog
from caravel.raft.messages import (
    AppendReply,
    AppendRequest,
    CampaignRequest,
    Entry,
    HardState,
    Message,
    PreVoteReply,
    PreVoteRequest,
    Reply,
    SnapshotRequest,
    Trust,
    VoteReply,
    VoteRequest,
    WriteBatch,
    draw_nonce,
)
from caravel.raft.quorum import Voter, compute_quorum_value
from caravel.raft.replication import FlowLimits, Replication

QUORUM_TIMEOUT_S = 1.5 * ELECTION_TIMEOUT_S


class RaftCore:
    """One replica. It is the leader while `replication` is set."""

    def __init__(
        self,
        replica_index: int,
        replica_count: int,
        recovered: WriteBatch,
        random: Random,
        now: float,
        preferred_leader_index: int = 0,
        limits: FlowLimits | None = None,
    ) -> None:
        self.replica_index = replica_index
        self.replica_count = replica_count
        self.state = recovered.hard_state
        self.log = RaftLog(recovered)
        self.leader_index: int | None = None
        self.replication: Replication | None = None
        # How this replica counts in its own quorums. It follows the durable state.
        self.voter = Voter(replica_index, self.state.nonce, self.state.trust)
        self._random = random
        self._limits = limits or FlowLimits()
        self._durable_state = self.state
        self._state_in_flight: HardState | None = None
        self._outbox: list[tuple[int, Message]] = []
        self._campaign: Campaign | None = None
        rank = (replica_index - preferred_leader_index) % replica_count
        self._timer = ElectionTimer(rank, random, now)
        self._now = self._tick_time = self._leader_contact_time = now
        # As a follower: the newest accepted request, and how far the log matches its sender's.
        self._accepted_request: AppendRequest | SnapshotRequest | None = None
        self._match_index = 0
        # As a leader.
        self._quorum_deadline = self._transfer_deadline = now
        self._quorum_sequence = 0
        self._transfer_index: int | None = None
        if replica_count == 1:
            self._timer.expedite(now)

    @property
    def is_serving(self) -> bool:
        """Whether this is a verified leader that has applied an entry of its own term."""
        return (
            self.replication is not None
            and self.voter.trust is Trust.VERIFIED
            and self.log.applied_index >= self.replication.first_index
        )

    @property
    def is_awaiting_verification(self) -> bool:
        """Whether the replica's nonce is applied, so that only `mark_verified` is missing."""
        return (
            self.state.trust is not Trust.VERIFIED
            and self.log.get_nonces(self.log.applied_index).get(self.replica_index)
            == self.state.nonce
        )

    def mark_verified(self, nonce: int) -> None:
        """Report that the replica holds the blobs referenced up to the entry with `nonce`."""
        if nonce == self.state.nonce and self.is_awaiting_verification:
            self.state = replace(self.state, trust=Trust.VERIFIED)

    def propose(self, payload: bytes | None) -> bool:
        if not self.is_serving:
            return False
        self.log.append(Entry(self.state.term, payload))
        return True

    def transfer_leadership(self, replica_index: int | None, now: float) -> bool:
        """Start a transfer, by default to the best follower. Return whether one started."""
        if self.replication is None:
            return False
        if replica_index is None:
            replica_index = self.replication.find_successor()
        if replica_index not in self.replication.followers:
            return False
        self._transfer_index, self._transfer_deadline = replica_index, now + ELECTION_TIMEOUT_S
        return True

    def take_write(self) -> WriteBatch | None:
        """Return all changes since the last write, unless that write is still in flight."""
        if self._state_in_flight is not None:
            return None
        if self.state is self._durable_state and not self.log.has_unsubmitted_changes():
            return None
        self._state_in_flight = self.state
        return self.log.take_write(self.state)

    def take_messages(self) -> list[tuple[int, Message]]:
        """Return (recipient index, message) pairs. None leaves before the hard state is durable."""
        if self.state is not self._durable_state:
            return []
        if self.replication is not None:
            self.replication.add_requests(self._outbox)
            successor = self._transfer_index
            if successor is not None and self.replication.can_transfer_to(successor):
                self._outbox.append((successor, CampaignRequest(*self._get_header())))
                self._become_follower()
        messages, self._outbox = self._outbox, []
        return messages

    def handle_write_complete(self, now: float) -> None:
        """Report that the last write is synced and recorded in the continuity marker."""
        self._now = now
        state, self._state_in_flight = self._state_in_flight, None
        assert state is not None
        if state is not self._durable_state:
            self._durable_state = state
            self.voter.nonce, self.voter.trust = state.nonce, state.trust
            if state.voted_for is not None:
                self._timer.restart(now)
            self._count_votes()
        self.log.handle_write_complete()
        if self.replication is not None:
            self.replication.advance_commit_index()
        else:
            self._acknowledge_entries()

    def get_timer_deadline(self) -> float:
        """Return the time at which `handle_timer` is next due."""
        tick_deadline = self._tick_time + TICK_INTERVAL_S
        return tick_deadline if self.replication else min(tick_deadline, self._timer.deadline)

    def handle_timer(self, now: float) -> None:
        if now - self._tick_time > STALL_THRESHOLD_S:
            # This process did not run, so the silence of its peers proves nothing.
            self._timer.restart(now)
            self._restart_quorum_timer(now)
        self._now = self._tick_time = now
        if self.replication is not None:
            self._handle_leader_timer(self.replication)
        elif now >= self._timer.deadline:
            self._timer.restart(now)
            if self.state is self._durable_state:
                self._start_campaign(is_transfer=False)

    def _handle_leader_timer(self, replication: Replication) -> None:
        next_sequence = replication.request_heartbeats()
        if self._now >= self._transfer_deadline:
            self._transfer_index = None
        if self._now < self._quorum_deadline:
            return
        if replication.get_confirmed_sequence() < self._quorum_sequence:
            self._become_follower()
            return
        self._quorum_sequence = next_sequence
        self._restart_quorum_timer(self._now)
        if self.state.trust < Trust.VERIFIED:
            # Fetching blobs can take long, and a verified follower can serve meanwhile.
            self.transfer_leadership(None, self._now)

    def _restart_quorum_timer(self, now: float) -> None:
        self._quorum_deadline = now + QUORUM_TIMEOUT_S * self._timer.compute_timeout_factor(now)

    def handle_peer_connected(self, now: float) -> None:
        if self.leader_index is None and (self._campaign is None or self._campaign.is_pre_vote):
            self._timer.expedite(now)

    def handle_peer_disconnected(self, replica_index: int, now: float) -> None:
        if replica_index == self.leader_index:
            self.leader_index = None
            self._timer.expedite(now)

    def handle_message(self, message: Message, now: float) -> None:
        self._now = now
        if (
            isinstance(message, (Reply, VoteRequest))
            and message.recipient_nonce != self.state.nonce
        ):
            return
        if message.term > self.state.term:
            self._enter_term(message.term, voted_for=None)
            self._become_follower()
        match message:
            case AppendRequest() | SnapshotRequest():
                self._handle_leader_request(message)
            case AppendReply():
                if self.replication is not None and message.term == self.state.term:
                    self.replication.handle_reply(message)
            case PreVoteRequest():
                self._handle_pre_vote_request(message)
            case VoteRequest():
                self._handle_vote_request(message)
            case PreVoteReply() | VoteReply():
                self._handle_vote_reply(message)
            case CampaignRequest():
                if message.term == self.state.term:
                    self._start_campaign(is_transfer=True)

    def _get_header(self) -> tuple[int, int, int]:
        return self.state.term, self.replica_index, self.state.nonce

    def _get_reply_header(self, request: Message) -> tuple[int, int, int, int, Trust]:
        return *self._get_header(), request.sender_nonce, self.state.trust

    def _enter_term(self, term: int, voted_for: int | None) -> None:
        self.state = replace(self.state, term=term, voted_for=voted_for)
        self._accepted_request, self._match_index = None, 0
        self._timer.record_term(self._now)

    def _become_follower(self) -> None:
        if self.replication is not None:
            self._timer.restart(self._now)
        self.replication = self.leader_index = self._campaign = self._transfer_index = None

    def _handle_leader_request(self, request: AppendRequest | SnapshotRequest) -> None:
        if request.term < self.state.term:
            # Sequence 0 confirms nothing, should the sender lead this newer term as well.
            self._send_append_reply(request, 0, False, 0)
            return
        self.leader_index, self._leader_contact_time = request.sender_index, self._now
        self._campaign = None
        self._timer.failed_election_count = 0
        self._timer.restart(self._now)
        log = self.log
        if isinstance(request, SnapshotRequest):
            if not log.has_entry(request.snapshot.index, request.snapshot.term):
                log.install_snapshot(request.snapshot)
            self._accept_request(request, request.snapshot.index, request.snapshot.index)
            self._acknowledge_entries()
        elif log.has_entry(request.previous_index, request.previous_term):
            log.merge_entries(request.previous_index + 1, request.entries)
            last_index = request.previous_index + len(request.entries)
            self._accept_request(request, last_index, request.commit_index)
            # Heartbeats are answered during a sync, so a slow disk does not depose the leader.
            if not request.entries or last_index <= log.durable_index:
                self._acknowledge_entries()
        else:
            probe_index = log.find_probe_index(request.previous_index)
            self._send_append_reply(request, request.sequence, False, probe_index)

    def _accept_request(
        self, request: AppendRequest | SnapshotRequest, last_index: int, commit_index: int
    ) -> None:
        log = self.log
        self._accepted_request = request
        self._match_index = max(self._match_index, last_index)
        log.commit_index = max(log.commit_index, min(commit_index, self._match_index))
        is_superseded = log.latest_nonces.get(self.replica_index) != self.state.nonce
        if is_superseded and self.state.trust is Trust.VERIFIED:
            # A replacement ran under this replica index, and its promises are not on this disk.
            self.state = replace(self.state, nonce=draw_nonce(self._random), trust=Trust.DAMAGED)

    def _acknowledge_entries(self) -> None:
        if (request := self._accepted_request) is not None:
            index = min(self._match_index, self.log.durable_index)
            self._send_append_reply(request, request.sequence, True, index)

    def _send_append_reply(
        self, request: Message, sequence: int, is_accepted: bool, index: int
    ) -> None:
        reply = AppendReply(*self._get_reply_header(request), sequence, is_accepted, index)
        self._outbox.append((request.sender_index, reply))

    def _is_eligible(self, request: PreVoteRequest | VoteRequest) -> bool:
        position = request.last_term, request.last_index
        return request.term == self.state.term and position >= self.log.get_last_position()

    def _handle_pre_vote_request(self, request: PreVoteRequest) -> None:
        has_live_leader = self.replication is not None or (
            self.leader_index not in (None, request.sender_index)
            and self._now - self._leader_contact_time < ELECTION_TIMEOUT_S
        )
        is_granted = self._is_eligible(request) and (request.is_transfer or not has_live_leader)
        if is_granted:
            self._timer.postpone(self._now)
        reply = PreVoteReply(*self._get_reply_header(request), request.campaign_id, is_granted)
        self._outbox.append((request.sender_index, reply))

    def _handle_vote_request(self, request: VoteRequest) -> None:
        # A vote is never repeated: the candidate may have led this term and then lost its disk.
        is_granted = self._is_eligible(request) and self.state.voted_for is None
        if is_granted:
            self.state = replace(self.state, voted_for=request.sender_index)
            self._campaign = None
        reply = VoteReply(*self._get_reply_header(request), is_granted)
        self._outbox.append((request.sender_index, reply))

    def _start_campaign(self, is_transfer: bool) -> None:
        self.leader_index = None
        campaign_id = draw_nonce(self._random)
        self._campaign = Campaign(campaign_id)
        position = self.log.get_last_position()
        request = PreVoteRequest(*self._get_header(), campaign_id, *position, is_transfer)
        self._outbox += [
            (index, request) for index in range(self.replica_count) if index != self.replica_index
        ]
        self._count_votes()

    def _handle_vote_reply(self, reply: PreVoteReply | VoteReply) -> None:
        campaign = self._campaign
        if campaign is None or not reply.is_granted or reply.term != self.state.term:
            return
        if isinstance(reply, PreVoteReply):
            is_current = campaign.is_pre_vote and reply.campaign_id == campaign.campaign_id
        else:
            is_current = not campaign.is_pre_vote
        if is_current:
            index = reply.sender_index
            campaign.grants[index] = Voter(index, reply.sender_nonce, reply.trust)
            self._count_votes()

    def _count_votes(self) -> None:
        campaign = self._campaign
        if campaign is None or self.state is not self._durable_state:
            return
        votes = [(voter, 1) for voter in (self.voter, *campaign.grants.values())]
        if not compute_quorum_value(votes, self.replica_count, self.log.latest_nonces):
            return
        if campaign.is_pre_vote:
            self._request_votes(campaign)
        else:
            self._become_leader()

    def _request_votes(self, pre_vote: Campaign) -> None:
        self._enter_term(self.state.term + 1, voted_for=self.replica_index)
        self._timer.failed_election_count += 1
        self._campaign = Campaign(pre_vote.campaign_id, is_pre_vote=False)
        # Requests are sent once and name a nonce, which freezes the campaign's electorate.
        for index, voter in pre_vote.grants.items():
            request = VoteRequest(*self._get_header(), voter.nonce, *self.log.get_last_position())
            self._outbox.append((index, request))

    def _become_leader(self) -> None:
        self._campaign = None
        self._timer.failed_election_count = 0
        self.leader_index = self.replica_index
        self.replication = Replication(
            self.state.term, self.voter, self.replica_count, self.log, self._limits
        )
        self._quorum_sequence = 1
        self._restart_quorum_timer(self._now)
