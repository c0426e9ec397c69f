"""Arrivals that each stress one part of placement. Their sizes follow the cluster's slot count."""

import dataclasses
import functools
import random
from collections.abc import Callable, Iterator

from benchmarks.workloads import shapes
from benchmarks.workloads.arrivals import MAX_RUN_SIZE, Arrival, generate_arrivals
from benchmarks.workloads.continent import generate_continent
from benchmarks.workloads.mixes import DURATION_RANGE_S, build_pipeline_workflow
from benchmarks.workloads.shapes import Shape
from benchmarks.workloads.workflow import Workflow

FLOOD_USER = "flooder"
MEAN_DURATION_S = 0.425
HOT_INPUT_COUNT = 8
EXCHANGE_STEP_COUNT = 20
PEAK_SLOT_FRACTION = 0.8
FLOOD_WORK_FRACTION = 0.8
MAX_FLOOD_TASK_DURATION_S = 10.0


def build_staged_workflow(
    shape: Shape, stages: list[tuple[float, float]], jitter: float, seed: int
) -> Workflow:
    """`stages` has the duration and output size of each depth. The last one repeats."""
    generator = random.Random(seed)
    rows = [stages[min(depth, len(stages) - 1)] for depth in shapes.compute_depths(shape)]
    durations_s = [row[0] * generator.uniform(1 - jitter, 1 + jitter) for row in rows]
    sizes = [max(round(row[1]), 8) for row in rows]
    return Workflow(shape, durations_s, sizes, seed, has_steps=len(stages) > 1)


def build_hot_inputs(slot_count: int, scale: float, seed: int) -> Workflow:
    generator, indices = random.Random(seed), range(HOT_INPUT_COUNT)
    weights = [1 / (1 + index) for index in indices]
    shape: Shape = [[] for _ in indices]
    rows = [sorted({*generator.choices(indices, weights, k=2)}) for _ in range(8 * slot_count)]
    shape.append(shapes.add_layer(shape, rows))
    return build_staged_workflow(shape, [(0.05, 50e6 * scale), (0.05, 8)], 0.2, seed)


def build_exchange(slot_count: int, scale: float, seed: int) -> Workflow:
    shape: Shape = []
    layer = shapes.add_layer(shape, [[]] * max(slot_count // 8, 8))
    for _ in range(EXCHANGE_STEP_COUNT):
        layer = shapes.add_layer(shape, [layer[max(i - 1, 0) : i + 2] for i in range(len(layer))])
    workflow = build_staged_workflow([*shape, layer], [(0.15, 10e6 * scale)], 0.2, seed)
    workflow.sizes[layer[0] :] = [8] * (len(layer) + 1)
    return workflow


def build_fan_out(slot_count: int, scale: float, seed: int) -> Workflow:
    shape, layer = shapes.create_fan_out(slot_count * 5 // 8, 1)
    return build_staged_workflow([*shape, layer], [(0.1, 15_000), (0.5, 8), (0.001, 8)], 0, seed)


def generate_series(
    build: Callable[[int, float, int], Workflow],
    interval_s: float,
    slot_count: int,
    duration_s: float,
    scale: float,
    seed: int,
) -> Iterator[Arrival]:
    """One user's runs on a cluster that is otherwise idle."""
    for index in range(int(duration_s / interval_s)):
        builder = functools.partial(build, slot_count, scale, 1000 * seed + index)
        yield Arrival(index * interval_s, "analyst", build.__name__.removeprefix("build_"), builder)


def generate_backlog(
    slot_count: int, duration_s: float, scale: float, seed: int
) -> Iterator[Arrival]:
    """One user's wide runs fill the cluster for `duration_s`. Small runs arrive in bursts."""
    generator = random.Random(seed)

    def draw_arrival(time_s: float, user: str, task_count: int) -> Arrival:
        [source] = generator.choices(*zip(*shapes.PIPELINE_SHAPE_WEIGHTS.items(), strict=True))
        arguments = source, task_count, scale, generator.getrandbits(48)
        builder = functools.partial(build_pipeline_workflow, *arguments)
        return Arrival(time_s, user, source.__name__.removeprefix("build_"), builder)

    wide_task_count = min(4 * slot_count, 6000)
    for index in range(round(slot_count * duration_s / MEAN_DURATION_S / wide_task_count)):
        yield draw_arrival(0.05 * index, FLOOD_USER, wide_task_count)
    for burst_s in range(3, int(duration_s) - 2, 2):
        for index in range(max(slot_count // 100, 1)):
            time_s = burst_s + 0.5 * generator.random()
            yield draw_arrival(time_s, f"analyst-{burst_s}-{index}", generator.randint(30, 100))


def build_scaled_workflow(arrival: Arrival, duration_factor: float) -> Workflow:
    workflow = arrival.build_workflow()
    durations_s = [duration_factor * duration_s for duration_s in workflow.durations_s]
    return dataclasses.replace(workflow, durations_s=durations_s)


def generate_flood(
    slot_count: int, duration_s: float, scale: float, seed: int
) -> Iterator[Arrival]:
    """The Caldera mix at twice the peak's slot time, mostly from one user with long tasks."""
    generate = functools.partial(
        generate_arrivals,
        duration_s=duration_s,
        payload_scale=scale,
        mix_name="caldera",
        max_run_size=min(slot_count * 3 // 4, MAX_RUN_SIZE),  # The ratio at Caldera's 8,000 slots.
    )
    task_rate = 2 * PEAK_SLOT_FRACTION * slot_count / MEAN_DURATION_S
    yield from generate(seed, (1 - FLOOD_WORK_FRACTION) * task_rate)
    duration_factor = MAX_FLOOD_TASK_DURATION_S / DURATION_RANGE_S[1]
    flood_rate = FLOOD_WORK_FRACTION * task_rate / duration_factor
    for arrival in generate(seed + 10**6, flood_rate, user=FLOOD_USER):
        builder = functools.partial(build_scaled_workflow, arrival, duration_factor)
        yield dataclasses.replace(arrival, build_workflow=builder)


SCENARIOS = {
    "flood": generate_flood,
    "continent": generate_continent,
    "backlog": generate_backlog,
    "hot-inputs": functools.partial(generate_series, build_hot_inputs, 4.0),
    "exchange": functools.partial(generate_series, build_exchange, 2.5),
    "fan-out": functools.partial(generate_series, build_fan_out, 2.0),
}
