"""Map a flood in one run whose tiles and number of iterations depend on the scene.

Usage: caravel submit examples/adaptive_flood_map.py:build_flood_map SCENE.tif OUTPUT.tif --wait
"""

from pathlib import Path

import numpy as np
import rasterio
from map_steps import Tile, compute_indices, load_tile, mask_tile
from rasterio.windows import Window

import caravel

BANDS = 2, 3, 4  # Green, red and near-infrared.
NDWI_LAYER = 1
MIN_WET_NDWI = 0.0
BIN_EDGES = np.linspace(-1, 1, 2001)
THRESHOLD_TOLERANCE = 1e-4


def build_flood_map(scene_path: str, output_path: str, tile_size: int = 256) -> caravel.Node:
    return select_wet_tiles.bind(Path(scene_path).resolve(), Path(output_path).resolve(), tile_size)


@caravel.task
def select_wet_tiles(scene_path: Path, output_path: Path, tile_size: int) -> caravel.Node:
    """Fan out over the tiles that show water in an overview."""
    with rasterio.open(scene_path) as scene:
        height, width = scene.shape
        overview = scene.read(BANDS, out_shape=(-(-height // 8), -(-width // 8)), masked=True)
    ndwi = compute_indices(mask_tile(Tile(0, 0, overview))).data[NDWI_LAYER]
    wet_pixels = np.argwhere(ndwi > MIN_WET_NDWI) * (height, width) // ndwi.shape
    origins = np.unique(wet_pixels // tile_size * tile_size, axis=0).tolist()
    tiles = [
        compute_indices.bind(mask_tile.bind(load_tile.bind(scene_path, BANDS, *origin, tile_size)))
        for origin in origins
    ]
    histogram = caravel.task(sum).bind([compute_histogram.bind(tile) for tile in tiles])
    threshold = refine_threshold.bind(histogram, MIN_WET_NDWI)
    flood_tiles = [classify_water.bind(tile, threshold) for tile in tiles]
    return write_flood_map.bind(flood_tiles, threshold, scene_path, output_path)


@caravel.task
def refine_threshold(histogram: np.ndarray, threshold: float) -> float | caravel.Node:
    """Move `threshold` to the middle between the mean NDWI of land and of water, until it stays."""
    centers = (BIN_EDGES[:-1] + BIN_EDGES[1:]) / 2
    weights = [histogram * (centers < threshold), histogram * (centers >= threshold)]
    if not all(map(np.any, weights)):
        return threshold
    middle = float(np.mean([np.average(centers, weights=item) for item in weights]))
    if abs(middle - threshold) < THRESHOLD_TOLERANCE:
        return middle
    return refine_threshold.bind(histogram, middle)


@caravel.task
def compute_histogram(tile: Tile) -> np.ndarray:
    return np.histogram(tile.data[NDWI_LAYER], BIN_EDGES)[0]


@caravel.task
def classify_water(tile: Tile, threshold: float) -> Tile:
    return Tile(tile.row, tile.column, (tile.data[[NDWI_LAYER]] >= threshold).astype(np.uint8))


@caravel.task
def write_flood_map(
    tiles: list[Tile], threshold: float, scene_path: Path, output_path: Path
) -> dict[str, float]:
    with rasterio.open(scene_path) as scene:
        profile = {name: scene.profile[name] for name in ("width", "height", "crs", "transform")}
    profile.update(driver="GTiff", count=1, dtype="uint8", compress="deflate", tiled=True)
    with (
        caravel.write_atomically(output_path) as temporary_path,
        rasterio.open(temporary_path, "w", **profile) as output,
    ):
        for tile in tiles:
            output.write(tile.data, window=Window(tile.column, tile.row, *tile.data.shape[:0:-1]))
    pixel_count = sum(int(tile.data.sum()) for tile in tiles)
    return {"tile_count": len(tiles), "threshold": threshold, "flooded_pixel_count": pixel_count}
