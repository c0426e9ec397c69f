"""Run the Caldera mix in simulated time, on the production scheduler and leader logic.

Raft, executors and links are fixed delays, and no process has a CPU limit. The script works on a
checkout of either design: `PYTHONPATH=src:. python simulate_mix.py --rate 1920 --seed 1`.
"""

import argparse
import heapq
import inspect
import itertools
import json
import random
import time
from collections import Counter, defaultdict
from functools import partial
from types import SimpleNamespace
from unittest.mock import patch

import numpy as np
from msgspec import msgpack

from benchmarks.harness.ideal import simulate_ideal_latencies
from benchmarks.workloads.options import add_mix_arguments, prepare_arrivals
from benchmarks.workloads.scenarios import FLOOD_USER
from benchmarks.workloads.shapes import compute_depths
from caravel.protocol.identifiers import compute_content_blob_id
from caravel.protocol.tasks import BlobReceipt, TaskOutput
from caravel.protocol.worker_messages import Register, StoreToWorker, WorkerToStore
from caravel.store.blobs.ledger import BlobLedger
from caravel.store.commands import AddRun, ClientCommand
from caravel.store.leader.batcher import CommandBatcher
from caravel.store.leader.worker_gateway import TICK_INTERVAL_S, WorkerGateway
from caravel.store.runs.record import RunHeader
from caravel.store.state import ShardState
from caravel.worker.scheduling.heartbeats import HEARTBEAT_INTERVAL_S
from caravel.worker.scheduling.scheduler import Scheduler
from tests.run_driver import build_plan, build_template
from tests.simulation import environment
from tests.simulation.store import FakeHistory

ONE_WAY_S, DISPATCH_S, EXECUTOR_START_S, UPLOAD_S, CLIENT_S = 0.0007, 0.004, 0.01, 0.02, 0.03
START_S = 1.0
MAX_TRANSFER_COUNT = 4

environment.MAX_STEP_COUNT = 10**12
clock = environment.Clock(0)
counters = Counter()
leaders, workers, runs = [], {}, {}


class Connection:
    def __init__(self, message_type, direction):
        self._decode, self._direction = msgpack.Decoder(message_type).decode, direction
        self._frames, self._deferred_frames = [], []

    def defer_message(self, message):
        counters[f"{self._direction}:{type(message).__name__}"] += 1
        self._deferred_frames.append(msgpack.encode(message))

    def send(self, message):
        self.defer_message(message)
        self.flush()

    def flush(self):
        if self._deferred_frames and not self._frames:
            clock.call_later(0, self._write_frames)
        self._frames += self._deferred_frames
        self._deferred_frames = []

    def _write_frames(self):
        counters["packets"] += 1
        frames, self._frames = self._frames, []
        clock.call_later(ONE_WAY_S, self._deliver_frames, frames)

    def _deliver_frames(self, frames):
        for frame in frames:
            self.peer.on_message(self._decode(frame))


class Leader:
    def __init__(self, shard_index, shard_count, replication_s):
        self.shard_index, self._replication_s = shard_index, replication_s
        self.call_later, self._log_indices = clock.call_later, itertools.count(1)
        ledger = BlobLedger(3)
        ledger.are_receipts_current = lambda *_: True
        self.state = ShardState(FakeHistory(), ledger)
        start_timer = environment.Process(clock).start_timer
        loop = SimpleNamespace(call_later=start_timer, call_soon=lambda callback: None)
        with patch("asyncio.get_running_loop", lambda: loop):
            self.batcher = CommandBatcher(self, self.state.count_ready_tasks)
        has_network = "leaders" in inspect.signature(WorkerGateway).parameters
        get_shards = ([[]] * shard_count).copy
        self.gateway = WorkerGateway(self.state, self.batcher, get_shards, *[self] * has_network)
        clock.call_later(random.random() * TICK_INTERVAL_S, self._handle_tick)

    def list_connected_shards(self):
        return [leader.shard_index for leader in leaders if leader is not self]

    def send_message(self, shard_index, message):
        counters["exchanges"] += 1
        message = msgpack.decode(msgpack.encode(message), type=type(message))
        clock.call_later(ONE_WAY_S, leaders[shard_index].gateway.matcher.handle_exchange, message)

    def propose(self, payload):
        clock.call_later(self._replication_s, self._apply_batch)
        return True

    def _apply_batch(self):
        batch = self.batcher.proposed_batches.popleft()
        effects = self.state.apply_batch(next(self._log_indices), batch, True)
        self.batcher.propose_batches()
        self.gateway.handle_effects(effects)
        for result in effects.final_results:
            runs[result.info.id].finished_at = clock.now + CLIENT_S

    def _handle_tick(self):
        clock.call_later(TICK_INTERVAL_S, self._handle_tick)
        self.gateway.handle_tick()
        self.batcher.propose_batches()
        report = self.gateway.hints.backlogs.build_report(self.shard_index)
        for index in self.list_connected_shards():
            leaders[index].gateway.hints.backlogs.apply_report(report)


class Worker:
    """Implements `SchedulerHost` and `Runner`."""

    def __init__(self, worker_id, link, options):
        self.worker_id, self._link_rate = worker_id, options.link_rate * 1e6
        self.call_later, self._sequence = clock.call_later, itertools.count()
        self.link = link
        self._callbacks, self._requests, self._transfer_count = {}, [], 0
        self._idle_executors, self._fetching_specs = Counter(), {}
        self.scheduler = Scheduler(worker_id, options.slots, 1 << 34, self, self)
        self._events, self._connections = self.scheduler.dispatcher, []
        for leader in leaders:
            local, remote = Connection(WorkerToStore, "in"), Connection(StoreToWorker, "out")
            local.peer, remote.peer = remote, local
            local.on_message = partial(self.scheduler.handle_store_message, leader.shard_index)
            leader.gateway.accept_connection(remote)
            self._connections.append(local)
            local.send(Register(worker_id, worker_id, options.slots, "3.11", 1 << 34))
            self.scheduler.handle_store_connect(leader.shard_index)
        clock.call_later(random.random() * HEARTBEAT_INTERVAL_S, self._handle_tick)

    def _handle_tick(self):
        clock.call_later(HEARTBEAT_INTERVAL_S, self._handle_tick)
        self.scheduler.handle_tick()

    def get_time(self):
        return clock.now

    def send_to_store(self, shard_index, message):
        self._connections[shard_index].send(message)

    def fetch_inputs(self, spec, urgency_key):
        copies = runs[spec.run_id].copies
        outputs = [o for o in spec.inputs if o.holder and self not in copies[o.task_index]]
        pending_indices = {output.task_index for output in outputs}
        self._fetching_specs[id(spec)], requested_at = spec, clock.now

        def handle_arrival(task_index):
            pending_indices.remove(task_index)
            if not pending_indices and self._fetching_specs.pop(id(spec), None):
                runs[spec.run_id].fetch_times[spec.task_index] = requested_at, clock.now
                self._events.handle_inputs_fetched(spec, [])

        self.prefetch_outputs(spec.run_id, outputs, urgency_key, handle_arrival)
        if not outputs:
            del self._fetching_specs[id(spec)]
        return not outputs

    def prefetch_outputs(self, run_id, outputs, urgency_key, callback=lambda _: None):
        for output in outputs:
            if output.holder and self not in runs[run_id].copies[output.task_index]:
                key = run_id, output.task_index
                self._callbacks.setdefault(key, [False]).append(callback)
                heapq.heappush(self._requests, (urgency_key, next(self._sequence), key, output))
        self._start_transfers()

    def _start_transfers(self):
        while self._requests and self._transfer_count < MAX_TRANSFER_COUNT:
            _, _, key, output = heapq.heappop(self._requests)
            if (callbacks := self._callbacks.get(key)) is None or callbacks[0]:
                continue
            callbacks[0], self._transfer_count = True, self._transfer_count + 1
            sources = runs[key[0]].copies[key[1]] if output.size > 5e5 else [workers[output.holder]]
            source = min(sources, key=lambda worker: worker.link.send_idle_at).link
            transfer_s = output.size / self._link_rate
            source.send_idle_at = max(source.send_idle_at, clock.now) + transfer_s
            self.link.receive_idle_at = max(self.link.receive_idle_at, clock.now) + transfer_s
            counters["kb"] += output.size / 1e3
            end_time = max(source.send_idle_at, self.link.receive_idle_at) + 3 * ONE_WAY_S
            clock.call_at(end_time, self._finish_transfer, key)

    def _finish_transfer(self, key):
        self._transfer_count -= 1
        runs[key[0]].copies[key[1]][self] = None
        for callback in self._callbacks.pop(key)[1:]:
            callback(key[1])
        self._start_transfers()

    def release_inputs(self, spec):
        self._fetching_specs.pop(id(spec), None)

    def execute_task(self, spec):
        run = runs[spec.run_id]
        delay_s = DISPATCH_S + run.workflow.durations_s[spec.task_index]
        if self._idle_executors[run.user]:
            self._idle_executors[run.user] -= 1
        else:
            delay_s += EXECUTOR_START_S
            counters["executors"] += 1
        run.started_at[spec.task_index] = clock.now
        clock.call_later(delay_s, self._finish_task, spec, run)

    def _finish_task(self, spec, run):
        index = spec.task_index
        self._idle_executors[run.user] += 1
        run.copies[index][self] = None
        run.producers[index], run.ended_at[index] = self, clock.now
        size, duration_s = run.workflow.sizes[index], run.workflow.durations_s[index]
        output = TaskOutput(b"%d" % index, size, None, clock.now - duration_s, duration_s)
        if size <= spec.max_inline_size:
            output.inline_data = b"x"
        elif spec.is_durable:
            output.receipts = [BlobReceipt(0, 0, 0)]
            delay_s = UPLOAD_S + size / self._link_rate
            clock.call_later(delay_s, self._events.handle_task_success, spec, output)
            return self._events.handle_slot_released(spec)
        return self._events.handle_task_success(spec, output)

    def export_outputs(self, run_id, task_indices, max_size):
        return []

    def get_link_rate(self):
        return self._link_rate

    def __getattr__(self, name):
        """The other methods of `Runner` concern memory, batches and faults."""
        return lambda *_: 0


def submit_run(arrival, run_index):
    workflow, leader = arrival.build_workflow(), random.choice(leaders)
    depths = compute_depths(workflow.shape) if workflow.has_steps else [0] * len(workflow.shape)
    templates = {
        depth: build_template(f"f{depth}", function_blob_id=compute_content_blob_id(b"%d" % depth))
        for depth in set(depths)
    }
    plan = build_plan(workflow.shape, [templates[depth] for depth in depths])
    run_id = f"{leader.shard_index:02x}{run_index:026x}"
    runs[run_id] = SimpleNamespace(
        workflow=workflow, arrival=arrival, user=arrival.user, finished_at=None,
        copies=defaultdict(dict), producers={}, started_at={}, ended_at={}, fetch_times={},
    )  # fmt: skip
    operation = AddRun(RunHeader(run_id, None, arrival.user, 0), plan, 0, [], None)
    leader.batcher.add_command(ClientCommand(run_index, operation))


def split_critical_path(run):
    """Return the seconds of each phase on the path that ended last."""
    phases_s, index = Counter(), max(run.ended_at, key=run.ended_at.__getitem__)
    while index is not None:
        last_index = max(run.workflow.shape[index], key=run.ended_at.__getitem__, default=None)
        ready_at = START_S + run.arrival.time_s if last_index is None else run.ended_at[last_index]
        requested_at, fetched_at = run.fetch_times.get(index, (0, 0))
        phases_s["fetch"] += fetched_at - requested_at
        wait_s = run.started_at[index] - ready_at - (fetched_at - requested_at)
        phases_s["root_wait" if last_index is None else "wait"] += wait_s
        index = last_index
    return phases_s


def build_report(arrivals, slot_count):
    ideal_latencies_s = simulate_ideal_latencies(arrivals, slot_count)
    rows, events, stays, phases = [], [], [], Counter()
    for run, ideal_s in zip(runs.values(), ideal_latencies_s, strict=True):
        workflow, arrived_at = run.workflow, START_S + run.arrival.time_s
        bound_s = max(workflow.compute_critical_path_s(), sum(workflow.durations_s) / slot_count)
        rows.append(((run.finished_at - arrived_at) / bound_s, ideal_s / bound_s, run))
        phases.update({n: s / bound_s / len(runs) for n, s in split_critical_path(run).items()})
        for index, inputs in enumerate(workflow.shape):
            last_index = max(inputs, key=run.ended_at.__getitem__, default=None)
            started_at = run.started_at[index]
            ready_at = run.ended_at[last_index] if inputs else arrived_at
            events += (ready_at, 1, 0), (started_at, -1, 1), (run.ended_at[index], 0, -1)
            if inputs:
                stays.append(run.producers[last_index] is run.producers[index])
    events = np.array(sorted(events))
    waiting, running = events[:-1, 1].cumsum(), events[:-1, 2].cumsum()
    idle = np.average(np.minimum(waiting, slot_count - running), weights=np.diff(events[:, 0]))
    slowdowns, task_count = [row[0] for row in rows], len(events) // 3
    small = [r[0] for r in rows if len(r[2].workflow.shape) <= 100 and r[2].user != FLOOD_USER]
    return {
        "p50": np.median(slowdowns),
        "mean": np.mean(slowdowns),
        "p90": np.percentile(slowdowns, 90),
        "p99": np.percentile(slowdowns, 99),
        "ideal_mean": np.mean([row[1] for row in rows]),
        "ideal_p99": np.percentile([row[1] for row in rows], 99),
        "small_p99": np.percentile(small or [0], 99),
        **phases,
        "idle": idle / slot_count,
        "kept": np.mean(stays),
        "messages": sum(n for name, n in counters.items() if ":" in name) / task_count,
        **{name: count / task_count for name, count in counters.items()},
        "slowest": [
            f"{slowdown:.2f} {ideal:.2f} {run.arrival.shape_name} {len(run.ended_at)} "
            + " ".join(f"{name}={s:.2f}" for name, s in split_critical_path(run).items())
            for slowdown, ideal, run in sorted(rows, key=lambda row: row[1] - row[0])[:8]
        ],
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    add_mix_arguments(parser)
    parser.add_argument("--workers", type=int, default=128)
    parser.add_argument("--slots", type=int, default=8)
    parser.add_argument("--shards", type=int, default=4)
    parser.add_argument("--link-rate", type=float, default=260, help="MB/s")
    parser.add_argument("--workers-per-link", type=int, default=4)
    parser.add_argument("--replication", type=float, default=0.008, help="seconds")
    parser.add_argument("--slow-replication", type=float, help="seconds, on shard 0")
    parser.set_defaults(rate=1920, duration=30, scale=0.054, max_run_size=1500, code_versions=1)
    options = parser.parse_args()
    random.seed(options.seed)
    time.time = time.monotonic = lambda: clock.now
    for index in range(options.shards):
        is_slow = index == 0 and options.slow_replication
        replication_s = options.slow_replication if is_slow else options.replication
        leaders.append(Leader(index, options.shards, replication_s))
    for index in range(options.workers):
        if index % options.workers_per_link == 0:
            link = SimpleNamespace(send_idle_at=0.0, receive_idle_at=0.0)
        workers[f"host-{index}:1/a"] = Worker(f"host-{index}:1/a", link, options)
    with prepare_arrivals(options) as arrivals:
        for index, arrival in enumerate(arrivals):
            clock.call_at(START_S + arrival.time_s, submit_run, arrival, index)
        clock.run_for(START_S)
        counters.clear()
        clock.run_for(arrivals[-1].time_s + 0.1)
        assert clock.run_until(lambda: all(run.finished_at for run in runs.values()), 120)
        print(json.dumps(build_report(arrivals, options.workers * options.slots)))


if __name__ == "__main__":
    main()
