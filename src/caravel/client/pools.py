"""What a client learns about pools."""

import contextlib
import itertools
import logging
from collections.abc import Iterable

from caravel.client.router import ShardRouter
from caravel.protocol.client_messages import ListPools, PoolInfo, RunResult, SubmitRun, WatchRun
from caravel.protocol.errors import CaravelError
from caravel.protocol.identifiers import RunId, get_shard_index
from caravel.protocol.resources import DEFAULT_POOL, UNKNOWN_POOL_TEXT

logger = logging.getLogger(__name__)

_CHECK_TIMEOUT_S = 2.0


async def list_pools(router: ShardRouter, timeout_s: float) -> list[PoolInfo]:
    shard_rows = await router.call_current_shards(ListPools(), list[PoolInfo], timeout_s)
    return merge_pools(itertools.chain(*shard_rows))


def merge_pools(rows: Iterable[PoolInfo]) -> list[PoolInfo]:
    """Each shard has its own tasks, and all shards have the same workers."""
    pools: dict[str, PoolInfo] = {}
    for row in sorted(rows, key=lambda row: (row.name, -row.worker_count)):
        if (pool := pools.setdefault(row.name, row)) is not row:
            pool.running_count += row.running_count
            pool.ready_count += row.ready_count
            pool.required_worker_count += row.required_worker_count
    return list(pools.values())


async def report_unknown_pool(router: ShardRouter, request: SubmitRun, run_id: RunId) -> None:
    """Log a pool that has never had a worker. Its run is saved, since one may yet be started."""
    names = {template.pool or request.pool for template in request.plan.templates}
    if names == {DEFAULT_POOL} or names <= router.checked_pools:
        return
    with contextlib.suppress(CaravelError):
        watch = WatchRun(run_id, 0.0, include_outputs=False)
        result = await router.call(get_shard_index(run_id), watch, RunResult, _CHECK_TIMEOUT_S)
        if UNKNOWN_POOL_TEXT in (reason := result.info.stall_reason or ""):
            logger.warning("run %s waits: %s", run_id, reason)
        else:
            router.checked_pools |= names
