"""A file that a task leaves open has the task's data when the task commits."""

import bz2
import concurrent.futures
import gzip
import io
import lzma
import os
import resource
import signal
import sys
import tarfile
import zipfile

import pytest

import caravel

TIMEOUT_S = 120


@pytest.fixture(scope="module")
def cluster():
    with caravel.LocalCluster(workers=1, slots=1, shards=1, memory_limit=320 * 2**20) as cluster:
        yield cluster


def write_row(file):
    file.write(b"row")
    return file


def write_zip_member(path):
    archive = zipfile.ZipFile(path, "w", zipfile.ZIP_DEFLATED)
    member = io.TextIOWrapper(archive.open("rows", "w"))
    member.write("row")
    return archive, member


def write_tar_member(path):
    archive, member = tarfile.open(path, "w:gz"), tarfile.TarInfo("rows")  # noqa: SIM115
    member.size = 3
    archive.addfile(member, io.BytesIO(b"row"))
    return archive


def read_tar_member(path):
    with tarfile.open(path) as archive:
        return archive.extractfile("rows").read()


def write_parquet(path):
    import pyarrow.parquet

    table = pyarrow.table({"rows": [b"row"]})
    writer = pyarrow.parquet.ParquetWriter(path, table.schema)
    writer.write_table(table)
    return writer


def read_parquet(path):
    import pyarrow.parquet

    return pyarrow.parquet.read_table(path)["rows"][0].as_py()


def write_hdf5(path):
    import h5py

    return h5py.File(path, "w").create_dataset("rows", data=list(b"row"), dtype="u1")


def write_netcdf(path):
    import netCDF4

    dataset = netCDF4.Dataset(path, "w")
    dataset.createDimension("x", 3)
    dataset.createVariable("rows", "u1", ["x"])[:] = list(b"row")
    return dataset


def read_hdf5(path):
    import h5py

    with h5py.File(io.BytesIO(path.read_bytes())) as file:
        return file["rows"][:].tobytes()


def write_raster(path):
    import numpy as np
    import rasterio

    transform = rasterio.Affine.scale(2)
    dataset = rasterio.open(path, "w", "GTiff", 3, 1, 1, dtype="uint8", transform=transform)
    dataset.write(np.array([[list(b"row")]], "uint8"))
    return dataset


def read_raster(path):
    import rasterio

    with rasterio.open(path) as dataset:
        return dataset.read().tobytes()


def write_in_reference_cycle(path):
    cycle = [write_row(path.open("wb"))]
    cycle.append(cycle)


def write_arrow_stream(path, **options):
    import pyarrow

    return write_row(pyarrow.output_stream(path, **options))


def write_arrow_file(path):
    import pyarrow

    table = pyarrow.table({"rows": [b"row"]})
    writer = pyarrow.ipc.new_file(path, table.schema)
    writer.write_table(table)
    return writer


def read_arrow_file(path):
    import pyarrow

    return pyarrow.ipc.open_file(path).read_all()["rows"][0].as_py()


def write_remote_file(path):
    """Like a file of s3fs, it has no descriptor, and `close` uploads it."""
    import fsspec

    class RemoteFile(fsspec.spec.AbstractBufferedFile):
        def _upload_chunk(self, final=False):
            path.write_bytes(self.buffer.getvalue())

    file = RemoteFile(fsspec.AbstractFileSystem(), "bucket/rows", "wb")
    return write_row(io.BufferedWriter(gzip.GzipFile(fileobj=file, mode="wb")))


FORMATS = {
    "arrow": (lambda x: write_arrow_stream(x, buffer_size=4096), lambda x: x.read_bytes()),
    "arrow_gzip": (
        lambda x: write_arrow_stream(x, compression="gzip"),
        lambda x: gzip.decompress(x.read_bytes()),
    ),
    "arrow_ipc": (write_arrow_file, read_arrow_file),
    "remote": (write_remote_file, lambda path: gzip.decompress(path.read_bytes())),
    "cycle": (write_in_reference_cycle, lambda path: path.read_bytes()),
    "gzip": (
        lambda x: write_row(gzip.GzipFile(x, "wb")),
        lambda x: gzip.decompress(x.read_bytes()),
    ),
    "bz2": (lambda x: write_row(bz2.BZ2File(x, "wb")), lambda x: bz2.decompress(x.read_bytes())),
    "lzma": (
        lambda x: write_row(lzma.LZMAFile(x, "wb")),  # noqa: SIM115
        lambda x: lzma.decompress(x.read_bytes()),
    ),
    "zip": (write_zip_member, lambda path: zipfile.Path(path, "rows").read_bytes()),
    "tar": (write_tar_member, read_tar_member),
    "parquet": (write_parquet, read_parquet),
    "hdf5": (write_hdf5, read_hdf5),
    "netcdf": (write_netcdf, read_hdf5),
    "raster": (write_raster, read_raster),
}


@pytest.mark.parametrize("format_name", FORMATS)
def test_file_left_open_is_readable_after_its_run(client, tmp_path, format_name):
    write_file, read_file = FORMATS[format_name]

    @caravel.task(retries=0)
    def keep_file(path):
        sys.kept_file = write_file(path)

    client.submit(keep_file.bind(tmp_path / "data")).result(TIMEOUT_S)
    assert read_file(tmp_path / "data") == b"row"


def test_tasks_append_through_a_kept_compressed_file(client, tmp_path):
    @caravel.task(retries=0)
    def append_row(previous):
        if not hasattr(sys, "kept_file"):
            sys.kept_file = gzip.open(tmp_path / "rows.gz", "at")  # noqa: SIM115
        sys.kept_file.write("row")

    client.submit(append_row.bind(append_row.bind(append_row.bind(None)))).result(TIMEOUT_S)
    assert gzip.decompress((tmp_path / "rows.gz").read_bytes()) == b"row" * 3


def test_closed_arrow_writer_gets_no_second_footer(client, tmp_path):
    @caravel.task(retries=0)
    def keep_closed_writer(path):
        sys.kept_file = write_arrow_file(path)
        sys.kept_file.close()
        return path.read_bytes()

    data = client.submit(keep_closed_writer.bind(tmp_path / "data")).result(TIMEOUT_S)
    assert (tmp_path / "data").read_bytes() == data


def test_tasks_append_through_a_kept_arrow_stream(client, tmp_path):
    @caravel.task(retries=0)
    def append_row(previous):
        import pyarrow

        if not hasattr(sys, "kept_stream"):
            sys.kept_stream = pyarrow.output_stream(tmp_path / "rows", buffer_size=4096)
        write_row(sys.kept_stream)

    client.submit(append_row.bind(append_row.bind(append_row.bind(None)))).result(TIMEOUT_S)
    assert (tmp_path / "rows").read_bytes() == b"row" * 3


@pytest.mark.xfail(strict=True, reason="N64: only its finalizer writes an unlisted writer's buffer")
def test_unlisted_writer_is_written_out(client, tmp_path):
    @caravel.task(retries=0)
    def keep_writer():
        class Writer:
            def __del__(self):
                os.write(descriptor, b"row")

        descriptor = os.open(tmp_path / "rows", os.O_WRONLY | os.O_CREAT)
        sys.kept_writer = Writer()

    client.submit(keep_writer.bind()).result(TIMEOUT_S)
    assert (tmp_path / "rows").read_text() == "row"


def test_second_wrapper_of_an_open_descriptor_is_flushed(client, tmp_path):
    @caravel.task(retries=0)
    def open_descriptor():
        return os.open(tmp_path / "rows", os.O_WRONLY | os.O_CREAT)

    @caravel.task(retries=0)
    def wrap_descriptor(descriptor):
        sys.kept_file = write_row(os.fdopen(descriptor, "wb"))

    client.submit(wrap_descriptor.bind(open_descriptor.bind())).result(TIMEOUT_S)
    assert (tmp_path / "rows").read_text() == "row"


def test_failed_flush_fails_the_task(client, tmp_path):
    @caravel.task(retries=0)
    def exceed_size_limit():
        signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
        resource.setrlimit(resource.RLIMIT_FSIZE, (1, 1))
        sys.kept_file = write_row((tmp_path / "rows").open("wb"))

    with pytest.raises(caravel.RunFailedError, match=r"cannot flush a file.*File too large"):
        client.submit(exceed_size_limit.bind()).result(TIMEOUT_S)


def test_threads_of_short_tasks_replace_files_atomically(client, tmp_path):
    def replace_file(path):
        for text in "old", "new":
            with caravel.write_atomically(path) as temporary_path:
                temporary_path.write_text(text)

    @caravel.task(retries=0)
    def replace_files(index):
        with concurrent.futures.ThreadPoolExecutor(2) as pool:
            list(pool.map(replace_file, [tmp_path / f"{index}-{name}" for name in "ab"]))
        return bytes(100_000 * (index % 2))

    client.submit(replace_files.map(range(10))).result(TIMEOUT_S)
    assert [path.read_text() for path in tmp_path.iterdir()] == ["new"] * 20
