"""Incompressible pixels whose digest can be computed without creating them.

A tile's 8-byte words are the outer product of two pseudorandom vectors, modulo 2**64. Its digest
covers each row's sum, which is the row's factor times the sum of the column factors. So the digest
depends on every byte and on the order of the rows, and the reference costs O(sqrt(size)).
"""

import hashlib
import math
from collections.abc import Iterable

import numpy as np
import xxhash

PIXEL_TYPE = np.uint16
PIXELS_PER_WORD = 4
CLOUD_ROW_PERIOD = 8  # A masked tile masks one row in this many, on average.
EPSG_CODE = 32633


def generate_factors(word: int, size: int, is_masked: bool) -> tuple[np.ndarray, np.ndarray]:
    """Return the row and column factors of a tile of about `size` bytes, including its mask."""
    word_count = max(size // (8 + PIXELS_PER_WORD * is_masked), 1)
    column_count = math.isqrt(word_count)
    row_count = word_count // column_count
    data = hashlib.shake_128(word.to_bytes(8, "little")).digest(8 * (row_count + column_count))
    factors = np.frombuffer(data, np.uint64) | np.uint64(1)  # An odd factor loses no bit.
    return factors[:row_count], factors[row_count:]


def select_cloud_rows(row_factors: np.ndarray) -> np.ndarray:
    return (row_factors >> np.uint64(32)) % np.uint64(CLOUD_ROW_PERIOD) == 0


def create_pixels(word: int, size: int, is_masked: bool) -> np.ndarray:
    row_factors, column_factors = generate_factors(word, size, is_masked)
    pixels = np.empty((len(row_factors), PIXELS_PER_WORD * len(column_factors)), PIXEL_TYPE)
    np.multiply.outer(row_factors, column_factors, out=pixels.view(np.uint64))
    if not is_masked:
        return pixels
    mask = np.empty(pixels.shape, bool)
    mask[:] = select_cloud_rows(row_factors)[:, None]
    # Dask cannot deserialize the default fill value, which exceeds the pixel type.
    return np.ma.masked_array(pixels, mask, fill_value=0)


def compute_origin(word: int) -> float:
    """Return the easting of the tile's left edge."""
    return float(10 * (word % 80_000))


def compute_digest(pixels: np.ndarray, origin: float | None) -> bytes:
    row_sums = np.asarray(pixels).view(np.uint64).sum(axis=1)
    if (mask := np.ma.getmask(pixels)) is np.ma.nomask:
        return _hash_summary(row_sums, origin, b"", 0)
    return _hash_summary(row_sums, origin, mask[:, 0].tobytes(), int(np.count_nonzero(mask)))


def compute_expected_digest(word: int, size: int, is_masked: bool, has_origin: bool) -> bytes:
    row_factors, column_factors = generate_factors(word, size, is_masked)
    row_sums = row_factors * column_factors.sum()
    origin = compute_origin(word) if has_origin else None
    if not is_masked:
        return _hash_summary(row_sums, origin, b"", 0)
    cloud_rows = select_cloud_rows(row_factors)
    masked_count = int(cloud_rows.sum()) * PIXELS_PER_WORD * len(column_factors)
    return _hash_summary(row_sums, origin, cloud_rows.tobytes(), masked_count)


def combine_digests(digests: Iterable[bytes], seed: int) -> int:
    return xxhash.xxh3_64_intdigest(b"".join(digests), seed)


def _hash_summary(
    row_sums: np.ndarray, origin: float | None, masked_rows: bytes, masked_count: int
) -> bytes:
    return xxhash.xxh3_64_digest(
        row_sums.tobytes() + masked_rows + f"{origin} {masked_count}".encode()
    )
