"""The output of a task with `allow_failure` whose last attempt has failed."""

import dataclasses
import pickle

_PICKLE_FORMAT = b"\x02"  # See `serialization.values`, which a worker does not import.
_PICKLE_PROTOCOL = 5


@dataclasses.dataclass(frozen=True, slots=True)
class TaskFailure:
    """What the successors of a failed task with `allow_failure=True` receive as its output."""

    task_name: str
    error_type: str  # The name of the exception's class, or of the fault.
    message: str

    def __reduce__(self) -> tuple[type["TaskFailure"], tuple[str, str, str]]:
        return TaskFailure, (self.task_name, self.error_type, self.message)


def encode_failure_value(value: TaskFailure, max_size: int) -> bytes:
    """Return the stored form. To fit `max_size`, cut `message` first and `error_type` last."""
    for name in ("message", "task_name", "error_type"):
        if (excess_size := len(_encode_value(value)) - max_size) > 0:
            text = getattr(value, name).encode()[:-excess_size].decode(errors="ignore")
            value = dataclasses.replace(value, **{name: text})
    return _encode_value(value)


def _encode_value(value: TaskFailure) -> bytes:
    return _PICKLE_FORMAT + pickle.dumps(value, _PICKLE_PROTOCOL)
