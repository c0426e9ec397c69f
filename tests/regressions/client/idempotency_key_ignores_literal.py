"""An idempotency key does not compare some literal arguments, and returns another graph's result.

Each case submits two calls that differ in one literal under one key. The second must raise
IdempotencyKeyError. `--control` passes the same data as lists and as an object of another class.
"""

import dataclasses
import functools
import tempfile

from _support import IS_CONTROL, exit_with_verdict, log_message

import caravel


@dataclasses.dataclass
class CanalLock:
    water_level: int


@dataclasses.dataclass
class CanalGate:
    water_level: int


@caravel.task
def copy_items(items):
    return list(items)


@caravel.task
def get_water_level(structure):
    return structure.water_level


def create_scaler(factor):
    def scale_value(value):
        return factor * value

    return scale_value if IS_CONTROL else functools.lru_cache(scale_value)


def convert_items(items):
    return list(items) if IS_CONTROL else items


BAND_ORDERS = {"red": 1, "nir": 2}, {"nir": 2, "red": 1}
NODE_BUILDERS = {
    "dict.keys()": lambda index: copy_items.bind(convert_items({f"tile-{index}": 0}.keys())),
    "dict.values()": lambda index: copy_items.bind(convert_items({"tile": index}.values())),
    "dict.items()": lambda index: copy_items.bind(convert_items({"tile": index}.items())),
    "dict order": lambda index: copy_items.bind(convert_items(BAND_ORDERS[index])),
    "class name": lambda index: get_water_level.bind(
        (CanalGate if IS_CONTROL else CanalLock)(index)
    ),
    "cached closure": lambda index: caravel.task(create_scaler(index)).bind(10),
}


def main():
    accepted_names = []
    with (
        tempfile.TemporaryDirectory() as parent,
        caravel.LocalCluster(1, 2, directory=f"{parent}/cluster", memory_limit=2**29) as cluster,
        cluster.connect() as client,
    ):
        for name, build_node in NODE_BUILDERS.items():
            client.submit(build_node(0), idempotency_key=name).result(60)
            expected_value = client.submit(build_node(1)).result(60)
            try:
                value = client.submit(build_node(1), idempotency_key=name).result(60)
            except caravel.IdempotencyKeyError:
                continue
            log_message(
                f"{name}: the second call returned {value=}, and its own is {expected_value}"
            )
            accepted_names.append(name)
    exit_with_verdict(
        f"IdempotencyKeyError in all {len(NODE_BUILDERS)} cases",
        f"the first call's result in {accepted_names}",
        not accepted_names,
    )


if __name__ == "__main__":
    main()
