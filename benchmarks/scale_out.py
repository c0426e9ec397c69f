"""Run the Caldera mix on separate machines, and report slowdown, link use and CPU time per task.

Start `load` on each client machine and `measure` on every other machine, with one `--start-time`.
Then pass all of their output files to `report`. Worker names must start with "worker-".
"""

import argparse
import contextlib
import json
import random
import time
from collections import Counter
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import psutil

from benchmarks.engines import add_engine_arguments
from benchmarks.engines.caravel_clusters import RunningCluster, list_node_processes
from benchmarks.harness.ideal import simulate_ideal_latencies
from benchmarks.harness.links import LinkMeter, summarize_links
from benchmarks.harness.load import BUILD_LEAD_S, ClientPool, RunOutcome, submit_arrivals
from benchmarks.harness.mix_report import (
    print_figures,
    summarize_counters,
    summarize_faults,
    summarize_outcomes,
)
from benchmarks.harness.resources import CpuMeter
from benchmarks.harness.statistics import summarize_samples
from benchmarks.workloads.options import add_mix_arguments, prepare_arrivals, split_arrivals

# A machine is measured until this long after the last arrival. Results are checked after that.
COMPLETION_PERIOD_S = 12.0


def sleep_until(wall_time: float) -> None:
    time.sleep(max(wall_time - time.time(), 0))


@contextlib.contextmanager
def measure_resources(
    options: argparse.Namespace, list_roles: Callable[[], dict[int, str]]
) -> Iterator[dict[str, Any]]:
    """Yield the machine's result, which gets its CPU times and link samples on exit."""
    sleep_until(options.start_time)
    roles = list_roles()
    result: dict[str, Any] = {"role": min(roles.values())}
    cpu_meter = CpuMeter(roles)
    with LinkMeter() as link_meter:
        yield result
        sleep_until(options.start_time + options.duration + COMPLETION_PERIOD_S)
    cpu_meter.stop(list_roles())
    result.update(
        cpu_s=cpu_meter.totals_s,
        link=link_meter.links[options.interface],
        # Over the arrivals' duration, although the work ends later: an upper bound.
        machine_utilization=cpu_meter.totals_s["machine"] / psutil.cpu_count() / options.duration,
        busiest_process_utilization=max(cpu_meter.process_totals_s.values()) / options.duration,
    )


def measure_machine(options: argparse.Namespace) -> None:
    def list_roles() -> dict[int, str]:
        return list_node_processes(options.process_ids)

    with measure_resources(options, list_roles) as result:
        result["fault_times"] = [options.start_time + offset_s for offset_s in options.kill_at]
        for fault_time in sorted(result["fault_times"]):
            sleep_until(fault_time)
            psutil.Process(random.choice(list(list_roles()))).kill()
    options.output.write_text(json.dumps(result))


def submit_load(options: argparse.Namespace) -> None:
    with prepare_arrivals(options, options.machine_count) as arrivals:
        shares = split_arrivals(arrivals, options.clients * options.machine_count)
        shares = shares[options.machine_index :: options.machine_count]
        clients = ClientPool(submit_arrivals, options, options.cluster, shares)
        cluster = RunningCluster(options.cluster)
        initial_counters = cluster.read_counters() if options.machine_index == 0 else {}
        clients.receive_from_all()
        if time.time() > options.start_time - BUILD_LEAD_S:
            raise TimeoutError(f"the clients were not ready at start_time={options.start_time}")
        clients.send_to_all(options.start_time)
        roles = dict.fromkeys(clients.process_ids, "client")
        with measure_resources(options, lambda: roles) as result:
            clients.receive_from_all()
    if options.machine_index == 0:
        result["counters"] = Counter(cluster.read_counters()) - Counter(initial_counters)
    clients.send_to_all("check")
    if options.machine_index == 0:
        slot_count = options.workers * options.slots
        result.update(
            start_time=options.start_time,
            duration_s=options.duration,
            slot_count=slot_count,
            ideal_latencies_s=simulate_ideal_latencies(arrivals, slot_count),
        )
    result["outcomes"] = [vars(item) for share in clients.receive_from_all() for item in share]
    options.output.write_text(json.dumps(result))


def print_report(options: argparse.Namespace) -> None:
    results = [json.loads(path.read_text()) for path in options.files]
    outcomes = [RunOutcome(**item) for result in results for item in result.get("outcomes", ())]
    outcomes.sort(key=lambda outcome: outcome.arrival_s)
    [reference] = [result for result in results if "slot_count" in result]
    ideal_latencies_s = reference["ideal_latencies_s"]
    task_count = sum(outcome.task_count for outcome in outcomes)
    fault_times = sorted(item for result in results for item in result.get("fault_times", ()))
    report = {"machine_count": len(results), "task_count": task_count}
    report |= summarize_faults(outcomes, ideal_latencies_s, reference["start_time"], fault_times)
    report |= summarize_outcomes(outcomes, ideal_latencies_s, reference["slot_count"])
    for role in "worker", "store":
        links = [result["link"] for result in results if result["role"] == role]
        report[f"{role}_links"] = summarize_links(
            links, options.link_mb_per_s, reference["duration_s"], task_count
        )
    cpu_s = sum((Counter(result["cpu_s"]) for result in results), Counter())
    report["cpu_us_per_task"] = {role: round(1e6 * cpu_s[role] / task_count) for role in cpu_s}
    for role in "worker", "store", "client":
        machines = [result for result in results if result["role"] == role]
        for name in "machine_utilization", "busiest_process_utilization":
            report[f"{role}_{name}"] = summarize_samples(result[name] for result in machines)
    report |= summarize_counters(reference["counters"], task_count)
    print_figures(report)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    load, measure, report = map(commands.add_parser, ("load", "measure", "report"))
    for command in (load, measure):
        command.add_argument("--start-time", type=float, required=True, help="Unix time")
        command.add_argument("--interface", default="eth0", help="that carries the traffic")
        command.add_argument("--output", type=Path, required=True)

    add_engine_arguments(load, workers=1000, slots=8)
    add_mix_arguments(load)
    load.add_argument("--machine-index", type=int, default=0)
    load.add_argument("--machine-count", type=int, default=1, help="client machines")
    load.set_defaults(run_command=submit_load)

    measure.add_argument("process_ids", type=int, nargs="+", help="of `caravel store` or `worker`")
    measure.add_argument("--duration", type=float, default=60, help="seconds of arrivals")
    measure.add_argument("--kill-at", type=float, nargs="*", default=[], help="seconds after start")
    measure.set_defaults(run_command=measure_machine)

    report.add_argument("files", type=Path, nargs="+")
    report.add_argument(
        "--link-mb-per-s", type=float, required=True, help="from benchmarks.link_rate"
    )
    report.set_defaults(run_command=print_report)
    options = parser.parse_args()
    options.run_command(options)


if __name__ == "__main__":
    main()
