"""The blocking handle of a saved run."""

from collections.abc import Coroutine, Iterator
from typing import TYPE_CHECKING, Any, Generic, Protocol, TypeVar, cast

from caravel.client.async_run import AsyncRun
from caravel.client.deadline import Deadline
from caravel.client.log_stream import LogStream
from caravel.client.options import SUBMIT_TIMEOUT_S
from caravel.client.progress import open_progress_display, render_run_html
from caravel.client.router import REQUEST_TIMEOUT_S
from caravel.protocol.client_messages import (
    RunFailure,
    RunInfo,
    RunningTask,
    RunStatus,
    TaskInfo,
    TaskLog,
)
from caravel.protocol.errors import CaravelError

if TYPE_CHECKING:
    from caravel.client.output_nodes import OutputNodes
    from caravel.client.output_stream import OutputPath
    from caravel.client.reuse_summary import FunctionReuse
    from caravel.client.run_analysis import RunAnalysis
    from caravel.client.time_report import TimeReport
    from caravel.graph.nodes import Node

T = TypeVar("T")
T_co = TypeVar("T_co", covariant=True)

NOTEBOOK_REPR_TIMEOUT_S = 2.0


class CoroutineRunner(Protocol):
    def __call__(self, coroutine: Coroutine[Any, Any, T]) -> T: ...


class Run(Generic[T_co]):
    """A run that is saved on the cluster. It continues when this process exits."""

    def __init__(self, async_run: AsyncRun, run_coroutine: CoroutineRunner) -> None:
        self.id = async_run.id
        # Whether `submit` or `retry` returned the earlier run of its `idempotency_key`.
        self.is_repeat = async_run.is_repeat
        self._async_run = async_run
        self._run_coroutine = run_coroutine
        self._output_nodes: OutputNodes | None = None

    def __repr__(self) -> str:
        return f"Run(id={self.id!r})"

    def _repr_html_(self) -> str | None:
        try:
            return render_run_html(self.get_info(NOTEBOOK_REPR_TIMEOUT_S))
        except CaravelError:
            return None  # The notebook then shows `repr`.

    def get_status(self) -> RunStatus:
        """Return the current status, which only moves forward."""
        return self.get_info().status

    def get_info(self, timeout: float | None = REQUEST_TIMEOUT_S) -> RunInfo:
        """Return the status, the progress per function, and why the run failed or is stalled."""
        return self._run_coroutine(self._async_run.get_info(timeout))

    def wait(self, timeout: float | None = None, progress: bool = False) -> RunStatus:
        """Return the final status, or raise `RunTimeoutError` after `timeout` seconds."""
        with open_progress_display(progress) as on_progress:
            watch = self._async_run.watch_until_final(Deadline(timeout), on_progress)
            return self._run_coroutine(watch).info.status

    def result(self, timeout: float | None = None, progress: bool = False) -> T_co:
        """Wait, then return the outputs in the submitted shape or raise `RunFailedError`."""
        with open_progress_display(progress) as on_progress:
            download = self._run_coroutine(
                self._async_run.download_result(Deadline(timeout), on_progress)
            )
        return cast(T_co, download.build_value())

    def get_partial_result(self, timeout: float | None = None, default: object = None) -> Any:
        """Like `result`, but a failed run gives `default` for each output that it lacks."""
        download = self._run_coroutine(
            self._async_run.download_result(Deadline(timeout), is_partial=True)
        )
        return download.build_partial_value(default)

    def iter_completed(self, timeout: float | None = None) -> "Iterator[tuple[OutputPath, Any]]":
        """Yield `(path, value)` for each output as it commits.

        `path` is the tuple of keys and indices that leads to the output in the result. A failed run
        raises `RunFailedError` after its last output. `timeout` limits the whole iteration.
        """
        from caravel.client.output_stream import OutputStream

        stream = OutputStream(self._async_run, Deadline(timeout))
        while not stream.is_finished:
            batch = self._run_coroutine(stream.download_batch())
            yield from stream.load_batch(batch)
        batch.require_success()

    def get_output(self, *path: Any) -> "Node[Any]":
        """Return a node for this completed run's result, or for its item at `path`.

        The data stays on the cluster. A submitted run keeps it, also if this run is then deleted.
        """
        if self._output_nodes is None:
            self._output_nodes = self._run_coroutine(self._async_run.read_output_nodes())
        return self._output_nodes.get_node(path)

    def replay_task(self, index: int, timeout: float | None = None) -> Any:
        """Call the task `index` in this thread, with the run's code, arguments and inputs.

        Inputs that are not durable are recomputed here. `timeout` limits the downloads.
        """
        return self._run_coroutine(self._async_run.prepare_replay(index, timeout)).call_task()

    def list_failures(self, limit: int | None = None) -> list[RunFailure]:
        """Return each failed task so far, with the literal arguments of its ancestors."""
        return self._run_coroutine(self._async_run.list_failures(limit))

    def list_tasks(self) -> list[TaskInfo]:
        """Return the worker, attempts, times, digest and log indices of each task."""
        return self._run_coroutine(self._async_run.list_tasks())

    def explain_reuse(self) -> "list[FunctionReuse]":
        """Return for each function how many tasks `reuse` took, and why the others execute."""
        return self._run_coroutine(self._async_run.explain_reuse())

    def explain_time(self) -> "TimeReport":
        """Return how the run's time so far divides, and the least that it could be. Print it."""
        return self._run_coroutine(self._async_run.explain_time())

    def analyze_tasks(self) -> "RunAnalysis":
        """Return that report with the tasks and the critical path that it is computed from."""
        return self._run_coroutine(self._async_run.analyze_tasks())

    def list_running_tasks(self, timeout: float | None = REQUEST_TIMEOUT_S) -> list[RunningTask]:
        """Return the executing tasks with their workers and times so far, longest first."""
        return self._run_coroutine(self._async_run.list_running_tasks(timeout))

    def get_logs(self) -> list[TaskLog]:
        """Return what the tasks wrote to standard output and standard error."""
        return self._run_coroutine(self._async_run.get_logs())

    def iter_logs(self) -> Iterator[TaskLog]:
        """Yield what the tasks write, also while they run, until the run is final."""
        stream = LogStream()
        while not stream.is_finished:
            yield from self._run_coroutine(self._async_run.read_new_logs(stream))

    def cancel(self) -> None:
        """Fail the run and stop its tasks. A final run keeps its status."""
        self._run_coroutine(self._async_run.cancel())

    def retry(
        self, timeout: float | None = SUBMIT_TIMEOUT_S, *, idempotency_key: str | None = None
    ) -> "Run[T_co]":
        """Return a new run of the same graph that reuses this failed run's durable outputs.

        A repeated `idempotency_key` returns the earlier retry.
        """
        retry = self._async_run.retry(timeout, idempotency_key=idempotency_key)
        return Run(self._run_coroutine(retry), self._run_coroutine)

    def delete(self) -> None:
        """Delete a final run and its outputs."""
        self._run_coroutine(self._async_run.delete())
