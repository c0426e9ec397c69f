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
from benchmarks.workloads.workflow import Workflow

USER_COUNT = 900
RUN_SIZE_RANGE = 30, 6000
DURATION_RANGE_S = 0.05, 0.8
PAYLOAD_SIZE_RANGE = 1e6, 60e6
MEAN_RUN_SIZE = (6000 - 30) / math.log(6000 / 30)
# One function cannot read more than this in 800 ms. It binds only near full payload scale.
MAX_JOIN_INPUT_SIZE = 1e9


@dataclass(frozen=True)
class Arrival:
    time_s: float
    user: str
    shape_name: str
    build_workflow: Callable[[], Workflow]
    module_name: str = functions.__name__  # Defines the task functions.


def interpolate_logarithmically(bounds: tuple[float, float], quantile: float) -> float:
    return bounds[0] * (bounds[1] / bounds[0]) ** quantile


def generate_arrivals(
    seed: int, task_rate: float, duration_s: float, payload_scale: float, user: str | None = None
) -> list[Arrival]:
    generator = random.Random(seed)
    user_weights = list(itertools.accumulate(1 / rank for rank in range(1, USER_COUNT + 1)))
    trace_paths = sorted(shapes.TRACE_DIRECTORY.glob("*.json"))
    if not trace_paths:
        logging.warning(
            "trace_directory=%s has no traces; the mix has generated shapes only and a lower p99",
            shapes.TRACE_DIRECTORY,
        )
    arrivals, time_s = [], 0.0
    while (time_s := time_s + generator.expovariate(task_rate / MEAN_RUN_SIZE)) < duration_s:
        task_count = round(interpolate_logarithmically(RUN_SIZE_RANGE, generator.random()))
        [source] = generator.choices(*zip(*shapes.SHAPE_WEIGHTS.items(), strict=True))
        name = source.__name__.removeprefix("build_")
        # A trace replaces half of the runs of about its size.
        for path in trace_paths if generator.random() < 0.5 else ():
            if 0.8 < len(shapes.load_trace(path)[0]) / task_count < 1.25:
                source, name = path, path.name.partition("-")[0]
        [user_index] = generator.choices(range(USER_COUNT), cum_weights=user_weights)
        run_seed = generator.getrandbits(48)
        builder = functools.partial(build_workflow, source, task_count, payload_scale, run_seed)
        arrivals.append(Arrival(time_s, user or f"analyst-{user_index}", name, builder))
    return arrivals


def build_workflow(
    source: Path | Callable[[int], shapes.Shape], task_count: int, payload_scale: float, seed: int
) -> Workflow:
    if isinstance(source, Path):
        shape, duration_quantiles, size_quantiles = shapes.load_trace(source)
        sinks = sorted(set(range(len(shape))).difference(*shape))
        if len(sinks) > 1:
            shape = [*shape, sinks]
            duration_quantiles, size_quantiles = [*duration_quantiles, 0.5], [*size_quantiles, 0.5]
    else:
        generator = random.Random(seed)
        shape = source(task_count)
        duration_quantiles = [generator.random() for _ in shape]
        size_quantiles = [generator.random() for _ in shape]
    low_s, high_s = DURATION_RANGE_S
    durations_s = [low_s + (high_s - low_s) * quantile for quantile in duration_quantiles]
    sizes = [
        round(payload_scale * interpolate_logarithmically(PAYLOAD_SIZE_RANGE, quantile))
        for quantile in size_quantiles
    ]
    for inputs in shape:
        if len(inputs) > 16 and (excess := sum(sizes[i] for i in inputs) / MAX_JOIN_INPUT_SIZE) > 1:
            for index in inputs:
                sizes[index] = round(sizes[index] / excess)
    return Workflow(shape, durations_s, sizes, seed)
