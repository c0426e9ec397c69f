"""Checks, admits and logs new runs."""

import asyncio
import hashlib
import itertools
import time
from collections.abc import Awaitable, Callable

import msgspec

from caravel.protocol import limits
from caravel.protocol.client_messages import (
    FindKeyedRun,
    RerunReason,
    ReserveKey,
    RetryRun,
    RunStatus,
    SubmitRun,
    WithdrawRun,
)
from caravel.protocol.errors import (
    CaravelError,
    IncompatibleVersionError,
    InvalidArgumentError,
    KeyMovedError,
    PermissionDeniedError,
    RunStateError,
)
from caravel.protocol.identifiers import RunId, build_output_blob_id, get_shard_index, parse_run_id
from caravel.protocol.key_buckets import build_retry_key
from caravel.protocol.package_locks import MAX_LOCK_LENGTH, find_lock_conflict, parse_requirements
from caravel.protocol.package_versions import (
    find_changed_package,
    find_replaced_library,
    find_unsatisfied_package,
    pin_reused_versions,
    remove_digests,
)
from caravel.protocol.plan import USER_KEY_SIZE, Plan, TaskTemplate, WorkerSelector
from caravel.protocol.plan_packing import measure_plan_size, unpack_plan
from caravel.protocol.plan_validation import validate_plan
from caravel.protocol.resources import parse_pool_name
from caravel.protocol.run_data_limits import MAX_RERUN_REASON_COUNT
from caravel.protocol.run_data_messages import RunImports
from caravel.protocol.time_slices import (
    call_in_slices,
)
from caravel.protocol.usage_messages import ListUsage
from caravel.protocol.versions import PYTHON_VERSION
from caravel.raft.node import RaftNode
from caravel.store.commands import AddRetry, AddRun
from caravel.store.leader.admission import AdmissionControl
from caravel.store.leader.batcher import CommandBatcher
from caravel.store.leader.key_transfers import KeyTransfers
from caravel.store.leader.need_checks import check_needs
from caravel.store.leader.output_imports import OutputCopier, validate_imports
from caravel.store.leader.package_selection import (
    can_provide_packages,
    find_changed_requirement,
    select_run_versions,
)
from caravel.store.leader.permissions import require_owner
from caravel.store.leader.pool_packages import index_templates, list_selected_workers
from caravel.store.leader.sessions import WorkerRegistry, get_minor_version
from caravel.store.leader.staging import log_submission
from caravel.store.pipelines.runs import PipelineSource, build_pipeline_key
from caravel.store.runs.record import RunHeader, RunRecord
from caravel.store.runs.retry_records import (
    checkpoint_mismatched_function,
    discard_computed_outputs,
    discard_tainted_outputs,
)
from caravel.store.runs.task_reports import TokenIssuer
from caravel.store.staged_runs import encode_retry_archive
from caravel.store.state import ShardState
from caravel.transport.credentials import Principal

# Validating a larger plan on the event loop would delay commits and heartbeats.
MAX_INLINE_VALIDATION_SIZE = 1 * limits.MIB
MAX_FINGERPRINT_SIZE = 32
WORKER_POLL_INTERVAL_S = 0.05
# An idle worker notices a silent leader only at its next heartbeat, after up to 9 s.
IDLE_WORKER_RETURN_TIMEOUT_S = 12.0


class RunSubmissions:
    def __init__(
        self,
        shard_index: int,
        state: ShardState,
        raft: RaftNode,
        batcher: CommandBatcher,
        registry: WorkerRegistry,
        admission: AdmissionControl,
        copier: OutputCopier,
        key_transfers: KeyTransfers,
    ) -> None:
        self.key_transfers = key_transfers
        self._shard_index = shard_index
        self._state = state
        self._raft = raft
        self._batcher = batcher
        self._registry = registry
        self._admission = admission
        self._copier = copier
        timeout_s = IDLE_WORKER_RETURN_TIMEOUT_S if state.pool_capacities else 0.0
        self._worker_return_deadline = time.monotonic() + timeout_s
        # By run ID, or by user and idempotency key. Set when the submission has an outcome.
        self._in_flight: dict[RunId | tuple[str, str], asyncio.Event] = {}

    async def submit_run(
        self,
        principal: Principal,
        request: SubmitRun,
        issue_token: TokenIssuer,
        source: PipelineSource | None = None,
    ) -> RunId:
        user = request.user or principal.name
        require_owner(principal, user, "submit")
        plan, key = request.plan, request.idempotency_key
        header = RunHeader(
            request.run_id,
            request.name,
            user,
            request.priority,
            request.finish_branches,
            pool=parse_pool_name(request.pool),
        )
        header.is_shared = request.is_shared
        header.pipeline = source.origin if source else None
        requires_isolation = bool(principal.credential_id or (source and source.requires_isolation))
        header.parent_run_id = request.parent_run_id and parse_run_id(request.parent_run_id)
        header.reuse_of = request.reuse_of and parse_run_id(request.reuse_of)
        header.rerun_reasons = _validate_reasons(request.rerun_reasons)
        fingerprint = request.graph_fingerprint
        requirements = request.requirements = parse_requirements(request.requirements)

        async def prepare_operation() -> AddRun:
            # After an election, the workers that are still connecting determine the versions.
            while (
                request.imports and request.imports.package_versions and not self._has_all_workers()
            ):
                await asyncio.sleep(WORKER_POLL_INTERVAL_S)
            plan.python_version = get_minor_version(request.python_version)
            packages, change = {}, None
            for selector in index_templates(plan.templates):
                versions = await self._check_workers(plan, header.pool, request, selector)
                packages[selector] = versions, ""
                if request.imports is not None and header.reuse_of:
                    versions, name, lock = _compare_reused_packages(
                        versions, request, request.imports, selector
                    )
                    packages[selector], change = (versions, lock), change or name
            plan.templates = _replace_template_fields(
                plan,
                packages,
                requires_isolation=requires_isolation,
                client_key=_compute_client_key(
                    principal, header.get_code_owner(), request.client_id
                ),
                package_requirements=requirements,
            )
            operation = AddRun(header, plan, 0, request.receipts, key, fingerprint)
            operation.schedule_step = source.schedule_step if source else None
            unpacked_plan = await call_in_slices(
                _is_slow_to_validate(plan), _unpack_valid_plan, plan
            )
            if request.imports is not None:
                imports = request.imports
                if change:
                    if imports.is_required:
                        raise IncompatibleVersionError(
                            f"the workers have {change}, so reuse={header.reuse_of} would read and "
                            "update its finished partitions again; install the earlier build"
                        )
                    # Equal tasks use packages that both runs list, so nothing can be reused.
                    imports = RunImports(imports.referenced_outputs)
                    header.rerun_reasons = [RerunReason("", "package", change, plan.task_count, 0)]
                operation.imports = imports
                await call_in_slices(True, validate_imports, imports, unpacked_plan, issue_token)
                operation.copy_receipts = await self._copier.copy_outputs(imports)
            return operation

        self._check_header(header, key)
        key = build_pipeline_key(key) if source else key
        if key is not None and not self._state.is_saved(header.run_id):
            await self._require_key_owner(header, key)
        return await self._save_run(header, plan, key, fingerprint, prepare_operation)

    async def check_submission(self, request: SubmitRun) -> None:
        """Raise if the options of `request` are invalid, or the workers cannot execute it."""
        header = RunHeader(request.run_id, request.name, request.user or "", request.priority)
        self._check_header(header, None)
        request.requirements = parse_requirements(request.requirements)
        request.plan.python_version = get_minor_version(request.python_version)
        for selector in index_templates(request.plan.templates):
            await self._check_workers(
                request.plan, parse_pool_name(request.pool), request, selector
            )

    async def find_keyed_run(
        self, principal: Principal, request: FindKeyedRun
    ) -> tuple[RunId, bytes] | None:
        user, state = request.user or principal.name, self._state
        require_owner(principal, user, "submit")
        await self._raft.confirm_read()
        state.keys.require_owner(self._shard_index, user, request.idempotency_key)
        return state.history.get_keyed_run(state.change_index, user, request.idempotency_key)

    async def find_keyed_retry(self, principal: Principal, request: RetryRun) -> RunId | None:
        """Return the retry that has the request's key. Its failed run may have been deleted."""
        if (key := request.idempotency_key) is None:
            return None
        await self._raft.confirm_read()
        state, users = self._state, [principal.name]
        if principal.role != "user" and state.get_history_state(request.run_id) == "deleted":
            # The key belongs to the failed run's owner, whom only the usage still lists.
            await state.history.sync_before_read()
            rows, _ = await state.history.read_usage(ListUsage())
            users += [row.user for row in rows]
        # Earlier releases stored the key itself, which may also be a reservation without a run.
        stored_keys = build_retry_key(request.run_id, key), key
        for user, stored_key in itertools.product(users, stored_keys):
            row = state.history.get_keyed_run(state.change_index, user, stored_key)
            if row and row[1] == request.run_id.encode() and state.is_saved(row[0]):
                return row[0]
        return None

    async def withdraw_run(self, request: WithdrawRun) -> bool:
        self._check_run_id(request.run_id)
        return await self._batcher.execute_operation(request) is not None

    async def retry_run(self, principal: Principal, record: RunRecord, request: RetryRun) -> RunId:
        run_id, new_run_id, key = request.run_id, request.new_run_id, request.idempotency_key
        retry_key = key and build_retry_key(run_id, key)
        fingerprint = run_id.encode()  # The key matches only another retry of the same run.
        require_owner(principal, record.header.user, "retry")
        has_allowed_failures = record.status is RunStatus.COMPLETED and record.task_failures
        if not (record.status is RunStatus.FAILED or has_allowed_failures):
            raise RunStateError(
                f"{run_id=} is {record.status}; only a failed run can be retried, or one that "
                "has completed with allowed failures"
            )
        if build_output_blob_id(new_run_id, b"") != build_output_blob_id(run_id, b""):
            raise InvalidArgumentError(f"{new_run_id=} was not derived from {run_id=}")
        header = msgspec.structs.replace(
            record.header,
            run_id=new_run_id,
            parent_run_id=None,
            retry_of=run_id,
            reuse_of=None,
            rerun_reasons=[],
        )
        packages, change = {}, None
        for selector, template in index_templates(record.plan.templates).items():
            versions = await self._select_retry_versions(record.plan, header.pool, template)
            name = find_unsatisfied_package(template.package_versions, versions)
            packages[selector] = versions, "" if name else template.package_lock
            change = change or name
        if change:
            header.rerun_reasons = [RerunReason("", "package", change, record.plan.task_count, 0)]
        # A retry has its own executors: their state may be what failed the run.
        client_key = _compute_client_key(principal, header.get_code_owner(), new_run_id.encode())
        templates = _replace_template_fields(record.plan, packages, client_key=client_key)
        plan = msgspec.structs.replace(record.plan, templates=templates)
        record = msgspec.structs.replace(record, plan=plan)

        def encode_archive() -> bytes:
            retry_record = checkpoint_mismatched_function(discard_tainted_outputs(record))
            if change:
                retry_record = discard_computed_outputs(retry_record, change)
            return encode_retry_archive(retry_record)

        async def prepare_operation() -> AddRetry:
            archive = await call_in_slices(True, encode_archive)
            operation = AddRetry(header, archive, 0, retry_key, fingerprint)
            if key is not None:
                reservation = ReserveKey(header.user, key, new_run_id, fingerprint)
                await self.key_transfers.reserve_key(reservation)
            return operation

        self._check_header(header, key)
        return await self._save_run(header, record.plan, retry_key, fingerprint, prepare_operation)

    async def _require_key_owner(self, header: RunHeader, key: str) -> None:
        """The log checks only the fence: a bucket that a shard has received stays received."""
        try:
            self._state.keys.require_owner(self._shard_index, header.user, key)
        except KeyMovedError:
            await self._raft.confirm_read()  # A later leader may have saved the run.
            if not self._state.is_saved(header.run_id):
                raise

    async def _save_run(
        self,
        header: RunHeader,
        plan: Plan,
        key: str | None,
        fingerprint: bytes,
        prepare_operation: Callable[[], Awaitable[AddRun | AddRetry]],
    ) -> RunId:
        header.pool_slot_count = self._registry.find_group(header.pool, plan).slot_count
        if len(fingerprint) > MAX_FINGERPRINT_SIZE:
            raise InvalidArgumentError(
                f"graph_fingerprint has size={len(fingerprint)}, over {MAX_FINGERPRINT_SIZE}"
            )
        identity = header.run_id if key is None else (header.user, key)
        while (earlier_submission := self._in_flight.get(identity)) is not None:
            await earlier_submission.wait()
        if outcome := self._state.find_saved_run(header, key, fingerprint):
            if isinstance(outcome, CaravelError):
                raise outcome
            return outcome
        self._in_flight[identity] = asyncio.Event()
        try:
            quotas = self._state.quotas
            if violation := quotas.describe_violation(header.user, header.pool, plan.templates):
                raise PermissionDeniedError(violation)
            self._admission.admit_run(header.run_id, header.user, plan)
            operation = await prepare_operation()
            return (
                await log_submission(self._batcher, self._state, operation, plan) or header.run_id
            )
        except CaravelError:
            # A refusal says that the run is not saved, which a deposed leader cannot know.
            await self._raft.confirm_read()
            raise
        finally:
            self._in_flight.pop(identity).set()
            if header.run_id not in self._state.table.runs:
                self._admission.release_run(header.run_id)

    def _check_run_id(self, run_id: RunId) -> None:
        if parse_run_id(run_id) != run_id or get_shard_index(run_id) != self._shard_index:
            raise InvalidArgumentError(f"{run_id=} is not an ID of shard_index={self._shard_index}")

    def _check_header(self, header: RunHeader, key: str | None) -> None:
        self._check_run_id(header.run_id)
        if abs(header.priority) > limits.MAX_PRIORITY:
            raise InvalidArgumentError(
                f"abs(priority={header.priority}) exceeds max_priority={limits.MAX_PRIORITY}"
            )
        for field, text in (("name", header.name), ("user", header.user), ("idempotency_key", key)):
            if text is not None and len(text) > limits.MAX_NAME_LENGTH:
                raise InvalidArgumentError(
                    f"{field} has length={len(text)}, over max_name_length={limits.MAX_NAME_LENGTH}"
                )

    async def _select_retry_versions(self, plan: Plan, pool: str, template: TaskTemplate) -> str:
        """Keep the builds of the failed run, unless no worker has them or installs packages."""
        run_versions, selector = template.package_versions, template.get_selector()
        while (
            not template.package_requirements
            and (workers := list_selected_workers(self._registry, plan, pool, selector))
            and not any(can_provide_packages(worker, template) for worker in workers)
        ):
            if self._has_all_workers() and time.monotonic() >= self._worker_return_deadline:
                return select_run_versions(remove_digests(run_versions), (), workers, True)
            await asyncio.sleep(WORKER_POLL_INTERVAL_S)
        return run_versions

    def _has_all_workers(self) -> bool:
        """Return False while the workers of the previous leader are still connecting."""
        return len(self._registry.sessions) >= self._registry.previous_worker_count

    async def _check_workers(
        self, plan: Plan, pool: str, request: SubmitRun, selector: WorkerSelector = (None, ())
    ) -> str:
        """Return the package versions for `selector`, or raise if no worker can execute the run."""

        def select_versions() -> str:
            self._check_python_version(request.python_version)
            check_needs(plan, pool, self._registry, self._state)
            workers = list_selected_workers(self._registry, plan, pool, selector)
            return select_run_versions(
                request.package_versions, request.requirements, workers, self._has_all_workers()
            )

        return await self._wait_for_workers(select_versions)

    async def _wait_for_workers(self, select_versions: Callable[[], str]) -> str:
        """Refuse a run only once an earlier leader's idle workers have had time to connect."""
        while True:
            try:
                return select_versions()
            except (IncompatibleVersionError, InvalidArgumentError):
                if time.monotonic() >= self._worker_return_deadline:
                    raise
            await asyncio.sleep(WORKER_POLL_INTERVAL_S)

    def _check_python_version(self, client_version: str) -> None:
        has_lost_workers = self._state.pool_capacities and not self._registry.python_versions
        if has_lost_workers and time.monotonic() >= self._worker_return_deadline:
            return  # Their version may differ from the store's, so the run waits for them.
        # Until a worker connects, the store's own version is the best evidence.
        versions = sorted(self._registry.python_versions) or [PYTHON_VERSION]
        if get_minor_version(client_version) not in versions:
            raise IncompatibleVersionError(
                f"the client runs Python {client_version:.20} and the cluster runs Python "
                f"{', '.join(versions)}; pickled code needs the same minor version"
            )


def _compare_reused_packages(
    versions: str, request: SubmitRun, imports: RunImports, selector: WorkerSelector
) -> tuple[str, str | None, str]:
    """Return the run's versions, the package that prevents any reuse, and the run's first lock."""
    reused_versions, lock = next(
        (item[1:] for item in imports.selector_packages if item[0] == selector),
        (imports.package_versions, imports.package_lock),
    )
    if len(lock) > 2 * MAX_LOCK_LENGTH:  # Its digests add to a resolution's length.
        raise InvalidArgumentError(f"the reused run's package_lock has length={len(lock)}")
    versions = pin_reused_versions(versions, request.package_versions, reused_versions)
    change = (
        find_changed_package(reused_versions, versions)
        or find_replaced_library(reused_versions, request.package_versions)
        or find_changed_requirement(imports, request.requirements)
        or find_lock_conflict(lock, versions)
    )
    return versions, change, "" if change else lock


def _validate_reasons(reasons: list[RerunReason]) -> list[RerunReason]:
    """Every report of the run repeats them."""
    length = max((len(text) for x in reasons for text in (x.function, x.name)), default=0)
    if len(reasons) > MAX_RERUN_REASON_COUNT or length > limits.MAX_NAME_LENGTH:
        raise InvalidArgumentError(
            f"rerun_reasons has count={len(reasons)} and a name of {length=}, over "
            f"{MAX_RERUN_REASON_COUNT} or {limits.MAX_NAME_LENGTH}"
        )
    return reasons


def _compute_client_key(principal: Principal, user: str, client_id: bytes) -> bytes:
    """The names are authenticated, so no choice of `client_id` gives another user's key."""
    identity = msgspec.msgpack.encode((principal.name, user, client_id))
    user_key = hashlib.blake2b(user.encode(), digest_size=USER_KEY_SIZE).digest()
    return user_key + hashlib.blake2b(identity, digest_size=12).digest() if client_id else b""


def _replace_template_fields(
    plan: Plan, packages: dict[WorkerSelector, tuple[str, str]], **fields: object
) -> list[TaskTemplate]:
    """`packages` has the versions and the lock of each selector."""
    templates = []
    for template in plan.templates:
        versions, lock = packages[template.get_selector()]
        fields.update(package_versions=versions, package_lock=lock)
        templates.append(msgspec.structs.replace(template, **fields))
    return templates


def _is_slow_to_validate(plan: Plan) -> bool:
    return (
        plan.task_count > limits.SEGMENT_TASK_COUNT
        or bool(plan.input_owner_indices)
        or measure_plan_size(plan) > MAX_INLINE_VALIDATION_SIZE
    )


def _unpack_valid_plan(plan: Plan) -> Plan:
    validate_plan(plan := unpack_plan(plan))
    return plan
