"""`submit(reuse=...)` runs again what has changed, and nothing else."""

import asyncio
import functools
import json
import operator
import os
import re
import subprocess
import sys

import numpy as np
import pytest

import caravel
from tests.integration.edit_loop_tasks import (
    TILE_SIZE,
    build_tiles,
    build_total,
    build_total_after_barrier,
    compare_tiles,
    load_tile,
    record_call,
    reverse_tile,
    sample_noise,
    take_calls,
)
from tests.support import run_caravel

HELPERS_SOURCE = """
import decimal
import fractions

OFFSET = 1
UNUSED = 5

def get_unrelated():
    return 7

def shift_value(value):
    return value + OFFSET

def get_marker():
    return 1000

fractions.MARKER = get_marker()

class Weights:
    def apply(self, value):
        return value * 1
"""
LAZY_SOURCE = """
def get_increment():
    return get_base()

def get_base():
    return 0
"""
STEPS_SOURCE = """
import decimal, fractions, os
import caravel
from helpers import Weights, get_unrelated, shift_value

FACTOR = 2
BANDS = {"red", "green", "blue", "infrared"}

@caravel.task(checkpoint=True)
def load(index, options, transform):
    return transform(index) * FACTOR + len(options["bands"] & BANDS)

@caravel.task(checkpoint=True)
def shift(value):
    import lazy
    return shift_value(value) + lazy.get_increment() + fractions.MARKER

@caravel.task
def merge(values):
    total = Weights().apply(sum(values)) + int(os.environ["EDIT_LOOP_BIAS"])
    return [total, str(decimal.Decimal(1) / 3)]
"""
MAIN_SOURCE = """
import json, sys, late
def create_transform():
    def transform(x):
        import late
        return late.get_start() + x + 0
    return transform
options = {"bands": {"red", "green", "cyan", "amber"}, "path": __import__("pathlib").Path("a")}
output = merge.bind([shift.bind(load.bind(index, options, create_transform())) for index in (1, 2)])
with caravel.connect() as client:
    run = client.submit(output, reuse=sys.argv[1] or None)
    assert run.result() == caravel.run_sequential(output)
    names = [task.name for task in run.list_tasks() if not task.is_reused]
    reasons = [reason for item in run.explain_reuse() for reason in item.reasons]
    assert not sys.argv[1] or sum(reason.task_count for reason in reasons) == len(names)
    print(json.dumps([run.id, names, [reason.describe_difference() for reason in reasons]]))
"""
VARIABLE_SOURCE = """
import os, caravel

def build():
    return caravel.task(lambda name: os.getenv(name.upper(), "unset")).bind("edit_loop_mode")
"""
ALL_TASKS = "load shift load shift merge"
CONTEXT = "the context changed: "
EDITS = [
    ("", "", "", ""),
    ("FACTOR = 2", "# A comment moves all lines.\nFACTOR = 2", "", ""),
    ("return 7", "value = 8\n    return value", "", ""),
    ("UNUSED = 5", "UNUSED = 6", "", ""),
    ("import json,", "import xarray, rasterio, json,", "", ""),
    ("return 11", "return 12", ALL_TASKS, "the code of late.get_start changed"),
    ("[total,", "[total + 1,", "merge", "its code changed"),
    ("value * 1", "value * 3", "merge", "the code of Weights changed"),
    ("value + OFFSET", "value - OFFSET", "shift shift merge", "the code of shift_value changed"),
    ("OFFSET = 1", "OFFSET = 1.0", "shift shift merge", "the global helpers.OFFSET changed"),
    ("return 0", "return 4", "shift shift merge", "the code of lazy.get_base changed"),
    ("(1, 2)", "(3, 1, 2)", "load shift merge", "the earlier run has no such task"),
    ("FACTOR = 2", "FACTOR = 3", ALL_TASKS, "the global FACTOR changed"),
    ('"cyan"', '"blue"', ALL_TASKS, "argument 2 changed"),
    ("x + 0", "x + 1", ALL_TASKS, "argument 3 changed"),
    ("return 1000", "return 2000", ALL_TASKS, "the global fractions.MARKER changed"),
    (
        *("options = {", "os.environ['EDIT_LOOP_BIAS'] = '1'\noptions = {", ALL_TASKS),
        f"{CONTEXT}environment variable EDIT_LOOP_BIAS",
    ),
    (
        *("options = {", "decimal.getcontext().prec = 5\noptions = {", ALL_TASKS),
        f"{CONTEXT}the options of decimal",
    ),
    (
        *("options = {", "import numpy\nnumpy.seterr('raise')\noptions = {", ALL_TASKS),
        f"{CONTEXT}the options of numpy",
    ),
]


@pytest.mark.parametrize("has_steps_module", [False, True])
def test_edit_in_another_process_runs_only_affected_tasks(cluster, tmp_path, has_steps_module):
    sources = {"helpers": HELPERS_SOURCE, "lazy": LAZY_SOURCE, "main": STEPS_SOURCE + MAIN_SOURCE}
    sources["late"] = "def get_start():\n    return 11"
    if has_steps_module:
        sources |= {"steps": STEPS_SOURCE, "main": "from steps import *" + MAIN_SOURCE}
    variables = {"CARAVEL_CLUSTER": str(cluster.cluster_file), "EDIT_LOOP_BIAS": "0"}

    def run_program(old_text, new_text, reused_id):
        for name, source in sources.items():
            (tmp_path / f"{name}.py").write_text(source.replace(old_text, new_text))
        command = [sys.executable, "-B", "main.py", reused_id]
        run_id, names, reasons = json.loads(
            subprocess.check_output(command, cwd=tmp_path, env=os.environ | variables)
        )
        return (
            run_id,
            " ".join(names),
            re.sub(r"\b(steps\.|helpers\.(?!OFF))", "", "".join(reasons[:1])),
        )

    first_id, *_ = run_program("", "", "")
    results = [(old, new, *run_program(old, new, first_id)[1:]) for old, new, *_ in EDITS]
    assert results == EDITS


def test_new_parameter_reuses_checkpoints_along_a_chain_of_deleted_runs(client, tmp_path):
    run = client.submit(build_total(tmp_path, 4))
    assert run.result() == 6 * TILE_SIZE
    take_calls(tmp_path)
    for scale in (2, 3):
        previous_run, run = run, client.submit(build_total(tmp_path, 4, scale), reuse=run)
        previous_run.delete()
        assert run.result() == scale * 6 * TILE_SIZE
        assert take_calls(tmp_path) == {"sum_tiles": 1}
        assert run.get_info().reused_count == 8


def test_intermediate_value_becomes_an_output(client, tmp_path):
    run = client.submit(build_tiles(tmp_path, 2))
    tiles = run.result()
    take_calls(tmp_path)
    tile = load_tile.bind(tmp_path, 1)
    run = client.submit([tile, reverse_tile.bind(tmp_path, tile)], reuse=run.id)
    assert run.result() == [tiles[1]] * 2
    assert take_calls(tmp_path) == {"load_tile": 1}


def test_equal_random_calls_keep_their_own_values(client, tmp_path):
    run = client.submit([sample_noise.bind(tmp_path) for _ in range(2)])
    values = run.result()
    new_values = client.submit([sample_noise.bind(tmp_path) for _ in range(3)], reuse=run).result()
    assert new_values[:2] == values and len(set(new_values)) == 3


@pytest.mark.parametrize("is_returned", [False, True])
def test_recomputed_random_value_never_meets_its_old_checkpoint(client, tmp_path, is_returned):
    source = caravel.task(lambda path: sample_noise.bind(path)) if is_returned else sample_noise
    noise = source.bind(tmp_path)
    checkpoint = reverse_tile.bind(tmp_path, noise)
    (first_run := client.submit(checkpoint)).wait()
    run = client.submit(compare_tiles.bind(noise, checkpoint), reuse=first_run)
    if not is_returned:
        with pytest.raises(caravel.RunFailedError, match=r"sample_noise.*retry the run"):
            run.result()
        run = run.retry()
    assert run.result() is True


def test_tasks_of_a_returned_graph_are_reused(client, tmp_path):
    def submit_total(tile_count, scale, reused_run, function=build_total):
        node = caravel.task(abs).bind(function.bind(tmp_path, tile_count, scale))
        run = client.submit(node, reuse=reused_run)
        assert run.result() == scale * sum(range(tile_count)) * TILE_SIZE
        return run, take_calls(tmp_path)

    first_run, _ = submit_total(4, 1, None)
    assert submit_total(4, 1, first_run)[1] == {}
    run, calls = submit_total(4, 2, first_run)
    assert calls == {"sum_tiles": 1}
    first_run.delete()
    run, calls = submit_total(5, 2, run)
    assert calls == {"load_tile": 1, "reverse_tile": 1, "sum_tiles": 1}
    nested_function = caravel.task(functools.partial(build_total_after_barrier, tmp_path))
    assert submit_total(5, 2, run, nested_function)[1] == {}
    assert client.submit(nested_function.bind(tmp_path, 5, 2), reuse=run).result() == 20 * TILE_SIZE
    assert take_calls(tmp_path) == {}


@pytest.mark.parametrize("length", [10, 1000, 100_000])
def test_array_literals_are_compared_by_content(client, tmp_path, length):
    @caravel.task
    def sum_array(options):
        record_call(tmp_path, "sum_array")
        return options["array"].sum()

    def build_sums(*values):
        return [sum_array.bind({"array": np.full(length, value)}) for value in values]

    (run := client.submit(build_sums(1, 2))).wait()
    take_calls(tmp_path)
    assert client.submit(build_sums(3, 1), reuse=run).result() == [3 * length, length]
    assert take_calls(tmp_path) == {"sum_array": 1}


def test_failed_run_is_reused_by_the_async_client(cluster, tmp_path):
    async def fix_and_submit():
        async with caravel.connect_async(cluster.cluster_file) as client:
            run = await client.submit(build_total(tmp_path, 3, scale=None))
            assert await run.wait() == "failed"
            take_calls(tmp_path)
            return await (await client.submit(build_total(tmp_path, 3), reuse=run)).result()

    assert asyncio.run(fix_and_submit()) == 3 * TILE_SIZE
    assert take_calls(tmp_path) == {"sum_tiles": 1}


def test_only_a_shared_run_of_another_user_is_reused(cluster):
    node = caravel.task(os.urandom).bind(TILE_SIZE)
    with cluster.connect("reuse-owner") as owner, cluster.connect("reuse-reader") as reader:
        private_run, shared_run = owner.submit(node), owner.submit(node, shared=True)
        assert shared_run.result() == reader.submit(node, reuse=shared_run).result()
        private_run.wait()
        with pytest.raises(caravel.PermissionDeniedError):
            reader.submit(node, reuse=private_run)
        with pytest.raises(caravel.PermissionDeniedError):
            reader.submit(private_run.get_output())
        with pytest.raises(caravel.PermissionDeniedError, match="code"):
            reader.get_run(shared_run.id).replay_task(0)
        with pytest.raises(caravel.InvalidArgumentError, match="reuse=True"):
            reader.submit(node, reuse=True)


def test_nothing_is_reused_after_a_package_upgrade(client, monkeypatch):
    node = caravel.task(os.urandom).bind(16)

    def submit_with_versions(versions, run=None):
        monkeypatch.setattr("caravel.client.submission.describe_used_versions", lambda _: versions)
        (run := client.submit(node, reuse=run)).wait()
        return run

    run = submit_with_versions("tiles==1.0")
    assert submit_with_versions("plots==2.0 tiles==1.0", run).result() == run.result()
    new_run = submit_with_versions("tiles==1.1", run)
    assert new_run.result() != run.result()
    (reason,) = new_run.explain_reuse()[0].reasons
    assert (reason.kind, reason.task_count) == ("package", 1)
    assert reason.name.startswith("tiles 1.1")


UNCHANGED_SOURCE = """
import dataclasses, enum, numba, pydantic, caravel

@dataclasses.dataclass(eq=False)
class Settings:
    threshold: float = 0.5

class Band(pydantic.BaseModel):
    name: str = "red"

class Mode(enum.Enum):
    FAST = 1

SETTINGS, BANDS = Settings(), {"red", "green", "blue"}

@numba.njit
def scale_value(value):
    return value * 2

@caravel.task
def read_settings(settings, mode=Mode.FAST):
    return SETTINGS.threshold, settings is SETTINGS, Band().name in BANDS, scale_value.__name__

def build():
    return read_settings.bind(SETTINGS)
"""


def test_unchanged_script_reuses_everything_and_status_names_an_edit(cluster, tmp_path):
    options = "--cluster", str(cluster.cluster_file)

    def submit_source(source, *arguments):
        (tmp_path / "pipeline.py").write_text(source)
        command = "submit", "pipeline.py:build", "--wait", *arguments, *options
        return run_caravel(*command, cwd=tmp_path).stdout.strip()

    first_id = submit_source(UNCHANGED_SOURCE)
    run_id = submit_source(UNCHANGED_SOURCE, "--reuse", first_id)
    status = json.loads(run_caravel("status", run_id, "--json", *options).stdout)
    assert (status["reuse_of"], status["reused_count"]) == (first_id, 1)
    run_id = submit_source(UNCHANGED_SOURCE.replace("* 2", "* 3"), "--reuse", first_id)
    output = run_caravel("status", run_id, *options).stdout
    assert re.search(r"read_settings +0/1 +1: the \w+ scale_value changed", output), output


def test_reasons_cover_each_task_that_executes_again(client):
    def build_graph(scales, divisor):
        tiles = [caravel.task(bytes).bind(TILE_SIZE * scale) for scale in scales]
        sizes = [caravel.task(len).bind(tile) for tile in tiles]
        quotient = caravel.task(divmod, retries=0).bind(sizes[0], divisor)
        joined = caravel.task(bytearray).bind(TILE_SIZE)
        return sizes, quotient, caravel.task(sum).bind(joined, start=divisor)

    (first_run := client.submit(build_graph([1, 2], 0), finish_branches=True)).wait()
    (run := client.submit(build_graph([1, 3, 4], 0), reuse=first_run)).wait()
    (edited_run := client.submit(build_graph([1], 1), reuse=first_run)).wait()
    first_run.delete()

    def summarize_run(run):
        return {
            item.name: (item.reused_count, {(x.kind, x.name): x.task_count for x in item.reasons})
            for item in run.explain_reuse()
        }

    assert summarize_run(run) == {
        "bytes": (1, {("argument", "1"): 1, ("new", ""): 1}),
        "len": (1, {("input", "bytes"): 2}),
        "divmod": (0, {("unfinished", ""): 1}),
        "bytearray": (1, {}),
        "sum": (1, {}),
    }
    assert summarize_run(edited_run)["bytearray"] == (0, {("not_durable", ""): 1})
    assert summarize_run(edited_run)["sum"] == (0, {("argument", "start"): 1})
    sources = {(task.is_reused, task.reused_from) for task in run.list_tasks()}
    assert sources == {(True, first_run.id), (False, None)}
    retry = run.retry()
    assert {task.reused_from for task in retry.list_tasks() if task.is_reused} == {run.id}


def test_new_variable_with_a_computed_name_prevents_reuse(cluster, tmp_path):
    (tmp_path / "pipeline.py").write_text(VARIABLE_SOURCE)
    arguments = "submit", "pipeline.py:build", "--wait", "--cluster", str(cluster.cluster_file)
    run_id = run_caravel(*arguments, cwd=tmp_path).stdout.strip()
    assert run_caravel("replay", run_id, "0", *arguments[3:]).stdout == "'unset'\n"
    options = {"cwd": tmp_path, "env": os.environ | {"EDIT_LOOP_MODE": "fast"}, "exit_code": 1}
    assert "EDIT_LOOP_MODE" in run_caravel(*arguments, "--reuse", run_id, **options).stderr


SETUP_SOURCES = {
    "main": """
import fractions, sys, caravel
@caravel.setup
def import_plugins():
    import plugins
with caravel.connect() as client:
    node = caravel.task(lambda: (fractions.LIMIT, fractions.Fraction.get_gain())).bind()
    run = client.submit(node, reuse=sys.argv[1] or None)
    print(run.id, *run.result(120), run.get_info().reused_count)
""",
    "plugins": "import fractions, limits\nsetattr(fractions.Fraction, 'get_gain', lambda: 10)",
    "limits": "import fractions\ndef hook(): return 20\nvars(fractions).update(LIMIT=hook())",
}


def test_edit_of_a_module_that_a_setup_function_imports_prevents_reuse(cluster, tmp_path):
    def run_program(old_text, new_text, reused_id):
        for name, source in SETUP_SOURCES.items():
            (tmp_path / f"{name}.py").write_text(source.replace(old_text, new_text))
        variables = os.environ | {"CARAVEL_CLUSTER": str(cluster.cluster_file)}
        command = [sys.executable, "-B", "main.py", reused_id]
        return subprocess.check_output(command, cwd=tmp_path, env=variables, text=True).split()

    first_id, *_ = run_program("", "", "")
    assert run_program("", "", first_id)[1:] == ["20", "10", "1"]
    assert run_program(": 10", ": 11", first_id)[1:] == ["20", "11", "0"]
    assert run_program("return 20", "return 21", first_id)[1:] == ["21", "10", "0"]


def draw_samples(index):
    return np.random.random(1000)


@pytest.mark.parametrize("is_seeded", [False, True])
def test_reused_task_is_restored_with_its_seed_and_no_new_task_has_it(client, is_seeded):
    draw, get_item = caravel.task(draw_samples), caravel.task(operator.getitem)

    def submit_graph(indices, positions, source):
        if is_seeded:
            np.random.seed(0)
        samples = draw.map(indices)
        return client.submit(
            [[get_item.bind(x, key) for key in positions] for x in samples], reuse=source
        )

    run = submit_graph([5, 6], [0], None)
    expected = [row[0] for row in run.result()]
    for indices, positions in ([4, 5, 6], [0]), ([3, 4, 5, 6], [0]), ([2, 3, 4, 5, 6], [0, 1]):
        run = submit_graph(indices, positions, run)
        values = [row[0] for row in run.result()]
        assert values[1:] == expected and values[0] not in expected
        expected = values


@pytest.mark.parametrize("version", [0, 1], ids=["0.4.0", "0.5.0"])
def test_nothing_is_reused_from_a_release_that_computed_other_values(client, monkeypatch, version):
    node = caravel.task(abs).bind(-1)
    with monkeypatch.context() as patch:
        patch.setattr("caravel.graph.environments.SEMANTICS_VERSION", version)
        (run := client.submit(node)).wait()
    (summary,) = client.submit(node, reuse=run).explain_reuse()
    assert (summary.reused_count, [item.kind for item in summary.reasons]) == (0, ["release"])


SEEDED_PROGRAM = """
import random, sys, caravel, numpy as np
if sys.argv[2] != "none":
    {"random": random, "numpy": np.random}[sys.argv[2]].seed(int(sys.argv[3]))
random.random(), np.random.random(999)
functions = [lambda: random.random(), lambda: np.random.random(), lambda: 1]
with caravel.connect(sys.argv[1]) as client:
    run = client.submit([caravel.task(x).bind() for x in functions], reuse=sys.argv[4] or None)
    run.wait()
    print(run.id, *(int(task.is_reused) for task in run.list_tasks()))
"""


def test_only_the_draws_of_a_generator_with_another_chosen_seed_are_repeated(cluster, tmp_path):
    (path := tmp_path / "program.py").write_text(SEEDED_PROGRAM)
    run_id = ""
    for generator_name, seed, expected in (
        ("none", 0, "000"),
        ("none", 0, "111"),
        ("random", 1, "011"),
        ("random", 1, "111"),
        ("numpy", 1, "101"),
        ("numpy", 2, "101"),
    ):
        command = [sys.executable, path, cluster.cluster_file, generator_name, str(seed), run_id]
        run_id, *flags = subprocess.check_output(command, text=True).split()
        assert "".join(flags) == expected


def test_second_submission_after_one_seed_reuses_the_draws(client):
    node = caravel.task(lambda: np.random.random()).bind()
    np.random.seed(5)
    run = client.submit(node)
    assert run.result() == client.submit(node, reuse=run).result()
    np.random.seed(6)
    (summary,) = client.submit(node, reuse=run).explain_reuse()
    assert [reason.name for reason in summary.reasons] == ["the random seed"]


def bind_scene_readers(threshold, has_checkpoint):
    scene = caravel.task(os.urandom, checkpoint=has_checkpoint).bind(10_000)
    return [caravel.task(operator.getitem).bind(scene, slice(end)) for end in (8, threshold)]


@pytest.mark.parametrize("is_returned", [False, True])
def test_added_checkpoint_is_computed_again_with_its_readers(client, is_returned):
    build_graph = caravel.task(bind_scene_readers).bind if is_returned else bind_scene_readers
    first_run = client.submit(build_graph(9, False))
    old_prefix, _ = first_run.result(120)
    prefix, longer_prefix = client.submit(build_graph(10, True), reuse=first_run).result(120)
    assert longer_prefix.startswith(prefix) and prefix != old_prefix
