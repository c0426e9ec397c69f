"""An executor loads a slow argument or input once for many tasks, unless one of them changes it."""

import os
import random
import time

import numpy as np
import pytest

import caravel

TASK_COUNT = 12


@pytest.fixture(scope="module")
def cluster():
    """All tasks share one executor."""
    with caravel.LocalCluster(workers=1, slots=1, replicas=1) as local_cluster:
        yield local_cluster


class Model:
    def __init__(self):
        self.weights, self.names, self.generator = np.zeros(100_000), ["a"], random.Random(1)

    def __setstate__(self, state):
        stop_time = time.thread_time() + 0.02
        while time.thread_time() < stop_time:
            pass
        vars(self).update(state, load_time_ns=time.time_ns())


@pytest.fixture(params=["literal", "output"])
def create_argument(request):
    """Return a function that creates an instance of a class, or else the node of one."""
    if request.param == "literal":
        return lambda cls, *args: cls(*args)
    return lambda cls, *args: caravel.task(lambda: cls(*args)).bind()


def test_unchanged_argument_is_reused_within_its_run(client, create_argument):
    read_load_time = caravel.task(lambda _, model: model.load_time_ns)
    nodes = read_load_time.map(range(TASK_COUNT), model=create_argument(Model))
    first_times, second_times = (set(client.submit(nodes).result(60)) for _ in range(2))
    assert len(first_times) == 3 and first_times.isdisjoint(second_times)


@pytest.mark.parametrize("statement", ["model.weights[50_000] += 1", "model.names.append('b')"])
def test_change_to_a_cached_argument_reaches_no_other_task(client, create_argument, statement):
    def read_and_change(index, model):
        state = model.weights.sum(), model.names.copy()
        if index >= TASK_COUNT // 2:
            exec(statement)
        return state

    nodes = caravel.task(read_and_change).map(range(TASK_COUNT), model=create_argument(Model))
    assert client.submit(nodes).result(60) == [(0, ["a"])] * TASK_COUNT


def test_equal_arguments_stay_two_objects(client, create_argument):
    share_memory = caravel.task(lambda _, x, y: x is y or np.shares_memory(x.weights, y.weights))
    nodes = share_memory.map(range(TASK_COUNT), x=create_argument(Model), y=create_argument(Model))
    assert not any(client.submit(nodes).result(60))


def test_draw_from_a_cached_argument_is_refused(client, create_argument):
    draw_in_last = caravel.task(lambda index, model: index == 0 and model.generator.random())
    node, model = 1, create_argument(Model)
    for _ in range(TASK_COUNT):
        node = caravel.task(lambda value, _: value).bind(node, model)
    nodes = draw_in_last.map([*[1] * TASK_COUNT, caravel.task(lambda x: 0).bind(node)], model=model)
    with pytest.raises(caravel.RunFailedError, match="would draw the same numbers"):
        client.submit(nodes).result(60)


@pytest.mark.parametrize("record_count", [1500, 20_000])  # In the request, and in the arena.
def test_change_to_a_record_of_a_shared_input_reaches_no_other_task(client, record_count):
    def build_table():
        model = Model()
        model.weights, model.records = None, {x: {"box": [x]} for x in range(record_count)}
        return model

    def read_and_change(position, table):
        box = table.records[7]["box"]
        is_unchanged = box == [7]
        box[0] += position == TASK_COUNT // 2
        return position + 1 if is_unchanged else -TASK_COUNT

    node, table, step = 0, caravel.task(build_table).bind(), caravel.task(read_and_change)
    for _ in range(TASK_COUNT):
        node = step.bind(node, table)
    assert client.submit(node).result(60) == TASK_COUNT


class FileReader(Model):
    def __init__(self, path):
        self.path, self.padding = path, os.urandom(5000)

    def __getstate__(self):
        return {"path": self.path, "padding": self.padding}

    def __setstate__(self, state):
        super().__setstate__(state)
        self.file = open(self.path, "rb")  # noqa: SIM115


def test_position_of_a_reopened_file_reaches_no_other_task(client, create_argument, tmp_path):
    (path := tmp_path / "letters").write_bytes(b"abcdefghijklmnopqrstuvwxyz")
    read_byte = caravel.task(lambda _, reader: reader.file.read(1))
    nodes = read_byte.map(range(TASK_COUNT), reader=create_argument(FileReader, str(path)))
    assert client.submit(nodes).result(60) == [b"a"] * TASK_COUNT


class Category:
    pass


def test_cached_input_shares_a_constant_with_the_other_inputs(client):
    water = Category()

    def build_model():
        model = Model()
        model.category = water
        return model

    has_category = caravel.task(lambda model, category: model.category is category)
    model, get_water = caravel.task(build_model).bind(), caravel.task(lambda _: water)
    nodes = [has_category.bind(model, get_water.bind(index)) for index in range(TASK_COUNT)]
    assert client.submit(nodes).result(60) == [True] * TASK_COUNT


def test_write_to_one_array_of_a_global_model_reaches_no_other_array_or_task(client):
    # Equal arrays are one literal, and the small ones share another.
    arrays = [np.full(length, x // 2, float) for length in (40_000, 9000) for x in range(20)]

    def read_and_change(position):
        is_unchanged = [set(item) for item in arrays] == [{x // 2} for x in range(20)] * 2
        if position % 3 == 2:
            arrays[position * 3][-1] = -1
        return position + 1 if is_unchanged and sum(x[-1] < 0 for x in arrays) <= 1 else -100

    node, step = 0, caravel.task(read_and_change)
    for _ in range(TASK_COUNT):
        node = step.bind(node)
    assert client.submit(node).result(60) == TASK_COUNT


def test_descriptor_count_is_independent_of_the_arrays_of_a_global_model(client):
    arrays = [np.full(40_000, float(index)) for index in range(100)]
    count_descriptors = caravel.task(lambda: arrays and len(os.listdir("/proc/self/fd")))
    assert client.submit(count_descriptors.bind()).result(60) < len(arrays)


def test_time_of_a_slow_load_is_reported_as_loading(client, create_argument):
    run = client.submit(caravel.task(lambda _: None).bind(create_argument(Model)))
    run.wait(60)
    assert run.list_tasks()[-1].load_s >= 0.02
    assert run.explain_time().phase_durations_s["load"] >= 0.02
