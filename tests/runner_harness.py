"""Drives a `TaskRunner` and its real executors without a store or a scheduler."""

import asyncio
import contextlib
import itertools
import pickle

from caravel.configuration.worker_settings import WorkerSettings
from caravel.protocol.errors import ClusterUnavailableError
from caravel.protocol.identifiers import (
    compute_content_blob_id,
    generate_run_id,
    generate_worker_id,
)
from caravel.protocol.plan import TaskTemplate
from caravel.protocol.tasks import OutputReference, TaskSpec
from caravel.serialization.arguments.decoder import DIRECT_FORMAT
from caravel.serialization.values import serialize_value
from caravel.transport.credentials import create_node_credentials
from caravel.transport.listener import Listener
from caravel.worker.execution.task_runner import TaskRunner

CREDENTIALS = create_node_credentials()


class FakeBlobClient:
    def __init__(self):
        self.blobs = {}
        self.read_count = 0
        self.remaining_upload_failures = 0

    async def read_blob(self, run_id, blob_id, timeout_s, allocate, semaphore):
        self.read_count += 1
        view = allocate(len(self.blobs[blob_id]))
        view[:] = self.blobs[blob_id]
        return view

    async def upload_blobs(self, shard_index, blobs, timeout_s, waits_for_queue):
        if self.remaining_upload_failures:
            self.remaining_upload_failures -= 1
            raise ClusterUnavailableError("no quorum")
        self.blobs.update({blob_id: bytes(data) for blob_id, data in blobs.items()})
        return []


class RunnerHarness:
    def __init__(self, runner, blob_client, worker_id):
        self.worker_id = worker_id
        self.runner = runner
        self.blob_client = blob_client
        self.run_id = generate_run_id(0)
        self.events = asyncio.Queue()
        self._task_indices = itertools.count()

    def build_spec(self, function, inputs=(), timeout_s=None, is_durable=False):
        """Return a task that calls `function` with the values of `inputs`."""
        data = b"".join(serialize_value(function))
        blob_id = compute_content_blob_id(data)
        self.blob_client.blobs[blob_id] = data
        template = TaskTemplate(
            "function", blob_id, None, 0, timeout_s, False, client_key=b"client"
        )
        arguments = pickle.dumps((DIRECT_FORMAT, [(index,) for index in range(len(inputs))], ()))
        task_index = next(self._task_indices)
        return TaskSpec(
            self.run_id, task_index, 0, 0.0, template, arguments, [], list(inputs), is_durable
        )

    async def start_task(self, spec):
        if not self.runner.fetch_inputs(spec, 1.0):
            assert await self.events.get() == ("fetched", [])
        self.runner.execute_task(spec)

    async def run_task(self, spec):
        """Return the task's first event after its fetch."""
        await self.start_task(spec)
        return await self.events.get()

    async def produce_output(self, spec):
        kind, output = await self.run_task(spec)
        assert kind == "success", output
        return OutputReference(
            spec.task_index, output.digest, output.size, None, 0, output.inline_data, False
        )

    def get_shard_period(self, run_id):
        return None

    def has_peers(self):
        return False

    def reserve_upload(self, run_id, size, queued_size):
        return False

    def request_upload(self, spec, size, on_answer):
        return False

    def confirm_run(self, spec, on_answer):
        on_answer(True)

    def handle_link_idle(self):
        pass

    def handle_inputs_fetched(self, spec, missing):
        self.events.put_nowait(("fetched", missing))

    def handle_slot_released(self, spec):
        self.events.put_nowait(("released", None))

    def handle_slot_transferred(self, spec):
        self.events.put_nowait(("transferred", spec.task_index))

    def handle_task_success(self, spec, output):
        self.events.put_nowait(("success", output))

    def handle_task_failure(self, spec, failure):
        self.events.put_nowait(("failure", failure))

    def handle_task_interrupted(self, spec):
        self.events.put_nowait(("interrupted", None))


@contextlib.asynccontextmanager
async def open_harness(fork_server, directory, slots, memory_limit):
    listener = Listener(CREDENTIALS)
    await listener.start("127.0.0.1:0")
    settings = WorkerSettings(
        "worker", "127.0.0.1", slots, memory_limit, directory, fork_server.path
    )
    blob_client = FakeBlobClient()
    worker_id = generate_worker_id(listener.address)
    runner = TaskRunner(settings, worker_id, CREDENTIALS, listener, blob_client)
    runner.events = RunnerHarness(runner, blob_client, worker_id)
    try:
        await runner.start()
        yield runner.events
    finally:
        runner.close()
        listener.close()
