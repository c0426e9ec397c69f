"""The replicated state of the registered pipelines."""

from collections import Counter
from collections.abc import Iterable, Mapping

import msgspec
from msgspec.structs import replace

from caravel.protocol.client_messages import RunInfo, RunStatus, UserInfo, build_wildcard_id
from caravel.protocol.errors import PermissionDeniedError
from caravel.protocol.identifiers import BlobId
from caravel.protocol.pipeline_info import PipelineRun
from caravel.protocol.pipeline_messages import DeletePipeline, PipelineDefinition
from caravel.protocol.structs import FrozenRecord, Record
from caravel.store.pipelines.commands import AdvanceSchedule, PutPipeline
from caravel.store.runs.context import ApplyContext
from caravel.store.runs.record import RunHeader
from caravel.transport.credentials import NODE_PRINCIPAL

MAX_MISSED_TIME_COUNT = 100  # A pipeline lists the latest ones, and counts all.
_MAX_EARLIER_ID_COUNT = 8


class RunCounts(FrozenRecord, frozen=True):
    completed: int = 0
    failed: int = 0
    cancelled: int = 0

    def add_run(self, info: RunInfo) -> "RunCounts":
        field = "cancelled" if info.is_cancelled else info.status.value
        return replace(self, **{field: getattr(self, field) + 1})


class Pipeline(FrozenRecord, frozen=True):
    """The latest version. Each run has a copy of its own version's plan."""

    definition: PipelineDefinition
    credential_id: str
    pipeline_id: str
    version: int = 0
    registered_at: float = 0.0
    size: int = 0
    earlier_registration_ids: tuple[bytes, ...] = ()  # A delayed repeat must not restore them.
    is_revoked: bool = False
    next_run_at: int | None = None
    handled_until: int = 0  # No time up to this one starts another run, whatever the clocks say.
    last_run: PipelineRun | None = None
    missed_count: int = 0
    missed_times: tuple[int, ...] = ()
    run_counts: RunCounts = RunCounts()


class PipelineSnapshot(Record):
    pipelines: list[Pipeline] = []
    other_run_counts: RunCounts = RunCounts()


def check_pipeline_owner(pipeline: Pipeline | None, user: str) -> PermissionDeniedError | None:
    if pipeline is None or (owner := pipeline.definition.user) == user:
        return None
    return PermissionDeniedError(
        f"pipeline={pipeline.definition.name!r} belongs to user={owner!r}, not to {user=}; choose "
        "another name"
    )


class PipelineTable:
    """Its records are immutable, so a snapshot needs no copy of them."""

    def __init__(self, context: ApplyContext, snapshot: PipelineSnapshot) -> None:
        self._context = context
        self.pipelines = {item.definition.name: item for item in snapshot.pipelines}
        self.other_run_counts = snapshot.other_run_counts  # Of the runs without a pipeline.
        self.sizes_by_user = Counter[str]()
        for item in snapshot.pipelines:
            self.sizes_by_user[item.definition.user] += item.size

    def create_snapshot(self) -> PipelineSnapshot:
        return PipelineSnapshot(list(self.pipelines.values()), self.other_run_counts)

    def list_blob_ids(self) -> Iterable[BlobId]:
        """Return one item per reference."""
        for pipeline in self.pipelines.values():
            yield from pipeline.definition.plan.stored_blob_ids

    def has_registration(self, definition: PipelineDefinition) -> bool:
        pipeline = self.pipelines.get(definition.name)
        return pipeline is not None and definition.registration_id in (
            pipeline.definition.registration_id,
            *pipeline.earlier_registration_ids,
        )

    def put_pipeline(self, command: PutPipeline) -> PermissionDeniedError | None:
        definition = command.definition
        previous = self.pipelines.get(definition.name)
        if error := check_pipeline_owner(previous, definition.user):
            return error
        self._context.new_blob_ids += definition.plan.stored_blob_ids
        pipeline = previous or Pipeline(definition, "", definition.registration_id.hex())
        next_run_at, earlier_ids = command.next_run_at, pipeline.earlier_registration_ids
        if previous is not None:
            self._release_definition(previous)
            old = previous.definition
            earlier_ids = (*earlier_ids, old.registration_id)[-_MAX_EARLIER_ID_COUNT:]
            if (old.schedule, old.time_zone) == (definition.schedule, definition.time_zone):
                next_run_at = previous.next_run_at or next_run_at  # It may be due already.
        pipeline = self.pipelines[definition.name] = replace(
            pipeline,
            definition=definition,
            credential_id=command.credential_id,
            version=pipeline.version + 1,
            registered_at=self._context.now,
            size=len(msgspec.msgpack.encode(definition)),
            earlier_registration_ids=earlier_ids,
            is_revoked=False,
            next_run_at=next_run_at,
        )
        self.sizes_by_user[definition.user] += pipeline.size
        return None

    def delete_pipeline(self, command: DeletePipeline) -> None:
        pipeline = self.pipelines.get(command.name)
        if pipeline is not None and pipeline.pipeline_id == command.pipeline_id:
            self._release_definition(self.pipelines.pop(command.name))

    def _release_definition(self, pipeline: Pipeline) -> None:
        self._context.dropped_blob_ids += pipeline.definition.plan.stored_blob_ids
        self.sizes_by_user[pipeline.definition.user] -= pipeline.size

    def find_due_pipeline(self, name: str, now: float) -> Pipeline | None:
        pipeline = self.pipelines.get(name)
        is_due = pipeline and pipeline.next_run_at is not None and pipeline.next_run_at <= now
        return pipeline if is_due else None

    def is_step_current(self, step: AdvanceSchedule) -> bool:
        pipeline = self.pipelines.get(step.name)
        return (
            pipeline is not None
            and pipeline.definition.registration_id == step.registration_id
            and pipeline.next_run_at == step.due_at
        )

    def advance_schedule(self, command: AdvanceSchedule) -> bool:
        """Return whether `command.due_at` was due. That is true at most once for each time."""
        if not self.is_step_current(command):
            return False
        pipeline = self.pipelines[command.name]
        self.pipelines[command.name] = replace(
            pipeline,
            next_run_at=command.next_run_at,
            handled_until=max(pipeline.handled_until, command.due_at, *command.missed_times),
            missed_count=pipeline.missed_count + len(command.missed_times),
            missed_times=(pipeline.missed_times + command.missed_times)[-MAX_MISSED_TIME_COUNT:],
        )
        # The previous version's schedule may have fired while the registration was in the log.
        return command.due_at > pipeline.handled_until

    def apply_revocation(self, revoked: UserInfo, users: Mapping[str, UserInfo]) -> None:
        """Stop what the credential has registered, and all pipelines of a user who has none."""
        is_user_revoked = revoked.credential_id == build_wildcard_id(revoked.name) or not any(
            user.name == revoked.name and not user.is_revoked for user in users.values()
        )
        for name, pipeline in self.pipelines.items():
            owner, credential_id = pipeline.definition.user, pipeline.credential_id
            is_operator = owner == NODE_PRINCIPAL.name and not credential_id
            if (credential_id and credential_id == revoked.credential_id) or (
                is_user_revoked and owner == revoked.name and not is_operator
            ):
                self.pipelines[name] = replace(pipeline, is_revoked=True, next_run_at=None)

    def record_new_run(self, header: RunHeader) -> None:
        if (origin := header.pipeline) and (pipeline := self.pipelines.get(origin.name)):
            now = self._context.now
            run = PipelineRun(header.run_id, RunStatus.PENDING, now, origin.scheduled_at)
            self.pipelines[origin.name] = replace(pipeline, last_run=run)

    def record_finished_run(self, info: RunInfo) -> None:
        if not (info.pipeline and (pipeline := self.pipelines.get(info.pipeline.name))):
            # Replicas have their snapshots of an earlier release at different log indices.
            if self._context.rules.version >= 5:
                self.other_run_counts = self.other_run_counts.add_run(info)
            return
        if (run := pipeline.last_run) and run.id == info.id:
            run = replace(run, status=info.status)
        self.pipelines[info.pipeline.name] = replace(
            pipeline, last_run=run, run_counts=pipeline.run_counts.add_run(info)
        )
