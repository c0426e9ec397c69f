"""Rejected: run network code in the launcher, so that workers share its specialized bytecode."""

import asyncio
import tempfile
from pathlib import Path

import uvloop

from caravel.protocol.identifiers import compute_digest, generate_run_id, generate_worker_id
from caravel.protocol.tasks import OutputReference
from caravel.store_client.blobs.client import BlobClient
from caravel.transport.credentials import create_node_credentials
from caravel.transport.listener import Listener
from caravel.transport.metrics import NodeMetrics, fetch_metrics, serve_metrics
from caravel.worker.data.plane import DataPlane

_REPETITION_COUNT = 16


def warm_up_worker() -> None:
    for _ in range(_REPETITION_COUNT):
        with tempfile.TemporaryDirectory() as directory:
            uvloop.run(_exchange_messages(Path(directory)))


async def _exchange_messages(directory: Path) -> None:
    credentials = create_node_credentials()
    listeners, planes = [Listener(credentials), Listener(credentials)], []
    for listener in listeners:
        await listener.start("127.0.0.1:0")
        worker_id = generate_worker_id(listener.address)
        blob_client = BlobClient([], credentials)
        planes.append(DataPlane(listener, credentials, worker_id, 2**20, directory, blob_client))
        serve_metrics(listener, lambda: NodeMetrics({}))
        await fetch_metrics(listener.address, credentials, 10)
    run_id, data = generate_run_id(0), bytes(1024)
    reference = OutputReference(0, compute_digest(data), len(data), worker_id, 0, None, False)
    planes[1].store.add_bytes((run_id, 0, reference.digest), data)
    is_fetched = asyncio.Event()
    planes[0].fetcher.fetch_inputs(run_id, [reference], None, lambda *_: is_fetched.set())
    await is_fetched.wait()
    planes[0].store.read_heap_inputs(run_id, [reference])
    for plane, listener in zip(planes, listeners, strict=True):
        plane.release_run(run_id)
        plane.close()
        listener.close()
