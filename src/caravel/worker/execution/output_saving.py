"""Uploads committed outputs that the shard wants to keep for a retry."""

import contextlib
import functools
from collections.abc import Callable

from caravel.protocol.errors import StorageFullError
from caravel.protocol.identifiers import RunId
from caravel.protocol.plan import TaskTemplate
from caravel.protocol.tasks import OutputReference, TaskOutput, TaskSpec
from caravel.protocol.worker_messages import SaveOutputs
from caravel.worker.execution.blob_faults import BlobFaultDetector, BlobFaultError
from caravel.worker.execution.blob_retries import retry_blob_transfer
from caravel.worker.execution.coroutine_groups import CoroutineGroups
from caravel.worker.execution.output_upload import OutputUploader

_TEMPLATE = TaskTemplate("", b"", None, 0, None, is_checkpoint=True)

SaveHandler = Callable[[RunId, int, TaskOutput | None], None]


class OutputSaver:
    def __init__(
        self,
        uploader: OutputUploader,
        faults: BlobFaultDetector,
        coroutines: CoroutineGroups,
        get_shard_period: Callable[[RunId], int | None],
    ) -> None:
        self._uploader = uploader
        self._faults = faults
        self._coroutines = coroutines
        self._get_shard_period = get_shard_period
        self._active_keys: set[tuple[RunId, int]] = set()

    def save_outputs(self, request: SaveOutputs, on_done: SaveHandler) -> None:
        """Call `on_done` for each output, with None if it is evicted or the store refuses it."""
        for reference in request.outputs:
            if (key := (request.run_id, reference.task_index)) not in self._active_keys:
                self._active_keys.add(key)
                save = self._save_output(request, reference, on_done)
                task = self._coroutines.start_coroutine(request.run_id, save)
                task.add_done_callback(functools.partial(self._remove_key, key))

    def _remove_key(self, key: tuple[RunId, int], _: object) -> None:
        self._active_keys.remove(key)

    async def _save_output(
        self, request: SaveOutputs, reference: OutputReference, on_done: SaveHandler
    ) -> None:
        run_id, task_index, is_saved = request.run_id, reference.task_index, False
        spec = TaskSpec(run_id, task_index, 0, 0.0, _TEMPLATE, b"", [], [], is_durable=True)
        spec.durable_task_count = request.total_count
        output = TaskOutput(reference.digest, reference.size, None, 0.0, 0.0)
        attempt = functools.partial(self._uploader.attempt_upload, spec, output)
        check_fault = functools.partial(self._faults.check_upload, run_id)
        with contextlib.suppress(BlobFaultError, StorageFullError):
            is_saved = await retry_blob_transfer(
                run_id, attempt, self._get_shard_period, check_fault
            )
        on_done(run_id, task_index, output if is_saved else None)
