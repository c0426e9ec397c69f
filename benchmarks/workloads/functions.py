"""Task functions. A payload depends on every byte of every input, and on their order."""

import os
import random
import time
from collections.abc import Callable

import numpy as np
import xxhash

STALL_RANGE_S = 5, 20
STEP_NAMES = [f"simulate_step_{depth}" for depth in range(16)]


def compute_payload(size: int, seed: int, *inputs: bytes) -> bytes:
    for payload in inputs:
        seed = xxhash.xxh3_64_intdigest(payload, seed)
    return seed.to_bytes(8, "little") * max(size // 8, 1)


def simulate_task(duration_s: float, size: int, seed: int, *inputs: bytes) -> bytes:
    """Return `compute_payload(size, seed, *inputs)` after at least `duration_s` seconds."""
    finish_time = time.monotonic() + duration_s
    payload = compute_payload(size, seed, *inputs)
    time.sleep(max(finish_time - time.monotonic(), 0.0))
    return payload


def stall_randomly() -> None:
    """Each attempt draws anew, as a read from a bucket would. See `--stall-share`."""
    if share := os.environ.get("MIX_STALL_SHARE"):
        generator = random.SystemRandom()
        if generator.random() < float(share):
            time.sleep(generator.uniform(*STALL_RANGE_S))


def define_step(
    name: str, consume_time: Callable[[float], None] = time.sleep
) -> Callable[..., np.ndarray]:
    """Return a function named `name` that is `simulate_task` with an array as its payload."""
    # Each run has one root, so the tasks that stand for the reads of tiles are its successors.
    is_source = name in STEP_NAMES[:2]

    def simulate_step(duration_s: float, size: int, seed: int, *inputs: np.ndarray) -> np.ndarray:
        if is_source:
            stall_randomly()
        finish_time = time.monotonic() + duration_s
        [word] = np.frombuffer(compute_payload(8, seed, *inputs), np.uint64)
        payload = np.full(max(size // 8, 1), word)
        consume_time(max(finish_time - time.monotonic(), 0.0))
        return payload

    simulate_step.__name__ = simulate_step.__qualname__ = name
    return simulate_step


globals().update({name: define_step(name) for name in STEP_NAMES})


def sleep_until(end_time: float, value: int) -> int:
    time.sleep(max(end_time - time.time(), 0.0))
    return value


def create_array(size: int, value: int) -> np.ndarray:
    return np.full(size // 8, value, dtype=np.int64)


def increment_array(array: np.ndarray) -> np.ndarray:
    return array + 1


def sum_ends(*arrays: np.ndarray) -> int:
    return sum(rank * int(array[0] + array[-1]) for rank, array in enumerate(arrays, start=1))
