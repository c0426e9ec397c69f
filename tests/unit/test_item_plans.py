"""The plan of an exchange, and the bytes that placement prices for its readers."""

import msgspec
import numpy as np
import pytest

import caravel
from caravel.graph.compiler import compile_outputs
from caravel.protocol.errors import GraphError
from caravel.protocol.output_forms import ItemReaders
from caravel.protocol.plan import pack_indices, unpack_indices
from caravel.protocol.plan_validation import validate_plan
from caravel.protocol.read_sizes import list_read_inputs
from caravel.protocol.task_graph import TaskGraph
from caravel.protocol.tasks import OutputReference
from caravel.serialization.outputs import serialize_output
from caravel.serialization.restricted.loader import load_restricted_value
from caravel.serialization.restricted.placeholders import RestrictedValueError

call_function = caravel.task(lambda *values: values)


def compile_exchange(producer_count, reader_count):
    scenes = call_function.map(range(producer_count))
    columns = [[scene[column] for scene in scenes] for column in range(reader_count)]
    return compile_outputs(call_function.map(columns)).plan


def test_plan_has_the_edges_of_an_exchange_once():
    plan = compile_exchange(200, 300)
    validate_plan(plan)
    assert (len(plan.input_indices), len(plan.successor_indices)) == (4 * 200, 4 * 300)
    graph = TaskGraph(plan)
    assert list(graph.get_inputs(499)) == list(range(200))
    assert list(graph.get_successors(199)) == list(range(200, 500))


@pytest.mark.parametrize(
    "name", ["input_indices", "successor_indices", "input_owner_indices", "successor_owner_indices"]
)
@pytest.mark.parametrize("value", [3, 25, 40])
def test_inconsistent_edge_set_is_refused(name, value):
    plan = compile_exchange(20, 20)
    values = list(unpack_indices(getattr(plan, name)))
    values[-1 if name != "successor_owner_indices" else 1] = value
    with pytest.raises(GraphError):
        validate_plan(msgspec.structs.replace(plan, **{name: pack_indices(values)}))


def test_wide_join_of_one_item_keeps_a_task_that_frees_each_output():
    assert compile_exchange(20, 1).task_count == 41
    assert compile_exchange(16, 1).task_count == 17


def test_reader_is_priced_by_its_own_parts():
    value = {"core": np.zeros(100_000), "edge": np.zeros(1000)}
    output = serialize_output(value, readers=ItemReaders(2, True))
    inputs = [
        OutputReference(index, b"", 808_000, holder, 0, None, False, 3, parts=output.parts)
        for index, holder in enumerate("abb")
    ]
    first, *others = call_function.map(range(3))
    plan = compile_outputs(call_function.bind(first["core"], *(x["edge"] for x in others))).plan
    read_inputs = list_read_inputs(3, TaskGraph(plan).get_arguments(3)[0], inputs)
    assert {item.holder: item.size // 1000 for item in read_inputs} == {"a": 800, "b": 16}


def test_restricted_loader_checks_each_part():
    def load_items(*items):
        output = serialize_output([np.arange(1000), *items], readers=ItemReaders(2, True))
        assert output.parts is not None
        return load_restricted_value(b"".join(output.segments))

    assert load_items("text")[0].sum() == 499_500
    with pytest.raises(RestrictedValueError):
        load_items(eval)
