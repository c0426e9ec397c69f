"""Run the production scheduler and run table on the full-payload mix, with a simulated clock.

A worker's downloads share one link. Functions take their nominal time and memory is unlimited, so
the figures show placement alone. Run from the repository root with PYTHONPATH=. set.
"""

import argparse
import functools
import heapq
import itertools
import multiprocessing
import random
import statistics
import sys
from collections import Counter, deque

from placement_variants import VARIANTS

from benchmarks.harness.ideal import simulate_ideal_latencies
from benchmarks.workloads.arrivals import generate_arrivals
from caravel.graph.compiler import compile_keyed_graph
from caravel.graph.metadata import get_task_keys
from caravel.protocol.limits import MAX_ACTIVE_PREFETCH_SIZE
from caravel.protocol.tasks import TaskOutput
from caravel.protocol.worker_messages import Delegate, Heartbeat
from caravel.store.runs.context import ApplyContext
from caravel.store.runs.record import RunHeader
from caravel.store.runs.table import RunTable
from caravel.worker.scheduling.heartbeats import HEARTBEAT_INTERVAL_S
from caravel.worker.scheduling.scheduler import Scheduler

MESSAGE_DELAY_S = 0.001
NEIGHBOR_COUNT = 16
CACHE_SIZE = 128 << 20


def compute_attainable_local_size(workflow, worker_count, slot_count):
    """Bound the local edge bytes, if a worker runs one wave or its share of a fan-out or a join.

    Montage exceeds this, because its 108 fan-outs overlap and so queue on every worker.
    """

    def get_share(task_count):
        return min(task_count, max(slot_count, task_count / worker_count))

    reader_counts = Counter(itertools.chain(*workflow.shape))
    total_size = 0
    for inputs in workflow.shape:
        by_size = sorted((workflow.sizes[index] for index in inputs), reverse=True)
        total_size += min(
            sum(by_size[: round(get_share(len(inputs)))]),
            sum(workflow.sizes[i] * get_share(reader_counts[i]) / reader_counts[i] for i in inputs),
        )
    return total_size


class Worker:
    """Implements `SchedulerHost` and `Runner`."""

    def __init__(self, cluster, worker_id, slot_count):
        self.cluster, self.worker_id = cluster, worker_id
        self.scheduler = Scheduler(worker_id, slot_count, self, self, cluster.generator)
        self.call_later = cluster.call_later
        self.arrival_times, self.primary_sizes = {}, {}
        self.copy_sizes, self.pin_counts, self.cache = {}, Counter(), {}
        self.prefetch_queue = deque()
        self.link_free_time = self.primary_size = self.peak_size = 0

    def record_peak_size(self):
        size = self.primary_size + sum(self.copy_sizes.values())
        while size > self.peak_size and sum(self.cache.values()) > CACHE_SIZE:
            size -= next(iter(self.cache.values()))
            self.evict_copy(next(iter(self.cache)))
        self.peak_size = max(self.peak_size, size)

    def get_time(self):
        return self.cluster.context.now

    def needs_peers(self):
        return False

    def send_to_store(self, shard_index, message):
        self.call_later(MESSAGE_DELAY_S, self.cluster.apply_message, self.worker_id, message)

    def send_to_peer(self, peer_id, message):
        handler = self.cluster.workers[peer_id].scheduler.handle_peer_message
        self.call_later(MESSAGE_DELAY_S, handler, self.worker_id, message)

    def handle_tick(self):
        self.scheduler.handle_tick()
        self.call_later(HEARTBEAT_INTERVAL_S, self.handle_tick)

    def start_downloads(self, run_id, references):
        """Return the time until all `references` are local."""
        now = end_time = self.get_time()
        for reference in references:
            key = run_id, reference.task_index
            if key not in self.arrival_times:
                self.cluster.sizes["transferred"] += reference.size
                start_time = max(self.link_free_time, now)
                self.link_free_time = start_time + reference.size / self.cluster.link_rate
                self.arrival_times[key], self.copy_sizes[key] = self.link_free_time, reference.size
                self.record_peak_size()
            self.cache.pop(key, None)
            end_time = max(end_time, self.arrival_times[key])
        return end_time - now

    def fetch_inputs(self, spec, source_hint):
        if delay_s := self.start_downloads(spec.run_id, spec.inputs):
            self.call_later(delay_s, self.scheduler.dispatcher.handle_inputs_fetched, spec, [])
        return not delay_s

    def prefetch_outputs(self, run_id, references, source_hint):
        is_active = bool(self.prefetch_queue)
        self.prefetch_queue.extend((run_id, [reference]) for reference in references)
        if not is_active:
            self.start_prefetches()

    def cancel_prefetches(self, run_id, references):
        for reference in references:
            key = run_id, reference.task_index
            if (run_id, [reference]) in self.prefetch_queue:
                self.prefetch_queue.remove((run_id, [reference]))
            elif key in self.copy_sizes and not self.pin_counts[key]:
                self.cache[key] = reference.size

    def start_prefetches(self):
        window_s = MAX_ACTIVE_PREFETCH_SIZE / self.cluster.link_rate
        while self.prefetch_queue:
            if (excess_s := self.link_free_time - self.get_time() - window_s) > 1e-6:
                self.call_later(excess_s, self.start_prefetches)
                return
            self.start_downloads(*self.prefetch_queue.popleft())

    def execute_task(self, spec):
        duration_s, size = self.cluster.tasks[spec.run_id][spec.task_index]
        for reference in spec.inputs:
            self.pin_counts[spec.run_id, reference.task_index] += 1
            for kind in "all", self.cluster.shape_names[spec.run_id]:
                self.cluster.sizes[kind] += reference.size
                if reference.holder == self.worker_id:
                    self.cluster.local_sizes[kind] += reference.size
        self.call_later(duration_s, self.finish_task, spec, duration_s, size)

    def finish_task(self, spec, duration_s, size):
        key = spec.run_id, spec.task_index
        self.arrival_times[key], self.primary_sizes[key] = 0, size
        self.primary_size += size
        self.record_peak_size()
        self.unpin_inputs(spec)
        output = TaskOutput(bytes(16), size, None, 0.0, duration_s)
        self.scheduler.dispatcher.handle_task_success(spec, output)

    def unpin_inputs(self, spec):
        for reference in spec.inputs:
            key = spec.run_id, reference.task_index
            self.pin_counts[key] -= 1
            if key in self.copy_sizes and not self.pin_counts[key]:
                self.cache[key] = reference.size
                if reference.reader_count == 1:
                    self.evict_copy(key)

    def evict_copy(self, key):
        del self.cache[key], self.copy_sizes[key], self.arrival_times[key]

    def mark_consumed(self, run_id, task_indices):
        self.primary_size -= sum(self.primary_sizes.pop((run_id, i)) for i in task_indices)

    def export_outputs(self, run_id, keys):
        return []

    def import_outputs(self, run_id, outputs):
        assert not outputs

    def release_run(self, run_id):
        self.mark_consumed(run_id, [key[1] for key in self.primary_sizes if key[0] == run_id])
        for key in [key for key in self.copy_sizes if key[0] == run_id]:
            self.cache[key] = 0
            self.evict_copy(key)

    def is_memory_scarce(self):
        return False

    def get_memory_size(self):
        return self.primary_size


class Cluster:
    def __init__(self, worker_count, slot_count, link_rate, seed):
        self.link_rate = link_rate
        self.generator = random.Random(seed)
        self.context = ApplyContext(lambda receipts, blob_ids: True)
        self.table = RunTable(self.context)
        self.events, self.sequence = [], itertools.count()
        self.tasks, self.sizes, self.local_sizes = {}, Counter(), Counter()
        self.shape_names, self.peak_sizes = {}, Counter()
        self.slot_count = worker_count * slot_count
        worker_ids = [f"worker-{index}" for index in range(worker_count)]
        self.workers = {name: Worker(self, name, slot_count) for name in worker_ids}
        for first, second in itertools.combinations(self.workers.values(), 2):
            if self.generator.random() < NEIGHBOR_COUNT / worker_count:
                first.scheduler.add_neighbor(second.worker_id)
                second.scheduler.add_neighbor(first.worker_id)
        for worker in self.workers.values():
            worker.scheduler.placer.worker_count = worker_count
            worker.scheduler.handle_store_connect(0)
            self.call_later(self.generator.random(), worker.handle_tick)
        self.sample_memory()

    def call_later(self, delay_s, callback, *arguments):
        event = self.context.now + delay_s, next(self.sequence), callback, arguments
        heapq.heappush(self.events, event)

    def sample_memory(self):
        """Record the peak, over the whole cluster, of the objects that cannot be evicted."""
        primary_size = sum(worker.primary_size for worker in self.workers.values())
        copy_size = sum(
            sum(worker.copy_sizes.values()) - sum(worker.cache.values())
            for worker in self.workers.values()
        )
        self.peak_sizes |= Counter(primary=primary_size, needed=primary_size + copy_size)
        self.call_later(0.2, self.sample_memory)

    def send_to_worker(self, worker_id, message):
        handler = self.workers[worker_id].scheduler.handle_store_message
        self.call_later(MESSAGE_DELAY_S, handler, 0, message)

    def apply_message(self, worker_id, message):
        if isinstance(message, Heartbeat):
            self.send_to_worker(worker_id, self.table.get_ownership(worker_id, message))
            return
        self.table.apply_command(message)
        for recipient, reply in self.context.outbox:
            self.send_to_worker(recipient, reply)
        self.context.outbox.clear()

    def submit_run(self, run_id, user, workflow):
        graph = workflow.build_graph()
        plan = compile_keyed_graph(graph, next(reversed(graph))).plan
        indices = {str(key): key[1] for key in graph}
        order = [indices[key] for key in get_task_keys(plan.metadata)]
        self.tasks[run_id] = [(workflow.durations_s[i], workflow.sizes[i]) for i in order]
        self.table.add_run(RunHeader(run_id, None, user, 0), plan, self.slot_count)
        offer = Delegate(run_id, self.table.list_unowned_tickets(run_id))
        self.send_to_worker(self.generator.choice(list(self.workers)), offer)


def simulate_mix(options, seed):
    arrivals = generate_arrivals(seed, options.rate, options.duration, 1.0)
    workflows = [arrival.build_workflow() for arrival in arrivals]
    cluster = Cluster(options.workers, options.slots, options.link_rate, seed)
    attainable_sizes = Counter()
    for index, (arrival, workflow) in enumerate(zip(arrivals, workflows, strict=True)):
        run_id = f"{index:028x}"
        cluster.shape_names[run_id] = arrival.shape_name
        size = compute_attainable_local_size(workflow, options.workers, options.slots)
        attainable_sizes.update({"all": size, arrival.shape_name: size})
        cluster.call_later(arrival.time_s, cluster.submit_run, run_id, arrival.user, workflow)
    records = cluster.context.finished_records
    while len(records) < len(arrivals):
        cluster.context.now, _, callback, arguments = heapq.heappop(cluster.events)
        callback(*arguments)
    records.sort(key=lambda record: record.header.run_id)
    slowdowns, ideal_slowdowns = [], []
    for index, ideal_s in enumerate(simulate_ideal_latencies(arrivals, cluster.slot_count)):
        work_s = sum(workflows[index].durations_s) / cluster.slot_count
        bound_s = max(workflows[index].compute_critical_path_s(), work_s)
        slowdowns.append((records[index].finished_at - arrivals[index].time_s) / bound_s)
        ideal_slowdowns.append(ideal_s / bound_s)
    sizes = cluster.sizes
    shape_totals = Counter()
    for arrival, slowdown, ideal in zip(arrivals, slowdowns, ideal_slowdowns, strict=True):
        name = arrival.shape_name
        shape_totals.update({(name, "slowdown"): slowdown, (name, "ideal"): ideal})
        shape_totals[name, "size"] = sizes[name]
        shape_totals[name, "local"] = cluster.local_sizes[name]
        shape_totals[name, "attainable"] = attainable_sizes[name]
    return shape_totals, {
        "mean/ideal": statistics.mean(slowdowns) / statistics.mean(ideal_slowdowns),
        "max/ideal": max(slowdowns) / max(ideal_slowdowns),
        "same_worker": cluster.local_sizes["all"] / sizes["all"],
        "not_transferred": 1 - sizes["transferred"] / sizes["all"],
        "attainable": attainable_sizes["all"] / sizes["all"],
        "transferred_gb": sizes["transferred"] / 1e9,
        **{f"peak_{name}_gb": size / 1e9 for name, size in cluster.peak_sizes.items()},
        "sum_of_peaks_gb": sum(item.peak_size for item in cluster.workers.values()) / 1e9,
    }


def print_shape_table(totals):
    names = sorted({name for name, _ in totals})
    total_size = sum(totals[name, "size"] for name in names)
    for name in names:
        size = totals[name, "size"]
        print(
            f"{name}: {size / total_size:.0%} of edge bytes,",
            f"{totals[name, 'local'] / size:.0%} on one worker,",
            f"{totals[name, 'attainable'] / size:.0%} attainable,",
            f"slowdown/ideal {totals[name, 'slowdown'] / totals[name, 'ideal']:.2f}",
        )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, default=32)
    parser.add_argument("--slots", type=int, default=8)
    parser.add_argument("--rate", type=float, default=450)
    parser.add_argument("--duration", type=float, default=30)
    parser.add_argument("--seeds", type=int, nargs="+", default=range(1, 17))
    parser.add_argument("--link-rate", type=float, default=1.5e9, help="bytes per second")
    parser.add_argument("--variants", nargs="+", choices=VARIANTS, default=[])
    parser.add_argument("--by-shape", action="store_true")
    options = parser.parse_args()
    for name in options.variants:
        setattr(*VARIANTS[name])
    with multiprocessing.get_context("fork").Pool(8) as pool:
        results = pool.map(functools.partial(simulate_mix, options), options.seeds, 1)
    reports = [report for _, report in results]
    if options.by_shape:
        print_shape_table(sum((totals for totals, _ in results), Counter()))
    means = {key: round(statistics.mean(item[key] for item in reports), 3) for key in reports[0]}
    print(*sys.argv[1:], means, [round(item["max/ideal"], 2) for item in reports])


if __name__ == "__main__":
    main()
