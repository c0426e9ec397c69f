"""Print the phases of the recoveries in the trace directories given as arguments."""

import json
import statistics
import sys
from collections import Counter, defaultdict
from pathlib import Path

END_STATES = "REPORTING", "RESERVING", "UPLOADING"


def trace_path(events, tasks, index, end, fault_time):
    """Return the seconds in each state on the critical path from `fault_time` to `end`."""
    phases = Counter()
    while end > fault_time:
        own = [event for event in events[index] if fault_time < event[0] <= end]
        started_at = max([event[0] for event in own if event[1] == "RUNNING"], default=0)
        ready_at, source = max(
            [
                (event[0], source)
                for source in tasks[index][1]
                for event in events[source]
                if event[1] in END_STATES and fault_time < event[0] < started_at
            ],
            default=(fault_time, None),
        )
        for time, state, _ in reversed(own):
            if end > ready_at:
                phases[state] += end - max(time, ready_at)
                end = max(time, ready_at)
        phases["function"] += tasks[index][2]
        phases["RUNNING"] -= tasks[index][2]
        phases["unassigned" if source is None else "commit"] += end - ready_at
        end, index = ready_at, source
    return phases


def list_recoveries(directory, fault_times):
    """Yield the phases up to the end of the last repeated execution of each run and fault."""
    events = defaultdict(lambda: defaultdict(list))
    lines = [line for path in directory.glob("*.trace") for line in path.read_text().splitlines()]
    for time_text, _, _, run_id, index, state, mark in map(str.split, sorted(lines)):
        events[run_id][int(index)].append((float(time_text), state, mark))
    for path in directory.glob("*.run"):
        tasks, run_events, ends = json.loads(path.read_text()), events[path.stem], defaultdict(list)
        for index, *_ in tasks:
            starts = [event[0] for event in run_events[index] if event[1] == "RUNNING"]
            for start in starts[1:]:
                end_times = [x[0] for x in run_events[index] if x[0] > start and x[1] in END_STATES]
                if end_times and start > fault_times[0]:
                    previous_start = max(time for time in starts if time < start)
                    if times := [time for time in fault_times if previous_start < time < start]:
                        ends[times[-1]].append((end_times[0], index))
        for fault_time, items in ends.items():
            end, index = max(items)
            yield trace_path(run_events, tasks, index, end, fault_time)


def format_samples(values):
    values = sorted(values)
    ranks = {"p50": len(values) // 2, "p90": int(0.9 * len(values)), "max": -1}
    quantiles = " ".join(f"{name}={values[rank]:.2f}" for name, rank in ranks.items())
    return f"mean={statistics.mean(values):.2f} {quantiles}"


recoveries = []
for directory in map(Path, sys.argv[1:]):
    lines = (directory / "report").read_text().splitlines()
    report = {key: json.loads(text) for key, text in (line.split(": ", 1) for line in lines)}
    recoveries += list_recoveries(directory, report.get("fault_times") or [float("inf")])
    print(
        directory.name,
        report["errors"],
        list(report["slowdown"].values()),
        list(report.get("delay_of_runs_that_lost_work_s", {}).values()),
        list(report.get("delay_of_runs_active_at_a_fault_s", {}).values()),
        report["repeated_task_count"],
        report["worker_links"]["moved_kb_per_task"],
        list(report["cpu_us_per_task"].values()),
    )
if recoveries:
    totals = sum(recoveries, Counter())
    print(len(recoveries), "total:", format_samples(map(Counter.total, recoveries)))
    print("beyond recomputation:", format_samples(x.total() - x["function"] for x in recoveries))
    print({name: round(total / len(recoveries), 3) for name, total in totals.most_common()})
