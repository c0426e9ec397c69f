"""What a client learns about pools."""

import contextlib
import itertools
import logging
from collections.abc import Iterable

from caravel.client.router import ShardRouter
from caravel.protocol.client_messages import ListPools, PoolInfo, RunResult, WatchRun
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
        if (pool := pools.setdefault(row.name, row)) is row:
            continue
        # The shards' heartbeats are from different moments, so they can count one slot twice.
        # One shard's count exceeds `slot_count` only by the tasks of draining workers.
        max_running_count = max(pool.slot_count, pool.running_count, row.running_count)
        running_count = pool.running_count + row.running_count
        pool.running_count = min(running_count, max_running_count)
        pool.ready_count += row.ready_count + running_count - pool.running_count
        pool.required_worker_count += row.required_worker_count
    for pool in pools.values():
        if not pool.required_worker_count and (pool.ready_count or pool.running_count):
            pool.required_worker_count = 1.0  # Also while no worker has shown the workers' size.
    return list(pools.values())


async def describe_unknown_pool(router: ShardRouter, shard_index: int, pool: str) -> str | None:
    """Return a warning if `pool` has had neither a worker nor an unfinished run of the shard."""
    if pool == DEFAULT_POOL or pool in router.checked_pools:
        return None
    with contextlib.suppress(CaravelError):
        rows = await router.call(shard_index, ListPools(), list[PoolInfo], _CHECK_TIMEOUT_S)
        if pool not in (names := [row.name for row in rows]):
            return f"no worker of {pool=} is connected, {UNKNOWN_POOL_TEXT} {names}"
    return None


async def report_unknown_pool(router: ShardRouter, names: set[str], run_id: RunId) -> None:
    """Log a pool that has never had a worker. Its run is saved, since one may yet be started."""
    if names == {DEFAULT_POOL} or names <= router.checked_pools:
        return
    with contextlib.suppress(CaravelError):
        watch = WatchRun(run_id, 0.0, include_outputs=False)
        result = await router.call(get_shard_index(run_id), watch, RunResult, _CHECK_TIMEOUT_S)
        if UNKNOWN_POOL_TEXT in (reason := result.info.stall_reason or ""):
            logger.warning("run %s waits: %s", run_id, reason)
        else:
            router.checked_pools |= names
