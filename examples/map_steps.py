"""The tasks that turn a multi-band GeoTIFF into crop (NDVI) and flood (NDWI) classes."""

from dataclasses import dataclass

import numpy as np
import rasterio
from rasterio.windows import Window

import caravel

# Class 0 is "no data". An index at or above the n-th threshold has class n + 1.
NDVI_THRESHOLDS = 0.0, 0.2, 0.4  # No, sparse, moderate and dense vegetation.
NDWI_THRESHOLDS = 0.15, 0.3  # Dry, wet and flooded.
SMOOTHING_RADIUS = 1


@dataclass(frozen=True)
class Tile:
    """`data` has the shape (layer, row, column); `row` and `column` locate it in the scene."""

    row: int
    column: int
    data: np.ndarray


def copy_overlap(source: Tile, target: Tile) -> None:
    """Copy the pixels that both tiles cover from `source` to `target`."""
    source_slices, target_slices = [], []
    for axis, offset in ((1, source.row - target.row), (2, source.column - target.column)):
        start = max(offset, 0)
        stop = max(min(offset + source.data.shape[axis], target.data.shape[axis]), start)
        source_slices.append(slice(start - offset, stop - offset))
        target_slices.append(slice(start, stop))
    target.data[:, *target_slices] = source.data[:, *source_slices]


@caravel.task
def load_tile(path: str, bands: tuple[int, int, int], row: int, column: int, size: int) -> Tile:
    """Read the green, red and near-infrared `bands` as a masked array."""
    with rasterio.open(path) as scene:
        window = Window(column, row, min(size, scene.width - column), min(size, scene.height - row))
        return Tile(row, column, scene.read(bands, window=window, masked=True))


@caravel.task
def mask_tile(tile: Tile) -> Tile:
    """Set pixels without data, and pixels that saturate every band (thick cloud), to NaN."""
    is_invalid = np.ma.getmaskarray(tile.data).any(axis=0)
    values = np.ma.getdata(tile.data)
    if np.issubdtype(values.dtype, np.integer):
        is_invalid |= (values == np.iinfo(values.dtype).max).all(axis=0)
    return Tile(tile.row, tile.column, np.where(is_invalid, np.nan, values.astype(np.float32)))


@caravel.task
def compute_indices(tile: Tile) -> Tile:
    """Return NDVI and NDWI as two layers."""
    green, red, infrared = tile.data
    with np.errstate(divide="ignore", invalid="ignore"):
        layers = [(infrared - red) / (infrared + red), (green - infrared) / (green + infrared)]
    return Tile(tile.row, tile.column, np.stack(layers))


@caravel.task
def smooth_tile(tile: Tile, neighbors: list[Tile]) -> Tile:
    """Average each valid pixel with the valid pixels around it, also across tile edges."""
    layer_count, height, width = tile.data.shape
    diameter = 2 * SMOOTHING_RADIUS
    values = np.full((layer_count, height + diameter, width + diameter), np.nan, np.float32)
    padded_tile = Tile(tile.row - SMOOTHING_RADIUS, tile.column - SMOOTHING_RADIUS, values)
    for source in (tile, *neighbors):
        copy_overlap(source, padded_tile)
    is_valid = np.isfinite(values)
    values[~is_valid] = 0
    totals, counts = np.zeros_like(tile.data), np.zeros(tile.data.shape, np.uint8)
    for row, column in np.ndindex(diameter + 1, diameter + 1):
        totals += values[:, row : row + height, column : column + width]
        counts += is_valid[:, row : row + height, column : column + width]
    means = totals / np.maximum(counts, 1)
    return Tile(tile.row, tile.column, np.where(np.isfinite(tile.data), means, np.nan))


@caravel.task
def classify_tile(tile: Tile) -> Tile:
    classes = np.isfinite(tile.data).astype(np.uint8)
    for layer_index, thresholds in enumerate((NDVI_THRESHOLDS, NDWI_THRESHOLDS)):
        for threshold in thresholds:
            classes[layer_index] += tile.data[layer_index] >= threshold
    return Tile(tile.row, tile.column, classes)


@caravel.task
def merge_tiles(tiles: list[Tile]) -> Tile:
    """Merge tiles that together cover a rectangle."""
    row, column = min(tile.row for tile in tiles), min(tile.column for tile in tiles)
    height = max(tile.row + tile.data.shape[1] for tile in tiles) - row
    width = max(tile.column + tile.data.shape[2] for tile in tiles) - column
    mosaic = Tile(row, column, np.zeros((len(tiles[0].data), height, width), np.uint8))
    for tile in tiles:
        copy_overlap(tile, mosaic)
    return mosaic
