"""The production scheduler and shard leader on a simulated clock, with a model of the links.

Usage: PYTHONPATH=. python experiments/placement-in-seconds/model.py --seeds 1 2 --variants a+b c
A variant is a name from variants.py, or MODULE.CONSTANT=VALUE. The model has no CPU cost or fault.
"""

import argparse
import gc
import heapq
import itertools
import math
import random
import statistics
import time
from collections import Counter, defaultdict
from concurrent.futures import ProcessPoolExecutor
from functools import partial

from msgspec import msgpack
from variants import apply_variant

from benchmarks.harness.ideal import simulate_ideal_latencies
from benchmarks.workloads.arrivals import generate_arrivals
from benchmarks.workloads.shapes import compute_depths, list_sinks
from caravel.protocol.plan import TaskTemplate, pack_indices
from caravel.protocol.tasks import TaskOutput
from caravel.protocol.worker_messages import Register, StoreToWorker, WorkerToStore
from caravel.store.blobs.ledger import BlobLedger
from caravel.store.commands import AddRun, Batch, ClientCommand
from caravel.store.leader.worker_gateway import WorkerGateway
from caravel.store.state import ShardState
from caravel.worker.scheduling.heartbeats import HEARTBEAT_INTERVAL_S
from caravel.worker.scheduling.scheduler import Scheduler
from tests.simulation.store import FakeHistory
from tests.simulation.workload import Behavior, Task, Workload

MESSAGE_S = 0.001
ROUND_S = 0.006
CONNECT_S = 0.008
EXECUTION_OVERHEAD_S = 0.003
CHUNK_S = 0.008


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
    def __init__(self, message_type):
        self.decode = msgpack.Decoder(message_type).decode

    def send(self, message):
        counts[type(message).__name__] += 1
        clock.call_later(MESSAGE_S, self.peer.receive, msgpack.encode(message))

    def receive(self, data):
        self.on_message(self.decode(data))


class Shard:
    def __init__(self, finish_times, shard_count):
        ledger = BlobLedger(3)
        ledger.are_receipts_current = lambda *_: True
        self.state, self.queued_commands = ShardState(FakeHistory(), ledger), []
        self.gateway = WorkerGateway(self.state, self, lambda: [[]] * shard_count)
        self.finish_times = finish_times
        clock.repeat(0.1, self.gateway.handle_tick)

    def is_overloaded(self):
        return False

    def add_command(self, command):
        if not self.queued_commands:
            clock.call_later(ROUND_S, self.apply_round)
        self.queued_commands.append(command)

    def apply_round(self):
        batch = Batch(clock.now, self.queued_commands[:])
        self.queued_commands.clear()
        effects = self.state.apply_batch(1, batch, True)
        self.gateway.handle_effects(effects)
        self.finish_times.update({result.info.id: clock.now for result in effects.final_results})


class Copy:
    """One worker's copy of an output. Copies form a binary relay tree in request order."""

    def __init__(self, worker, transfer_s, deadline_s):
        self.worker, self.deadline_s = worker, deadline_s
        self.chunk_count = math.ceil(transfer_s / CHUNK_S)
        self.chunk_s = transfer_s / self.chunk_count
        self.sent_count = self.received_count = 0
        self.source, self.waiters = None, []


class Worker:
    def __init__(self, worker_id, options, shards, tasks, copies):
        self.worker_id, self.tasks, self.copies = worker_id, tasks, copies
        self.link_rate = options.link_mbit * 125_000
        self.uploads, self.is_sending, self.ingress_idle_at = [], False, 0.0
        self.connected_ids, self.run_ids, self.connections = set(), set(), []
        self.call_later = clock.call_later
        self.scheduler = Scheduler(worker_id, 8, options.memory_mb << 20, self, self)
        for index, shard in enumerate(shards):
            local, remote = Connection(StoreToWorker), Connection(WorkerToStore)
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

    def send_to_store(self, shard_index, message):
        self.connections[shard_index].send(message)

    def request_copy(self, run_id, output, deadline_s):
        copies = self.copies[run_id, output.task_index]
        if copy := copies.get(self):
            copy.deadline_s = min(copy.deadline_s, deadline_s)
            return copy
        source = list(copies.values())[(len(copies) - 1) // 2]
        copy = copies[self] = Copy(self, output.size / self.link_rate, deadline_s)
        copy.source, delay_s = source, 0.0
        counts["kB"] += output.size / 1000
        counts["fetches"] += 1
        counts[f"kB_{min(output.reader_count, 2) + (output.reader_count > 16)}"] += (
            output.size / 1000
        )
        for worker_id in {output.holder, source.worker.worker_id}:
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
            reader.ingress_idle_at = max(reader.ingress_idle_at, clock.now) + copy.chunk_s
            clock.call_later(reader.ingress_idle_at - clock.now, reader.receive_chunk, copy)
            clock.call_later(copy.chunk_s, self.send_chunk)

    def receive_chunk(self, copy):
        copy.received_count += 1
        for worker in (self, copy.source.worker):
            if worker.uploads and not worker.is_sending:
                worker.send_chunk()
        for spec, missing in copy.waiters if copy.received_count == copy.chunk_count else ():
            missing.remove(copy)
            if not missing and spec.arguments is not None:
                self.tasks[spec.run_id][spec.task_index].fetched_at = clock.now
                self.scheduler.dispatcher.handle_inputs_fetched(spec, [])

    def fetch_inputs(self, spec, deadline_s):
        copies = [self.request_copy(spec.run_id, output, deadline_s) for output in spec.inputs]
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
        task.started_at = clock.now
        counts["run_workers"] += spec.run_id not in self.run_ids
        self.run_ids.add(spec.run_id)
        clock.call_later(task.duration_s + EXECUTION_OVERHEAD_S, self.finish_task, spec, task)

    def finish_task(self, spec, task):
        copy = Copy(self, task.output_size / self.link_rate, 0)
        copy.received_count = copy.chunk_count
        self.copies[spec.run_id, task.index] = {self: copy}
        output = TaskOutput(bytes(16), task.output_size, None, clock.now, task.duration_s)
        self.scheduler.dispatcher.handle_task_success(spec, output)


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


def simulate_mix(options, variant, seed):
    gc.disable()
    apply_variant(variant)
    random.seed(seed)
    time.time = time.monotonic = lambda: clock.now
    arrivals = generate_arrivals(
        seed, options.rate * options.workers, options.duration, options.scale, None, options.mix
    )
    finish_times, tasks, copies, bounds_s = {}, {}, {}, []
    shards = [Shard(finish_times, options.shards) for _ in range(options.shards)]
    for index in range(options.workers):
        Worker(f"worker:{index}/a", options, shards, tasks, copies)
    start_time = clock.now + 1
    for index, arrival in enumerate(arrivals):
        workflow = arrival.build_workflow()
        run_tasks, operation = build_run(arrival, workflow, index % len(shards))
        tasks[operation.header.run_id] = run_tasks
        cluster_time_s = sum(workflow.durations_s) / (8 * options.workers)
        bounds_s.append(max(workflow.compute_critical_path_s(), cluster_time_s))
        add_command = shards[index % len(shards)].add_command
        clock.call_later(1 + arrival.time_s, add_command, ClientCommand(0, operation))
    while len(finish_times) < len(arrivals):
        clock.now, _, callback, arguments = heapq.heappop(clock.events)
        callback(*arguments)
    ideal_latencies_s = simulate_ideal_latencies(arrivals, 8 * options.workers)
    counts["tasks"] = sum(map(len, tasks.values()))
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
    ]


def compute_quantile(rows, column, quantile):
    return sorted(row[column] for row in rows)[int(quantile * len(rows))]


def print_report(variant, results, is_verbose):
    totals = sum((item[0] for item in results), Counter())
    rows = [row for _, seed_rows in results for row in seed_rows]
    ratios = [
        compute_quantile(seed_rows, 0, 0.99) / compute_quantile(seed_rows, 1, 0.99)
        for _, seed_rows in results
    ]
    middle_rows = sorted(rows)[len(rows) // 5 : len(rows) * 3 // 5]
    names = (
        totals
        if is_verbose
        else ["kB", "kB_1", "kB_2", "kB_3", "fetches", "Delegate", "run_workers"]
    )
    print(
        *(f"p{q}={compute_quantile(rows, 0, q / 100):.3f}" for q in (50, 90, 99)),
        f"p20_to_p60={statistics.mean(row[0] for row in middle_rows):.3f}",
        f"mean={statistics.mean(row[0] for row in rows):.3f}",
        "p99/ideal=" + ",".join(f"{ratio:.2f}" for ratio in ratios),
        *(f"{name}={totals[name] / totals['tasks']:.3g}" for name in names),
        variant,
        flush=True,
    )
    if is_verbose:
        print("ideal", *(f"p{q}={compute_quantile(rows, 1, q / 100):.3f}" for q in (50, 90, 99)))
        by_shape = defaultdict(list)
        for row in rows:
            by_shape[row[2]].append(row)
        print({name: round(compute_quantile(item, 0, 0.5), 2) for name, item in by_shape.items()})
        print([(round(a, 2), round(b, 2), *rest) for a, b, *rest, _ in sorted(rows)[-8:]])
        delays = sum((row[-1] for row in middle_rows), Counter())
        print({name: round(delays[name] / len(middle_rows), 3) for name in sorted(delays)})


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 2, 8, 11, 12, 14])
    parser.add_argument("--variants", nargs="+", default=["default"])
    parser.add_argument("--mix", default="pipelines")
    parser.add_argument("--verbose", action="store_true")
    for name, value in {
        "workers": 128,
        "shards": 1,
        "rate": 15.0,  # Tasks per second and worker.
        "duration": 40.0,
        "scale": 0.05,
        "link-mbit": 500,
        "memory-mb": 512,
        "processes": 6,
    }.items():
        parser.add_argument(f"--{name}", type=type(value), default=value)
    options = parser.parse_args()
    with ProcessPoolExecutor(options.processes, max_tasks_per_child=1) as pool:
        results = [
            pool.map(partial(simulate_mix, options, variant), options.seeds)
            for variant in options.variants
        ]
        for variant, variant_results in zip(options.variants, results, strict=True):
            print_report(variant, list(variant_results), options.verbose)


if __name__ == "__main__":
    main()
