"""An executor loads a slow argument once for many tasks, unless one of them changes it."""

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


def test_unchanged_argument_is_reused_within_its_run(client):
    read_load_time = caravel.task(lambda _, model: model.load_time_ns)
    nodes = read_load_time.map(range(TASK_COUNT), model=Model())
    first_times, second_times = (set(client.submit(nodes).result(60)) for _ in range(2))
    assert len(first_times) == 3 and first_times.isdisjoint(second_times)


@pytest.mark.parametrize("statement", ["model.weights[50_000] += 1", "model.names.append('b')"])
def test_change_to_a_cached_argument_reaches_no_other_task(client, statement):
    def read_and_change(index, model):
        state = model.weights.sum(), model.names.copy()
        if index >= TASK_COUNT // 2:
            exec(statement)
        return state

    nodes = caravel.task(read_and_change).map(range(TASK_COUNT), model=Model())
    assert client.submit(nodes).result(60) == [(0, ["a"])] * TASK_COUNT


def test_equal_arguments_stay_two_objects(client):
    share_memory = caravel.task(lambda _, x, y: x is y or np.shares_memory(x.weights, y.weights))
    nodes = share_memory.map(range(TASK_COUNT), x=Model(), y=Model())
    assert not any(client.submit(nodes).result(60))


def test_draw_from_a_cached_argument_is_refused(client):
    draw_in_last = caravel.task(lambda index, model: index == 0 and model.generator.random())
    node, model = 1, Model()
    for _ in range(TASK_COUNT):
        node = caravel.task(lambda value, _: value).bind(node, model)
    nodes = draw_in_last.map([*[1] * TASK_COUNT, caravel.task(lambda x: 0).bind(node)], model=model)
    with pytest.raises(caravel.RunFailedError, match="would draw the same numbers"):
        client.submit(nodes).result(60)
