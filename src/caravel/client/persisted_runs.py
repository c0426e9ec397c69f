"""Deletes the run of a persisted Dask collection when the collection or its client is released."""

import asyncio
import contextlib
import os
import weakref
from typing import TYPE_CHECKING, Any

from caravel.client.async_run import AsyncRun
from caravel.protocol.dask_limits import RELEASE_TIMEOUT_S
from caravel.protocol.errors import CaravelError, ClusterUnavailableError, RunStateError
from caravel.protocol.identifiers import RunId

if TYPE_CHECKING:
    from caravel.client.output_nodes import OutputNodes
    from caravel.graph.nodes import Node


class PersistedRun:
    """The `PartitionOwner` of one `persist` call."""

    def __init__(self, run_id: RunId, nodes: "OutputNodes", client: object) -> None:
        self.run_id = run_id
        self.is_deleted = False
        self._nodes = nodes
        self._client = client  # Its finalization would delete the run.

    def get_node(self, index: int) -> "Node[Any]":
        if self.is_deleted:
            raise RunStateError(
                f"the partitions of run_id={self.run_id!r} were deleted when the client that "
                "persisted them was closed; call compute() before closing it"
            )
        return self._nodes.get_node((index,))


class PersistedRuns:
    """Belongs to one event loop."""

    def __init__(self) -> None:
        self._owners: dict[AsyncRun, weakref.ref[PersistedRun]] = {}
        self._deletions: set[asyncio.Task[None]] = set()

    async def add_run(self, run: AsyncRun, owner: PersistedRun) -> None:
        loop, pid = asyncio.get_running_loop(), os.getpid()

        def schedule_deletion(_: object) -> None:
            if os.getpid() == pid:  # A forked child only has a copy of the collection.
                loop.call_soon_threadsafe(self._start_deletion, run)

        self._owners[run] = weakref.ref(owner, schedule_deletion)

    async def delete_runs(self) -> None:
        for run in list(self._owners):
            self._start_deletion(run)
        if self._deletions:
            await asyncio.wait(self._deletions, timeout=RELEASE_TIMEOUT_S)
        for deletion in self._deletions:
            deletion.cancel()

    def _start_deletion(self, run: AsyncRun) -> None:
        if (reference := self._owners.pop(run, None)) is None:
            return
        if (owner := reference()) is not None:
            owner.is_deleted = True
        deletion = asyncio.create_task(_delete_run(run))
        self._deletions.add(deletion)
        deletion.add_done_callback(self._deletions.discard)


async def _delete_run(run: AsyncRun) -> None:
    """Outlast an outage of the store. Each attempt waits for its request timeout."""
    with contextlib.suppress(CaravelError):
        while True:
            with contextlib.suppress(ClusterUnavailableError):
                return await run.delete()
            await asyncio.sleep(RELEASE_TIMEOUT_S)
