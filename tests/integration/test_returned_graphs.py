# ruff: noqa: C417
import dataclasses
import decimal
import functools
import os
import subprocess
import sys
import textwrap

import numpy as np
import pandas as pd
import pytest

import caravel
from caravel.client.critical_path import find_critical_path
from caravel.client.trace import build_trace
from tests.integration.client_tasks import wait_for_file
from tests.support import HANG_TIMEOUT_S, wait_until

SCALE = 1


@dataclasses.dataclass
class Pair:
    first: object
    second: object


@caravel.task
def square(value):
    return SCALE * value * value


@caravel.task
def call(function, *arguments):
    return function(*arguments)


@caravel.task
def count_down(count, total=0):
    return count_down.bind(count - 1, total + count) if count else total


@caravel.task
def compute_fibonacci(index):
    if index < 2:
        return index
    return caravel.task(sum).bind([compute_fibonacci.bind(index - step) for step in (1, 2)])


@caravel.task
def return_structure():
    shared = square.bind(3)
    return {"list": [shared, square.bind(shared)], "tuple": (shared, "text"), 1: Pair(shared, None)}


@caravel.task
def bind_under_each_scale():
    global SCALE
    return [square.bind(2) for _ in range(3) if (SCALE := SCALE + 1)]


@pytest.fixture(params=["cluster", "sequential"])
def compute(request):
    if request.param == "sequential":
        return caravel.run_sequential
    client = request.getfixturevalue("client")
    return lambda outputs: client.submit(outputs).result(HANG_TIMEOUT_S)


def test_output_of_a_task_is_the_result_of_its_graph(compute):
    outputs = [
        square.bind(count_down.bind(1100)),
        compute_fibonacci.bind(10),
        return_structure.bind(),
        bind_under_each_scale.bind(),
        call.bind(lambda count: [square.bind(index) for index in range(count)], square.bind(50)),
    ]
    assert compute(outputs) == [
        sum(range(1101)) ** 2,
        55,
        {"list": [9, 81], "tuple": (9, "text"), 1: Pair(9, None)},
        [8, 12, 16],
        [index**2 for index in range(2500)],
    ]


def test_item_of_a_node_is_a_node(compute):
    node, array = return_structure.bind(), caravel.task(np.eye).bind(3)
    outputs = (
        node["list"][-1],
        node["tuple"][square.bind(1)][1:],
        caravel.task(list).bind(array[:, 1]),
    )
    assert compute(outputs) == (81, "ext", [0, 1, 0])
    with pytest.raises(TypeError, match="not iterable"):
        list(node)


@pytest.mark.parametrize(
    "test_node", [bool, lambda node: node == 0, lambda node: node != "wet", [1, 2].__contains__]
)
def test_branch_on_a_node_is_refused(test_node):
    with pytest.raises(TypeError, match="inside a task"):
        test_node(square.bind(0))


def test_node_in_a_formatted_path_is_refused():
    node = square.bind(0)
    with pytest.raises(TypeError, match="no value to format"):
        square.bind(f"tile_{node}.tif")
    assert (f"{node!r}", str(node)) == ("<Node square>", "<Node square, not computed yet>")


class Scene:
    def __init__(self, index):
        self.index = index

    def build_graph(self):
        return square.bind(self.index)


def build_square(index):
    return square.bind(index)


def test_iterator_that_binds_yields_outputs(compute):
    builders = [
        lambda: map(square.bind, range(3)),
        lambda: map(lambda index: index and build_square(index), range(3)),
        lambda: map(lambda scene: scene.build_graph(), map(Scene, range(3))),
        lambda: map(functools.partial(call.bind, lambda index: index * index), range(3)),
        lambda: map(abs, [0, -1, -4]),
    ]
    outputs = [caravel.task(list).bind(call.bind(build)) for build in builders]
    outputs += [caravel.task(list).bind(build()) for build in builders]
    assert compute(outputs) == [[0, 1, 4]] * 10
    nested = call.bind(lambda: {"tiles": enumerate(map(square.bind, [2, 3]))})
    assert list(compute(nested)["tiles"]) == [(0, 4), (1, 9)]


def test_iterator_that_binds_nothing_stays_lazy(compute):
    assert next(compute(call.bind(lambda: map(lambda index: index + 1, range(10**12))))) == 1


def test_returned_generator_is_refused(compute):
    with pytest.raises(caravel.CaravelError, match="use a list"):
        compute(call.bind(lambda: (square.bind(index) for index in range(2))))


@caravel.task
def pass_on(value, change, wrap):
    change(value)
    return call.bind(lambda item: item, wrap(value))


def get_data_inputs(run):
    """Return the names of the tasks whose outputs the run's last task read."""
    tasks = run.list_tasks()
    return [tasks[index].name for index in tasks[-1].inputs if index != tasks[-1].parent_index]


@pytest.mark.parametrize("wrap", [lambda value: value, lambda value: {"key": [value, 1]}])
@pytest.mark.parametrize(
    "create_value",
    [
        lambda: np.arange(10**6),
        lambda: bytes(2000),
        lambda: bytes(10**6),
        lambda: {"red": np.ones((300, 300)).T, "name": "tile"},
        lambda: Pair(np.ones(10**5), list(range(1000))),
        lambda: pd.DataFrame({"value": np.arange(10**5), "crop": "maize"}),
    ],
)
def test_unchanged_input_is_passed_on_by_reference(client, create_value, wrap):
    source = caravel.task(create_value, name="source").bind()
    run = client.submit(pass_on.bind(source, id, wrap))
    assert repr(run.result(timeout=60)) == repr(wrap(create_value()))
    assert get_data_inputs(run) == ["source"]


def test_changed_input_is_passed_on_with_its_changes(compute):
    def bind_before_and_after_a_change(array):
        before = [caravel.task(np.sum).bind(array) for _ in range(5)]
        array[12345] = 1
        return before[-1], caravel.task(np.sum).bind(array)

    def add_a_node(mapping):
        mapping["size"] = caravel.task(len).bind(mapping["data"])
        return mapping

    def compare_after_a_change(first, second):
        first += 1
        return (first - second).sum()

    zeros = caravel.task(np.zeros).bind(10**6)
    outputs = [
        call.bind(bind_before_and_after_a_change, zeros),
        call.bind(add_a_node, caravel.task(dict).bind(data=zeros))["size"],
        call.bind(lambda array: call.bind(compare_after_a_change, array, array.copy()), zeros),
        call.bind(lambda array: caravel.run_sequential(caravel.task(len).bind(array)), zeros),
        pass_on.bind(bytes(10**6), id, lambda value: value)[-1],
    ]
    assert compute(outputs) == [(0, 1), 10**6, 10**6, 10**6, 0]


def test_new_tasks_get_the_context_of_their_bind(client, tmp_path):
    @caravel.task
    def read_context():
        return os.environ["REGION"], os.getcwd(), decimal.getcontext().prec

    @caravel.task
    def change_context():
        before = read_context.bind()
        os.environ["REGION"], decimal.getcontext().prec = "south", 5
        os.chdir(tmp_path)
        return before, read_context.bind()

    run = client.submit(change_context.bind(), environment_variables={"REGION": "north"})
    assert run.result(timeout=60) == (("north", os.getcwd(), 28), ("south", str(tmp_path), 5))


def test_returned_graph_uses_the_modules_and_classes_of_a_script(cluster, tmp_path):
    steps = """
        import caravel
        OFFSET = 1
        @caravel.task
        def add_offset(tile):
            return type(tile)(tile.value + OFFSET)
    """
    script = """
        import dataclasses, sys, caravel, steps
        @dataclasses.dataclass
        class Tile:
            value: int
        @caravel.task
        def iterate(tile):
            from steps import add_offset
            return tile if tile.value > 40 else iterate.bind(add_offset.bind(tile))
        @caravel.task
        def start():
            return iterate.bind(Tile(0))
        steps.OFFSET = 7
        node = start.bind()
        client = caravel.connect(sys.argv[1])
        result = client.submit([node, caravel.task(repr).bind(node)]).result(60)
        assert result == [Tile(42), "Tile(value=42)"], result
    """
    (tmp_path / "steps.py").write_text(textwrap.dedent(steps))
    (tmp_path / "main.py").write_text(textwrap.dedent(script))
    subprocess.run([sys.executable, tmp_path / "main.py", cluster.cluster_file], check=True)


def test_status_task_list_and_trace_cover_the_new_tasks(client):
    run = client.submit(square.bind(count_down.bind(2)))
    assert run.result(timeout=60) == 9
    info, tasks = run.get_info(), run.list_tasks()
    assert (info.task_count, info.committed_count) == (4, 4)
    assert {item.name: item.task_count for item in info.functions} == {"count_down": 3, "square": 1}
    assert [(task.parent_index, task.result_index, task.inputs) for task in tasks] == [
        (None, 3, []),
        (None, None, [3]),
        (0, 3, [0]),
        (2, None, [2]),
    ]
    path = find_critical_path(info, tasks)
    assert path.task_indices == [0, 2, 3, 1]
    events = build_trace(info, tasks, path)["traceEvents"]
    assert sum(event["name"] == "count_down" for event in events) == 3


def test_failure_names_the_new_task_and_a_retry_keeps_the_graph(client, tmp_path):
    @caravel.task
    def read_with_a_nonce():
        return os.urandom(8).hex(), caravel.task(os.path.getsize, retries=0).bind(tmp_path / "late")

    run = client.submit_graph({"key": (read_with_a_nonce,)}, "key")
    with pytest.raises(caravel.RunFailedError, match=r"(?s)task getsize.*Arguments: .*late"):
        run.result(timeout=60)
    (tmp_path / "late").write_text("abc")
    retry = run.retry()
    assert retry.result(timeout=60)[1] == 3
    assert retry.list_tasks()[0].digest == run.list_tasks()[0].digest


def test_endless_loop_can_be_cancelled(client):
    run = client.submit(count_down.bind(-1))
    wait_until(lambda: run.get_info().task_count > 10)
    run.cancel()
    assert run.get_info().failure.failure.kind == "cancelled"


def test_invalid_argument_in_a_returned_graph_fails_its_task(client):
    run = client.submit(call.bind(lambda: square.bind(item for item in ())))
    with pytest.raises(caravel.RunFailedError, match=r"returned graph.*square.*generator"):
        run.result(timeout=60)


def test_tasks_that_wait_for_their_own_submissions_release_their_slots(tmp_path):
    @caravel.task
    def wait_for_submission(cluster_file, release_path):
        wait_for_file(release_path)
        with caravel.connect(cluster_file) as client:
            return client.submit(square.bind(3)).result()

    with (
        caravel.LocalCluster(workers=1, slots=2, replicas=1) as cluster,
        cluster.connect() as client,
    ):
        user_file = tmp_path / "ada.toml"
        command = [sys.executable, "-m", "caravel", "user", "issue", "ada", "--output", user_file]
        subprocess.run([*command, "--cluster", cluster.cluster_file], check=True)
        run = client.submit(
            [wait_for_submission.bind(user_file, tmp_path / "release") for _ in range(2)]
        )
        # A run that is submitted while a slot is still free would complete.
        wait_until(lambda: len(run.list_running_tasks()) == 2)
        (tmp_path / "release").touch()
        assert run.result(timeout=60) == [9, 9]


def wait_for_nested_run(cluster_file, options, depth):
    if not depth:
        return 0
    node = caravel.task(wait_for_nested_run, **options).bind(cluster_file, options, depth - 1)
    with caravel.connect(cluster_file) as client:
        ((_, value),) = client.submit([node]).iter_completed()
    return value + 1


@pytest.mark.parametrize(("options", "depth"), [({"cpus": 4}, 2), ({"memory": 3 * 2**28}, 1)])
def test_waiting_tasks_release_the_cpus_and_memory_that_block_their_runs(tmp_path, options, depth):
    with (
        caravel.LocalCluster(workers=1, slots=9, replicas=1, memory_limit=2**30) as cluster,
        cluster.connect() as client,
    ):
        user_file = tmp_path / "ada.toml"
        command = [sys.executable, "-m", "caravel", "user", "issue", "ada", "--output", user_file]
        subprocess.run([*command, "--cluster", cluster.cluster_file], check=True)
        node = caravel.task(wait_for_nested_run, **options).bind(user_file, options, depth)
        assert client.submit(node).result(timeout=100) == depth


def test_returned_graph_reuses_an_executor_whose_options_were_reset():
    def change_options(_):
        np.seterr(all="ignore")

    with (
        caravel.LocalCluster(workers=1, slots=1, replicas=1) as cluster,
        cluster.connect() as client,
    ):
        node = call.bind(
            lambda _: (os.getpid(), call.bind(os.getpid)), call.bind(change_options, 0)
        )
        parent_pid, child_pid = client.submit(node).result(timeout=60)
    assert parent_pid == child_pid
