"""Transitions of a run after an attempt that produced no accepted output."""

from collections.abc import Iterable

from caravel.protocol.package_locks import INSTALL_ERROR_NAME, RESOLUTION_ERROR_NAME
from caravel.protocol.tasks import (
    DISK_HUNG_TYPE_NAME,
    STORE_UNREACHABLE_TYPE_NAME,
    WORKER_LOST_TYPE_NAME,
    AttemptFailure,
)
from caravel.protocol.usage_messages import Attempt
from caravel.protocol.worker_messages import CommitTask, FailAttempt
from caravel.store.runs.record import Decline, FaultCounts
from caravel.store.runs.restores import abandon_restore
from caravel.store.runs.run import ActiveRun
from caravel.store.runs.second_attempts import remove_attempt

# Part of version 4 of the transitions. A worker whose disk still hangs fails a repeat at once.
HUNG_DISK_RETRY_DELAY_S = 10.0
MAX_ALLOWED_MESSAGE_LENGTH = 4096  # Part of version 5.


def fail_attempt(run: ActiveRun, command: FailAttempt) -> None:
    """Make the task unowned, so that the leader offers it to another worker, or give it up."""
    record, task_index, failure = run.record, command.task_index, command.failure
    if not run.ownership.is_current_execution(command.worker_id, task_index, command.epoch):
        return
    if failure.log_text:
        run.append_log(task_index, failure.log_text)
    faults = run.get_fault_counts(task_index)
    started_at = run.context.now - failure.duration_s
    run.record_uncommitted_attempt(Attempt(task_index, started_at, failure.duration_s))
    has_two_attempts = task_index in run.ownership.first_attempts
    if failure.kind != "declined":
        error_text = f"{failure.type_name}: {failure.message}"
        faults.last_error = error_text[: run.context.rules.min_failure_text_length]
        faults.first_attempt_at = faults.first_attempt_at or started_at
    retries = run.get_template(task_index).retries
    max_crash_count = max(run.context.rules.max_crash_count, retries + 1)
    # The counts are totals, and each restore has as many attempts as the first execution.
    execution_count = 1
    if record.outputs[task_index] is not None and run.context.rules.version > 1:
        execution_count = faults.restore_count + 2
    is_new_fault = (
        failure.kind == "worker_fault"
        and command.worker_id not in faults.worker_errors
        and faults.worker_fault_count < run.context.rules.max_faulty_worker_count
    )
    is_upload_fault = (
        failure.kind == "worker_fault" and failure.type_name == STORE_UNREACHABLE_TYPE_NAME
    )
    is_repeated_hang = (
        (failure.kind, failure.type_name) == ("worker_fault", DISK_HUNG_TYPE_NAME)
        and not is_new_fault
        and run.context.rules.version >= 4
    )
    if failure.kind == "declined":
        template_index = run.get_template_index(task_index)
        decline = record.declines.setdefault(template_index, Decline(failure, {}))
        decline.worker_ids[command.worker_id] = None
        if failure.type_name in (INSTALL_ERROR_NAME, RESOLUTION_ERROR_NAME):
            decline.first_failure = failure  # It explains more than another worker's lack does.
        can_retry = True
    elif has_two_attempts:  # The other goes on, so this failure spends no retry.
        can_retry = True
    elif is_upload_fault and not is_new_fault and run.context.rules.version >= 4:
        faults.repeated_upload_fault_count += 1  # A partition stalls a run, and never fails it.
        can_retry = True
    elif is_repeated_hang:  # So does a hung disk.
        can_retry = True
    elif failure.kind in ("crash", "worker_fault"):
        faults.crash_count += 1
        faults.worker_fault_count += is_new_fault
        crash_count = faults.crash_count - faults.worker_fault_count * (failure.kind == "crash")
        can_retry = is_new_fault or crash_count <= (max_crash_count - 1) * execution_count
    else:
        faults.failure_count += 1
        is_retryable = failure.kind in ("exception", "timeout") and not failure.is_of_item
        can_retry = is_retryable and faults.failure_count <= retries * execution_count
    if not can_retry:
        abandon_task(run, task_index, failure)
        if record.finished_at is not None:
            record_stopped_attempts(run, command.running_attempts)
    elif run.context.rules.version == 1:
        run.ownership.renew_assignment(task_index, command.worker_id)
    else:
        if len(faults.worker_errors) < max_crash_count or failure.kind != "declined":
            # Every user can list the workers, so this omits the message, which is private.
            faults.worker_errors[command.worker_id] = f"{failure.type_name:.80} in run {run.run_id}"
        if has_two_attempts:
            remove_attempt(run, task_index, command.worker_id)
            return
        run.ownership.renew_assignment(task_index, None)
        delay_s = (
            0 if failure.kind == "declined" else _compute_retry_delay_s(run, task_index, faults)
        )
        if is_repeated_hang:
            delay_s = max(delay_s, HUNG_DISK_RETRY_DELAY_S)
        run.request_directed_offer(task_index, delay_s)


def may_end_run(run: ActiveRun, command: FailAttempt) -> bool:
    """Predict it before `command` is logged. A wrong answer costs only time or usage."""
    record, task_index, failure = run.record, command.task_index, command.failure
    if task_index not in record.assignments or record.header.finish_branches:
        return False
    if task_index in run.ownership.first_attempts:
        return False
    template, faults = run.get_template(task_index), record.fault_counts.get(task_index)
    if failure.kind == "declined" or (template.allows_failure and _is_caused_by_task(failure)):
        return False
    attempt_count = faults.failure_count + faults.crash_count if faults else 0
    return failure.kind == "serialization" or attempt_count >= template.retries


def record_stopped_attempts(run: ActiveRun, attempts: Iterable[Attempt]) -> None:
    for attempt in attempts:
        if attempt.task_index in run.record.assignments:  # Else it has committed or failed since.
            cpu_count = run.get_template(attempt.task_index).cpu_count
            run.record.uncommitted_slot_s += attempt.duration_s * cpu_count
            run.record.stopped_attempts.append(attempt)


def _compute_retry_delay_s(run: ActiveRun, task_index: int, faults: FaultCounts) -> float:
    rules = run.context.rules
    first_delay_s = run.get_template(task_index).retry_delay_s
    if first_delay_s is None:
        first_delay_s = rules.default_retry_delay_ms / 1000
    attempt_count = faults.failure_count + faults.crash_count
    attempt_count -= max(faults.worker_fault_count - rules.max_crash_count, 0)
    # A larger power would overflow a float.
    delay_s = first_delay_s * (1 << min(max(attempt_count - 1, 0), 100))
    return min(delay_s, max(rules.max_retry_delay_ms / 1000, first_delay_s))


def record_stale_commit(run: ActiveRun, command: CommitTask) -> None:
    """Delay later takeovers of a task whose owners keep outliving their suspicion.

    Each takeover invalidates the running execution. Once the delay exceeds the task's duration and
    its owner's absence, an execution commits however often workers are suspected.
    """
    faults, rules = run.get_fault_counts(command.task_index), run.context.rules
    if command.epoch is None or command.epoch in faults.stale_epochs:
        return
    if stale_count := len(faults.stale_epochs):
        margin_ms = min(rules.default_retry_delay_ms << 3 * stale_count, rules.max_retry_delay_ms)
        elapsed_s = run.context.now - command.output.started_at
        # `elapsed_s` includes the upload and any pause, but it depends on the worker's clock.
        duration_s = command.output.duration_s
        duration_s = max(duration_s, min(elapsed_s, duration_s + 2 * faults.takeover_delay_s))
        faults.takeover_delay_s = duration_s + margin_ms / 1000
    faults.stale_epochs.append(command.epoch)


def abandon_declined_task(run: ActiveRun, task_index: int, epoch: int) -> None:
    decline = run.record.declines.get(run.get_template_index(task_index))
    if decline and task_index in run.record.assignments and run.record.epochs[task_index] == epoch:
        abandon_task(run, task_index, decline.first_failure)


def abandon_task(run: ActiveRun, task_index: int, failure: AttemptFailure) -> None:
    if task_index in run.ownership.first_attempts:  # Only the second attempt is given up.
        remove_attempt(run, task_index, None)
    elif (output := run.record.outputs[task_index]) is not None:
        abandon_restore(run, output, failure)
    elif run.get_template(task_index).allows_failure and _is_caused_by_task(failure):
        _allow_failure(run, task_index, failure)
    else:
        run.fail_task(task_index, failure)


def _is_caused_by_task(failure: AttemptFailure) -> bool:
    """A fault of the cluster or an unserializable function would fail every task alike."""
    if failure.is_of_item:  # The option of its reader does not cover `node[key]`.
        return False
    if failure.is_of_function_load:
        return False
    if failure.kind == "worker_fault":  # Such as EIO, which the function got on several workers.
        return bool(failure.traceback_text)
    is_worker_lost = (failure.kind, failure.type_name) == ("worker_loss", WORKER_LOST_TYPE_NAME)
    return is_worker_lost or failure.kind in ("exception", "timeout", "crash")


def _allow_failure(run: ActiveRun, task_index: int, failure: AttemptFailure) -> None:
    """Have a worker commit the failure as the task's output, and so place its successors."""
    if (faults := run.get_fault_counts(task_index)).allowed_failure is None:
        failure = run.record_failure(task_index, failure, is_allowed=True)
        faults.allowed_failure = failure.type_name, failure.message[:MAX_ALLOWED_MESSAGE_LENGTH]
        run.taints.taint_task(task_index)
    faults.worker_errors.clear()  # The next commit is no success elsewhere, so it blames nobody.
    faults.absent_worker_ids = ()
    run.ownership.renew_assignment(task_index, None)
    run.request_directed_offer(task_index)
