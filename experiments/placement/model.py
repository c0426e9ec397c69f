"""Run the production scheduler and run state machine under the Caldera mix on a fake clock.

    PYTHONPATH=. python experiments/placement/model.py SEED [MODULE.CONSTANT=VALUE ...]

Messages have a fixed latency and no CPU cost. The report counts the events that cost CPU.
"""

import gc
import heapq
import importlib
import itertools
import random
import sys
from collections import Counter

from benchmarks.harness.statistics import summarize_samples
from benchmarks.workloads.arrivals import generate_arrivals
from caravel.graph.compiler import compile_keyed_graph
from caravel.protocol.identifiers import generate_run_id
from caravel.protocol.tasks import TaskOutput
from caravel.protocol.worker_messages import Delegate, Heartbeat
from caravel.serialization.arguments.decoder import load_arguments
from caravel.store.runs.context import ApplyContext
from caravel.store.runs.record import RunHeader
from caravel.store.runs.table import RunTable
from caravel.worker.scheduling.heartbeats import HEARTBEAT_INTERVAL_S
from caravel.worker.scheduling.scheduler import Scheduler

WORKER_COUNT, SLOT_COUNT, SHARD_COUNT, RING_COUNT = 1000, 8, 2, 9
DURATION_S = 55
MESSAGE_LATENCY_S, STORE_LATENCY_S, FETCH_LATENCY_S = 0.002, 0.012, 0.008
EXECUTOR_LATENCY_S = 0.003

events, sequence, counts = [], itertools.count(), Counter()
context = ApplyContext(lambda receipts, blob_ids: True)
table = RunTable(context)
workers = {}


def call_later(delay_s, callback, *arguments):
    heapq.heappush(events, (context.now + delay_s, next(sequence), callback, arguments))


def apply_command(command):
    table.apply_command(command)
    outbox, context.outbox = context.outbox, []
    for worker_id, message in outbox:
        workers[worker_id].scheduler.handle_store_message(0, message)


class Worker:
    """Both the scheduler's host and its runner."""

    call_later = staticmethod(call_later)

    def __init__(self, worker_id):
        self.worker_id, self.outputs = worker_id, set()
        self.scheduler = Scheduler(worker_id, SLOT_COUNT, self, self, random.Random(worker_id))
        self.scheduler.placer.worker_count = WORKER_COUNT

    def get_time(self):
        return context.now

    def send_to_store(self, shard_index, message):
        counts[type(message).__name__] += 1
        if isinstance(message, Heartbeat):
            call_later(2 * MESSAGE_LATENCY_S, self.answer_heartbeat, message)
        else:
            call_later(STORE_LATENCY_S, apply_command, message)

    def answer_heartbeat(self, heartbeat):
        self.scheduler.handle_store_message(0, table.get_ownership(self.worker_id, heartbeat))

    def handle_tick(self):
        self.scheduler.handle_tick()
        call_later(HEARTBEAT_INTERVAL_S, self.handle_tick)

    def needs_peers(self):
        return False

    def release_run(self, run_id):
        pass

    def get_memory_size(self):
        return 0

    def send_to_peer(self, peer_id, message):
        counts[type(message).__name__] += 1
        handle_message = workers[peer_id].scheduler.handle_peer_message
        call_later(MESSAGE_LATENCY_S, handle_message, self.worker_id, message)

    def fetch_inputs(self, spec, source_hint):
        keys = {(spec.run_id, output.task_index) for output in spec.inputs} - self.outputs
        if keys:
            counts.update(fetch_rounds=1, fetches=len(keys))
            self.outputs |= keys
            call_later(FETCH_LATENCY_S, self.scheduler.dispatcher.handle_inputs_fetched, spec, [])
        return not keys

    def prefetch_outputs(self, run_id, references, source_hint=None):
        pass

    cancel_prefetches = prefetch_outputs

    def execute_task(self, spec):
        duration_s, size, *_ = load_arguments(spec.arguments, spec.inputs, [])[0]
        self.outputs.add((spec.run_id, spec.task_index))
        output = TaskOutput(b"", size, None, context.now, duration_s)
        call_later(duration_s + EXECUTOR_LATENCY_S, self.finish_task, spec, output)

    def finish_task(self, spec, output):
        self.scheduler.dispatcher.handle_task_success(spec, output)

    def export_outputs(self, run_id, keys):
        return [(index, digest, b"") for index, digest in keys if (run_id, index) in self.outputs]

    def import_outputs(self, run_id, outputs):
        self.outputs.update((run_id, output[0]) for output in outputs)

    def is_memory_scarce(self):
        return False


def submit_run(run_id, arrival):
    graph = arrival.build_workflow().build_graph()
    plan = compile_keyed_graph(graph, next(reversed(graph))).plan
    table.add_run(
        RunHeader(run_id, None, f"{arrival.user}/{random.randrange(SHARD_COUNT)}", 0),
        plan,
        WORKER_COUNT * SLOT_COUNT,
    )
    offer = Delegate(run_id, table.list_unowned_tickets(run_id))
    workers[str(random.randrange(WORKER_COUNT))].scheduler.handle_store_message(0, offer)


def apply_settings(settings):
    for setting in settings:
        path, _, value = setting.partition("=")
        module_name, _, name = path.partition(".")
        package = "store.runs" if module_name == "deadlines" else "worker.scheduling"
        module = importlib.import_module(f"caravel.{package}.{module_name}")
        setattr(module, name, type(getattr(module, name))(value))


def simulate_slowdowns(seed, arrivals):
    gc.disable()
    random.seed(seed)
    workers.update((str(index), Worker(str(index))) for index in range(WORKER_COUNT))
    edges = set()
    for _ in range(RING_COUNT):
        ring = random.sample(list(workers), WORKER_COUNT)
        edges.update(itertools.pairwise(ring), itertools.pairwise(reversed(ring)))
    for worker_id, peer_id in random.sample(sorted(edges), len(edges)):
        workers[worker_id].scheduler.add_neighbor(peer_id)
    run_ids = [generate_run_id(0) for _ in arrivals]
    for run_id, arrival in zip(run_ids, arrivals, strict=True):
        call_later(arrival.time_s, submit_run, run_id, arrival)
    finish_times = {}
    for worker in workers.values():
        worker.scheduler.handle_store_connect(0)
        call_later(random.random(), worker.handle_tick)
    while len(finish_times) < len(arrivals):
        context.now, _, callback, arguments = heapq.heappop(events)
        callback(*arguments)
        if context.finished_records:
            finish_times[context.finished_records.pop().header.run_id] = context.now
    paths_s = [arrival.build_workflow().compute_critical_path_s() for arrival in arrivals]
    latencies_s = [finish_times[i] - item.time_s for i, item in zip(run_ids, arrivals, strict=True)]
    return list(map(float.__truediv__, latencies_s, paths_s))


def main():
    seed, *settings = sys.argv[1:]
    apply_settings(settings)
    arrivals = generate_arrivals(int(seed), 15 * WORKER_COUNT, DURATION_S, 0.001)
    slowdowns = simulate_slowdowns(int(seed), arrivals)
    task_count = counts.pop("CommitTask")
    print(
        seed,
        *summarize_samples(slowdowns).values(),
        *(f"{name}={count / task_count:.2f}" for name, count in sorted(counts.items())),
        *settings,
    )


if __name__ == "__main__":
    main()
