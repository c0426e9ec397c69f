"""The production schedulers and leaders of many shards, with modelled logs, links and executors.

CPUs take no time. There are no faults and no memory limits: `system_scenario` has those.
"""

import itertools
import random
from collections import Counter, defaultdict
from functools import partial
from types import SimpleNamespace

from msgspec import msgpack

from benchmarks.workloads.functions import STALL_RANGE_S
from caravel.protocol.identifiers import generate_run_id
from caravel.protocol.limits import GIB
from caravel.protocol.speeds import WorkerSpeed
from caravel.protocol.tasks import TaskOutput
from caravel.protocol.worker_messages import Register, StoreToWorker, WorkerToStore
from caravel.store.blobs.ledger import BlobLedger
from caravel.store.commands import AddRun, Batch, ClientCommand
from caravel.store.leader.run_windows import RunWindows
from caravel.store.leader.worker_gateway import TICK_INTERVAL_S, WorkerGateway
from caravel.store.runs.record import RunHeader
from caravel.store.state import ShardState
from caravel.worker.data.wire import compute_slack_s
from caravel.worker.scheduling.heartbeats import HEARTBEAT_INTERVAL_S
from caravel.worker.scheduling.scheduler import Scheduler
from tests.run_driver import build_plan, build_template
from tests.simulation.connection import get_decoder
from tests.simulation.environment import Clock
from tests.simulation.mix.links import Copy, Link, Links
from tests.simulation.mix.waits import TaskTimes
from tests.simulation.store import FakeHistory

MESSAGE_LATENCY_S = 0.001
BATCH_INTERVAL_S = 0.004
LOG_LATENCY_S = 0.02
START_DELAY_S = 0.008
FORK_DELAY_S = 0.03  # If the worker has no idle executor of the run.
STOP_DELAY_S = 0.002  # Until a task is suspended.
MEMORY_LIMIT = 8 * GIB
PAIR_RATE = 2e8  # Bytes per second between two machines.
RATE_ERROR = 0.1  # The standard deviation of the logarithm of a measured link rate.


class Channel:
    """One direction of a connection. Messages are encoded, so the two ends share no object."""

    def __init__(self, cluster, message_type):
        self.on_message = self.peer = None
        self._cluster, self._decode = cluster, get_decoder(message_type).decode
        self._frames = []

    def defer_message(self, message):
        self._frames.append(msgpack.encode(message))
        self._cluster.message_counts[type(message).__name__] += 1
        for load in getattr(message, "loads", ()):
            self._cluster.record_passed_load(load)

    def send(self, message):
        self.defer_message(message)
        self.flush()

    def flush(self):
        frames, self._frames = self._frames, []
        self._cluster.clock.call_later(MESSAGE_LATENCY_S, self.peer.receive_frames, frames)

    def receive_frames(self, frames):
        for frame in frames:
            self.on_message(self._decode(frame))

    def poll_transfer_progress(self):
        return False


class Leader:
    """A shard whose log takes a constant time. It stands in for its own `CommandBatcher`."""

    def __init__(self, cluster):
        self.queued_commands = []
        ledger = BlobLedger(1)
        ledger.are_receipts_current = lambda *_: True
        self.state = ShardState(FakeHistory(), ledger)
        self.windows = RunWindows(self.state.table.runs.get, self._queue_command)
        self.add_command, self.is_closed = self.windows.add_command, False
        self.gateway = WorkerGateway(self.state, self, lambda: cluster.leaders)
        self._cluster, self._clock, self._log_indices = cluster, cluster.clock, itertools.count(1)
        self._clock.call_later(self._clock.random.random() * TICK_INTERVAL_S, self._handle_tick)

    def count_commands(self):
        return len(self.queued_commands) + self.windows.waiting_count

    def is_overloaded(self):
        return False

    def _queue_command(self, command):
        if not self.queued_commands:
            self._clock.call_later(BATCH_INTERVAL_S, self._propose_batch)
        self.queued_commands.append(command)

    def _propose_batch(self):
        batch = Batch(proposed_at=self._clock.now, commands=self.queued_commands.copy())
        self.queued_commands.clear()
        self._clock.call_later(LOG_LATENCY_S, self._apply_batch, batch)

    def _apply_batch(self, batch):
        effects = self.state.apply_batch(next(self._log_indices), batch, is_leader=True)
        self.gateway.handle_effects(effects)
        for result in effects.final_results:
            self._cluster.runs[result.info.id].finished_at = self._clock.now

    def _handle_tick(self):
        self._clock.call_later(TICK_INTERVAL_S, self._handle_tick)
        self.gateway.handle_tick()


class Worker:
    """Implements `SchedulerHost` and `Runner`."""

    def __init__(self, cluster, worker_id, slot_count, link_rate):
        self.worker_id, self.link = worker_id, Link(link_rate)
        self._cluster, self._clock = cluster, cluster.clock
        self.call_later = self._clock.call_later
        self._copies = defaultdict(dict)  # By run ID, then by task index.
        self._idle_executor_counts = Counter()  # By run ID.
        self._fetches = set()
        # By the ID of a spec: when a running task ends, and a suspended one's stop and former end.
        self._end_times, self._suspensions = {}, {}
        self._executions = {}  # By the `id` of the spec: when its slot and its function started.
        self.scheduler = Scheduler(worker_id, slot_count, MEMORY_LIMIT, self, self)
        measured_rate = link_rate * self._clock.random.lognormvariate(0, RATE_ERROR)
        self.scheduler.state.speed = WorkerSpeed(receive_rate=int(measured_rate))
        self._add_task, self.scheduler.state.add_task = self.scheduler.state.add_task, self.add_task
        self._events, self._channels = self.scheduler.dispatcher, []
        for shard_index, leader in enumerate(cluster.leaders):
            local, remote = Channel(cluster, StoreToWorker), Channel(cluster, WorkerToStore)
            local.peer, remote.peer = remote, local
            local.on_message = partial(self.scheduler.handle_store_message, shard_index)
            self._channels.append(local)
            leader.gateway.accept_connection(remote)
            local.send(Register(worker_id, worker_id, slot_count, "3.11", MEMORY_LIMIT))
            self.scheduler.handle_store_connect(shard_index)
        self.call_later(self._clock.random.uniform(0, HEARTBEAT_INTERVAL_S), self._handle_tick)

    def _handle_tick(self):
        self.call_later(HEARTBEAT_INTERVAL_S, self._handle_tick)
        self.scheduler.handle_tick()

    def add_task(self, run, spec, is_pinned):
        task = self._cluster.runs[spec.run_id].times[spec.task_index]
        task.worker_id, task.group_index = self.worker_id, spec.group_index
        task.urgency_key, task.queued_at = run.urgency_key, self._clock.now
        task.first_queued_at = task.first_queued_at or task.queued_at
        self._add_task(run, spec, is_pinned)

    def get_time(self):
        return self._clock.now

    def send_to_store(self, shard_index, message):
        self._channels[shard_index].send(message)

    def _request_copies(self, run_id, references, urgency_key):
        """Return those that are incomplete."""
        copies, incomplete_copies = self._copies[run_id], []
        for reference in references:
            if reference.inline_data is not None:
                continue
            if (copy := copies.get(reference.task_index)) is None:
                others = self._cluster.runs[run_id].copies[reference.task_index]
                copy = copies[reference.task_index] = Copy(self.link, reference.size, 0, others)
                others.append(copy)
            if not copy.is_complete:
                incomplete_copies.append(copy)
                due_at = self._clock.now + compute_slack_s(urgency_key)
                self._cluster.links.start_transfer(copy, due_at)
                copy.waiters[None] = partial(self._end_fetch, copy)
                self._fetches.add(copy)
        return incomplete_copies

    def _end_fetch(self, copy):
        self._fetches.discard(copy)
        if not self._fetches:
            self._events.handle_link_idle()

    def fetch_inputs(self, spec, urgency_key):
        times = self._cluster.runs[spec.run_id].times[spec.task_index]
        times.fetched_at = times.runnable_at = self._clock.now
        copies = set(self._request_copies(spec.run_id, spec.inputs, urgency_key))

        def record_arrival(copy):
            copies.remove(copy)
            if not copies:
                times.runnable_at = self._clock.now
                self._events.handle_inputs_fetched(spec, [])

        for copy in copies:
            copy.waiters[spec.task_index] = partial(record_arrival, copy)
        return not copies

    def prefetch_outputs(self, run_id, references, urgency_key):
        self._request_copies(run_id, references, urgency_key)

    def release_inputs(self, spec):
        for reference in spec.inputs:
            copy = self._copies[spec.run_id].get(reference.task_index)
            was_awaited = copy and copy.waiters.pop(spec.task_index, None) and copy.source
            if was_awaited and len(copy.waiters) == 1 and not copy.reader_count:
                self._cluster.links.stop_transfer(copy)
                self._end_fetch(copy)

    def execute_task(self, spec):
        run, delay_s = self._cluster.runs[spec.run_id], START_DELAY_S
        if self._idle_executor_counts[spec.run_id]:
            self._idle_executor_counts[spec.run_id] -= 1
        else:
            delay_s += FORK_DELAY_S
        task = run.times[spec.task_index]
        task.started_at, task.executor_s = self._clock.now, delay_s
        task.started_key = self.scheduler.state.runs[spec.run_id].urgency_key
        self._executions[id(spec)] = self._clock.now, self._clock.now + delay_s
        self._cluster.attempt_counts["second"] += bool(spec.second_attempt_limit_s)
        delay_s += run.durations_s[spec.task_index] + run.draw_stall_s(spec)
        self._schedule_end(spec, delay_s)

    def _schedule_end(self, spec, delay_s):
        end_time = self._end_times[id(spec)] = self._clock.now + delay_s
        self._clock.call_at(end_time, self._finish_task, spec, end_time)

    def suspend_task(self, spec):
        def stop_executor():
            if end_time := self._end_times.pop(id(spec), None):
                self._suspensions[id(spec)] = self._clock.now, end_time
                self._cluster.attempt_counts["suspended"] += 1
                self._events.handle_suspension(spec, True)

        self.call_later(STOP_DELAY_S, stop_executor)

    def resume_task(self, spec):
        stopped_at, end_time = self._suspensions.pop(id(spec))
        times = self._executions[id(spec)]
        self._executions[id(spec)] = [time + self._clock.now - stopped_at for time in times]
        self._schedule_end(spec, end_time - stopped_at)

    def get_function_time_s(self, spec):
        return max(self._clock.now - self._executions[id(spec)][1], 0.0)

    def stop_task(self, spec):
        self._end_times.pop(id(spec), None)
        if times := self._executions.pop(id(spec), None):
            self._cluster.runs[spec.run_id].slot_s += self._clock.now - times[0]
        return times is not None

    def _finish_task(self, spec, end_time):
        if self._end_times.get(id(spec)) != end_time:
            return
        self.stop_task(spec)
        run = self._cluster.runs[spec.run_id]
        index, size = spec.task_index, run.sizes[spec.task_index]
        self._idle_executor_counts[spec.run_id] += 1
        run.times[index].finished_at = self._clock.now
        output = TaskOutput(b"%16d" % index, size, None, self._clock.now, run.durations_s[index])
        copies = run.copies[index]
        copies.append(Copy(self.link, size, size, copies))
        self._copies[spec.run_id][index] = copies[0]
        if size <= spec.max_inline_size:
            output.inline_data = bytes(size)
        elif spec.is_durable:
            output.receipts = []
            upload = Copy(self._cluster.store_link, size, 0, copies[:1])
            upload.waiters[None] = partial(self._events.handle_task_success, spec, output)
            urgency_key = self.scheduler.state.runs[spec.run_id].urgency_key
            self._cluster.links.start_transfer(
                upload, self._clock.now + compute_slack_s(urgency_key)
            )
            self._events.handle_slot_released(spec)
            return
        self._events.handle_task_success(spec, output)

    def release_run(self, run_id):
        self._copies.pop(run_id, None)

    def execute_batch(self, specs):
        return 0

    def export_outputs(self, run_id, task_indices, max_size):
        return []

    def is_awaiting_executor(self, spec):
        return False

    def mark_lineage_copies(self, run_id, references, released_indices):
        pass

    def mark_consumed(self, run_id, task_indices):
        pass

    def is_memory_scarce(self):
        return False

    def get_memory_size(self):
        return 0

    def get_link_rate(self):
        return self.link.rate


def sort_depth_first(shape):
    """Return the task indices in the order in which the compiler numbers them."""
    order, read_indices = {}, set(itertools.chain(*shape))
    stack = [(index, False) for index in reversed(range(len(shape))) if index not in read_indices]
    while stack:
        index, has_inputs = stack.pop()
        if has_inputs:
            order[index] = None
        elif index not in order:
            stack += [(index, True), *[(item, False) for item in reversed(shape[index])]]
    return list(order)


class Cluster:
    """Create and run it within `patch_global_state`."""

    def __init__(self, seed):
        self.clock, self._seed = Clock(seed), seed
        self.stall_share, self.is_speculative, self.attempt_counts = 0.0, None, Counter()
        self.links, self.store_link = Links(self.clock, PAIR_RATE), Link(1e12)
        self.runs, self.leaders, self.workers = {}, [], {}
        self.message_counts = Counter()  # Between workers and leaders, by type.
        self.load_totals = Counter()  # Of the loads that leaders have passed on.

    def start_nodes(self, shard_count, slot_count, link_rates):
        self.leaders += [Leader(self) for _ in range(shard_count)]
        for index, link_rate in enumerate(link_rates):
            worker_id = f"machine-{index}:1/0"
            self.workers[worker_id] = Worker(self, worker_id, slot_count, link_rate)
        self.clock.run_for(3)

    def record_passed_load(self, load):
        state, totals = self.workers[load.worker_id].scheduler.state, self.load_totals
        totals["count"] += 1
        if not load.is_idle():  # An idle worker has no reason to report again.
            totals["busy_count"] += 1
            totals["age_s"] += load.age_s
        if load.has_spare_slots(1):
            totals["spare_count"] += 1
            totals["wrong_count"] += state.free_slot_count <= state.queue.task_count

    def _draw_stall_s(self, run_number, spec):
        """A run's first attempts get the same stalls, whatever the options."""
        shape = self.runs[spec.run_id].shape
        if not self.stall_share or any(shape[index] for index in shape[spec.task_index]):
            return 0.0
        attempt_key = spec.epoch if spec.second_attempt_limit_s else 0
        generator = random.Random(f"{self._seed} {run_number} {spec.task_index} {attempt_key}")
        self.attempt_counts["stalled"] += (is_stalled := generator.random() < self.stall_share)
        return generator.uniform(*STALL_RANGE_S) * is_stalled

    def submit_run(self, shape, durations_s, sizes, function_names, user="user"):
        order = sort_depth_first(shape)
        positions = {index: position for position, index in enumerate(order)}
        shard_index = self.clock.random.randrange(len(self.leaders))
        run_id = generate_run_id(shard_index)
        run = self.runs[run_id] = SimpleNamespace(
            shape=[[positions[item] for item in shape[index]] for index in order],
            durations_s=[durations_s[index] for index in order],
            sizes=[sizes[index] for index in order],
            copies=[[] for _ in order],
            submitted_at=self.clock.now,
            finished_at=None,
            slot_s=0.0,
            draw_stall_s=partial(self._draw_stall_s, len(self.runs)),
        )
        run.times = [TaskTimes(run) for _ in order]
        templates = {
            name: build_template(
                name, function_blob_id=name.encode(), is_speculative=self.is_speculative
            )
            for name in set(function_names)
        }
        plan = build_plan(run.shape, [templates[function_names[index]] for index in order])
        operation = AddRun(RunHeader(run_id, None, user, 0), plan, 1, [], None)
        self.leaders[shard_index].add_command(ClientCommand(0, operation))
        return run
