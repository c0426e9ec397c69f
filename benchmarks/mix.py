"""Run the Caldera mix, check every result, and report slowdown beside an ideal scheduler's.

The default is the density target for one machine: 500 workers, 7,500 tasks/s and 900 users.
To load the links as Caldera does, run:

    benchmarks/isolated python -m benchmarks.mix --workers 128 --rate 1920 \\
        --link-mbit 500 --scale 0.05

Both are sized for 32 cores and 128 GB. Caldera's whole peak needs `benchmarks.scale_out`.
"""

import argparse
import contextlib
import json
import random
import sys
import threading
import time
from collections import Counter
from pathlib import Path
from typing import Any

from benchmarks.engines import add_engine_arguments, load_engine
from benchmarks.engines.caravel_clusters import FAULT_NAMES
from benchmarks.harness.ideal import simulate_ideal_latencies
from benchmarks.harness.links import LinkMeter, summarize_links
from benchmarks.harness.load import BUILD_LEAD_S, ClientPool, submit_arrivals, warm_up_cluster
from benchmarks.harness.mix_report import (
    RAMP_UP_S,
    compute_sustained_rate,
    print_figures,
    summarize_counters,
    summarize_faults,
    summarize_outcomes,
)
from benchmarks.harness.resources import CpuMeter, read_used_memory_gb
from benchmarks.harness.slot_usage import compute_busy_fraction
from benchmarks.touch_memory import touch_memory
from benchmarks.workloads.mixes import MIXES
from benchmarks.workloads.options import add_mix_arguments, prepare_arrivals, split_arrivals


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add_engine_arguments(parser, workers=500, slots=8)
    add_mix_arguments(parser)
    parser.set_defaults(rate=7500)
    parser.add_argument("--fault", choices=["none", *FAULT_NAMES], default="kill-worker")
    parser.add_argument("--fault-interval", type=float, default=10, help="seconds")
    parser.add_argument(
        "--touch-memory", type=int, help="GiB to write and free before the arrivals"
    )
    parser.add_argument("--outcomes", type=Path, help="write each run's outcome to this JSON file")
    options = parser.parse_args()
    if options.engine != "caravel" or options.cluster:
        options.fault = "none"
    return options


def run_mix(options: argparse.Namespace) -> dict[str, Any]:
    memory_samples_gb = [read_used_memory_gb()]
    fault_times: list[float] = []
    is_finished = threading.Event()

    def sample_memory() -> None:
        while not is_finished.wait(1.0):
            memory_samples_gb.append(read_used_memory_gb())

    def inject_faults() -> None:
        generator = random.Random(options.seed)
        while (offset_s := (len(fault_times) + 0.5) * options.fault_interval) < options.duration:
            time.sleep(max(start_time + offset_s - time.time(), 0))
            fault_times.append(cluster.inject_fault(options.fault, generator))

    launch_time = time.time()
    with contextlib.ExitStack() as resources:
        cluster = load_engine(options.engine).start_cluster(options)
        resources.callback(cluster.close)
        report: dict[str, Any] = {"cluster_start_s": round(time.time() - launch_time, 1)}
        arrivals = resources.enter_context(prepare_arrivals(options))
        shares = split_arrivals(arrivals, options.clients)
        clients = ClientPool(submit_arrivals, options, cluster.address, shares)
        client_roles = dict.fromkeys(clients.process_ids, "client")
        clients.receive_from_all()
        if MIXES[options.mix].needs_warm_up:
            warm_up_cluster(options, cluster.address, arrivals[0])
        initial_counters = Counter(cluster.read_counters())
        if options.touch_memory:
            touch_memory(options.touch_memory)
        cpu_meter = CpuMeter(cluster.list_process_roles() | client_roles)
        start_time = time.time() + BUILD_LEAD_S
        clients.send_to_all(start_time)
        targets = [sample_memory] if options.fault == "none" else [sample_memory, inject_faults]
        threads = [threading.Thread(target=target, daemon=True) for target in targets]
        for thread in threads:
            thread.start()
        time.sleep(max(start_time - time.time(), 0))
        with LinkMeter() as link_meter:
            clients.receive_from_all()
        cpu_meter.stop(cluster.list_process_roles() | client_roles)
        is_finished.set()
        for thread in threads:
            thread.join()
        report["counters"] = Counter(cluster.read_counters()) - initial_counters
        clients.send_to_all("check")
        slot_count = options.workers * options.slots
        ideal_latencies_s = simulate_ideal_latencies(arrivals, slot_count)
        outcomes = [outcome for share in clients.receive_from_all() for outcome in share]

    outcomes.sort(key=lambda outcome: outcome.arrival_s)
    if options.outcomes:
        options.outcomes.write_text(json.dumps([vars(outcome) for outcome in outcomes]))
    task_count = sum(outcome.task_count for outcome in outcomes)
    report |= summarize_counters(report["counters"], task_count)
    report["offered_tasks_per_s"] = round(task_count / options.duration)
    if rate := compute_sustained_rate(outcomes, start_time, start_time + options.duration):
        report["sustained_tasks_per_s"] = rate
        report["sustained_busy_slot_fraction"] = compute_busy_fraction(
            [outcome.details for outcome in outcomes],
            slot_count,
            start_time + RAMP_UP_S,
            start_time + options.duration,
        )
    if fault_times:
        report |= summarize_faults(outcomes, ideal_latencies_s, start_time, fault_times)
    report |= summarize_outcomes(outcomes, ideal_latencies_s, slot_count)
    edge_size = sum(outcome.details.get("edge_size", 0) for outcome in outcomes)
    if edge_size and report["counters"] and not report["errors"]:
        transferred_size = report["counters"].get("received_bytes", 0)
        report["untransferred_edge_fraction"] = round(1 - transferred_size / edge_size, 3)
    if options.link_mbit:
        for role in "worker", "server":
            links = [link for name, link in link_meter.links.items() if name.startswith(role)]
            report[f"{role}_links"] = summarize_links(
                links, options.link_mbit / 8, options.duration, task_count
            )
    report["peak_memory_gb"] = round(max(memory_samples_gb) - memory_samples_gb[0], 1)
    report["memory_gb_every_10_s"] = [
        round(sample_gb - memory_samples_gb[0], 1) for sample_gb in memory_samples_gb[1::10]
    ]
    report["cpu_us_per_task"] = cpu_meter.compute_microseconds_per_task(task_count)
    return report


def main() -> None:
    report = run_mix(parse_options())
    print_figures(report)
    sys.exit("wrong result" in report["errors"])


if __name__ == "__main__":
    main()
