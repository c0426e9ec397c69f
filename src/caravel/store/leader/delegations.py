"""Relays workers' delegations: the leader logs a claim for each recipient that a worker chose."""

import dataclasses
import itertools
import math
import random
from collections import deque
from collections.abc import Callable

from caravel.protocol.identifiers import RunId, WorkerId
from caravel.protocol.limits import MAX_CLAIM_HANDLE_COUNT, MAX_PENDING_CLAIM_TASK_COUNT
from caravel.protocol.transfer_limits import MIN_FAN_OUT_RELAY_COUNT
from caravel.protocol.worker_messages import (
    ClaimTasks,
    CommandResult,
    Delegate,
    Delegation,
    InputCopies,
    InputCopy,
    RequestOffer,
)
from caravel.store.leader.sessions import WorkerRegistry, WorkerSession


@dataclasses.dataclass(slots=True)
class _Claim:
    sender: WorkerSession
    recipient: WorkerSession
    delegation: Delegation
    tasks: list[tuple[int, int]]
    is_pinned: bool
    relay: WorkerId | None
    input_copies: list[InputCopy]
    is_last: bool = False  # Of its delegation.


@dataclasses.dataclass(slots=True)
class _RunClaims:
    unlogged_claims: deque[_Claim] = dataclasses.field(default_factory=deque)
    logged_task_count: int = 0  # Of the claims that have no result yet.


class DelegationRelay:
    """Bounds the unanswered claims of each run, so that a wide fan-out does not stall the shard."""

    def __init__(
        self,
        registry: WorkerRegistry,
        add_command: Callable[[ClaimTasks], None],
        return_tasks: Callable[[WorkerSession, RequestOffer], None],
    ) -> None:
        self.pending_runs: dict[RunId, _RunClaims] = {}
        self._registry = registry
        self._add_command = add_command
        self._return_tasks = return_tasks
        self._logged_claims: dict[int, _Claim] = {}  # By request ID.
        # An ID that a worker or an earlier leader has used would count as a repeat of that claim.
        self._request_ids = itertools.count(-2 - random.getrandbits(62), -1)

    def relay_delegations(
        self, sender: WorkerSession, message: Delegate, is_mixed: bool = False
    ) -> None:
        """A mixed run's tasks may change pools. `NeedRouter` checks their recipients."""
        claims = self.pending_runs.setdefault(message.run_id, _RunClaims())
        returned_tasks = []
        # The first recipients pass small shared inputs on, which spares the holder most handshakes.
        relay_count = math.isqrt(len(message.delegations))
        for index, delegation in enumerate(message.delegations):
            relay = message.delegations[index % relay_count].worker_id
            recipient = self._registry.sessions.get(delegation.worker_id)
            if not (
                recipient
                and recipient.is_available
                and (is_mixed or recipient.group is sender.group)
            ):
                returned_tasks += delegation.tasks
                continue
            recipient.add_incoming_backlog(delegation.backlog)
            recipient.load.expected_size += delegation.input_size
            for start in range(0, len(delegation.tasks), MAX_CLAIM_HANDLE_COUNT):
                tasks = delegation.tasks[start : start + MAX_CLAIM_HANDLE_COUNT]
                claims.unlogged_claims.append(
                    _Claim(
                        sender,
                        recipient,
                        delegation,
                        tasks,
                        message.is_pinned,
                        relay if relay_count >= MIN_FAN_OUT_RELAY_COUNT else None,
                        [] if start else message.input_copies,
                    )
                )
                sender.delegated_counts[message.run_id] += len(tasks)
            claims.unlogged_claims[-1].is_last = True
        if returned_tasks:
            self._return_tasks(sender, RequestOffer(message.run_id, returned_tasks))
        self._log_claims(message.run_id, claims)

    def handle_result(self, result: CommandResult) -> None:
        if claim := self._logged_claims.pop(result.request_id, None):
            result.is_pinned = claim.is_pinned
            for spec in result.specs:
                spec.relay = claim.relay
            if claim.input_copies and result.specs:
                claim.recipient.connection.send(InputCopies(result.run_id, claim.input_copies))
            self._finish_claim(result.run_id, claim)
            claims = self.pending_runs[result.run_id]
            claims.logged_task_count -= len(claim.tasks)
            self._log_claims(result.run_id, claims)

    def _log_claims(self, run_id: RunId, claims: _RunClaims) -> None:
        while claims.unlogged_claims and claims.logged_task_count < MAX_PENDING_CLAIM_TASK_COUNT:
            claim = claims.unlogged_claims.popleft()
            if claim.recipient.is_available:
                request_id, worker_id = next(self._request_ids), claim.delegation.worker_id
                self._logged_claims[request_id] = claim
                claims.logged_task_count += len(claim.tasks)
                self._add_command(ClaimTasks(worker_id, request_id, run_id, claim.tasks))
            else:
                self._finish_claim(run_id, claim)
                self._return_tasks(claim.sender, RequestOffer(run_id, claim.tasks))
        if not claims.logged_task_count:
            del self.pending_runs[run_id]

    def _finish_claim(self, run_id: RunId, claim: _Claim) -> None:
        if claim.is_last:
            claim.recipient.remove_incoming_backlog(claim.delegation.backlog)
        counts = claim.sender.delegated_counts
        counts[run_id] -= len(claim.tasks)
        if not counts[run_id]:
            del counts[run_id]
