"""Where the tasks of a measurement waited: by stage, on critical paths, and as idle slots."""

import statistics
from collections import Counter, defaultdict
from collections.abc import Callable

import numpy as np

from benchmarks.harness.load import RunOutcome
from benchmarks.harness.slot_usage import SAMPLES_PER_S
from benchmarks.harness.task_table import TaskTable
from benchmarks.workloads.shapes import compute_depths

MIN_FAN_OUT_READER_COUNT = 9
STAGE_QUANTILES = 0.5, 0.9, 1.0
PATH_PART_NAMES = [
    *("execute", "slow_function", "queue", "queue_at_fan_outs", "queue_at_reductions"),
    *("fetch", "fetch_at_fan_outs", "fetch_at_reductions", "load", "save", "commit", "recovery"),
    *("executor", "suspended", "client"),
]
CAUSE_NAMES = "slot or executor", "fetch", "more work", "slow function", "commit or save", "fault"


def list_stages(tasks: TaskTable) -> dict[str, list[int]]:
    """A stage is the tasks of one depth. A wide one has over half as many as the widest."""
    indices_by_depth = defaultdict(list)
    for index, depth in enumerate(compute_depths(tasks.inputs)):
        indices_by_depth[depth].append(index)
    max_width = max(map(len, indices_by_depth.values()))
    depths = sorted(key for key, row in indices_by_depth.items() if 2 * len(row) > max_width)
    stages = {
        "first_wide": indices_by_depth[depths[0]],
        "last_wide": indices_by_depth[depths[-1]],
        "first_merge": indices_by_depth[depths[-1] + 1],
    }
    return {name: indices for name, indices in stages.items() if indices}


def compute_stage_times_s(tables: list[TaskTable]) -> dict[str, list[float]]:
    """Return when 50%, 90% and all of a stage's workers had finished, as medians over the runs."""
    rows = defaultdict(list)
    for tasks in tables:
        for name, indices in list_stages(tasks).items():
            by_finish = sorted(indices, key=tasks.finished_ms.__getitem__)
            ends_ms = {tasks.worker_indices[index]: tasks.finished_ms[index] for index in by_finish}
            rows[name].append(np.quantile([*ends_ms.values()], STAGE_QUANTILES, method="higher"))
    return {name: (np.median(values, axis=0) / 1e3).tolist() for name, values in rows.items()}


def find_cause_of_last_chain(tasks: TaskTable) -> str:
    """Compare the chain that ended the last wide stage with that stage's median chain.

    A task's chain follows the inputs that committed last.
    """
    repeated_indices, restored_indices = set(tasks.repeated_indices), set(tasks.restored_indices)
    chains_ms = np.zeros((len(tasks.inputs), len(CAUSE_NAMES)))
    for index in range(len(tasks.inputs)):
        wait_ms = tasks.started_ms[index] - tasks.fetch_ms[index] - tasks.ready_ms[index]
        early_fetch_ms, wait_ms = max(-wait_ms, 0), max(wait_ms, 0)
        commit_ms = tasks.committed_ms[index] - tasks.finished_ms[index]
        is_repeated, is_restored = index in repeated_indices, index in restored_indices
        chains_ms[index] = (
            wait_ms * (not is_repeated),
            tasks.fetch_ms[index] - early_fetch_ms,
            tasks.nominal_ms[index],
            tasks.finished_ms[index] - tasks.started_ms[index] - tasks.nominal_ms[index],
            commit_ms * (not is_restored),
            wait_ms * is_repeated + commit_ms * is_restored,
        )
        if (input_index := tasks.find_last_input(index)) is not None:
            chains_ms[index] += chains_ms[input_index]
    stage = list_stages(tasks)["last_wide"]
    last_index = max(stage, key=tasks.committed_ms.__getitem__)
    return CAUSE_NAMES[np.argmax(chains_ms[last_index] - np.median(chains_ms[stage], axis=0))]


def list_path_parts(tasks: TaskTable) -> list[tuple[int | None, str, float]]:
    """Return the critical path, with a function's time beyond its duration as `slow_function`.

    `executor` is the part of a wait in which the task had its slot.
    """
    parts = []
    for index, phase, duration_s in tasks.path:
        if phase == "execute" and (excess_s := duration_s - tasks.nominal_ms[index] / 1e3) > 0:
            parts += [(index, phase, duration_s - excess_s), (index, "slow_function", excess_s)]
        elif phase == "queue" and tasks.executor_wait_ms:
            executor_s = min(tasks.executor_wait_ms[index] / 1e3, duration_s)
            parts += [(index, phase, duration_s - executor_s), (index, "executor", executor_s)]
        elif phase in ("commit", "save") and index in tasks.restored_indices:
            parts.append((index, "recovery", duration_s))
        else:
            parts.append((index, phase, duration_s))
    return parts


def average_path_parts_s(outcomes: list[RunOutcome]) -> dict[str, float]:
    """Return the mean seconds per phase. `PHASE_at_fan_outs` and `_at_reductions` are subsets."""
    totals_s = Counter(dict.fromkeys(PATH_PART_NAMES, 0.0))
    for outcome in outcomes:
        tasks = outcome.tasks
        reader_counts = Counter(index for row in tasks.inputs for index in row)
        totals_s["client"] += outcome.latency_s - sum(segment[2] for segment in tasks.path)
        for index, phase, duration_s in list_path_parts(tasks):
            totals_s[phase] += duration_s
            if phase in ("queue", "fetch") and tasks.inputs[index]:
                reader_count = reader_counts[tasks.find_last_input(index)]
                if reader_count >= MIN_FAN_OUT_READER_COUNT and len(tasks.inputs[index]) <= 2:
                    totals_s[f"{phase}_at_fan_outs"] += duration_s
                elif reader_count == 1 and len(tasks.inputs[index]) > 1:
                    totals_s[f"{phase}_at_reductions"] += duration_s
    return {name: total_s / len(outcomes) for name, total_s in totals_s.items()}


def sum_delays_s(tables: list[TaskTable], get_machine: Callable[[str], str]) -> Counter[str]:
    """Return the critical paths' time outside functions' durations, by the task's machine."""
    delays_s: Counter[str] = Counter()
    for tasks in tables:
        for index, phase, duration_s in list_path_parts(tasks):
            if phase != "execute" and index is not None:
                delays_s[get_machine(tasks.get_worker_address(index))] += duration_s
    return delays_s


def compute_function_slowdown(tables: list[TaskTable]) -> float:
    measured_ms = sum(sum(tasks.finished_ms) - sum(tasks.started_ms) for tasks in tables)
    return measured_ms / max(sum(sum(tasks.nominal_ms) for tasks in tables), 1)


def split_slot_time(
    tables: list[TaskTable],
    worker_count: int,
    worker_slot_count: int,
    interval: tuple[float, float],
) -> dict[str, float]:
    """Return the fractions of the slot time in `interval`, which has two Unix times."""
    sample_count = round((interval[1] - interval[0]) * SAMPLES_PER_S)
    addresses = dict.fromkeys(address for tasks in tables for address in tasks.worker_addresses)
    rows = {address: row for row, address in enumerate(addresses)}
    # For the waiting, fetching and running tasks: each worker's changes in count, per sample.
    changes = np.zeros((3, len(rows), sample_count + 1), np.int32)
    for tasks in tables:
        workers = np.array([rows[item] for item in tasks.worker_addresses])[tasks.worker_indices]
        fetching_ms = np.subtract(tasks.started_ms, tasks.fetch_ms)
        times_ms = np.array([tasks.ready_ms, fetching_ms, tasks.started_ms, tasks.finished_ms])
        times_ms[0] = np.minimum(times_ms[0], times_ms[2])  # These are from different clocks.
        times_s = np.maximum.accumulate(times_ms) / 1e3 + (tasks.submitted_at - interval[0])
        samples = np.clip(np.ceil(times_s * SAMPLES_PER_S), 0, sample_count).astype(int)
        for state in range(3):
            np.add.at(changes[state], (workers, samples[state]), 1)
            np.add.at(changes[state], (workers, samples[state + 1]), -1)
    waiting, fetching, running = changes.cumsum(axis=2, dtype=np.int32)[:, :, :-1]
    slot_count = worker_count * worker_slot_count
    running_counts = running.sum(axis=0)
    fetching_counts = np.minimum(fetching, np.maximum(worker_slot_count - running, 0)).sum(axis=0)
    idle_counts = np.maximum(slot_count - running_counts - fetching_counts, 0)
    waiting_counts = np.minimum((waiting + fetching).sum(axis=0) - fetching_counts, idle_counts)
    counts = {
        "functions": running_counts,
        "idle_while_fetching": fetching_counts,
        "idle_while_tasks_wait": waiting_counts,
        "idle_without_tasks": idle_counts - waiting_counts,
    }
    return {name: statistics.fmean(values) / slot_count for name, values in counts.items()}
