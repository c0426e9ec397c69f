"""Failpoints of a leader, between a committed log entry and the replies to it."""

from caravel.protocol.worker_messages import CommandResult
from caravel.store.leader.worker_gateway import WorkerGateway
from tests.faults.harness.patches import _patch_method


def list_results(effects):
    return [message for _, message in effects.outbox if type(message) is CommandResult]


def signal_before_claim_reply():
    """A claim or a delegation has moved tasks, and neither worker knows it."""

    def has_claim(effects):
        return any(item.specs and item.committed_index is None for item in list_results(effects))

    return _patch_method(signal_before_claim_reply, WorkerGateway, "handle_effects", has_claim)


def signal_before_commit_reply():
    def has_successors(effects):
        results = list_results(effects)
        return any(item.specs and item.committed_index is not None for item in results)

    return _patch_method(
        signal_before_commit_reply, WorkerGateway, "handle_effects", has_successors
    )


def signal_before_directed_offer():
    """A release has planned restores or adoptions, and no worker has been told."""
    return _patch_method(
        signal_before_directed_offer,
        WorkerGateway,
        "handle_effects",
        lambda effects: effects.directed_tasks,
    )


LEADER_FAILPOINTS = (
    signal_before_claim_reply,
    signal_before_commit_reply,
    signal_before_directed_offer,
)
