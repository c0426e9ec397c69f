"""Code, literals and environment variables are sent with a run, apart from other runs."""

import concurrent.futures
import datetime
import linecache
import operator
import os
import subprocess
import sys
import textwrap
import threading

import numpy as np
import pytest

import caravel

SCRIPT_HEADER = """
import dataclasses, enum, importlib, pathlib, shutil, sys
import caravel
client = caravel.connect(sys.argv[1])
"""


def run_script(cluster, directory, source, modules=None):
    """Run `source` as a user's script beside `modules`, and return its standard output."""
    files = {"script.py": SCRIPT_HEADER + textwrap.dedent(source), **(modules or {})}
    for name, text in files.items():
        (directory / name).parent.mkdir(parents=True, exist_ok=True)
        (directory / name).write_text(text)
    command = [sys.executable, "-B", directory / "script.py", cluster.cluster_file]
    process = subprocess.run(command, capture_output=True, text=True, timeout=200)
    assert process.returncode == 0, process.stderr
    return process.stdout.strip()


def test_concurrent_scripts_get_their_own_module(cluster, tmp_path):
    source = """
        import utils
        runs = [client.submit([utils.get_name.bind() for _ in range(16)]) for _ in range(10)]
        print({name for run in runs for name in run.result(timeout=120)})
    """

    def run_as_user(name):
        modules = {
            "utils.py": "import caravel\n@caravel.task\ndef get_name():\n"
            "    import settings\n    return settings.NAME",
            "settings.py": f"NAME = {name!r}",
        }
        return run_script(cluster, tmp_path / name, source, modules)

    with concurrent.futures.ThreadPoolExecutor() as pool:
        assert list(pool.map(run_as_user, ["ana", "ben"])) == ["{'ana'}", "{'ben'}"]


def test_dynamic_import_does_not_ship_the_script(cluster, tmp_path):
    source = """
        import multiprocessing, fractions
        assert __name__ == "__main__"
        SCALE = fractions.Fraction(1, 2)
        node = caravel.task(lambda: importlib.import_module("math").ceil(SCALE)).bind()
        print(client.submit(node).result(timeout=120))
    """
    assert run_script(cluster, tmp_path, source) == "1"


def test_module_that_submits_its_own_tasks_at_import_submits_once(cluster, tmp_path):
    module_source = f"""
        import caravel
        @caravel.task
        def get_number():
            return 1
        client = caravel.connect({str(tmp_path / "copy.toml")!r})
        RUN_ID = client.submit(get_number.bind(), name="submitted-at-import").id
    """
    source = """
        shutil.copy(sys.argv[1], pathlib.Path(__file__).with_name("copy.toml"))
        import job
        run = client.get_run(job.RUN_ID)
        print(run.result(timeout=120), len(client.list_runs(name_prefix="submitted-at-import")))
    """
    output = run_script(cluster, tmp_path, source, {"job.py": textwrap.dedent(module_source)})
    assert output == "1 1"


def test_lazy_imports_work_without_the_client_files(cluster, tmp_path):
    source = """
        @caravel.task
        def import_modules(_):
            from package.nested import first
            import namespace.module
            return first.VALUE, namespace.module.VALUE, importlib.import_module("plugin").VALUE

        removal = caravel.task(shutil.rmtree).bind(sys.path[0], ignore_errors=True)
        print(client.submit(import_modules.bind(removal)).result(timeout=120))
    """
    modules = {
        "package/__init__.py": "",
        "package/second.py": "VALUE = 1",
        "package/nested/__init__.py": "",
        "package/nested/first.py": "from ..second import VALUE",
        "namespace/module.py": "VALUE = 2",
        "plugin.py": "VALUE = 3",
    }
    assert run_script(cluster, tmp_path / "project", source, modules) == "(1, 2, 3)"


def test_each_submit_sees_the_latest_reload(cluster, tmp_path):
    source = """
        import utils
        runs = []
        for version in range(10, 99):
            pathlib.Path(utils.__file__).write_text(f"def get_version(): return {version}")
            importlib.reload(utils)
            runs.append(client.submit(caravel.task(utils.get_version).bind()))
        print([run.result(timeout=120) for run in runs])
    """
    modules = {"utils.py": "def get_version(): return 0"}
    assert run_script(cluster, tmp_path, source, modules) == str(list(range(10, 99)))


def test_later_run_cannot_import_a_shipped_module(cluster, client, tmp_path):
    source = """
        import private_module
        client.submit([caravel.task(private_module.run).bind() for _ in range(64)]).result()
    """
    run_script(cluster, tmp_path, source, {"private_module.py": "def run(): pass"})
    is_loaded = caravel.task(lambda: "private_module" in sys.modules)
    assert not any(client.submit([is_loaded.bind() for _ in range(64)]).result(timeout=120))


def test_script_classes_round_trip_and_load_in_another_process(cluster, client, tmp_path):
    source = """
        class Band(enum.Enum):
            RED = 1

        class TileError(Exception):
            pass

        @dataclasses.dataclass
        class Tile:
            value: int
            band: Band = Band.RED

            def scale(self):
                return Tile(self.value * FACTOR)

        @caravel.task(retries=0)
        def scale_tile(tile):
            if not isinstance(tile, Tile):
                raise TileError()
            return tile.scale()

        try:
            client.submit(scale_tile.bind(None)).result(timeout=120)
        except caravel.RunFailedError as error:
            cause = error.__cause__
        assert type(cause) is TileError
        runs = {}
        for FACTOR in (2, 3, 2, 3):
            nodes = [scale_tile.bind(scale_tile.bind(Tile(1))) for _ in range(20)]
            runs[client.submit(nodes)] = FACTOR
        for run, factor in runs.items():
            assert run.result(timeout=120) == [Tile(factor**2)] * 20
            assert len({task.digest for task in run.list_tasks()}) == 2
        print(run.id)
    """
    first, second, *_ = client.get_run(run_script(cluster, tmp_path, source)).result(timeout=120)
    assert first == second
    assert (first.scale().value, first.band.name) == (27, "RED")


def test_environment_variables_stay_in_their_run(client):
    nodes = [caravel.task(os.getenv).bind("GDAL_TEST_SECRET") for _ in range(32)]
    values = ["secret-one", None, "secret-two"] * 3
    runs = [
        client.submit(nodes, environment_variables=value and {"GDAL_TEST_SECRET": value})
        for value in values
    ]
    assert [set(run.result(timeout=120)) for run in runs] == [{value} for value in values]
    assert "secret-" not in repr((client.list_runs(), runs[0].list_tasks()))


def test_equal_keys_in_different_runs_stay_apart(client):
    functions = [operator.add, operator.mul] * 4
    runs = [client.submit_graph({"x": 3, "y": (item, "x", "x")}, "y") for item in functions]
    assert [run.result(timeout=120) for run in runs] == [6, 9] * 4


def test_unpicklable_output_fails_its_run(client):
    run = client.submit(caravel.task(threading.Lock, name="create_lock").bind())
    with pytest.raises(caravel.RunFailedError, match=r"create_lock.*cannot pickle"):
        run.result(timeout=120)


@pytest.mark.filterwarnings("ignore:Dataset has no geotransform")
def test_open_dataset_is_refused_at_submit(client, tmp_path):
    rasterio = pytest.importorskip("rasterio")
    path = tmp_path / "tile.tif"
    rasterio.open(path, "w", width=1, height=1, count=1, dtype="uint8").close()
    with rasterio.open(path) as dataset, pytest.raises(caravel.SerializationError, match="read"):
        client.submit(caravel.task(repr, name="read").bind(dataset))


def test_many_tasks_read_one_large_literal(client):
    table = np.arange(2_500_000)
    get_item = caravel.task(operator.getitem)
    total = caravel.reduce(sum, [get_item.bind(table, index) for index in range(2000)])
    assert client.submit(total).result(timeout=200) == sum(range(2000))


@pytest.mark.parametrize("size", [1000, 100_000])
def test_equal_literals_of_one_task_do_not_share_memory(client, size):
    @caravel.task
    def clear_first(first, second):
        first[:] = 0
        return second.sum()

    assert client.submit(clear_first.bind(np.ones(size), np.ones(size))).result(timeout=120) == size


def test_package_that_workers_lack_is_named(cluster, tmp_path):
    source = """
        sys.path.append(sys.path[0] + "/site-packages")
        import client_only_package
        try:
            client.submit(caravel.task(client_only_package.run).bind()).result(timeout=120)
        except caravel.RunFailedError as error:
            print(error)
    """
    modules = {"site-packages/client_only_package.py": "def run(): pass"}
    assert "No module named 'client_only_package'" in run_script(cluster, tmp_path, source, modules)


def test_standard_decorators_work_in_a_script(cluster, tmp_path):
    source = """
        import functools

        @functools.lru_cache(maxsize=8)
        def compute_factorial(number):
            return number * compute_factorial(number - 1) if number else 1

        @functools.singledispatch
        def describe_value(value):
            return "other"

        @describe_value.register
        def describe_list(value: list):
            return list(map(describe_value, value))

        @caravel.task
        @functools.cache
        def describe_factorial(number):
            return compute_factorial(number), describe_value([number])

        class Tile:
            @functools.cached_property
            def size(self):
                return 3

            @caravel.task
            def scale_value(self, value):
                return value * self.size

        outputs = [describe_factorial.bind(4), Tile().scale_value.bind(2)]
        assert client.submit(outputs).result(timeout=120) == caravel.run_sequential(outputs)
        print(caravel.run_sequential(outputs), Tile().scale_value(5))
    """
    assert run_script(cluster, tmp_path, source) == "[(24, ['other']), 6] 15"


def test_process_pool_in_a_task_accepts_script_definitions(cluster, tmp_path):
    source = """
        import multiprocessing

        @dataclasses.dataclass
        class Tile:
            size: int

        def double_tile(tile):
            return Tile(2 * tile.size)

        @caravel.task(retries=0)
        def double_tiles(tiles):
            with multiprocessing.get_context("fork").Pool(2) as pool:
                return pool.map(double_tile, tiles)

        print(client.submit(double_tiles.bind([Tile(1)])).result(timeout=120) == [Tile(2)])
    """
    assert run_script(cluster, tmp_path, source) == "True"


def test_traceback_names_the_script_and_an_exception_class_that_the_reader_lacks(
    cluster, client, tmp_path
):
    source = """
        from tile_errors import TileError

        @caravel.task(retries=0)
        def read_tile():
            raise TileError("tile 7 is truncated")

        print(client.submit(read_tile.bind()).id)
    """
    modules = {"tile_errors.py": "class TileError(Exception): ..."}
    run_id = run_script(cluster, tmp_path, source, modules)
    with pytest.raises(caravel.RunFailedError, match="TileError: tile 7 is") as error_info:
        client.get_run(run_id).result(timeout=120)
    assert type(error_info.value.__cause__).__name__ == "TileError"
    assert "tile_errors" not in sys.modules
    assert f'File "{tmp_path / "script.py"}"' in str(error_info.value)
    assert 'raise TileError("tile 7 is truncated")' in str(error_info.value)


def test_unguarded_script_starts_a_cluster_after_using_pyproj(cluster, tmp_path):
    source = """
        import pyproj

        def project_point():
            return pyproj.Transformer.from_crs(4326, 3857).transform(10, 20)

        expected = project_point()
        print("started")
        with caravel.LocalCluster(workers=1, slots=2, replicas=1) as local_cluster:
            nodes = [caravel.task(project_point).bind() for _ in range(8)]
            print(local_cluster.connect().submit(nodes).result(timeout=120) == [expected] * 8)
    """
    assert run_script(cluster, tmp_path, source) == "started\nTrue"


def test_import_time_does_not_count_toward_a_timeout(cluster, tmp_path):
    source = """
        import slow_module
        node = caravel.task(slow_module.get_value, timeout=2, retries=0).bind()
        print(client.submit(node, environment_variables={"DELAY_S": "3"}).result(timeout=120))
    """
    module_source = (
        "import os, time\ntime.sleep(int(os.environ.get('DELAY_S', 0)))\ndef get_value(): return 1"
    )
    assert run_script(cluster, tmp_path, source, {"slow_module.py": module_source}) == "1"


def test_tasks_see_assignments_to_a_local_module(cluster, tmp_path):
    source = """
        import settings, tasks
        for threshold in (1, 5, True):
            settings.THRESHOLD = threshold
            settings.OPTIONS["a"] = [threshold]
            settings.DATA_PATH = pathlib.Path(f"/data/{threshold}")
            settings.ADDED = {threshold}
            settings.set_level(threshold)
            node = tasks.read_settings.bind()
            result = client.submit(node).result(timeout=120)
            assert repr(result) == repr(caravel.run_sequential(node)), result
        print(result)
    """
    settings = """
        import os, pathlib
        THRESHOLD = 1
        DOUBLED = 2 * THRESHOLD
        OPTIONS = {}
        DATA_PATH = pathlib.Path(__file__).parent
        LEVEL = int(os.environ.get("LEVEL", 0))
        def set_level(level):
            global LEVEL
            LEVEL = level
        def get_values(options=OPTIONS):
            return THRESHOLD, DOUBLED, options, str(DATA_PATH), ADDED, LEVEL
    """
    tasks = """
        import caravel, settings
        from settings import THRESHOLD as INITIAL_THRESHOLD
        @caravel.task
        def read_settings():
            return INITIAL_THRESHOLD, *settings.get_values()
    """
    modules = {"settings.py": textwrap.dedent(settings), "tasks.py": textwrap.dedent(tasks)}
    expected = "(1, True, 2, {'a': [True]}, '/data/True', {True}, True)"
    assert run_script(cluster, tmp_path, source, modules) == expected


def test_tasks_see_assignments_made_outside_the_call_stack(cluster, tmp_path):
    source = """
        import overrides, settings
        node = caravel.task(lambda: (settings.THRESHOLD, settings.OPTIONS)).bind()
        print(client.submit(node).result(timeout=120))
    """
    modules = {
        "settings.py": "THRESHOLD = 2 * 3\nOPTIONS = {}\nOPTIONS['a'] = 0",
        "overrides.py": "import settings\nsettings.THRESHOLD = 5\nsettings.OPTIONS['a'] = 1",
    }
    assert run_script(cluster, tmp_path, source, modules) == "(5, {'a': 1})"


def test_module_values_are_those_of_the_client(cluster, tmp_path):
    source = """
        import state, tasks
        expected = tasks.read_state()
        run = client.submit(tasks.read_state.bind(), environment_variables={"RUN_MODE": "fast"})
        print(run.result(timeout=120) == expected, expected[1:])
    """
    state = """
        import os, threading
        from os import getpid
        PID = getpid()
        MODE = os.environ.get("RUN_MODE", "slow")
        SPEED = 1
        if MODE == "fast":
            SPEED = 2
        CALLS, CACHE, PLUGINS = [], {}, []
        is_initialized, lock = False, None
        def initialize_lock():
            global is_initialized, lock
            CALLS.append(1)
            CACHE[len(CALLS)] = 1
            if not is_initialized:
                is_initialized, lock = True, threading.Lock()
    """
    tasks = """
        import caravel, state
        state.PLUGINS.append("tasks")
        @caravel.task
        def read_state():
            state.initialize_lock()
            with state.lock:
                return state.PID, state.MODE, state.SPEED, state.PLUGINS
    """
    modules = {"state.py": textwrap.dedent(state), "tasks.py": textwrap.dedent(tasks)}
    assert run_script(cluster, tmp_path, source, modules) == "True ('slow', 1, ['tasks'])"


def test_time_zone_applies_to_its_run_only(client):
    get_hour = caravel.task(lambda: datetime.datetime.fromtimestamp(0).hour)
    nodes = [get_hour.bind() for _ in range(16)]
    expected = client.submit(nodes).result(timeout=120)
    run = client.submit(nodes, environment_variables={"TZ": "JST-9"})
    assert run.result(timeout=120) == [9] * 16
    assert client.submit(nodes).result(timeout=120) == expected


def test_traceback_has_the_source_of_a_notebook_cell(client, monkeypatch):
    source, path = "lambda: 1 / 0", "/absent/cell.py"
    monkeypatch.setitem(linecache.cache, path, (len(source), None, [source], path))
    with pytest.raises(caravel.RunFailedError, match=f"in <lambda>\n    {source}\n"):
        client.submit(
            caravel.task(
                eval(compile(source, path, "eval"), vars(sys.modules["__main__"])), retries=0
            ).bind()
        ).result()
