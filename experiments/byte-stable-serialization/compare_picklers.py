"""Compare the stability and cost of picklers. Run from the repository root with PYTHONPATH=."""

import collections
import io
import timeit

import cloudpickle
import numpy as np
from hypothesis import given, settings

from caravel.serialization.values import serialize_value
from tests.unit.test_serialization_values import property_settings, recipes
from tests.value_recipes import build_value


def pickle_without_memo(value):
    stream = io.BytesIO()
    pickler = cloudpickle.Pickler(stream, 5)
    pickler.fast = True
    pickler.dump(value)
    return [stream.getvalue()]


SERIALIZERS = {
    "cloudpickle": lambda value: [cloudpickle.dumps(value, 5)],
    "no memo": pickle_without_memo,
    "canonical": serialize_value,
}
outcome_counts = {name: collections.Counter() for name in SERIALIZERS}


@settings(property_settings, max_examples=300, derandomize=True)
@given(recipes)
def count_outcomes(recipe):
    value, variant = build_value(recipe, False), build_value(recipe, True)
    for name, serialize in SERIALIZERS.items():
        try:
            is_equal = b"".join(serialize(value)) == b"".join(serialize(variant))
            outcome_counts[name]["equal" if is_equal else "different"] += 1
        except KeyError:  # Without a memo, CPython 3.11 fails on values with many frozensets.
            outcome_counts[name]["error"] += 1


def measure_time_us(serialize, value):
    return round(min(timeit.repeat(lambda: serialize(value), number=10, repeat=5)) * 1e5, 1)


if __name__ == "__main__":
    count_outcomes()
    shared = "leaf"
    for _ in range(20):
        shared = [shared, shared]
    values = [1, {"a": 1, "b": [1, 2]}, np.ones(10**6), [(i, str(i)) for i in range(10_000)]]
    for name, serialize in SERIALIZERS.items():
        times_us = [measure_time_us(serialize, value) for value in values]
        shared_size = sum(map(len, serialize(shared)))
        print(f"{name}: {outcome_counts[name]} {shared_size=} {times_us=}")
