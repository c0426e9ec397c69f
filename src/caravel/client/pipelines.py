"""Registers, submits, lists and deletes pipelines."""

import asyncio
import json
import logging
import os
import time
from collections.abc import Callable, Mapping, Sequence
from typing import TYPE_CHECKING, Any, TypedDict

from caravel.client.deadline import Deadline
from caravel.client.options import SubmitOptions, validate_text
from caravel.client.pools import describe_unknown_pool, report_unknown_pool
from caravel.client.router import ShardRouter
from caravel.protocol import pipeline_messages as messages
from caravel.protocol.errors import (
    ClusterUnavailableError,
    InvalidArgumentError,
    StaleReceiptsError,
)
from caravel.protocol.identifiers import RunId, generate_run_id
from caravel.protocol.pipeline_info import PipelineInfo
from caravel.protocol.pipeline_messages import PIPELINE_SHARD_INDEX, parse_pipeline_name
from caravel.protocol.resources import DEFAULT_POOL
from caravel.protocol.versions import PYTHON_VERSION

if TYPE_CHECKING:
    from caravel.graph.compiler import CompiledGraph

logger = logging.getLogger(__name__)

_REGISTRATION_ID_SIZE = 12


class _CommonKeywords(TypedDict, total=False):
    priority: int
    timeout: float | None
    finish_branches: bool
    user: str | None
    pool: str | None
    shared: bool
    speculative: bool


class RegistrationKeywords(_CommonKeywords, total=False):
    """The options of `Client.submit` that `register_pipeline` takes."""

    environment_variables: Mapping[str, str] | None
    requirements: Sequence[str] | None


class PipelineRunKeywords(_CommonKeywords, total=False):
    """The options of `Client.submit` that `submit_pipeline` takes."""

    name: str | None
    idempotency_key: str | None


def _select_options(method: str, keywords: Mapping[str, Any], keywords_type: Any) -> dict[str, Any]:
    """None selects an option's default, except for `timeout`."""
    names = keywords_type.__optional_keys__
    if unknown_names := sorted(keywords.keys() - names):
        raise InvalidArgumentError(
            f"{method} has no option {unknown_names[0]!r}; its options are {sorted(names)}"
        )
    return {key: x for key, x in keywords.items() if x is not None or key == "timeout"}


class Registration:
    """Copies `build_graph`, its globals and the context in the calling thread."""

    def __init__(
        self,
        router: ShardRouter,
        name: str,
        build_graph: Callable[..., Any],
        schedule: str | None,
        time_zone: str,
        keywords: RegistrationKeywords,
    ) -> None:
        from caravel.client.secret_check import refuse_own_secret
        from caravel.graph.pipeline_compiler import compile_pipeline
        from caravel.serialization.context.distributions import describe_used_versions

        name, schedule = parse_pipeline_name(name), validate_text("schedule", schedule)
        time_zone = validate_text("time_zone", "UTC" if time_zone is None else time_zone) or ""
        values = _select_options("register_pipeline", keywords, RegistrationKeywords)
        variables = values.pop("environment_variables", None)
        options = SubmitOptions(**values)
        graph, signature = compile_pipeline(build_graph, variables)
        refuse_own_secret(graph, router.credentials)
        self._router, self._timeout = router, options.timeout
        self._graph: CompiledGraph = graph
        self._definition = messages.PipelineDefinition(
            name=name,
            registration_id=os.urandom(_REGISTRATION_ID_SIZE),
            user=options.user or router.credentials.principal.name,
            signature=signature,
            schedule=schedule,
            time_zone=time_zone,
            plan=graph.plan,
            python_version=PYTHON_VERSION,
            package_versions=describe_used_versions(graph.module_names),
            requirements=tuple(options.requirements or ()),
            client_id=router.client_id,
            priority=options.priority,
            finish_branches=bool(options.finish_branches),
            pool=options.pool or DEFAULT_POOL,
            is_shared=options.shared,
            is_speculative=options.speculative,
        )

    async def save_pipeline(self) -> PipelineInfo:
        from caravel.client.submission import STALE_RECEIPTS_DELAY_S

        router, deadline, blobs = self._router, Deadline(self._timeout), self._graph.stored_blobs
        await router.ping_leader(PIPELINE_SHARD_INDEX, deadline.remaining_s)  # For its addresses.
        # After the registration, a scheduled run could already name the pool.
        warning = await describe_unknown_pool(router, PIPELINE_SHARD_INDEX, self._definition.pool)
        while True:
            receipts = await router.blob_client.upload_blobs(
                PIPELINE_SHARD_INDEX, dict(blobs), deadline.remaining_s
            )
            tokens = router.blob_client.list_read_tokens(self._graph.plan.stored_blob_ids)
            request = messages.RegisterPipeline(self._definition, receipts, tokens, time.time())
            try:
                info: PipelineInfo = await router.call(
                    PIPELINE_SHARD_INDEX, request, PipelineInfo, deadline.remaining_s
                )
                if warning:
                    logger.warning("the runs of pipeline=%r will wait: %s", info.name, warning)
                return info
            except StaleReceiptsError:
                router.blob_client.change_literal_replicas()
                await asyncio.sleep(STALE_RECEIPTS_DELAY_S)
            except ClusterUnavailableError as error:
                raise ClusterUnavailableError(
                    f"the pipeline may have been registered, and a repeat is safe: {error}"
                ) from None


async def submit_pipeline(
    router: ShardRouter,
    name: str | None,
    arguments: Mapping[str, Any] | None,
    keywords: PipelineRunKeywords,
) -> tuple[RunId, bool]:
    """Return the run's ID, and whether an earlier submission with the same key created it."""
    from caravel.client.submission import send_until_admitted
    from caravel.serialization.arguments.running_task import running_task

    values = _select_options("submit_pipeline", keywords, PipelineRunKeywords)
    # A call with only the keyword `name` names the pipeline, and so also its run.
    name = parse_pipeline_name(values.get("name") if name is None else name)
    options = SubmitOptions(**values)
    request = messages.SubmitPipeline(
        run_id=generate_run_id(PIPELINE_SHARD_INDEX),
        pipeline_name=name,
        arguments=_encode_arguments({} if arguments is None else arguments),
        name=options.name,
        priority=values.get("priority"),
        idempotency_key=options.idempotency_key,
        user=options.user,
        finish_branches=bool(options.finish_branches) if "finish_branches" in values else None,
        pool=options.pool if "pool" in values else None,
        is_shared=values.get("shared"),
        parent_run_id=running_task.run_id,
        is_speculative=values.get("speculative"),
    )
    run_id = await send_until_admitted(router, request, Deadline(options.timeout))
    await report_unknown_pool(router, {request.pool or DEFAULT_POOL}, run_id)
    return run_id, run_id != request.run_id


def _encode_arguments(arguments: Mapping[str, Any]) -> str:
    if not isinstance(arguments, Mapping):
        raise InvalidArgumentError(f"{arguments=!r:.80} must be a dict")
    try:
        text = json.dumps(dict(arguments), allow_nan=False, separators=(",", ":"))
        if (size := len(text)) > messages.MAX_PIPELINE_ARGUMENTS_SIZE:
            raise ValueError(f"{size=} exceeds {messages.MAX_PIPELINE_ARGUMENTS_SIZE}")
        _check_keys(arguments)
    except (TypeError, ValueError, RecursionError) as error:
        raise InvalidArgumentError(f"cannot send arguments as JSON: {error}") from None
    return text


def _check_keys(value: object) -> None:
    """JSON would silently turn the key 1 into "1"."""
    if isinstance(value, Mapping):
        if keys := [key for key in value if not isinstance(key, str)]:
            raise TypeError(f"the key {keys[0]!r:.80} is not a str")
        value = list(value.values())
    for item in value if isinstance(value, list | tuple) else ():
        if not isinstance(item, str | int | float):
            _check_keys(item)


async def get_pipeline(router: ShardRouter, name: str, deadline: Deadline) -> PipelineInfo:
    request = messages.GetPipeline(parse_pipeline_name(name))
    info: PipelineInfo = await router.call(
        PIPELINE_SHARD_INDEX, request, PipelineInfo, deadline.remaining_s
    )
    return info


async def list_pipeline_page(
    router: ShardRouter, after_name: str, deadline: Deadline
) -> list[PipelineInfo]:
    request = messages.ListPipelines(after_name)
    page: list[PipelineInfo] = await router.call(
        PIPELINE_SHARD_INDEX, request, list[PipelineInfo], deadline.remaining_s
    )
    return page


async def list_pipelines(router: ShardRouter, deadline: Deadline) -> list[PipelineInfo]:
    pipelines: list[PipelineInfo] = []
    while True:
        page = await list_pipeline_page(router, pipelines[-1].name if pipelines else "", deadline)
        pipelines += page
        if len(page) < messages.PIPELINE_PAGE_SIZE:
            return pipelines


async def delete_pipeline(router: ShardRouter, name: str, deadline: Deadline) -> None:
    info = await get_pipeline(router, name, deadline)
    request = messages.DeletePipeline(info.name, info.id)
    await router.call(PIPELINE_SHARD_INDEX, request, None, deadline.remaining_s)
