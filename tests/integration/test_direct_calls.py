"""A task computes what the direct call computes, on a cluster that shares no state with it."""

import ast
import random
import subprocess
import sys

import pytest

from tests.programs import read_programs, run_program, run_python, write_program
from tests.programs.generator import generate_program

PROGRAMS = read_programs("configuration.txt") | read_programs("installed_state.txt")
PROGRAMS |= read_programs("local_modules.txt") | read_programs("library_definitions.txt")
PROGRAMS |= read_programs("resources.txt") | read_programs("package_options.txt")
PROGRAMS |= read_programs("shared_objects.txt")


@pytest.fixture(scope="module")
def cluster_file(tmp_path_factory):
    """The cluster has its own working directory, and none of this process's variables."""
    directory = tmp_path_factory.mktemp("cluster")
    command = [sys.executable, "-m", "caravel"]
    options = {"cwd": directory, "env": {"HOME": str(directory)}, "timeout": 120}
    arguments = ["up", "--detach", "--workers=2", "--slots=1", "--replicas=1"]
    subprocess.check_output([*command, *arguments], **options)
    yield directory / ".caravel" / "cluster.toml"
    subprocess.check_output([*command, "down"], **options)


@pytest.mark.parametrize("name", PROGRAMS)
def test_configuration_program(cluster_file, tmp_path, name):
    run_program(cluster_file, tmp_path, PROGRAMS[name], APP_SCALE="5")


@pytest.mark.parametrize("seed", range(8))
def test_generated_program(cluster_file, tmp_path, seed):
    output = run_program(
        cluster_file, tmp_path, generate_program(random.Random(seed)), APP_SCALE="5"
    )
    assert int(output) > 5  # The number of distinct results.


PACKAGE_PROJECT = """
    --- src/floods/__init__.py
    import importlib.metadata
    __version__ = importlib.metadata.version("flood-maps")
    --- src/floods/data/bands.txt
    red
    --- src/floods/pipeline.py
    import importlib.metadata, importlib.resources, pathlib, pkgutil, shutil
    import caravel, floods
    def read_package():
        return [
            (importlib.resources.files("floods") / "data/bands.txt").read_text(),
            pkgutil.get_data("floods", "data/bands.txt").decode(),
            (pathlib.Path(__file__).parent / "data/bands.txt").read_text(),
            importlib.metadata.version("flood_maps"),
            floods.__version__,
        ]
    def build_graph(is_shared: bool):
        node = caravel.task(read_package).bind()
        if not is_shared:
            from caravel.graph import environments
            def collect_and_remove(sources, collect=environments.collect_package_data):
                environments.collect_distributions()
                return (collect(sources), shutil.rmtree("src"))[0]
            environments.collect_package_data = collect_and_remove
        return node
    --- site-packages/flood_maps-1.2.dist-info/METADATA
    Name: flood-maps
    Version: 1.2
    --- site-packages/flood_maps-1.2.dist-info/direct_url.json
    {"dir_info": {"editable": true}}
"""


@pytest.mark.parametrize("is_shared", [True, False])
def test_submitted_package_has_its_data_and_metadata(cluster_file, tmp_path, is_shared):
    write_program(tmp_path, PACKAGE_PROJECT)
    arguments = "-m", "caravel", "submit", "floods.pipeline:build_graph", str(is_shared)
    run_id = run_python(cluster_file, tmp_path, *arguments)
    output = run_program(cluster_file, tmp_path, f"print(client.get_run({run_id!r}).result(120))")
    assert ast.literal_eval(output) == ["red\n"] * 3 + ["1.2"] * 2


def test_package_in_a_target_directory_counts_as_installed(cluster_file, tmp_path):
    program = """
        sys.path.append("vendor")
        import installed_package, own_module
        compare_call(own_module.get_value)
        assert_refused("No module named 'installed_package'", installed_package.get_value)
        --- vendor/own_module.py
        def get_value(): return 1
        --- vendor/installed_package/__init__.py
        def get_value(): return 1
        --- vendor/installed_package-1.0.dist-info/RECORD
        installed_package/__init__.py,,
    """
    run_program(cluster_file, tmp_path, program)


def test_result_has_the_classes_of_another_process(cluster_file, tmp_path):
    program = """
        import models
        @dataclasses.dataclass
        class Window:
            size: int
        if run_id := os.environ.get("RUN_ID"):
            assert client.get_run(run_id).result(120) == (models.Tile(1), Window(2))
        else:
            print(client.submit(caravel.task(lambda: (models.Tile(1), Window(2))).bind()).id)
        --- models.py
        import dataclasses
        @dataclasses.dataclass
        class Tile:
            size: int
    """
    run_id = run_program(cluster_file, tmp_path, program)
    run_python(cluster_file, tmp_path, "main.py", RUN_ID=run_id)


def test_equal_programs_give_equal_blobs_and_a_sweep_has_one_environment(cluster_file, tmp_path):
    program = """
        import numpy, tasks
        from caravel.graph.compiler import compile_outputs
        class Mode(enum.Enum):
            FAST = 1
        @dataclasses.dataclass
        class Window:
            mode: Mode
        UNSET, NAMES, GENERATOR = object(), {"red", "green", "nir"}, numpy.random.default_rng(0)
        def compute(window, generator, default=UNSET):
            return tasks.compute(window), NAMES, GENERATOR, window in {"a", "b", "c"}
        def compile_sweep():
            nodes = []
            for tasks.OFFSET in range(3):
                generator = numpy.random.default_rng(tasks.OFFSET)
                nodes.append(caravel.task(compute).bind(Window(Mode.FAST), generator, UNSET))
            return compile_outputs([nodes, caravel.task(numpy.ones).bind(1)]).plan
        plan = compile_sweep()
        assert plan == compile_sweep()
        assert len({template.environment_blob_id for template in plan.templates}) == 1
        print(plan.templates, plan.arguments)
    """
    write_program(tmp_path, PROGRAMS["decorators_and_classes"])
    outputs = {run_program(cluster_file, tmp_path, program) for _ in range(3)}
    assert len(outputs) == 1


def test_notebook_cells(cluster_file, tmp_path):
    program = """
        from IPython.core.interactiveshell import InteractiveShell
        shell = InteractiveShell.instance()
        for cell in pathlib.Path("cells.txt").read_text().split("\\n\\n"):
            shell.run_cell(cell, store_history=True).raise_error()
        --- cells.txt
        import dataclasses, settings
        from comparison import compare_call
        @dataclasses.dataclass
        class Tile:
            size: int
        def compute(tile): return Tile(tile.size * SCALE * settings.SCALE)

        SCALE, settings.SCALE, old_tile = 2, 3, Tile(1)
        compare_call(compute, old_tile)

        @dataclasses.dataclass
        class Tile:
            size: int
            band: str = "red"

        SCALE = 4
        compare_call(compute, old_tile)

        compare_call(lambda: globals()["SCALE"])
        --- settings.py
        SCALE = 1
    """
    run_program(cluster_file, tmp_path, program, IPYTHONDIR=str(tmp_path))


@pytest.mark.skipif(sys.version_info < (3, 12), reason="requires the type statement")
def test_type_aliases_and_parameters_of_a_script(cluster_file, tmp_path):
    program = """
        type Tile = list[float]
        type Tree[T] = T | list[Tree[T]]
        @dataclasses.dataclass
        class Box[T]:
            value: Tree[T]
        def wrap_tile[T](tile: Tile, other: T) -> Box[T]:
            return Box(tile), str(Tile.__value__)
        compare_call(wrap_tile, [1.0], Box(2))
    """
    run_program(cluster_file, tmp_path, program)


@pytest.mark.skipif(sys.version_info < (3, 14), reason="requires lazy annotations")
def test_annotations_that_cannot_be_evaluated(cluster_file, tmp_path):
    definitions = """
        import dataclasses, typing
        if typing.TYPE_CHECKING:
            from absent_package import Raster
        @dataclasses.dataclass
        class Region:
            parent: Region | None = None
            raster: Raster | None = None
            def get_parent(self, raster: Raster = None) -> Region: return self.parent
        def create_child(parent: Region, raster: Raster = None) -> Region: return Region(parent)
    """
    program = f"""{definitions}
        import regions
        compare_call(regions.create_child, regions.Region())
        compare_call(create_child, Region())
        print(client.submit(caravel.task(create_child).bind(Region())).id)
        --- regions.py{definitions}
    """
    run_id = run_program(cluster_file, tmp_path, program)
    reader = f"print(client.get_run({run_id!r}).result(120).get_parent())"
    assert run_program(cluster_file, tmp_path, reader) == "Region(parent=None, raster=None)"


def test_module_in_a_directory_that_is_not_utf_8(cluster_file, tmp_path):
    run_program(cluster_file, tmp_path / "caf\udce9", PROGRAMS["imports_inside_functions"])


def test_changed_global_of_a_numba_function_is_refused(cluster_file, tmp_path):
    pytest.importorskip("numba")
    program = """
        import numba
        GAIN = 2
        kernel = numba.njit(lambda: GAIN)
        compare_call(lambda: kernel())
        GAIN = 5
        assert_refused("GAIN has changed since an earlier bind", lambda: kernel())
    """
    run_program(cluster_file, tmp_path, program)


def test_numba_global_that_changed_before_the_first_bind_is_refused(cluster_file, tmp_path):
    pytest.importorskip("numba")
    program = """
        import numba, numpy as np, settings
        SCALE, TABLE, WEIGHTS = 1, np.zeros(2), np.ones(2)
        @numba.njit
        def add_weights(count): return WEIGHTS[0] + add_weights(count - 1) if count else 0.0
        get_offset = numba.njit(lambda: 1)
        read_table = numba.njit(lambda index: TABLE[index])
        kernels = {
            "SCALE": numba.njit(lambda value: value * SCALE),
            "TABLE": numba.njit(lambda index: read_table(index)),
            "settings.GAIN": numba.vectorize(lambda value: value * settings.GAIN),
            "get_offset": numba.njit(lambda value: value + get_offset()),
        }
        for kernel in (*kernels.values(), add_weights): kernel(1)
        SCALE = TABLE[1] = settings.GAIN = 10
        get_offset, WEIGHTS = numba.njit(lambda: 2), np.ones(2)
        for name, kernel in kernels.items():
            assert_refused(f"{name} has changed since the client compiled it", lambda: kernel(1))
        compare_call(lambda: add_weights(3))
        SCALE, kernel = 1, kernels["SCALE"]
        assert compare_call(lambda: kernel(3)) == 3
        --- settings.py
        GAIN = 2
    """
    run_program(cluster_file, tmp_path, program)
