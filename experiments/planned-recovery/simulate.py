"""Run the Caldera mix on the simulator, while a fifth of the machines stop in silence or none does.

Usage: PYTHONPATH=src:. python experiments/planned-recovery/simulate.py --lost-share 0.2
"""

import argparse
import importlib
import math
from collections import Counter, defaultdict

from benchmarks.harness.statistics import summarize_samples
from benchmarks.workloads.arrivals import generate_arrivals
from tests.simulation import environment, test_fair_sharing
from tests.simulation.system_scenario import patch_global_state

harness = importlib.import_module("experiments.immediate-restores.simulate")

START_S, FAULT_S, PAUSE_S, SLOT_COUNT = 5, 15, 25, 8
environment.MAX_STEP_COUNT = math.inf


def simulate_mix(options, seed):
    test_fair_sharing.WORKER_COUNT, test_fair_sharing.SLOTS_PER_WORKER = 0, SLOT_COUNT
    system = test_fair_sharing.start_fault_free_system(seed)
    system.shard.disk_latency_s, system.shard.snapshot_interval = 0.008, 10**9
    system.worker_nodes = [
        f"machine-{index // options.workers_per_host}:{index}" for index in range(options.workers)
    ]
    for node in system.worker_nodes:
        system.start_worker(node)
    clock, counts = system.clock, Counter()
    system.checker.check_execution = lambda spec: counts.update(
        ["restores" if spec.expected_digest else "tasks"]
    )
    rate = options.load * SLOT_COUNT * options.workers / 0.425
    arrivals = generate_arrivals(
        seed, rate, options.duration, options.scale, None, "caldera", 900, options.max_run_size
    )
    workflows = [arrival.build_workflow() for arrival in arrivals]
    for arrival, workflow in zip(arrivals, workflows, strict=True):
        clock.call_later(
            START_S + arrival.time_s, harness.submit_workflow, system, workflow, arrival.user
        )
    for worker in system.list_live_workers()[: round(options.lost_share * options.workers)]:
        clock.call_later(FAULT_S, worker.process.pause, PAUSE_S)
    with patch_global_state(system, seed):
        clock.run_for(START_S - 1)
        # A leader allows a worker without tasks more silence, the more shards it polls.
        system.shard.get_leaders()[0].application.gateway._get_shards = lambda: (
            [[]] * options.shards
        )
        clock.run_for(options.duration + 2)
        [leader] = system.shard.get_leaders()
        assert clock.run_until(lambda: not leader.application.state.table.runs, 200)
    samples = defaultdict(list)
    for workload, workflow in zip(system.workloads.values(), workflows, strict=True):
        record = leader.application.get_record(workload.run_id)
        assert record.status == "completed"
        work_s = sum(workflow.durations_s) / SLOT_COUNT / options.workers
        bound_s = max(workflow.compute_critical_path_s(), work_s)
        delay_s = record.finished_at - record.submitted_at - bound_s
        if record.submitted_at <= FAULT_S <= record.finished_at:
            samples["delay of the active runs, s"].append(delay_s)
            if delay_s > options.listed_delay:
                print(f"{seed=} run={workload.run_id[-4:]} {delay_s=:.1f} {bound_s=:.1f}")
        elif record.submitted_at > FAULT_S:
            samples["delay of later runs, s"].append(delay_s)
    counts["moved bytes"] = sum(
        x.data_plane.counters.received_bytes for x in system.workers.values()
    )
    if copies := getattr(leader.application.gateway, "lineage_copies", None):
        counts["copied bytes"] = copies.copied_size
    return samples, counts


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--lost-share", type=float, default=0.0)
    parser.add_argument("--workers", type=int, default=60)
    parser.add_argument("--workers-per-host", type=int, default=4)
    parser.add_argument("--shards", type=int, default=12)
    parser.add_argument("--load", type=float, default=0.62)
    parser.add_argument("--scale", type=float, default=0.056)
    parser.add_argument("--duration", type=int, default=18)
    parser.add_argument("--max-run-size", type=int, default=600)
    parser.add_argument("--listed-delay", type=float, default=math.inf)
    parser.add_argument("--seed-count", type=int, default=6)
    parser.add_argument("--process-count", type=int, default=3)
    return parser.parse_args()


def main():
    samples, counts = harness.simulate_seeds(simulate_mix, parse_options())
    for name, values in samples.items():
        print(f"{name}: count={len(values)}", summarize_samples(values))
    print(dict(counts))


if __name__ == "__main__":
    main()
