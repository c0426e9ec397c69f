"""Attributes the slot waits of critical tasks in the model of experiments/placement-under-overload.

Usage: PYTHONPATH=.:experiments/placement-under-overload python trace_waits.py MODEL_OPTION...
It supports the cases of the mix. Times are ms per run; those in parentheses overlap the others.
"""

from bisect import bisect_left
from collections import Counter, defaultdict

import model

from caravel.worker.scheduling.state import WorkerState

SAMPLE_INTERVAL_S = 0.02

arrivals, starts, samples, runs, states = defaultdict(list), [], [], {}, {}
add_task, execute_task = WorkerState.add_task, model.Worker.execute_task
simulate_case, print_report = model.simulate_case, model.print_report


def record_arrival(state, run, spec, is_pinned=False):
    states[state.worker_id] = state
    spare_count = state.free_slot_count - state.queue.task_count
    arrivals[spec.run_id, spec.task_index].append((model.clock.now, state.worker_id, spare_count))
    add_task(state, run, spec, is_pinned)


def record_start(worker, spec):
    runs[spec.run_id] = worker.tasks[spec.run_id]
    task = runs[spec.run_id][spec.task_index]
    task.key, task.slot_at = worker.scheduler.state.runs[spec.run_id].urgency_key, model.clock.now
    starts.append((model.clock.now, task.key))
    execute_task(worker, spec)


def record_sample():
    spare_counts = [state.free_slot_count - state.queue.task_count for state in states.values()]
    spare_count = sum(count for count in spare_counts if count > 0)
    samples.append((model.clock.now, spare_count, spare_count - sum(spare_counts)))


def attribute_waits(run_id):
    tasks, waits = runs[run_id], Counter()
    task = max(tasks, key=lambda item: item.started_at + item.duration_s)
    while task:
        inputs = [tasks[index] for index in task.inputs]
        last = max(inputs, key=lambda item: item.started_at + item.duration_s, default=None)
        history = arrivals[run_id, task.index]
        queued_at, worker_id, _ = history[0]
        if last is None or not last.inputs:
            kind = "fan_out" if last else "root"
        else:
            kind = "kept" if worker_id == last.worker.worker_id else "delegated"
        if last:
            waits["commit"] += queued_at - last.started_at - last.duration_s
        waits["start"] += task.started_at - task.slot_at
        fetch_s = task.fetched_at - task.requested_at if task.fetched_at == task.slot_at else 0
        waits["fetch"] += fetch_s
        waits[kind] += task.slot_at - queued_at - fetch_s
        waits["(before_a_move)"] += history[-1][0] - queued_at
        start, stop = (bisect_left(samples, (at,)) for at in (queued_at, task.slot_at - fetch_s))
        for time_s, spare_count, queued_count in samples[start:stop]:
            first, end = (bisect_left(starts, (time_s + x,)) for x in (0, SAMPLE_INTERVAL_S))
            later_count = sum(key > task.key + 0.4 for _, key in starts[first:end])
            cause = "(inverted)" if later_count > 0.2 * (end - first) else "(least_urgent)"
            waits["(spare_slots)" if spare_count > queued_count else cause] += SAMPLE_INTERVAL_S
        task = last
    return waits


def trace_case(case, variant, seed):
    WorkerState.add_task, model.Worker.execute_task = record_arrival, record_start
    model.clock.repeat(SAMPLE_INTERVAL_S, record_sample)
    counts, rows = simulate_case(case, variant, seed)
    run_ids = next(iter(runs.values()))[0].worker.tasks
    return counts, [
        (*row[:-1], attribute_waits(run_id)) for row, run_id in zip(rows, run_ids, strict=True)
    ]


def print_waits(label, results, _):
    print_report(label, results, False)
    rows = sorted((row for _, seed_rows in results for row in seed_rows), key=lambda row: row[0])
    for low, high in (0.3, 0.7), (0.95, 1):
        part = rows[int(low * len(rows)) : int(high * len(rows))]
        waits = sum((row[-1] for row in part), Counter())
        means = [sum(row[column] for row in part) / len(part) for column in (0, 1, 3)]
        print(
            "  {}-{}: slowdown={:.3f} ideal={:.2f} tasks={:.0f}".format(low, high, *means),
            *(f"{name}={1e3 * waits[name] / len(part):.0f}" for name in sorted(waits)),
        )


if __name__ == "__main__":
    model.simulate_case, model.print_report = trace_case, print_waits
    model.main()
