"""The durations and output sizes of a run's tasks, in each mix."""

import functools
import random
from collections import Counter
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

from benchmarks.workloads import functions, raster_workflow, shapes
from benchmarks.workloads.shapes import Shape
from benchmarks.workloads.workflow import Workflow

ShapeSource = Path | Callable[[int], Shape]

DURATION_RANGE_S = 0.05, 0.8
PAYLOAD_SIZE_RANGE = 1e6, 60e6
# One function cannot read more than this in 800 ms, and one map is no larger.
MAX_JOIN_INPUT_SIZE = 1e9
# A task's quantiles are within this distance of its function's: 75 ms, and a factor of 1.5 in size.
QUANTILE_SPREAD = 0.1
# An empty tile is in this lowest fraction of durations and sizes, and a dense one in the highest.
UNEVEN_QUANTILE_WIDTH = 0.2


def interpolate_logarithmically(bounds: tuple[float, float], quantile: float) -> float:
    return bounds[0] * (bounds[1] / bounds[0]) ** quantile


def build_uniform_workflow(
    source: ShapeSource, task_count: int, payload_scale: float, seed: int
) -> Workflow:
    """Draw every task's duration and size independently. The join cap is not scaled."""
    generator = random.Random(seed)
    shape, durations_s, sizes = draw_tasks(
        source, task_count, payload_scale, lambda shape: [generator.random() for _ in shape]
    )
    limit_total_sizes(sizes, shape, MAX_JOIN_INPUT_SIZE)
    return Workflow(shape, durations_s, sizes, seed)


def build_pipeline_workflow(
    source: ShapeSource,
    task_count: int,
    payload_scale: float,
    seed: int,
    has_uneven_tiles: bool = False,
) -> Workflow:
    """Give each depth its own function, with a typical duration and output size."""
    generator = random.Random(seed)

    def draw_quantiles(shape: Shape) -> list[float]:
        depths = shapes.compute_depths(shape)
        centers = [generator.random() for _ in range(max(depths) + 1)]
        # Reflection at 0 and 1 keeps the distribution over all tasks uniform.
        quantiles = [
            1 - abs(1 - abs(centers[depth] + generator.uniform(-QUANTILE_SPREAD, QUANTILE_SPREAD)))
            for depth in depths
        ]
        if has_uneven_tiles:
            for index, quantile in draw_uneven_quantiles(depths, seed).items():
                quantiles[index] = quantile
        return quantiles

    shape, durations_s, sizes = draw_tasks(source, task_count, payload_scale, draw_quantiles)
    groups = [*shape, shapes.list_sinks(shape)]
    limit_total_sizes(sizes, groups, payload_scale * MAX_JOIN_INPUT_SIZE)
    return Workflow(shape, durations_s, sizes, seed, has_steps=True)


def build_raster_workflow(
    source: ShapeSource,
    task_count: int,
    payload_scale: float,
    seed: int,
    reference_probe_s: float | None = None,
) -> Workflow:
    workflow = build_pipeline_workflow(source, task_count, payload_scale, seed, True)
    return raster_workflow.convert_workflow(workflow, reference_probe_s)


def draw_uneven_quantiles(depths: list[int], seed: int) -> dict[int, float]:
    """Make each tile of one wide step empty or dense. Durations and sizes get equal quantiles."""
    generator = random.Random(f"uneven-{seed}")
    widths = Counter(depths)
    max_width = max(widths.values())
    uneven_depth = generator.choice([depth for depth in widths if 2 * widths[depth] > max_width])
    return {
        index: generator.uniform(-UNEVEN_QUANTILE_WIDTH, UNEVEN_QUANTILE_WIDTH) % 1
        for index, depth in enumerate(depths)
        if depth == uneven_depth
    }


def draw_tasks(
    source: ShapeSource,
    task_count: int,
    payload_scale: float,
    draw_quantiles: Callable[[Shape], list[float]],
) -> tuple[Shape, list[float], list[int]]:
    """Return the shape, durations and sizes. A trace has its own quantiles."""
    if isinstance(source, Path):
        shape, duration_quantiles, size_quantiles = shapes.load_trace(source)
        if len(sinks := shapes.list_sinks(shape)) > 1:
            shape = [*shape, sinks]
            duration_quantiles, size_quantiles = [*duration_quantiles, 0.5], [*size_quantiles, 0.5]
    else:
        shape = source(task_count)
        duration_quantiles, size_quantiles = draw_quantiles(shape), draw_quantiles(shape)
    low_s, high_s = DURATION_RANGE_S
    durations_s = [low_s + (high_s - low_s) * quantile for quantile in duration_quantiles]
    sizes = [
        round(payload_scale * interpolate_logarithmically(PAYLOAD_SIZE_RANGE, quantile))
        for quantile in size_quantiles
    ]
    return shape, durations_s, sizes


def limit_total_sizes(sizes: list[int], groups: list[list[int]], max_total_size: float) -> None:
    for indices in groups:
        if len(indices) > 16 and (excess := sum(sizes[i] for i in indices) / max_total_size) > 1:
            for index in indices:
                sizes[index] = round(sizes[index] / excess)


class Mix(NamedTuple):
    shape_weights: dict[Callable[[int], Shape], int]
    build_workflow: Callable[[ShapeSource, int, float, int], Workflow]
    code_version_count: int
    scheduled_fraction: float = 0.0  # Of the runs: scheduled jobs, which arrive together.
    module_name: str = functions.__name__  # Defines the task functions.
    # The module's imports take seconds, which a busy cluster has paid long before.
    needs_warm_up: bool = False


MIXES = {
    "rasters": Mix(
        shapes.RASTER_SHAPE_WEIGHTS,
        build_raster_workflow,
        code_version_count=8,
        scheduled_fraction=0.1,
        module_name=raster_workflow.MODULE_NAME,
        needs_warm_up=True,
    ),
    "caldera": Mix(
        shapes.PIPELINE_SHAPE_WEIGHTS,
        functools.partial(build_pipeline_workflow, has_uneven_tiles=True),
        code_version_count=8,
        scheduled_fraction=0.1,
    ),
    "pipelines": Mix(shapes.PIPELINE_SHAPE_WEIGHTS, build_pipeline_workflow, code_version_count=8),
    "uniform": Mix(shapes.SHAPE_WEIGHTS, build_uniform_workflow, code_version_count=1),
}
