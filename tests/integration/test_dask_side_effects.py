import os
import shutil
import signal

import dask
import dask.array as da
import dask.dataframe as dd
import numpy as np
import pandas as pd
import pytest
import xarray as xr
import zarr

import caravel
from caravel.graph.dask_adapter.compiler import compile_dask_graph


@pytest.fixture(autouse=True)
def install_scheduler(client):
    with dask.config.set(scheduler=client.get):
        yield


TABLE = pd.DataFrame({"area": np.arange(12.0)})


def test_single_csv_file_has_each_row_once_if_a_writing_executor_would_die(tmp_path):
    client_pid, marker_path = os.getpid(), tmp_path / "died"

    def format_or_die(value):
        if value == 25_000 and os.getpid() != client_pid and not marker_path.exists():
            marker_path.touch()
            os.kill(os.getpid(), signal.SIGKILL)
        return f"{value:.200f}"  # Long rows overflow the write buffer before the crash.

    table = pd.DataFrame({"area": np.arange(30_000.0)})
    options = {"single_file": True, "index": False, "chunksize": 1000}
    # With literal partitions, all writes would fuse into one task that starts by truncating.
    dd.from_pandas(table, npartitions=3).abs().to_csv(
        tmp_path / "table.csv", float_format=format_or_die, **options
    )
    pd.testing.assert_frame_equal(pd.read_csv(tmp_path / "table.csv"), table)


def test_sql_rows_are_computed_by_workers_and_inserted_by_the_client(tmp_path):
    uri, inserting_pids = f"sqlite:///{tmp_path}/table.sqlite", []

    def insert_rows(table, connection, keys, rows):
        inserting_pids.append(os.getpid())
        connection.execute(table.table.insert().values(list(rows)))

    frame = dd.from_pandas(TABLE, npartitions=3)
    frame = frame.map_partitions(lambda partition: partition.assign(pid=os.getpid()))
    frame.to_sql("fields", uri, index=False, method=insert_rows)
    table = pd.read_sql("fields", uri)
    assert table.area.equals(TABLE.area)
    assert inserting_pids == [os.getpid()] * 3
    assert os.getpid() not in set(table.pid)


def test_appends_read_their_partitions_a_few_at_a_time(tmp_path):
    path = tmp_path / "table.csv"
    path.touch()
    frame = dd.from_pandas(TABLE, npartitions=12) + 1
    [write] = frame.to_csv(path, single_file=True, header=False, mode="a", compute=False)
    row_counts = []

    def read_input(index):
        row_counts.append(len(path.read_text().splitlines()))
        return TABLE[:1]

    steps = compile_dask_graph(write.dask, write.key).client_steps
    steps.compute_outputs(write.key, map(read_input, range(12)))
    assert all(index - row_count <= 2 for index, row_count in enumerate(row_counts))
    assert len(row_counts) == len(path.read_text().splitlines()) == 12


def test_failed_run_appends_nothing_and_other_outputs_are_returned(tmp_path):
    frame, path = dd.from_pandas(TABLE, npartitions=2), tmp_path / "table.csv"
    failing_frame = frame.map_partitions(lambda partition: partition.loc[[0]], meta=TABLE)
    with pytest.raises(KeyError):
        failing_frame.to_csv(path, single_file=True, compute_kwargs={"retries": 0})
    assert not path.exists()
    writes = frame.to_csv(path, single_file=True, compute=False)
    assert dask.compute(writes, frame.area.sum()) == ([str(path)], 66)


def test_zarr_regions_of_one_graph_may_not_share_a_chunk(tmp_path):
    def write_regions(length, paths):
        dataset = xr.Dataset({"red": (("time", "x"), da.ones((length, 3)))})
        regions = [{"time": slice(start, start + length)} for start in (0, length)]
        dask.compute(
            [
                dataset.to_zarr(path, region=region, mode="a", compute=False)
                for path, region in zip(paths, regions, strict=True)
            ]
        )

    path, other_path, link_path = (tmp_path / name for name in ("a.zarr", "b.zarr", "link.zarr"))
    link_path.symlink_to(path)
    for item in (path, other_path):
        xr.Dataset({"red": (("time", "x"), da.zeros((8, 3), chunks=4))}).to_zarr(
            item, compute=False
        )
    for paths in ([path, path], [path, link_path]):
        with pytest.raises(caravel.GraphError, match=r"shape=\(4, 3\)"):
            write_regions(2, paths)
    write_regions(2, [path, other_path])
    write_regions(4, [path, path])
    assert (zarr.open_array(path / "red")[:] == 1).all()


def test_zarr_regions_of_a_target_that_a_task_opens_are_checked(tmp_path):
    array = zarr.create_array(tmp_path / "map.zarr", shape=(4, 3), chunks=(2, 3), dtype=int)
    target = dask.delayed(zarr.open_array)(str(tmp_path / "map.zarr"))

    def write_rows(*row_indices):
        regions = [(index, slice(None)) for index in row_indices]
        da.store([da.ones(3), da.full(3, 2)], [target] * 2, regions=regions, lock=False, retries=0)

    with pytest.raises(caravel.GraphError, match="one region at a time"):
        write_rows(0, 1)
    write_rows(1, 2)
    assert array[:, 0].tolist() == [0, 1, 2, 0]


@pytest.mark.parametrize(
    ("partition_count", "build_frame"),
    [
        (3, lambda frame: frame.shuffle("zone", ignore_index=True)),
        (3, lambda frame: frame.shuffle("zone", ignore_index=True, npartitions=5)),
        (3, lambda frame: frame.sort_values("area", ignore_index=True)),
        (3, lambda frame: frame.drop_duplicates("area", split_out=2)),
        (9, lambda frame: frame.shuffle("area", ignore_index=True, max_branch=2)),
        (9, lambda frame: frame.shuffle("area", max_branch=2).partitions[3:8]),
        (9, lambda frame: frame.shuffle("area", max_branch=2, npartitions=12).partitions[3:8]),
    ],
)
def test_shuffle_has_the_rows_and_index_of_the_local_scheduler(partition_count, build_frame):
    index = pd.date_range("2024-01-01", periods=90, name="time")
    table = pd.DataFrame({"zone": np.arange(90) % 3, "area": np.arange(90) * 37 % 101}, index)
    frame = build_frame(dd.from_pandas(table, npartitions=partition_count))
    expected = frame.compute(scheduler="sync")
    pd.testing.assert_frame_equal(frame.compute().sort_values("area"), expected.sort_values("area"))


FRAME = dd.from_pandas(TABLE, npartitions=2)
ARRAY = da.arange(12, chunks=6)
WRITERS = {
    "csv": FRAME.to_csv,
    "json": FRAME.to_json,
    "parquet": FRAME.to_parquet,
    "orc": FRAME.to_orc,
    "text": FRAME.to_bag().map(str).to_textfiles,
    "npy": lambda path: da.to_npy_stack(path, ARRAY),
    "zarr": ARRAY.to_zarr,
    "xarray": lambda path: xr.Dataset({"area": ("x", ARRAY)}).to_zarr(path, consolidated=False),
}


def list_files(directory):
    return {path.relative_to(directory) for path in directory.rglob("*") if path.is_file()}


@pytest.mark.parametrize("format_name", WRITERS)
def test_writer_leaves_the_same_files_as_with_dask(tmp_path, format_name):
    WRITERS[format_name](str(tmp_path / "actual"))
    with dask.config.set(scheduler="sync"):
        WRITERS[format_name](str(tmp_path / "expected"))
    assert list_files(tmp_path / "actual") == list_files(tmp_path / "expected")


@pytest.mark.parametrize("has_directory", [False, True])
@pytest.mark.parametrize("format_name", WRITERS)
def test_worker_with_other_storage_writes_nothing(client, tmp_path, format_name, has_directory):
    output_directory, worker_directory = tmp_path / "table", tmp_path / "worker"
    worker_directory.mkdir()

    def compute_on_other_storage(dsk, keys, **options):
        shutil.copytree(output_directory, worker_directory / "table")
        graph = compile_dask_graph(dsk, keys, retries=0)
        shutil.rmtree(output_directory)
        if has_directory:
            shutil.copytree(worker_directory / "table", output_directory)
        return client.submit(graph.outputs).result(timeout=60)

    with (
        dask.config.set(scheduler=compute_on_other_storage),
        pytest.raises(caravel.RunFailedError, match="not on this worker"),
    ):
        WRITERS[format_name](str(output_directory))
    assert output_directory.exists() == has_directory
    assert list_files(output_directory) <= list_files(worker_directory / "table")


def test_submitted_writes_remove_their_markers(client, tmp_path):
    writes = [FRAME.to_parquet(tmp_path / name, compute=False) for name in "ab"]
    assert client.submit([ARRAY.sum(), *writes]).result(timeout=60)[0] == 66
    assert {path.suffix for path in list_files(tmp_path)} == {".parquet"}


def test_failed_write_removes_its_marker(tmp_path):
    frame = FRAME.map_partitions(lambda partition: 1 / 0, meta=TABLE)
    with pytest.raises(ZeroDivisionError):
        frame.to_parquet(tmp_path, compute_kwargs={"retries": 0})
    assert not list_files(tmp_path)
