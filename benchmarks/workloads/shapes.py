"""Graph shapes. A shape lists each task's input indices in topological order."""

import functools
import graphlib
import json
import math
import os
import random
from pathlib import Path

Shape = list[list[int]]

TRACE_DIRECTORY = os.environ.get("CARAVEL_TRACES", "")
MOSAIC_ARITY = 8
WIDE_JOIN_ARITY = 500
SHUFFLE_GROUP_SIZE = 8
MAX_REFERENCE_COUNT = 32
SQUARE_OFFSETS = [(dy, dx) for dy in (-1, 0, 1) for dx in (-1, 0, 1)]
CROSS_OFFSETS = [(dy, dx) for dy, dx in SQUARE_OFFSETS if not (dy and dx)]


def add_layer(shape: Shape, layer_inputs: list[list[int]]) -> list[int]:
    shape.extend(layer_inputs)
    return list(range(len(shape) - len(layer_inputs), len(shape)))


def add_chains(shape: Shape, layer: list[int], length: int) -> list[int]:
    for _ in range(length):
        layer = add_layer(shape, [[index] for index in layer])
    return layer


def add_reduction(shape: Shape, layer: list[int], arity: int = MOSAIC_ARITY) -> Shape:
    while len(layer) > 1:
        layer = add_layer(shape, [layer[i : i + arity] for i in range(0, len(layer), arity)])
    return shape


def create_fan_out(task_count: int, tasks_per_tile: float) -> tuple[Shape, list[int]]:
    shape: Shape = [[]]
    tile_count = max(2, round((task_count - 1) / tasks_per_tile))
    return shape, add_layer(shape, [[0]] * tile_count)


def build_tile_chains(task_count: int) -> Shape:
    shape, layer = create_fan_out(task_count, 4 + 1 / 7)
    return add_reduction(shape, add_chains(shape, layer, 3))


def build_flat_fan_out(task_count: int) -> Shape:
    return add_reduction(*create_fan_out(task_count, 1 + 1 / 7))


def build_wide_joins(task_count: int) -> Shape:
    shape, layer = create_fan_out(task_count, 3)
    return add_reduction(shape, add_chains(shape, layer, 2), WIDE_JOIN_ARITY)


def build_neighbor_exchange(task_count: int) -> Shape:
    shape, layer = create_fan_out(task_count, 4 + 1 / 7)
    layer = add_chains(shape, layer, 1)
    layer = add_layer(shape, [layer[max(0, i - 1) : i + 2] for i in range(len(layer))])
    return add_reduction(shape, add_chains(shape, layer, 1))


def create_grid(task_count: int, tasks_per_tile: float) -> tuple[Shape, list[int], int]:
    """Return a fan-out, its tiles in row-major order, and their column count."""
    shape, layer = create_fan_out(task_count, tasks_per_tile)
    return shape, layer, math.isqrt(len(layer) - 1) + 1


def add_neighborhoods(
    shape: Shape, layer: list[int], column_count: int, offsets: list[tuple[int, int]]
) -> list[int]:
    tiles = {divmod(position, column_count): index for position, index in enumerate(layer)}
    rows = [
        [tiles[y + dy, x + dx] for dy, dx in offsets if (y + dy, x + dx) in tiles] for y, x in tiles
    ]
    return add_layer(shape, rows)


def build_focal_filter(task_count: int) -> Shape:
    """One step reads each tile's 3 x 3 neighborhood."""
    shape, layer, column_count = create_grid(task_count, 4 + 1 / 7)
    layer = add_neighborhoods(shape, add_chains(shape, layer, 1), column_count, SQUARE_OFFSETS)
    return add_reduction(shape, add_chains(shape, layer, 1))


def build_stencil(task_count: int) -> Shape:
    """Three steps each read a tile and its four neighbors."""
    shape, layer, column_count = create_grid(task_count, 4 + 1 / 7)
    for _ in range(3):
        layer = add_neighborhoods(shape, layer, column_count, CROSS_OFFSETS)
    return add_reduction(shape, layer)


def build_shuffle(task_count: int) -> Shape:
    """Exchange all to all within groups whose members are spread over the whole layer."""
    shape, layer = create_fan_out(task_count, 4 + 1 / 7)
    layer = add_chains(shape, layer, 1)
    stride = max(1, len(layer) // SHUFFLE_GROUP_SIZE)
    layer = add_layer(shape, [layer[i % stride :: stride] for i in range(len(layer))])
    return add_reduction(shape, add_chains(shape, layer, 1))


def build_hot_input(task_count: int) -> Shape:
    """Every step of every chain also reads one shared output."""
    shape, layer = create_fan_out(task_count, 3 + 1 / 7)
    [shared_index] = add_layer(shape, [[0]])
    for _ in range(2):
        layer = add_layer(shape, [[index, shared_index] for index in layer])
    return add_reduction(shape, layer)


def build_tiled_map(task_count: int) -> Shape:
    """Every chain's last task is an output of the run."""
    shape, layer = create_fan_out(task_count, 4)
    add_chains(shape, layer, 3)
    return shape


def build_barrier(task_count: int) -> Shape:
    """Every tile waits for a statistic of all tiles, and is then read again."""
    shape, layer = create_fan_out(task_count, 4 + 1 / 7)
    layer = add_chains(shape, layer, 1)
    add_reduction(shape, add_chains(shape, layer, 1), WIDE_JOIN_ARITY)
    statistic_index = len(shape) - 1
    return add_reduction(shape, add_layer(shape, [[index, statistic_index] for index in layer]))


def build_uneven_inputs(task_count: int) -> Shape:
    """Every tile also reads one of several reference layers, of Zipf-distributed popularity."""
    reference_count = min(task_count // 10, MAX_REFERENCE_COUNT)
    shape, layer = create_fan_out(task_count - reference_count, 3 + 1 / 7)
    references = add_layer(shape, [[0]] * reference_count)
    weights = [1 / rank for rank in range(1, reference_count + 1)]
    choices = random.Random(task_count).choices(references, weights, k=len(layer))
    layer = add_layer(shape, [list(inputs) for inputs in zip(layer, choices, strict=True)])
    return add_reduction(shape, add_chains(shape, layer, 1))


def list_sinks(shape: Shape) -> list[int]:
    return sorted(set(range(len(shape))).difference(*shape))


def compute_depths(shape: Shape) -> list[int]:
    depths: list[int] = []
    for inputs in shape:
        depths.append(max(map(depths.__getitem__, inputs), default=-1) + 1)
    return depths


SHAPE_WEIGHTS = {
    build_tile_chains: 35,
    build_flat_fan_out: 15,
    build_wide_joins: 10,
    build_neighbor_exchange: 15,
    build_shuffle: 10,
    build_hot_input: 15,
}
PIPELINE_SHAPE_WEIGHTS = {
    build_tile_chains: 20,
    build_flat_fan_out: 10,
    build_wide_joins: 10,
    build_neighbor_exchange: 10,
    build_shuffle: 10,
    build_hot_input: 10,
    build_tiled_map: 10,
    build_barrier: 10,
    build_uneven_inputs: 10,
}
RASTER_SHAPE_WEIGHTS = PIPELINE_SHAPE_WEIGHTS | {
    build_neighbor_exchange: 5,
    build_focal_filter: 5,
    build_stencil: 5,
}


@functools.cache
def load_trace(path: Path) -> tuple[Shape, list[float], list[float]]:
    """Return a WfCommons trace's shape, and each task's quantile of run time and output size."""
    workflow = json.loads(path.read_text())["workflow"]
    tasks = {task["id"]: task for task in workflow["specification"]["tasks"]}
    file_sizes = {file["id"]: file["sizeInBytes"] for file in workflow["specification"]["files"]}
    run_times = {task["id"]: task["runtimeInSeconds"] for task in workflow["execution"]["tasks"]}
    parents = {task_id: task["parents"] for task_id, task in tasks.items()}
    task_ids = list(graphlib.TopologicalSorter(parents).static_order())
    indices = {task_id: index for index, task_id in enumerate(task_ids)}
    sizes = [sum(map(file_sizes.get, tasks[task_id]["outputFiles"])) for task_id in task_ids]
    return (
        [[indices[parent] for parent in parents[task_id]] for task_id in task_ids],
        compute_quantiles([run_times[task_id] for task_id in task_ids]),
        compute_quantiles(sizes),
    )


def compute_quantiles(values: list[float]) -> list[float]:
    quantiles = [0.0] * len(values)
    for rank, index in enumerate(sorted(range(len(values)), key=values.__getitem__)):
        quantiles[index] = (rank + 0.5) / len(values)
    return quantiles
