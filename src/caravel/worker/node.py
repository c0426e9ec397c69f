"""Wires the parts of a worker together, and runs them until the worker has drained."""

import asyncio
import gc
import logging
import os
import random
import signal
from collections.abc import Callable
from typing import Any

import uvloop

from caravel.configuration.cluster_file import ClusterConfig
from caravel.configuration.worker_settings import WorkerSettings
from caravel.protocol.content_messages import ContentLocation
from caravel.protocol.errors import CaravelError
from caravel.protocol.identifiers import RunId, WorkerId, generate_worker_id, get_shard_index
from caravel.protocol.late_fetch_messages import FetchAlternatives
from caravel.protocol.limits import MIB
from caravel.protocol.shard_map import ShardMap
from caravel.protocol.speeds import ProbeLink, SpeedVerdict
from caravel.protocol.worker_messages import (
    CodeBlobs,
    CommandResult,
    DrainRequest,
    HandOver,
    HoldersSuspected,
    InputCopies,
    Membership,
    ReadRunningTasks,
    RunningTasks,
    SaveOutputs,
    StoreToWorker,
)
from caravel.store_client.blobs.client import BlobClient
from caravel.system.heap_trimming import trim_heap_periodically
from caravel.transport.addresses import join_address
from caravel.transport.listener import Listener
from caravel.transport.metrics import NodeMetrics, serve_metrics
from caravel.worker.cpu_type import compute_cpu_type
from caravel.worker.execution.output_spreading import OutputSpreader
from caravel.worker.execution.task_runner import TaskRunner
from caravel.worker.network import WorkerNetwork
from caravel.worker.scheduling.heartbeats import HEARTBEAT_INTERVAL_S
from caravel.worker.scheduling.resource_queue import ResourceQueue
from caravel.worker.scheduling.scheduler import Scheduler
from caravel.worker.scheduling.suspension_policy import measure_suspended_s
from caravel.worker.scheduling.tasks import RUNNING, SUSPENDED
from caravel.worker.speeds.meters import start_speed_reporter

logger = logging.getLogger(__name__)

DRAIN_TIMEOUT_S = 300.0
DRAIN_POLL_INTERVAL_S = 0.05
GC_THRESHOLD = 20_000
MMAP_THRESHOLD_SIZE = 1 * MIB


class WorkerNode:
    def __init__(
        self,
        config: ClusterConfig,
        settings: WorkerSettings,
        listener: Listener,
        on_drain: Callable[[], None],
    ) -> None:
        worker_id = generate_worker_id(listener.address, compute_cpu_type())
        self._config = config
        self._on_drain = on_drain
        self._loop = asyncio.get_running_loop()
        self._network = WorkerNetwork(worker_id, config, settings)
        blob_client = BlobClient(self._network.shards, config.credentials)
        spreader = None
        if config.object_storage is None:  # Uploads to a bucket do not use the replicas' links.
            spreader = OutputSpreader(self._network.shards, blob_client, self._network.pins)
        self._runner = TaskRunner(
            settings, worker_id, config.credentials, listener, blob_client, spreader
        )
        self._scheduler = Scheduler(
            worker_id, settings.slots, settings.memory_limit, self._network, self._runner
        )
        self._scheduler.state.resources = ResourceQueue(settings.pool, settings.resources)
        if self._runner.installer:
            self._scheduler.set_installer(self._runner.installer)
        self._speeds = start_speed_reporter(self._scheduler, self._network, self._runner.data_plane)
        self._registration: asyncio.Future[None] = self._loop.create_future()
        self._drain_request = asyncio.Event()
        self._adoptions: dict[tuple[WorkerId | None, RunId, int], asyncio.Task[None]] = {}

        self._runner.events = self._scheduler.dispatcher
        self._network.on_store_connect = self._handle_store_connect
        self._network.on_store_message = self._handle_store_message
        self._runner.data_plane.relay.send_to_store = self._network.send_if_connected
        self._runner.data_plane.fetcher.late_sources.report_fetch = lambda report: (
            self._network.send_if_connected(get_shard_index(report.run_id), report)
        )
        self._network.on_fatal_error = self._handle_fatal_error
        serve_metrics(listener, self._collect_metrics)

    async def run_until_drained(self, on_ready: Callable[[], None]) -> None:
        try:
            await self._runner.start()
            self._network.update_shards(self._config.build_shard_map())
            await self._registration
            self._loop.add_signal_handler(signal.SIGTERM, self._drain_request.set)
            on_ready()
            self._loop.call_later(random.uniform(0, HEARTBEAT_INTERVAL_S), self._handle_tick)
            await self._drain_request.wait()
            await self._drain_worker()
        finally:
            self._network.close()
            self._runner.close()

    async def _drain_worker(self) -> None:
        self._on_drain()
        logger.info("draining")
        self._scheduler.start_drain(lambda: self._runner.data_plane.counters.sent_bytes)
        try:
            async with asyncio.timeout(DRAIN_TIMEOUT_S):
                while not self._scheduler.is_drained():
                    await asyncio.sleep(DRAIN_POLL_INTERVAL_S)
        except TimeoutError:
            logger.warning("exiting after drain_timeout_s=%s; work will be redone", DRAIN_TIMEOUT_S)

    def _handle_tick(self) -> None:
        self._loop.call_later(HEARTBEAT_INTERVAL_S, self._handle_tick)
        self._network.poll_links()
        self._scheduler.handle_tick()
        self._speeds.handle_tick()

    def _handle_store_connect(self, shard_index: int) -> None:
        self._scheduler.handle_store_connect(shard_index)
        self._speeds.handle_store_connect(shard_index)

    def _handle_store_message(self, shard_index: int, message: StoreToWorker) -> None:
        if type(message) is CommandResult:
            self._scheduler.handle_store_message(shard_index, message)
            return
        if type(message) is CodeBlobs:
            for blob_id, data in message.blobs.items():
                self._runner.blobs.add_code(blob_id, data)
            return
        if type(message) is ContentLocation:
            self._runner.data_plane.relay.handle_location(shard_index, message)
            return
        if type(message) is FetchAlternatives:
            self._runner.data_plane.fetcher.handle_alternatives(message)
            return
        if type(message) is InputCopies:
            run = self._scheduler.state.track_run(message.run_id)
            for copy in message.copies:
                if self._runner.data_plane.store.import_copy(message.run_id, copy):
                    run.fetched_indices.add(copy.task_index)
            return
        if type(message) is ShardMap:
            self._network.update_shards(message, shard_index)
            return
        if type(message) is Membership:
            if not self._registration.done():
                self._registration.set_result(None)
        elif type(message) is HoldersSuspected:
            self._runner.data_plane.fetcher.sources.suspect_sources(
                message.worker_ids, message.are_unreachable
            )
        elif type(message) is HandOver:
            self._handle_hand_over(message)
        elif type(message) is SaveOutputs:
            self._scheduler.state.track_run(message.run_id)
            self._runner.save_outputs(message, self._scheduler.finish_save)
        elif type(message) is ReadRunningTasks:
            self._network.send_to_store(shard_index, self._report_running_tasks(message))
        elif isinstance(message, SpeedVerdict | ProbeLink):
            self._speeds.handle_message(message)
        elif type(message) is DrainRequest:
            self._drain_request.set()
        self._scheduler.handle_store_message(shard_index, message)

    def _report_running_tasks(self, request: ReadRunningTasks) -> RunningTasks:
        now, state = self._network.get_time(), self._scheduler.state
        elapsed_times, suspensions = [], {}
        for task in (*state.slot_holders, *state.suspended_tasks):
            if task.state in (RUNNING, SUSPENDED) and task.spec.run_id == request.run_id:
                task_index, elapsed_s = task.spec.task_index, now - task.started_at
                elapsed_times.append((task_index, task.spec.epoch, elapsed_s + task.suspended_s))
                if suspended_s := measure_suspended_s(task, now):
                    suspensions[task_index] = suspended_s, task.state is SUSPENDED
        logs = self._runner.list_running_logs(request.run_id) if request.includes_logs else []
        return RunningTasks(request.request_id, elapsed_times, logs, suspensions)

    def _handle_fatal_error(self, error: CaravelError) -> None:
        if self._registration.done():
            logger.error("a store replica refused this worker: %s", error)
        else:
            self._registration.set_exception(error)

    def _handle_hand_over(self, message: HandOver) -> None:
        key = message.outputs[0].holder, message.run_id, message.outputs[0].task_index
        if self._drain_request.is_set():  # A copy would only take the link from another peer.
            self._runner.retain_outputs(message.run_id, message.outputs)
        elif key not in self._adoptions:
            task = self._adoptions[key] = self._loop.create_task(self._adopt_outputs(message))
            task.add_done_callback(lambda _: self._adoptions.pop(key))

    async def _adopt_outputs(self, message: HandOver) -> None:
        self._scheduler.state.track_run(message.run_id)
        outputs = await self._runner.copy_outputs(message.run_id, message.outputs)
        if not self._drain_request.is_set():
            self._scheduler.adopt_outputs(message.run_id, outputs)

    async def _collect_metrics(self) -> NodeMetrics:
        state, dispatcher = self._scheduler.state, self._scheduler.dispatcher
        values: dict[str, float] = {
            "worker_slots": state.slot_count,
            "worker_busy_slots": state.slot_count - state.free_slot_count,
            "worker_queued_tasks": state.queue.task_count + state.resources.task_count,
            "worker_deferred_tasks": sum(map(len, state.deferred_tasks.values())),
            "worker_runs": len(state.runs),
            "worker_memory_bytes": self._runner.get_memory_size(),
            "worker_tasks_executed_total": dispatcher.executed_task_count,
            "worker_delegations_total": self._scheduler.placer.delegation_count,
            **self._runner.get_metrics(),
            **self._speeds.get_metrics(),
        }
        unhealthy_reason = self._network.describe_disconnection()
        if self._runner.data_plane.store.spill.threads.is_hung:
            unhealthy_reason = "the disk of its spill directory does not answer"
        return NodeMetrics(values, unhealthy_reason, histograms=self._network.commit_latencies)


def _handle_loop_error(loop: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
    """Exit after an internal error: a live worker would hold the affected task forever."""
    loop.default_exception_handler(context)
    # A plain future's error is unretrieved if its waiter was cancelled. No code was interrupted.
    if context.get("exception") is not None and type(context.get("future")) is not asyncio.Future:
        os._exit(os.EX_SOFTWARE)


def run_worker_node(
    config: ClusterConfig,
    settings: WorkerSettings,
    on_ready: Callable[[str], None],
    on_drain: Callable[[], None],
) -> None:
    async def run_node() -> None:
        asyncio.get_running_loop().set_exception_handler(_handle_loop_error)
        trim_heap_periodically()
        listener = Listener(config.credentials)
        await listener.start(join_address(settings.host, settings.port))
        try:
            node = WorkerNode(config, settings, listener, on_drain)
            await node.run_until_drained(lambda: on_ready(listener.address))
        finally:
            # A late callback must not change the exit code, or the supervisor would restart it.
            asyncio.get_running_loop().set_exception_handler(None)
            listener.close()

    gc.set_threshold(GC_THRESHOLD)
    # Freeing a mapped block raises malloc's dynamic mmap and trim thresholds (see mallopt(3)), so
    # that the heap does not return pages that the next burst of small objects faults in again.
    bytes(MMAP_THRESHOLD_SIZE)
    uvloop.run(run_node())
