"""The blocking, thread-safe client."""

import functools
import weakref
from collections.abc import Callable, Coroutine, Mapping, Sequence
from datetime import datetime
from pathlib import Path
from typing import TYPE_CHECKING, Any, Self, TypeVar, Unpack, overload

from caravel.client.async_client import DEFAULT_RUN_LIMIT, AsyncClient
from caravel.client.loop_thread import LoopThread
from caravel.client.options import (
    SUBMIT_TIMEOUT_S,
    RunHandle,
    SubmitKeywords,
    SubmitOptions,
    split_options,
)
from caravel.client.persisted_runs import PersistedRuns
from caravel.client.pipelines import PipelineRunKeywords, Registration, RegistrationKeywords
from caravel.client.retention import RunRetention
from caravel.client.router import REQUEST_TIMEOUT_S
from caravel.client.run import Run
from caravel.configuration.cluster_file import (
    ClusterConfig,
    load_cluster_config,
    resolve_cluster_file,
)
from caravel.protocol.client_messages import PoolInfo, RunInfo, RunStatus
from caravel.protocol.pipeline_info import PipelineInfo
from caravel.protocol.quotas import QuotaInfo
from caravel.protocol.usage_messages import UserUsage

if TYPE_CHECKING:
    from caravel.graph.compiler import CompiledGraph
    from caravel.graph.nodes import Node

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
        self._persisted_runs = PersistedRuns()
        on_stop = functools.partial(_close_client, self._async_client, self._persisted_runs)
        self._loop_thread = LoopThread(on_stop)
        # Other exit handlers can still use the client, because its loop stops after them.
        weakref.finalize(self, self._loop_thread.request_stop).atexit = False

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def close(self) -> None:
        """Close the connections and release persisted Dask collections. Submitted runs continue."""
        self._loop_thread.stop()

    @overload
    def submit(self, outputs: "Node[T]", **options: Unpack[SubmitKeywords]) -> Run[T]: ...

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
        requirements: Sequence[str] | None = None,
        speculative: bool = False,
    ) -> Run[Any]:
        """Save a run that computes `outputs`: nodes or Dask collections, also in lists and dicts.

        A repeated `idempotency_key` returns the user's earlier run, or raises `IdempotencyKeyError`
        if the graph differs. `timeout` limits the time to save the run, not to compute it. With
        `finish_branches`, a failed task stops only the tasks that depend on it;
        `Run.get_partial_result` reads the other outputs. Only an admin may set `user`. The run
        executes only on the workers of `pool`. With `shared`, every user may read it. A task that
        equals one of the run `reuse` takes its durable output, and does not execute.
        `requirements` are further packages for the tasks, such as `["scipy==1.14.1"]`.
        `speculative` is the default of that option for all tasks but Dask's writes: a stalled
        attempt gets a second one, so files must go through `write_atomically`.
        """
        from caravel.graph.dask_adapter.collections import compile_submission
        from caravel.graph.sent_generators import record_sent_generators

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
            requirements=requirements,
            speculative=speculative,
        )
        with record_sent_generators(reuse is not None) as generators:
            graph, nodes = compile_submission(outputs, environment_variables, generators)
            options.bind_key(lambda: nodes)
            return self._submit_compiled(graph, options)

    def submit_graph(self, graph: Mapping[Any, Any], keys: Any, **options: Any) -> Run[Any]:
        """Save a run that computes `keys` of `graph`, which is `{key: (function, *args)}`.

        `options`: those of `submit`, and `retries`, `checkpoint` and `task_timeout` for all tasks.
        """
        from caravel.graph.compiler import compile_keyed_graph
        from caravel.graph.keyed import convert_keyed_graph
        from caravel.graph.sent_generators import record_sent_generators

        run_options, compile_options = split_options(options)
        with record_sent_generators(run_options.reuse is not None) as sent:
            compiled = compile_keyed_graph(graph, keys, sent_generators=sent, **compile_options)
            run_options.bind_key(lambda: convert_keyed_graph(graph, keys, {}))
            return self._submit_compiled(compiled, run_options)

    def get(self, dsk: Any, keys: Any, *, progress: bool = False, **options: Any) -> Any:
        """A Dask scheduler: `array.compute(scheduler=client.get)`. `options` as `submit_graph`.

        Of its completed runs without a `name` or `idempotency_key`, it keeps the newest 64 MiB.
        """
        return self._compute_dask_graph(None, dsk, keys, progress=progress, **options)

    def persist(self, collections: T, **options: Any) -> T:
        """Compute Dask collections, and return equal ones whose partitions are on the cluster.

        Dask's own `persist` calls this. Without a `name` or `idempotency_key`, the partitions are
        deleted when no collection refers to them, or this client is closed. `options` as `get`.
        """
        from caravel.graph.dask_adapter.collections import persist_collections

        scheduler = functools.partial(self._compute_dask_graph, self._persisted_runs)
        result: T = persist_collections(collections, scheduler=scheduler, **options)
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

    def list_usage(
        self,
        since: datetime | float | None = None,
        until: datetime | float | None = None,
        *,
        by_team: bool = False,
        timeout: float | None = REQUEST_TIMEOUT_S,
    ) -> list[UserUsage]:
        """Return each user's totals over the runs that finished from `since` to `until`.

        The bounds are datetimes or Unix times. An unfinished run counts as if it finished now.
        Deleting a run changes only `stored_size`. An ordinary user gets only their own row.
        With `by_team`, a row has the totals of the current members of `team`, and an empty `user`.
        """
        return self._run_coroutine(
            self._async_client.list_usage(since, until, by_team=by_team, timeout=timeout)
        )

    def set_quota(
        self,
        name: str,
        max_slots: int | None = None,
        pools: Sequence[str] | None = None,
        *,
        timeout: float | None = REQUEST_TIMEOUT_S,
    ) -> None:
        """Replace the quota of the user or the team `name`. Only an admin may.

        `max_slots` bounds the slots of their running tasks, over all shards, and `pools` lists the
        pools that they may use. None is no limit. The quota also applies to unfinished runs.
        """
        self._run_coroutine(self._async_client.set_quota(name, max_slots, pools, timeout=timeout))

    def list_quotas(self, *, timeout: float | None = REQUEST_TIMEOUT_S) -> list[QuotaInfo]:
        """Return the quotas, by name. An ordinary user gets only their own and their team's."""
        return self._run_coroutine(self._async_client.list_quotas(timeout=timeout))

    def list_pools(self, *, timeout: float | None = REQUEST_TIMEOUT_S) -> list[PoolInfo]:
        """Return the pools that have had a worker, and those that unfinished runs name."""
        return self._run_coroutine(self._async_client.list_pools(timeout=timeout))

    def register_pipeline(
        self,
        name: str,
        build_graph: Callable[..., Any],
        *,
        schedule: str | None = None,
        time_zone: str = "UTC",
        **options: Unpack[RegistrationKeywords],
    ) -> PipelineInfo:
        """Save a function that returns a graph, as the next version of the pipeline `name`.

        `schedule` is a cron expression in `time_zone`. A parameter named `scheduled_time` gets the
        run's time as a `datetime`. `options` are those of `submit`, for the pipeline's runs. With
        `shared`, every user may also submit it.
        """
        arguments = name, build_graph, schedule, time_zone, options
        registration = Registration(self._async_client.router, *arguments)
        return self._run_coroutine(registration.save_pipeline())

    def submit_pipeline(
        self,
        pipeline_name: str | None = None,
        /,
        arguments: Mapping[str, Any] | None = None,
        **options: Unpack[PipelineRunKeywords],
    ) -> Run[Any]:
        """Save a run of a pipeline's latest version. `arguments` has JSON values, by parameter.

        `options` are those of `submit`, and replace the registered ones. `name` is the run's.
        """
        submission = self._async_client.submit_pipeline(pipeline_name, arguments, **options)
        return Run(self._run_coroutine(submission), self._run_coroutine)

    def get_pipeline(self, name: str, *, timeout: float | None = REQUEST_TIMEOUT_S) -> PipelineInfo:
        """Return the pipeline `name`, or raise `PipelineNotFoundError`."""
        return self._run_coroutine(self._async_client.get_pipeline(name, timeout=timeout))

    def list_pipelines(self, *, timeout: float | None = REQUEST_TIMEOUT_S) -> list[PipelineInfo]:
        """Return by name the user's pipelines and the shared ones. An admin gets all."""
        return self._run_coroutine(self._async_client.list_pipelines(timeout=timeout))

    def delete_pipeline(self, name: str, *, timeout: float | None = REQUEST_TIMEOUT_S) -> None:
        """Delete a pipeline and its schedule. Its runs continue, and keep its code."""
        self._run_coroutine(self._async_client.delete_pipeline(name, timeout=timeout))

    def _compute_dask_graph(
        self,
        persisted_runs: PersistedRuns | None,
        dsk: Any,
        keys: Any,
        /,
        progress: bool = False,
        **options: Any,
    ) -> Any:
        from caravel.graph.dask_adapter.version import require_supported_dask

        require_supported_dask()
        # Imported here because Dask is optional.
        from caravel.client.dask_scheduler import DaskComputation

        computation = DaskComputation(
            self._async_client, self._run_coroutine, self._dask_runs, persisted_runs, options
        )
        return computation.compute_keys(dsk, keys, progress)

    def _submit_compiled(self, graph: "CompiledGraph", options: SubmitOptions) -> Run[Any]:
        async_run = self._run_coroutine(self._async_client.submit_compiled(graph, options))
        return Run(async_run, self._run_coroutine)

    def _run_coroutine(self, coroutine: Coroutine[Any, Any, T]) -> T:
        # Each `Run` holds this bound method, which keeps the client from being finalized.
        return self._loop_thread.run_coroutine(coroutine)


async def _close_client(async_client: AsyncClient, persisted_runs: PersistedRuns) -> None:
    await persisted_runs.delete_runs()
    await async_client.close()
