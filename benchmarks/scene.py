"""Time the map pipeline of `examples/` on a generated scene, beside a sequential run.

Run it with `PYTHONPATH=examples`.
"""

import argparse
import contextlib
import statistics
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import numpy as np
from map_steps import Tile
from satellite_maps import build_maps
from synthetic_scene import generate_scene

import caravel
from benchmarks.engines import add_engine_arguments, load_engine
from benchmarks.harness.load import connect_client
from benchmarks.workloads.scene_graph import convert_nodes


@contextlib.contextmanager
def start_engine(options: argparse.Namespace) -> Iterator[Callable[[caravel.Node[Tile]], Tile]]:
    """Yield a function that submits a graph and returns its output."""
    with contextlib.closing(load_engine(options.engine).start_cluster(options)) as cluster:
        if options.engine == "caravel":
            with caravel.connect(cluster.address) as client:
                yield lambda node: client.submit(node).result()
        else:
            with contextlib.closing(connect_client(options, cluster.address)) as client:
                yield lambda node: client.compute_last_key(convert_nodes(node))


def measure_scene(options: argparse.Namespace, scene_path: Path) -> None:
    with start_engine(options) as compute_maps:
        for tile_size in options.tile_sizes:
            graph = build_maps(str(scene_path), tile_size)
            start_time = time.monotonic()
            expected = caravel.run_sequential(graph)
            sequential_s = time.monotonic() - start_time
            times_s = []
            for _ in range(options.repeats + 1):
                start_time = time.monotonic()
                mosaic = compute_maps(graph)
                times_s.append(time.monotonic() - start_time)
                if not np.array_equal(mosaic.data, expected.data):
                    raise AssertionError(f"{tile_size=}: the maps differ from the sequential run's")
            first_s, *times_s = times_s
            print(
                f"{tile_size=}: {statistics.median(times_s):.3f} s ({min(times_s):.3f} to "
                f"{max(times_s):.3f}), first {first_s:.3f} s, sequential {sequential_s:.3f} s",
                flush=True,
            )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_engine_arguments(parser, workers=4, slots=8)
    parser.add_argument("--scene", type=Path, help="generated if absent; default: a temporary file")
    parser.add_argument("--scene-size", type=int, default=10_980, help="of a generated scene")
    parser.add_argument("--tile-sizes", type=int, nargs="+", default=[512, 1024], help="pixels")
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        scene_path = options.scene or Path(directory, "scene.tif")
        if not scene_path.exists():
            generate_scene(scene_path, options.scene_size)
        measure_scene(options, scene_path)


if __name__ == "__main__":
    main()
