"""Downloads the outputs of an active run in a given order, a bounded size ahead of their reader.

In commit order, a reader that needs another order would have to hold the early ones.
"""

import asyncio
from typing import Any

from caravel.client.async_run import AsyncRun
from caravel.client.deadline import Deadline
from caravel.client.progress import ProgressCallback
from caravel.client.results import DownloadedResult
from caravel.client.trust import ValueLoader
from caravel.protocol.run_data_limits import MAX_STREAMED_OUTPUT_SIZE
from caravel.protocol.tasks import OutputReference


class OutputsReplacedError(Exception):
    """The run was retried, so the outputs so far may be stale. The first one comes next."""


class OrderedOutputs:
    loader: ValueLoader  # It is set before the first batch.

    def __init__(self, task_indices: list[int], waits_for_success: bool) -> None:
        self._task_indices = task_indices
        self._waits_for_success = waits_for_success
        self._next_index = 0
        self._batches = asyncio.Queue[list[bytes | memoryview] | None]()

    async def download_outputs(
        self, run: AsyncRun, on_progress: ProgressCallback | None
    ) -> DownloadedResult:
        """Feed `take_batch` until `run` is final. A call for its retry starts again."""
        if self._next_index:
            self._next_index = 0
            self._batches.put_nowait(None)
        deadline, position = Deadline(None), 0
        outputs: dict[int, OutputReference] = {}
        if self._waits_for_success:
            await run.watch_until_final(deadline, on_progress)
        while True:
            result = await run.watch_outputs(position, deadline, on_progress)
            self.loader = run.create_loader(result.info)
            position += len(result.outputs)
            outputs.update((output.task_index, output) for output in result.outputs)
            while result.info.failure is None and (batch := self._select_batch(outputs)):
                await self._batches.join()
                data = await run.read_outputs(batch, deadline)
                self._batches.put_nowait([data[output.task_index] for output in batch])
                del data
            if result.info.status.is_final:
                return await run.download_outputs(result, [], deadline)

    def end_batches(self, _computation: asyncio.Task[Any]) -> None:
        self._batches.put_nowait([])

    async def take_batch(self) -> list[bytes | memoryview]:
        """Return the next serialized outputs, or none after `end_batches`."""
        batch = await self._batches.get()
        self._batches.task_done()
        if batch is None:
            raise OutputsReplacedError
        return batch

    def _select_batch(self, outputs: dict[int, OutputReference]) -> list[OutputReference]:
        batch, size = [], 0
        while self._next_index < len(self._task_indices) and size < MAX_STREAMED_OUTPUT_SIZE:
            if (output := outputs.get(self._task_indices[self._next_index])) is None:
                break
            batch.append(output)
            size += output.size
            self._next_index += 1
        return batch
