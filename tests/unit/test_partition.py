import random
from collections import Counter

import pytest
from hypothesis import given
from hypothesis import strategies as st

import caravel
from benchmarks.workloads import shapes
from caravel.graph.compiler import compile_outputs
from caravel.graph.partition.merging import partition_graph
from caravel.graph.partition.task_groups import TaskGroups
from caravel.protocol.errors import GraphError
from caravel.protocol.limits import MAX_GROUP_WIDTH
from caravel.protocol.plan import pack_indices, unpack_indices
from caravel.protocol.plan_validation import validate_plan
from caravel.protocol.task_graph import AddedTask, Expansion, TaskGraph
from tests.run_driver import build_plan


def compute_groups(inputs, slot_count=1):
    successors = [[] for _ in inputs]
    for index, row in enumerate(inputs):
        for input_index in row:
            successors[input_index].append(index)
    return partition_graph(inputs, successors, [slot_count] * len(inputs))


def count_transfers(inputs):
    groups = compute_groups(inputs)
    edges = {(item, groups[index]) for index, row in enumerate(inputs) for item in row}
    return sum(groups[item] != group for item, group in edges)


def compute_peak_width(inputs, slot_count=1):
    pairs = zip(compute_groups(inputs, slot_count), shapes.compute_depths(inputs), strict=True)
    return slot_count * max(Counter(pairs).values())


def build_stencil(side, step_count):
    """Each cell reads its 3 x 3 neighborhood. The order of the cells is random."""
    cells = [(x, y) for x in range(side) for y in range(side)]
    random.Random(side).shuffle(cells)
    shape, layer = [[] for _ in cells], {cell: index for index, cell in enumerate(cells)}
    for _ in range(step_count):
        rows = [[(x + dx, y + dy) for dx in (-1, 0, 1) for dy in (-1, 0, 1)] for x, y in cells]
        rows = [[layer[cell] for cell in row if cell in layer] for row in rows]
        layer = dict(zip(cells, shapes.add_layer(shape, rows), strict=True))
    return shape


def test_eight_chains_share_a_group_with_their_merge():
    shape = []
    layer = shapes.add_chains(shape, shapes.add_layer(shape, [[]] * 64), 3)
    shapes.add_reduction(shape, layer)
    assert count_transfers(shape) == 8  # The inputs of the last merge.
    assert compute_peak_width(shape) == MAX_GROUP_WIDTH


def test_joins_of_remote_inputs_get_distinct_groups():
    shape = []
    shapes.add_reduction(shape, shapes.add_layer(shape, [[]] * 512))
    assert len(set(compute_groups(shape)[-9:])) == 9


@pytest.mark.parametrize(("step_count", "max_transfers_per_task"), [(1, 1.5), (10, 2.2)])
def test_neighborhoods_form_blocks_in_any_task_order(step_count, max_transfers_per_task):
    shape = build_stencil(24, step_count)
    assert count_transfers(shape) < max_transfers_per_task * len(shape)
    assert compute_peak_width(shape) == MAX_GROUP_WIDTH


def test_readers_of_the_same_broadcasts_are_packed():
    pairs = [[row, 40 + column] for row in range(40) for column in range(40)]
    assert count_transfers([[]] * 80 + pairs) < 0.5 * len(pairs)
    assert count_transfers([[]] + [[0]] * 800) == 100


def test_tasks_of_several_slots_make_narrower_groups():
    assert compute_peak_width(shapes.build_tile_chains(400), slot_count=4) == MAX_GROUP_WIDTH


def test_work_is_linear_in_the_depth(monkeypatch):
    class CountingWidths(dict):
        read_count = 0

        def get(self, *arguments):
            CountingWidths.read_count += 1
            return super().get(*arguments)

    def create_group(groups, task_index, depth, width):
        groups._widths[task_index] = CountingWidths({depth: width})

    monkeypatch.setattr(TaskGroups, "create_group", create_group)
    # Two chains read each other, and their groups are too wide to merge only at one depth.
    shape = [[], []]
    layer = shapes.add_chains(shape, [0, 1], 500)
    layer = shapes.add_layer(shape, [[index] for index in layer for _ in range(8)])
    layer = shapes.add_layer(shape, [layer[:8], layer[8:]])
    for _ in range(500):
        layer = shapes.add_layer(shape, [layer, layer[::-1]])
    compute_groups(shape)
    assert CountingWidths.read_count < 20 * len(shape)


@given(st.lists(st.lists(st.integers(0, 200), max_size=20), max_size=120), st.integers(1, 40))
def test_any_graph_gets_dense_group_numbers_and_bounded_widths(rows, source_count):
    shape = [[] for _ in range(source_count)]
    for row in rows:
        shape.append(list({item % len(shape) for item in row}))
    groups = compute_groups(shape)
    assert list(dict.fromkeys(groups)) == list(range(max(groups) + 1))
    assert compute_peak_width(shape) <= 8 * MAX_GROUP_WIDTH


def test_compiled_plan_has_its_groups():
    negate = caravel.task(abs)
    plan = compile_outputs([negate.bind(negate.bind(index)) for index in range(16)]).plan
    assert list(unpack_indices(plan.group_indices)) == [0] * 16 + [1] * 16


@pytest.mark.parametrize("group_indices", [[0], [0, 2]])
def test_plan_with_invalid_groups_is_refused(group_indices):
    plan = build_plan([[], [0]])
    plan.group_indices = pack_indices(group_indices)
    with pytest.raises(GraphError, match="group_indices"):
        validate_plan(plan)


def test_returned_graphs_get_groups_of_their_own():
    tasks = [AddedTask(0, [], b"", []), AddedTask(0, [], b"", []), AddedTask(0, [2, 3], b"", [])]
    graph = TaskGraph(build_plan([[], [0]]), [Expansion(0, tasks, b"", [1, 0, 1])])
    assert list(map(graph.get_group_index, range(5))) == [0, 0, 2, 3, 2]
