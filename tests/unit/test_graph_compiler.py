import collections
import dataclasses
import functools
import gc
import operator
import pickle
import threading

import numpy as np
import pandas as pd
import pytest

import caravel
from caravel.graph import traversal
from caravel.graph.compiler import compile_keyed_graph, compile_outputs
from caravel.graph.keyed import convert_keyed_graph
from caravel.graph.metadata import build_partial_result, build_result, get_task_keys
from caravel.protocol import limits
from caravel.protocol.plan import unpack_indices
from caravel.serialization.arguments.decoder import describe_arguments

Window = collections.namedtuple("Window", "row column")
add = caravel.task(operator.add)


@dataclasses.dataclass(frozen=True, slots=True)
class Request:
    table: object
    index: int = 0


@caravel.task
def return_arguments(*args, **kwargs):
    return args, kwargs


def list_rows(offsets, indices):
    offsets, indices = unpack_indices(offsets), unpack_indices(indices)
    return [list(indices[offsets[row] : offsets[row + 1]]) for row in range(len(offsets) - 1)]


def get_upload_size(compiled):
    blobs = [*compiled.stored_blobs.values(), *compiled.plan.inline_blobs.values()]
    return sum(map(len, blobs)) + len(compiled.plan.arguments)


def test_plan_is_depth_first_with_distinct_inputs():
    root = add.bind(1, 1)
    left, right = add.bind(root, root), add.bind(add.bind(2, 2), root)
    join = add.options(retries=0, timeout=5, checkpoint=True).bind(left, right)
    plan = compile_outputs({"join": join, "others": (left, [join])}).plan
    assert list_rows(plan.input_offsets, plan.input_indices) == [[], [0], [], [2, 0], [1, 3]]
    successors = list_rows(plan.successor_offsets, plan.successor_indices)
    assert successors == [[1, 3], [4], [3], [4], []]
    options = [(item.retries, item.timeout_s, item.is_checkpoint) for item in plan.templates]
    assert options == [(2, None, False), (0, 5.0, True)]
    assert len({item.environment_blob_id for item in plan.templates}) == 1
    assert list(unpack_indices(plan.output_indices)) == [1, 4]
    assert build_result(plan.metadata, [4, 10]) == {"join": 10, "others": (4, [10])}
    assert build_partial_result(plan.metadata, {1: 4}, 0) == {"join": 0, "others": (4, [0])}


@pytest.mark.parametrize(
    "wrap_value",
    [
        lambda value: value,
        lambda value: [value, value],
        lambda value: [1, (value, {"key": value})],
        lambda value: [*range(500), value],
        lambda value: Window(value, 1),
        lambda value: Request([value]),
        lambda value: collections.OrderedDict(key=value),
        lambda value: collections.deque([{value}]),
    ],
)
def test_nodes_inside_containers_are_replaced(wrap_value):
    argument = wrap_value(add.bind(1, 2))
    result = caravel.run_sequential(return_arguments.bind(argument, self=argument))
    assert repr(result) == repr(((wrap_value(3),), {"self": wrap_value(3)}))


def test_node_list_can_be_reused_after_bind():
    batch = [add.bind(1, 2)]
    node = caravel.task(sum).bind(batch)
    batch.clear()
    assert caravel.run_sequential(node) == 3


def test_hidden_nodes_are_refused():
    node = add.bind(1, 2)
    for output in (
        caravel.task(lambda: node).bind(),
        return_arguments.bind(np.array([node])),
    ):
        with pytest.raises(caravel.GraphError, match="<Node add> is inside a closure"):
            compile_outputs(output)


def test_node_in_the_closure_of_an_argument_is_replaced():
    node = add.bind(1, 2)
    assert caravel.run_sequential(caravel.task(lambda read: read()).bind(lambda: node)) == 3


def test_unpicklable_arguments_name_the_task():
    with open(__file__) as text_file, open(__file__, "rb") as binary_file:
        for value in (threading.Lock(), text_file, [binary_file], (item for item in "a")):
            with pytest.raises(caravel.SerializationError, match="return_arguments"):
                compile_outputs(return_arguments.bind(value))


def test_deep_chain_needs_no_recursion():
    node = functools.reduce(add.bind, [1] * 10_001)
    assert compile_outputs(node).plan.task_count == 10_000
    assert caravel.run_sequential(node) == 10_001
    assert repr(node) == "<Node add>"
    with pytest.raises(caravel.GraphError, match="cannot be pickled"):
        pickle.dumps(node)
    graph = {f"k{index + 1}": (abs, f"k{index}") for index in range(10_000)}
    assert compile_keyed_graph(graph, "k10000").plan.task_count == 10_000


@pytest.mark.parametrize("size", [3, 1000, 100_000])
def test_mutation_does_not_reach_other_readers(size):
    @caravel.task
    def sum_and_clear(*arrays):
        total = 0
        for array in arrays:
            total += array.sum()
            array[:] = 0
        return total

    source, literal = caravel.task(np.ones).bind(size), np.ones(size)
    readers = [sum_and_clear.bind(source, literal, literal.copy()) for _ in range(2)]
    *totals, source_value = caravel.run_sequential([*readers, source])
    assert totals == [3 * size] * 2
    assert source_value.all() and literal.all()


@pytest.mark.parametrize(
    "build_literal",
    [
        lambda: np.arange(125_000),
        lambda: bytes(1_000_000),
        lambda: pd.DataFrame({"a": np.arange(125_000)}),
        lambda: {"features": [float(index) for index in range(110_000)]},
    ],
)
@pytest.mark.parametrize(
    "wrap_literal", [lambda table, _: table, Request, functools.partial(functools.partial, max)]
)
def test_shared_literal_is_stored_once(build_literal, wrap_literal):
    table = build_literal()
    nodes = [return_arguments.bind(wrap_literal(table, index)) for index in range(200)]
    assert 900_000 < get_upload_size(compile_outputs(nodes)) < 1_150_000


@pytest.mark.parametrize("size", [1000, 5000])
def test_many_distinct_arguments_are_packed(size):
    texts = [str(index).rjust(size) for index in range(8000)]
    convert = caravel.task(lambda text: int(text.strip()))
    nodes = [convert.bind(text) for text in texts]
    compiled = compile_outputs(nodes)
    assert len(compiled.plan.arguments) < limits.MAX_TOTAL_INLINE_ARGUMENT_SIZE * 1.1
    assert len(compiled.stored_blobs) < 200
    assert caravel.run_sequential(nodes) == list(range(8000))


def test_total_size_of_inline_blobs_is_bounded():
    functions = [functools.partial(len, str(index) * 1000) for index in range(300)]
    compiled = compile_outputs([caravel.task(function).bind() for function in functions])
    inline_blobs = compiled.plan.inline_blobs
    assert sum(map(len, inline_blobs.values())) <= limits.MAX_TOTAL_INLINE_BLOB_SIZE
    assert len(inline_blobs) + len(compiled.stored_blobs) == 300 + 1  # And the environment.


@pytest.mark.parametrize("total_position", [0, 1, 2])
def test_fold_has_each_load_next_to_its_consumer(total_position):
    def concatenate_parts(*parts):
        return b"".join(parts)

    total, expected = add.bind(b"", b""), b""
    for index in range(30):
        literal = bytes([index]) * 70_000
        nodes, values = [add.bind(literal, b"")[:2], add.bind(b"-", b"")], [literal[:2], b"-"]
        nodes.insert(total_position, total)
        values.insert(total_position, expected)
        total, expected = caravel.task(concatenate_parts).bind(*nodes), concatenate_parts(*values)
    plan = compile_outputs(total).plan
    rows = list_rows(plan.input_offsets, plan.input_indices)
    assert all(0 < index - item <= 4 for index, row in enumerate(rows) for item in row)
    assert caravel.run_sequential(total) == expected


@pytest.mark.parametrize("item_count", [1, 2, 3, 4, 10, 28])
def test_reduce_keeps_order_and_arity(item_count):
    def concatenate_parts(parts):
        assert len(parts) <= 3
        return [item for part in parts for item in part]

    nodes = [add.bind([], [index]) for index in range(item_count)]
    result = caravel.run_sequential(caravel.reduce(concatenate_parts, nodes, arity=3))
    assert result == list(range(item_count))


def test_keyed_graph():
    graph = {
        "x": 1,
        ("y", 0): (operator.add, "x", 10),
        "alias": ("y", 0),
        "z": (repr, [["x", "other"], "alias", {"x": "x"}]),
        "unused": (abs, "unused"),
    }
    result = caravel.run_sequential(convert_keyed_graph(graph, ["z", [("y", 0)]], {}))
    assert result == [repr([[1, "other"], 11, {"x": "x"}]), [11]]
    metadata = compile_keyed_graph(graph, "z").plan.metadata
    assert get_task_keys(metadata) == ["x", "('y', 0)", "alias", "z"]


@pytest.mark.parametrize(
    ("build_graph", "message"),
    [
        (lambda: compile_keyed_graph({"a": (abs, "b"), "b": (abs, "a")}, "a"), "cycle.*'a'.*'b'"),
        (lambda: compile_keyed_graph({"a": 1}, ["b"]), "^key='b' is not in the graph"),
        (lambda: compile_keyed_graph({"a": 1}, "a", retry=1), "unknown task options.*retry"),
        (lambda: caravel.task(retries=-1), "retries=-1"),
        (lambda: add.options(timeout=float("nan")), "timeout=nan"),
        (lambda: caravel.task(3), "not callable"),
        (lambda: caravel.reduce(sum, [], arity=2), "at least one node"),
        (lambda: caravel.reduce(sum, [1], arity=1), "arity=1"),
        (lambda: compile_outputs([add(1, 2)]), "the int 3"),
        (lambda: compile_outputs(add.bind(1, 2), {"NAME": 1}), "'NAME' must be a str"),
        (lambda: compile_outputs(add.bind(1, 2), {"A=secret": ""}), "starts with 'A' must"),
    ],
)
def test_invalid_graph_is_refused(build_graph, message):
    with pytest.raises(caravel.GraphError, match=message):
        build_graph()


def test_task_count_limit(monkeypatch):
    monkeypatch.setattr(traversal, "MAX_TASK_COUNT", 2)
    with pytest.raises(caravel.GraphTooLargeError, match="task_count=3 exceeds max_task_count=2"):
        compile_outputs([add.bind(1, index) for index in range(3)])


def test_argument_description_shows_literals():
    plan = compile_outputs(return_arguments.bind(add.bind(1, 2), "a.tif", size=(1, 2))).plan
    arguments = plan.arguments[unpack_indices(plan.argument_offsets)[1] :]
    assert describe_arguments(arguments, 1, []) == "<input>, 'a.tif', size=(1, 2)"
    assert "unavailable" in describe_arguments(b"invalid", 0, [])


def test_sequential_exception_names_the_task():
    with pytest.raises(TypeError, match=r"in task add\(1, 'a'\)"):
        caravel.run_sequential(add.bind(1, "a"))


@pytest.mark.parametrize("is_enabled", [True, False])
def test_failed_compilation_restores_the_state_of_garbage_collection(is_enabled):
    if not is_enabled:
        gc.disable()
    try:
        with pytest.raises(caravel.GraphError):
            compile_keyed_graph({"a": (abs, "a")}, "a")
        assert gc.isenabled() == is_enabled
    finally:
        gc.enable()
