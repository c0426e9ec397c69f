"""The user's function shares a task with its write, unless it reads what the graph writes."""

import os
from unittest import mock

import dask
import dask.array as da
import dask.bag as db
import dask.dataframe as dd
import numpy as np
import pandas as pd
import pytest
import xarray as xr
import zarr

import caravel

TIMEOUT_S = 120
PARTITION_COUNT = 4


class FirstWriteError(Exception):
    pass


def create_files(directory):
    paths = [directory / f"{index}.csv" for index in range(PARTITION_COUNT)]
    for path in paths:
        path.write_text("value\n0\n")
    return paths


def read_files(paths):
    return {path.read_text() for path in paths}


def build_update(directory, reads_target=True):
    """The paths are computed, so only the running task can notice the read."""
    reversed_directory = str(directory)[::-1]

    def increment_table(index):
        if not reads_target:
            return pd.DataFrame({"value": [1]})
        return pd.read_csv(os.path.join(reversed_directory[::-1], f"{index}.csv")) + 1

    return dd.from_map(increment_table, range(PARTITION_COUNT), meta={"value": int})


@pytest.mark.parametrize("reads_target", [False, True])
def test_only_a_read_of_the_target_adds_a_task(client, tmp_path, reads_target):
    paths = create_files(tmp_path)
    writes = build_update(tmp_path, reads_target).to_csv(paths, index=False, compute=False)
    run = client.submit(writes)
    assert run.result(TIMEOUT_S) == list(map(str, paths))
    assert read_files(paths) == {"value\n1\n"}
    returned_tasks = [task for task in run.list_tasks() if task.parent_index is not None]
    assert len(returned_tasks) == PARTITION_COUNT * reads_target


def test_repeat_after_the_write_does_not_read_again(client, tmp_path):
    def fail_once(path):
        if not os.path.exists(f"{path}.failed"):
            open(f"{path}.failed", "x").close()
            raise FirstWriteError
        return path

    paths = create_files(tmp_path)
    writes = build_update(tmp_path).to_csv(paths, index=False, compute=False)
    # Without the marker's barrier, the successor is in the write's task, and repeats it.
    with mock.patch("caravel.graph.dask_adapter.barriers._is_user_function", return_value=False):
        run = client.submit(list(map(dask.delayed(fail_once), writes)))
    run.result(TIMEOUT_S)
    assert read_files(paths) == {"value\n1\n"}


def test_lazy_partition_of_an_open_target_is_read_before_the_write(client, tmp_path):
    def increment_lines(indices):
        file = open(os.path.join(reversed_directory[::-1], f"{indices[0]}.csv"))  # noqa: SIM115
        return iterate_texts(file)

    def iterate_texts(file):
        with file:
            yield f"{file.read()}1"

    paths, reversed_directory = create_files(tmp_path), str(tmp_path)[::-1]
    bag = db.from_sequence(range(PARTITION_COUNT), 1).map_partitions(increment_lines)
    client.submit(bag.to_textfiles(list(map(str, paths)), compute=False)).result(TIMEOUT_S)
    assert read_files(paths) == {"value\n0\n1"}


def test_update_may_run_beside_client_steps(client, tmp_path):
    (directory := tmp_path / "tables").mkdir()
    paths, dataset = create_files(directory), xr.Dataset({"rain": ("x", da.ones(4, chunks=2))})
    writes = build_update(directory).to_csv(paths, index=False, compute=False)
    netcdf_write = dataset.to_netcdf(tmp_path / "rain.nc", compute=False)
    results = dask.compute(writes, netcdf_write, scheduler=client.get)
    assert results[0] == list(map(str, paths))
    assert read_files(paths) == {"value\n1\n"}


def test_update_above_the_task_limit_fails_before_its_first_write(client, tmp_path):
    def increment_chunk(block_id=None):
        return zarr.open_array(reversed_path[::-1])[block_id[0] : block_id[0] + 1] + 1

    reversed_path = str(tmp_path)[::-1]
    target = zarr.create_array(tmp_path, shape=20, chunks=(1,), dtype=float)
    source = da.map_blocks(increment_chunk, chunks=((1,) * 20,), meta=np.ones(0))
    with mock.patch("caravel.graph.traversal.MAX_TASK_COUNT", 30):
        run = client.submit(da.store(source, target, lock=False, compute=False))
    with pytest.raises(caravel.RunFailedError, match="use larger chunks"):
        run.result(TIMEOUT_S)
    assert not target[:].any()


def test_update_may_use_local_classes_and_functions(client, tmp_path):
    class Label:
        def __init__(self, value):
            self.value = value

        def __str__(self):
            return f"label-{self.value}"

    paths = create_files(tmp_path)
    frame = build_update(tmp_path).map(Label, meta={"value": object})
    options = {"index": False, "compute_kwargs": {"scheduler": client.get}}
    frame.to_csv(f"{tmp_path}/*.csv", name_function=lambda index: str(index), **options)
    assert read_files(paths) == {"value\nlabel-1\n"}


def test_parquet_update_writes_its_metadata(client, tmp_path):
    def increment_table(index):
        with open(os.path.join(reversed_directory[::-1], f"part.{index}.parquet"), "rb") as file:
            return pd.read_parquet(file) + 1

    reversed_directory, table = str(tmp_path)[::-1], pd.DataFrame({"value": [0, 0]})
    dd.from_pandas(table, 2).to_parquet(tmp_path, compute_kwargs={"scheduler": "sync"})
    frame = dd.from_map(increment_table, range(2), meta=table[:0])
    frame.to_parquet(tmp_path, write_metadata_file=True, compute_kwargs={"scheduler": client.get})
    assert dd.read_parquet(tmp_path).value.compute(scheduler="sync").tolist() == [1, 1]
    assert (tmp_path / "_metadata").exists()
