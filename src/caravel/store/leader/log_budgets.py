"""Shortens the logs of tasks before they enter the Raft log, which keeps every command whole."""

import dataclasses
import weakref

from caravel.protocol import limits
from caravel.protocol.limits import MAX_RUN_LOG_SIZE
from caravel.protocol.worker_messages import CommitTask, FailAttempt
from caravel.store.runs.run import ActiveRun
from caravel.store.state import ShardState


@dataclasses.dataclass(slots=True)
class _Budget:
    """The remaining bytes for successful attempts, and for failed ones."""

    success_size: int
    failure_size: int


class LogBudgets:
    """Counts when a command arrives, because many can be queued before the first is applied."""

    def __init__(self, state: ShardState) -> None:
        self._state = state
        self._budgets = weakref.WeakKeyDictionary[ActiveRun, _Budget]()

    def limit_commit_log(self, command: CommitTask) -> None:
        budget, output = self._get_budget(command), command.output
        if budget.success_size <= 0:
            output.log_text = ""
            return
        budget.success_size -= len(output.log_text.encode())
        if budget.success_size <= 0:
            output.log_text += f"\n[later output exceeds max_run_log_size={MAX_RUN_LOG_SIZE}]\n"

    def limit_failure_log(self, command: FailAttempt) -> None:
        budget, text = self._get_budget(command), command.failure.log_text
        tail_length = limits.MIN_FAILURE_LOG_LENGTH
        if budget.failure_size <= 0 and len(text) > tail_length:
            command.failure.log_text = f"[earlier output omitted]\n{text[-tail_length:]}"
        budget.failure_size -= len(text.encode())

    def _get_budget(self, command: CommitTask | FailAttempt) -> _Budget:
        if (run := self._state.table.runs.get(command.run_id)) is None:
            # The run has ended, or a new leader has not yet applied its submission.
            return _Budget(MAX_RUN_LOG_SIZE, MAX_RUN_LOG_SIZE)
        if run not in self._budgets:
            free_size = MAX_RUN_LOG_SIZE - run.record.log_size
            self._budgets[run] = _Budget(free_size, MAX_RUN_LOG_SIZE + min(free_size, 0))
        return self._budgets[run]
