"""Run the mix at a tenth of its rate, at the rate, and at a tenth again.

The fleet is either fixed at `--workers`, or scaled from 0 to `--workers` by `caravel autoscale`.
Slowdowns refer to the fixed fleet's slots, and worker-seconds include starts and drains.
"""

import argparse
import contextlib
import dataclasses
import json
import math
import sys
import threading
import time

import psutil

import caravel
from benchmarks.engines import add_engine_arguments
from benchmarks.harness.load import (
    BUILD_LEAD_S,
    ClientPool,
    RunOutcome,
    collect_outcomes,
    compute_expected_checksums,
    sleep_until,
    submit_arrivals,
)
from benchmarks.workloads.arrivals import Arrival, generate_arrivals
from benchmarks.workloads.options import add_mix_arguments, split_arrivals
from caravel.cluster.polling import poll_until

PEAK_FACTOR = 10
PHASE_NAMES = "before", "peak", "after"


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add_engine_arguments(parser, workers=12, slots=8)
    add_mix_arguments(parser)
    parser.add_argument("--fleet", choices=["fixed", "scaled"], required=True)
    parser.add_argument("--phases", type=float, nargs=3, default=[30, 45, 75], help="seconds")
    parser.add_argument("--boot-time", type=float, default=0, help="seconds before a worker starts")
    parser.add_argument("--scale-up-delay", default="1")
    parser.add_argument("--scale-down-delay", default="15")
    # The mix's 15,000 tasks/s and runs of 6,000 tasks, for 96 slots instead of 8,000.
    parser.set_defaults(rate=180, max_run_size=72, clients=1)
    options = parser.parse_args()
    options.duration = sum(options.phases)
    return options


def generate_phases(options: argparse.Namespace) -> list[Arrival]:
    arrivals, start_s = [], 0.0
    for index, duration_s in enumerate(options.phases):
        rate = options.rate if PHASE_NAMES[index] == "peak" else options.rate / PEAK_FACTOR
        arguments = len(PHASE_NAMES) * options.seed + index, rate, duration_s, options.scale
        for item in generate_arrivals(
            *arguments, None, options.mix, options.users, options.max_run_size
        ):
            arrivals.append(dataclasses.replace(item, time_s=start_s + item.time_s))
        start_s += duration_s
    return arrivals


def summarize_slowdowns(outcomes: list[RunOutcome], slot_count: int) -> dict[str, float]:
    values = sorted(item.latency_s / item.compute_lower_bound_s(slot_count) for item in outcomes)
    shares = {"p50": 0.5, "p99": 0.99} if values else {}
    return {"run_count": len(values)} | {
        name: round(values[math.ceil(share * len(values)) - 1], 2) for name, share in shares.items()
    }


def main() -> None:
    options = parse_options()
    arrivals, worker_counts = generate_phases(options), []
    with contextlib.ExitStack() as resources:
        cluster = resources.enter_context(caravel.LocalCluster(workers=0, slots=options.slots))
        # The fixed fleet is an autoscaler's too, so that both have the same processes.
        min_count = options.workers if options.fleet == "fixed" else 0
        worker_command = f"{sys.executable} -m caravel worker --slots {options.slots}"
        command = [sys.executable, "-m", "caravel", "autoscale", "--cluster", cluster.cluster_file]
        command += ["--min-workers", str(min_count), "--max-workers", str(options.workers)]
        command += ["--scale-up-delay", options.scale_up_delay]
        command += ["--scale-down-delay", options.scale_down_delay, "--start-command"]
        command += [f"sleep {options.boot_time}; exec {worker_command} --memory-limit 256MiB"]
        autoscaler = psutil.Popen(command)
        resources.callback(stop_fleet, autoscaler)
        with cluster.connect() as client:
            poll_until(lambda: sum(x.worker_count for x in client.list_pools()) >= min_count, 120)
        shares = split_arrivals(arrivals, options.clients)
        clients = ClientPool(submit_arrivals, options, str(cluster.cluster_file), shares)
        clients.receive_from_all()
        start_time = time.time() + BUILD_LEAD_S

        def sample_worker_counts() -> None:
            for second in range(int(options.duration)):
                sleep_until(start_time + second + 0.5)
                worker_counts.append(len(autoscaler.children()))

        (sampler := threading.Thread(target=sample_worker_counts)).start()
        clients.send_to_all(start_time)
        clients.receive_from_all()
        sampler.join()
        with compute_expected_checksums(arrivals) as expected_checksums:
            outcomes = collect_outcomes(clients, expected_checksums)

    slot_count = options.workers * options.slots
    report = {"worker_s": sum(worker_counts), "all": summarize_slowdowns(outcomes, slot_count)}
    start_s = 0.0
    for name, duration_s in zip(PHASE_NAMES, options.phases, strict=True):
        members = [item for item in outcomes if 0 <= item.arrival_s - start_s < duration_s]
        report[name] = summarize_slowdowns(members, slot_count)
        start_s += duration_s
    report["work_worker_s"] = round(sum(item.work_s for item in outcomes) / options.slots)
    report["errors"] = [item.error for item in outcomes if item.error]
    report["worker_counts"] = worker_counts
    report["slowdowns"] = [
        (
            round(item.arrival_s, 1),
            round(item.latency_s / item.compute_lower_bound_s(slot_count), 2),
        )
        for item in outcomes
    ]
    print(json.dumps(report))
    sys.exit(bool(report["errors"]))


def stop_fleet(autoscaler: psutil.Popen) -> None:
    autoscaler.suspend()
    for process in [*autoscaler.children(), autoscaler]:
        process.kill()
    autoscaler.wait()


if __name__ == "__main__":
    main()
