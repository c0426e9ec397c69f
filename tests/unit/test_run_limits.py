"""A graph beyond a limit is refused before it is compiled, and an edge set counts once."""

import itertools

import pytest

import caravel
from caravel.graph import nodes, traversal
from caravel.graph.compiler import compile_outputs
from caravel.protocol import limits
from caravel.protocol.errors import ClusterOverloadedError
from caravel.protocol.plan_validation import validate_plan
from caravel.store.leader.admission import AdmissionControl
from tests.run_driver import build_plan

compute_length = caravel.task(len)


def bind_exchange(width):
    rows = caravel.task(list).map([range(width)] * width)
    return [compute_length.bind([row[index] for row in rows]) for index in range(width)]


@pytest.mark.parametrize("items", [range(10**12), itertools.count()])
def test_map_of_too_many_items_is_refused(monkeypatch, items):
    monkeypatch.setattr(nodes, "MAX_TASK_COUNT", 10)
    assert len(compute_length.map(range(10**12), range(10))) == 10
    with pytest.raises(caravel.GraphTooLargeError, match="max_task_count=10"):
        compute_length.map(items)


def test_too_large_graph_is_refused_before_its_arguments_are_encoded(monkeypatch):
    encoded_nodes, encode_call = [], traversal.OrderedGraph._encode_call
    monkeypatch.setattr(
        traversal.OrderedGraph,
        "_encode_call",
        lambda graph, node: encoded_nodes.append(node) or encode_call(graph, node),
    )
    monkeypatch.setattr(traversal, "_MIN_COUNTED_NODE_COUNT", 10)
    monkeypatch.setattr(traversal, "MAX_TASK_COUNT", 100)
    assert compile_outputs(bind_exchange(50)).plan.task_count == 100
    encoded_nodes.clear()
    with pytest.raises(caravel.GraphTooLargeError, match="max_task_count=100"):
        compile_outputs(caravel.reduce(sum, compute_length.map(range(1000))))
    assert len(encoded_nodes) == 10


def test_exchange_counts_as_its_producers_and_readers(monkeypatch):
    monkeypatch.setattr(limits, "MAX_EDGE_COUNT", 40)
    validate_plan(plan := compile_outputs(bind_exchange(40)).plan)
    with pytest.raises(caravel.GraphTooLargeError, match="edge_count=41 exceeds"):
        compile_outputs(bind_exchange(41))
    monkeypatch.setattr(limits, "MAX_EXPANDED_EDGE_COUNT", 1599)
    with pytest.raises(caravel.GraphTooLargeError, match="expanded_edge_count=1600 exceeds"):
        validate_plan(plan)


def test_too_many_outputs_are_refused_with_a_remedy(monkeypatch):
    monkeypatch.setattr(limits, "MAX_OUTPUT_COUNT", 3)
    compile_outputs(compute_length.map(range(3)) * 2)
    with pytest.raises(caravel.GraphTooLargeError, match=r"output_count=4 .* caravel\.reduce"):
        compile_outputs(compute_length.map(range(4)))


def test_largest_runs_keep_out_only_each_other(tmp_path):
    admission, small_plan, large_plan = (
        AdmissionControl(tmp_path, int),
        *map(build_plan, [[[]]] * 2),
    )
    large_plan.task_count = limits.MAX_TASK_COUNT
    admission.admit_run("large-ada", "ada", large_plan)
    with pytest.raises(ClusterOverloadedError, match="large_run_task_count"):
        admission.admit_run("second-ada", "ada", large_plan)
    admission.admit_run("large-bob", "bob", large_plan)
    admission.admit_run("small-ada", "ada", small_plan)
