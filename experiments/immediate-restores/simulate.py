"""Run the Caldera mix with worker faults on the simulator, and print what the faults cost.

Usage: PYTHONPATH=src:. python experiments/immediate-restores/simulate.py --fault kill
"""

import argparse
import bisect
import functools
import logging
import multiprocessing
import random
from collections import Counter, defaultdict

from benchmarks.harness.statistics import summarize_samples
from benchmarks.workloads.arrivals import generate_arrivals
from benchmarks.workloads.shapes import list_sinks
from caravel.store.commands import AddRun
from tests.simulation import environment, test_fair_sharing
from tests.simulation.system_scenario import patch_global_state
from tests.simulation.workload import Behavior, Task, Workload

START_S = 5
PAUSE_S = 5
environment.MAX_STEP_COUNT *= 4  # The limit is for the small scenarios of the tests.


def submit_workflow(system, workflow, user):
    tasks, indices = [], {}

    def add_task(index):
        """Index the tasks depth first, as the client does."""
        if index not in indices:
            inputs = sorted(map(add_task, workflow.shape[index]))
            size, duration_s = workflow.sizes[index], workflow.durations_s[index]
            indices[index] = len(tasks)
            tasks.append(Task(len(tasks), inputs, Behavior.DETERMINISTIC, False, size, duration_s))
        return indices[index]

    for index in list_sinks(workflow.shape):
        add_task(index)
    workload = Workload(random.Random(workflow.seed), tasks, user)
    system.workloads[workload.run_id] = workload
    receipts = [x.application.store_blob(workload.code_blob_id) for x in system.shard.replicas]
    [leader] = system.shard.get_leaders()
    operation = AddRun(workload.header, workload.build_plan(), 1, receipts, None)
    leader.process.run_step(leader.application.execute_operation, operation, lambda _: None)


def inject_fault(system, fault_name, node):
    [worker] = [item for item in system.list_live_workers() if item.node == node]
    if fault_name == "kill":
        worker.kill(closes_connections=True)
        system.start_worker(node)
    elif fault_name == "pause":
        worker.process.pause(PAUSE_S)
    elif fault_name == "reset":
        worker._connection.close()


def compute_excess_s(workload, repeats, fault_time):
    """Return the time to the last repeated execution's end, less the longest chain of those."""
    path_times_s = {}
    for index in sorted(repeats):
        task = workload.tasks[index]
        inputs_s = max((path_times_s.get(item, 0) for item in task.inputs), default=0)
        path_times_s[index] = inputs_s + task.duration_s
    end_time = max(time + workload.tasks[index].duration_s for index, time in repeats.items())
    return end_time - fault_time - max(path_times_s.values())


def simulate_mix(options, seed):
    test_fair_sharing.WORKER_COUNT, test_fair_sharing.SLOTS_PER_WORKER = options.workers, 8
    system = test_fair_sharing.start_fault_free_system(seed)
    system.shard.disk_latency_s, system.shard.snapshot_interval = 0.008, 10**9
    clock, executions, counts = system.clock, defaultdict(list), Counter()

    def record_execution(spec):
        executions[spec.run_id, spec.task_index].append(clock.now)
        counts["restores"] += spec.expected_digest is not None

    system.checker.check_execution = record_execution
    rate = options.load * 8 * options.workers / 0.425
    arrivals = generate_arrivals(
        seed, rate, options.duration, 0.056, mix_name="caldera", max_run_size=options.max_run_size
    )
    workflows = [arrival.build_workflow() for arrival in arrivals]
    for arrival, workflow in zip(arrivals, workflows, strict=True):
        clock.call_later(START_S + arrival.time_s, submit_workflow, system, workflow, arrival.user)
    fault_times = list(range(START_S + 3, START_S + options.duration, options.fault_interval))
    nodes = random.Random(seed).sample(system.worker_nodes, len(fault_times))
    for fault_time, node in zip(fault_times, nodes, strict=True):
        clock.call_later(fault_time, inject_fault, system, options.fault, node)
    with patch_global_state(system, seed):
        clock.run_for(START_S + options.duration + 1)
        [leader] = system.shard.get_leaders()
        assert clock.run_until(lambda: not leader.application.state.table.runs, 200)
    samples = defaultdict(list)
    for workload, workflow in zip(system.workloads.values(), workflows, strict=True):
        record = leader.application.get_record(workload.run_id)
        assert record.status == "completed"
        bound_s = workflow.compute_critical_path_s()
        bound_s = max(bound_s, sum(workflow.durations_s) / 8 / options.workers)
        latency_s = record.finished_at - record.submitted_at
        samples["slowdown"].append(latency_s / bound_s)
        repeats = defaultdict(dict)
        for index in range(len(workload.tasks)):
            for time in executions[workload.run_id, index][1:]:
                repeats[fault_times[bisect.bisect(fault_times, time) - 1]][index] = time
        if repeats:
            samples["slowdown of touched runs"].append(latency_s / bound_s)
        for fault_time, times in repeats.items():
            samples["beyond recomputation, s"].append(compute_excess_s(workload, times, fault_time))
    counts["tasks"] = len(executions)
    counts["bytes"] = sum(
        x.data_plane.fetcher._counters.received_bytes for x in system.workers.values()
    )
    return samples, counts


def simulate_seeds(simulate_seed, options):
    logging.disable(logging.WARNING)
    samples, counts = defaultdict(list), Counter()
    with multiprocessing.get_context("fork").Pool(options.process_count) as pool:
        simulate = functools.partial(simulate_seed, options)
        for seed_samples, seed_counts in pool.imap(simulate, range(options.seed_count)):
            counts += seed_counts
            for name, values in seed_samples.items():
                samples[name] += values
    return samples, counts


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--fault", choices=["none", "kill", "pause", "reset"], default="kill")
    parser.add_argument("--fault-interval", type=int, default=6)
    parser.add_argument("--workers", type=int, default=24)
    parser.add_argument("--load", type=float, default=0.7)
    parser.add_argument("--duration", type=int, default=30)
    parser.add_argument("--max-run-size", type=int, default=300)
    parser.add_argument("--seed-count", type=int, default=16)
    parser.add_argument("--process-count", type=int, default=4)
    options = parser.parse_args()
    samples, counts = simulate_seeds(simulate_mix, options)
    for name, values in samples.items():
        print(f"{name}: mean={sum(values) / len(values):.3f}", summarize_samples(values))
    moved_kb_per_task = round(counts["bytes"] / counts["tasks"] / 1e3)
    print(f"restores: {counts['restores']}, {moved_kb_per_task=}")


if __name__ == "__main__":
    main()
