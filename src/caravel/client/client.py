"""The blocking, thread-safe client."""

import weakref
from collections.abc import Coroutine, Mapping
from pathlib import Path
from typing import Any, Self, TypeVar, Unpack, overload

from caravel.client.async_client import DEFAULT_RUN_LIMIT, AsyncClient
from caravel.client.async_run import AsyncRun
from caravel.client.deadline import Deadline
from caravel.client.loop_thread import LoopThread
from caravel.client.options import (
    SUBMIT_TIMEOUT_S,
    RunHandle,
    SubmitKeywords,
    SubmitOptions,
    split_options,
)
from caravel.client.progress import ProgressCallback, open_progress_display
from caravel.client.results import DownloadedResult, combine_errors
from caravel.client.retention import RunRetention
from caravel.client.router import REQUEST_TIMEOUT_S
from caravel.client.run import Run
from caravel.configuration.cluster_file import (
    ClusterConfig,
    load_cluster_config,
    resolve_cluster_file,
)
from caravel.graph.compiler import CompiledGraph, compile_keyed_graph, compile_outputs
from caravel.graph.dask_version import require_supported_dask
from caravel.graph.keyed import convert_keyed_graph
from caravel.graph.nodes import Node
from caravel.protocol.client_messages import RunInfo, RunStatus
from caravel.protocol.errors import ClusterUnavailableError, RunFailedError
from caravel.protocol.tasks import OutputReference
from caravel.serialization.values import deserialize_value

T = TypeVar("T")


def connect(cluster_file: str | Path | None = None) -> "Client":
    """Return a client of `cluster_file`, else $CARAVEL_CLUSTER, else ./.caravel/cluster.toml."""
    return Client(load_cluster_config(cluster_file), resolve_cluster_file(cluster_file))


class Client:
    """Submits and finds runs. Thread-safe; connects on first use.

    Graphs are compiled and results deserialized in the calling thread, so one caller's large graph
    does not hold up the event loop that all callers share.
    """

    def __init__(self, config: ClusterConfig, cluster_file: Path | None = None) -> None:
        self._async_client = AsyncClient(config, cluster_file)
        self._dask_runs = RunRetention()
        self._loop_thread = LoopThread(on_stop=self._async_client.close)
        # Other exit handlers can still use the client, because its loop stops after them.
        weakref.finalize(self, self._loop_thread.request_stop).atexit = False

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def close(self) -> None:
        """Close the connections. Submitted runs continue."""
        self._loop_thread.stop()

    @overload
    def submit(self, outputs: Node[T], **options: Unpack[SubmitKeywords]) -> Run[T]: ...

    @overload
    def submit(self, outputs: object, **options: Unpack[SubmitKeywords]) -> Run[Any]: ...

    def submit(
        self,
        outputs: object,
        *,
        name: str | None = None,
        priority: int = 0,
        idempotency_key: str | None = None,
        timeout: float | None = SUBMIT_TIMEOUT_S,
        environment_variables: Mapping[str, str] | None = None,
        finish_branches: bool = False,
        user: str | None = None,
        pool: str | None = None,
        shared: bool = False,
        reuse: RunHandle | str | None = None,
    ) -> Run[Any]:
        """Save a run that computes `outputs`: a node, or a list, tuple or dict of nodes.

        A repeated `idempotency_key` returns the user's earlier run, or raises `IdempotencyKeyError`
        if the graph differs. `timeout` limits the time to save the run, not to compute it. With
        `finish_branches`, a failed task stops only the tasks that depend on it;
        `Run.get_partial_result` reads the other outputs. Only an admin may set `user`. The run
        executes only on the workers of `pool`. With `shared`, every user may read it. A task that
        equals one of the run `reuse` takes its durable output, and does not execute.
        """
        options = SubmitOptions(
            name,
            priority,
            idempotency_key,
            timeout,
            finish_branches,
            user,
            pool=pool,
            shared=shared,
            reuse=reuse,
        )
        graph = compile_outputs(outputs, environment_variables)
        options.bind_key(lambda: outputs)
        return self._submit_compiled(graph, options)

    def submit_graph(self, graph: Mapping[Any, Any], keys: Any, **options: Any) -> Run[Any]:
        """Save a run that computes `keys` of `graph`, which is `{key: (function, *args)}`.

        `options`: those of `submit`, and `retries`, `checkpoint` and `task_timeout` for all tasks.
        """
        run_options, compile_options = split_options(options)
        compiled_graph = compile_keyed_graph(graph, keys, **compile_options)
        run_options.bind_key(lambda: convert_keyed_graph(graph, keys, {}))
        return self._submit_compiled(compiled_graph, run_options)

    def get(self, dsk: Any, keys: Any, *, progress: bool = False, **options: Any) -> Any:
        """A Dask scheduler: `array.compute(scheduler=client.get)`. `options` as `submit_graph`.

        Of its completed runs without a `name` or `idempotency_key`, it keeps the newest 64 MiB.
        """
        require_supported_dask()
        # Imported here because Dask is optional.
        from caravel.graph.dask_adapter import compile_dask_graph, convert_dask_graph

        run_options, compile_options = split_options(options)
        graph = compile_dask_graph(dsk, keys, **compile_options)
        run_options.bind_key(lambda: convert_dask_graph(dsk, keys))
        client_steps = graph.client_steps
        data_size = len(graph.plan.arguments) + sum(map(len, graph.stored_blobs.values()))
        try:
            with open_progress_display(progress) as on_progress:
                computation = self._compute_graph(
                    graph, run_options, on_progress, client_steps is None
                )
                del graph
                run, download = self._run_coroutine(computation)
            if client_steps is None:
                result = download.build_value()
            else:
                outputs = download.list_outputs()
                result = client_steps.compute_outputs(
                    keys, lambda index: self._load_output(run, outputs[index])
                )
        except RunFailedError as error:
            raise combine_errors(error, error.__cause__) from error.__cause__
        if run_options.name is None and run_options.idempotency_key is None:
            data_size += sum(output.size for output in download.result.outputs)
            self._run_coroutine(self._dask_runs.add_run(run, data_size))
        return result

    def get_run(self, run_id: str, timeout: float | None = REQUEST_TIMEOUT_S) -> Run[Any]:
        """Return the run with `run_id`, or raise `RunNotFoundError`."""
        return Run(
            self._run_coroutine(self._async_client.get_run(run_id, timeout)), self._run_coroutine
        )

    def list_runs(
        self,
        limit: int | None = DEFAULT_RUN_LIMIT,
        *,
        user: str | None = None,
        status: RunStatus | str | None = None,
        name_prefix: str | None = None,
        submitted_before: float | None = None,
        allow_partial: bool = False,
        timeout: float | None = REQUEST_TIMEOUT_S,
    ) -> list[RunInfo]:
        """Return the newest `limit` matching runs, or all. `submitted_before` is a Unix time.

        An unavailable shard raises `ClusterUnavailableError`, or is skipped with `allow_partial`.
        """
        return self._run_coroutine(
            self._async_client.list_runs(
                limit,
                user=user,
                status=status,
                name_prefix=name_prefix,
                submitted_before=submitted_before,
                allow_partial=allow_partial,
                timeout=timeout,
            )
        )

    async def _compute_graph(
        self,
        graph: CompiledGraph,
        options: SubmitOptions,
        on_progress: ProgressCallback | None,
        downloads_outputs: bool,
    ) -> tuple[AsyncRun, DownloadedResult]:
        """Submit and wait in one coroutine, so that no interrupt falls between the two."""
        run_id = None
        try:
            run = await self._async_client.submit_compiled(graph, options)
            run_id = run.id
            del graph  # Frees the serialized literals during the wait.
            download = await _wait_for_result(run, on_progress, downloads_outputs)
            failure = download.result.info.failure
            if failure and failure.failure.kind == "digest_mismatch":
                # The caller has no run to retry. The retry checkpoints the function.
                run = await run.retry(idempotency_key=options.idempotency_key and run.id)
                run_id = run.id
                download = await _wait_for_result(run, on_progress, downloads_outputs)
            return run, download
        except BaseException as error:
            if isinstance(error, ClusterUnavailableError):
                run_id = run_id or error.run_id
            if run_id is not None and options.idempotency_key is None:
                await self._async_client.router.abandoned_runs.cancel_run(run_id)
            raise

    def _load_output(self, run: AsyncRun, output: OutputReference) -> Any:
        serialized_outputs = self._run_coroutine(run.read_outputs([output], Deadline(None)))
        return deserialize_value(serialized_outputs[output.task_index])

    def _submit_compiled(self, graph: CompiledGraph, options: SubmitOptions) -> Run[Any]:
        async_run = self._run_coroutine(self._async_client.submit_compiled(graph, options))
        return Run(async_run, self._run_coroutine)

    def _run_coroutine(self, coroutine: Coroutine[Any, Any, T]) -> T:
        # Each `Run` holds this bound method, which keeps the client from being finalized.
        return self._loop_thread.run_coroutine(coroutine)


async def _wait_for_result(
    run: AsyncRun, on_progress: ProgressCallback | None, downloads_outputs: bool
) -> DownloadedResult:
    if downloads_outputs:
        return await run.download_result(Deadline(None), on_progress)
    result = await run.watch_until_final(Deadline(None), on_progress, include_outputs=True)
    return await run.download_outputs(result, [], Deadline(None))
