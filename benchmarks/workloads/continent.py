"""One season of a continent: chains of tiles around 20 transpositions, in one run.

On 2,000 slots it has 1,000,000 tasks and 1,000 x 1,000 pieces in each transposition. The tasks and
the pieces are proportional to the slots. It uses `node[key]`, so only Caravel can run it.
"""

import dataclasses
import functools
import math
from collections.abc import Iterator
from types import ModuleType
from typing import Any

import caravel
from benchmarks.workloads import continent_functions as functions
from benchmarks.workloads import shapes
from benchmarks.workloads.arrivals import Arrival, generate_arrivals
from benchmarks.workloads.workflow import Graph, Workflow

CONTINENT_USER = "continent"
ARRIVAL_TIME_S = 5.0
SET_COUNT = 20
TASKS_PER_SLOT = 500
PIECES_PER_SLOT = 500  # In each set.
SMALL_RUN_SLOT_FRACTION = 0.2
MAX_SMALL_RUN_SIZE = 100
MEAN_DURATION_S = 0.425  # Of the small runs' tasks.


class NodeGraph(dict):
    """Stands for a graph that the engine builds with `bind_output`, as part of its submission."""

    def __init__(self, workflow: "ContinentWorkflow") -> None:
        super().__init__(dict.fromkeys(range(len(workflow.shape))))
        self.bind_output = workflow.bind_output


@dataclasses.dataclass(frozen=True)
class ContinentWorkflow(Workflow):
    """In `shape`, a task of no duration stands for the edges of each transposition."""

    width: int = 0  # The tiles of a set, and the pieces of a tile.
    correction_count: int = 0  # Of a tile before its split, and again after its merge.

    def build_graph(self, module: ModuleType = functions) -> Graph:
        return NodeGraph(self)

    def bind_output(self) -> caravel.Node:
        load, correct, split, merge, total = map(
            caravel.task,
            (
                *(functions.load_tile, functions.correct_tile, functions.split_tile),
                *(functions.merge_pieces, functions.sum_tile),
            ),
        )

        def correct_tiles(tiles: list[caravel.Node]) -> list[caravel.Node]:
            for _ in range(self.correction_count):
                tiles = correct.map(tiles)
            return tiles

        totals, indices = [], range(self.width)
        for set_index in range(SET_COUNT):
            tiles = load.map([set_index + index for index in indices], piece_count=self.width)
            tiles = split.map(correct_tiles(tiles), piece_count=self.width)
            tiles = [merge.bind([tile[index] for tile in tiles]) for index in indices]
            totals += total.map(correct_tiles(tiles), indices)
        return caravel.reduce(sum, totals)

    def compute_checksum(self, outputs: list[Any]) -> int:
        return outputs[0] % 2**64

    def compute_expected_checksum(self) -> int:
        width, total = self.width, 0
        for set_index in range(SET_COUNT):
            for index in range(width):
                offset = set_index + index + 2 * self.correction_count
                total += index * (sum(range(width)) + width * offset)
        return total * (functions.TILE_LENGTH // width) % 2**64


def build_continent(slot_count: int) -> ContinentWorkflow:
    width = max(round(math.sqrt(PIECES_PER_SLOT * slot_count)), 2)
    chain_length = max(round(TASKS_PER_SLOT * slot_count / (2 * SET_COUNT * width)), 2)
    shape: shapes.Shape = []
    totals, barrier_indices = [], []
    for _ in range(SET_COUNT):
        splits = shapes.add_chains(shape, shapes.add_layer(shape, [[]] * width), chain_length - 1)
        barrier_indices += shapes.add_layer(shape, [splits])
        merges = shapes.add_layer(shape, [barrier_indices[-1:]] * width)
        totals += shapes.add_chains(shape, merges, chain_length - 1)
    durations_s, sizes = [functions.TASK_DURATION_S] * len(shape), [8] * len(shape)
    for index in barrier_indices:
        durations_s[index] = 0.0
    sum_count = len(shapes.add_reduction(shape, totals)) - len(sizes)
    durations_s, sizes = durations_s + [0.0] * sum_count, sizes + [8] * sum_count
    return ContinentWorkflow(shape, durations_s, sizes, 0, False, width, chain_length - 2)


def generate_continent(
    slot_count: int, duration_s: float, scale: float, seed: int
) -> Iterator[Arrival]:
    """`scale` applies to the payloads of the small runs."""
    builder = functools.partial(build_continent, slot_count)
    yield Arrival(ARRIVAL_TIME_S, CONTINENT_USER, "continent", builder)
    task_rate = SMALL_RUN_SLOT_FRACTION * slot_count / MEAN_DURATION_S
    yield from generate_arrivals(
        seed, task_rate, duration_s, scale, mix_name="caldera", max_run_size=MAX_SMALL_RUN_SIZE
    )
