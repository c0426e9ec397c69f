"""Turning a final run into Python values or an exception. Unpickles, so runs off the event loop."""

import contextlib
import linecache
import re
import warnings
from collections.abc import Iterator, Sequence
from typing import Any

import msgspec

from caravel.client.formatting import escape_control_characters
from caravel.client.trust import UntrustedValueError, ValueLoader
from caravel.graph.metadata import (
    build_partial_result,
    build_result,
    create_run_scope,
    get_task_keys,
)
from caravel.protocol.client_messages import (
    CallPage,
    FailurePage,
    RunFailure,
    RunInfo,
    RunResult,
    TaskCall,
)
from caravel.protocol.errors import RunFailedError, SerializationError
from caravel.protocol.identifiers import RunId
from caravel.protocol.run_data_limits import MAX_REPORTED_CALL_COUNT
from caravel.protocol.task_warnings import get_warning_class_name, parse_warnings
from caravel.serialization.arguments.previews import preview_arguments
from caravel.serialization.pickling.reducers import get_global_name

_FRAME_WITHOUT_SOURCE = re.compile(r'^  File "(.+)", line (\d{1,9}), in .+\n(?!    )', re.MULTILINE)
_warning_registry: dict[Any, Any] = {}  # With it, the default filter shows each warning once.


class DownloadedResult(msgspec.Struct, frozen=True):
    result: RunResult
    serialized_outputs: dict[int, bytes | memoryview]  # By task index.
    failures: list[RunFailure]  # The first few.
    loader: ValueLoader

    def build_value(self) -> Any:
        """Return the outputs in the submitted shape, or raise `RunFailedError`."""
        self.require_success()
        return self.load_value()

    def load_value(self) -> Any:
        metadata = self.loader.restrict_metadata(self.result.metadata)
        values = list(self._deserialize_outputs(metadata).values())
        return build_result(metadata, values, self.loader.load_value)

    def build_partial_value(self, default: object) -> Any:
        metadata = self.loader.restrict_metadata(self.result.metadata)
        values = self._deserialize_outputs(metadata)
        return build_partial_result(metadata, values, default, self.loader.load_value)

    def require_success(self) -> None:
        """Issue the warnings of the run's Dask tasks, and raise if the run failed."""
        for item in parse_warnings(self.result.warning_lines):
            category = _find_warning_class(item.categories)
            message, file_name = map(escape_control_characters, (item.message, item.file_name))
            warnings.warn_explicit(
                message, category, file_name, item.line_number, registry=_warning_registry
            )
        if self.failures:
            raise build_run_failed_error(self.result, self.failures, self.loader)
        if self.result.info.failed_count:
            warnings.warn(describe_allowed_failures(self.result.info), RuntimeWarning, stacklevel=4)

    def _deserialize_outputs(self, metadata: bytes) -> dict[int, Any]:
        load_value = self.loader.load_value
        with explain_deserialization_error(self.result.info.id), create_run_scope(metadata):
            return {
                output.task_index: load_value(self.serialized_outputs[output.task_index])
                for output in self.result.outputs
            }


def _find_warning_class(names: Sequence[str]) -> type[Warning]:
    """Return the most derived class that exists here. A task's log must not cause an import."""
    cls = Warning
    for name in reversed(names):
        matches = [item for item in cls.__subclasses__() if get_warning_class_name(item) == name]
        # A redefinition or an unpickling leaves other classes of that name.
        cls = max(matches, key=lambda item: get_global_name(item) is not None, default=cls)
    return cls


@contextlib.contextmanager
def explain_deserialization_error(run_id: RunId) -> Iterator[None]:
    try:
        yield
    except UntrustedValueError:
        raise
    except Exception as error:
        raise SerializationError(
            f"cannot deserialize the outputs of run {run_id}: {error!r}; they "
            "are still stored, so read them in a process that can import their classes"
        ) from error


def preview_calls(page: FailurePage | CallPage) -> dict[int, TaskCall]:
    """Return by task index the calls that have literal arguments."""
    return {
        task_index: TaskCall(task_index, name, text)
        for task_index, (name, arguments) in page.calls.items()
        if (text := preview_arguments(arguments))
    }


def add_upstream_calls(page: FailurePage) -> list[RunFailure]:
    """Return the failures of `page`, with the literals of their nearest and furthest ancestors."""
    calls = preview_calls(page)
    for failure, task_indices in zip(page.failures, page.traced_indices, strict=True):
        failure.upstream_calls = [calls[index] for index in task_indices[1:] if index in calls]
        del failure.upstream_calls[MAX_REPORTED_CALL_COUNT // 2 : -MAX_REPORTED_CALL_COUNT // 2]
        # An executor that crashed or timed out has not described its arguments.
        if not failure.failure.arguments_text and failure.task_index in calls:
            failure.failure.arguments_text = calls[task_indices[0]].arguments_text
    return page.failures


def build_run_failed_error(
    result: RunResult, failures: Sequence[RunFailure], loader: ValueLoader
) -> RunFailedError:
    failure, metadata = failures[0], loader.restrict_metadata(result.metadata)
    task_key = None
    task_keys = get_task_keys(metadata) or []  # The tasks of a returned graph have none.
    if failure.task_index is not None and failure.task_index < len(task_keys):
        task_key = task_keys[failure.task_index]
    message = describe_failures(result.info, failures, task_key)
    error = RunFailedError(message, result.info.id, failure.task_name)
    if failure.failure.pickled_exception is not None:
        # The message is complete without the cause, whose class may be missing in this process.
        with contextlib.suppress(Exception), create_run_scope(metadata):
            try:
                error.__cause__ = loader.load_value(failure.failure.pickled_exception)
            except UntrustedValueError as refusal:
                error.add_note(f"This error has no __cause__: {refusal}")
    return error


def describe_allowed_failures(info: RunInfo) -> str:
    return (
        f"run {info.id} completed, but {info.failed_count} of its {info.task_count} tasks failed "
        f"with allow_failure=True; `caravel failures {info.id}` lists them, and `caravel retry "
        f"{info.id}` repeats them"
    )


def describe_failures(
    info: RunInfo, failures: Sequence[RunFailure], task_key: str | None = None
) -> str:
    """Describe the first of `failures` in full, and each other one without its traceback."""
    lines = []
    for item in failures[1:]:
        failure = item.failure
        lines.append(
            f"{'Allowed to fail' if item.is_allowed else 'Also failed'}: "
            f"{item.task_name}({failure.arguments_text}) "
            f"(task_index={item.task_index}): {failure.type_name}: {failure.message:.200}"
        )
        lines += _describe_upstream_calls(item)
    if info.failed_count > 1:
        lines.append(
            f"{info.failed_count} tasks failed; Run.list_failures() and `caravel failures "
            f"{info.id}` show each with its traceback"
        )
    first_text = describe_failure(info.id, failures[0], task_key)
    return "\n".join([first_text, *map(escape_control_characters, lines)])


def describe_failure(run_id: RunId, run_failure: RunFailure, task_key: str | None = None) -> str:
    failure = run_failure.failure
    if run_failure.task_index is None:
        return escape_control_characters(f"run {run_id} failed ({failure.kind}): {failure.message}")
    key_text = "" if task_key is None else f"key={task_key}, "
    verb = "allowed a failure" if run_failure.is_allowed else "failed"
    lines = [
        f"run {run_id} {verb} in task {run_failure.task_name} ({key_text}"
        f"task_index={run_failure.task_index}, attempts={run_failure.attempt_count}): "
        f"{failure.type_name}: {failure.message}"
    ]
    if failure.arguments_text:
        lines.append(f"Arguments: {failure.arguments_text}")
    lines += _describe_upstream_calls(run_failure)
    if failure.traceback_text:
        lines += ["Remote traceback:", _add_source_lines(failure.traceback_text).rstrip()]
    return escape_control_characters("\n".join(lines))


def _describe_upstream_calls(failure: RunFailure) -> list[str]:
    return [
        f"  Upstream: {call.task_name}({call.arguments_text}) (task_index={call.task_index})"
        for call in failure.upstream_calls
    ]


def _add_source_lines(traceback_text: str) -> str:
    """Add the lines of notebook cells, which exist only in this process's `linecache`."""

    def add_line(match: re.Match[str]) -> str:
        line = match[1] in linecache.cache and linecache.getline(match[1], int(match[2])).strip()
        return f"{match[0]}    {line}\n" if line else match[0]

    return _FRAME_WITHOUT_SOURCE.sub(add_line, traceback_text)
