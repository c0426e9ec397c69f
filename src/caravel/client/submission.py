"""Saving a compiled graph as exactly one run."""

import asyncio
import collections
import functools
import random
from collections.abc import Callable, Coroutine, Sequence
from typing import Any

from msgspec.structs import replace

from caravel.client.deadline import Deadline
from caravel.client.options import SubmitOptions
from caravel.client.pools import report_unknown_pool
from caravel.client.router import SHARD_MAP_TIMEOUT_S, ShardRouter
from caravel.graph.compiler import CompiledGraph
from caravel.protocol import limits
from caravel.protocol.client_messages import FindKeyedRun, RerunReason, RetryRun, SubmitRun
from caravel.protocol.errors import (
    ClusterOverloadedError,
    ClusterUnavailableError,
    IdempotencyKeyError,
    KeyMovedError,
    StaleReceiptsError,
    build_key_error,
)
from caravel.protocol.identifiers import (
    RunId,
    generate_retry_run_id,
    generate_run_id,
    get_shard_index,
)
from caravel.protocol.key_buckets import select_key_shard
from caravel.protocol.pipeline_messages import SubmitPipeline
from caravel.protocol.plan_packing import pack_plan
from caravel.protocol.resources import DEFAULT_POOL
from caravel.protocol.run_data_messages import RunImports, list_stored_imports
from caravel.protocol.tasks import BlobReceipt
from caravel.protocol.versions import PYTHON_VERSION
from caravel.serialization.arguments.running_task import running_task
from caravel.serialization.context.distributions import describe_used_versions
from caravel.store_client.connection import Submission, get_new_run_id
from caravel.store_client.key_requests import MIN_REPLY_TIME_S, call_key_owner

STALE_RECEIPTS_DELAY_S = 0.05

_ShardWaiter = Callable[[int], Coroutine[Any, Any, None]]  # Takes a shard index.
_KeyedRun = tuple[RunId, bytes] | None  # The reply to `FindKeyedRun`.


async def find_keyed_run(
    router: ShardRouter, options: SubmitOptions, deadline: Deadline
) -> RunId | None:
    """Return the run that `options` repeats, or raise if its key belongs to another graph."""
    if (key := options.idempotency_key) is None:
        return None
    _, reply = await _ask_key_owner(router, options, key, deadline)
    if reply is None:
        return None
    run_id, fingerprint = reply
    if fingerprint != options.graph_fingerprint and not await asyncio.to_thread(
        options.matches_earlier_fingerprint, fingerprint
    ):
        raise build_key_error(run_id, key)
    return RunId(run_id)


async def _ask_key_owner(
    router: ShardRouter, options: SubmitOptions, key: str, deadline: Deadline
) -> tuple[int, _KeyedRun]:
    """Return the index of the shard that owns `key`, and its reply."""

    async def call_shard(shard_index: int) -> tuple[int, _KeyedRun]:
        request = FindKeyedRun(key, options.user)
        if shard_index >= len(router.shards):
            await router.refresh_shard_map(
                min(SHARD_MAP_TIMEOUT_S, deadline.remaining_s), allow_partial=True
            )
        if shard_index >= len(router.shards):
            raise ClusterUnavailableError(
                f"shard={shard_index} records the idempotency_key, and no shard lists it; "
                f"run `caravel shard add --shard {shard_index}` with its cluster file"
            )
        return shard_index, await router.call(shard_index, request, _KeyedRun, deadline.remaining_s)

    try:
        first_index = _select_key_shard(router, options, key)
        return await call_key_owner(call_shard, first_index, deadline.remaining_s)
    except ClusterUnavailableError as error:
        raise _build_unsaved_error(error) from None


def _select_key_shard(router: ShardRouter, options: SubmitOptions, key: str) -> int:
    user = options.user or router.credentials.principal.name
    return select_key_shard(user, key, len(router.shards))


async def submit_compiled_graph(
    router: ShardRouter,
    graph: CompiledGraph,
    options: SubmitOptions,
    imports: RunImports | None = None,
    deadline: Deadline | None = None,
    rerun_reasons: Sequence[RerunReason] = (),
) -> tuple[RunId, bool]:
    """Return the run's ID, and whether an earlier submission with the same key created it."""
    deadline = deadline or Deadline(options.timeout)
    fixed_index = _select_fixed_shard(router, options, imports)
    may_move = options.idempotency_key is None
    shard_index, receipts = await _prepare_shard(router, graph, fixed_index, may_move, deadline)
    plan = graph.plan
    if options.speculative:
        plan = replace(plan, templates=[item.add_run_speculation() for item in plan.templates])
    if plan.task_count > limits.SEGMENT_TASK_COUNT:
        plan = await asyncio.to_thread(pack_plan, plan)
    # From here on the request may reach a leader, so only a refusal changes the shard or the ID.
    request = SubmitRun(
        run_id=generate_run_id(shard_index),
        plan=plan,
        receipts=receipts,
        name=options.name,
        priority=options.priority,
        idempotency_key=options.idempotency_key,
        python_version=PYTHON_VERSION,
        package_versions=describe_used_versions(graph.module_names),
        user=options.user,
        client_id=router.client_id,
        finish_branches=bool(options.finish_branches),
        pool=options.pool or DEFAULT_POOL,
        is_shared=options.shared,
        parent_run_id=running_task.run_id,
        graph_fingerprint=options.graph_fingerprint,
        imports=imports,
        reuse_of=options.reuse if isinstance(options.reuse, str) else None,
        rerun_reasons=list(rerun_reasons),
        requirements=tuple(options.requirements or ()),
    )
    while True:
        if graph.stored_blobs:
            request.read_tokens = router.blob_client.list_read_tokens(graph.plan.stored_blob_ids)
        try:
            run_id = await _send_submission(router, request, deadline)
            pool_names = {template.pool or request.pool for template in graph.plan.templates}
            await report_unknown_pool(router, pool_names, run_id)
            return run_id, run_id != request.run_id
        except IdempotencyKeyError:  # Only the client can compare an earlier release's fingerprint.
            if keyed_run_id := await find_keyed_run(router, options, deadline):
                return keyed_run_id, True
            raise
        except KeyMovedError:
            key = options.idempotency_key or ""
            owner_index, _ = await _ask_key_owner(router, options, key, deadline)
            shard_index, request.receipts = await _prepare_shard(
                router, graph, owner_index, may_move, deadline
            )
        except StaleReceiptsError as error:
            if deadline.remaining_s < MIN_REPLY_TIME_S:
                raise _build_unsaved_error(error) from None
            router.blob_client.change_literal_replicas()
            await asyncio.sleep(STALE_RECEIPTS_DELAY_S)
            shard_index, request.receipts = await _prepare_shard(
                router, graph, shard_index, may_move, deadline
            )
        except ClusterOverloadedError as error:
            other_index = None
            if may_move and deadline.remaining_s > 2 * MIN_REPLY_TIME_S:
                other_index = await router.find_other_shard(
                    shard_index, error.retry_after_s, deadline
                )
            if other_index is None:
                await _wait_after_overload(error, deadline)
            else:
                shard_index, request.receipts = await _prepare_shard(
                    router, graph, other_index, may_move, deadline
                )
        request.run_id = generate_run_id(shard_index)


def _select_fixed_shard(
    router: ShardRouter, options: SubmitOptions, imports: RunImports | None
) -> int | None:
    """A run goes to the shard with most bytes of its `imports`, which then need no copy."""
    if options.idempotency_key is not None:
        return _select_key_shard(router, options, options.idempotency_key)
    sizes = collections.Counter[int]()
    for output in list_stored_imports(imports.list_outputs()).values() if imports else ():
        stripe_count = len(output.reference.list_blob_ids(output.run_id))  # Each lists the output.
        sizes[get_shard_index(output.run_id)] += output.reference.size // stripe_count
    return max(sizes, key=sizes.__getitem__, default=None)


async def send_until_admitted(
    router: ShardRouter, request: RetryRun | SubmitPipeline, deadline: Deadline
) -> RunId:
    """Send `request`, and again after each overload hint that fits within `deadline`."""
    while True:
        try:
            return await _send_submission(router, request, deadline)
        except ClusterOverloadedError as error:
            await _wait_after_overload(error, deadline)
        if isinstance(request, RetryRun):
            request.new_run_id = generate_retry_run_id(request.run_id)
        else:
            request.run_id = generate_run_id(get_shard_index(request.run_id))


async def _send_submission(router: ShardRouter, request: Submission, deadline: Deadline) -> RunId:
    shard_index = get_shard_index(request.run_id)
    try:
        return RunId(await router.call(shard_index, request, RunId, deadline.remaining_s))
    except asyncio.CancelledError:
        # The caller never receives the run ID. With a key, it can find the run again.
        if request.idempotency_key is None:
            await router.abandoned_runs.cancel_run(get_new_run_id(request))
        raise


async def _wait_after_overload(error: ClusterOverloadedError, deadline: Deadline) -> None:
    # Jitter keeps refused clients from returning together.
    delay_s = error.retry_after_s * random.SystemRandom().uniform(1.0, 1.5)
    if delay_s + MIN_REPLY_TIME_S > deadline.remaining_s:
        raise error
    await asyncio.sleep(delay_s)


async def _prepare_shard(
    router: ShardRouter,
    graph: CompiledGraph,
    fixed_index: int | None,
    may_move: bool,
    deadline: Deadline,
) -> tuple[int, list[BlobReceipt]]:
    """Upload the graph's blobs to the shard `fixed_index`, or else to any healthy shard.

    With `may_move`, another shard replaces one that has no space for them.
    """
    waiters: list[_ShardWaiter] = []
    if may_move:
        waiters.append(functools.partial(_wait_until_replaceable, router, deadline))
    try:
        if fixed_index is not None:
            if not router.has_leader(fixed_index):  # Its reply updates the addresses.
                await router.ping_leader(fixed_index, deadline.remaining_s)
            receipts = await _upload_while_available(router, graph, fixed_index, waiters, deadline)
            if receipts is not None:
                return fixed_index, receipts
        waiters.append(router.wait_until_unavailable)
        while True:
            shard_index = await router.choose_healthy_shard(graph.plan.task_count, deadline)
            receipts = await _upload_while_available(router, graph, shard_index, waiters, deadline)
            if receipts is not None and router.has_leader(shard_index):
                return shard_index, receipts
    except ClusterUnavailableError as error:
        raise _build_unsaved_error(error) from None


async def _upload_while_available(
    router: ShardRouter,
    graph: CompiledGraph,
    shard_index: int,
    waiters: list[_ShardWaiter],
    deadline: Deadline,
) -> list[BlobReceipt] | None:
    """Return None if one of `waiters` returns during the upload. A slow upload is not a failure."""
    if not graph.stored_blobs:
        return []
    blobs = dict(graph.stored_blobs)
    upload = asyncio.create_task(
        router.blob_client.upload_blobs(shard_index, blobs, deadline.remaining_s)
    )
    waits = [asyncio.create_task(waiter(shard_index)) for waiter in waiters]
    try:
        await asyncio.wait([upload, *waits], return_when=asyncio.FIRST_COMPLETED)
        return upload.result() if upload.done() else None
    finally:
        for task in (upload, *waits):
            task.cancel()


async def _wait_until_replaceable(
    router: ShardRouter, deadline: Deadline, shard_index: int
) -> None:
    """Return once the shard has refused an upload for lack of space, and another one answers."""
    while True:
        await router.blob_client.wait_until_full(shard_index)
        has_time = deadline.remaining_s > 2 * MIN_REPLY_TIME_S
        if has_time and await router.find_other_shard(shard_index, 0.0, deadline) is not None:
            return


def _build_unsaved_error(cause: Exception) -> ClusterUnavailableError:
    return ClusterUnavailableError(f"the run was not saved, so it is safe to submit again: {cause}")
