"""A repeated idempotency key writes again only if the target has lost the data of its run."""

import time

import dask
import dask.array as da
import dask.dataframe as dd
import numpy as np
import pandas as pd
import pytest
import xarray as xr
import zarr

import caravel
from caravel.graph.dask_adapter.birth_times import read_birth_time

TIMEOUT_S = 120


@pytest.fixture(autouse=True)
def require_birth_times(tmp_path):
    if read_birth_time(str(tmp_path)) is None:
        pytest.skip("the file system has no birth times")


def build_dataset():
    """`mask` has only fill values."""
    rain, mask = da.ones(4, chunks=2), da.full(4, np.nan, chunks=2)
    return xr.Dataset({"rain": ("x", rain), "mask": ("x", mask)})


def build_write(kind, path):
    if kind == "parquet":
        frame = dd.from_pandas(pd.DataFrame({"rain": [1.0] * 4}), npartitions=2)
        return frame.to_parquet(path, overwrite=True, compute=False)
    if kind == "array":
        return da.ones(4, chunks=2).to_zarr(
            zarr.open_array(path, mode="w", shape=4, chunks=2), compute=False
        )
    return build_dataset().to_zarr(path, mode="w", compute=False, consolidated=False)


def read_total(kind, path):
    if kind == "parquet":
        return sum(pd.read_parquet(item).rain.sum() for item in path.glob("*.parquet"))
    return zarr.open_array(path if kind == "array" else path / "rain")[:].sum()


def run_with_key(client, write, path):
    run = client.submit(write, idempotency_key=str(path)[-100:])
    run.result(TIMEOUT_S)
    return run


@pytest.mark.parametrize("kind", ["array", "dataset", "parquet"])
def test_only_a_repeat_that_empties_the_target_runs_again(client, tmp_path, kind):
    path = tmp_path / "output"
    for index in range(3):
        run = run_with_key(client, write := build_write(kind, path), path)
        assert (run.is_repeat, read_total(kind, path)) == (False, 4)
        repeat = run_with_key(client, write, path)
        assert (repeat.is_repeat, repeat.id) == (True, run.id)
        if index == 1:
            run.delete()
            time.sleep(1.05)  # The ID of a deleted run has its time in whole seconds.


def test_repeated_compute_writes_again(client, tmp_path):
    for _ in range(2):
        write = build_write("dataset", tmp_path)
        write.compute(scheduler=client.get, idempotency_key=str(tmp_path)[-100:])
        assert read_total("dataset", tmp_path) == 4


def test_each_region_of_a_replaced_array_is_written_again(client, tmp_path):
    for _ in range(2):
        target = zarr.open_array(tmp_path, mode="w", shape=4, chunks=2)
        for start in 0, 2:
            write = da.store(da.ones(2), target, False, (slice(start, start + 2),), compute=False)
            run_with_key(client, write, tmp_path / str(start))
        assert target[:].tolist() == [1] * 4


def test_write_of_fill_values_is_not_repeated(client, tmp_path):
    target = zarr.open_array(tmp_path, mode="w", shape=4, chunks=2)
    write = da.zeros(4, chunks=2).to_zarr(target, compute=False)
    assert run_with_key(client, write, tmp_path).id == run_with_key(client, write, tmp_path).id


@pytest.mark.parametrize("kind", ["array", "parquet"])
def test_unfinished_run_is_replaced_only_if_its_directory_is(client, tmp_path, kind):
    def submit_write(write, **options):
        return client.submit(write, idempotency_key=str(tmp_path)[-100:], **options)

    run = submit_write(write := build_write(kind, tmp_path), pool="without-workers")
    try:
        assert submit_write(write).id == run.id
        time.sleep(1.05)  # The ID of a run has its time in whole seconds.
        submit_write(build_write(kind, tmp_path)).result(TIMEOUT_S)
        assert read_total(kind, tmp_path) == 4
    finally:
        run.cancel()


def test_update_in_the_same_graph_is_not_repeated(client, tmp_path):
    counts = zarr.open_array(tmp_path / "counts", mode="w", shape=2, chunks=2)

    def run_writes():
        update = (da.from_zarr(counts) + 1).to_zarr(counts, compute=False)
        run_with_key(client, [update, build_write("array", tmp_path / "output")], tmp_path)

    run_writes()
    with pytest.raises(caravel.InvalidArgumentError, match=r"emptied_paths=\[.*output'\]"):
        run_writes()
    assert counts[:].tolist() == [1, 1]


def test_repeated_append_reports_the_extended_target(client, tmp_path):
    def append_dataset():
        write = build_dataset().to_zarr(tmp_path, append_dim="x", compute=False, consolidated=False)
        run_with_key(client, write, tmp_path)

    build_write("dataset", tmp_path).compute(scheduler="sync")
    append_dataset()
    with pytest.raises(caravel.IdempotencyKeyError, match="append_dim has extended"):
        append_dataset()
    assert zarr.open_array(tmp_path / "rain")[:8].tolist() == [1] * 8


@pytest.mark.parametrize("kind", ["dataset", "parquet"])
def test_successor_of_an_emptied_target_is_not_repeated(client, tmp_path, kind):
    def append_line(_write):
        with open(tmp_path / "log", "a") as file:
            file.write("done\n")

    def run_successor():
        write = build_write(kind, tmp_path / "output")
        run_with_key(client, dask.delayed(append_line, pure=True)(write), tmp_path)

    run_successor()
    log = (tmp_path / "log").read_text()
    with pytest.raises(caravel.InvalidArgumentError, match="emptied_paths"):
        run_successor()
    assert (tmp_path / "log").read_text() == log


def test_dataset_is_written_again_without_birth_times(client, tmp_path, monkeypatch):
    monkeypatch.setattr("caravel.graph.dask_adapter.overwrites.read_birth_time", lambda path: None)
    for _ in range(2):
        run = run_with_key(client, write := build_write("dataset", tmp_path), tmp_path)
        assert run_with_key(client, write, tmp_path).id == run.id
        assert read_total("dataset", tmp_path) == 4


@pytest.mark.xfail(strict=True, reason="N537: an emptied Parquet directory needs a birth time")
def test_parquet_is_written_again_without_birth_times(client, tmp_path, monkeypatch):
    monkeypatch.setattr("caravel.graph.dask_adapter.overwrites.read_birth_time", lambda path: None)
    for _ in range(2):
        run_with_key(client, build_write("parquet", tmp_path), tmp_path)
    assert read_total("parquet", tmp_path) == 4


def test_region_without_chunks_is_not_written_again_without_file_times(
    client, tmp_path, monkeypatch
):
    monkeypatch.setattr("caravel.graph.dask_adapter.overwrites.read_birth_time", lambda path: None)
    monkeypatch.setattr("caravel.graph.dask_adapter.overwrites._is_older_array", lambda *_: False)
    target = zarr.open_array(tmp_path, mode="w", shape=4, chunks=2)
    write = da.store(da.ones(2), target, False, (slice(0, 2),), compute=False)
    run = run_with_key(client, write, tmp_path)
    target[:2] = 0  # Zarr deletes the chunk.
    assert run_with_key(client, write, tmp_path).id == run.id
    assert not target[:].any()
