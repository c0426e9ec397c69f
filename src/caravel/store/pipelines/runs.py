"""Builds the submission of a pipeline's run."""

import dataclasses
import os

from msgspec.structs import replace

from caravel.protocol.client_messages import SubmitRun
from caravel.protocol.identifiers import RunId
from caravel.protocol.key_buckets import LOCAL_KEY_PREFIX
from caravel.protocol.pipeline_messages import PipelineDefinition, PipelineOrigin
from caravel.protocol.plan import RANDOM_SEEDS_SIZE, pack_indices
from caravel.store.pipelines.commands import AdvanceSchedule
from caravel.store.pipelines.table import Pipeline


@dataclasses.dataclass(frozen=True, slots=True)
class PipelineSource:
    """What a run has from its pipeline beyond a `SubmitRun`. No client can set these."""

    origin: PipelineOrigin
    requires_isolation: bool
    schedule_step: AdvanceSchedule | None


def build_pipeline_key(key: str | None) -> str | None:
    """Return the stored form of a run's idempotency key, which stays on the pipelines' shard."""
    return key and f"{LOCAL_KEY_PREFIX}pipeline:{key}"


def build_source(pipeline: Pipeline, step: AdvanceSchedule | None = None) -> PipelineSource:
    definition = pipeline.definition
    scheduled_at = step.due_at if step else None
    origin = PipelineOrigin(definition.name, pipeline.version, definition.user, scheduled_at)
    return PipelineSource(origin, bool(pipeline.credential_id), step)


def build_submission(definition: PipelineDefinition, run_id: RunId, arguments: bytes) -> SubmitRun:
    """Return a submission for the owner, with the registered options and new seeds."""
    plan = replace(
        definition.plan,
        arguments=arguments,
        argument_offsets=pack_indices([0, len(arguments)]),
        random_seeds=os.urandom(RANDOM_SEEDS_SIZE),
    )
    if definition.is_speculative:
        plan.templates = [template.add_run_speculation() for template in plan.templates]
    return SubmitRun(
        run_id=run_id,
        plan=plan,
        receipts=[],
        name=definition.name,
        priority=definition.priority,
        idempotency_key=None,
        python_version=definition.python_version,
        user=definition.user,
        finish_branches=definition.finish_branches,
        pool=definition.pool,
        client_id=definition.client_id,
        package_versions=definition.package_versions,
        is_shared=definition.is_shared,
        requirements=definition.requirements,
    )
