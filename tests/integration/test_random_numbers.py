"""Draws are independent, and repeatable if the client has seeded its generators."""

import random
import subprocess
import sys

import dask
import numpy as np
import pytest
from scipy import stats

import caravel
from caravel.protocol.plan import build_task_seed
from caravel.serialization.random_seeds import task_seeder

GENERATOR_TYPES = [random.Random, np.random.RandomState, np.random.default_rng]


@pytest.fixture(autouse=True)
def restore_generators():
    states = random.getstate(), np.random.get_state()
    yield
    random.setstate(states[0])
    np.random.set_state(states[1])


def set_seeds(seed):
    random.seed(seed)
    np.random.seed(seed)


@caravel.task
def draw_numbers():
    return [random.random(), random.gauss(0, 1), np.random.rand(), np.random.randn()]


@caravel.task
def spawn_draws(seed=None):
    if seed is not None:
        set_seeds(seed)
    return [draw_numbers.bind() for _ in range(3)]


def test_seeded_run_equals_the_sequential_run(client):
    nodes = [[draw_numbers.bind() for _ in range(3)], *(spawn_draws.bind() for _ in range(5))]
    set_seeds(1)
    expected = [caravel.run_sequential(nodes) for _ in range(2)]
    set_seeds(1)
    assert [client.submit(nodes).result(60) for _ in range(2)] == expected
    assert len(np.unique(expected)) == np.size(expected)


@pytest.mark.parametrize("draw_number", [random.random, np.random.rand])
def test_streams_of_adjacent_tasks_are_uniform_and_uncorrelated(draw_number):
    rows = []
    for position in range(1000):
        with task_seeder.seed_temporarily(build_task_seed(bytes(24), position)):
            rows.append([draw_number() for _ in range(400)])
    assert len(np.unique(rows)) == np.size(rows)
    assert stats.kstest(np.ravel(rows), "uniform").pvalue > 0.001
    for samples in np.array(rows), np.transpose(rows):
        scores = np.corrcoef(samples)[np.triu_indices(len(samples), 1)] * samples.shape[1] ** 0.5
        assert abs(scores).max() < 6 and abs(scores.std() - 1) < 0.01


def test_seeded_dask_graph_is_repeatable(client):
    results = []
    for _ in range(2):
        set_seeds(1)
        draws = [dask.delayed(draw_numbers.function)() for _ in range(8)]
        collected = dask.delayed(dict)(first=draws[0], others={"draws": draws[1:]})
        results.append(collected.compute(scheduler=client.get))
    assert results[0] == results[1]


def test_each_generator_has_its_own_seed(compute_outputs):
    results = []
    for _ in range(2):
        np.random.seed(1)
        results.append(compute_outputs(draw_numbers.bind()))
    assert np.equal(*results).tolist() == [False, False, True, True]


def test_seed_of_a_task_applies_to_its_returned_graph(compute_outputs):
    first, second, third = compute_outputs([spawn_draws.bind(seed) for seed in (1, 1, 2)])
    assert first == second != third


def test_attempts_retry_and_replay_keep_the_seeds(client, tmp_path):
    path = tmp_path / "draws"

    def fail_twice():
        numbers = draw_numbers()
        with path.open("a") as file:
            print(numbers, file=file)
        assert len(path.read_text().splitlines()) > 2
        return numbers

    run = client.submit(caravel.task(fail_twice, retries=1, retry_delay=0).bind())
    assert run.wait(60) == "failed"
    numbers = run.retry().result(60)
    assert path.read_text().splitlines() == [str(numbers)] * 3
    state = random.getstate()
    assert run.replay_task(0) == numbers
    assert random.getstate() == state


def test_seeds_do_not_prevent_reuse(client):
    run = client.submit(draw_numbers.bind())
    assert run.result(60) == client.submit(draw_numbers.bind(), reuse=run).result(60)


def test_generator_that_a_task_imports_is_seeded():
    program = """if True:
        import sys
        from caravel.serialization.random_seeds import task_seeder
        task_seeder.start_executor()
        assert "numpy.random" not in sys.modules
        results = []
        for _ in range(2):
            task_seeder.seed_generators(bytes(range(28)))
            seeds = task_seeder.draw_seeds()
            import numpy.random
            results.append((seeds, numpy.random.rand()))
        assert results[0] == results[1], results
    """
    subprocess.run([sys.executable, "-c", program], check=True)


@caravel.task
def draw_from_model(model):
    return model["generator"].random()


@pytest.mark.parametrize("create_generator", GENERATOR_TYPES)
@pytest.mark.parametrize(
    "route",
    ["direct", "item", "passed_on", "returned_graph", "closure", "graph_result", "argument"],
)
def test_draw_from_a_generator_in_a_shared_output_is_refused(
    compute_outputs, create_generator, route
):
    model = caravel.task(lambda: {"generator": create_generator(1)}).bind()
    wrapper = caravel.task(lambda model: {"model": model}).bind(model)
    graph_result = caravel.task(lambda x: caravel.task(dict).bind(x)).bind(model)
    copy_model, local_model = caravel.task(dict), {"generator": create_generator(1)}
    bind_draw = {
        "direct": lambda: draw_from_model.bind(model),
        "item": lambda: draw_from_model.bind(wrapper["model"]),
        "passed_on": lambda: draw_from_model.bind(copy_model.bind(model)),
        "returned_graph": lambda: caravel.task(lambda x: draw_from_model.bind(x)).bind(model),
        "closure": lambda: caravel.task(
            lambda x: caravel.task(lambda: draw_from_model(x)).bind()
        ).bind(model),
        "graph_result": lambda: draw_from_model.bind(graph_result),
        "argument": lambda: draw_from_model.bind(copy_model.bind(local_model)),
    }[route]
    with pytest.raises(caravel.CaravelError, match="would draw the same numbers"):
        compute_outputs([bind_draw(), bind_draw()])


def test_draw_from_a_generator_of_an_earlier_run_is_refused(client):
    model = caravel.task(lambda: {"generator": random.Random(1)}).bind()
    (run := client.submit(model)).wait(60)
    for source, reused_run in (run.get_output(), None), (model, run):
        with pytest.raises(caravel.RunFailedError, match="would draw the same numbers"):
            client.submit(draw_from_model.map([source] * 2), reuse=reused_run).result(60)


def test_generator_of_one_reader_keeps_its_stream(compute_outputs):
    generators = caravel.task(lambda: np.random.default_rng(1).spawn(3)).bind()
    draw_number = caravel.task(lambda generator: generator.random())
    nodes = [draw_number.bind(generators[index]) for index in range(3)]
    assert compute_outputs(nodes) == [item.random() for item in np.random.default_rng(1).spawn(3)]


def test_shared_seed_sequence_cannot_spawn(compute_outputs):
    sequence = np.random.SeedSequence(1)
    read_entropy = caravel.task(lambda item: item.entropy)
    assert compute_outputs([read_entropy.bind(sequence) for _ in range(2)]) == [1, 1]
    spawn_child = caravel.task(lambda item: item.spawn(1))
    with pytest.raises(caravel.CaravelError, match="would draw the same numbers"):
        compute_outputs([spawn_child.bind(sequence) for _ in range(2)])
