"""Print the phases of each recovery in the trace directory given as the first argument."""

import json
import sys
from collections import Counter, defaultdict
from pathlib import Path

directory = Path(sys.argv[1])
report = dict(line.split(": ", 1) for line in (directory / "report").read_text().splitlines())
fault_times = json.loads(report["fault_times"])
events, leader_events = defaultdict(list), defaultdict(list)
lines = [
    line.split() for path in directory.glob("*.trace") for line in path.read_text().splitlines()
]
for time_text, process_id, kind, *fields in sorted(lines, key=lambda line: line[0]):
    if kind == "task":
        events[fields[0], int(fields[1])].append(
            (float(time_text), fields[2], fields[3], process_id)
        )
    else:
        leader_events[kind].append(float(time_text))
for kind, times in leader_events.items():
    print(
        kind,
        [
            round(min([t - start for t in times if t > start], default=-1), 2)
            for start in fault_times
        ],
    )


def trace_path(run_id, tasks, index, end, fault_time):
    """Return the seconds in each state on the critical path from `fault_time` to `end`."""
    phases = Counter()
    while end > fault_time:
        own = [event for event in events[run_id, index] if fault_time < event[0] <= end]
        started_at = max([event[0] for event in own if event[1] == "RUNNING"], default=0)
        ready_at, source = max(
            [
                (event[0], source)
                for source in tasks[index][1]
                for event in events[run_id, source]
                if event[1] in ("REPORTING", "RESERVING") and fault_time < event[0] < started_at
            ],
            default=(fault_time, None),
        )
        for time, state, restore_mark, _ in reversed(own):
            if end > ready_at:
                phases[restore_mark + state] += end - max(time, ready_at)
                end = max(time, ready_at)
        phases["undetected" if source is None else "commit"] += end - ready_at
        end, index = ready_at, source
    return phases


rows = []
for path in directory.glob("*.run"):
    run_id, tasks = path.stem, json.loads(path.read_text())
    restores = defaultdict(list)
    for index, *_ in tasks:
        for time, state, restore_mark, process_id in events[run_id, index]:
            if (
                restore_mark == "R"
                and state in ("REPORTING", "RESERVING")
                and time > fault_times[0]
            ):
                restores[max(t for t in fault_times if t < time)].append((time, index, process_id))
    for fault_time, items in restores.items():
        end, index, _ = max(items)
        phases = trace_path(run_id, tasks, index, end, fault_time)
        excess_s = end - fault_time - phases["RRUNNING"] - phases["-RUNNING"]
        text = " ".join(
            f"{name}={value:.2f}" for name, value in phases.most_common() if value > 0.02
        )
        counts = [count for _, count in Counter(item[2] for item in items).most_common(3)]
        rows.append(
            (
                round(excess_s, 2),
                f"total={end - fault_time:.2f} tasks={len(tasks)} restores={len(items)} "
                f"{counts} {text} {run_id}:{index}",
            )
        )
rows.sort(reverse=True)
print("beyond recomputation:", [row[0] for row in rows])
for row in rows[: int(sys.argv[2])]:
    print(*row)
