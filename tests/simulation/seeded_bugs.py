"""Deliberate bugs, which show that the simulator's checks can fail. Each returns a patch."""

from unittest.mock import patch

from msgspec.structs import replace

from caravel.raft.core import RaftCore
from caravel.raft.log import RaftLog
from caravel.raft.messages import Trust
from caravel.raft.replication import Replication
from caravel.raft.storage import RaftStorage
from caravel.store.blobs.ledger import BlobLedger
from caravel.store.runs import commits, restores
from caravel.store.runs.ownership import TaskOwnership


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


def ignore_continuity_marker():
    return patch.object(RaftStorage, "_assess_trust", lambda storage, state, records: state.trust)


def read_without_quorum():
    return patch.object(Replication, "can_read", lambda replication, barrier: True)


def decrement_counters_twice():
    answer_outdated_commit = commits.answer_outdated_commit

    def answer_and_decrement(run, command):
        if run.record.outputs[command.task_index] is not None:
            for successor in run.get_successors(command.task_index):
                run.record.pending_input_counts[successor] -= 1
        return answer_outdated_commit(run, command)

    return patch.object(commits, "answer_outdated_commit", answer_and_decrement)


def skip_restore_digest_check():
    commit_restore = restores.commit_restore

    def commit_any_digest(run, command, output):
        return commit_restore(run, command, replace(output, digest=command.output.digest))

    return patch.object(restores, "commit_restore", commit_any_digest)


def ignore_commit_epochs():
    def is_assigned(ownership, worker_id, task_index, epoch):
        return task_index in ownership._assignments

    return patch.object(TaskOwnership, "is_current_execution", is_assigned)


def accept_stale_receipts():
    return patch.object(BlobLedger, "are_receipts_current", lambda *_: True)


def ignore_claim_epochs():
    claim_tasks = TaskOwnership.claim_tasks

    def claim_at_any_epoch(ownership, command):
        tasks = [(index, ownership._epochs[index]) for index, _ in command.tasks]
        return claim_tasks(ownership, replace(command, tasks=tasks))

    return patch.object(TaskOwnership, "claim_tasks", claim_at_any_epoch)


# Each bug maps to the check that must report it.
SYSTEM_BUGS = {
    decrement_counters_twice: "P3",
    skip_restore_digest_check: "P2",
    ignore_commit_epochs: "an older execution won",
    accept_stale_receipts: "P4",
    ignore_claim_epochs: "exactly once",
}
RAFT_BUGS = {
    acknowledge_before_sync: "safety",
    count_unverified_votes: "safety",
    ignore_continuity_marker: "safety",
    read_without_quorum: "safety: stale read",
}
