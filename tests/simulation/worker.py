"""The production scheduler, with models of its runner and its leader link."""

import itertools
from functools import partial

from caravel.protocol.identifiers import build_output_blob_id
from caravel.protocol.limits import MAX_INLINE_OUTPUT_SIZE, MIB
from caravel.protocol.tasks import TaskFailure, TaskOutput
from caravel.protocol.worker_messages import (
    ClaimTasks,
    HandOver,
    Register,
    StoreToWorker,
    WorkerToStore,
)
from caravel.worker.scheduling.heartbeats import HEARTBEAT_INTERVAL_S
from caravel.worker.scheduling.scheduler import Scheduler
from tests.simulation.connection import FakeConnection
from tests.simulation.environment import Process
from tests.simulation.store import upload_blob
from tests.simulation.workload import RETRY_COUNT, Behavior

LEADER_PROBE_INTERVAL_S = 0.25
BATCH_DURATION_S = 0.003
LINK_RATE = 1e9


class FakeRunner:
    """Implements `Runner`. An output is represented by (run ID, task index, digest)."""

    def __init__(self, worker, system):
        self.objects = set()
        self.events = None
        self._worker, self._system, self._clock = worker, system, system.clock

    def _is_local(self, run_id, output):
        key = run_id, output.task_index, output.digest
        return output.inline_data is not None or key in self.objects

    def copy_output(self, run_id, output):
        """Try to make `output` local, and return whether it is."""
        key = run_id, output.task_index, output.digest
        holder = self._system.workers.get(output.holder)
        # The checker proves separately that every stored output has a copy.
        if output.is_stored or (
            holder and self._worker.can_reach(holder) and key in holder.runner.objects
        ):
            self.objects.add(key)
        return self._is_local(run_id, output)

    def fetch_inputs(self, spec, deadline_s):
        if all(self._is_local(spec.run_id, output) for output in spec.inputs):
            return True
        delay = self._clock.random.expovariate(1 / self._system.fetch_latency_s)
        self._worker.process.call_later(delay, self._finish_fetch, spec, list(spec.inputs))
        return False

    def prefetch_outputs(self, run_id, references, deadline_s):
        for output in references:
            self.copy_output(run_id, output)

    def release_inputs(self, spec):
        self._system.counters["released inputs"] += 1

    def _finish_fetch(self, spec, inputs):
        missing = [output for output in inputs if not self.copy_output(spec.run_id, output)]
        self._system.counters["unreachable inputs"] += len(missing)
        self.events.handle_inputs_fetched(spec, missing)

    def execute_task(self, spec):
        if not all(self._is_local(spec.run_id, output) for output in spec.inputs):
            self._worker.process.call_later(0, self.events.handle_task_interrupted, spec)
            return
        task = self._system.workloads[spec.run_id].get_task(spec.task_index, spec.arguments)
        if self._worker.node in task.declining_nodes:
            failure = TaskFailure("declined", "ImportError", "injected")
            self._worker.process.call_later(0, self.events.handle_task_failure, spec, failure)
            return
        self._record_execution(spec)
        self._worker.process.call_later(task.duration_s, self._finish_execution, spec, task)

    def execute_batch(self, specs):
        batch = []
        for spec in specs:
            if not all(self._is_local(spec.run_id, output) for output in spec.inputs):
                break
            batch.append(spec)
        if batch:
            self._worker.process.call_later(BATCH_DURATION_S, self._end_batch, batch)
        return len(batch)

    def _end_batch(self, batch):
        def can_continue(spec):
            task = self._system.workloads[spec.run_id].get_task(spec.task_index, spec.arguments)
            return task.behavior is Behavior.DETERMINISTIC and task.duration_s < BATCH_DURATION_S

        finished_specs = list(itertools.takewhile(can_continue, batch[:-1]))
        last_spec, *revoked_specs = batch[len(finished_specs) :]
        self._system.counters["batches"] += 1
        self.events.handle_slot_transferred(last_spec)
        for spec in finished_specs:
            self._finish_execution(spec, self._record_execution(spec))
        for spec in revoked_specs:
            self.events.handle_task_interrupted(spec)
        self.execute_task(last_spec)

    def _record_execution(self, spec):
        self._system.checker.check_execution(spec)
        task = self._system.workloads[spec.run_id].get_task(spec.task_index, spec.arguments)
        task.execution_count += 1
        task.latest_execution = max(task.latest_execution, (spec.epoch, self._worker.worker_id))
        self._system.counters["restores" if spec.expected_digest else "executions"] += 1
        return task

    def _finish_execution(self, spec, task):
        if task.behavior is Behavior.KILLS_WORKER:
            self._worker.was_killed_by_task = True
            self._system.kill_worker(self._worker)
            return
        if task.behavior is Behavior.FAILING or (
            task.behavior is Behavior.FLAKY and task.failure_count < RETRY_COUNT
        ):
            task.failure_count += 1
            self.events.handle_task_failure(
                spec, TaskFailure("exception", "ValueError", "injected")
            )
            return
        if task.behavior is Behavior.RETURNS_GRAPH:
            workload = self._system.workloads[spec.run_id]
            graph, digest = workload.draw_returned_graph(self._clock.random, task)
            output = TaskOutput(digest, 0, None, self._clock.now, task.duration_s)
            output.returned_graph = graph
            self._start_upload(spec, output)
            self.events.handle_slot_released(spec)
            return
        digest = task.compute_digest([output.digest for output in spec.inputs], self._clock.random)
        output = TaskOutput(digest, task.output_size, None, self._clock.now, task.duration_s)
        is_restore = spec.expected_digest is not None
        if task.output_size <= MAX_INLINE_OUTPUT_SIZE and not is_restore:
            output.inline_data = digest
        else:
            self.objects.add((spec.run_id, spec.task_index, digest))
        if spec.is_durable and output.inline_data is None and not is_restore:
            self._start_upload(spec, output)
            self.events.handle_slot_released(spec)
        else:
            self.events.handle_task_success(spec, output)

    def upload_output(self, spec, output):
        self._system.counters["stale receipts"] += 1
        self._start_upload(spec, output)

    def _start_upload(self, spec, output):
        def report_success(receipts):
            output.receipts = receipts
            self.events.handle_task_success(spec, output)

        blob_id = build_output_blob_id(spec.run_id, output.digest)
        if output.returned_graph:
            [blob_id] = output.returned_graph.plan.stored_blob_ids
        upload_blob(self._system, self._worker.node, self._worker.process, blob_id, report_success)

    def discard_output(self, run_id, task_index, digest):
        self.objects.discard((run_id, task_index, digest))

    def mark_consumed(self, run_id, task_indices):
        self.objects = {
            key for key in self.objects if key[0] != run_id or key[1] not in task_indices
        }

    def release_run(self, run_id):
        self.objects = {key for key in self.objects if key[0] != run_id}

    def is_memory_scarce(self):
        return self._system.is_memory_scarce

    def get_link_rate(self):
        return LINK_RATE

    def get_memory_size(self):
        return 0


class Worker:
    """One worker process on the machine `node`. Implements `SchedulerHost`."""

    def __init__(self, system, node, worker_id):
        self.node, self.worker_id = node, worker_id
        self._system, self._clock, self._network = system, system.clock, system.network
        self._slot_count = system.slot_count or self._clock.random.randint(1, 3)
        self._memory_limit = system.memory_limit or (64 if system.is_memory_scarce else 4096) * MIB
        self._connection = None
        self._leader_term = 0
        self.was_killed_by_task = False
        self.isolated_claims = {}  # Request ID to run ID and task index.
        self.process = Process(self._clock, self._validate_state)
        self.runner = FakeRunner(self, system)
        self.scheduler = Scheduler(
            worker_id, self._slot_count, self._memory_limit, self, self.runner
        )
        self.runner.events = self.dispatcher = self.scheduler.dispatcher
        self.process.call_later(0, self._follow_leader)
        self.process.call_later(
            self._clock.random.uniform(0, HEARTBEAT_INTERVAL_S), self._handle_tick
        )

    def get_time(self):
        return self._clock.now

    def call_later(self, delay_s, callback):
        self.process.call_later(delay_s, callback)

    def send_to_store(self, shard_index, message):
        if isinstance(message, ClaimTasks) and message.is_isolated:
            self.isolated_claims[message.request_id] = message.run_id, message.tasks[0][0]
        if self._connection is not None:
            self._connection.send(message)

    def can_reach(self, peer):
        return peer.process.is_alive and self._network.can_connect(self.node, peer.node)

    def is_idle(self):
        state = self.scheduler.state
        return not (state.runs or state.is_draining) and state.free_slot_count == self._slot_count

    def _validate_state(self):
        if self._system.validates_workers:
            self.scheduler.state.validate_invariants()

    def kill(self, closes_connections):
        self.process.is_alive = False
        if closes_connections and self._connection is not None:
            self._connection.close()

    def start_drain(self):
        self.scheduler.start_drain()
        self._exit_when_drained()

    def _exit_when_drained(self):
        if self.scheduler.is_drained():
            self._system.kill_worker(self)
        self.process.call_later(0.1, self._exit_when_drained)

    def _handle_tick(self):
        self.process.call_later(HEARTBEAT_INTERVAL_S, self._handle_tick)
        self.scheduler.handle_tick()

    def _follow_leader(self):
        self.process.call_later(LEADER_PROBE_INTERVAL_S, self._follow_leader)
        is_connected = self._connection is not None and not self._connection.is_closed
        leaders = [
            leader
            for leader in self._system.shard.get_leaders()
            if self._network.can_connect(self.node, leader.index)
            and (not is_connected or leader.core.state.term > self._leader_term)
        ]
        if leaders:
            self._connect_to_leader(self._clock.random.choice(leaders))

    def _connect_to_leader(self, leader):
        if self._connection is not None:
            self._connection.close()
        local = FakeConnection(self._clock, self._network, self.node, self.process, StoreToWorker)
        remote = FakeConnection(
            self._clock, self._network, leader.index, leader.process, WorkerToStore
        )
        local.peer, remote.peer, local.on_message = remote, local, self._handle_store_message
        self._connection, self._leader_term = local, leader.core.state.term
        leader.process.run_step(leader.application.accept_connection, remote)
        local.send(
            Register(self.worker_id, self.node, self._slot_count, "3.11", self._memory_limit)
        )
        self.scheduler.handle_store_connect(0)

    def _handle_store_message(self, message):
        if isinstance(message, HandOver) and not self.scheduler.state.is_draining:
            outputs = filter(partial(self.runner.copy_output, message.run_id), message.outputs)
            self.scheduler.adopt_outputs(message.run_id, list(outputs))
        self.scheduler.handle_store_message(0, message)
