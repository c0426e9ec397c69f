"""Usage: `upgrade.py create DIRECTORY` in an earlier release, then `upgrade.py open DIRECTORY`.

With `CARAVEL_CLUSTER` set, both use that cluster. Otherwise they start a local one, and `create`
ends with SIGKILL of every node.
"""

import collections
import contextlib
import dataclasses
import importlib.metadata
import json
import os
import signal
import sys
import time
from pathlib import Path

import dask.array as da
import geopandas
import numpy as np
import pandas as pd
import pyarrow as pa
import rasterio
import shapely
import xarray as xr
from numpy.lib.stride_tricks import sliding_window_view

import caravel

KEY_COUNT = 60
SCALE = 3


@dataclasses.dataclass
class Tile:
    name: str
    pixels: np.ndarray


def create_pixels():
    return np.arange(120_000.0).reshape(400, 300) * SCALE


def create_frame():
    return pd.DataFrame({"area": range(9000), "crop": ["rice", "corn", "soy"] * 3000})


VALUE_FACTORIES = {
    "transposed": lambda: create_pixels().T,
    "large": lambda: np.arange(5_000_000.0),
    "masked": lambda: np.ma.masked_less(create_pixels(), 9),
    "windows": lambda: sliding_window_view(np.arange(3000.0), 50),
    "broadcast": lambda: np.broadcast_to(np.arange(300.0), (400, 300)),
    "rows": lambda: [(index, index / 3) for index in range(50_000)],
    "names": lambda: {f"tile-{index}" for index in range(5000)},
    "nested": lambda: {"path": Path("scene.tif"), "bands": [np.ones(9000), b"x" * 900_000]},
    "frame": create_frame,
    "nullable": lambda: pd.Series([1, None, 3] * 3000, dtype="Int64"),
    "table": lambda: pa.table({"area": [1.5, None] * 4000}),
    "raster": lambda: (create_pixels(), rasterio.Affine.scale(10), rasterio.CRS.from_epsg(32631)),
    "labelled": lambda: xr.DataArray(create_pixels(), {"y": np.arange(400)}, ("y", "x")),
    "fields": lambda: geopandas.GeoSeries(shapely.points(range(900), range(900)), crs=4326),
    "instance": lambda: Tile("north", create_pixels()),
}


def describe_value(value):
    """Return plain data that has every element of `value`."""
    if isinstance(value, dict):
        return [(key, describe_value(item)) for key, item in value.items()]
    if isinstance(value, (list, tuple)):
        return [describe_value(item) for item in value]
    if isinstance(value, np.ndarray):
        return type(value).__name__, value.shape, np.ma.filled(value, -1).tobytes()
    if isinstance(value, xr.DataArray):
        return repr(value.to_dict())
    if isinstance(value, pa.Table):
        return value.to_pydict()
    if isinstance(value, rasterio.CRS):  # Up to 0.4.0 it has rasterio's pickle, and another `repr`.
        return value.to_epsg()
    if isinstance(value, geopandas.GeoSeries):
        return value.crs.to_epsg(), value.to_wkb().tolist()
    if isinstance(value, (pd.DataFrame, pd.Series)):
        return type(value).__name__, value.to_csv()
    if type(value).__name__ == "Tile":
        return describe_value(vars(value))
    return sorted(value) if isinstance(value, set) else repr(value)


def wait_for_file(path):
    while not os.path.exists(path):
        time.sleep(0.1)


@caravel.task
def select_first(value, *_):
    return value


@caravel.task
def count_arguments(*arguments):
    return len(arguments)


@caravel.task(retries=0)
def read_scale(path):
    print("reading the scale")
    return int(Path(path).read_text()) * SCALE


@caravel.task
def add_squares(count, _):
    return caravel.task(sum).bind([caravel.task(pow).bind(index, 2) for index in range(count)])


def build_keyed_graph(index):
    return select_first.bind({"index": index, "pixels": np.full(20, index)})


def build_pieces(barrier):
    rows = caravel.task(lambda: list(create_pixels())).bind()
    return [select_first.bind(rows[index], barrier) for index in range(0, 400, 100)]


def add_after_barrier(block, path):
    wait_for_file(path)
    return block + 1


def create_runs(client, directory):
    release = tuple(map(int, importlib.metadata.version("caravel-engine").split(".")))
    values = {name: caravel.task(factory).bind() for name, factory in VALUE_FACTORIES.items()}
    runs = {f"completed-{name}": client.submit(node) for name, node in values.items()}
    for index in range(KEY_COUNT):
        key = f"key-{index}"
        runs[key] = client.submit(build_keyed_graph(index), idempotency_key=key)
    failing_node = read_scale.bind(str(directory / "scale"))
    runs["failed"] = client.submit(select_first.bind(failing_node, values["frame"]))
    for run in runs.values():
        run.wait(timeout=300)
    runs.pop("key-0").delete()

    # One reader commits, so that each lost output must be recomputed with its digest.
    barrier = caravel.task(wait_for_file).bind(str(directory / "barrier"))
    outputs = {
        name: [count_arguments.bind(node), select_first.bind(node, barrier)]
        for name, node in values.items()
    }
    runs["values"] = client.submit(outputs)
    while runs["values"].get_info().committed_count < 2 * len(values):
        time.sleep(0.1)
    if release >= (0, 3):
        runs["pieces"] = client.submit(build_pieces(barrier))
        runs["returned"] = client.submit(add_squares.bind(30, barrier))
        array = da.from_array(create_pixels(), chunks=(200, 300))
        array = array.map_blocks(add_after_barrier, str(directory / "barrier"), meta=np.empty(0))
        runs["dask"] = client.submit(array.rechunk((400, 50)))
    time.sleep(3)
    print(collections.Counter(info.status.value for info in client.list_runs(limit=None)))
    (directory / "runs.json").write_text(json.dumps({key: run.id for key, run in runs.items()}))


def verify_runs(client, directory):
    run_ids = json.loads((directory / "runs.json").read_text())
    runs = {key: client.get_run(run_id) for key, run_id in run_ids.items()}
    assert {info.id for info in client.list_runs(limit=None)} >= set(run_ids.values())
    (directory / "barrier").touch()
    (directory / "scale").write_text("2")
    resumed_values = runs["values"].result(timeout=300)
    print("restores:", sum(task.restore_count for task in runs["values"].list_tasks()))
    for name, factory in VALUE_FACTORIES.items():
        expected, run = describe_value(factory()), runs[f"completed-{name}"]
        assert describe_value(run.result(timeout=60)) == expected, name
        assert describe_value(resumed_values[name][1]) == expected, name
        derived_run = client.submit(select_first.bind(run.get_output()))
        assert describe_value(derived_run.result(timeout=60)) == expected, name
    for index in range(1, KEY_COUNT):
        run = client.submit(build_keyed_graph(index), idempotency_key=f"key-{index}")
        assert run.id == run_ids[f"key-{index}"] and run.result(timeout=60)["index"] == index
    with contextlib.suppress(caravel.RunNotFoundError):  # A deleted run keeps its key.
        client.submit(build_keyed_graph(0), idempotency_key="key-0").get_info()
        raise AssertionError("the key of a deleted run has started another")
    assert "reading the scale" in runs["failed"].get_logs()[0].text
    assert runs["failed"].retry().result(timeout=60) == 2 * SCALE
    if "dask" in runs:
        assert np.array_equal(runs["pieces"].result(timeout=60), create_pixels()[::100])
        assert runs["returned"].result(timeout=60) == sum(index**2 for index in range(30))
        assert np.array_equal(runs["dask"].result(timeout=60), create_pixels() + 1)
    for run in runs.values():
        str(run.explain_time())
    run = client.submit(
        caravel.task(VALUE_FACTORIES["frame"]).bind(), reuse=runs["completed-frame"]
    )
    assert run.result(timeout=60).equals(create_frame())
    print("reused:", run.get_info().reused_count, client.list_usage())
    print(f"verified run_count={len(runs)}")


def main():
    run_step = {"create": create_runs, "open": verify_runs}[sys.argv[1]]
    directory = Path(sys.argv[2])
    if "CARAVEL_CLUSTER" in os.environ:
        with caravel.connect() as client:
            return run_step(client, directory)
    with (
        caravel.LocalCluster(workers=2, slots=4, shards=2, directory=directory / "data") as cluster,
        cluster.connect() as client,
    ):
        run_step(client, directory)
        if run_step is create_runs:
            for node in cluster.list_nodes():
                os.kill(node.pid, signal.SIGKILL)


if __name__ == "__main__":
    main()
