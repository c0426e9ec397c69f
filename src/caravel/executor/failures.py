"""Describes any exception of user code, even one that cannot be printed or pickled."""

import errno
import traceback

from caravel.protocol.errors import SerializationError, SharedGeneratorError
from caravel.protocol.limits import MAX_ERROR_SIZE
from caravel.protocol.tasks import AttemptFailure, FailureKind
from caravel.serialization.context.user_code import TASK_CALLER_NAMES
from caravel.serialization.modules.locations import USER_KINDS, get_module_kind, get_namespace
from caravel.serialization.pickling.exceptions import make_portable
from caravel.serialization.task_state.live_state import active
from caravel.serialization.values import serialize_value

_MAX_TYPE_NAME_SIZE = 256
_MAX_MESSAGE_SIZE = MAX_ERROR_SIZE // 8
_MAX_TRACEBACK_SIZE = MAX_ERROR_SIZE * 3 // 8
_MAX_PICKLE_SIZE = MAX_ERROR_SIZE // 4
# A disk or a mount of this machine has failed.
_MACHINE_ERROR_NUMBERS = (errno.EIO, errno.ENODEV, errno.ENOTCONN, errno.ESTALE)


def select_failure_kind(error: BaseException, message_prefix: str) -> FailureKind:
    """`message_prefix` names the step that raised `error`. It is empty for the function."""
    if isinstance(error, OSError) and error.errno in _MACHINE_ERROR_NUMBERS:
        return "worker_fault"
    if isinstance(error, ImportError) and message_prefix.startswith("cannot load"):
        return "declined"
    is_refusal = isinstance(error, SerializationError | SharedGeneratorError)
    is_from_function = not message_prefix and not is_refusal
    is_retryable = is_from_function or isinstance(error, OSError | MemoryError)
    return "exception" if is_retryable else "serialization"


def build_failure(kind: FailureKind, error: BaseException, message_prefix: str) -> AttemptFailure:
    try:
        message = message_prefix + str(error)
    except BaseException:
        message = message_prefix + "<str() of the exception failed>"
    if isinstance(error, ModuleNotFoundError) and error.name:
        package_name = error.name.partition(".")[0]
        message += (
            f"; install the package that provides {package_name!r} on every worker, or name it "
            "in submit(requirements=[...])"
        )
    message += _describe_unsent_global(error)
    frames = error.__traceback__
    while frames is not None and frames.tb_frame.f_globals.get("__name__") in TASK_CALLER_NAMES:
        frames = frames.tb_next
    try:
        lines = traceback.format_exception(type(error), error, frames)
    except BaseException:
        lines = traceback.format_tb(frames)
    return AttemptFailure(
        kind,
        _truncate_text(type(error).__name__, _MAX_TYPE_NAME_SIZE),
        _truncate_text(message, _MAX_MESSAGE_SIZE),
        _truncate_text("".join(lines), _MAX_TRACEBACK_SIZE),
        pickled_exception=_pickle_exception(error),
        is_of_function_load=message_prefix.startswith("cannot load the function"),
    )


def _describe_unsent_global(error: BaseException) -> str:
    """Return the remedy if the user's module lacks a name that `bind` never looked up."""
    if isinstance(error, AttributeError):
        module_name = get_namespace(error.obj).get("__name__")
        if get_module_kind(module_name) not in USER_KINDS:
            return ""
    elif not isinstance(error, NameError):
        return ""
    if active.state is None:
        return ""
    if any(name == error.name for _, name, _ in active.state.assignments):
        return ""
    return (
        "; if the client has that global and only a library reads it, "
        "mention it in the task's code, so that bind sends it"
    )


def set_arguments_text(failure: AttemptFailure, text: str) -> None:
    failure.arguments_text = _truncate_text(text, _MAX_MESSAGE_SIZE)


def _pickle_exception(error: BaseException) -> bytes | None:
    try:
        portable_error = make_portable(error, lambda part: _pickle_value(part) is not None)
    except BaseException:
        return None
    return _pickle_value(portable_error)


def _pickle_value(value: object) -> bytes | None:
    try:
        data = b"".join(serialize_value(value))
    except BaseException:
        return None
    return data if len(data) <= _MAX_PICKLE_SIZE else None


def _truncate_text(text: str, max_size: int) -> str:
    """Keep both ends of `text`, and escape the lone surrogates that no message can carry."""
    data = text.encode(errors="backslashreplace")
    if len(data) > max_size:
        data = data[: max_size // 2] + b" [...] " + data[-max_size // 2 :]
    return data.decode(errors="ignore")
