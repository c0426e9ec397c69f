"""The figures of one run of the Caldera mix."""

import bisect
import json
import math
from collections import Counter, defaultdict
from typing import Any

from benchmarks.harness.load import RunOutcome, select_slowest_runs, sort_by_slowdown
from benchmarks.harness.machines import summarize_links
from benchmarks.harness.measurement import RAMP_UP_S, Measurement
from benchmarks.harness.slot_usage import compute_busy_fraction, summarize_slot_usage
from benchmarks.harness.statistics import summarize_samples
from benchmarks.workloads.continent import CONTINENT_USER, SMALL_RUN_SLOT_FRACTION
from benchmarks.workloads.scenarios import FLOOD_USER

SMALL_RUN_SIZE = 100


def summarize_measurement(measurement: Measurement) -> dict[str, Any]:
    outcomes, task_count = measurement.outcomes, measurement.task_count
    ideal_latencies_s = measurement.references.ideal_latencies_s
    start_time, duration_s = measurement.start_time, measurement.options["duration"]
    end_time = start_time + duration_s
    report = summarize_counters(measurement.counters, task_count)
    report["offered_tasks_per_s"] = round(task_count / duration_s)
    if rate := compute_sustained_rate(outcomes, start_time, end_time):
        report["sustained_tasks_per_s"] = rate
        report["sustained_busy_slot_fraction"] = compute_busy_fraction(
            [outcome.details for outcome in outcomes],
            measurement.slot_count,
            start_time + RAMP_UP_S,
            end_time,
        )
    if measurement.fault_times:
        report |= summarize_faults(outcomes, ideal_latencies_s, start_time, measurement.fault_times)
    report |= summarize_outcomes(outcomes, ideal_latencies_s, measurement.slot_count)
    edge_size = sum(outcome.details.get("edge_size", 0) for outcome in outcomes)
    if edge_size and measurement.counters and not (report["errors"] or "continent" in report):
        transferred_size = measurement.counters.get("received_bytes", 0)
        report["untransferred_edge_fraction"] = round(1 - transferred_size / edge_size, 3)
    for role in "worker", "store":
        machines = measurement.list_machines(role)
        if linked_machines := [machine for machine in machines if machine.link_mb_per_s]:
            report[f"{role}_links"] = summarize_links(linked_machines, end_time, task_count)
        if any(machine.cpu_s for machine in machines):
            # Over the arrivals' duration, although the work ends later: an upper bound.
            report[f"{role}_busiest_process_utilization"] = summarize_samples(
                machine.busiest_process_cpu_s / duration_s for machine in machines
            )
    cpu_s = sum((Counter(machine.cpu_s) for machine in measurement.machines), Counter())
    report["cpu_us_per_task"] = {role: round(1e6 * cpu_s[role] / task_count) for role in cpu_s}
    return report


def summarize_outcomes(
    outcomes: list[RunOutcome], ideal_latencies_s: list[float], slot_count: int
) -> dict[str, Any]:
    def summarize_slowdowns(selection: list[RunOutcome]) -> dict[str, float]:
        return summarize_samples(
            outcome.latency_s / outcome.compute_lower_bound_s(slot_count) for outcome in selection
        )

    completed = [outcome for outcome in outcomes if outcome.error is None]
    makespan_s = max((item.arrival_s + item.latency_s for item in completed), default=1.0)
    report = {
        "errors": Counter(item.error.partition(":")[0] for item in outcomes if item.error),
        "completed_tasks_per_s": round(sum(item.task_count for item in completed) / makespan_s),
        "slowdown_by_shape": {
            name: summarize_slowdowns([item for item in outcomes if item.shape_name == name])
            for name in sorted({outcome.shape_name for outcome in outcomes})
        },
    }
    completed = sort_by_slowdown([item for item in completed if item.tasks], slot_count)
    if edge_size := sum_details(completed, "edge_size"):
        local_size = sum_details(completed, "local_edge_size")
        report["local_edge_fraction"] = round(local_size / edge_size, 3)
        report |= summarize_slot_usage([outcome.details for outcome in completed], slot_count)
        report["repeated_task_count"] = sum_details(completed, "repeated_task_count")
        report["remote_read_kb_per_task"] = round(
            sum_details(completed, "remote_read_size")
            / sum(outcome.task_count for outcome in completed)
            / 1e3
        )
        report["kept_successor_fraction"] = round(
            sum_details(completed, "kept_successor_count")
            / sum_details(completed, "successor_count"),
            3,
        )
        report["commit_ms"] = summarize_commits(completed)
        report["mean_critical_path_ms"] = average_phases(completed)
        report["slowest_critical_path_ms"] = average_phases(completed[: len(completed) // 50 + 1])
        for rank, outcome in enumerate(select_slowest_runs(completed, slot_count), start=1):
            report[f"slowest_run_{rank}"] = explain_run(outcome, slot_count)
    if any(outcome.user == FLOOD_USER for outcome in outcomes):
        report["other_users_small_run_slowdown"] = summarize_slowdowns(
            [o for o in outcomes if o.user != FLOOD_USER and o.task_count <= SMALL_RUN_SIZE]
        )
    report |= summarize_continent(outcomes, slot_count)
    report["small_run_slowdown"] = summarize_slowdowns(
        [outcome for outcome in outcomes if outcome.task_count <= SMALL_RUN_SIZE]
    )
    report["offered_slot_fraction"] = round(
        sum(outcome.work_s for outcome in outcomes) / (slot_count * outcomes[-1].arrival_s), 3
    )
    report["ideal_slowdown"] = summarize_samples(
        latency_s / outcome.compute_lower_bound_s(slot_count)
        for outcome, latency_s in zip(outcomes, ideal_latencies_s, strict=True)
    )
    report["slowdown"] = summarize_slowdowns(outcomes)
    return report


def summarize_continent(outcomes: list[RunOutcome], slot_count: int) -> dict[str, Any]:
    """Its slowdown is on the slots that the small runs leave, and includes building its graph."""
    outcome = next((item for item in outcomes if item.user == CONTINENT_USER), None)
    if outcome is None:
        return {}
    bound_s = outcome.compute_lower_bound_s(round(slot_count * (1 - SMALL_RUN_SLOT_FRACTION)))
    saved_duration_s = outcome.details.get("saved_duration_s", math.inf)
    end_s = outcome.arrival_s + outcome.latency_s
    saved_at_s = end_s - saved_duration_s if saved_duration_s < math.inf else outcome.arrival_s

    def summarize_other_runs(start_s: float, stop_s: float) -> dict[str, float]:
        return summarize_samples(
            item.latency_s / item.compute_lower_bound_s(slot_count)
            for item in outcomes
            if item is not outcome and start_s <= item.arrival_s < stop_s
        )

    return {
        "continent": {
            "task_count": outcome.task_count,
            "latency_s": round(outcome.latency_s, 1),
            "slowdown": round(outcome.latency_s / bound_s, 2),
            "slowdown_after_submission": round(saved_duration_s / bound_s, 2),
            "other_runs_slowdown": summarize_other_runs(0.0, math.inf),
            # Only these arrived while it used the cluster.
            "concurrent_runs_slowdown": summarize_other_runs(saved_at_s, end_s),
        }
    }


def sum_details(outcomes: list[RunOutcome], name: str) -> int:
    return sum(outcome.details[name] for outcome in outcomes)


def summarize_commits(outcomes: list[RunOutcome]) -> dict[str, float]:
    counts: Counter[str] = Counter()
    for outcome in outcomes:
        counts.update(outcome.details["commit_counts_by_ms"])
    return summarize_samples(map(int, counts.elements()))


def explain_run(outcome: RunOutcome, slot_count: int) -> dict[str, Any]:
    return {
        "slowdown": round(outcome.latency_s / outcome.compute_lower_bound_s(slot_count), 2),
        "shape": outcome.shape_name,
        "task_count": outcome.task_count,
        "user": outcome.user,
        "arrival_s": round(outcome.arrival_s, 1),
        "lost_work": outcome.details["is_touched"],
        "critical_path_ms": average_phases([outcome]),
        **outcome.details.get("explanation", {}),
    }


def summarize_counters(counters: dict[str, float], task_count: int) -> dict[str, Any]:
    """Return the nodes' counters, each of them per task, and each shard's commit latency."""
    totals = {}
    commit_counts: defaultdict[int, Counter[float]] = defaultdict(Counter)
    for name, value in counters.items():
        if name.startswith("commit_ms/"):
            _, shard_index, bound_ms = name.split("/")
            commit_counts[int(shard_index)][float(bound_ms)] = round(value)
        else:
            totals[name] = value
    return {
        "counters": totals,
        "counters_per_task": {name: round(value / task_count, 4) for name, value in totals.items()},
        # On the workers' clocks, as the upper bounds of histogram buckets.
        "commit_round_trip_ms": summarize_samples(
            sum(commit_counts.values(), Counter()).elements()
        ),
        "commit_round_trip_ms_by_shard": {
            index: summarize_samples(commit_counts[index].elements())
            for index in sorted(commit_counts)
        },
    }


def print_figures(report: dict[str, Any]) -> None:
    for name, value in report.items():
        print(f"{name}: {json.dumps(value)}")


def average_phases(outcomes: list[RunOutcome]) -> dict[str, int]:
    totals_s: Counter[str] = Counter()
    for outcome in outcomes:
        phases_s = outcome.details["phases_s"]
        totals_s.update(phases_s, client=outcome.latency_s - sum(phases_s.values()))
    return {phase: round(1e3 * total_s / len(outcomes)) for phase, total_s in totals_s.items()}


def compute_sustained_rate(outcomes: list[RunOutcome], start_time: float, end_time: float) -> int:
    """Return the first commits per second, from the end of the ramp-up until `end_time`."""
    seconds = range(int(start_time) + RAMP_UP_S, int(end_time))
    counts: Counter[int] = Counter()
    for outcome in outcomes:
        counts.update(outcome.details.get("commits_per_second", {}))
    return round(sum(counts[second] for second in seconds) / max(len(seconds), 1))


def summarize_faults(
    outcomes: list[RunOutcome],
    ideal_latencies_s: list[float],
    start_time: float,
    fault_times: list[float],
) -> dict[str, Any]:
    """Delays are against the ideal scheduler, so they include recomputation and all overhead."""
    touched_delays_s, exposed_delays_s, other_delays_s = [], [], []
    takeovers_s, net_takeovers_s, first_takeovers_s = [], [], []
    for outcome, ideal_latency_s in zip(outcomes, ideal_latencies_s, strict=True):
        delay_s = outcome.latency_s - ideal_latency_s
        is_exposed = any(outcome.is_exposed_to_fault(item - start_time) for item in fault_times)
        (exposed_delays_s if is_exposed else other_delays_s).append(delay_s)
        if outcome.details.get("is_touched"):
            touched_delays_s.append(delay_s)
        delays_by_fault = defaultdict(list)
        for started_at, committed_at, recomputation_s in outcome.details.get("takeovers", ()):
            fault_count = bisect.bisect(fault_times, committed_at)
            # A task that started before the fault was committed by its paused worker.
            if fault_count and (delay_s := started_at - fault_times[fault_count - 1]) > 0:
                takeovers_s.append(delay_s)
                net_takeovers_s.append(max(delay_s - recomputation_s, 0.0))
                delays_by_fault[fault_count].append(net_takeovers_s[-1])
        # The later tasks of a wide run were queued, and would have waited without the fault too.
        first_takeovers_s += map(min, delays_by_fault.values())
    return {
        "fault_count": len(fault_times),
        "fault_to_task_restart_s": summarize_samples(takeovers_s),
        "fault_to_task_restart_beyond_recomputation_s": summarize_samples(net_takeovers_s),
        "fault_to_first_restart_beyond_recomputation_s": summarize_samples(first_takeovers_s),
        "delay_of_runs_that_lost_work_s": summarize_samples(touched_delays_s),
        "delay_of_runs_active_at_a_fault_s": summarize_samples(exposed_delays_s),
        "delay_of_other_runs_s": summarize_samples(other_delays_s),
    }
