"""Compares the time and peak memory of serializing large collections with those of `pickle`."""

import datetime
import multiprocessing
import pickle
import random
import resource
import time

import numpy as np

from caravel.serialization.values import deserialize_value, serialize_value

ITEM_COUNT = 400_000
INDICES = range(ITEM_COUNT)
BUILDERS = {
    "list of floats": lambda: [random.random() for _ in INDICES],
    "list of strings": lambda: [f"field-{index}" for index in INDICES],
    "list of 50 labels": lambda: [f"crop-{index % 50}" for index in INDICES],
    "list of tuples": lambda: [(index, random.random(), "wheat") for index in INDICES],
    "list of lists": lambda: [[random.random(), random.random()] for _ in INDICES],
    "list of dicts": lambda: [{"id": index, "area": random.random()} for index in INDICES],
    "list of NumPy scalars": lambda: list(np.random.default_rng(0).random(ITEM_COUNT)),
    "list of dates": lambda: [datetime.date.fromordinal(index + 1) for index in INDICES],
    "dict of floats": lambda: {f"field-{index}": random.random() for index in INDICES},
    "set of integers": lambda: {random.getrandbits(40) for _ in INDICES},
    "set of floats": lambda: {random.random() for _ in INDICES},
    "set of strings": lambda: {f"field-{index}" for index in INDICES},
    "set of tuples": lambda: {divmod(index, 1000) for index in INDICES},
}
ENGINES = {
    "pickle": (lambda value: [pickle.dumps(value, 5)], pickle.loads),
    "caravel": (serialize_value, deserialize_value),
}


def measure_engine(value_name: str, engine_name: str) -> str:
    serialize, deserialize = ENGINES[engine_name]
    value = BUILDERS[value_name]()
    initial_kib = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss
    start = time.perf_counter()
    segments = serialize(value)
    dump_ms = (time.perf_counter() - start) * 1000
    peak_mib = (resource.getrusage(resource.RUSAGE_SELF).ru_maxrss - initial_kib) / 1024
    data = b"".join(segments)
    start = time.perf_counter()
    loaded_value = deserialize(data)
    load_ms = (time.perf_counter() - start) * 1000
    assert loaded_value == value
    return f"{dump_ms:.0f}/{load_ms:.0f}/{peak_mib:.0f}"


def main() -> None:
    print("value: dump ms/load ms/peak MiB of", " and ".join(ENGINES))
    # Peak memory is per process, so each measurement gets a new one.
    with multiprocessing.get_context("fork").Pool(1, maxtasksperchild=1) as pool:
        for value_name in BUILDERS:
            results = [pool.apply(measure_engine, (value_name, name)) for name in ENGINES]
            print(f"{value_name}:", *results)


if __name__ == "__main__":
    main()
