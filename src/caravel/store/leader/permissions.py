"""Who may do what. Only its owner and admins may read a run that is not shared."""

from typing import TypeVar

from msgspec.structs import replace

from caravel.protocol.client_messages import FailurePage, RunFailure, RunInfo, RunResult, WorkerInfo
from caravel.protocol.errors import PermissionDeniedError
from caravel.protocol.run_metadata import decode_metadata, encode_metadata, remove_code
from caravel.transport.credentials import Principal

ReplyT = TypeVar("ReplyT", RunInfo, RunResult, FailurePage)


def require_admin(principal: Principal, action: str) -> None:
    if principal.role not in ("node", "admin"):
        raise PermissionDeniedError(f"user={principal.name!r} may not {action}; ask an admin")


def require_node(principal: Principal, action: str) -> None:
    if principal.role != "node":
        raise PermissionDeniedError(
            f"role={principal.role!r} may not {action}; use the cluster file of the nodes"
        )


def require_owner(principal: Principal, owner: str, verb: str) -> None:
    if principal.name != owner:
        require_admin(principal, f"{verb} a run of user={owner!r}")


def require_reader(principal: Principal, owner: str, is_shared: bool) -> None:
    if not may_read(principal, owner, is_shared):
        raise PermissionDeniedError(
            f"user={principal.name!r} may not read a private run of user={owner!r}; ask an admin, "
            "or ask the owner to submit it with shared=True or --shared"
        )


def redact_run_info(principal: Principal, info: RunInfo) -> RunInfo:
    """Return `info`, or for another user's private run only the columns of `caravel runs`."""
    if may_read(principal, info.user, info.is_shared):
        return redact_code(principal, info.get_code_owner(), info)
    # The public fields are listed, so that a new field is private.
    return RunInfo(
        id=info.id,
        name=info.name,
        user=info.user,
        priority=info.priority,
        status=info.status,
        task_count=info.task_count,
        committed_count=info.committed_count,
        submitted_at=info.submitted_at,
        finished_at=info.finished_at,
        failure=None,
        functions=[],
        pool=info.pool,
        is_cancelled=info.is_cancelled,
        is_redacted=True,
    )


def redact_worker(principal: Principal, info: WorkerInfo) -> WorkerInfo:
    """The text of a worker's last failure has an exception class of any user's run."""
    if principal.role != "user" or info.local_failure_text is None:
        return info
    return replace(info, local_failure_text="an error that only admins see")


def may_read_code(principal: Principal, owner: str) -> bool:
    """Sharing a run does not share its code, variables and arguments."""
    return may_read(principal, owner, is_shared=False)


def redact_code(principal: Principal, owner: str, reply: ReplyT) -> ReplyT:
    """Remove for other users the pickles that can hold the owner's credentials.

    A class definition has its attributes and its methods' globals. An HTTP error has its request.
    Encoded arguments have the code and the state of callables, such as those of a Dask graph.
    An output that holds a function has the globals of that function.
    """
    if may_read_code(principal, owner):
        return reply
    if isinstance(reply, FailurePage):
        failures = list(map(_remove_exception, reply.failures))
        return replace(reply, failures=failures, calls={})
    if isinstance(reply, RunInfo):
        return replace(reply, failure=reply.failure and _remove_exception(reply.failure))
    metadata = reply.metadata and encode_metadata(remove_code(decode_metadata(reply.metadata)))
    outputs = [
        replace(item, inline_data=None, is_stored=False) if item.has_globals else item
        for item in reply.outputs
    ]
    info = redact_code(principal, owner, reply.info)
    return replace(reply, info=info, outputs=outputs, metadata=metadata)


def _remove_exception(item: RunFailure) -> RunFailure:
    return replace(item, failure=replace(item.failure, pickled_exception=None))


def may_read(principal: Principal, owner: str, is_shared: bool) -> bool:
    return is_shared or principal.name == owner or principal.role != "user"
