"""Time the ways in which a Dask job ends on Caravel: persist, submit and the file writers."""

import argparse
import contextlib
import statistics
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

import dask
import dask.array as da
import numpy as np
import rasterio
import rioxarray
import xarray as xr

import caravel
from benchmarks.engines import add_engine_arguments, load_engine

# Each operation returns a function that reads its result back, which is not timed.
Reader = Callable[[], np.ndarray]


def build_band(size: int, seed: int) -> xr.DataArray:
    """Return the median of 5 scenes, in float32 chunks of at most 16 MiB."""
    chunk_size = min(size // 2, 2048)
    generator, chunks = da.random.default_rng(seed), (5, chunk_size, chunk_size)
    scenes = generator.random((5, size, size), np.float32, chunks=chunks)
    band = xr.DataArray(da.median(scenes, axis=0), dims=("y", "x"), name="red")
    return band.rio.write_transform(rasterio.Affine(10, 0, 0, 0, -10, 0))


def list_operations(
    client: caravel.Client, band: xr.DataArray, directory: Path
) -> list[Callable[[], Reader]]:
    persisted_bands = []

    def compute_band() -> Reader:
        return band.compute().to_numpy

    def submit_band() -> Reader:
        return client.submit(band).result().to_numpy

    def persist_band() -> Reader:
        persisted_bands.append(band.persist())
        return persisted_bands[0].to_numpy

    def sum_persisted_band() -> Reader:
        return persisted_bands.pop().sum(dtype=float).compute().to_numpy

    def store_in_memory() -> Reader:
        da.store(band.data, target := np.empty(band.shape, band.dtype))
        return target.view

    def write_netcdf() -> Reader:
        band.to_netcdf(directory / "map.nc")
        return lambda: xr.load_dataset(directory / "map.nc").red.values

    def write_geotiff() -> Reader:
        band.rio.to_raster(directory / "map.tif", lock=True, tiled=True)
        return lambda: rioxarray.open_rasterio(directory / "map.tif").values

    def compute_then_write_netcdf() -> Reader:
        band.compute().to_netcdf(directory / "computed.nc")
        return lambda: xr.load_dataset(directory / "computed.nc").red.values

    def write_netcdf_with_threads() -> Reader:
        with dask.config.set(scheduler="threads"):
            return write_netcdf()

    return [
        *(compute_band, submit_band, persist_band, sum_persisted_band, store_in_memory),
        *(write_netcdf, write_geotiff, compute_then_write_netcdf, write_netcdf_with_threads),
    ]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, conflict_handler="resolve")
    add_engine_arguments(parser, workers=4, slots=4)
    parser.add_argument("--engine", choices=["caravel"], default="caravel")
    parser.add_argument("--sizes", nargs="+", type=int, default=[512, 12_288], help="in pixels")
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    times_s: dict[tuple[int, str], list[float]] = {}
    with (
        contextlib.closing(load_engine("caravel").start_cluster(options)) as cluster,
        caravel.connect(cluster.address) as client,
        dask.config.set(scheduler=client.get),
    ):
        # The first round imports the libraries in the executors.
        for seed, size in enumerate([1024, *options.sizes * options.repeats]):
            band = build_band(size, seed)
            expected_sum = band.sum(dtype=float).compute(scheduler="threads")
            with tempfile.TemporaryDirectory() as directory:
                for operation in list_operations(client, band, Path(directory)):
                    start_time = time.perf_counter()
                    try:
                        read_result = operation()
                    except caravel.GraphError:  # An earlier release refuses it.
                        continue
                    if seed:
                        duration_s = time.perf_counter() - start_time
                        times_s.setdefault((size, operation.__name__), []).append(duration_s)
                    np.testing.assert_allclose(read_result().sum(dtype=float), expected_sum)
    for (size, name), samples in times_s.items():
        print(f"{size**2 * 4 / 1e6:.0f} MB {name}: {statistics.median(samples):.3f} s")


if __name__ == "__main__":
    main()
