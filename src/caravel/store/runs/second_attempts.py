"""Two attempts of a `speculative` task. See journal/second-attempts.md.

The worker of the second one is the owner, and `Assignment.first_attempt` can commit too. Any
commit, confirmation, failure or loss first reduces them to one, so no other transition sees two.
"""

from caravel.protocol.identifiers import WorkerId
from caravel.protocol.late_attempt_messages import StopAttempt
from caravel.protocol.usage_messages import Attempt
from caravel.protocol.worker_messages import CommandResult, KeepAttempt, StartSecondAttempt
from caravel.store.runs.record import FirstAttempt
from caravel.store.runs.run import ActiveRun

MAX_SECOND_ATTEMPT_COUNT = 3  # Per task. Part of version 5 of the transitions.


def can_start_second_attempt(run: ActiveRun, command: StartSecondAttempt) -> bool:
    """A run whose budget is too small for any second attempt still gets one."""
    record, task_index = run.record, command.task_index
    if not _is_owners_attempt(run, command.first_worker_id, task_index, command.epoch):
        return False
    assignment, template = record.assignments[task_index], run.get_template(task_index)
    faults, used_s = record.fault_counts.get(task_index), record.second_attempt_slot_s
    return (
        bool(template.is_speculative)
        and record.outputs[task_index] is None
        and not (assignment.first_attempt or assignment.is_confirmed or assignment.is_isolated)
        and (faults is None or faults.second_attempt_count < MAX_SECOND_ATTEMPT_COUNT)
        and (used_s <= 0 or used_s + command.limit_s * template.cpu_count <= command.budget_s)
        and (run.limiter is None or run.limiter.has_second_permit(task_index))
    )


def start_second_attempt(run: ActiveRun, command: StartSecondAttempt) -> CommandResult:
    task_index, now = command.task_index, run.context.now
    if command.worker_id == command.first_worker_id or not can_start_second_attempt(run, command):
        return CommandResult(command.request_id, [], [])
    first = FirstAttempt(
        command.first_worker_id, command.epoch, now - command.elapsed_s, now, command.limit_s
    )
    run.ownership.add_second_attempt(task_index, command.worker_id, first)
    run.get_fault_counts(task_index).second_attempt_count += 1
    _charge_budget(run, task_index, first.limit_s)
    if run.limiter:
        run.limiter.take_second_permit(task_index)
    return run.build_result(command.request_id, [task_index], 1)


def apply_keep_attempt(run: ActiveRun, command: KeepAttempt) -> CommandResult:
    worker_id, task_index = command.worker_id, command.task_index
    result = CommandResult(command.request_id, [], [])
    if run.ownership.is_current_execution(worker_id, task_index, command.epoch):
        keep_attempt(run, task_index, worker_id)
    if command.is_confirmation and _is_owners_attempt(run, worker_id, task_index, command.epoch):
        run.record.assignments[task_index].is_confirmed = result.is_confirmed = True
    return result


def keep_attempt(run: ActiveRun, task_index: int, worker_id: WorkerId) -> None:
    """Make the current attempt of `worker_id` the only one, and stop and bill the other."""
    if (first := run.record.assignments[task_index].first_attempt) is None:
        return
    now = run.context.now
    if worker_id == first.worker_id:
        # The time since its assignment includes waits, so its limit is the better bound.
        duration_s = min(max(now - first.repeated_at, 0.0), first.limit_s)
        _charge_budget(run, task_index, duration_s)
        stopped_id = run.record.assignments[task_index].owner
    else:
        duration_s = max(now - first.started_at, 0.0)
        # The stalled attempt would probably have held its slot as long again. So each success pays
        # for another attempt, and many stalls of one run are repeated in parallel.
        _charge_budget(run, task_index, -first.limit_s)
        faults = run.get_fault_counts(task_index)
        faults.stalled_s = duration_s
        faults.first_attempt_at = faults.first_attempt_at or first.started_at
        stopped_id = first.worker_id
    run.record_uncommitted_attempt(Attempt(task_index, now - duration_s, duration_s))
    remove_attempt(run, task_index, stopped_id)


def remove_attempt(run: ActiveRun, task_index: int, worker_id: WorkerId | None) -> None:
    """End one of the task's two attempts: the first if `worker_id` has it, or else the second."""
    first = run.record.assignments[task_index].first_attempt
    assert first is not None
    if worker_id is not None:
        message = StopAttempt(run.run_id, task_index, run.record.epochs[task_index])
        run.context.outbox.append((worker_id, message))
    if worker_id == first.worker_id:
        run.ownership.remove_first_attempt(task_index)
    else:
        run.ownership.transfer_task(task_index, first.worker_id)
    _charge_budget(run, task_index, -first.limit_s)


def release_attempts(run: ActiveRun, worker_id: WorkerId) -> None:
    """A task that has an attempt on another worker has lost nothing."""
    for task_index, first in sorted(run.ownership.first_attempts.items()):
        if worker_id in (first.worker_id, run.record.assignments[task_index].owner):
            remove_attempt(run, task_index, worker_id)


def _is_owners_attempt(run: ActiveRun, worker_id: WorkerId, task_index: int, epoch: int) -> bool:
    return (
        run.ownership.is_current_execution(worker_id, task_index, epoch)
        and run.record.assignments[task_index].owner == worker_id
    )


def _charge_budget(run: ActiveRun, task_index: int, duration_s: float) -> None:
    """Rounding lets a refund cancel its charge exactly."""
    slot_s = duration_s * run.get_template(task_index).cpu_count
    run.record.second_attempt_slot_s = round(run.record.second_attempt_slot_s + round(slot_s, 3), 3)
