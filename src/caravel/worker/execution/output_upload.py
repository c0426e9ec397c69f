"""Makes a run output or a checkpoint durable before its commit."""

from caravel.protocol.identifiers import (
    build_output_blob_id,
    get_shard_index,
)
from caravel.protocol.tasks import TaskOutput, TaskSpec
from caravel.store_client.blobs.client import BlobClient
from caravel.worker.data.local_store import LocalStore
from caravel.worker.execution.output_spreading import OutputSpreader
from caravel.worker.execution.output_striping import save_stripes
from caravel.worker.execution.returned_graphs import select_new_blobs


class OutputUploader:
    """Without `spreader`, as with a bucket, every blob belongs to its run's shard."""

    def __init__(
        self, store: LocalStore, blob_client: BlobClient, spreader: OutputSpreader | None
    ) -> None:
        self._store = store
        self._blob_client = blob_client
        self._spreader = spreader

    def prepare_upload(self, spec: TaskSpec) -> None:
        """Connect to the store while a durable task runs, if its output is likely to be a blob."""
        size = max(spec.estimate.output_size, sum(reference.size for reference in spec.inputs))
        if size <= spec.max_inline_size:
            return
        if self._spreader is not None:
            self._spreader.prepare_upload(spec, size)
        else:
            self._blob_client.prepare_upload(get_shard_index(spec.run_id))

    async def attempt_upload(self, spec: TaskSpec, output: TaskOutput, timeout_s: float) -> bool:
        """Set `output.receipts`, or return False if the local copy is evicted or corrupt."""
        store, key = self._store, (spec.run_id, spec.task_index, output.digest)
        pinned_objects = store.pin_objects([key])
        if pinned_objects is None:
            return False
        output.receipts, output.blob_shard_index, output.stripes = None, None, b""
        try:
            # It is replaceable because it is not committed.
            if not await store.verify_spilled(pinned_objects, is_replaceable=True):
                return False
            content = pinned_objects[0].content
            data = content if isinstance(content, bytes) else content.map_view()
            await self._upload_data(spec, output, data, timeout_s)
            return True
        finally:
            if output.receipts is None:
                store.mark_awaited(key)  # The next attempt needs it.
            store.unpin_objects(pinned_objects)

    async def _upload_data(
        self, spec: TaskSpec, output: TaskOutput, data: bytes | memoryview, timeout_s: float
    ) -> None:
        if output.returned_graph is not None:
            blobs = select_new_blobs(spec, data)
        elif self._spreader is not None and (group := self._spreader.plan_stripes(spec, len(data))):
            stripes = await save_stripes(self._spreader, group, output.digest, data, timeout_s)
            output.stripes, output.receipts = stripes, []
            return
        elif self._spreader is not None:
            saved_output = await self._spreader.save_output(spec, output.digest, data, timeout_s)
            output.blob_shard_index, output.receipts = saved_output
            return
        else:
            blobs = {build_output_blob_id(spec.run_id, output.digest): data}
        output.receipts = await self._blob_client.upload_blobs(
            get_shard_index(spec.run_id), blobs, timeout_s, waits_for_queue=True
        )
