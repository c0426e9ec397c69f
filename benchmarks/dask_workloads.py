"""Time Dask collections on Caravel, or on Dask distributed through benchmarks/isolated."""

import argparse
import contextlib
import operator
import statistics
import time
from typing import Any

import dask
import dask.array as da
import dask.dataframe as dd
import numpy as np
import pandas as pd
import xarray as xr

import caravel
from benchmarks.engines import add_engine_arguments, load_engine


def generate_array(seed: int, shape: tuple[int, ...], chunks: Any) -> da.Array:
    return da.random.default_rng(seed).random(shape, chunks=chunks)


def build_tree_reduction(seed: int) -> Any:
    level: list[Any] = list(range(seed, seed + 4096))
    while len(level) > 1:
        level = list(map(dask.delayed(operator.add), level[::2], level[1::2]))
    return level[0]


def build_matrix_product(seed: int) -> da.Array:
    matrix = generate_array(seed, (6000, 6000), 1000)
    return (matrix @ matrix.T).sum()


def build_tall_skinny_qr(seed: int) -> da.Array:
    q, r = da.linalg.qr(generate_array(seed, (524_288, 64), (4096, 64)))
    return abs(q).sum() + abs(r).sum()


def build_svd(seed: int) -> da.Array:
    return da.linalg.svd_compressed(generate_array(seed, (10_000, 10_000), 1000), 5, seed=seed)[1]


def build_temporal_composite(seed: int) -> xr.DataArray:
    bands = generate_array(seed, (2, 96, 1024, 1024), (1, 1, 512, 512))
    times = pd.date_range("2020-01-01", periods=96, freq="4D")
    red, infrared = xr.DataArray(bands, {"time": times}, ("band", "time", "y", "x"))
    composite = ((infrared - red) / (infrared + red)).resample(time="QS").max()
    return composite.coarsen(y=4, x=4).mean()


def build_rechunk(seed: int) -> da.Array:
    """Turn 128 scenes of 8 MB into 128 time series."""
    series = generate_array(seed, (128, 1024, 1024), (1, 1024, 1024)).rechunk((128, 8, 1024))
    return series.map_blocks(np.max, axis=0, drop_axis=0, dtype=float).sum()


def build_halos(seed: int) -> da.Array:
    scene = generate_array(seed, (12_000, 12_000), 1000)
    return scene.map_overlap(np.roll, depth=8, boundary="none", shift=8, axis=0).sum()


def generate_observations(index: int, seed: int) -> pd.DataFrame:
    generator, count = np.random.default_rng([seed, index]), 200_000
    fields = generator.integers(0, 1_000_000, count)
    bands = {name: generator.random(count) for name in ("red", "nir", "swir")}
    return pd.DataFrame({"field": fields, **bands})


def summarize_fields(frame: pd.DataFrame) -> pd.Series:
    return pd.Series([frame["field"].nunique() + frame[["red", "nir", "swir"]].sum().sum()])


def build_shuffle(seed: int) -> Any:
    """Shuffle 128 partitions of 8 MB."""
    frame = dd.from_map(generate_observations, range(128), seed=seed)
    return frame.shuffle("field").map_partitions(summarize_fields, meta=(None, float)).sum()


WORKLOADS = {
    "tree_reduction": build_tree_reduction,
    "matrix_product": build_matrix_product,
    "tall_skinny_qr": build_tall_skinny_qr,
    "svd": build_svd,
    "temporal_composite": build_temporal_composite,
    "rechunk": build_rechunk,
    "halos": build_halos,
    "shuffle": build_shuffle,
}


def connect_client(engine_name: str, address: str) -> Any:
    if engine_name == "caravel":
        return caravel.connect(address)
    import distributed

    return distributed.Client(address, direct_to_workers=True, set_as_default=False)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, conflict_handler="resolve")
    add_engine_arguments(parser, workers=4, slots=4)
    parser.add_argument("--engine", choices=["caravel", "dask"], default="caravel")
    parser.add_argument("--workloads", nargs="+", choices=WORKLOADS, default=WORKLOADS)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--method", choices=["p2p", "tasks"], help="of rechunks and shuffles")
    options = parser.parse_args()
    method_names = ["array.rechunk.method", "dataframe.shuffle.method"] if options.method else []
    with (
        contextlib.closing(load_engine(options.engine).start_cluster(options)) as cluster,
        connect_client(options.engine, cluster.address) as client,
    ):
        for name in options.workloads:
            times_s, results = [], []
            for seed in range(options.repeats + 1):
                with dask.config.set(dict.fromkeys(method_names, options.method)):
                    collection = WORKLOADS[name](seed)
                    start_time = time.perf_counter()
                    results.append(collection.compute(scheduler=client.get))
                times_s.append(time.perf_counter() - start_time)
            for seed, result in enumerate(results):
                expected = WORKLOADS[name](seed).compute(scheduler="threads")
                np.testing.assert_allclose(result, expected)
            first_s, *times_s = times_s
            print(
                f"{options.engine} {name}: {statistics.median(times_s):.2f} s "
                f"({min(times_s):.2f} to {max(times_s):.2f}), first {first_s:.2f} s",
                flush=True,
            )


if __name__ == "__main__":
    main()
