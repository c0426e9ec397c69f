"""Data planes in one event loop, connected through real sockets."""

import asyncio
import contextlib
import functools
import os

import uvloop

from caravel.configuration.certificates import add_certificates
from caravel.protocol.errors import ClusterUnavailableError
from caravel.protocol.identifiers import compute_digest, generate_run_id, generate_worker_id
from caravel.protocol.limits import MIB
from caravel.protocol.tasks import OutputReference
from caravel.transport.credentials import create_node_credentials
from caravel.transport.listener import Listener
from caravel.worker.data.plane import DataPlane

RUN_ID = generate_run_id(0)


def run_in_event_loop(test):
    """Run an async test, and fail it if any callback of the event loop raised."""

    @functools.wraps(test)
    def run_test(*args, **kwargs):
        errors = []

        async def main():
            asyncio.get_running_loop().set_exception_handler(lambda _, error: errors.append(error))
            await test(*args, **kwargs)

        uvloop.run(main())
        assert errors == []

    return run_test


def build_key(reference):
    return RUN_ID, reference.task_index, reference.digest


def read_object(store, key):
    content = store.get_object(key).content
    return content if isinstance(content, bytes) else content.read_range(0, content.size)


class FakeBlobReader:
    def __init__(self):
        self.blobs = {}
        self.size_per_s = float("inf")

    async def read_blob(self, run_id, blob_id, timeout_s, allocate=None):
        if blob_id not in self.blobs:
            raise ClusterUnavailableError("no replica has the blob")
        data = self.blobs[blob_id]
        if len(data) / self.size_per_s > timeout_s:
            raise ClusterUnavailableError(f"the read exceeds {timeout_s=}")
        view = allocate(len(data)) if allocate else memoryview(bytearray(len(data)))
        view[:] = data
        return view


class DataNode:
    def __init__(self, listener, credentials, memory_limit, directory):
        self.worker_id = generate_worker_id(listener.address)
        self.blob_reader = FakeBlobReader()
        self.plane = DataPlane(
            listener, credentials, self.worker_id, memory_limit, directory, self.blob_reader
        )
        self.store, self.counters = self.plane.store, self.plane.counters
        self.listener = listener
        self._is_closed = False

    async def add_output(self, task_index, size, reader_count=1):
        data = os.urandom(size)
        reference = OutputReference(
            task_index, compute_digest(data), size, self.worker_id, 0, None, False, reader_count
        )
        await self.store.add_data(build_key(reference), data)
        return reference

    def start_fetch(self, references, urgency_key=1.0, relay=None):
        """Return a future of `(missing, error)`."""
        result = asyncio.get_running_loop().create_future()
        if self.plane.fetcher.fetch_inputs(
            RUN_ID,
            references,
            urgency_key,
            lambda *outcome: result.set_result(outcome),
            relay=relay,
        ):
            result.set_result(([], None))
        return result

    async def fetch_and_verify(self, references, urgency_key=1.0, relay=None):
        assert await self.start_fetch(references, urgency_key, relay) == ([], None)
        for reference in references:
            assert compute_digest(read_object(self.store, build_key(reference))) == reference.digest

    def close(self):
        if not self._is_closed:
            self._is_closed = True
            self.listener.close()
            self.plane.close()


def create_credentials(directory, uses_tls):
    credentials = create_node_credentials()
    return add_certificates(credentials, directory) if uses_tls else credentials


@contextlib.asynccontextmanager
async def start_nodes(directory, count, uses_tls=False, memory_limit=256 * MIB, host="127.0.0.1"):
    credentials = create_credentials(directory, uses_tls)
    nodes = []
    try:
        for index in range(count):
            listener = Listener(credentials)
            await listener.start(f"{host}:0")
            nodes.append(DataNode(listener, credentials, memory_limit, directory / str(index)))
        yield nodes
    finally:
        for node in nodes:
            node.close()
        await asyncio.sleep(0.01)
