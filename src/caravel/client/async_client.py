"""The asyncio client."""

import asyncio
import collections
import functools
import itertools
import math
import sys
from collections.abc import Callable, Generator, Mapping, Sequence
from datetime import datetime
from pathlib import Path
from typing import TYPE_CHECKING, Any, NoReturn, Self, Unpack, cast

from msgspec.structs import replace

from caravel.client import pipelines
from caravel.client.async_run import AsyncRun
from caravel.client.deadline import Deadline
from caravel.client.options import (
    SUBMIT_TIMEOUT_S,
    RunHandle,
    SubmitOptions,
    parse_time,
    split_options,
    validate_integer,
    validate_text,
)
from caravel.client.pools import list_pools
from caravel.client.quotas import list_quotas, update_quotas
from caravel.client.router import REQUEST_TIMEOUT_S, ShardRouter
from caravel.client.trust import check_imported_outputs, delegated_run_ids
from caravel.configuration.cluster_file import (
    ClusterConfig,
    load_cluster_config,
    resolve_cluster_file,
)
from caravel.protocol.client_messages import ListRuns, PoolInfo, RerunReason, RunInfo, RunStatus
from caravel.protocol.errors import (
    CaravelError,
    ClusterUnavailableError,
    IdempotencyKeyError,
    InvalidArgumentError,
)
from caravel.protocol.identifiers import RunId, parse_run_id
from caravel.protocol.pages import merge_run_pages
from caravel.protocol.pipeline_info import PipelineInfo
from caravel.protocol.quotas import QuotaInfo, UpdateQuotas, parse_quota
from caravel.protocol.run_data_messages import RunImports
from caravel.protocol.usage_messages import ListUsage, UserUsage, merge_usage, sum_usage_by_team

if TYPE_CHECKING:
    from caravel.graph.compiler import CompiledGraph
    from caravel.graph.dask_adapter.compiler import CompiledDaskGraph

_CHANGED_TARGET_MESSAGE = (
    "Check the target first: while this graph was built, mode='w' or overwrite=True has emptied "
    "it, and append_dim has extended it by a region without data"
)

DEFAULT_RUN_LIMIT = 100
RUN_PAGE_SIZE = 1000


def connect_async(cluster_file: str | Path | None = None) -> "AsyncClient":
    """The asyncio form of `connect`. Use it with `await` or `async with`."""
    return AsyncClient(load_cluster_config(cluster_file), resolve_cluster_file(cluster_file))


class AsyncClient:
    """The asyncio form of `Client`, which documents the methods. Belongs to one event loop."""

    def __init__(self, config: ClusterConfig, cluster_file: Path | None = None) -> None:
        self.router = ShardRouter(config, cluster_file)

    def __reduce__(self) -> NoReturn:
        raise TypeError("cannot pickle an AsyncClient, because it has the cluster file's secret")

    def __await__(self) -> Generator[Any, None, Self]:
        return self.__aenter__().__await__()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        await self.close()

    async def close(self) -> None:
        try:
            await self.router.abandoned_runs.wait_for_cancellations()
        finally:
            self.router.close()

    async def submit(
        self,
        outputs: Any,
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
    ) -> AsyncRun:
        from caravel.graph.dask_adapter.collections import compile_submission, has_collections
        from caravel.graph.sent_generators import record_sent_generators
        from caravel.serialization.randomness.random_seeds import task_seeder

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
            # Other coroutines may change the globals and the generators at the first `await`.
            if has_collections(outputs):
                graph, nodes = compile_submission(outputs, environment_variables, generators)
            else:  # `bind` has captured the state of each node.
                seeds = task_seeder.draw_seeds()
                arguments = outputs, environment_variables, generators
                graph, nodes = await asyncio.to_thread(compile_submission, *arguments)
                graph.plan.random_seeds = seeds
            graph.plan.random_seeds = graph.plan.random_seeds or task_seeder.draw_seeds()
            if idempotency_key is not None:
                await asyncio.to_thread(options.bind_key, lambda: nodes)
            return await self.submit_compiled(graph, options)

    async def submit_graph(self, graph: Mapping[Any, Any], keys: Any, **options: Any) -> AsyncRun:
        from caravel.graph.compiler import compile_keyed_graph
        from caravel.graph.keyed import convert_keyed_graph
        from caravel.graph.sent_generators import record_sent_generators

        run_options, compile_options = split_options(options)
        with record_sent_generators(run_options.reuse is not None) as sent:
            # These read the caller's globals and thread-local options, so they precede any `await`.
            compiled = compile_keyed_graph(graph, keys, sent_generators=sent, **compile_options)
            run_options.bind_key(lambda: convert_keyed_graph(graph, keys, {}))
            return await self.submit_compiled(compiled, run_options)

    async def submit_compiled(self, graph: "CompiledGraph", options: SubmitOptions) -> AsyncRun:
        """A Dask graph's markers are removed unless a new run may need them."""
        from caravel.client.keyed_rewrites import rewrite_emptied_targets
        from caravel.graph.dask_adapter.directories import remove_markers

        marker_paths = getattr(graph, "marker_paths", ())
        has_targets = bool(getattr(graph, "write_targets", None))
        try:
            run = await self._submit_graph(graph, options)
            if run.is_repeat and has_targets:
                submit_graph = functools.partial(self._submit_graph, graph)
                run = await rewrite_emptied_targets(
                    self.router, run, cast("CompiledDaskGraph", graph), options, submit_graph
                )
            if run.is_repeat:
                from caravel.client.keyed_code import require_same_code

                remove_markers(marker_paths)
                key, deadline = options.idempotency_key, Deadline(options.timeout)
                await require_same_code(self.router, run.id, key, graph, deadline)
        except CaravelError as error:
            if has_targets and isinstance(error, IdempotencyKeyError):
                error.args = (f"{error}. {_CHANGED_TARGET_MESSAGE}",)
            if not (isinstance(error, ClusterUnavailableError) and error.run_id):
                remove_markers(marker_paths)
            raise
        return run

    async def _submit_graph(self, graph: "CompiledGraph", options: SubmitOptions) -> AsyncRun:
        from caravel.client.secret_check import refuse_own_secret
        from caravel.client.submission import find_keyed_run, submit_compiled_graph
        from caravel.serialization.randomness.random_seeds import task_seeder

        self.router.bind_event_loop()
        deadline = Deadline(options.timeout)
        seeds = graph.plan.random_seeds = graph.plan.random_seeds or task_seeder.draw_seeds()
        refuse_own_secret(graph, self.router.credentials)
        # The leader looks the key up itself, but a repeat must not fail in an earlier step.
        has_earlier_steps = options.reuse or graph.referenced_outputs or graph.stored_blobs
        if has_earlier_steps and (
            keyed_run_id := await find_keyed_run(self.router, options, deadline)
        ):
            return AsyncRun(self.router, keyed_run_id, is_repeat=True)
        imports = RunImports(graph.referenced_outputs) if graph.referenced_outputs else None
        outputs_by_run_id = collections.defaultdict(list)
        for output in graph.referenced_outputs.values():
            outputs_by_run_id[output.run_id].append(output)
        for run_id, outputs in outputs_by_run_id.items():
            info = await self._read_run_info(run_id, deadline)  # Raises if it was deleted.
            await check_imported_outputs(self.router, info, outputs, deadline)
        reasons: list[RerunReason] = []
        if isinstance(options.reuse, str):
            from caravel.client.reuse import (
                plan_reuse,
                refuse_partial_update,
                require_reused_checkpoints,
            )
            from caravel.client.stored_tasks import StoredTasks

            info = await self._read_run_info(options.reuse, deadline)
            if getattr(graph, "marker_paths", ()):
                refuse_partial_update(info)
            source = StoredTasks(self.router, options.reuse, deadline)
            # Readers come first: an active run may replace an output until one has read it.
            await source.read_tasks(range(info.task_count)[::-1])
            updates_in_place = getattr(graph, "updates_in_place", False)
            graph, imports, reasons = await plan_reuse(graph, source)
            if updates_in_place:
                require_reused_checkpoints(info, source, imports)
            reused_outputs = replace(imports, referenced_outputs={}).list_outputs()
            await check_imported_outputs(self.router, info, reused_outputs, deadline)
        graph.plan.random_seeds = seeds
        run_id, is_repeat = await submit_compiled_graph(
            self.router, graph, options, imports, deadline, reasons
        )
        if options.user is not None and not is_repeat:
            delegated_run_ids.add(run_id)
        return AsyncRun(self.router, run_id, is_repeat)

    async def _read_run_info(self, run_id: RunId, deadline: Deadline) -> RunInfo:
        await self.router.locate_run(run_id, deadline)
        return await AsyncRun(self.router, run_id).get_info(deadline.remaining_s)

    async def get_run(self, run_id: str, timeout: float | None = REQUEST_TIMEOUT_S) -> AsyncRun:
        deadline = Deadline(timeout)
        run = AsyncRun(self.router, parse_run_id(run_id))
        await self._read_run_info(run.id, deadline)
        return run

    async def list_runs(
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
        limit = sys.maxsize if limit is None else limit
        validate_integer("limit", limit, 1, sys.maxsize)
        user = validate_text("user", user)
        name_prefix = validate_text("name_prefix", name_prefix)
        if status is not None and status not in list(RunStatus):
            raise InvalidArgumentError(f"status={status!r} must be one of {', '.join(RunStatus)}")
        if not isinstance(submitted_before, int | float | None):
            raise InvalidArgumentError(f"{submitted_before=!r:.80} must be a Unix time in seconds")
        request = ListRuns(
            min(limit, RUN_PAGE_SIZE),
            user,
            None if status is None else RunStatus(status),
            name_prefix,
            None
            if submitted_before is None
            else parse_time("submitted_before", submitted_before, 0),
        )
        timeout_s = Deadline(timeout).remaining_s
        runs: list[RunInfo] = []
        while True:
            page, is_cut_short = await self._list_run_page(request, timeout_s, allow_partial)
            runs += page
            if (len(page) < request.limit and not is_cut_short) or len(runs) >= limit:
                return runs[:limit]
            # All runs of one log entry have the same `submitted_at`.
            request.submitted_before, request.before_run_id = page[-1].submitted_at, page[-1].id

    async def list_usage(
        self,
        since: datetime | float | None = None,
        until: datetime | float | None = None,
        *,
        by_team: bool = False,
        timeout: float | None = REQUEST_TIMEOUT_S,
    ) -> list[UserUsage]:
        request = ListUsage(
            parse_time("since", since, -math.inf), parse_time("until", until, math.inf)
        )
        if request.since > request.until:
            raise InvalidArgumentError(f"{since=} is later than {until=}")
        timeout_s = Deadline(timeout).remaining_s
        shard_rows = await self.router.call_current_shards(request, list[UserUsage], timeout_s)
        rows = merge_usage(itertools.chain(*shard_rows))
        return sum_usage_by_team(rows) if by_team else rows

    async def set_quota(
        self,
        name: str,
        max_slots: int | None = None,
        pools: Sequence[str] | None = None,
        *,
        timeout: float | None = REQUEST_TIMEOUT_S,
    ) -> None:
        update = UpdateQuotas([parse_quota(name, max_slots, pools)])
        await update_quotas(self.router, update, Deadline(timeout))

    async def list_quotas(self, *, timeout: float | None = REQUEST_TIMEOUT_S) -> list[QuotaInfo]:
        return await list_quotas(self.router, Deadline(timeout).remaining_s)

    async def list_pools(self, *, timeout: float | None = REQUEST_TIMEOUT_S) -> list[PoolInfo]:
        return await list_pools(self.router, Deadline(timeout).remaining_s)

    async def register_pipeline(
        self,
        name: str,
        build_graph: Callable[..., Any],
        *,
        schedule: str | None = None,
        time_zone: str = "UTC",
        **options: Unpack[pipelines.RegistrationKeywords],
    ) -> PipelineInfo:
        arguments = name, build_graph, schedule, time_zone, options
        return await pipelines.Registration(self.router, *arguments).save_pipeline()

    async def submit_pipeline(
        self,
        pipeline_name: str | None = None,
        /,
        arguments: Mapping[str, Any] | None = None,
        **options: Unpack[pipelines.PipelineRunKeywords],
    ) -> AsyncRun:
        outcome = await pipelines.submit_pipeline(self.router, pipeline_name, arguments, options)
        return AsyncRun(self.router, *outcome)

    async def get_pipeline(
        self, name: str, *, timeout: float | None = REQUEST_TIMEOUT_S
    ) -> PipelineInfo:
        return await pipelines.get_pipeline(self.router, name, Deadline(timeout))

    async def list_pipelines(
        self, *, timeout: float | None = REQUEST_TIMEOUT_S
    ) -> list[PipelineInfo]:
        return await pipelines.list_pipelines(self.router, Deadline(timeout))

    async def delete_pipeline(
        self, name: str, *, timeout: float | None = REQUEST_TIMEOUT_S
    ) -> None:
        await pipelines.delete_pipeline(self.router, name, Deadline(timeout))

    async def _list_run_page(
        self, request: ListRuns, timeout_s: float, allow_partial: bool
    ) -> tuple[list[RunInfo], bool]:
        shard_pages: list[list[RunInfo]] = await self.router.call_current_shards(
            request, list[RunInfo], timeout_s, allow_partial=allow_partial
        )
        runs, is_cut_short = merge_run_pages(shard_pages)
        return runs[: request.limit], is_cut_short
