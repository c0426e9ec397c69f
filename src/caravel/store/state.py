"""The replicated state of a shard, and the deterministic effect of each log entry on it."""

import dataclasses
import heapq
from collections import Counter, OrderedDict
from collections.abc import Awaitable, Callable, Sequence
from typing import Any

import msgspec

from caravel.protocol.blob_pins import PinId, is_pin_id, resolve_blob_id
from caravel.protocol.client_messages import (
    DeleteRun,
    PutUser,
    ReserveKey,
    RunResult,
    SetShardAddresses,
    UserInfo,
    WithdrawRun,
)
from caravel.protocol.errors import (
    InvalidArgumentError,
    PermissionDeniedError,
    RunNotFoundError,
    RunStateError,
    StaleReceiptsError,
    build_key_error,
)
from caravel.protocol.identifiers import BlobId, RunId, WorkerId
from caravel.protocol.key_buckets import WITHDRAWN_USER
from caravel.protocol.pipeline_messages import DeletePipeline
from caravel.protocol.quotas import UpdateQuotas
from caravel.protocol.resources import Resources, has_resources
from caravel.protocol.run_data_messages import list_stored_imports
from caravel.protocol.shard_map import ShardVersion
from caravel.protocol.structs import Record
from caravel.protocol.time_slices import (
    SlicedCall,
    iterate_in_slices,
)
from caravel.protocol.worker_messages import CommitTask, StoreToWorker, TaskCommand
from caravel.store.blobs.ledger import BlobLedger, CollectBlobs
from caravel.store.commands import (
    AbandonDeclinedTask,
    AddKeys,
    AddPin,
    AddRetry,
    AddRun,
    AddStagedRun,
    AddWorkerCapacity,
    Batch,
    CancelActiveRun,
    ClientCommand,
    ClientOperation,
    DiscardStagedRun,
    DisownTasks,
    FenceKeys,
    JoinParts,
    OperationPart,
    Outcome,
    ReleaseConsumedOutputs,
    ReleaseWorker,
    RemovePins,
    ShardCommand,
    StageRun,
    decode_joined_operation,
)
from caravel.store.history.database import RunRow
from caravel.store.history.run_history import HistoryState, RunHistory
from caravel.store.key_ownership import KeyMove, KeyOwnership
from caravel.store.pipelines.commands import AdvanceSchedule, PutPipeline
from caravel.store.pipelines.table import PipelineSnapshot, PipelineTable
from caravel.store.quota_table import QuotaTable
from caravel.store.run_capture import RunCapture
from caravel.store.runs.context import ApplyContext
from caravel.store.runs.deferred_tasks import AdvanceRun
from caravel.store.runs.needs import disown_tasks
from caravel.store.runs.record import (
    RunHeader,
    RunRecord,
    encode_record,
    is_segmented,
)
from caravel.store.runs.reports import build_run_info, build_run_result, list_blob_ids
from caravel.store.runs.restore_plans import PlanRestores
from caravel.store.runs.table import RunTable, RunTableSnapshot
from caravel.store.staged_runs import (
    BuiltRun,
    StagedRun,
    StagedRuns,
    decode_retry_archive,
)

# Workers ask about a finished run in their next heartbeat, so a few seconds of runs suffice.
MAX_RECENTLY_FINISHED_COUNT = 4096
MAX_RECENTLY_FINISHED_AGE_S = 30.0


class ShardSnapshot(Record):
    """All state except the history file, which must reach `change_index`."""

    ledger: bytes
    table: RunTableSnapshot | None = None
    change_index: int = 0
    users: list[UserInfo] = msgspec.field(default_factory=list)
    shard_addresses: dict[int, list[str]] = msgspec.field(default_factory=dict)
    shard_versions: dict[int, ShardVersion] = msgspec.field(default_factory=dict)
    operation_parts: list[bytes] = msgspec.field(default_factory=list)
    pool_capacities: dict[str, list[tuple[int, int]]] = msgspec.field(default_factory=dict)
    pool_resources: dict[str, Resources] = msgspec.field(default_factory=dict)
    fenced_key_moves: list[KeyMove] = msgspec.field(default_factory=list)
    received_key_moves: list[KeyMove] = msgspec.field(default_factory=list)
    pipelines: PipelineSnapshot = msgspec.field(default_factory=PipelineSnapshot)
    staged_runs: dict[RunId, StagedRun] = msgspec.field(default_factory=dict)
    quotas: UpdateQuotas | None = None


@dataclasses.dataclass(slots=True)
class BatchEffects:
    outbox: list[tuple[WorkerId, StoreToWorker]] = dataclasses.field(default_factory=list)
    outcomes: list[tuple[int, Outcome]] = dataclasses.field(default_factory=list)
    added_run_ids: list[RunId] = dataclasses.field(default_factory=list)
    deferring_run_ids: list[RunId] = dataclasses.field(default_factory=list)
    advanced_run_ids: list[RunId] = dataclasses.field(default_factory=list)
    # Those of `final_results` that have only their `info`. The history will have the whole result.
    archiving_run_ids: list[RunId] = dataclasses.field(default_factory=list)
    disowned_tasks: list[DisownTasks] = dataclasses.field(default_factory=list)
    released_worker_ids: list[WorkerId] = dataclasses.field(default_factory=list)
    run_growths: list[tuple[RunId, int, int]] = dataclasses.field(default_factory=list)
    directed_tasks: list[tuple[RunId, int]] = dataclasses.field(default_factory=list)
    worker_errors: list[tuple[WorkerId, str]] = dataclasses.field(default_factory=list)
    final_results: list[RunResult] = dataclasses.field(default_factory=list)
    referenced_blob_ids: list[BlobId] = dataclasses.field(default_factory=list)
    released_blob_ids: list[BlobId] = dataclasses.field(default_factory=list)
    collections: list[CollectBlobs] = dataclasses.field(default_factory=list)
    has_deleted_run: bool = False


def _remove_references(blob_counts: Counter[BlobId], blob_ids: list[BlobId]) -> None:
    for blob_id in iterate_in_slices(blob_ids):
        blob_counts[blob_id] -= 1
        if not blob_counts[blob_id]:
            del blob_counts[blob_id]


class ShardState:
    def __init__(
        self,
        history: RunHistory,
        ledger: BlobLedger,
        start_call: Callable[[SlicedCall[Any]], object] = SlicedCall.finish,
    ) -> None:
        """`start_call` starts the work on large runs. No replicated state depends on its timing."""
        self.start_call = start_call
        self.staged_runs = StagedRuns({}, start_call)
        self._result_calls: dict[RunId, SlicedCall[None]] = {}  # Of runs that are being archived.
        self.history = history
        self.ledger = ledger
        self._context = ApplyContext(ledger.are_receipts_current)
        self._effects = BatchEffects()
        self._captures: list[RunCapture] = []
        self._recently_finished: OrderedDict[RunId, float] = OrderedDict()  # A cache.
        self.restore_snapshot(ShardSnapshot(ledger.encode_snapshot()))

    def restore_snapshot(self, snapshot: ShardSnapshot) -> None:
        self.ledger.restore_snapshot(snapshot.ledger)
        self.table = RunTable(self._context, snapshot.table)
        self.staged_runs.discard_all_runs()
        self.staged_runs = StagedRuns(snapshot.staged_runs, self.start_call)
        self.users = {user.credential_id: user for user in snapshot.users}
        self.quotas = QuotaTable(snapshot.quotas)
        self.shard_entries = {
            index: SetShardAddresses(index, addresses)
            for index, addresses in snapshot.shard_addresses.items()
        }
        for index, version in snapshot.shard_versions.items():
            self.shard_entries[index].version = version
        self.change_index = snapshot.change_index
        self.keys = KeyOwnership(snapshot.fenced_key_moves, snapshot.received_key_moves)
        self._operation_parts = list(snapshot.operation_parts)
        # By pool, the (slot_count, memory_limit) of each worker that no earlier one had covered.
        self.pool_capacities = dict(snapshot.pool_capacities)
        # By pool, the highest count of each resource that one of its workers has had.
        self.pool_resources = dict(snapshot.pool_resources)
        self._active_blob_counts = Counter(
            blob_id for run in self.table.runs.values() for blob_id in list_blob_ids(run.record)
        )
        self.pipelines = PipelineTable(self._context, snapshot.pipelines)
        self._active_blob_counts.update(self.pipelines.list_blob_ids())

    def create_snapshot(self, table_snapshot: RunTableSnapshot | None = None) -> ShardSnapshot:
        return ShardSnapshot(
            self.ledger.encode_snapshot(),
            table_snapshot or self.table.create_snapshot(),
            self.change_index,
            list(self.users.values()),
            {index: entry.addresses for index, entry in self.shard_entries.items()},
            {index: entry.version for index, entry in self.shard_entries.items()},
            list(self._operation_parts),
            dict(self.pool_capacities),
            pool_resources=dict(self.pool_resources),
            quotas=self.quotas.export_content(),
            staged_runs=self.staged_runs.copy_runs(),
            pipelines=self.pipelines.create_snapshot(),
            fenced_key_moves=sorted(self.keys.fenced_moves),
            received_key_moves=sorted(self.keys.received_moves),
        )

    def capture_snapshot(self) -> Awaitable[ShardSnapshot]:
        """Return the state as of this call. Batches may be applied while it is awaited."""
        table_snapshot = self.table.create_snapshot(include_runs=False)
        snapshot = self.create_snapshot(table_snapshot)
        capture = RunCapture(self.table, self.start_call)
        self._captures.append(capture)

        async def add_runs() -> ShardSnapshot:
            try:
                table_snapshot.records = await capture.encode_all_runs()
            finally:
                self._captures.remove(capture)
            return snapshot

        return add_runs()

    def must_wait_for_call(self, payload: bytes) -> bool:
        """Return whether the log entry `payload` may need work that is still done in slices."""
        builds = self.staged_runs.builds
        if not (builds or self._result_calls):
            return False
        awaited_calls = (AddStagedRun, builds), (DeleteRun, self._result_calls)
        return any(
            not call.is_done
            and operation_type.__name__.encode() in payload
            and key.encode() in payload
            for operation_type, calls in awaited_calls
            for key, call in calls.items()
        )

    def apply_batch(self, log_index: int, batch: Batch, is_leader: bool) -> BatchEffects:
        for capture in self._captures:
            capture.encode_affected_runs(batch)
        context = self._context
        effects = self._effects = BatchEffects()
        context.log_index, context.now, context.rules = log_index, batch.proposed_at, batch.rules
        context.sends_results, context.outbox = is_leader, effects.outbox
        context.directed_tasks = effects.directed_tasks
        context.deferring_run_ids = effects.deferring_run_ids
        context.worker_errors, context.run_growths = effects.worker_errors, effects.run_growths
        apply_task_command = self.table.apply_command
        for command in batch.commands:
            # `isinstance` with a base class calls the metaclass.
            if type(command) is CommitTask or isinstance(command, TaskCommand):
                apply_task_command(command)
            else:
                self._record_run_changes()
                self._apply_shard_command(command)
        self._record_run_changes()
        if self._operation_parts and batch.commands and type(command) is not OperationPart:
            self._operation_parts = []
        return effects

    def _record_run_changes(self) -> None:
        """Count new blob references, and move finished runs to the history."""
        context, blob_counts = self._context, self._active_blob_counts
        if context.new_blob_ids:
            blob_counts.update(context.new_blob_ids)
            self._effects.referenced_blob_ids += context.new_blob_ids
            context.new_blob_ids.clear()
        if context.dropped_blob_ids:
            _remove_references(blob_counts, context.dropped_blob_ids)
            self._effects.released_blob_ids += context.dropped_blob_ids
            context.dropped_blob_ids.clear()
        for record in context.finished_records:
            if is_segmented(record):
                self._start_archiving(record)
                continue
            result = build_run_result(record, context.rules.max_reported_function_count)
            blob_ids = list_blob_ids(record)
            archive = encode_record(record)
            self.history.add_run(self._advance_change_index(), result, archive, set(blob_ids))
            _remove_references(blob_counts, blob_ids)
            self._effects.final_results.append(result)
            self._cache_finished_run(result.info.id)
            self.pipelines.record_finished_run(result.info)
        context.finished_records.clear()

    def _start_archiving(self, record: RunRecord) -> None:
        """The run's outputs count as an active run's blobs until its history row has them."""
        max_function_count = self._context.rules.max_reported_function_count
        info, blob_counts = build_run_info(record, max_function_count), self._active_blob_counts
        # The outcome of a pipeline's run depends on which plans' blobs are active.
        _remove_references(blob_counts, plan_blob_ids := record.plan.stored_blob_ids)
        index, encoded_info = self._advance_change_index(), msgspec.msgpack.encode(info)
        row = RunRow(index, info, set(plan_blob_ids), encoded_info, b"", b"")

        def add_result() -> None:
            result, blob_ids = build_run_result(record, max_function_count), list_blob_ids(record)
            row.result, row.usage = msgspec.msgpack.encode(result), result.usage
            row.blob_ids = set(iterate_in_slices(blob_ids))
            _remove_references(blob_counts, blob_ids[len(plan_blob_ids) :])

        def add_archive() -> None:
            row.archive = encode_record(record)

        def start_archive_call() -> None:
            self._result_calls.pop(info.id, None)
            self.start_call(archive_call)

        result_call = self._result_calls[info.id] = SlicedCall(add_result)
        archive_call = SlicedCall(add_archive)
        result_call.add_done_callback(start_archive_call)
        row.calls = {"result": result_call, "archive": archive_call}
        self.start_call(result_call)
        self.history.add_row(row)
        self._effects.final_results.append(RunResult(info, [], b""))
        self._effects.archiving_run_ids.append(info.id)
        self.pipelines.record_finished_run(info)
        self._cache_finished_run(info.id)

    def _cache_finished_run(self, run_id: RunId) -> None:
        finish_times, now = self._recently_finished, self._context.now
        finish_times[run_id] = now
        while (
            len(finish_times) > MAX_RECENTLY_FINISHED_COUNT
            or next(iter(finish_times.values())) < now - MAX_RECENTLY_FINISHED_AGE_S
        ):
            finish_times.popitem(last=False)

    def _advance_change_index(self) -> int:
        self.change_index += 1
        return self.change_index

    def _apply_shard_command(self, command: ShardCommand) -> None:
        if isinstance(command, ClientCommand):
            outcome = self._apply_operation(command.operation)
            self._effects.outcomes.append((command.request_id, outcome))
        elif isinstance(command, ReleaseWorker):
            self.table.release_worker(command.worker_id, command.has_exited, command.returned_ids)
            self._effects.released_worker_ids.append(command.worker_id)
        elif isinstance(command, OperationPart):
            if command.is_first:
                self._operation_parts = []
            self._operation_parts.append(command.data)
        elif isinstance(command, AddWorkerCapacity):
            if not self.has_capacity(command):
                capacities = self.pool_capacities.get(command.pool, [])
                capacity = command.slot_count, command.memory_limit
                self.pool_capacities[command.pool] = [*capacities, capacity]
                if command.resources:
                    items = sorted((*self.pool_resources.get(command.pool, ()), *command.resources))
                    self.pool_resources[command.pool] = tuple(dict(items).items())
        elif isinstance(command, DisownTasks):
            if run := self.table.runs.get(command.run_id):
                disown_tasks(run, command.tasks)
                self._effects.disowned_tasks.append(command)
        elif isinstance(command, ReleaseConsumedOutputs):
            if run := self.table.runs.get(command.run_id):
                run.release_temporary_outputs(run.list_consumed_temporary_indices())
        elif isinstance(command, RemovePins):
            self._remove_pins(command.pin_ids)
        elif isinstance(command, AdvanceRun):
            self.table.advance_run(command.run_id)
            self._effects.advanced_run_ids.append(command.run_id)
        elif isinstance(command, PlanRestores):
            self.table.plan_restores(command)
        elif isinstance(command, AbandonDeclinedTask):
            self.table.abandon_declined_task(command.run_id, command.task_index, command.epoch)
        else:
            referenced_ids = self.find_referenced_blobs(command.blob_ids)
            max_tombstone_count = self._context.rules.max_blob_tombstone_count
            self.ledger.apply_collection(command, referenced_ids, max_tombstone_count)
            self._effects.collections.append(command)

    def _apply_operation(self, operation: ClientOperation) -> Outcome:
        match operation:
            case AddRun() | AddRetry():
                return self._apply_submission(operation)
            case CancelActiveRun(run_id, user_name, logs, slot_s, attempts):
                self.table.cancel_run(run_id, user_name, logs, slot_s, attempts)
            case StageRun():
                self.staged_runs.add_part(operation, self._context)
            case AddStagedRun(run_id):
                if (built_run := self.staged_runs.take_run(run_id)) is None:
                    return InvalidArgumentError(f"{run_id=} was not saved: the log lacks its parts")
                return self._apply_submission(built_run.operation, built_run)
            case DiscardStagedRun(run_id):
                self.staged_runs.discard_run(run_id)
            case JoinParts():
                parts, self._operation_parts = self._operation_parts, []
                return self._apply_operation(decode_joined_operation(parts))
            case WithdrawRun(run_id):
                return self._withdraw_run(run_id)
            case ReserveKey():
                return self._reserve_key(operation)
            case FenceKeys(source_index, target_index):
                self.keys.fenced_moves.add((source_index, target_index))
            case AddKeys():
                self._add_received_keys(operation)
            case AddPin():
                return self._add_pin(operation)
            case DeleteRun(run_id):
                return self._delete_run(run_id)
            case PutPipeline():
                return self._put_pipeline(operation)
            case DeletePipeline():
                self.pipelines.delete_pipeline(operation)
                self._effects.has_deleted_run = True
            case AdvanceSchedule():
                self.pipelines.advance_schedule(operation)
            case UpdateQuotas():
                self.quotas.apply_update(operation)
            case SetShardAddresses():
                self._set_shard_addresses(operation)
            # A revocation is permanent, so a delayed repeat of the grant cannot undo it.
            case PutUser(user) if not self.is_revoked(user.credential_id):
                self.users[user.credential_id] = user
                if user.is_revoked:
                    self.pipelines.apply_revocation(user, self.users)
        return None

    def _put_pipeline(self, operation: PutPipeline) -> Outcome:
        definition = operation.definition
        if self.pipelines.has_registration(definition):
            return None
        if self.is_revoked(operation.credential_id):
            return PermissionDeniedError(f"credential_id={operation.credential_id} is revoked")
        blob_ids = definition.plan.stored_blob_ids
        if not self.ledger.are_receipts_current(operation.receipts, blob_ids):
            return StaleReceiptsError(f"the receipts of pipeline={definition.name} are outdated")
        self._effects.has_deleted_run |= definition.name in self.pipelines.pipelines
        return self.pipelines.put_pipeline(operation)

    def _set_shard_addresses(self, entry: SetShardAddresses) -> None:
        previous = self.shard_entries.get(entry.shard_index)
        if (
            previous is None
            or self._context.rules.version < 4
            or (entry.version > previous.version and not entry.is_addition)
        ):
            self.shard_entries[entry.shard_index] = entry

    def _apply_submission(
        self, operation: AddRun | AddRetry, built_run: BuiltRun | None = None
    ) -> Outcome:
        header, key = operation.header, operation.idempotency_key
        if outcome := self.find_saved_run(header, key, operation.graph_fingerprint):
            return outcome
        if isinstance(operation, AddRun):
            return self._add_run(operation, built_run)
        return self._add_retry(operation, built_run)

    def _add_run(self, operation: AddRun, built_run: BuiltRun | None) -> Outcome:
        header, plan = operation.header, operation.plan
        if not self._has_all_blobs(operation):
            return StaleReceiptsError(
                f"run_id={header.run_id} was not saved: its blob receipts are outdated; "
                "upload the blobs again"
            )
        if (step := operation.schedule_step) and not self.pipelines.advance_schedule(step):
            return RunStateError(f"time={step.due_at} of pipeline={step.name} is no longer due")
        self._add_key(operation)
        self.pipelines.record_new_run(header)
        if built_run is None:
            self.table.add_run(header, plan, imports=operation.imports)
        else:
            self.table.add_built_run(built_run.run)
        self._effects.added_run_ids.append(header.run_id)
        return header.run_id

    def _has_all_blobs(self, operation: AddRun) -> bool:
        """An imported blob needs no receipts while another run's reference keeps it."""
        if operation.header.pipeline is not None:  # So does a pipeline's reference.
            return all(map(self._active_blob_counts.__contains__, operation.plan.stored_blob_ids))
        are_current = self.ledger.are_receipts_current
        if operation.imports is not None:
            blob_ids = list_stored_imports(operation.imports.list_outputs()).keys()
            for blob_id in blob_ids - self.find_referenced_blobs(list(blob_ids)):
                if not are_current(operation.copy_receipts.get(blob_id, []), [blob_id]):
                    return False
        return are_current(operation.receipts, operation.plan.stored_blob_ids)

    def _add_retry(self, operation: AddRetry, built_run: BuiltRun | None) -> Outcome:
        if built_run is None:
            failed_record = decode_retry_archive(operation.archive)
            failed_run_id = failed_record.header.run_id
        else:
            assert built_run.failed_run_id is not None
            failed_run_id = built_run.failed_run_id
        # The failed run's references keep the blobs alive, so a retry needs no receipts.
        if self.get_history_state(failed_run_id) != "finished":
            return self.build_missing_run_error(failed_run_id)
        self._add_key(operation)
        if built_run is None:
            self.table.add_run(operation.header, failed_record.plan, failed_record)
        else:
            self.table.add_built_run(built_run.run)
        self._effects.added_run_ids.append(operation.header.run_id)
        return operation.header.run_id

    def _add_key(self, operation: AddRun | AddRetry) -> None:
        if (key := operation.idempotency_key) is not None:
            header, index = operation.header, self._advance_change_index()
            self.history.add_key(
                index, header.user, key, header.run_id, operation.graph_fingerprint
            )

    def _reserve_key(self, operation: ReserveKey) -> Outcome:
        user, key, fingerprint = operation.user, operation.idempotency_key, operation.fingerprint
        if error := self.keys.find_fence(user, key):
            return error
        if (keyed_run := self.history.get_keyed_run(self.change_index, user, key)) is None:
            index = self._advance_change_index()
            self.history.add_key(index, user, key, operation.run_id, fingerprint)
        elif keyed_run[1] != fingerprint:
            return build_key_error(keyed_run[0], key)
        return None

    def _add_received_keys(self, operation: AddKeys) -> None:
        for row in operation.rows:
            if self.history.get_keyed_run(self.change_index, *row[:2]) is None:
                self.history.add_key(self._advance_change_index(), *row)
        if operation.is_last:
            self.keys.received_moves.add((operation.source_index, operation.target_index))

    def _add_pin(self, operation: AddPin) -> Outcome:
        pin_id, blob_id = operation.pin_id, resolve_blob_id(operation.pin_id)
        if pin_id in self.history.find_pins(self.change_index, [blob_id]):
            return None
        if not self.ledger.are_receipts_current(operation.receipts, [blob_id]):
            return StaleReceiptsError(f"the receipts of blob_id={blob_id.hex()} are outdated")
        self.history.add_pin(self._advance_change_index(), pin_id)
        self._effects.referenced_blob_ids.append(blob_id)
        return None

    def _remove_pins(self, pin_ids: list[PinId]) -> None:
        held_pins = self.history.find_pins(self.change_index, list(map(resolve_blob_id, pin_ids)))
        if pins := {pin_id: held_pins[pin_id] for pin_id in pin_ids if pin_id in held_pins}:
            self.history.remove_pins(self._advance_change_index(), pins)
            self._effects.released_blob_ids += map(resolve_blob_id, pins)

    def _withdraw_run(self, run_id: RunId) -> RunId | None:
        """Return `run_id` if it is saved. Otherwise refuse its submission from now on."""
        if self.is_saved(run_id):
            return run_id
        if not self._is_withdrawn(run_id):
            self.history.add_key(self._advance_change_index(), WITHDRAWN_USER, run_id, run_id, b"")
        return None

    def _is_withdrawn(self, run_id: RunId) -> bool:
        return self.history.get_keyed_run(self.change_index, WITHDRAWN_USER, run_id) is not None

    def _delete_run(self, run_id: RunId) -> Outcome:
        if run_id in self.table.runs:
            return RunStateError(f"run_id={run_id} is not finished; cancel it before deleting it")
        if self.get_history_state(run_id) == "finished":
            if call := self._result_calls.get(run_id):
                call.finish()
            self._effects.released_blob_ids += self.history.get_run_blob_ids(run_id)
            self.history.delete_run(self._advance_change_index(), run_id)
            self._effects.has_deleted_run = True
        return None

    def find_saved_run(self, header: RunHeader, key: str | None, fingerprint: bytes) -> Outcome:
        """Return the run that an earlier submission with this run ID or idempotency key saved."""
        if self.is_saved(header.run_id):
            return header.run_id
        if self._is_withdrawn(header.run_id):
            return RunStateError(f"run_id={header.run_id} was not saved: its client withdrew it")
        if key is None:
            return None
        if error := self.keys.find_fence(header.user, key):
            return error
        if (keyed_run := self.history.get_keyed_run(self.change_index, header.user, key)) is None:
            return None
        run_id, first_fingerprint = keyed_run
        # A key from before 0.3.0 has no fingerprint.
        if first_fingerprint in (fingerprint, b""):
            return run_id
        return build_key_error(run_id, key)

    def has_capacity(self, capacity: AddWorkerCapacity) -> bool:
        resources = self.pool_resources.get(capacity.pool, ())
        return has_resources(resources, capacity.resources) and any(
            capacity.slot_count <= slot_count and capacity.memory_limit <= memory_limit
            for slot_count, memory_limit in self.pool_capacities.get(capacity.pool, ())
        )

    def get_history_state(self, run_id: RunId) -> HistoryState:
        return self.history.get_run_state(self.change_index, run_id)

    def count_ready_tasks(self, run_id: RunId) -> int:
        run = self.table.runs.get(run_id)
        return len(run.record.assignments) if run else 0

    def is_saved(self, run_id: RunId) -> bool:
        return run_id in self.table.runs or self.get_history_state(run_id) != "absent"

    def is_finished(self, run_id: RunId) -> bool:
        return run_id in self._recently_finished or self.get_history_state(run_id) != "absent"

    def is_revoked(self, credential_id: str) -> bool:
        return credential_id in self.users and self.users[credential_id].is_revoked

    def build_missing_run_error(self, run_id: RunId) -> RunNotFoundError:
        reason = "was deleted" if self.get_history_state(run_id) == "deleted" else "does not exist"
        return RunNotFoundError(f"run_id={run_id:.80} {reason}; `caravel runs` lists the runs")

    def find_referenced_blobs(self, blob_ids: Sequence[BlobId]) -> set[BlobId]:
        active_ids = self._active_blob_counts.keys() & blob_ids
        return active_ids | self.history.find_referenced_blobs(self.change_index, blob_ids)

    def list_referenced_blobs(self, after_id: BlobId, limit: int) -> list[BlobId]:
        """Omit the IDs of pins, whose blobs are on other shards. They sort after all others."""
        blob_ids = self.history.list_referenced_blobs(after_id, limit)
        blob_ids.update(self._active_blob_counts)
        return heapq.nsmallest(limit, (x for x in blob_ids if x > after_id and not is_pin_id(x)))
