import abc
import collections
import dataclasses
import enum
import functools
import operator
import os
import subprocess
import sys
import typing
import unittest.mock

import dask.array as da
import dask.utils
import numpy as np
import pandas as pd
import pytest
import scipy.spatial

import caravel
from caravel.graph.fingerprint import compute_graph_fingerprint, matches_earlier_fingerprint
from tests.integration.client_tasks import add, read_file

PROGRAM = """
import dataclasses, enum, pathlib, sys, uuid
import dask, dask.array as da, dask.bag as db, dask.dataframe as dd
import numpy as np, pandas as pd, xarray as xr
import caravel

LAUNCH_ID = uuid.uuid4()  # No task uses it.
SETTINGS = {"bands": {"red", "green", "blue"}, "weights": np.arange(99_999)}
SETTINGS["dataset"] = xr.open_dataset(sys.argv[2], engine="scipy")
Band = enum.Enum("Band", "RED GREEN")

@dataclasses.dataclass
class Request:
    bands: set
    source: object

@caravel.task
def describe(*args):
    return len(args), len(SETTINGS)

table = pd.DataFrame({"zone": list("abcabc"), "area": range(6)})
request = Request({"red", "green", "blue", Band.RED}, describe.bind(table, np.arange(99_999)))
array = da.arange(100, chunks=10)
terms = [dask.delayed(abs)(-index) for index in range(8)]
collections = [
    (array * array[::-1] + 1).map_blocks(lambda block: block * 2).std(),
    dask.delayed(sum)(terms),
    dd.from_pandas(table, npartitions=3).shuffle("zone").groupby("zone").area.sum(),
    db.from_sequence(range(9), npartitions=3).map(str).frequencies(),
    xr.open_dataset(sys.argv[2], engine="scipy", chunks=1).depth.mean(),
]
with caravel.connect(sys.argv[1]) as client:
    node = describe.bind(request, pathlib.Path("scene"), lambda band: band in {"x", "y", "z"})
    print(client.submit({"map": node}, idempotency_key="program").id)
    dataset = xr.open_dataset(sys.argv[2], engine="scipy")
    literals = dataset, table, Request({"red", "green", Band.RED}, Band), np.vectorize(abs)
    node = caravel.task(lambda literals=literals: len(literals)).bind()
    print(client.submit(node, idempotency_key="program-defaults").id)
    for index, collection in enumerate(collections):
        print(collection.compute(scheduler=client.get, idempotency_key=f"program-{index}"))
"""


@dataclasses.dataclass
class Window:
    size: object


@dataclasses.dataclass
class CanalLock:
    water_level: int

    def add_level(self, value):
        return self.water_level + value


def build_distinct_graphs():
    def build_scaler(factor):
        def scale(value):
            return value * factor

        return caravel.task(scale)

    node = add.bind(1, 2)
    literals = [
        *(3, 2.0, "2", b"2", [2], (2,), {2}, {"a": 2}, {"a": 3}, node, [node], range(2), range(3)),
        *(Window(1), Window(2), Window(node), Window(add.bind(1, 3)), int, float, np.sin, np.cos),
        *(np.zeros(99_999), np.ones(99_999), np.zeros(99_999, "i8"), np.zeros((3, 33_333))),
        *(np.arange(6).reshape(2, 3).T, np.arange(6).reshape(3, 2), np.sum, np.mean),
        *({"a": 1, "b": 2}, {"b": 2, "a": 1}, {1: 2}.keys(), {2: 2}.keys(), {1: 2}.values()),
        *({1: 3}.values(), {1: 2}.items(), CanalLock(1), CanalLock(2)),
        *(enum.Enum("Band", names) for names in ("RED GREEN", "NIR SWIR")),
        *(enum.Enum("Band", {"RED": value}) for value in ((1, 2), (1, 3))),
        *(type("Settings", (), {"scale": scale}) for scale in (1, 2)),
        *(functools.cache(build_scaler(factor).function) for factor in (2, 3)),
        *(scipy.spatial.KDTree(np.eye(size)) for size in (30, 31)),
        *(np.ma.array([1, 2], mask=[0, 1], hard_mask=is_hard) for is_hard in (False, True)),
        *(pd.DataFrame({"a": ["x"]}), pd.DataFrame({"a": ["y"]}), pd.DataFrame({"b": ["x"]})),
    ]
    return [
        *(node, [node], (node,), {"a": node}, {"b": node}, [node, node], [node, add.bind(1, 2)]),
        *(add.bind(2, 1), add.bind(left=1, right=2), add.bind(right=1, left=2)),
        *(add.bind(1, literal) for literal in literals),
        *(caravel.task(function).bind(1, 2) for function in (operator.mul, operator.sub)),
        *(caravel.task(functools.partial(pow, base)).bind(2) for base in (2, 3)),
        *(build_scaler(factor).bind(1) for factor in (2, 3)),
        *(build_scaler(np.full(99_999, factor)).bind(1) for factor in (2, 3)),
        *(build_scaler(list(range(count))).bind(1) for count in (9999, 10_000)),
        *(build_scaler({Window, name}).bind(1) for name in "ab"),
        *(build_scaler(enum.Enum("Band", name)).bind(1) for name in "ab"),
        *(build_scaler(dask.utils.SerializableLock()).bind(index) for index in (1, 2)),
        *(caravel.task(functools.cache(build_scaler(x).function)).bind(1) for x in (2, 3)),
        *(caravel.task(lambda value, factor=factor: value * factor).bind(1) for factor in (2, 3)),
        caravel.task(lambda value, factor=2: value + factor).bind(1),
        *([add.bind(node, item), twin] for twin in [add.bind(1, 2)] for item in (node, twin)),
        caravel.task(lambda value: value + 1).bind(1),
        caravel.task(lambda value: value - 1).bind(1),
    ]


def test_fingerprints_are_equal_only_for_equal_graphs():
    fingerprints, repeated_fingerprints = (
        [compute_graph_fingerprint(graph) for graph in build_distinct_graphs()] for _ in range(2)
    )
    assert list(map(fingerprints.index, repeated_fingerprints)) == list(range(len(fingerprints)))


@pytest.mark.parametrize("kind", ["closure", "method", "default", "partial"])
def test_fingerprint_has_the_literals_of_the_bind(kind):
    def build_node(level, later_level):
        lock = CanalLock(level)
        functions = {
            "closure": lambda value: lock.add_level(value),
            "method": lock.add_level,
            "default": lambda value, item=lock: item.add_level(value),
            "partial": functools.partial(CanalLock.add_level, lock),
        }
        node = caravel.task(functions[kind]).bind(1)
        lock.water_level = later_level
        return node

    first, equal, other = (
        compute_graph_fingerprint(build_node(*levels)) for levels in ((1, 9), (1, 8), (2, 9))
    )
    assert first == equal != other


def test_fingerprint_omits_the_globals_and_bodies_of_closures():
    def compute_fingerprint(offset, operator_text):
        source = f"def build(k):\n def f(x): return x {operator_text} k + OFFSET\n return f"
        exec(source, namespace := {"OFFSET": offset, "__name__": "script"})
        return compute_graph_fingerprint(caravel.task(namespace["build"](2)).bind(1))

    assert compute_fingerprint(1, "*") == compute_fingerprint(2, "-")


def build_stored_graph(size):
    def scale_value(value):
        return value * size

    # No library's object: its pickle, and so the stored fingerprint, depends on the version.
    table = {"b": [1.5], "a": [2]}
    node = caravel.task(scale_value).bind(bytearray(size))
    return {"sum": add.bind(node, Window({"x", "y"})), "table": add.bind(table, right=node)}


def test_fingerprint_of_0_4_0_matches_only_its_graph():
    fingerprint = bytes.fromhex("d29dd755d6d3d1edea4fed41b8afd5e599257d5958e4f0519a3ce4fae8808389")
    assert matches_earlier_fingerprint(build_stored_graph(3), fingerprint)
    assert not matches_earlier_fingerprint(build_stored_graph(4), fingerprint)


def build_item_graph(key, has_new_context=False, is_call_shared=True):
    node = caravel.task(list).bind("ab")
    items = [node[key][0]]
    with unittest.mock.patch.dict(os.environ, {"TILE_NAME": "a"} if has_new_context else {}):
        items.append((node if is_call_shared else caravel.task(list).bind("ab"))[key][0])
    return [caravel.task(repr).bind(item) for item in items]


@pytest.mark.parametrize("has_new_context", [False, True])
@pytest.mark.parametrize(
    ("key", "digest"),
    [
        (0, "a5504a26be300a3022e806ff6a3fd281310f474bbcebf2c54a56d683a0ac8c64"),  # From 0.4.0.
        (0, "13baf9e8127bd3c2998179bed6d7c01a665bd6bef48a90079a45cb4361bc87cf"),  # From 0.3.0.
        (True, "9294a4f42bee6026cfa5269d77a72997947a390373ca8125d9e830fbc16c30de"),  # From both.
    ],
)
def test_earlier_fingerprint_counts_repeated_items_as_its_release(key, digest, has_new_context):
    fingerprint = bytes.fromhex(digest)
    assert matches_earlier_fingerprint(build_item_graph(key, has_new_context), fingerprint)
    assert not matches_earlier_fingerprint(build_item_graph(1 - key, has_new_context), fingerprint)


def test_earlier_fingerprint_of_two_equal_calls_matches_no_shared_call():
    fingerprint = bytes.fromhex("f5c017e944ad3b4d9c9aac1580d0dd4036755c900790004347ce583da0936151")
    assert matches_earlier_fingerprint(build_item_graph(0, is_call_shared=False), fingerprint)
    assert not matches_earlier_fingerprint(build_item_graph(0), fingerprint)


def test_key_of_another_graph_is_refused_also_after_deletion(client):
    run = client.submit(add.bind(10, 1), idempotency_key="reused")
    assert run.result() == 11
    for _ in range(2):
        with pytest.raises(caravel.IdempotencyKeyError, match=run.id) as raised:
            client.submit(add.bind(10, 5), idempotency_key="reused")
        assert raised.value.run_id == run.id
        assert client.submit(add.bind(10, 1), idempotency_key="reused").id == run.id
        run.delete()


def test_key_of_another_dask_graph_is_refused(client):
    array, options = da.arange(10, chunks=5), {"scheduler": client.get, "idempotency_key": "dask"}
    assert array.sum().compute(**options) == 45
    for other in (array.mean(), (array + 1).sum(), da.arange(1, 11, chunks=5).sum()):
        with pytest.raises(caravel.IdempotencyKeyError):
            other.compute(**options)


def test_same_program_matches_in_another_process_and_directory(cluster, tmp_path):
    import xarray as xr

    xr.Dataset({"depth": ("x", [1.0, 2.0])}).to_netcdf(tmp_path / "map.nc", engine="scipy")
    outputs = []
    for seed in (1, 2):
        (path := tmp_path / f"program_{seed}.py").write_text("\n" * seed + PROGRAM)
        command = [sys.executable, path, cluster.cluster_file, tmp_path / "map.nc"]
        outputs.append(
            subprocess.check_output(command, env=os.environ | {"PYTHONHASHSEED": str(seed)})
        )
    assert outputs[0] == outputs[1]


JOB = """
import functools, numpy as np, os, dask, caravel
RATE, WEIGHTS = 1, np.zeros(999_999)
os.environ["SCENE_DATE"] = "01-08"
def scale(value):
    return value * RATE + WEIGHTS[-1] + len(os.environ["SCENE_DATE"])
def build_outputs():
    def shift(value):
        return value + 1
    return [
        caravel.task(scale).bind(1), caravel.task(functools.reduce).bind(pow, [1]),
        dask.delayed(shift)(dask.delayed(scale)(2)),
    ]
with np.errstate(divide="warn"):
    run = client.submit(build_outputs(), idempotency_key=key)
"""
JOB_EDITS = {
    "the global RATE": ("= 1,", "= 2,"),
    "the global WEIGHTS": ("zeros", "ones"),
    "the environment variable SCENE_DATE": ("01-08", "01-09"),
    "the code of scale": ("* RATE", "/ RATE"),
    "the code of build_outputs.<locals>.shift": ("value + 1", "value - 1"),
    "the options of numpy": ("warn", "raise"),
}


def test_key_of_other_code_globals_or_variables_is_refused(cluster, tmp_path):
    def run_job(text):
        header = (
            f"import caravel\nclient, key = caravel.connect({str(cluster.cluster_file)!r}), 'job'"
        )
        (tmp_path / "job.py").write_text(f"{header}{text}print(run.id)")
        return subprocess.run([sys.executable, tmp_path / "job.py"], capture_output=True, text=True)

    run_id = run_job(JOB).stdout.strip()
    for difference, edit in JOB_EDITS.items():
        error = f"run_id={run_id} already has idempotency_key='job' and differs in {difference};"
        assert error in run_job(JOB.replace(*edit)).stderr
    assert run_job("\n# A comment." + JOB).stdout.strip() == run_id


def test_retry_with_a_key_starts_one_run(client):
    run, other_run = (
        client.submit(read_file.bind(key), idempotency_key=key) for key in ("absent-1", "absent-2")
    )
    assert run.wait() == other_run.wait() == "failed"
    retry_id = run.retry(idempotency_key="retry").id
    assert run.retry(idempotency_key="retry").id == retry_id != run.retry().id
    with pytest.raises(caravel.IdempotencyKeyError, match=retry_id):
        other_run.retry(idempotency_key="retry")


@pytest.mark.parametrize("kind", ["dataclass", "named_tuple", "generic", "exception", "abstract"])
def test_local_classes_repeat_only_with_equal_literals(kind):
    def compute_fingerprint(threshold):
        @dataclasses.dataclass(frozen=True, order=True, slots=True)
        class Settings:
            names: list = dataclasses.field(default_factory=list)

        base = {
            "dataclass": Settings,
            "named_tuple": collections.namedtuple("Point", "x", defaults=[0]),
            "generic": typing.Generic[typing.AnyStr],
            "exception": ValueError,
            "abstract": abc.ABC,
        }[kind]

        class Classifier(base):
            def __call__(self):
                return super().__repr__(), threshold

        return compute_graph_fingerprint(caravel.task(repr).bind(Classifier()))

    assert compute_fingerprint(1) == compute_fingerprint(1) != compute_fingerprint(2)


@pytest.mark.parametrize("is_argument", [False, True])
def test_attribute_of_a_local_function_is_compared(is_argument):
    def compute_fingerprint(factor):
        function = lambda value: value  # noqa: E731
        function.factor = factor
        node = caravel.task(repr).bind(function) if is_argument else caravel.task(function).bind(1)
        function.factor = None
        return compute_graph_fingerprint(node)

    assert compute_fingerprint(1) == compute_fingerprint(1) != compute_fingerprint(2)
