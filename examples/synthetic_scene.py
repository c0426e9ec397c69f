"""Generates a Sentinel-2-like scene: fields, a flooding river, clouds and a no-data corner."""

from pathlib import Path

import numpy as np
import rasterio
from PIL import Image

import caravel

# Surface reflectance in the blue, green, red and near-infrared bands.
SOIL_REFLECTANCE = 0.11, 0.15, 0.21, 0.20
CROP_REFLECTANCE = 0.03, 0.08, 0.04, 0.48
WATER_REFLECTANCE = 0.07, 0.09, 0.06, 0.02
REFLECTANCE_SCALE = 10_000


def generate_scene(path: Path, size: int, seed: int = 0) -> None:
    generator = np.random.default_rng(seed)

    def generate_noise(cell_counts: tuple[int, int], resampling: Image.Resampling) -> np.ndarray:
        cells = Image.fromarray(generator.random(cell_counts, dtype=np.float32))
        return np.asarray(cells.resize((size, size), resampling))

    def generate_terrain() -> np.ndarray:
        return sum(
            generate_noise((4 << octave, 4 << octave), Image.Resampling.BICUBIC) / (2 << octave)
            for octave in range(5)
        )

    columns = np.linspace(0, 1, size, dtype=np.float32)
    rows = columns[:, np.newaxis]
    fields = generate_noise((size // 40 + 1, size // 64 + 1), Image.Resampling.NEAREST)
    crop_cover = np.clip(fields * generate_terrain() * 1.8 - 0.05, 0, 1)
    river_distance = np.abs(columns - 0.5 - 0.16 * np.sin(7 * rows) - 0.04 * np.sin(19 * rows))
    water_cover = np.clip((0.72 - generate_terrain() - 3 * river_distance) * 12, 0, 1)
    is_cloud = generate_terrain() > 0.72
    profile = {
        "driver": "GTiff",
        "width": size,
        "height": size,
        "count": 4,
        "dtype": "uint16",
        "nodata": 0,
        "crs": "EPSG:32633",
        "transform": rasterio.Affine(10, 0, 399_960, 0, -10, 5_100_000),
        "tiled": True,
    }
    spectra = zip(SOIL_REFLECTANCE, CROP_REFLECTANCE, WATER_REFLECTANCE, strict=True)
    with (
        caravel.write_atomically(path) as temporary_path,
        rasterio.open(temporary_path, "w", **profile) as scene,
    ):
        for band_number, (soil, crop, water) in enumerate(spectra, start=1):
            reflectance = soil + (crop - soil) * crop_cover
            reflectance += (water - reflectance) * water_cover
            reflectance += 0.006 * generator.standard_normal((size, size), dtype=np.float32)
            band = np.clip(reflectance * REFLECTANCE_SCALE, 1, None).astype(np.uint16)
            band[is_cloud] = np.iinfo(np.uint16).max
            band[rows + 3 * columns < 0.3] = 0
            scene.write(band, band_number)
