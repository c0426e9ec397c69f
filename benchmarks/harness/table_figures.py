"""The figures of the table that shows where a measurement's time went."""

import statistics
from collections import Counter, defaultdict
from typing import Any

from benchmarks.harness import delays
from benchmarks.harness.load import sort_by_slowdown
from benchmarks.harness.measurement import Measurement
from benchmarks.harness.statistics import summarize_samples

MAX_WIDE_RUN_THRESHOLD = 1500
WORST_MACHINE_COUNT = 6
MACHINE_ROLES = "worker", "store", "client", "machine"  # The last is one machine with all roles.


def compute_table_figures(measurement: Measurement) -> dict[str, Any]:
    """Latencies are of all runs. The figures on tasks are of the completed ones."""
    figures = summarize_latencies([measurement])
    if measurement.link_mb_per_s:
        figures["link_mb_per_s"] = measurement.link_mb_per_s
    if any(outcome.tasks for outcome in measurement.outcomes):
        figures |= summarize_tasks(measurement)
    figures["machines"] = {
        role: average_utilizations(measurement, role)
        for role in MACHINE_ROLES
        if measurement.list_machines(role)
    }
    figures["outages"] = summarize_outages(measurement)
    figures["per_task"] = compute_costs_per_task(measurement)
    return figures


def summarize_latencies(measurements: list[Measurement]) -> dict[str, Any]:
    """Pool the runs of `measurements`."""
    samples, errors = defaultdict(list), Counter()
    work_s = capacity_s = 0.0
    for measurement in measurements:
        references = measurement.references
        capacity_s += measurement.slot_count * measurement.options["duration"]
        for outcome, ideal_s, limit_s in zip(
            measurement.outcomes, references.ideal_latencies_s, references.limits_s, strict=True
        ):
            bound_s = outcome.compute_lower_bound_s(measurement.slot_count)
            work_s += outcome.work_s
            samples["latency_s"].append(outcome.latency_s)
            samples["limit_s"].append(limit_s)
            samples["slowdown"].append(outcome.latency_s / bound_s)
            samples["limit_slowdown"].append(limit_s / bound_s)
            samples["ideal_slowdown"].append(ideal_s / bound_s)
            if outcome.error:
                errors[outcome.error.partition(":")[0]] += 1
    return {
        "run_count": len(samples["slowdown"]),
        "errors": errors,
        "offered_slot_fraction": work_s / capacity_s,
        **{name: summarize_samples(values) for name, values in samples.items()},
    }


def summarize_outages(measurement: Measurement) -> dict[str, dict[str, float]]:
    """Return the delays, against the ideal scheduler, of the runs that were active at each one."""
    figures = {}
    runs = list(zip(measurement.outcomes, measurement.references.ideal_latencies_s, strict=True))
    for role, outage_time in measurement.outage_times.items():
        offset_s = outage_time - measurement.start_time
        if delays_s := [
            x.latency_s - ideal_s for x, ideal_s in runs if x.is_exposed_to_fault(offset_s)
        ]:
            figures[role] = summarize_samples(delays_s) | {"run_count": len(delays_s)}
    return figures


def summarize_tasks(measurement: Measurement) -> dict[str, Any]:
    options = measurement.options
    outcomes = [outcome for outcome in measurement.outcomes if outcome.tasks]
    outcomes = sort_by_slowdown(outcomes, measurement.slot_count)
    tables = [outcome.tasks for outcome in outcomes]
    min_task_count = min(options["max_run_size"] // 3, MAX_WIDE_RUN_THRESHOLD)
    wide_runs = [outcome for outcome in outcomes if outcome.task_count >= min_task_count]
    worst_machines = list_worst_machines(measurement)
    figures = {
        "slot_time": delays.split_slot_time(
            tables, options["workers"], options["slots"], measurement.get_steady_interval()
        ),
        "function_slowdown": delays.compute_function_slowdown(tables),
        "mean_path_s": delays.average_path_parts_s(outcomes),
        "slowest_path_s": delays.average_path_parts_s(outcomes[: len(outcomes) // 50 + 1]),
        "delay_shares": {
            "worst": worst_machines[0]["delay_fraction"],
            "worst_six": sum(row["delay_fraction"] for row in worst_machines),
            "worst_machine": worst_machines[0],
            "next_machines": worst_machines[1:],
        },
    }
    if wide_runs:
        figures["wide_runs"] = {
            "min_task_count": min_task_count,
            "count": len(wide_runs),
            "latency_s": statistics.median(outcome.latency_s for outcome in wide_runs),
            "critical_path_s": statistics.median(outcome.critical_path_s for outcome in wide_runs),
            "stage_times_s": delays.compute_stage_times_s([outcome.tasks for outcome in wide_runs]),
            "last_chain_causes": dict.fromkeys(delays.CAUSE_NAMES, 0)
            | Counter(delays.find_cause_of_last_chain(outcome.tasks) for outcome in wide_runs),
        }
    return figures


def list_worst_machines(measurement: Measurement) -> list[dict[str, Any]]:
    """On loopback, each worker counts as a machine."""
    machines = {machine.host: machine for machine in measurement.list_machines("worker")}
    delays_s = delays.sum_delays_s(
        [outcome.tasks for outcome in measurement.outcomes if outcome.tasks],
        lambda address: address.rpartition(":")[0] if machines else address,
    )
    rows = []
    for host, delay_s in delays_s.most_common(WORST_MACHINE_COUNT):
        rows.append({"host": host, "delay_fraction": delay_s / delays_s.total()})
        if machine := machines.get(host):
            rows[-1] |= machine.compute_utilizations(*measurement.get_steady_interval())
            rows[-1] |= {"link_mb_per_s": machine.link_mb_per_s, "probe_s": machine.probe_s}
    return rows


def average_utilizations(measurement: Measurement, role: str) -> dict[str, float]:
    samples = defaultdict(list)
    for machine in measurement.list_machines(role):
        for name, value in machine.compute_utilizations(*measurement.get_steady_interval()).items():
            samples[name].append(value)
    return {name: statistics.fmean(values) for name, values in samples.items()} | {
        f"max_{name}": max(values) for name, values in samples.items()
    }


def compute_costs_per_task(measurement: Measurement) -> dict[str, float]:
    """Sizes are divided by the payload scale. Those of links include headers and saved outputs."""
    counters, size_unit = Counter(measurement.counters), 1e6 * measurement.options["scale"]
    totals = {
        "cpu_ms": 1e3 * sum(machine.cpu_s.get("machine", 0) for machine in measurement.machines)
    }
    if counters:
        totals["fetched_mb"] = counters["received_bytes"] / size_unit
        totals["messages"] = counters["worker_messages_received"] + counters["worker_messages_sent"]
    for role in "worker", "store":
        if machines := measurement.list_machines(role):
            moved_size = sum(machine.compute_moved_size() for machine in machines)
            totals[f"{role}_link_mb"] = moved_size / size_unit
    return {name: total / measurement.task_count for name, total in totals.items()}
