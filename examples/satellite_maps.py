"""Turn a multi-band GeoTIFF into crop (NDVI) and flood (NDWI) maps on a Caravel cluster."""

import argparse
import contextlib
import itertools
import sys
from pathlib import Path

import numpy as np
import rasterio
from map_steps import (
    Tile,
    classify_tile,
    compute_indices,
    load_tile,
    mask_tile,
    merge_tiles,
    smooth_tile,
)
from PIL import Image
from synthetic_scene import generate_scene

import caravel

DEFAULT_BANDS = 2, 3, 4
PALETTES = {
    "crop": [(255, 255, 255), (176, 150, 120), (226, 217, 140), (139, 191, 90), (35, 115, 55)],
    "flood": [(255, 255, 255), (226, 218, 200), (140, 195, 230), (25, 85, 170)],
}


def build_maps(
    path: str, tile_size: int = 256, bands: tuple[int, int, int] = DEFAULT_BANDS
) -> caravel.Node[Tile]:
    """Return the graph whose result has the crop classes and the flood classes as layers."""
    if tile_size < 1:
        raise ValueError(f"{tile_size=} must be at least 1")
    # Workers have another working directory.
    path = str(Path(path).resolve())
    with rasterio.open(path) as scene:
        if not set(bands) <= set(scene.indexes):
            raise ValueError(f"{path} has band_count={scene.count}, which excludes {bands=}")
        rows, columns = range(0, scene.height, tile_size), range(0, scene.width, tile_size)
    index_tiles = {
        origin: compute_indices.bind(
            mask_tile.bind(load_tile.bind(path, bands, *origin, tile_size))
        )
        for origin in itertools.product(rows, columns)
    }

    def bind_classes(row: int, column: int) -> caravel.Node[Tile]:
        offsets = itertools.product((-tile_size, 0, tile_size), repeat=2)
        origins = [(row + down, column + right) for down, right in offsets if down or right]
        neighbors = [index_tiles[origin] for origin in origins if origin in index_tiles]
        return classify_tile.bind(smooth_tile.bind(index_tiles[row, column], neighbors))

    strips = [merge_tiles.bind([bind_classes(row, column) for column in columns]) for row in rows]
    return caravel.reduce(merge_tiles, strips, arity=8)


def write_maps(mosaic: Tile, scene_path: Path, output_directory: Path) -> None:
    with rasterio.open(scene_path) as scene:
        profile = {name: scene.profile[name] for name in ("width", "height", "crs", "transform")}
    profile.update(driver="GTiff", count=1, dtype="uint8", nodata=0, compress="deflate")
    for classes, (name, palette) in zip(mosaic.data, PALETTES.items(), strict=True):
        path = output_directory / f"{name}_map.tif"
        with (
            caravel.write_atomically(path) as temporary_path,
            rasterio.open(temporary_path, "w", **profile) as output,
        ):
            output.write_colormap(1, dict(enumerate(palette)))
            output.write(classes, 1)
        with caravel.write_atomically(path.with_suffix(".png")) as temporary_path:
            Image.fromarray(np.array(palette, np.uint8)[classes]).save(temporary_path)
        print(f"Wrote {path} and {path.with_suffix('.png')}")


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scene", nargs="?", type=Path, help="default: a generated scene")
    parser.add_argument("--output-directory", type=Path, default=Path("output"))
    parser.add_argument("--cluster", help="a cluster file; default: a temporary local cluster")
    parser.add_argument("--tile-size", type=int, default=256, help="pixels")
    parser.add_argument("--scene-size", type=int, default=2048, help="of the generated scene")
    parser.add_argument(
        "--bands", type=int, nargs=3, default=DEFAULT_BANDS, metavar=("GREEN", "RED", "NIR")
    )
    return parser.parse_args()


def main() -> None:
    options = parse_options()
    options.output_directory.mkdir(parents=True, exist_ok=True)
    scene_path = options.scene or options.output_directory / "generated_scene.tif"
    if options.scene is None:
        generate_scene(scene_path, options.scene_size)
    graph = build_maps(str(scene_path), options.tile_size, tuple(options.bands))
    with contextlib.ExitStack() as stack:
        cluster_file = options.cluster
        if cluster_file is None:
            cluster = stack.enter_context(caravel.LocalCluster(workers=4, slots=2))
            cluster_file = cluster.cluster_file
        run = stack.enter_context(caravel.connect(cluster_file)).submit(graph, name="maps")
        print(f"Submitted run {run.id}")
        write_maps(run.result(progress=True), scene_path, options.output_directory)


if __name__ == "__main__":
    try:
        main()
    except (caravel.CaravelError, OSError, ValueError) as error:
        sys.exit(f"{type(error).__name__}: {error}")
