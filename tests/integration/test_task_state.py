"""A task's changes to captured data and to modules reach no other task."""

import decimal
import functools
import importlib
import logging
import random
import sys
import textwrap
import uuid
import warnings

import numpy as np
import pytest

import caravel
from caravel.graph.compiler import compile_outputs


@pytest.fixture(scope="module")
def cluster():
    """All tasks share one executor."""
    with caravel.LocalCluster(workers=1, slots=1, replicas=1) as local_cluster:
        yield local_cluster


@pytest.fixture
def import_source(tmp_path, monkeypatch):
    name = f"module_{uuid.uuid4().hex}"

    def import_module(source):
        (tmp_path / f"{name}.py").write_text(textwrap.dedent(source))
        monkeypatch.syspath_prepend(tmp_path)
        return importlib.import_module(name)

    yield import_module
    sys.modules.pop(name, None)


def clear_array(array):
    total = int(array.sum())
    array[:] = 0
    return total


def build_stateful_functions():
    """Return functions whose first call returns 1."""
    count = 0
    items = {"items": [1]}

    def increment_nonlocal():
        nonlocal count
        count += 1
        return count

    def append_to_default(values=[]):  # noqa: B006
        values.append(0)
        return len(values)

    def increment_attribute():
        increment_attribute.count = getattr(increment_attribute, "count", 0) + 1
        return increment_attribute.count

    class Counter:
        count = 0

        def __call__(self):
            self.count += 1
            return self.count

    script = {"__name__": "__main__", "count": 0}
    exec("def increment():\n global count\n count += 1\n return count", script)
    large_array = np.zeros(1_000_000)
    large_array[-1] = 1
    return {
        "small_array": functools.partial(clear_array, np.ones(1)),
        "large_array": functools.partial(clear_array, large_array),
        "closure": lambda: items["items"].pop(),
        "nonlocal": increment_nonlocal,
        "default": append_to_default,
        "attribute": increment_attribute,
        "instance": Counter(),
        "global": script["increment"],
        "iterator": functools.partial(next, iter(range(1, 9))),
    }


@pytest.mark.parametrize("name", build_stateful_functions())
def test_captured_data_is_private_to_each_task(compute_outputs, name):
    function = caravel.task(build_stateful_functions()[name], retries=0)
    for _ in range(2):
        assert compute_outputs([function.bind() for _ in range(4)]) == [1] * 4


def test_retry_receives_the_original_captured_data(client, tmp_path):
    items, marker_path = [1, 2], tmp_path / "marker"

    def pop_and_fail_once():
        item = items.pop()
        if not marker_path.exists():
            marker_path.touch()
            raise OSError("first attempt")
        return item

    assert client.submit(caravel.task(pop_and_fail_once).bind()).result(60) == 2


@pytest.mark.parametrize("table_length", [1, 100_000])
def test_memoized_function_keeps_its_results_for_one_run(compute_outputs, table_length):
    load_token = functools.cache(lambda: uuid.uuid4().hex)
    settings = {"length": 16, "table": np.zeros(table_length)}
    read_token = caravel.task(lambda: load_token()[: settings["length"]])
    first, second = (set(compute_outputs([read_token.bind() for _ in range(3)])) for _ in range(2))
    assert len(first) == len(second) == 1
    assert first != second


@pytest.mark.parametrize(
    ("definition", "statement"),
    [
        ("count = 0", "global count; count += 1; return count"),
        ("ITEMS = []", "alias = ITEMS; alias.append(0); return len(alias)"),
        ("def add(items=[]): items.append(0); return len(items)", "return add()"),
        ("class State: count = 0", "State.count += 1; return State.count"),
        ("ARRAY = numpy.zeros(1)", "return numpy.add(ARRAY, 1, out=ARRAY)[0]"),
        ("COUNTER = iter(range(1, 9))", "return next(COUNTER)"),
        ("load = functools.cache(lambda: []); load()", "load().append(0); return len(load())"),
    ],
)
def test_module_state_lasts_for_one_task(client, import_source, definition, statement):
    source = f"import functools, numpy\n{definition}\ndef increment(): {statement}"
    increment = caravel.task(import_source(source).increment)
    for _ in range(3):
        assert sorted(client.submit([increment.bind(), increment.bind()]).result(60)) == [1, 1]


def test_state_from_outside_a_constant_module_lasts_for_one_run(client, import_source):
    module = import_source("count = 0\nITEMS = None\ndef pop_item(): return ITEMS.pop()")

    def increment():
        module.count += 1
        return module.count

    assert [client.submit(caravel.task(increment).bind()).result(60) for _ in range(2)] == [1, 1]
    module.ITEMS = [1, 2]
    node = caravel.task(module.pop_item).bind()
    assert [client.submit(node).result(60) for _ in range(2)] == [2, 2]


def test_script_class_state_lasts_for_one_run(client):
    class State:
        count = 0

    def increment():
        State.count += 1
        return State.count

    assert [client.submit(caravel.task(increment).bind()).result(60) for _ in range(3)] == [1] * 3


def test_runs_share_an_unchanged_module(client, import_source):
    module = import_source("""
        import dataclasses, enum, logging, pathlib, re, typing, uuid
        import caravel, numpy
        from numpy import mean, sqrt

        TOKEN = uuid.uuid4().hex
        logger = logging.getLogger(__name__)
        SETTINGS = {"pattern": re.compile("a"), "path": pathlib.Path("a"), "gain": numpy.ones(3)}

        class Band(enum.Enum):
            RED = 1

        class Point(typing.NamedTuple):
            x: int

        @dataclasses.dataclass
        class Tile:
            band: typing.Optional[Band]
            points: list[Point] = dataclasses.field(default_factory=list)

        @caravel.task
        def read_token():
            logger.info(str(SETTINGS["path"]))
            return TOKEN, Tile(Band(1), [Point(1)])
    """)
    assert len({client.submit(module.read_token.bind()).result(60)[0] for _ in range(3)}) == 1


def assert_draw_is_refused(compute_outputs, nodes):
    with pytest.raises(caravel.CaravelError, match="would draw the same numbers") as raised:
        compute_outputs(nodes)
    assert isinstance(raised.value.__cause__ or raised.value, caravel.SharedGeneratorError)


GENERATOR_TYPES = [random.Random, np.random.RandomState, np.random.default_rng]


@pytest.mark.parametrize("create_generator", GENERATOR_TYPES)
@pytest.mark.parametrize("holder", ["argument", "dict", "method", "closure", "callback", "class"])
def test_draw_from_a_shared_generator_is_refused(compute_outputs, create_generator, holder):
    generator = create_generator(7)

    class Sampler:
        def draw_number(self):
            return generator.random()

    function, *arguments = {
        "argument": (lambda value: value.random(), generator),
        "dict": (lambda value: value["generator"].random(), {"generator": generator}),
        "method": (generator.random,),
        "closure": (lambda: generator.random(),),
        "callback": (lambda callback: callback(), lambda: generator.random()),
        "class": (lambda: Sampler().draw_number(),),
    }[holder]
    nodes = [caravel.task(function).bind(*arguments) for _ in range(2)]
    assert_draw_is_refused(compute_outputs, nodes)


@pytest.mark.parametrize("create_generator", GENERATOR_TYPES)
def test_own_generator_beside_an_unused_shared_one(compute_outputs, create_generator):
    model = {"generator": create_generator(0)}
    draw_number = caravel.task(lambda _, generator: generator.random())
    seeds = [0, 0, 1]
    nodes = [draw_number.bind(model, create_generator(seed)) for seed in seeds]
    assert compute_outputs(nodes) == [create_generator(seed).random() for seed in seeds]


def test_keyed_graph_refuses_a_shared_generator(client):
    call = (random.Random.random, random.Random(7))
    with pytest.raises(caravel.RunFailedError, match="would draw the same numbers"):
        client.submit_graph({"a": call, "b": call}, ["a", "b"]).result(60)


@pytest.mark.parametrize("seed", ["7", "", "os.getpid()"])
def test_module_generator_is_refused_with_any_seed(compute_outputs, import_source, seed):
    module = import_source(f"""
        import os, numpy
        generator = numpy.random.default_rng({seed})
        def draw_number(): return generator.random()
    """)
    nodes = [caravel.task(module.draw_number).bind() for _ in range(2)]
    assert_draw_is_refused(compute_outputs, nodes)


def draw_global_numbers():
    return [random.random(), random.gauss(0, 1), np.random.rand(), np.random.randn()]


@pytest.mark.parametrize(
    "set_seed",
    [
        lambda: random.seed(0) or random.gauss(0, 1),
        lambda: np.random.seed(0) or np.random.randn(),
        lambda: np.random.set_state(np.random.RandomState(0).get_state()),
        functools.partial(random.seed, 0),
        functools.partial(np.random.seed, 0),
        lambda: np.random.set_bit_generator(np.random.PCG64(0)),
        lambda: np.random.rand.__self__.seed(0),
        lambda: setattr(np.random.get_bit_generator(), "state", np.random.MT19937(0).state),
    ],
)
def test_seed_of_a_global_generator_ends_with_its_task(client, set_seed):
    seeded_results, numbers = set(), []
    for _ in range(2):
        seeded_results.add(client.submit(caravel.task(set_seed).bind()).result(60))
        numbers += client.submit(caravel.task(draw_global_numbers).bind()).result(60)
    assert (len(seeded_results), len(set(numbers))) == (1, 8)


@pytest.mark.parametrize("is_lazy", [False, True])
def test_seed_of_a_module_applies_to_its_import_only(client, import_source, is_lazy):
    module = import_source("""
        import numpy
        numpy.random.seed(0)
        CONSTANT = numpy.random.rand()
        def draw_numbers(): return CONSTANT, numpy.random.rand()
    """)
    name = module.__name__
    function = (lambda: __import__(name).draw_numbers()) if is_lazy else module.draw_numbers
    node = caravel.task(function).bind()
    # Each version imports the module again, as another executor would.
    runs = [client.submit(node, environment_variables={"VERSION": version}) for version in "12"]
    constants, numbers = zip(*(run.result(60) for run in runs), strict=True)
    assert set(constants) == {module.CONSTANT}
    assert len(set(numbers)) == 2


def read_interpreter_settings():
    return (
        decimal.getcontext().prec,
        np.geterr()["divide"],
        warnings.filters[0][0],
        logging.root.level,
    )


def change_interpreter_settings():
    decimal.getcontext().prec = 3
    np.seterr(divide="raise")
    warnings.simplefilter("error")
    logging.basicConfig(level=logging.ERROR, force=True)


def test_interpreter_settings_are_those_of_the_client_in_each_task(client, import_source):
    def assert_settings_equal_those_of_the_client():
        bind = caravel.task(module.call_function).bind
        node = bind(read_interpreter_settings, bind(change_interpreter_settings))
        assert client.submit(node).result(60) == read_interpreter_settings()

    with decimal.localcontext(), np.errstate(), warnings.catch_warnings():
        module = import_source("""
            import decimal, numpy, warnings
            decimal.getcontext().prec = 50
            numpy.seterr(divide="ignore")
            warnings.simplefilter("once")
            def call_function(function, *inputs): return function()
        """)
        assert read_interpreter_settings()[:3] == (50, "ignore", "once")
        assert_settings_equal_those_of_the_client()
    assert_settings_equal_those_of_the_client()


@pytest.mark.parametrize("array_count", [1, 200])
def test_arrays_of_many_closures_are_stored_once_and_stay_private(compute_outputs, array_count):
    arrays = np.split(np.arange(200_000), array_count)

    def build_task(index):
        return caravel.task(lambda base, step: base + index * step + sum(map(clear_array, arrays)))

    base = caravel.task(abs).bind(-1)
    nodes = [build_task(index).bind(base, step=2) for index in range(20)]
    stored_data = b"".join(compile_outputs(nodes).stored_blobs.values())
    assert [stored_data.count(array.tobytes()) for array in arrays] == [1] * array_count
    assert compute_outputs(nodes) == [1 + 2 * index + sum(range(200_000)) for index in range(20)]


def test_closures_that_share_an_array_cannot_share_a_generator(compute_outputs):
    array, generator = np.arange(200_000), np.random.default_rng(0)
    functions = [lambda size=size: generator.choice(array, size) for size in range(1, 21)]
    with pytest.raises(caravel.CaravelError, match="drew from a"):
        compute_outputs([caravel.task(function).bind() for function in functions])
