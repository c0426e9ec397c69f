"""Runs a keyed Dask graph again if its target has lost the data of the key's run."""

import asyncio
import copy
from collections.abc import Awaitable, Callable
from typing import TYPE_CHECKING

from caravel.client.async_run import AsyncRun
from caravel.client.deadline import Deadline
from caravel.client.options import SubmitOptions
from caravel.client.router import ShardRouter
from caravel.client.submission import find_keyed_run
from caravel.protocol.client_messages import RunStatus
from caravel.protocol.errors import InvalidArgumentError, RunNotFoundError
from caravel.protocol.identifiers import get_generation_time

if TYPE_CHECKING:
    from caravel.graph.dask_adapter.compiler import CompiledDaskGraph


async def rewrite_emptied_targets(
    router: ShardRouter,
    run: AsyncRun,
    graph: "CompiledDaskGraph",
    options: SubmitOptions,
    submit_graph: Callable[[SubmitOptions], Awaitable[AsyncRun]],
) -> AsyncRun:
    """`run` is the first run of the key. Return its latest successor, which may be new.

    A successor's key is derived from its predecessor's ID, so concurrent repeats share one.
    """
    deadline, successor_options = Deadline(options.timeout), copy.copy(options)
    successor_options.reuse = None
    while True:
        successor_options.idempotency_key = f"dask-rewrite-{run.id}"
        if (run_id := await find_keyed_run(router, successor_options, deadline)) is None:
            break
        run = AsyncRun(router, run_id, is_repeat=True)
    from caravel.graph.dask_adapter.overwrites import (
        EarlierRun,  # Most submissions have no Dask graph.
    )

    id_time = get_generation_time(run.id) + 1
    try:
        info = await run.get_info(deadline.remaining_s)
        is_complete = info.status is RunStatus.COMPLETED
        earlier_run = EarlierRun(info.submitted_at, info.finished_at, is_complete, id_time)
    except RunNotFoundError:  # It has been deleted.
        earlier_run = EarlierRun(id_time, id_time, True, id_time)
    targets = graph.write_targets
    emptied_paths = await asyncio.to_thread(targets.list_emptied_paths, earlier_run)
    if not emptied_paths:
        return run
    if targets.has_other_effects or len(emptied_paths) < len(targets):
        raise InvalidArgumentError(
            f"{emptied_paths=} lack the data that run_id={run.id} with "
            f"idempotency_key={options.idempotency_key!r} writes; mode='w' and overwrite=True "
            "empty a target while the graph is built. The graph also reads or writes other "
            "existing data, or calls functions besides its writes, so it did not run again; submit "
            "the writes to those paths with a new key"
        )
    return await submit_graph(successor_options)
