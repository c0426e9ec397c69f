"""Draws are independent, and repeatable if the client has seeded its generators."""

import collections
import datetime
import enum
import random
import subprocess
import sys

import dask
import dask.array as da
import numpy as np
import pytest
from scipy import stats

import caravel
from caravel.protocol.plan import build_task_seed
from caravel.serialization.randomness.random_seeds import task_seeder
from caravel.serialization.randomness.twister_seeds import has_chosen_seed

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
        from caravel.serialization.randomness.random_seeds import task_seeder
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


@caravel.task(retries=0)
def draw_from_generator(generator):
    return generator.random()


@pytest.mark.parametrize("keys", [(0, 1), (-1, 0), (np.int64(0), np.int64(0)), (np.int8(0), 1)])
@pytest.mark.parametrize("create_generator", GENERATOR_TYPES)
def test_generator_in_several_taken_items_is_refused(compute_outputs, create_generator, keys):
    generators = caravel.task(lambda: [create_generator(1)] * 2).bind()
    with pytest.raises(caravel.CaravelError, match="would draw the same numbers"):
        compute_outputs([draw_from_generator.bind(generators[key]) for key in keys])


@pytest.mark.parametrize(
    "convert",
    [
        collections.deque,
        collections.UserList,
        np.array,
        lambda x: collections.UserDict(enumerate(x)),
    ],
)
def test_generator_in_items_of_a_standard_container_is_refused(compute_outputs, convert):
    build_items = caravel.task(lambda: convert([random.Random(1), *[random.Random(2)] * 2]))
    items = build_items.bind()
    nodes = [draw_from_generator.bind(items[index]) for index in range(3)]
    assert compute_outputs(nodes[:2]) == [random.Random(seed).random() for seed in (1, 2)]
    with pytest.raises(caravel.CaravelError, match="would draw the same numbers"):
        compute_outputs(nodes)


class Season(enum.Enum):
    DRY, WET, COLD = range(3)


@pytest.mark.parametrize(
    "keys",
    [
        [(0, 0), (0, 1), (1, 0)],
        [("a", 0.5), ("a", np.float64(1.5)), (np.str_("b"), None)],
        [0.5, b"a", "\n"],
        [datetime.date(2020, 1, day) for day in (1, 2, 3)],
        list(Season),
    ],
)
def test_generator_in_items_with_other_keys_is_refused(compute_outputs, keys):
    build_items = caravel.task(
        lambda keys: dict(zip(keys, [random.Random(1), *[random.Random(2)] * 2], strict=True))
    )
    items = build_items.bind(keys)
    nodes = [draw_from_generator.bind(items[key]) for key in keys]
    assert compute_outputs(nodes[:2]) == [random.Random(seed).random() for seed in (1, 2)]
    with pytest.raises(caravel.CaravelError, match="would draw the same numbers"):
        compute_outputs(nodes)


@pytest.mark.parametrize(
    "keys",
    [np.s_[0, 1, 2], np.s_[(0, 0), (1, 0), (-1, 0)], [np.s_[i : i + 1, 0] for i in range(3)]],
)
def test_generator_in_several_parts_of_an_array_is_refused(compute_outputs, keys):
    grid = caravel.task(lambda: np.array([[random.Random(1)], *[[random.Random(2)]] * 2])).bind()
    draw_from_part = caravel.task(lambda part: np.ravel(part)[0].random(), retries=0)
    nodes = [draw_from_part.bind(grid[key]) for key in keys]
    assert compute_outputs(nodes[:2]) == [random.Random(seed).random() for seed in (1, 2)]
    with pytest.raises(caravel.CaravelError, match="would draw the same numbers"):
        compute_outputs(nodes)


@pytest.mark.xfail(strict=True, reason="N612: a key that a task computes is not compared")
def test_generator_in_items_with_computed_keys_is_refused():
    generators = caravel.task(lambda: [random.Random(1)] * 2).bind()
    keys = caravel.task(int).map(["0", "1"])
    with pytest.raises(caravel.CaravelError, match="would draw the same numbers"):
        caravel.run_sequential([draw_from_generator.bind(generators[key]) for key in keys])


def test_generator_in_several_slices_is_refused(compute_outputs):
    @caravel.task
    def build_members():
        members = [{"generator": item} for item in (random.Random(1), *[random.Random(2)] * 2)]
        for member in members:
            member["members"] = list(members)
        return members

    members = build_members.bind()
    draw_all = caravel.task(lambda items: list(map(draw_from_model, items)), retries=0)
    for keys in (slice(1), slice(1, None)), (slice(None, None, -1),):
        expected = build_members()
        nodes = [draw_all.bind(members[key]) for key in keys]
        assert compute_outputs(nodes) == [draw_all(expected[key]) for key in keys]
    for keys in (slice(2), slice(2, 3)), (slice(1), slice(1)):
        with pytest.raises(caravel.CaravelError, match="would draw the same numbers"):
            compute_outputs([draw_all.bind(members[key]) for key in keys])


def test_slice_that_is_only_read_shares_no_generator_of_an_item(compute_outputs):
    generators = caravel.task(lambda: list(map(random.Random, range(2)))).bind()
    nodes = [draw_from_generator.bind(generators[0]), caravel.task(len).bind(generators[:])]
    assert compute_outputs(nodes) == [random.Random(0).random(), 2]


def test_row_that_is_only_read_shares_no_generator_of_an_element(compute_outputs):
    grid = caravel.task(lambda: np.array([list(map(random.Random, range(2)))])).bind()
    nodes = [draw_from_generator.bind(grid[0, 0]), caravel.task(len).bind(grid[0])]
    assert compute_outputs(nodes) == [random.Random(0).random(), 2]


def test_generator_in_one_taken_item_keeps_its_stream(compute_outputs):
    @caravel.task
    def build_loaders():
        generator = random.Random(1)
        return {"train": {"generator": generator}, "test": {"generator": generator}, "count": 2}

    loaders = build_loaders.bind()
    nodes = [draw_from_model.bind(loaders["train"]), loaders["count"]]
    assert compute_outputs(nodes) == [random.Random(1).random(), 2]
    with pytest.raises(caravel.CaravelError, match="would draw the same numbers"):
        compute_outputs([nodes[0], draw_from_model.bind(loaders["test"])])


def test_members_that_refer_to_each_other_keep_their_streams(compute_outputs):
    @caravel.task
    def build_members():
        members = [{"generator": random.Random(seed)} for seed in range(3)]
        for member in members:
            member["members"] = list(members)
        return members

    members = build_members.bind()
    nodes = [draw_from_model.bind(members[index]) for index in np.arange(3)]
    assert compute_outputs(nodes) == [random.Random(seed).random() for seed in range(3)]


def test_other_item_keys_do_not_prevent_reuse(client):
    numbers = caravel.task(lambda: [1, 2, 3]).bind()
    add_draw = caravel.task(lambda number: number + random.random())
    run = client.submit([add_draw.bind(numbers[index]) for index in range(2)])
    expected = run.result(60)
    nodes = [add_draw.bind(numbers[index]) for index in range(3)]
    assert client.submit(nodes, reuse=run).result(60)[:2] == expected


@pytest.mark.parametrize("is_argument", [False, True])
@pytest.mark.parametrize("create_generator", GENERATOR_TYPES)
def test_generator_that_an_earlier_run_has_is_refused(client, create_generator, is_argument):
    generator = create_generator(1)
    draw_own_number = caravel.task(lambda: generator.random(), retries=0)

    def bind_draw():
        return draw_from_generator.bind(generator) if is_argument else draw_own_number.bind()

    node, expected = bind_draw(), create_generator(1).random()
    with pytest.raises(caravel.GraphError, match="the result of str"):
        client.submit([bind_draw(), caravel.task(len).bind(str(node))])
    run = client.submit(node)
    assert run.result(60) == client.submit(node).result(60) == expected
    assert client.submit(bind_draw(), reuse=run).result(60) == expected
    with pytest.raises(caravel.RunFailedError, match="would draw the same numbers"):
        client.submit(bind_draw()).result(60)
    generator.random()
    assert client.submit(bind_draw()).result(60) == generator.random()


@pytest.mark.parametrize("create_generator", GENERATOR_TYPES)
def test_later_run_may_hold_a_generator_and_draw_from_an_equal_one(client, create_generator):
    generator, expected = create_generator(1), create_generator(1).random()
    for source in generator, create_generator(1), create_generator(1):
        assert client.submit(draw_from_generator.bind(source)).result(60) == expected
    client.submit(caravel.task(repr).bind(generator)).result(60)


@pytest.mark.parametrize("create_generator", [random.Random, np.random.RandomState])
def test_generator_that_is_seeded_again_needs_another_state(client, create_generator):
    generator = create_generator()
    for seed in 1, 2:
        generator.seed(seed)
        assert client.submit(draw_from_generator.bind(generator)).result(60) == generator.random()
    generator.seed(1)
    with pytest.raises(caravel.RunFailedError, match="a new generator"):
        client.submit(draw_from_generator.bind(generator)).result(60)


@pytest.mark.parametrize("chain_length", range(7, 12))
def test_passed_input_does_not_change_the_seeds_of_a_returned_graph(client, chain_length):
    draw_after = caravel.task(lambda *inputs: random.random())

    @caravel.task
    def build_chain(scene):
        node = scene
        for _ in range(chain_length):
            node = draw_after.bind(node)
        return draw_after.bind(scene, draw_after.bind(), node, draw_after.bind(scene)), node

    node = build_chain.bind(caravel.task(np.zeros).bind(100_000))
    set_seeds(1)
    expected = caravel.run_sequential(node)
    set_seeds(1)
    assert client.submit(node).result(60) == expected


@pytest.mark.parametrize("draw_count", [0, 1, 10_000])
@pytest.mark.parametrize("seed", [None, 0, 2**70, "crops"])
def test_chosen_seed_is_recognized_in_a_later_state(seed, draw_count):
    generator = random.Random(seed)
    generator.randbytes(8 * draw_count)
    assert has_chosen_seed(generator.getstate()[1][:-1]) == (seed is not None)


def test_two_functions_in_two_runs_draw_distinct_numbers(client):
    generator = np.random.default_rng(1)
    draw_noise = caravel.task(lambda generator: generator.random(), retries=0)
    client.submit(draw_from_generator.bind(generator)).result(60)
    with pytest.raises(caravel.RunFailedError, match="would draw the same numbers"):
        client.submit(draw_noise.bind(generator)).result(60)


def add_noise(value, generator):
    return value + generator.random()


DASK_BUILDERS = {
    "delayed": lambda generator, _: dask.delayed(add_noise)(dask.delayed(1, pure=True), generator),
    "data": lambda generator, _: dask.delayed(add_noise)(1, dask.delayed(generator, name="rng")),
    "closure": lambda generator, _: dask.delayed(lambda: add_noise(1, generator))(),
    "array": lambda generator, size: da.ones(size).map_blocks(
        add_noise, generator, meta=np.ones(0)
    )[0],
}


@pytest.mark.parametrize("name", DASK_BUILDERS)
def test_dask_collection_repeats_its_draws_and_another_is_refused(client, name):
    generator, options = np.random.default_rng(1), {"scheduler": client.get, "retries": 0}
    value, other = (DASK_BUILDERS[name](generator, size) for size in (2, 3))
    expected = 1 + np.random.default_rng(1).random()
    assert value.compute(**options) == client.submit(value).result(60) == expected
    assert (value * 2).compute(**options) == expected * 2
    with pytest.raises(caravel.RunFailedError, match="would draw the same numbers"):
        other.compute(**options)


def test_random_dask_array_repeats_its_numbers(client):
    array = da.random.default_rng(1).choice(1000, 20, chunks=10)
    assert array.compute(scheduler=client.get).sum() == array.sum().compute(scheduler=client.get)


class GeneratorPool:
    def __init__(self, generators):
        self.generators = generators

    def __getitem__(self, index):
        return self.generators[index]


@pytest.mark.xfail(strict=True, reason="N93: only items of standard containers are compared")
def test_generator_in_items_of_own_class_is_refused():
    generators = caravel.task(lambda: GeneratorPool([random.Random(1)] * 2)).bind()
    with pytest.raises(caravel.CaravelError, match="would draw the same numbers"):
        caravel.run_sequential([draw_from_generator.bind(generators[index]) for index in (0, 1)])
