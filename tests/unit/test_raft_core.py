"""Scripted cases for rules whose violation needs an interleaving that random seeds rarely hit."""

from random import Random

import pytest
from msgspec.structs import replace

from caravel.protocol.membership import MemberChange, Role
from caravel.raft.core import RaftCore
from caravel.raft.election import ELECTION_TIMEOUT_S, RECENT_TERM_AGE_S, ElectionTimer
from caravel.raft.membership import create_founding_membership
from caravel.raft.messages import (
    AppendReply,
    AppendRequest,
    Entry,
    HardState,
    PreVoteReply,
    PreVoteRequest,
    SnapshotMetadata,
    Trust,
    VoteReply,
    VoteRequest,
    WriteBatch,
)
from caravel.raft.replication import MAX_LAG_TICK_COUNT, MAX_UNCOMMITTED_ENTRY_COUNT

NONCES = [100, 101, 102, 103, 104]


def create_follower(replica_count=3):
    """Return replica 0 in term 1, with a snapshot at index 5 in which every replica is verified."""
    membership = create_founding_membership(map(str, range(replica_count)))
    nonces = dict(enumerate(NONCES[:replica_count]))
    snapshot = SnapshotMetadata(5, 1, nonces, replace(membership, version=1))
    recovered = WriteBatch(HardState(1, None, NONCES[0], Trust.VERIFIED), 5, 6, [], snapshot)
    return RaftCore(0, "0", membership, recovered, Random(0), now=0)


def deliver_messages(core, *messages):
    """Handle `messages`, complete all writes and return the messages that `core` sends."""
    for message in messages:
        core.handle_message(message, now=0)
    while core.take_write() is not None:
        core.handle_write_complete(now=0)
    while core.log.take_committed_entry() is not None:
        pass
    return [message for _, message in core.take_messages()]


def advance_time(core, duration_s):
    messages = []
    while (now := core.get_timer_deadline()) <= duration_s:
        core.handle_timer(now)
        messages += deliver_messages(core)
    return messages


def win_election(core):
    core.handle_peer_disconnected(core.leader_id, now=0)
    campaign_id = advance_time(core, 0.01)[0].campaign_id
    for reply_type, fields in [(PreVoteReply, (campaign_id, True, 0)), (VoteReply, (True,))]:
        replies = [
            reply_type(core.state.term, index, NONCES[index], NONCES[0], Trust.VERIFIED, 0, *fields)
            for index in range(1, core.log.membership.count_replicas())
        ]
        deliver_messages(core, *replies)


def create_acknowledgement(leader, index, nonce=None):
    """Return the reply to a new heartbeat. A replica with another `nonce` is unverified."""
    sequence = leader.replication.request_heartbeats()
    deliver_messages(leader)
    trust = Trust.UNVERIFIED if nonce else Trust.VERIFIED
    header = leader.state.term, index, nonce or NONCES[index], NONCES[0], trust, 0
    return AppendReply(*header, sequence, True, leader.log.last_index)


def create_leader(replica_count=3):
    leader = create_follower(replica_count)
    win_election(leader)
    for index in range(1, replica_count):
        deliver_messages(leader, create_acknowledgement(leader, index))
    assert leader.is_serving
    return leader


def test_vote_is_durable_before_it_is_sent_and_is_never_repeated():
    core, request = create_follower(), VoteRequest(2, 1, NONCES[1], NONCES[0], 1, 5)
    core.handle_message(request, now=0)
    assert core.take_messages() == []
    assert [reply.is_granted for reply in deliver_messages(core, request)] == [True, False]


def test_vote_request_for_an_earlier_nonce_is_dropped():
    assert deliver_messages(create_follower(), VoteRequest(2, 1, NONCES[1], 999, 1, 5)) == []


def test_reply_for_an_earlier_nonce_is_dropped():
    leader = create_leader()
    leader.propose(b"payload")
    deliver_messages(leader, replace(create_acknowledgement(leader, 1), recipient_nonce=999))
    assert leader.log.commit_index < leader.log.last_index


def test_heartbeat_during_a_sync_acknowledges_only_durable_entries():
    core = create_follower()
    core.handle_message(AppendRequest(1, 1, NONCES[1], 1, 5, 1, [Entry(1, b"payload")], 5), now=0)
    assert core.take_write() is not None
    core.handle_message(AppendRequest(1, 1, NONCES[1], 2, 6, 1, [], 5), now=0)
    assert [reply.index for _, reply in core.take_messages()] == [5]
    core.handle_write_complete(now=0)
    assert [reply.index for _, reply in core.take_messages()] == [6]


def test_entry_of_an_earlier_term_is_not_committed_by_counting_replicas():
    core = create_follower()
    deliver_messages(core, AppendRequest(1, 1, NONCES[1], 1, 5, 1, [Entry(1, b"payload")], 5))
    win_election(core)
    deliver_messages(core, replace(create_acknowledgement(core, 2), index=6))
    assert core.log.commit_index == 5
    deliver_messages(core, create_acknowledgement(core, 2))
    assert core.log.commit_index == 7


def test_unverified_follower_completes_no_majority():
    leader = create_leader()
    barrier, commit_index = leader.replication.start_read(), leader.log.commit_index
    for _ in range(2):
        deliver_messages(leader, create_acknowledgement(leader, 1, nonce=201))
    assert leader.log.commit_index == commit_index
    assert not leader.replication.can_read(barrier)
    deliver_messages(leader, create_acknowledgement(leader, 2))
    assert leader.log.get_nonces(leader.log.commit_index)[1] == 201
    assert leader.replication.can_read(barrier)


def test_unanimous_quorum_needs_nonces_that_coexisted():
    leader = create_leader(5)
    commit_index = leader.log.commit_index
    leader.propose(b"payload")
    for is_committed in (False, True):
        for index in range(1, 5):
            deliver_messages(leader, create_acknowledgement(leader, index, nonce=200 + index))
        assert (leader.log.commit_index > commit_index) == is_committed


def test_delayed_reply_does_not_supersede_a_newer_nonce():
    leader = create_leader()
    delayed_reply = create_acknowledgement(leader, 1, nonce=201)
    deliver_messages(leader, create_acknowledgement(leader, 1, nonce=301), delayed_reply)
    assert leader.log.latest_nonces[1] == 301


def test_superseded_nonce_counts_as_unverified():
    leader = create_leader()
    deliver_messages(leader, create_acknowledgement(leader, 1, nonce=201))
    deliver_messages(leader, create_acknowledgement(leader, 1))
    assert leader.log.latest_nonces[1] == 201
    assert leader.log.commit_index < leader.log.last_index


def test_superseded_replica_draws_a_new_nonce():
    core = create_follower()
    request = AppendRequest(1, 1, NONCES[1], 1, 5, 1, [Entry(1, None, 0, 200)], 5)
    [reply] = deliver_messages(core, request)
    assert reply.trust is Trust.DAMAGED
    assert reply.sender_nonce not in (NONCES[0], 200)


@pytest.mark.parametrize("is_leader_connected", [True, False])
def test_pre_vote_is_refused_while_the_leader_is_connected(is_leader_connected):
    core = create_follower()
    deliver_messages(core, AppendRequest(1, 1, NONCES[1], 1, 5, 1, [], 5))
    if not is_leader_connected:
        core.handle_peer_disconnected(1, now=0)
    [reply] = deliver_messages(core, PreVoteRequest(1, 2, NONCES[2], 1, 1, 5, False))
    assert reply.is_granted != is_leader_connected
    assert core.state.term == 1


def test_leader_without_replies_steps_down():
    leader = create_leader()
    advance_time(leader, 2)
    assert leader.replication is None


def test_stall_of_the_process_restarts_its_timers():
    follower, leader = create_follower(), create_leader()
    for now in (10, 20, 30):
        follower.handle_timer(now)
        leader.handle_timer(now)
    assert deliver_messages(follower) == []
    assert leader.is_serving


def test_keep_alive_overtakes_a_large_entry_and_confirms_the_leader():
    leader, follower = create_leader(), create_follower()
    leader.propose(bytes(2 << 20))
    deliver_messages(leader)
    barrier = leader.replication.start_read()
    keep_alive = deliver_messages(leader)[0]
    reply = deliver_messages(follower, replace(keep_alive, sender_id=1))[0]
    assert (reply.is_accepted, reply.index) == (True, 0)
    assert deliver_messages(leader, replace(reply, sender_id=1, sender_nonce=NONCES[1])) == []
    assert leader.replication.can_read(barrier)


@pytest.mark.parametrize(
    ("term_count", "now", "factor"),
    [(2, 1.0, 1), (3, 1.0, 2), (50, 1.0, 4), (50, RECENT_TERM_AGE_S + 1, 1)],
)
def test_election_timeout_grows_with_the_number_of_recent_terms(term_count, now, factor):
    timer = ElectionTimer(0, Random(0), 0.0)
    for _ in range(term_count):
        timer.record_term(0.0)
    timer.restart(now)
    assert factor <= (timer.deadline - now) / ELECTION_TIMEOUT_S < 2 * factor


def acknowledge_as_complete(leader, member_id, index):
    replication, log = leader.replication, leader.log
    header = leader.state.term, member_id, NONCES[member_id], NONCES[0], Trust.VERIFIED, 0
    sequence = replication.request_heartbeats()
    deliver_messages(leader)
    deliver_messages(leader, AppendReply(*header, sequence, True, index, log.membership.version))


def test_learner_with_every_blob_votes_only_after_it_has_caught_up():
    leader = create_leader()
    log = leader.log
    leader.request_change(MemberChange(3, "3"), now=0)
    leader.complete_version, learner_index = log.membership.version, log.last_index
    log.latest_nonces[3] = NONCES[3]

    def run_ticks(get_learner_index=None):
        for _ in range(2 * MAX_LAG_TICK_COUNT):
            assert leader.propose(b"payload")
            for member_id in (1, 2):
                acknowledge_as_complete(leader, member_id, log.last_index)
            if get_learner_index:
                acknowledge_as_complete(leader, 3, get_learner_index())
            leader.handle_timer(leader.get_timer_deadline())

    run_ticks()  # The learner fetches the blobs.
    run_ticks(lambda: learner_index)
    assert log.membership.find_member(3).role is Role.LEARNER
    run_ticks(lambda: log.last_index - 1)
    assert log.membership.find_member(3).role is Role.VOTER


def test_proposals_stop_until_the_pipeline_has_room():
    leader = create_leader()
    assert all(leader.propose(b"payload") for _ in range(MAX_UNCOMMITTED_ENTRY_COUNT))
    assert not leader.propose(b"payload")
    deliver_messages(leader, create_acknowledgement(leader, 1))
    assert leader.propose(b"payload")


def test_candidate_campaigns_again_at_once_if_a_member_that_was_declared_lost_answers():
    core = create_follower()
    core.request_change(MemberChange(10, "10", is_predecessor_lost=True), now=0)
    core.handle_peer_connected(now=0)
    campaign_id = advance_time(core, 0.01)[0].campaign_id
    replies = [
        PreVoteReply(1, index, NONCES[index], NONCES[0], Trust.UNVERIFIED, 0, campaign_id, True, 0)
        for index in (1, 2)
    ]
    assert list(map(type, deliver_messages(core, replies[0]))) == [VoteRequest]
    deliver_messages(core, replies[1])
    assert list(map(type, advance_time(core, 0.01))) == [PreVoteRequest] * 2
