"""The tasks of the continent's run. A tile is an array whose items are all equal, until a merge."""

import time

import numpy as np

TASK_DURATION_S = 0.1
TILE_LENGTH = 125_000  # 1 MB


def _sleep_until_due(start_time: float) -> None:
    time.sleep(max(start_time + TASK_DURATION_S - time.monotonic(), 0.0))


def load_tile(value: int, piece_count: int) -> np.ndarray:
    start_time = time.monotonic()
    tile = np.full(TILE_LENGTH // piece_count * piece_count, value)
    _sleep_until_due(start_time)
    return tile


def correct_tile(tile: np.ndarray) -> np.ndarray:
    start_time = time.monotonic()
    tile = tile + 1
    _sleep_until_due(start_time)
    return tile


def split_tile(tile: np.ndarray, piece_count: int) -> list[np.ndarray]:
    """Each piece has its index added, so a reader of a wrong one gives another result."""
    start_time = time.monotonic()
    pieces = list(tile.reshape(piece_count, -1) + np.arange(piece_count)[:, None])
    _sleep_until_due(start_time)
    return pieces


def merge_pieces(pieces: list[np.ndarray]) -> np.ndarray:
    start_time = time.monotonic()
    tile = np.concatenate(pieces)
    _sleep_until_due(start_time)
    return tile


def sum_tile(tile: np.ndarray, weight: int) -> int:
    start_time = time.monotonic()
    total = weight * int(tile.sum())
    _sleep_until_due(start_time)
    return total
