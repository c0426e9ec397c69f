"""Answers the clients' requests about pipelines."""

import heapq
import time
from typing import Any

import msgspec

from caravel.protocol import pipeline_messages as messages
from caravel.protocol.client_messages import RunStatus
from caravel.protocol.errors import (
    CaravelError,
    GraphError,
    GraphTooLargeError,
    IdempotencyKeyError,
    InvalidArgumentError,
    PermissionDeniedError,
    PipelineNotFoundError,
    StaleReceiptsError,
)
from caravel.protocol.identifiers import RunId, generate_run_id
from caravel.protocol.pipeline_info import PipelineInfo
from caravel.protocol.pipeline_messages import PIPELINE_SHARD_INDEX, PipelineDefinition
from caravel.protocol.plan_validation import validate_plan
from caravel.protocol.schedules import compute_first_time, parse_time_zone
from caravel.raft.node import RaftNode
from caravel.store.leader.batcher import CommandBatcher
from caravel.store.leader.permissions import may_read, require_admin, require_owner
from caravel.store.leader.schedule_runner import ScheduleRunner
from caravel.store.leader.submissions import RunSubmissions
from caravel.store.pipelines.arguments import (
    check_argument_names,
    encode_arguments,
    parse_arguments,
)
from caravel.store.pipelines.commands import PutPipeline
from caravel.store.pipelines.runs import build_pipeline_key, build_source, build_submission
from caravel.store.pipelines.table import Pipeline, check_pipeline_owner
from caravel.store.read_tokens import require_plan_tokens
from caravel.store.runs.record import RunHeader
from caravel.store.state import ShardState
from caravel.transport.credentials import Principal

_REVOKED_REASON = "the credentials of its registration are revoked; its owner can register it again"
_OPTION_NAMES = "name", "priority", "finish_branches", "pool", "is_shared"


class PipelineRequests:
    def __init__(
        self,
        shard_index: int,
        state: ShardState,
        raft: RaftNode,
        batcher: CommandBatcher,
        submissions: RunSubmissions,
        schedules: ScheduleRunner,
    ) -> None:
        self._shard_index = shard_index
        self._state = state
        self._table = state.pipelines
        self._raft = raft
        self._batcher = batcher
        self._submissions = submissions
        self._schedules = schedules

    async def execute_request(
        self, principal: Principal, signing_key: bytes, body: messages.PipelineRequest
    ) -> Any:
        if self._shard_index != PIPELINE_SHARD_INDEX:
            raise InvalidArgumentError(f"pipelines are on shard_index={PIPELINE_SHARD_INDEX}")
        try:
            match body:
                case messages.SubmitPipeline():
                    try:
                        return await self._submit_pipeline(principal, body)
                    except IdempotencyKeyError as error:
                        raise IdempotencyKeyError(
                            f"run_id={error.run_id} already has idempotency_key="
                            f"{body.idempotency_key!r}, with another pipeline or other arguments; "
                            "use another key"
                        ) from None
                case messages.RegisterPipeline():
                    return await self._register_pipeline(principal, signing_key, body)
                case messages.DeletePipeline():
                    return await self._delete_pipeline(principal, body)
        except CaravelError:
            await self._raft.confirm_read()  # A deposed leader may lack a later registration.
            raise
        await self._raft.confirm_read()
        if isinstance(body, messages.GetPipeline):
            return self._build_info(self._get_pipeline(principal, body.name))
        names = (
            name
            for name, item in self._table.pipelines.items()
            if name > body.after_name
            and may_read(principal, item.definition.user, item.definition.is_shared)
        )
        page_names = heapq.nsmallest(messages.PIPELINE_PAGE_SIZE, names)
        return [self._build_info(self._table.pipelines[name]) for name in page_names]

    def _get_pipeline(self, principal: Principal, name: str) -> Pipeline:
        if (pipeline := self._table.pipelines.get(name)) is None:
            raise PipelineNotFoundError(
                f"pipeline={name!r:.160} does not exist; `caravel pipeline list` lists them"
            )
        if not may_read(principal, pipeline.definition.user, pipeline.definition.is_shared):
            raise PermissionDeniedError(
                f"pipeline={name!r} is private to user={pipeline.definition.user!r}; ask the owner "
                "to register it with shared=True or --shared"
            )
        return pipeline

    async def _register_pipeline(
        self, principal: Principal, signing_key: bytes, request: messages.RegisterPipeline
    ) -> PipelineInfo:
        definition = request.definition
        name = messages.parse_pipeline_name(definition.name)
        require_owner(principal, definition.user, "register the pipeline of")
        if not self._table.has_registration(definition):
            if error := check_pipeline_owner(self._table.pipelines.get(name), definition.user):
                raise error
            self._check_definition(definition)
            submission = build_submission(definition, generate_run_id(self._shard_index), b"")
            submission.read_tokens = request.read_tokens
            require_plan_tokens(signing_key, principal, submission)
            next_run_at = await self._compute_first_time(definition, request.client_time)
            await self._submissions.check_submission(submission)
            await self._batcher.execute_operation(
                PutPipeline(definition, principal.credential_id, request.receipts, next_run_at)
            )
            self._schedules.update_pipeline(name)
        return self._build_info(self._get_pipeline(principal, name))

    def _check_definition(self, definition: PipelineDefinition) -> None:
        if (size := len(msgspec.msgpack.encode(definition))) > messages.MAX_PIPELINE_SIZE:
            raise GraphTooLargeError(
                f"the pipeline's classes and options have {size=}, over "
                f"{messages.MAX_PIPELINE_SIZE}; move large class attributes to globals"
            )
        previous, sizes = self._table.pipelines.get(definition.name), self._table.sizes_by_user
        added_size = size - (previous.size if previous else 0)
        # As for runs, a user may hold no more than is still free.
        free_size = messages.MAX_TOTAL_PIPELINE_SIZE - sizes.total()
        if added_size > 0 and sizes[definition.user] + added_size > free_size:
            raise GraphTooLargeError(
                f"the pipelines of user={definition.user!r} have size={sizes[definition.user]}, "
                f"and the store has {free_size=} for pipelines; delete unused ones"
            )
        validate_plan(definition.plan)
        if definition.plan.task_count != 1:
            raise GraphError(
                f"a pipeline's plan has task_count={definition.plan.task_count}, not 1"
            )
        parse_time_zone(definition.time_zone)

    async def _compute_first_time(
        self, definition: PipelineDefinition, client_time: float
    ) -> int | None:
        if definition.schedule is None:
            return None
        try:
            check_argument_names(definition, set())
        except InvalidArgumentError as error:
            raise InvalidArgumentError(
                f"a schedule passes no arguments, but {error}; give them defaults, or register a "
                "functools.partial"
            ) from None
        now = int(await self._schedules.clocks.read_time(client_time))
        previous = self._table.pipelines.get(definition.name)
        after = max(now, previous.handled_until if previous else 0)
        return compute_first_time(definition.schedule, definition.time_zone, after)

    async def _delete_pipeline(
        self, principal: Principal, request: messages.DeletePipeline
    ) -> None:
        await self._raft.confirm_read()
        pipeline = self._table.pipelines.get(request.name)
        if pipeline is None or pipeline.pipeline_id != request.pipeline_id:
            return
        if (owner := pipeline.definition.user) != principal.name:
            require_admin(principal, f"delete a pipeline of user={owner!r}")
        await self._batcher.execute_operation(request)
        self._schedules.update_pipeline(request.name)

    async def _submit_pipeline(
        self, principal: Principal, request: messages.SubmitPipeline
    ) -> RunId:
        user, key = request.user or principal.name, request.idempotency_key
        require_owner(principal, user, "submit")
        arguments, fingerprint = parse_arguments(request.pipeline_name, request.arguments)
        # A repeat gets its run even if the pipeline has changed, or is deleted.
        header = RunHeader(request.run_id, None, user, 0)
        outcome = self._state.find_saved_run(header, build_pipeline_key(key), fingerprint)
        if isinstance(outcome, CaravelError):
            raise outcome
        while outcome is None:
            pipeline = self._get_pipeline(principal, request.pipeline_name)
            if pipeline.is_revoked:
                raise PermissionDeniedError(
                    f"pipeline={request.pipeline_name!r} is stopped: {_REVOKED_REASON}"
                )
            definition = pipeline.definition
            if (is_speculative := request.is_speculative) is not None:
                definition = msgspec.structs.replace(definition, is_speculative=is_speculative)
            data = encode_arguments(definition, arguments, time.time(), is_scheduled=False)
            submission = build_submission(definition, request.run_id, data)
            submission.user, submission.parent_run_id = user, request.parent_run_id
            submission.idempotency_key, submission.graph_fingerprint = key, fingerprint
            submission.is_shared &= user == definition.user  # Only its user can publish a run.
            for name in _OPTION_NAMES:
                if (value := getattr(request, name)) is not None:
                    setattr(submission, name, value)
            try:
                source = build_source(pipeline)
                outcome = await self._submissions.submit_run(principal, submission, bytes, source)
            except StaleReceiptsError:  # A new version or a deletion has released the code.
                continue
        return outcome

    def _build_info(self, pipeline: Pipeline) -> PipelineInfo:
        definition, last_run = pipeline.definition, pipeline.last_run
        if last_run and last_run.status is RunStatus.PENDING:
            status = self._state.table.runs[last_run.id].record.status
            last_run = msgspec.structs.replace(last_run, status=status)
        refusal = self._schedules.refusals.get(definition.name)
        return PipelineInfo(
            name=definition.name,
            id=pipeline.pipeline_id,
            user=definition.user,
            version=pipeline.version,
            registered_at=pipeline.registered_at,
            is_shared=definition.is_shared,
            pool=definition.pool,
            parameters=list(definition.signature.parameters),
            required_parameters=list(definition.signature.required_parameters),
            schedule=definition.schedule,
            time_zone=definition.time_zone,
            next_run_at=pipeline.next_run_at,
            last_run=last_run,
            missed_count=pipeline.missed_count,
            missed_times=list(pipeline.missed_times),
            stall_reason=_REVOKED_REASON if pipeline.is_revoked else refusal,
        )
