"""The production scheduler and leader on a fake clock, with links, leader CPU and executor starts.

Usage: PYTHONPATH=. python experiments/placement-under-overload/model.py --cases mix --variants a b
A variant is a list of MODULE.CONSTANT=VALUE, joined by "+". The model has no fault or worker CPU.
"""

import argparse
import ast
import gc
import heapq
import importlib
import itertools
import math
import random
import statistics
import sys
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial

from msgspec import msgpack

from benchmarks.harness.ideal import simulate_ideal_latencies
from benchmarks.workloads.arrivals import generate_arrivals
from benchmarks.workloads.scenarios import FLOOD_USER, SCENARIOS
from benchmarks.workloads.shapes import compute_depths, list_sinks
from caravel.protocol.plan import TaskTemplate, pack_indices
from caravel.protocol.tasks import TaskOutput
from caravel.protocol.worker_messages import Register, StoreToWorker, WorkerToStore
from caravel.store.blobs.ledger import BlobLedger
from caravel.store.commands import AddRun, Batch, ClientCommand
from caravel.store.leader.sessions import WorkerGroup
from caravel.store.leader.worker_gateway import WorkerGateway
from caravel.store.state import ShardState
from caravel.transport.flow_control.link_meter import LinkMeter
from caravel.worker.scheduling.heartbeats import HEARTBEAT_INTERVAL_S
from caravel.worker.scheduling.loads import measure_load
from caravel.worker.scheduling.scheduler import Scheduler
from tests.simulation.store import FakeHistory
from tests.simulation.workload import Behavior, Task, Workload

MESSAGE_S = 0.001
ROUND_INTERVAL_S = 0.008
REPLICATION_S = 0.01
PACKET_CPU_S = 50e-6
MESSAGE_CPU_S = 12e-6
BYTE_CPU_S = 15e-9
ROUND_CPU_S = 600e-6
COMMAND_CPU_S = 25e-6
CONNECT_S = 0.006
DISPATCH_S = 0.006
EXECUTOR_START_S = 0.015
UPLOAD_S = 0.02
CHUNK_S = 0.008
SLOT_COUNT = 8
LINK_RATE_FACTOR = 1
SLOW_WORKER_COUNT = 0
SLOW_LINK_DIVISOR = 6
SLOW_DURATION_S = math.inf  # Then the slow links have the full rate.
HAS_EXACT_LOADS = False  # Leaders read current loads, which bounds the gain of better reports.
HAS_EXACT_KEYS = False  # Workers read the current keys of their queued runs every 0.1 s.
VARIANT_PACKAGES = (
    "worker.scheduling",
    "store.leader.hints",
    "store.leader",
    "protocol",
    "transport.flow_control",
)

# Name: workers, shards, tasks/s per worker, seconds, payload scale, Mbit/s.
CASES = {
    "mix": (128, 6, 15, 20, 0.056, 520),
    "wide-mix": (256, 3, 15, 40, 0.056, 520),
    "peak": (128, 12, 16, 20, 0.056, 520),
    "long-peak": (128, 12, 15, 80, 0.056, 520),
    "whole-peak": (1000, 12, 16, 16, 0.056, 520),
    "scale-250": (250, 3, 15, 12, 0.056, 520),
    "scale-1000": (1000, 12, 15, 12, 0.056, 520),
    "scale-4000": (4000, 48, 15, 12, 0.056, 520),
    "light-mix": (128, 8, 8, 20, 0.056, 520),
    "overload": (128, 4, 22, 20, 0.056, 520),
    "backlog": (96, 4, 0, 16, 0.056, 520),
    "small-backlog": (48, 2, 0, 12, 0.001, 4000),
    "flood": (128, 4, 0, 60, 0.001, 4000),
    "small-mix": (64, 4, 15, 16, 0.056, 520),
    "long-mix": (64, 4, 16, 80, 0.056, 520),
    "full-mix": (40, 2, 16, 20, 0.01, 4000),
    "wide-runs": (16, 1, 14, 50, 0.2, 1000),
    "hot-inputs": (64, 1, 0, 12, 1.0, 10_000),
    "exchange": (128, 1, 0, 10, 0.2, 4000),
    "fan-out": (500, 1, 0, 6, 1.0, 4000),
}
MAX_RUN_SIZES = {"wide-runs": 3000, "full-mix": 500}


def apply_variant(variant):
    for name, _, value in (item.partition("=") for item in variant.split("+") if "=" in item):
        module_name, _, constant = name.rpartition(".")
        if module_name == "*":  # A constant that several modules import.
            for module in list(sys.modules.values()):
                if constant in vars(module):
                    setattr(module, constant, ast.literal_eval(value))
        for package in VARIANT_PACKAGES:
            if module_name and importlib.util.find_spec(f"caravel.{package}.{module_name}"):
                module = importlib.import_module(f"caravel.{package}.{module_name}")
                assert hasattr(module, constant), name
                setattr(module, constant, ast.literal_eval(value))
                break
        else:
            globals()[constant] = ast.literal_eval(value)


class Clock:
    def __init__(self):
        self.now, self.events, self.sequence = 1000.0, [], itertools.count()

    def call_later(self, delay_s, callback, *arguments):
        heapq.heappush(self.events, (self.now + delay_s, next(self.sequence), callback, arguments))

    def repeat(self, interval_s, callback):
        self.call_later(interval_s, self.repeat, interval_s, callback)
        callback()


clock, counts = Clock(), Counter()


class Connection:
    """One end. The messages of one event share a packet, which costs the leader CPU time."""

    def __init__(self, message_type, shard, is_leader):
        self.decode = msgpack.Decoder(message_type).decode
        self.shard, self.is_leader, self.packet = shard, is_leader, []

    def send(self, message, *_, **__):
        self.defer_message(message)
        clock.call_later(0, self.flush)

    def defer_message(self, message):
        counts[type(message).__name__] += 1
        self.packet.append(msgpack.encode(message))

    def flush(self):
        packet, self.packet = self.packet, []
        if not packet:
            return
        size = sum(map(len, packet))
        counts["packets"] += 1
        counts["control_bytes"] += size
        delay_s = self.shard.use_cpu(PACKET_CPU_S + MESSAGE_CPU_S * len(packet) + BYTE_CPU_S * size)
        clock.call_later(MESSAGE_S + delay_s, self.peer.receive, packet)

    def receive(self, packet):
        for data in packet:
            self.on_message(self.decode(data))


class Shard:
    def __init__(self, finish_times, shard_count):
        ledger = BlobLedger(3)
        ledger.are_receipts_current = lambda *_: True
        self.state, self.queued_commands = ShardState(FakeHistory(), ledger), []
        self.gateway = WorkerGateway(self.state, self, lambda: [[]] * shard_count)
        self.finish_times, self.proposed_batches = finish_times, []
        self.cpu_idle_at = self.round_started_at = 0.0
        clock.repeat(0.1, self.gateway.handle_tick)

    def use_cpu(self, duration_s):
        counts["leader_us"] += 1e6 * duration_s
        self.cpu_idle_at = max(self.cpu_idle_at, clock.now) + duration_s
        return self.cpu_idle_at - clock.now

    def is_overloaded(self):
        return False

    def add_command(self, command):
        if not self.queued_commands:
            delay_s = max(self.round_started_at + ROUND_INTERVAL_S - clock.now, 0)
            clock.call_later(delay_s, self.start_round)
        self.queued_commands.append(command)

    def start_round(self):
        batch, self.round_started_at = Batch(clock.now, self.queued_commands[:]), clock.now
        self.queued_commands.clear()
        delay_s = self.use_cpu(ROUND_CPU_S + COMMAND_CPU_S * len(batch.commands))
        clock.call_later(delay_s + REPLICATION_S, self.apply_round, batch)

    def apply_round(self, batch):
        effects = self.state.apply_batch(1, batch, True)
        self.gateway.handle_effects(effects)
        self.finish_times.update({result.info.id: clock.now for result in effects.final_results})


def exchange_backlogs(shards):
    for index, shard in enumerate(shards):
        if backlogs := getattr(shard.gateway.hints, "backlogs", None):
            report = backlogs.build_report(index)
            for peer in shards:
                if peer is not shard:
                    peer.gateway.hints.backlogs.apply_report(report)


class Copy:
    """One worker's copy of an output. Copies form a binary relay tree in request order."""

    def __init__(self, worker, size, deadline_s):
        self.worker, self.deadline_s = worker, deadline_s
        self.chunk_count = math.ceil(size / worker.full_link_rate / CHUNK_S)
        self.chunk_size = size / self.chunk_count
        self.sent_count = self.received_count = 0
        self.source, self.waiters = None, []


class Worker:
    def __init__(self, worker_id, options, shards, tasks, copies):
        self.worker_id, self.tasks, self.copies = worker_id, tasks, copies
        self.link_rate = self.full_link_rate = options.link_mbit * 125_000 * LINK_RATE_FACTOR
        self.meter, self.direct_copies = LinkMeter(), set()
        self.uploads, self.is_sending, self.ingress_idle_at = [], False, 0.0
        self.spawner_idle_at = 0.0  # Executors start one at a time.
        self.connected_ids, self.run_ids, self.connections = set(), set(), []
        self.call_later, self.executor_counts, self.busy_counts = (
            clock.call_later,
            Counter(),
            Counter(),
        )
        self.scheduler = Scheduler(worker_id, 8, options.memory_mb << 20, self, self)
        for index, shard in enumerate(shards):
            local, remote = (
                Connection(StoreToWorker, shard, False),
                Connection(WorkerToStore, shard, True),
            )
            local.peer, remote.peer = remote, local
            local.on_message = partial(self.scheduler.handle_store_message, index)
            shard.gateway.accept_connection(remote)
            self.connections.append(local)
            local.send(Register(worker_id, worker_id, 8, "3.11", options.memory_mb << 20))
            self.scheduler.handle_store_connect(index)
        tick = HEARTBEAT_INTERVAL_S, self.scheduler.handle_tick
        clock.call_later(random.uniform(0, HEARTBEAT_INTERVAL_S), clock.repeat, *tick)

    def __getattr__(self, name):
        return lambda *_: 0

    def get_time(self):
        return clock.now

    def get_link_rate(self):
        return self.link_rate

    def get_recent_link_rate(self, now):
        return self.meter.get_recent_rate(now)

    def send_to_store(self, shard_index, message):
        self.connections[shard_index].send(message)

    def request_copy(self, run_id, output, deadline_s):
        copies = self.copies[run_id, output.task_index]
        if copy := copies.get(self):
            copy.deadline_s = min(copy.deadline_s, deadline_s)
            return copy
        source = list(copies.values())[(len(copies) - 1) // 2]
        copy = copies[self] = Copy(self, output.size, deadline_s)
        if source.source is None:
            self.direct_copies.add(copy)
            self.meter.record_state(clock.now, is_busy=True)
        copy.source, delay_s = source, 0.0
        counts["kB"] += output.size / 1000
        counts["fetches"] += 1
        for worker_id in dict.fromkeys([output.holder, source.worker.worker_id]):
            delay_s += 2 * MESSAGE_S + CONNECT_S * (worker_id not in self.connected_ids)
            self.connected_ids.add(worker_id)
        clock.call_later(delay_s, source.worker.add_upload, copy)
        return copy

    def add_upload(self, copy):
        self.uploads.append(copy)
        if not self.is_sending:
            self.send_chunk()

    def send_chunk(self):
        ready = [
            copy
            for copy in self.uploads
            if copy.sent_count < min(copy.source.received_count, copy.received_count + 2)
        ]
        self.is_sending = bool(ready)
        if ready:
            copy = min(ready, key=lambda copy: copy.deadline_s)
            copy.sent_count += 1
            if copy.sent_count == copy.chunk_count:
                self.uploads.remove(copy)
            reader = copy.worker
            send_s, receive_s = copy.chunk_size / self.link_rate, copy.chunk_size / reader.link_rate
            reader.ingress_idle_at = max(reader.ingress_idle_at, clock.now) + receive_s
            delay_s = max(reader.ingress_idle_at - clock.now, send_s)
            clock.call_later(delay_s, reader.receive_chunk, copy)
            clock.call_later(send_s, self.send_chunk)

    def receive_chunk(self, copy):
        copy.received_count += 1
        self.meter.delivered_size += copy.chunk_size
        if copy.received_count == copy.chunk_count:
            self.direct_copies.discard(copy)
        self.meter.record_state(clock.now, is_busy=bool(self.direct_copies))
        for worker in (self, copy.source.worker):
            if worker.uploads and not worker.is_sending:
                worker.send_chunk()
        for spec, missing in copy.waiters if copy.received_count == copy.chunk_count else ():
            missing.remove(copy)
            if not missing and spec.arguments is not None:
                self.tasks[spec.run_id][spec.task_index].fetched_at = clock.now
                self.scheduler.dispatcher.handle_inputs_fetched(spec, [])

    def fetch_inputs(self, spec, deadline_s):
        outputs = [output for output in spec.inputs if output.inline_data is None]
        copies = [self.request_copy(spec.run_id, output, deadline_s) for output in outputs]
        task = self.tasks[spec.run_id][spec.task_index]
        task.requested_at = task.fetched_at = clock.now
        missing = {copy for copy in copies if copy.received_count < copy.chunk_count}
        for copy in missing:
            copy.waiters.append((spec, missing))
        return not missing

    def release_inputs(self, spec):
        spec.arguments = None

    def prefetch_outputs(self, run_id, outputs, deadline_s):
        for output in outputs:
            self.request_copy(run_id, output, deadline_s)

    def execute_task(self, spec):
        task = self.tasks[spec.run_id][spec.task_index]
        task.started_at, task.worker, delay_s = clock.now, self, DISPATCH_S
        self.busy_counts[spec.run_id] += 1
        if self.busy_counts[spec.run_id] > self.executor_counts[spec.run_id]:
            self.executor_counts[spec.run_id] += 1
            counts["starts"] += 1
            self.spawner_idle_at = max(self.spawner_idle_at, task.requested_at) + EXECUTOR_START_S
            delay_s += max(self.spawner_idle_at - clock.now, 0)
        task.started_at += delay_s
        clock.call_later(task.duration_s + delay_s, self.finish_task, spec, task)

    def finish_task(self, spec, task):
        copy = Copy(self, task.output_size, 0)
        copy.received_count = copy.chunk_count
        self.copies[spec.run_id, task.index] = {self: copy}
        output = TaskOutput(bytes(16), task.output_size, None, clock.now, task.duration_s)
        self.busy_counts[spec.run_id] -= 1
        dispatcher = self.scheduler.dispatcher
        if task.output_size <= spec.max_inline_size:
            output.inline_data = bytes(8)
        elif spec.is_durable:
            dispatcher.handle_slot_released(spec)
            upload_s = UPLOAD_S + task.output_size / self.link_rate
            clock.call_later(upload_s, dispatcher.handle_task_success, spec, output)
            return
        dispatcher.handle_task_success(spec, output)

    def export_outputs(self, run_id, task_indices, max_size):
        return []

    def retain_outputs(self, run_id, outputs):
        return []


def build_run(arrival, workflow, shard_index):
    """Return the run's tasks in depth-first order, as the client numbers them, and its command."""
    indices, tasks, template_indices = {}, [], []
    depths = compute_depths(workflow.shape)

    def add_task(index):
        if index not in indices:
            inputs = list(map(add_task, workflow.shape[index]))
            size, duration_s = max(workflow.sizes[index], 1), workflow.durations_s[index]
            indices[index] = len(tasks)
            tasks.append(Task(len(tasks), inputs, Behavior.DETERMINISTIC, False, size, duration_s))
            template_indices.append(depths[index] * workflow.has_steps)
        return indices[index]

    for index in list_sinks(workflow.shape):
        add_task(index)
    workload = Workload(random.Random(workflow.seed), tasks, arrival.user)
    workload.header.run_id = f"{shard_index:02x}{workload.run_id[2:]}"
    plan = workload.build_plan()
    plan.template_indices = pack_indices(template_indices)
    plan.templates = [
        TaskTemplate("step", b"%d" % index, None, 0, None, False)
        for index in range(max(template_indices) + 1)
    ]
    return tasks, AddRun(workload.header, plan, 0, [], None)


def measure_delays(tasks, bound_s):
    """Return the delays on the critical path, as shares of `bound_s`."""
    delays = Counter()
    task = max(tasks, key=lambda task: task.started_at + task.duration_s)
    reader_counts = Counter(index for task in tasks for index in task.inputs)
    while task.inputs:
        inputs = [tasks[index] for index in task.inputs]
        last = max(inputs, key=lambda task: task.started_at + task.duration_s)
        kind = "wide" if len(inputs) > 16 else "join" if len(inputs) > 1 else "chain"
        kind = "fan_out" if reader_counts[last.index] > 16 else kind
        delays[f"{kind}_queue"] += (task.requested_at - last.started_at - last.duration_s) / bound_s
        delays[f"{kind}_fetch"] += (task.fetched_at - task.requested_at) / bound_s
        delays[f"{kind}_slot"] += (task.started_at - task.fetched_at) / bound_s
        task = last
    return delays


def measure_tasks(runs, slot_count):
    """Count the bytes that tasks read from other workers, and idle slots while tasks wait."""
    changes = []
    for tasks in runs:
        reads = {(index, task.worker) for task in tasks for index in task.inputs}
        sizes = [tasks[i].output_size for i, worker in reads if tasks[i].worker is not worker]
        counts["needed_kB"] += sum(size for size in sizes if size > 512) / 1000
        for task in tasks:
            end_time = task.started_at + task.duration_s
            changes += [(task.started_at, 0, 1), (end_time, 0, -1)]
            if task.inputs:
                inputs = [tasks[index] for index in task.inputs]
                last = max(inputs, key=lambda item: item.started_at + item.duration_s)
                counts["kept"] += last.worker is task.worker
                changes += [(last.started_at + last.duration_s, 1, 0), (task.started_at, -1, 0)]
    changes.sort()
    waiting_count = running_count = idle_s = 0
    for (time_s, waiting, running), (next_time_s, *_) in itertools.pairwise(changes):
        waiting_count, running_count = waiting_count + waiting, running_count + running
        idle_s += min(waiting_count, slot_count - running_count) * (next_time_s - time_s)
    counts["idle_ms"] = 1e3 * idle_s


def measure_busy_time_s(runs, start_time, duration_s):
    """Return the slot time in functions during the `duration_s` after `start_time`."""
    end_time = start_time + duration_s
    return sum(
        max(min(task.started_at + task.duration_s, end_time) - max(task.started_at, start_time), 0)
        for task in itertools.chain(*runs)
    )


def use_exact_loads(states):
    sample_sessions = WorkerGroup.sample_sessions

    def sample_and_measure(group, count):
        sessions = sample_sessions(group, count)
        for session in sessions:
            session.set_load(measure_load(states[session.load.worker_id], clock.now))
        return sessions

    WorkerGroup.sample_sessions = sample_and_measure


def refresh_keys(workers, shards):
    for state in (worker.scheduler.state for worker in workers):
        for run in list(state.queue.iterate_runs()):
            if hints := shards[run.shard_index].gateway.hints.get_run_hints(run.run_id):
                state.update_run(hints.get_summary())


def count_slow_sessions(shard, slow_ids):
    for worker_id, session in shard.gateway.registry.sessions.items():
        kind = "slow" if worker_id in slow_ids else "fast"
        counts[f"{kind}_checks"] += 1
        counts[f"{kind}_exclusions"] += session.has_slow_link()


def simulate_case(case, variant, seed):
    gc.disable()
    apply_variant(variant)
    random.seed(seed)
    time.time = time.monotonic = lambda: clock.now
    worker_count, shard_count, rate, duration_s, scale, link_mbit = CASES[case]
    options = argparse.Namespace(link_mbit=link_mbit, memory_mb=round(max(512, 8000 * scale)))
    slot_count = SLOT_COUNT * worker_count
    if scenario := SCENARIOS.get(case.removeprefix("small-")):
        arrivals = scenario(slot_count, duration_s, scale, seed)
        arrivals = sorted(arrivals, key=lambda arrival: arrival.time_s)
    else:  # Runs shrink with the cluster, so that each has as many tasks per slot as at the peak.
        arrivals = generate_arrivals(
            seed,
            rate * worker_count,
            duration_s,
            scale,
            None,
            "caldera",
            900,
            MAX_RUN_SIZES.get(case, min(1500 * worker_count // 256, 6000)),
        )
    finish_times, tasks, copies, bounds_s = {}, {}, {}, []
    shards = [Shard(finish_times, shard_count) for _ in range(shard_count)]
    clock.repeat(0.1, partial(exchange_backlogs, shards))
    workers = [
        Worker(f"worker:{index}/a", options, shards, tasks, copies) for index in range(worker_count)
    ]
    slow_workers = workers[:SLOW_WORKER_COUNT]
    for worker in slow_workers:
        worker.link_rate /= SLOW_LINK_DIVISOR
        clock.call_later(SLOW_DURATION_S, setattr, worker, "link_rate", worker.full_link_rate)
    slow_ids = {worker.worker_id for worker in slow_workers}
    clock.repeat(0.5, partial(count_slow_sessions, shards[0], slow_ids))
    if HAS_EXACT_KEYS:
        clock.repeat(0.1, partial(refresh_keys, workers, shards))
    if HAS_EXACT_LOADS:
        use_exact_loads({worker.worker_id: worker.scheduler.state for worker in workers})
    start_time = clock.now + 1
    for index, arrival in enumerate(arrivals):
        workflow = arrival.build_workflow()
        run_tasks, operation = build_run(arrival, workflow, index % len(shards))
        tasks[operation.header.run_id] = run_tasks
        cluster_time_s = sum(workflow.durations_s) / slot_count
        bounds_s.append(max(workflow.compute_critical_path_s(), cluster_time_s))
        add_command = shards[index % len(shards)].add_command
        clock.call_later(1 + arrival.time_s, add_command, ClientCommand(0, operation))
    started_at = time.process_time()
    while len(finish_times) < len(arrivals):
        clock.now, _, callback, arguments = heapq.heappop(clock.events)
        callback(*arguments)
        assert clock.now < start_time + 20 * duration_s, "a run does not finish"
    counts["cpu_us"] = 1e6 * (time.process_time() - started_at)
    ideal_latencies_s = simulate_ideal_latencies(arrivals, slot_count)
    counts["tasks"] = sum(map(len, tasks.values()))
    counts["end_s"] = (clock.now - start_time) * counts["tasks"]
    measure_tasks(tasks.values(), slot_count)
    busy_s = measure_busy_time_s(tasks.values(), start_time + duration_s / 3, duration_s * 2 / 3)
    counts["busy"] = busy_s / (slot_count * duration_s * 2 / 3) * counts["tasks"]
    counts["max_slowdown"] = counts["tasks"] * max(
        (finish_times[run_id] - start_time - arrival.time_s) / bound_s
        for run_id, arrival, bound_s in zip(tasks, arrivals, bounds_s, strict=True)
    )
    return counts, [
        (
            (finish_times[run_id] - start_time - arrival.time_s) / bound_s,
            ideal_s / bound_s,
            arrival.shape_name,
            len(tasks[run_id]),
            measure_delays(tasks[run_id], bound_s),
        )
        for run_id, arrival, bound_s, ideal_s in zip(
            tasks, arrivals, bounds_s, ideal_latencies_s, strict=True
        )
        if arrival.user != FLOOD_USER
    ]


def compute_quantile(rows, column, quantile):
    return sorted(row[column] for row in rows)[int(quantile * len(rows))]


def print_report(label, results, is_verbose):
    totals = sum((item[0] for item in results), Counter())
    rows = [row for _, seed_rows in results for row in seed_rows]
    names = [
        "kB",
        "needed_kB",
        "packets",
        "leader_us",
        "idle_ms",
        "kept",
        "starts",
        "end_s",
        "busy",
        "max_slowdown",
        "cpu_us",
    ]
    print(
        *(
            f"p{q}=" + "/".join(f"{compute_quantile(rows, i, q / 100):.2f}" for i in (0, 1))
            for q in (50, 90, 99)
        ),
        f"mean={statistics.mean(row[0] for row in rows):.3f}",
        *(f"{name}={totals[name] / totals['tasks']:.4g}" for name in names),
        *(
            f"{kind}_excluded={totals[f'{kind}_exclusions'] / (totals[f'{kind}_checks'] or 1):.2%}"
            for kind in ("slow", "fast")
        ),
        label,
        flush=True,
    )
    if is_verbose:
        print(*(f"{name}={totals[name] / totals['tasks']:.2f}" for name in totals.keys() - names))
        print([(round(a, 2), round(b, 2), *rest) for a, b, *rest, _ in sorted(rows)[-6:]])
        for part in sorted(rows)[: len(rows) * 9 // 10], sorted(rows)[len(rows) * 9 // 10 :]:
            delays = sum((row[-1] for row in part), Counter())
            print(*(f"{name}={delays[name] / len(part):.3f}" for name in sorted(delays)))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 2])
    parser.add_argument("--variants", nargs="+", default=["default"])
    parser.add_argument("--cases", nargs="+", choices=CASES, default=["mix"])
    parser.add_argument("--processes", type=int, default=4)
    parser.add_argument("--verbose", action="store_true")
    options = parser.parse_args()
    with ProcessPoolExecutor(options.processes, max_tasks_per_child=1) as pool:
        results = {
            f"{case} {variant}": pool.map(partial(simulate_case, case, variant), options.seeds)
            for case in options.cases
            for variant in options.variants
        }
        for label, case_results in results.items():
            print_report(label, list(case_results), options.verbose)


if __name__ == "__main__":
    main()
