"""Lets only one of the calls with an idempotency key run its graph's appends.

A key stays in use after its run is deleted, so a derived key is a durable record.
"""

import contextlib
import dataclasses

from caravel.client.async_client import AsyncClient
from caravel.client.deadline import Deadline
from caravel.client.options import SubmitOptions
from caravel.client.submission import find_keyed_run
from caravel.graph.compiler import compile_outputs
from caravel.graph.keyed import return_value
from caravel.graph.nodes import Node, Task
from caravel.graph.options import DEFAULT_OPTIONS
from caravel.protocol.errors import CaravelError, InvalidArgumentError
from caravel.protocol.identifiers import compute_digest


class AppendReceipts:
    def __init__(self, client: AsyncClient, options: SubmitOptions) -> None:
        self._client = client
        self._options = options
        self._node = Node(Task(return_value, DEFAULT_OPTIONS), (None,))
        self._graph = compile_outputs(self._node, None)
        self._has_started = False

    async def start_appends(self) -> bool:
        """Return False if an earlier call has finished them."""
        self._has_started = self._has_started or await self._add_receipt("started")
        if self._has_started:
            return True
        options = self._build_options("finished")
        if await find_keyed_run(self._client.router, options, Deadline(options.timeout)):
            return False
        raise InvalidArgumentError(
            f"another call with idempotency_key={self._options.idempotency_key!r} began to append "
            "its rows, and has not finished; remove those rows from the target, and use a new key"
        )

    async def finish_appends(self) -> None:
        if self._has_started:
            await self._add_receipt("finished")

    async def _add_receipt(self, stage: str) -> bool:
        """Return whether it is new."""
        run = await self._client.submit_compiled(self._graph, self._build_options(stage))
        with contextlib.suppress(CaravelError):
            await run.cancel()
            await run.delete()
        return not run.is_repeat

    def _build_options(self, stage: str) -> SubmitOptions:
        key_digest = compute_digest(str(self._options.idempotency_key).encode()).hex()
        options = dataclasses.replace(
            self._options,
            name="dask-appends",
            idempotency_key=f"dask-appends-{stage}-{key_digest}",
            reuse=None,
        )
        options.bind_key(lambda: self._node)
        return options
