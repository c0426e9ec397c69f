"""Turning a final run into Python values or an exception. Unpickles, so runs off the event loop."""

import contextlib
import dataclasses
import inspect
import linecache
import re
from typing import Any

from caravel.client.formatting import escape_control_characters
from caravel.graph.metadata import (
    build_partial_result,
    build_result,
    get_task_keys,
    import_run_classes,
    list_leaves,
)
from caravel.protocol.client_messages import RunFailure, RunResult
from caravel.protocol.errors import RunFailedError, SerializationError
from caravel.protocol.identifiers import RunId
from caravel.protocol.tasks import OutputReference
from caravel.serialization.values import deserialize_value

_FRAME_WITHOUT_SOURCE = re.compile(r'^  File "(.+)", line (\d{1,9}), in .+\n(?!    )', re.MULTILINE)


@dataclasses.dataclass(frozen=True, slots=True)
class DownloadedResult:
    result: RunResult
    serialized_outputs: dict[int, bytes | memoryview]  # By task index.

    def build_value(self) -> Any:
        """Return the outputs in the submitted shape, or raise `RunFailedError`."""
        self._require_success()
        return build_result(self.result.metadata, list(self._deserialize_outputs().values()))

    def build_partial_value(self, default: object) -> Any:
        return build_partial_result(self.result.metadata, self._deserialize_outputs(), default)

    def list_outputs(self) -> list[OutputReference]:
        """Return the outputs in the submitted order, or raise `RunFailedError`."""
        self._require_success()
        return list_leaves(build_result(self.result.metadata, self.result.outputs))

    def _require_success(self) -> None:
        if (failure := self.result.info.failure) is not None:
            raise build_run_failed_error(self.result.info.id, failure, self.result.metadata)

    def _deserialize_outputs(self) -> dict[int, Any]:
        try:
            import_run_classes(self.result.metadata)
            return {
                output.task_index: deserialize_value(self.serialized_outputs[output.task_index])
                for output in self.result.outputs
            }
        except Exception as error:
            raise SerializationError(
                f"cannot deserialize the outputs of run {self.result.info.id}: {error!r}; they "
                "are still stored, so read them in a process that can import their classes"
            ) from error


def build_run_failed_error(run_id: RunId, failure: RunFailure, metadata: bytes) -> RunFailedError:
    task_key = None
    task_keys = get_task_keys(metadata) or []  # The tasks of a returned graph have none.
    if failure.task_index is not None and failure.task_index < len(task_keys):
        task_key = task_keys[failure.task_index]
    error = RunFailedError(describe_failure(run_id, failure, task_key), run_id, failure.task_name)
    if failure.failure.pickled_exception is not None:
        # The message is complete without the cause, whose class may be missing in this process.
        with contextlib.suppress(Exception):
            import_run_classes(metadata)
            error.__cause__ = deserialize_value(failure.failure.pickled_exception)
    return error


def combine_errors(error: RunFailedError, cause: BaseException | None) -> RunFailedError:
    """Return a copy of `error` with the type and attributes of `cause`, as Dask's users expect."""
    if not isinstance(cause, Exception):
        return error
    methods = {
        "__init__": BaseException.__init__,
        "__str__": BaseException.__str__,
        "__reduce__": lambda _: (combine_errors, (error, cause)),
    }
    try:
        error_type = type(type(cause).__name__, (RunFailedError, type(cause)), methods)
        combined_error: RunFailedError = error_type(str(error))
    except Exception:  # Some exception classes cannot be subclassed, or combined with another.
        return error
    # Slots, such as `OSError.errno`, may be unset or read-only.
    for name, _ in inspect.getmembers_static(type(cause), inspect.ismemberdescriptor):
        with contextlib.suppress(AttributeError):
            setattr(combined_error, name, getattr(cause, name))
    vars(combined_error).update(vars(cause) | vars(error))
    return combined_error


def describe_failure(run_id: RunId, run_failure: RunFailure, task_key: str | None = None) -> str:
    failure = run_failure.failure
    if run_failure.task_index is None:
        return escape_control_characters(f"run {run_id} failed ({failure.kind}): {failure.message}")
    key_text = "" if task_key is None else f"key={task_key}, "
    lines = [
        f"run {run_id} failed in task {run_failure.task_name} ({key_text}"
        f"task_index={run_failure.task_index}, attempts={run_failure.attempt_count}): "
        f"{failure.type_name}: {failure.message}"
    ]
    if failure.arguments_text:
        lines.append(f"Arguments: {failure.arguments_text}")
    if failure.traceback_text:
        lines += ["Remote traceback:", _add_source_lines(failure.traceback_text).rstrip()]
    return escape_control_characters("\n".join(lines))


def _add_source_lines(traceback_text: str) -> str:
    """Add the lines of notebook cells, which exist only in this process's `linecache`."""

    def add_line(match: re.Match[str]) -> str:
        line = match[1] in linecache.cache and linecache.getline(match[1], int(match[2])).strip()
        return f"{match[0]}    {line}\n" if line else match[0]

    return _FRAME_WITHOUT_SOURCE.sub(add_line, traceback_text)
