"""Print, for each graph shape, the partition's transfers and time per task.

A transfer is a pair of an output and another group that reads it. Run it from the repository root,
with `PYTHONPATH=.`.
"""

import os
import random
import time
from pathlib import Path

from benchmarks.workloads import shapes
from caravel.graph.partition.merging import partition_graph


def build_stencil(side, step_count, offsets, is_shuffled=False):
    cells = [(x, y) for x in range(side) for y in range(side)]
    if is_shuffled:
        random.Random(1).shuffle(cells)
    shape, layer = [[] for _ in cells], {cell: index for index, cell in enumerate(cells)}
    for _ in range(step_count):
        neighbors = [[(x + dx, y + dy) for dx, dy in offsets] for x, y in cells]
        rows = [[layer[cell] for cell in row if cell in layer] for row in neighbors]
        layer = dict(zip(cells, shapes.add_layer(shape, rows), strict=True))
    return shape


def list_graphs():
    for build_shape in shapes.PIPELINE_SHAPE_WEIGHTS:
        yield build_shape.__name__, build_shape(6000)
    for path in Path(os.environ.get("CARAVEL_TRACES", "")).glob("*.json"):
        yield path.name[:16], shapes.load_trace(path)[0]
    square = [(dx, dy) for dx in (-1, 0, 1) for dy in (-1, 0, 1)]
    cross = [(dx, dy) for dx, dy in square if not (dx and dy)]
    for name, offsets in ("square", square), ("cross", cross):
        yield f"{name}, 1 step", build_stencil(40, 1, offsets)
        yield f"{name}, 1 step, shuffled", build_stencil(40, 1, offsets, is_shuffled=True)
        yield f"{name}, 40 steps", build_stencil(12, 40, offsets)
        yield f"{name}, 2,000 steps", build_stencil(5, 2000, offsets)
    pairs = [[row, 300 + column] for row in range(300) for column in range(300)]
    yield "all pairs of 300 x 300", [[] for _ in range(600)] + pairs
    yield "250,000 independent tasks", [[] for _ in range(250_000)]
    yield "250,000 tile chains", shapes.build_tile_chains(250_000)


for name, inputs in list_graphs():
    successors = [[] for _ in inputs]
    for index, row in enumerate(inputs):
        for input_index in row:
            successors[input_index].append(index)
    start_time = time.process_time()
    groups = partition_graph(inputs, successors, [1] * len(inputs))
    duration_s = time.process_time() - start_time
    transfer_count = sum(
        len({groups[reader] for reader in readers} - {groups[index]})
        for index, readers in enumerate(successors)
    )
    print(
        f"{name:28} {len(inputs):7} tasks {max(groups) + 1:6} groups "
        f"{transfer_count / len(inputs):5.2f} transfers {duration_s / len(inputs) * 1e6:5.1f} us"
    )
