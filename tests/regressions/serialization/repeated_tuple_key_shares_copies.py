# marks: slow
# case: frame known-issue: N726
# case: generator known-issue: N726
"""Two uses of `node[key]` with a tuple or an enum give one object, but a direct call gives two.

In the case `frame`, a task clips one copy of a column and compares it with the other. In the case
`generator`, `__getitem__` creates a generator for each use. The control takes each item in a task
of its own.
"""

import enum
import operator
import sys

import numpy as np
import pandas as pd
from _support import (
    IS_CONTROL,
    call_directly,
    describe_outcome,
    exit_with_verdict,
    start_value_client,
)

import caravel

TIMEOUT_S = 120


class Split(enum.Enum):
    TRAIN = 1


class Streams:
    def __getitem__(self, split):
        return np.random.default_rng(split.value)


def load_frame():
    return pd.DataFrame({("rain", "mean"): [1.0, 50.0], ("rain", "max"): [2.0, 90.0]})


def count_outliers(cleaned, original):
    cleaned[cleaned > 10] = 10
    return int((cleaned != original).sum())


def draw_sum(generator, count):
    return float(generator.random(count).sum())


def build_outputs(call):
    def get_item(value, key):
        return call(operator.getitem, value, key) if IS_CONTROL else value[key]

    if "generator" in sys.argv:
        streams = call(Streams)
        return [call(draw_sum, get_item(streams, Split.TRAIN), count) for count in (1, 2)]
    frame, key = call(load_frame), ("rain", "mean")
    return call(count_outliers, get_item(frame, key), get_item(frame, key))


expected = call_directly(build_outputs, operator.call)
with start_value_client() as client:
    outputs = build_outputs(lambda function, *args: caravel.task(function).bind(*args))
    got = describe_outcome(lambda: client.submit(outputs).result(timeout=TIMEOUT_S))
exit_with_verdict(expected, got)
