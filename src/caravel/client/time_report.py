"""Why a run took its time. The API, the commands and the dashboard all show this one report."""

import bisect
import collections
import dataclasses
import itertools
import statistics
from collections.abc import Iterator, Mapping, Sequence

from caravel.client.critical_path import CriticalPath, Phase, get_execution_time
from caravel.client.formatting import format_duration, format_size
from caravel.client.stalled_attempts import describe_stalled_attempts
from caravel.client.task_demands import Demand, Unit, find_awaited_unit, measure_demands
from caravel.protocol.client_messages import RunInfo, TaskInfo, WorkerInfo
from caravel.protocol.identifiers import WorkerId, get_worker_address
from caravel.protocol.usage_messages import MAX_SAMPLE_TIME_COUNT

MIN_FINDING_SHARE = 0.1  # A cause with a smaller share of the run's time is not named.
MAX_NAMED_COUNT = 3  # Of functions, users or workers in one finding.
MIN_SLOW_TASK_COUNT = 3
MIN_SLOW_WORKER_RATIO = 1.5

_PHASE_DESCRIPTIONS: dict[Phase, str] = {
    "execute": "executing",
    "suspended": "suspended while more urgent tasks had the slots",
    "queue": "waiting for a slot or an executor",
    "fetch": "transferring inputs and code",
    "load": "loading code and inputs, and running setup functions",
    "save": "saving results and checkpoints",
    "commit": "recording outputs in the store",
    "recovery": "repeating failed attempts and lost work",
    "uncommitted": "without a commit, until the failure or cancellation",
}


@dataclasses.dataclass(slots=True)
class SlowWorker:
    worker: WorkerId
    name: str
    ratio: float  # The median of its tasks' times, each over the median on the other workers.
    excess_s: float  # About what that added to the run's duration.


@dataclasses.dataclass(slots=True)
class TimeReport:
    """The phases add up to `duration_s`. For an unfinished run, all figures are those so far."""

    duration_s: float
    min_duration_s: float  # The least of any schedule: see `_list_bounds`.
    chain_s: float  # The execution time of the longest chain of tasks.
    slot_s: float
    slot_count: int
    phase_durations_s: dict[Phase, float]
    function_durations_s: dict[str, float]  # The parts of the phase `execute`, largest first.
    # The mean numbers of slots held during the phase `queue`: by this run, and by all other runs.
    # If it waited longest for another pool or for a resource, these count that one's units.
    own_slot_count: float
    user_slot_counts: dict[str, float]
    slow_workers: list[SlowWorker]
    findings: list[str] = dataclasses.field(default_factory=list)  # The report in sentences.

    def __str__(self) -> str:
        return "\n".join(self.findings)


def select_wait_times(path: CriticalPath) -> list[float]:
    """Return Unix times that are evenly spaced over the path's phase `queue`."""
    segments = [segment for segment in path.segments if segment.phase == "queue"]
    ends_s = list(itertools.accumulate(segment.duration_s for segment in segments))
    times = []
    for sample_index in range(MAX_SAMPLE_TIME_COUNT if segments else 0):
        offset_s = ends_s[-1] * (sample_index + 0.5) / MAX_SAMPLE_TIME_COUNT
        index = bisect.bisect_left(ends_s, offset_s)
        segment = segments[index]
        times.append(segment.started_at + segment.duration_s - (ends_s[index] - offset_s))
    return times


def build_time_report(
    info: RunInfo,
    tasks: Sequence[TaskInfo],
    path: CriticalPath,
    user_slot_counts: Mapping[str, float],
    worker_names: Mapping[WorkerId, str],
    workers: Sequence[WorkerInfo] = (),
) -> TimeReport:
    """`tasks` include the running ones, from `merge_running_tasks`."""
    durations_s = list(map(get_execution_time, tasks))
    chains_s = _compute_chains_s(tasks, durations_s)
    slot_s = sum(x.cpus * (time_s or 0.0) for x, time_s in zip(tasks, durations_s, strict=True))
    demands = measure_demands(tasks, info.pool, info.pool_slot_count, workers)
    own_unit, wait_times = Unit(info.pool, None), select_wait_times(path)
    slot_count = demands[own_unit].capacity
    unit = find_awaited_unit(tasks, path, info.pool)
    function_durations_s = collections.defaultdict[str, float](float)
    worker_durations_s = collections.defaultdict[WorkerId, float](float)
    for segment in path.segments:
        if segment.phase == "execute" and segment.task_index is not None:
            task = tasks[segment.task_index]
            function_durations_s[task.name] += segment.duration_s
            worker_durations_s[task.worker or ""] += segment.duration_s
    chain_s = max(chains_s, default=0.0)
    if slot_s / slot_count > chain_s:  # Then a worker also matters by its share of the work.
        for worker, worker_slot_s in _sum_worker_times(tasks).items():
            worker_durations_s[worker] = max(worker_durations_s[worker], worker_slot_s / slot_count)
    slow_workers = []
    for worker, duration_s in _sort_descending(worker_durations_s).items():
        if duration_s < MIN_FINDING_SHARE * path.duration_s:
            break
        if ratio := _measure_slowness(tasks, worker):
            name = worker_names.get(worker) or get_worker_address(worker)
            slow_workers.append(SlowWorker(worker, name, ratio, duration_s * (1 - 1 / ratio)))
    min_duration_s, bound_text = max(_list_bounds(tasks, chain_s, demands), key=lambda x: x[0])
    report = TimeReport(
        path.duration_s,
        min(min_duration_s, path.duration_s),  # Clocks may differ.
        chain_s,
        slot_s,
        slot_count,
        path.phase_durations_s,
        _sort_descending(function_durations_s),
        demands[unit].compute_mean_count(wait_times),
        _sort_descending(user_slot_counts),
        slow_workers,
    )
    descriptions = _PHASE_DESCRIPTIONS.copy()
    if any(tasks[index].max_concurrency for index in path.task_indices):
        descriptions["queue"] = "waiting because of max_concurrency, or for a slot or an executor"
    holders_text = _describe_slot_holders(report, unit.format_count(demands[unit].capacity))
    if unit != own_unit:
        descriptions["queue"] = (
            f"waiting for {unit.resource_name or 'a slot'} or an executor in pool={unit.pool!r}"
        )
        if not any(worker.pool == unit.pool for worker in workers):
            holders_text = ", which has no worker now"
    if (share := _measure_loading_share(tasks, wait_times)) >= 0.5:
        text = f", {share:.0%} of it while other tasks of the run fetched or loaded code and inputs"
        descriptions["queue"] += text
    descriptions["queue"] += holders_text
    report.findings = [
        _describe_duration(report, info, bound_text),
        *_list_causes(report, descriptions),
    ]
    if finding := describe_stalled_attempts(tasks, path, MIN_FINDING_SHARE * path.duration_s):
        report.findings.append(finding)
    if info.stored_sizes:
        report.findings.append(_describe_stored_sizes(info.stored_sizes))
    return report


def _sort_descending(values: Mapping[str, float]) -> dict[str, float]:
    return dict(sorted(values.items(), key=lambda item: -item[1]))


def _compute_chains_s(tasks: Sequence[TaskInfo], durations_s: list[float | None]) -> list[float]:
    """Return for each task the execution time of the longest chain that ends with it."""
    chains_s = [0.0] * len(tasks)
    # The order of indices is not topological: a task can read the result of a returned graph.
    for task in sorted(tasks, key=lambda x: (x.commit_index is None, x.commit_index or 0, x.index)):
        indices = task.inputs if task.parent_index is None else [*task.inputs, task.parent_index]
        start_s = max(map(chains_s.__getitem__, indices), default=0.0)
        chains_s[task.index] = start_s + (durations_s[task.index] or 0.0)
    return chains_s


def _list_bounds(
    tasks: Sequence[TaskInfo], chain_s: float, demands: Mapping[Unit, Demand]
) -> Iterator[tuple[float, str]]:
    """Yield each lower bound of the run's duration, with its description."""
    yield chain_s, "its longest chain of tasks"
    for unit, demand in demands.items():
        text = f"{format_duration(demand.total_s)} of work on {unit.format_count(demand.capacity)}"
        pool_text = f" of pool={unit.pool!r}" if len(demands) > 1 else ""
        yield demand.total_s / demand.capacity, text + pool_text
    limited_times_s = collections.defaultdict[tuple[str, int], float](float)
    for task in tasks:
        if task.max_concurrency:
            limited_times_s[task.name, task.max_concurrency] += get_execution_time(task) or 0.0
    for (name, max_concurrency), time_s in limited_times_s.items():
        yield time_s / max_concurrency, f"{format_duration(time_s)} of {name} at {max_concurrency=}"


def _measure_loading_share(tasks: Sequence[TaskInfo], times: list[float]) -> float:
    """Return the share of the sorted `times` at which a task fetched or loaded, and none ran."""
    loading_indices, running_indices = set[int](), set[int]()
    for task in tasks:
        if (started_at := task.started_at) is not None:
            loading_at = started_at - (task.load_s or 0.0) - (task.fetch_s or 0.0)
            ends = loading_at, started_at, started_at + (get_execution_time(task) or 0.0)
            first_index, start_index, stop_index = (bisect.bisect(times, end) for end in ends)
            loading_indices.update(range(first_index, start_index))
            running_indices.update(range(start_index, stop_index))
    return len(loading_indices - running_indices) / max(len(times), 1)


def _sum_worker_times(tasks: Sequence[TaskInfo]) -> dict[WorkerId, float]:
    slot_times_s = collections.defaultdict[WorkerId, float](float)
    for task in tasks:
        slot_times_s[task.worker or ""] += task.cpus * (get_execution_time(task) or 0.0)
    return slot_times_s


def _measure_slowness(tasks: Sequence[TaskInfo], worker: WorkerId) -> float | None:
    """Return `SlowWorker.ratio`, unless uneven tasks can explain the worker's times."""
    own_times_s, other_times_s = [], collections.defaultdict[str, list[float]](list)
    for task in tasks:
        if task.digest is not None and (duration_s := get_execution_time(task)):
            if task.worker == worker:
                own_times_s.append((task.name, duration_s))
            else:
                other_times_s[task.name].append(duration_s)
    deciles_s = {
        name: statistics.quantiles(times_s, n=10, method="inclusive")
        for name, times_s in other_times_s.items()
        if len(times_s) >= MIN_SLOW_TASK_COUNT
    }
    samples = [(time_s, deciles_s[name]) for name, time_s in own_times_s if name in deciles_s]
    # By chance, a tenth of its tasks would be above the others' last decile.
    slow_count = sum(time_s > deciles[-1] for time_s, deciles in samples)
    if slow_count < max(MIN_SLOW_TASK_COUNT, len(samples) * 2 / 3):
        return None
    ratio = statistics.median(time_s / deciles[4] for time_s, deciles in samples)
    return ratio if ratio >= MIN_SLOW_WORKER_RATIO else None


def _list_causes(report: TimeReport, descriptions: Mapping[Phase, str]) -> list[str]:
    findings = []
    for phase, duration_s in sorted(report.phase_durations_s.items(), key=lambda item: -item[1]):
        if duration_s and duration_s >= MIN_FINDING_SHARE * report.duration_s:
            share = duration_s / report.duration_s
            text = f"{format_duration(duration_s)} ({share:.0%}) {descriptions[phase]}"
            if phase == "execute":
                text += _describe_functions(report)
            findings.append(f"{text}.")
    findings += [
        f"The worker {worker.name} took {worker.ratio:.1f} times as long as the others for the "
        f"same functions, which added about {format_duration(worker.excess_s)}."
        for worker in report.slow_workers[:MAX_NAMED_COUNT]
    ]
    return findings


def _describe_duration(report: TimeReport, info: RunInfo, bound_text: str) -> str:
    text = f"The run {'has taken' if info.finished_at is None else 'took'} "
    text += format_duration(report.duration_s)
    if not report.slot_s:
        return f"{text}."
    scope = " for its tasks so far" if info.status != "completed" else ""
    min_text = format_duration(report.min_duration_s)
    return f"{text}. The least possible{scope} is {min_text}: {bound_text}."


def _describe_stored_sizes(sizes: Mapping[str, int]) -> str:
    items = sorted(sizes.items(), key=lambda item: -item[1])
    return f"It stored {', '.join(f'{format_size(size)} of {reason}' for reason, size in items)}."


def _describe_functions(report: TimeReport) -> str:
    items = itertools.islice(report.function_durations_s.items(), MAX_NAMED_COUNT)
    return ": " + ", ".join(f"{name} {format_duration(duration_s)}" for name, duration_s in items)


def _describe_slot_holders(report: TimeReport, capacity_text: str) -> str:
    counts = {f"other runs of {user}": count for user, count in report.user_slot_counts.items()}
    counts = _sort_descending(counts | {"this run": report.own_slot_count})
    items = [(holder, count) for holder, count in counts.items() if round(count, 1)]
    if not items:
        return f"; meanwhile, tasks held fewer than 0.1 of {capacity_text}"
    texts = [f"{holder} held {count:.1f}" for holder, count in items[:MAX_NAMED_COUNT]]
    if other_items := items[MAX_NAMED_COUNT:]:
        texts.append(f"all others {sum(count for _, count in other_items):.1f}")
    return f"; meanwhile, of {capacity_text}, {', '.join(texts)}"
