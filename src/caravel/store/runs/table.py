"""All unfinished runs of a shard: the entry point of the run state machine."""

import logging
from collections.abc import Collection, Iterable

from caravel.protocol.client_messages import RunFailure, RunStatus, TaskLog
from caravel.protocol.identifiers import RunId, WorkerId
from caravel.protocol.placement import TaskHandle
from caravel.protocol.plan import Plan
from caravel.protocol.run_data_messages import RunImports
from caravel.protocol.structs import Record
from caravel.protocol.tasks import AttemptFailure
from caravel.protocol.time_slices import (
    pause_if_due,
)
from caravel.protocol.usage_messages import Attempt
from caravel.protocol.worker_messages import (
    AnyTaskCommand,
    ClaimTasks,
    CommandResult,
    CommitTask,
    FailAttempt,
    FinishSave,
    KeepAttempt,
    LockPackages,
    RestoreOutputs,
    StartSecondAttempt,
)
from caravel.store.runs import attempts, recovery, restores, second_attempts
from caravel.store.runs.command_validation import has_valid_task_indices
from caravel.store.runs.commits import commit_task, finish_save
from caravel.store.runs.context import ApplyContext
from caravel.store.runs.deferred_tasks import advance_run, start_run
from caravel.store.runs.expansions import add_expansion
from caravel.store.runs.lineage import expect_restores
from caravel.store.runs.package_locks import lock_packages
from caravel.store.runs.record import (
    RunHeader,
    RunRecord,
    create_record,
    decode_record,
    encode_record,
)
from caravel.store.runs.reports import list_blob_ids
from caravel.store.runs.restore_plans import PlanRestores, plan_restores
from caravel.store.runs.reuse import import_outputs, reuse_durable_outputs
from caravel.store.runs.run import ActiveRun

logger = logging.getLogger(__name__)


class RunTableSnapshot(Record):
    records: list[bytes]
    worker_ids: list[WorkerId]
    committed_task_count: int


def build_run(
    context: ApplyContext,
    header: RunHeader,
    plan: Plan,
    failed_record: RunRecord | None = None,
    imports: RunImports | None = None,
) -> ActiveRun:
    """Return a run without ready tasks. This changes nothing but the lists of `context`."""
    record = create_record(header, plan, context.now, context.rules.segment_task_count)
    run = ActiveRun(record, context)
    if failed_record is not None:
        for expansion in failed_record.expansions:
            pause_if_due()
            add_expansion(run, expansion)
        reuse_durable_outputs(run, failed_record)
    if imports is not None:
        import_outputs(run, imports)
    if record.reused_indices:
        expect_restores(run, range(len(record.outputs)))
    context.new_blob_ids.extend(list_blob_ids(record))
    return run


class RunTable:
    def __init__(self, context: ApplyContext, snapshot: RunTableSnapshot | None = None) -> None:
        snapshot = snapshot or RunTableSnapshot([], [], 0)
        self.context = context
        runs = (ActiveRun(decode_record(data), context) for data in snapshot.records)
        self.runs: dict[RunId, ActiveRun] = {run.run_id: run for run in runs}
        self.nested_run_ids = {
            key for key, run in self.runs.items() if run.record.header.parent_run_id
        }
        # Every worker that may be a recorded owner. The leader releases those that are not live.
        self.worker_ids = context.live_worker_ids = set(snapshot.worker_ids)
        self.committed_task_count = snapshot.committed_task_count
        # The value of `committed_task_count` if every task of the current runs commits.
        self._expected_task_count = self.committed_task_count + sum(
            run.remaining_task_count for run in self.runs.values()
        )

    def create_snapshot(self, include_runs: bool = True) -> RunTableSnapshot:
        records = [encode_record(run.record) for run in self.runs.values() if include_runs]
        return RunTableSnapshot(records, sorted(self.worker_ids), self.committed_task_count)

    def add_run(
        self,
        header: RunHeader,
        plan: Plan,
        failed_record: RunRecord | None = None,
        imports: RunImports | None = None,
    ) -> None:
        """Save a run with a new ID and a valid `plan`."""
        self.add_built_run(build_run(self.context, header, plan, failed_record, imports))

    def add_built_run(self, run: ActiveRun) -> None:
        """`run` is from `build_run`, possibly with a context of its own."""
        if run.context is not self.context:
            self.context.new_blob_ids += run.context.new_blob_ids
            self.context.run_growths += run.context.run_growths
            run.replace_context(self.context)
        self.runs[run.run_id] = run
        if run.record.header.parent_run_id:
            self.nested_run_ids.add(run.run_id)
        self._expected_task_count += run.remaining_task_count
        start_run(run)
        if run.record.deferred_tasks:
            self.context.deferring_run_ids.append(run.run_id)
        self._finish_command(run)

    def advance_run(self, run_id: RunId) -> None:
        if run := self.runs.get(run_id):
            advance_run(run)
            self._finish_command(run)

    def apply_command(self, command: AnyTaskCommand) -> None:
        """Apply `command` and put its result in the outbox. A finished run ignores it."""
        run = self.runs.get(command.run_id)
        if run is None:
            result = CommandResult(command.request_id, [], [])
        elif not has_valid_task_indices(run, command):
            logger.error("worker_id=%s sent a task index that its run lacks", command.worker_id)
            result = CommandResult(command.request_id, [], [])
        else:
            # One string per worker and run: its hash is cached, and each commit record shares it.
            command.worker_id = run.ownership.add_participant(command.worker_id)
            command.run_id = run.run_id
            self.worker_ids.add(command.worker_id)
            if isinstance(command, CommitTask):
                remaining_count = run.remaining_task_count
                result = commit_task(run, command)
                if result.committed_index is not None:
                    self.committed_task_count += 1
                    self._expected_task_count += run.remaining_task_count + 1 - remaining_count
            elif isinstance(command, ClaimTasks):
                result = run.claim_tasks(command)
            elif isinstance(command, RestoreOutputs):
                result = run.build_result(
                    command.request_id, restores.restore_outputs(run, command), 0
                )
            elif isinstance(command, LockPackages):
                result = lock_packages(run, command)
            elif isinstance(command, FailAttempt):
                attempts.fail_attempt(run, command)
                result = CommandResult(command.request_id, [], [])
            elif isinstance(command, StartSecondAttempt):
                result = second_attempts.start_second_attempt(run, command)
            elif isinstance(command, KeepAttempt):
                result = second_attempts.apply_keep_attempt(run, command)
            elif isinstance(command, FinishSave):
                finish_save(run, command)
                result = CommandResult(command.request_id, [], [])
            else:
                ready_indices = restores.adopt_outputs(run, command)
                result = run.build_result(command.request_id, ready_indices, 0)
            if result.specs and run.ownership.released_ids:
                recovery.announce_suspected_holders(
                    run, command.worker_id, result.specs, self.worker_ids
                )
            if run.unneeded_restore_indices or run.record.finished_at is not None:
                self._finish_command(run)
        result.run_id = command.run_id
        self.context.outbox.append((command.worker_id, result))

    def release_worker(
        self, worker_id: WorkerId, has_exited: bool = False, returned_ids: Collection[WorkerId] = ()
    ) -> None:
        self.worker_ids.discard(worker_id)
        for run in list(self.runs.values()):
            if run.ownership.is_participant(worker_id):
                recovery.release_worker(run, worker_id, has_exited, returned_ids)
                self._finish_command(run)

    def list_absent_owners(self, worker_id: WorkerId) -> list[WorkerId]:
        """Return the workers that the tasks of `worker_id` are suspected of having killed."""
        owner_ids = set[WorkerId]()
        for run in self.runs.values():
            if fault_counts := run.record.fault_counts:
                for handle in run.ownership.list_handles(worker_id):
                    if faults := fault_counts.get(handle.task_index):
                        owner_ids.update(faults.absent_worker_ids)
        return sorted(owner_ids)

    def abandon_declined_task(self, run_id: RunId, task_index: int, epoch: int) -> None:
        if run := self.runs.get(run_id):
            attempts.abandon_declined_task(run, task_index, epoch)
            self._finish_command(run)

    def plan_restores(self, command: PlanRestores) -> None:
        if run := self.runs.get(command.run_id):
            plan_restores(run, command)
            if run.record.finished_at is not None:
                self._finish_command(run)

    def cancel_run(
        self,
        run_id: RunId,
        user: str,
        logs: Iterable[TaskLog] = (),
        slot_s: float = 0.0,
        running_attempts: Iterable[Attempt] = (),
    ) -> None:
        if run := self.runs.get(run_id):
            run.record.uncommitted_slot_s += slot_s
            attempts.record_stopped_attempts(run, running_attempts)
            for log in logs:
                if log.task_index in run.record.assignments:  # Else its commit had the log.
                    run.append_log(log.task_index, log.text)
            failure = AttemptFailure("cancelled", "Cancelled", f"cancelled by user={user!r}")
            run.record.failure = RunFailure(None, None, 0, failure)
            run.finish(RunStatus.FAILED)
            self._finish_command(run)

    def _finish_command(self, run: ActiveRun) -> None:
        restores.cancel_unneeded_restores(run)
        if run.record.finished_at is not None:
            del self.runs[run.run_id]
            self.nested_run_ids.discard(run.run_id)
            self._expected_task_count -= run.remaining_task_count
            self.context.finished_records.append(run.record)

    def count_outstanding_tasks(self) -> int:
        return self._expected_task_count - self.committed_task_count

    def is_participant(self, worker_id: WorkerId) -> bool:
        """Return whether the worker has owned a task of an unfinished run. Not replicated."""
        return any(run.ownership.is_participant(worker_id) for run in self.runs.values())

    def list_unowned_handles(self, run_id: RunId) -> list[TaskHandle]:
        run = self.runs.get(run_id)
        return run.ownership.list_handles(None) if run else []
