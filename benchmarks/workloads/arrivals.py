"""The Caldera mix: seeded Poisson arrivals of runs from Zipf-distributed users."""

import functools
import itertools
import logging
import math
import random
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

from benchmarks.workloads import functions, shapes
from benchmarks.workloads.mixes import MIXES, interpolate_logarithmically
from benchmarks.workloads.workflow import Workflow

USER_COUNT = 900
MIN_RUN_SIZE = 30
MAX_RUN_SIZE = 6000
SCHEDULE_PERIOD_S = 20.0


@dataclass(frozen=True)
class Arrival:
    time_s: float
    user: str
    shape_name: str
    build_workflow: Callable[[], Workflow]
    module_name: str = functions.__name__  # Defines the task functions.


def generate_arrivals(
    seed: int,
    task_rate: float,
    duration_s: float,
    payload_scale: float,
    user: str | None = None,
    mix_name: str = "uniform",
    user_count: int = USER_COUNT,
    max_run_size: int = MAX_RUN_SIZE,
) -> list[Arrival]:
    generator = random.Random(seed)
    mix = MIXES[mix_name]
    user_weights = list(itertools.accumulate(1 / rank for rank in range(1, user_count + 1)))
    trace_directory = shapes.TRACE_DIRECTORY
    trace_paths = sorted(Path(trace_directory).glob("*.json")) if trace_directory else []
    if not trace_paths:
        logging.warning(
            "CARAVEL_TRACES=%r has no traces; the mix has generated shapes only and a lower p99",
            trace_directory,
        )
    mean_run_size = (max_run_size - MIN_RUN_SIZE) / math.log(max_run_size / MIN_RUN_SIZE)
    arrivals, time_s = [], 0.0
    while (time_s := time_s + generator.expovariate(task_rate / mean_run_size)) < duration_s:
        task_count = round(
            interpolate_logarithmically((MIN_RUN_SIZE, max_run_size), generator.random())
        )
        [source] = generator.choices(*zip(*mix.shape_weights.items(), strict=True))
        name = source.__name__.removeprefix("build_")
        # A trace replaces half of the runs of about its size.
        for path in trace_paths if generator.random() < 0.5 else ():
            if 0.8 < len(shapes.load_trace(path)[0]) / task_count < 1.25:
                source, name = path, path.name.partition("-")[0]
        [user_index] = generator.choices(range(user_count), cum_weights=user_weights)
        run_seed = generator.getrandbits(48)
        builder = functools.partial(mix.build_workflow, source, task_count, payload_scale, run_seed)
        is_scheduled = random.Random(f"scheduled-{run_seed}").random() < mix.scheduled_fraction
        arrival_s = compute_scheduled_time(time_s, duration_s) if is_scheduled else time_s
        user_name = user or f"analyst-{user_index}"
        arrivals.append(Arrival(arrival_s, user_name, name, builder, mix.module_name))
    return sorted(arrivals, key=lambda arrival: arrival.time_s)


def compute_scheduled_time(time_s: float, duration_s: float) -> float:
    """Return the middle of the schedule's period that contains `time_s`."""
    period_start_s = time_s - time_s % SCHEDULE_PERIOD_S
    middle_s = (period_start_s + min(period_start_s + SCHEDULE_PERIOD_S, duration_s)) / 2
    # Reports match outcomes to arrivals by their order, so the times stay distinct.
    return middle_s + (time_s - period_start_s) * 1e-6
