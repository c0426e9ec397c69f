"""Deliberate bugs, which show that the simulator's checks can fail. Each returns a patch."""

from unittest.mock import patch

from msgspec.structs import replace

from caravel.raft.core import RaftCore
from caravel.raft.log import RaftLog
from caravel.raft.messages import Trust
from caravel.raft.quorum import Voter
from caravel.raft.replication import Replication
from caravel.raft.storage import RaftStorage


def acknowledge_before_sync():
    take_write = RaftLog.take_write

    def take_and_acknowledge_write(log, hard_state):
        batch = take_write(log, hard_state)
        log.handle_write_complete()
        return batch

    return patch.object(RaftLog, "take_write", take_and_acknowledge_write)


def count_unverified_votes():
    handle_vote_reply = RaftCore._handle_vote_reply

    def handle_as_verified(core, reply):
        handle_vote_reply(core, replace(reply, trust=Trust.FORCED))

    return patch.object(RaftCore, "_handle_vote_reply", handle_as_verified)


def count_superseded_nonces():
    return patch.object(Voter, "counts_as_verified", lambda voter, _: voter.trust is Trust.VERIFIED)


def ignore_continuity_marker():
    return patch.object(RaftStorage, "_assess_trust", lambda storage, state, records: state.trust)


def read_without_quorum():
    return patch.object(Replication, "can_read", lambda replication, barrier: True)


RAFT_BUGS = [
    acknowledge_before_sync,
    count_unverified_votes,
    count_superseded_nonces,
    ignore_continuity_marker,
    read_without_quorum,
]
