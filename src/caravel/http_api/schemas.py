"""The bodies of requests and responses. The OpenAPI document is generated from these types."""

from datetime import UTC, datetime
from typing import Annotated, Any

import msgspec
from msgspec import Meta

from caravel.protocol.client_messages import RunInfo, RunStatus
from caravel.protocol.limits import MAX_NAME_LENGTH, MAX_PRIORITY

_Name = Annotated[str, Meta(max_length=MAX_NAME_LENGTH)]
_Pool = Annotated[str, Meta(pattern=r"^\w[\w.-]{0,99}$")]
_Priority = Annotated[int, Meta(ge=-MAX_PRIORITY, le=MAX_PRIORITY)]


class Submission(msgspec.Struct, forbid_unknown_fields=True):
    """A run of a pipeline. An option that is absent or null has the registered value."""

    arguments: dict[str, Any] = {}
    name: _Name | None = None
    priority: _Priority | None = None
    pool: _Pool | None = None
    shared: bool | None = None
    finish_branches: bool | None = None


class SavedRun(msgspec.Struct):
    """A run that the store has saved."""

    id: str
    is_repeat: bool


class Failure(msgspec.Struct):
    """The first failure of a run. `task_name` is null for a cancellation."""

    task_name: str | None
    error_type: str
    message: str


class Run(msgspec.Struct):
    """The status of a run. A cancelled run is `failed`, with `is_cancelled`."""

    id: str
    name: str | None
    user: str
    pool: str
    status: RunStatus
    is_cancelled: bool
    task_count: int
    committed_count: int
    failed_count: int
    submitted_at: Annotated[datetime, Meta(tz=True)]
    finished_at: Annotated[datetime, Meta(tz=True)] | None
    stall_reason: str | None
    failure: Failure | None


class Error(msgspec.Struct, omit_defaults=True):
    """`run_id` names a run that may have been saved, or the one that has the idempotency key."""

    error: str
    message: str
    run_id: str | None = None


def describe_run(info: RunInfo) -> Run:
    failure = None
    if item := info.failure:
        failure = Failure(item.task_name, item.failure.type_name, item.failure.message)
    return Run(
        id=info.id,
        name=info.name,
        user=info.user,
        pool=info.pool,
        status=info.status,
        is_cancelled=info.is_cancelled,
        task_count=info.task_count,
        committed_count=info.committed_count,
        failed_count=info.failed_count,
        submitted_at=datetime.fromtimestamp(info.submitted_at, UTC),
        finished_at=datetime.fromtimestamp(info.finished_at, UTC) if info.finished_at else None,
        stall_reason=info.stall_reason,
        failure=failure,
    )
