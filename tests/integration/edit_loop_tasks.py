"""Tasks that record their executions in files."""

import collections
import os
import time

import caravel

TILE_SIZE = 100_000


def record_call(directory, name):
    with open(directory / "calls", "a") as file:
        file.write(f"{name}\n")


def take_calls(directory):
    """Return the number of executions of each function since the previous call."""
    path = directory / "calls"
    path.touch()
    calls = collections.Counter(path.read_text().split())
    path.unlink()
    return calls


@caravel.task
def load_tile(directory, tile_index):
    record_call(directory, "load_tile")
    return bytes([tile_index]) * TILE_SIZE


@caravel.task
def sample_noise(directory):
    record_call(directory, "sample_noise")
    return os.urandom(TILE_SIZE)


@caravel.task(checkpoint=True)
def reverse_tile(directory, tile):
    record_call(directory, "reverse_tile")
    return tile[::-1]


@caravel.task
def sum_tiles(directory, tiles, scale=1):
    record_call(directory, "sum_tiles")
    return scale * sum(map(sum, tiles))


@caravel.task
def compare_tiles(tile, reversed_tile):
    return tile == reversed_tile[::-1]


@caravel.task
def pass_after_barrier(barrier_path, value):
    print("waiting")
    while not barrier_path.exists():
        time.sleep(0.01)
    print("released")
    return value


def build_tiles(directory, tile_count):
    return [
        reverse_tile.bind(directory, load_tile.bind(directory, index))
        for index in range(tile_count)
    ]


@caravel.task
def build_total(directory, tile_count, scale=1):
    return sum_tiles.bind(directory, build_tiles(directory, tile_count), scale)


@caravel.task
def build_total_after_barrier(barrier_path, *arguments):
    return build_total.bind(*pass_after_barrier(barrier_path, arguments))
