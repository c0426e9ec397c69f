"""The sans-I/O Raft core.

The driver feeds it events (`handle_*`), then collects effects: `take_write`, `take_messages` and
`log.take_committed_entry`. Time and randomness are passed in.
"""

from random import Random
from typing import NamedTuple

from msgspec.structs import replace

from caravel.protocol.membership import Member, MemberChange, Membership, Role, get_replica_index
from caravel.raft.election import (
    DAMAGED_VOTE_DELAY_S,
    ELECTION_TIMEOUT_S,
    STALL_THRESHOLD_S,
    TICK_INTERVAL_S,
    Campaign,
    ElectionTimer,
)
from caravel.raft.log import RaftLog
from caravel.raft.loss_declarations import LossDeclarations
from caravel.raft.membership import apply_change, is_retired, plan_voter_change
from caravel.raft.messages import (
    NO_NONCE,
    AppendReply,
    AppendRequest,
    CampaignRequest,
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
from caravel.raft.quorum import Quorum, Voter
from caravel.raft.replication import FlowLimits, Replication

QUORUM_TIMEOUT_S = 1.5 * ELECTION_TIMEOUT_S


class BlobCheck(NamedTuple):
    nonce: int
    membership_version: int


class RaftCore:
    """One replica. It is the leader while `replication` is set."""

    def __init__(
        self,
        replica_index: int,
        address: str,
        founding_membership: Membership,
        recovered: WriteBatch,
        random: Random,
        now: float,
        preferred_leader_index: int = 0,
        limits: FlowLimits | None = None,
    ) -> None:
        self.state = recovered.hard_state
        self.member_id = self.state.member_id or replica_index
        if get_replica_index(self.member_id) != replica_index:  # A copy of a peer's directory.
            self.member_id = replica_index
        self.address = address
        self.log = RaftLog(recovered, founding_membership)
        self.declarations = LossDeclarations(self.log)
        # This process has found the blobs referenced at this membership version on its disk.
        self.complete_version = 0
        self.leader_id: int | None = None
        self.replication: Replication | None = None
        # How this replica counts in its own quorums. It follows the durable state.
        self.voter = Voter(self.member_id, self.state.nonce, self.state.trust)
        self._random = random
        self._limits = limits or FlowLimits()
        self._durable_state = self.state
        self._state_in_flight: HardState | None = None
        self._outbox: list[tuple[int, Message]] = []
        self._campaign: Campaign | None = None
        replica_count = self.log.membership.count_replicas()
        rank = (replica_index - preferred_leader_index) % replica_count
        self._timer = ElectionTimer(rank, random, now)
        self.damaged_vote_time = now + DAMAGED_VOTE_DELAY_S
        self._unverified_vote_time = now
        self._now = self._tick_time = self._leader_contact_time = now
        # As a follower: the newest accepted request, and how far the log matches its sender's.
        self._accepted_request: AppendRequest | SnapshotRequest | None = None
        self._match_index = 0
        # As a leader.
        self._quorum_deadline = self._transfer_deadline = now
        self._quorum_sequence = 0
        self._transfer_id: int | None = None
        self._serves_unverified = False  # Constant once set, until the next election.
        if replica_count == 1:
            self._timer.expedite(now)

    @property
    def is_serving(self) -> bool:
        """Whether this is a leader that has applied an entry of its own term, and may answer."""
        return (
            self.replication is not None
            and (self.voter.trust is Trust.VERIFIED or self._serves_unverified)
            and self.log.applied_index >= self.replication.first_index
        )

    @property
    def is_awaiting_verification(self) -> bool:
        """Whether the replica's nonce is applied, so that only `mark_verified` is missing."""
        return (
            self.state.trust is not Trust.VERIFIED
            and self.log.get_nonces(self.log.applied_index).get(self.member_id) == self.state.nonce
        )

    def get_due_blob_check(self) -> BlobCheck | None:
        """Return the check that verification or a change of voters is waiting for, if any."""
        log = self.log
        if self.state.trust is not Trust.VERIFIED:
            if not self.is_awaiting_verification:
                return None
        elif self.complete_version == log.membership.version or all(
            member.role is Role.VOTER for member in log.membership.members
        ):
            return None
        version = log.get_membership(log.applied_index).version
        if self.state.trust is Trust.VERIFIED and version != log.membership.version:
            return None
        return BlobCheck(self.state.nonce, version)

    def handle_blob_check(self, check: BlobCheck) -> None:
        """Report that the replica holds the blobs that were referenced when `check` was due."""
        if check.nonce == self.state.nonce:
            self.complete_version = check.membership_version
            if self.is_awaiting_verification:
                self.state = replace(self.state, trust=Trust.VERIFIED)

    @property
    def is_member(self) -> bool:
        """Whether the latest membership has this replica's ID at its address."""
        member = self.log.membership.find_member(self.member_id)
        return member is not None and member.address == self.address

    @property
    def is_fenced(self) -> bool:
        """Whether the log lacks a committed membership, so that this replica must not lead."""
        return (
            self.log.membership.version < self.state.min_membership_version
            and self.state.trust is not Trust.FORCED
        )

    def raise_min_membership_version(self, version: int) -> None:
        """Record that the shard has committed `version` (journal/retired-members.md)."""
        if version > self.state.min_membership_version:
            self.state = replace(self.state, min_membership_version=version)
            if version > self.log.membership.version:
                self._become_follower()

    def delay_unverified_votes(self, now: float) -> None:
        """Wait for a retirement notice as a damaged replica does: the disk may be from a backup."""
        if self.log.last_index and self.log.membership.count_replicas() > 1:
            self._unverified_vote_time = now + DAMAGED_VOTE_DELAY_S

    def list_peers(self) -> list[Member]:
        """Return the members to which this replica sends requests."""
        members = self.log.list_recipients() if self.is_member else []
        return [member for member in members if member.member_id != self.member_id]

    def is_peer_retired(self, member_id: int, address: str, address_version: int) -> bool:
        """Whether to refuse the requests of the process with `member_id` at `address`."""
        committed = self.log.get_committed_membership()
        if address_version > committed.address_version and (
            member := committed.find_member(member_id)
        ):
            address = member.address  # The peer's cluster file has moved it.
        return is_retired(committed, member_id, address)

    def accept_recipient_id(self, member_id: int) -> bool:
        """Return whether requests for `member_id` are for this replica, which adopts a newer ID."""
        is_same_index = get_replica_index(member_id) == get_replica_index(self.member_id)
        if is_same_index and member_id > self.member_id:
            self._become_follower()
            self._accepted_request, self._match_index = None, 0
            self.member_id = self.voter.member_id = member_id
            self._invalidate_nonce()
        return member_id == self.member_id

    def _invalidate_nonce(self) -> None:
        """Start over as damaged: another disk may hold promises made under this member ID."""
        nonce, self.complete_version = draw_nonce(self._random), 0
        self.state = replace(self.state, nonce=nonce, trust=Trust.DAMAGED, member_id=self.member_id)

    def request_change(self, change: MemberChange, now: float) -> None:
        """Log `change` if possible. The caller repeats it until the change is committed."""
        if self.replication is None:
            if change.is_predecessor_lost and self.leader_id is None:
                self.declarations.add_change(change)
            return
        membership = apply_change(self.log.membership, change)
        own_member = membership.find_member(self.member_id)
        if own_member is None or own_member.role is Role.LOST:
            self.transfer_leadership(None, now)
        elif membership != self.log.membership:
            self.replication.append_membership(membership)

    def _advance_membership(self, replication: Replication) -> None:
        log = self.log
        # One voter changes at a time, and only after a commit in this term has excluded the
        # uncommitted changes of earlier leaders.
        if (
            log.commit_index < replication.first_index
            or log.get_committed_membership().version != log.membership.version
        ):
            return
        replication.add_committed_learners()
        complete_ids = replication.list_complete_followers()
        if self.complete_version == log.membership.version:
            complete_ids.append(self.member_id)
        if (membership := plan_voter_change(log.membership, complete_ids)) is None:
            return
        if membership.find_member(self.member_id) is None:
            self.transfer_leadership(None, self._now)
        else:
            replication.append_membership(membership)

    def propose(self, payload: bytes | None) -> bool:
        if self.replication is None or not self.is_serving or self.replication.is_pipeline_full():
            return False
        if self._transfer_id is not None and self._is_leaving():
            return False  # Its successor needs the whole log, and a busy shard would outrun it.
        self.replication.append_entry(payload)
        return True

    def _is_leaving(self) -> bool:
        member = self.log.membership.find_member(self.member_id)
        return member is not None and member.role is Role.LEAVING

    def transfer_leadership(self, member_id: int | None, now: float) -> bool:
        """Start a transfer, by default to the best follower. Return whether one started."""
        if self.replication is None:
            return False
        if member_id is None:
            member_id = self.replication.find_successor()
        if member_id not in self.replication.followers:
            return False
        self._transfer_id, self._transfer_deadline = member_id, now + ELECTION_TIMEOUT_S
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
            successor = self._transfer_id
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
        next_sequence = replication.request_idle_heartbeats()
        if self._now >= self._transfer_deadline:
            self._transfer_id = None
        self._advance_membership(replication)
        replication.record_tick()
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
        # On full disks, no replica can fetch its blobs until a leader has logged a deletion. This
        # one has every commit, and its quorums count it only with its actual trust.
        if self.is_awaiting_verification and self._transfer_id is None:
            self._serves_unverified = True

    def _restart_quorum_timer(self, now: float) -> None:
        self._quorum_deadline = now + QUORUM_TIMEOUT_S * self._timer.compute_timeout_factor(now)

    def handle_peer_connected(self, now: float) -> None:
        if self.leader_id is None and (self._campaign is None or self._campaign.is_pre_vote):
            self._timer.expedite(now)

    def handle_peer_disconnected(self, member_id: int, now: float) -> None:
        if member_id == self.leader_id:
            self.leader_id = None
            self._timer.expedite(now)

    def handle_peer_busy(self, member_id: int, term: int, now: float) -> None:
        """Restart the timeout for `member_id`. No commit, read or vote depends on a timeout."""
        if term != self.state.term:
            return
        if self.replication is not None:
            self._restart_quorum_timer(now)
        elif member_id == self.leader_id:
            self._leader_contact_time = now
            self._timer.restart(now)

    def handle_message(self, message: Message, now: float) -> None:
        self._now = now
        if self.state.is_forked:
            return
        if isinstance(message, (Reply, VoteRequest)):
            if message.recipient_nonce != self.state.nonce:
                return
            if isinstance(message, Reply):
                self.raise_min_membership_version(message.min_membership_version)
        is_withdrawn = self.declarations.handle_contact(message.sender_id)
        if is_withdrawn and self._campaign is not None and not self._campaign.is_pre_vote:
            self._timer.expedite(now)  # The vote now needs the sender, which it has not asked.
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
        return self.state.term, self.member_id, self.state.nonce

    def _get_reply_header(self, request: Message) -> tuple[int, int, int, int, Trust, int]:
        state = self.state
        return *self._get_header(), request.sender_nonce, state.trust, state.min_membership_version

    def _enter_term(self, term: int, voted_for: int | None) -> None:
        self.state = replace(self.state, term=term, voted_for=voted_for)
        self._accepted_request, self._match_index = None, 0
        self._timer.record_term(self._now)

    def _become_follower(self) -> None:
        if self.replication is not None:
            self._timer.restart(self._now)
        self.replication = self.leader_id = self._campaign = self._transfer_id = None

    def _handle_leader_request(self, request: AppendRequest | SnapshotRequest) -> None:
        if request.term < self.state.term:
            # Sequence 0 confirms nothing, should the sender lead this newer term as well.
            self._send_append_reply(request, 0, False, 0)
            return
        if self.log.contradicts_commit(request):
            # Either log can hold confirmed runs, so this one is kept for the operator.
            self._become_follower()
            self._accepted_request, self._match_index = None, 0
            self._invalidate_nonce()
            self.state = replace(self.state, is_forked=True)
            return
        self.leader_id, self._leader_contact_time = request.sender_id, self._now
        self._campaign = None
        self.declarations.clear()
        self._timer.failed_election_count = 0
        self._timer.restart(self._now)
        log = self.log
        if isinstance(request, SnapshotRequest):
            snapshot = request.snapshot
            if not log.has_entry(snapshot.index, snapshot.term, snapshot.leader_nonce):
                log.install_snapshot(snapshot)
            self._accept_request(request, snapshot.index, snapshot.index)
            self._acknowledge_entries()
        elif log.has_entry(
            request.previous_index, request.previous_term, request.previous_leader_nonce
        ):
            log.merge_entries(request.previous_index + 1, request.entries)
            log.replicated_index = max(log.replicated_index, request.replicated_index)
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
        is_superseded = log.latest_nonces.get(self.member_id) != self.state.nonce
        if is_superseded and self.state.trust is Trust.VERIFIED:
            self._invalidate_nonce()

    def _acknowledge_entries(self) -> None:
        if (request := self._accepted_request) is not None:
            index = min(self._match_index, self.log.durable_index)
            self._send_append_reply(request, request.sequence, True, index)

    def _send_append_reply(
        self, request: Message, sequence: int, is_accepted: bool, index: int
    ) -> None:
        reply = AppendReply(
            *self._get_reply_header(request), sequence, is_accepted, index, self.complete_version
        )
        self._outbox.append((request.sender_id, reply))

    def _is_eligible(self, request: PreVoteRequest | VoteRequest) -> bool:
        position = request.last_term, request.last_index
        return (
            request.term == self.state.term
            and position >= self.log.get_last_position()
            and not self._is_vote_delayed()
        )

    def _is_vote_delayed(self) -> bool:
        if self.state.trust is Trust.UNVERIFIED:
            return self._now < self._unverified_vote_time
        return self.state.trust is Trust.DAMAGED and self._now < self.damaged_vote_time

    def _handle_pre_vote_request(self, request: PreVoteRequest) -> None:
        has_live_leader = self.replication is not None or (
            self.leader_id not in (None, request.sender_id)
            and self._now - self._leader_contact_time < ELECTION_TIMEOUT_S
        )
        is_granted = self._is_eligible(request) and (request.is_transfer or not has_live_leader)
        if is_granted:
            self._timer.postpone(self._now)
        logged_nonce = self.log.latest_nonces.get(self.member_id, NO_NONCE)
        header = self._get_reply_header(request)
        reply = PreVoteReply(
            *header, request.campaign_id, is_granted, logged_nonce, self.state.inherited_nonce
        )
        self._outbox.append((request.sender_id, reply))

    def _handle_vote_request(self, request: VoteRequest) -> None:
        # A vote is never repeated: the candidate may have led this term and then lost its disk.
        is_granted = self._is_eligible(request) and self.state.voted_for is None
        if is_granted:
            self.state = replace(self.state, voted_for=request.sender_id)
            self._campaign = None
        reply = VoteReply(*self._get_reply_header(request), is_granted)
        self._outbox.append((request.sender_id, reply))

    def _start_campaign(self, is_transfer: bool) -> None:
        self.leader_id = None
        if not self.is_member or self.state.is_forked:
            return
        campaign_id = draw_nonce(self._random)
        self._campaign = Campaign(campaign_id)
        position = self.log.get_last_position()
        request = PreVoteRequest(*self._get_header(), campaign_id, *position, is_transfer)
        self._outbox += [(member.member_id, request) for member in self.list_peers()]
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
            voter = campaign.grants[reply.sender_id] = self.assess_voter(reply)
            # This log is at least as new as the voter's, yet has another nonce for it. So the
            # voter's disk is superseded, or it has commits of a restored shard that this log lacks.
            if voter.trust is Trust.VERIFIED and not voter.counts_as_verified(
                self.log.latest_nonces
            ):
                voter.trust = Trust.DAMAGED
            self._count_votes()

    def assess_voter(self, reply: Reply) -> Voter:
        # Before the first membership entry, only the nonces tell a directory that 0.2.1 retired
        # from its successor. Of three retired directories, the newest has superseded the others.
        is_superseded = (
            isinstance(reply, PreVoteReply)
            and reply.trust is not Trust.FORCED
            and self.log.membership.version == 0
            and self.log.latest_nonces.get(reply.sender_id)
            not in (None, reply.logged_nonce, reply.inherited_nonce)
        )
        trust = Trust.DAMAGED if is_superseded else reply.trust
        return Voter(reply.sender_id, reply.sender_nonce, trust)

    def _count_votes(self) -> None:
        campaign = self._campaign
        if campaign is None or self.state is not self._durable_state:
            return
        # An empty disk may belong to a successor, which would log its address under a founder's ID.
        if self.state.trust is Trust.DAMAGED and self.log.last_index == 0:
            return
        if self.is_fenced or self._is_vote_delayed():
            return
        voters = [self.voter, *campaign.grants.values()]
        # With `force-verify`, the operator has accepted what the damaged voters have lost.
        is_forced = any(voter.trust is Trust.FORCED for voter in voters)
        accepted_nonces = {voter.nonce for voter in voters if is_forced}
        votes = [(voter.accept_damage(accepted_nonces), 1) for voter in voters]
        if not Quorum(self.declarations.build_membership()).compute_value(
            votes, self.log.latest_nonces
        ):
            return
        if campaign.is_pre_vote:
            self._request_votes(campaign)
        else:
            self._become_leader(accepted_nonces)

    def _request_votes(self, pre_vote: Campaign) -> None:
        self._enter_term(self.state.term + 1, voted_for=self.member_id)
        self._timer.failed_election_count += 1
        self._campaign = Campaign(pre_vote.campaign_id, is_pre_vote=False)
        # Requests are sent once and name a nonce, which freezes the campaign's electorate.
        for member_id, voter in pre_vote.grants.items():
            request = VoteRequest(*self._get_header(), voter.nonce, *self.log.get_last_position())
            self._outbox.append((member_id, request))

    def _become_leader(self, accepted_nonces: set[int]) -> None:
        """`accepted_nonces` has those of the voters if one was forced, and is otherwise empty."""
        self._campaign = None
        self._timer.failed_election_count = 0
        self.leader_id = self.member_id
        # A forced replica may lack committed versions. It logs its members under a current one.
        version = max(self.log.membership.version, self.state.min_membership_version)
        positions = self.log.membership.forced_positions
        if accepted_nonces:
            positions += ((self.log.last_index, self.state.term),)
            # Clients may know a higher one. `force_verification` has raised the term above it.
            version = max(version, self.state.term)
        self.replication = Replication(
            self.state.term,
            self.voter,
            replace(
                self.declarations.build_membership(), version=version, forced_positions=positions
            ),
            self.log,
            self._limits,
            accepted_nonces,
        )
        self.declarations.clear()
        self._quorum_sequence, self._serves_unverified = 1, False
        self._restart_quorum_timer(self._now)
