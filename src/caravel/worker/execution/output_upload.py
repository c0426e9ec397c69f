"""Makes a run output or a checkpoint durable before its commit."""

from caravel.protocol.identifiers import (
    build_output_blob_id,
    get_shard_index,
)
from caravel.protocol.tasks import TaskOutput, TaskSpec
from caravel.store_client.blobs.client import BlobClient
from caravel.worker.data.local_store import LocalStore
from caravel.worker.execution.returned_graphs import select_new_blobs


async def attempt_upload(
    store: LocalStore,
    blob_client: BlobClient,
    spec: TaskSpec,
    output: TaskOutput,
    timeout_s: float,
) -> bool:
    """Set `output.receipts`, or return False if the local copy is evicted or corrupt."""
    key = (spec.run_id, spec.task_index, output.digest)
    pinned_objects = store.pin_objects([key])
    if pinned_objects is None:
        return False
    output.receipts = None
    try:
        if not await store.verify_spilled(pinned_objects, is_replaceable=True):  # Not committed.
            return False
        content = pinned_objects[0].content
        data = content if isinstance(content, bytes) else content.map_view()
        if output.returned_graph is None:
            blobs = {build_output_blob_id(spec.run_id, output.digest): data}
        else:
            blobs = select_new_blobs(spec, data)
        shard_index = get_shard_index(spec.run_id)
        output.receipts = await blob_client.upload_blobs(
            shard_index, blobs, timeout_s, waits_for_queue=True
        )
        return True
    finally:
        if output.receipts is None:
            store.mark_awaited(key)  # The next attempt needs it.
        store.unpin_objects(pinned_objects)


def prepare_upload(blob_client: BlobClient, spec: TaskSpec) -> None:
    """Connect to the store while a durable task runs, if its output is likely to be a blob."""
    size = max(spec.estimate.output_size, sum(reference.size for reference in spec.inputs))
    if size > spec.max_inline_size:
        blob_client.prepare_upload(get_shard_index(spec.run_id))
