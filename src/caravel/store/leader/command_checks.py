"""Checks a command before it is logged. Every replica must be able to decode and apply it."""

import msgspec

from caravel.protocol import limits
from caravel.protocol.errors import InvalidArgumentError, SerializationError
from caravel.protocol.identifiers import DIGEST_SIZE
from caravel.protocol.output_forms import (
    MAX_REMAINDER_SIZE,
    MAX_TYPE_NAME_LENGTH,
    OUTPUT_FORMAT_VERSION,
    Remainder,
)
from caravel.protocol.ranges import MAX_OUTPUT_SIZE
from caravel.protocol.tasks import AttemptFailure
from caravel.protocol.worker_messages import CommitTask, FailAttempt
from caravel.store.commands import ClientOperation

MAX_OPERATION_SIZE = limits.MAX_RAFT_PAYLOAD_SIZE - limits.KIB

_decode_operation = msgspec.msgpack.Decoder(ClientOperation).decode


def check_operation(operation: ClientOperation, max_size: int | None = MAX_OPERATION_SIZE) -> bytes:
    """Return the encoded `operation`.

    The leader applies its own objects, so an invalid field would end only the followers.
    """
    name = type(operation).__name__
    try:
        data = msgspec.msgpack.encode(operation)
        _decode_operation(data)
    except (msgspec.MsgspecError, OverflowError, TypeError, ValueError) as error:
        raise InvalidArgumentError(f"the request {name} has an invalid field: {error}") from None
    if max_size is not None and len(data) > max_size:
        raise InvalidArgumentError(f"the request {name} has size={len(data)}, over {max_size=}")
    return data


def check_commit(command: CommitTask) -> CommitTask | FailAttempt:
    """Return `command`, or a failure of its task if the executor has reported an invalid output."""
    output = command.output
    if (
        len(output.digest) == DIGEST_SIZE
        and 0 <= output.size <= MAX_OUTPUT_SIZE
        and len(output.inline_data or b"") <= limits.MAX_INLINE_DURABLE_OUTPUT_SIZE
        and (output.remainder is None or _is_valid_remainder(output.remainder))
        and len(output.value_digest) <= DIGEST_SIZE
        and len(output.unverified_name) <= MAX_TYPE_NAME_LENGTH
        and 0 <= output.format_version <= OUTPUT_FORMAT_VERSION
    ):
        return command
    message = (
        f"the executor reported an invalid output, with digest_size={len(output.digest)} and "
        f"size={output.size} of at most {MAX_OUTPUT_SIZE}"
    )
    failure = AttemptFailure("serialization", SerializationError.__name__, message)
    task_index, epoch = command.task_index, command.epoch or 0
    return FailAttempt(
        command.worker_id, command.request_id, command.run_id, task_index, epoch, failure
    )


def _is_valid_remainder(remainder: Remainder) -> bool:
    return len(remainder.data) <= MAX_REMAINDER_SIZE and len(remainder.base_digest) <= DIGEST_SIZE


def limit_failure_size(failure: AttemptFailure) -> None:
    """An executor sends less, unless user code has changed it."""
    max_size = limits.MAX_ERROR_SIZE
    failure.type_name, failure.message = failure.type_name[:max_size], failure.message[:max_size]
    failure.traceback_text = failure.traceback_text[:max_size]
    failure.arguments_text = failure.arguments_text[:max_size]
    failure.log_text = failure.log_text[-max_size:]
    if len(failure.pickled_exception or b"") > max_size:
        failure.pickled_exception = None
