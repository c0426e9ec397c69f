"""Run the Caldera mix on separate machines, and report its slowdown and CPU time per task.

Start `load` on each client machine and `measure` on every other machine at the same time, then
pass all of their output files to `report`. Worker names must start with "worker".
"""

import argparse
import contextlib
import json
import random
import time
from collections import Counter
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import psutil

from benchmarks.engines import add_engine_arguments
from benchmarks.harness.ideal import simulate_ideal_latencies
from benchmarks.harness.load import ClientPool, RunOutcome, submit_arrivals
from benchmarks.harness.mix_report import summarize_outcomes
from benchmarks.harness.resources import read_machine_cpu_s
from benchmarks.workloads.arrivals import generate_arrivals

START_DELAY_S = 8.0
# CPU time is measured until this long after the last arrival. Results are checked after that.
COMPLETION_PERIOD_S = 12.0


def get_process_role(process: psutil.Process) -> str:
    prefix = process.name().partition("-")[0]
    return prefix if prefix in ("store", "worker") else "executor"


def read_cpu_times_s(roles: dict[psutil.Process, str]) -> Counter[psutil.Process]:
    cpu_times_s = Counter()
    for process in roles:
        with contextlib.suppress(psutil.NoSuchProcess):
            cpu_times_s[process] = sum(process.cpu_times()[:2])
    return cpu_times_s


def list_node_processes(parent_ids: list[int]) -> dict[psutil.Process, str]:
    """Return the role of each descendant. Launchers and fork servers count as executors."""
    roles = {}
    for parent_id in parent_ids:
        for process in psutil.Process(parent_id).children(recursive=True):
            with contextlib.suppress(psutil.NoSuchProcess):
                roles[process] = get_process_role(process)
    return roles


def sleep_until(wall_time: float) -> None:
    time.sleep(max(wall_time - time.time(), 0))


@contextlib.contextmanager
def measure_cpu(
    roles: dict[psutil.Process, str], start_time: float, duration_s: float
) -> Iterator[Counter[str]]:
    """Yield the CPU seconds by role, filled in on exit. The caller may add to `roles` meanwhile."""
    sleep_until(start_time)
    totals_s = Counter(machine=-read_machine_cpu_s())
    initial_times_s = read_cpu_times_s(roles)
    yield totals_s
    sleep_until(start_time + duration_s + COMPLETION_PERIOD_S)
    totals_s["machine"] += read_machine_cpu_s()
    for process, cpu_s in (read_cpu_times_s(roles) - initial_times_s).items():
        totals_s[roles[process]] += cpu_s


def measure_machine(options: argparse.Namespace) -> None:
    start_time = time.time() + START_DELAY_S
    roles = list_node_processes(options.process_ids)
    with measure_cpu(roles, start_time, options.duration) as cpu_s:
        workers = [process for process, role in roles.items() if role == "worker"]
        targets = random.sample(workers, len(options.kill_at))
        for offset_s, process in zip(sorted(options.kill_at), targets, strict=True):
            sleep_until(start_time + offset_s)
            process.kill()
        sleep_until(start_time + options.duration)
        roles |= list_node_processes(options.process_ids)
    options.output.write_text(json.dumps({"cpu_s": cpu_s, "kill_count": len(targets)}))


def submit_load(options: argparse.Namespace) -> None:
    start_time = time.time() + START_DELAY_S
    arrivals = generate_arrivals(options.seed, options.rate, options.duration, options.scale)
    own_arrivals = arrivals[options.machine_index :: options.machine_count]
    shares = [own_arrivals[index :: options.clients] for index in range(options.clients)]
    clients = ClientPool(submit_arrivals, options, options.cluster, shares)
    clients.receive_from_all()
    if time.time() > start_time:
        raise TimeoutError(f"the clients were not ready within start_delay_s={START_DELAY_S}")
    clients.send_to_all(start_time)
    roles = {psutil.Process(process_id): "client" for process_id in clients.process_ids}
    with measure_cpu(roles, start_time, options.duration) as cpu_s:
        clients.receive_from_all()
    clients.send_to_all("check")
    result: dict[str, Any] = {"cpu_s": cpu_s}
    if options.machine_index == 0:
        result["slot_count"] = options.workers * options.slots
        result["ideal_latencies_s"] = simulate_ideal_latencies(arrivals, result["slot_count"])
    result["outcomes"] = [vars(item) for share in clients.receive_from_all() for item in share]
    options.output.write_text(json.dumps(result))


def print_report(options: argparse.Namespace) -> None:
    results = [json.loads(path.read_text()) for path in options.files]
    outcomes = [RunOutcome(**item) for result in results for item in result.get("outcomes", ())]
    outcomes.sort(key=lambda outcome: outcome.arrival_s)
    [reference] = [result for result in results if "slot_count" in result]
    report = summarize_outcomes(outcomes, reference["ideal_latencies_s"], reference["slot_count"])
    task_count = sum(outcome.task_count for outcome in outcomes)
    cpu_s = sum((Counter(result["cpu_s"]) for result in results), Counter())
    cpu_s["caravel"] = cpu_s.total() - cpu_s["machine"]
    report |= {
        "machine_count": len(results),
        "task_count": task_count,
        "kill_count": sum(result.get("kill_count", 0) for result in results),
        "cpu_us_per_task": {role: round(1e6 * cpu_s[role] / task_count) for role in sorted(cpu_s)},
    }
    for name, value in report.items():
        print(f"{name}: {json.dumps(value)}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    load, measure, report = map(commands.add_parser, ("load", "measure", "report"))
    for command in (load, measure):
        command.add_argument("--duration", type=float, default=60, help="seconds of arrivals")
        command.add_argument("--output", type=Path, required=True)

    add_engine_arguments(load, workers=1000, slots=8)
    load.add_argument("--rate", type=float, default=15_000, help="tasks per second of all machines")
    load.add_argument("--scale", type=float, default=0.001, help="of the 1 to 60 MB payloads")
    load.add_argument("--seed", type=int, default=1, help="the same on all machines")
    load.add_argument("--clients", type=int, default=8, help="client processes on this machine")
    load.add_argument("--timeout", type=float, default=60, help="seconds after the arrivals")
    load.add_argument("--machine-index", type=int, default=0)
    load.add_argument("--machine-count", type=int, default=1, help="client machines")
    load.set_defaults(run_command=submit_load)

    measure.add_argument("process_ids", type=int, nargs="+", help="of `caravel store` or `worker`")
    measure.add_argument("--kill-at", type=float, nargs="*", default=[], help="seconds after start")
    measure.set_defaults(run_command=measure_machine)

    report.add_argument("files", type=Path, nargs="+")
    report.set_defaults(run_command=print_report)
    options = parser.parse_args()
    options.run_command(options)


if __name__ == "__main__":
    main()
