"""Every kind of change makes a `StateSnapshot` outdated."""

import collections
import dataclasses
import hashlib
import io
import random
import types

import numpy as np
import pytest

from caravel.serialization.task_state.snapshot import StateSnapshot


@dataclasses.dataclass(slots=True)
class Point:
    x: int


@pytest.mark.parametrize(
    ("value", "statement"),
    [
        ({"a": 1}, "value['b'] = value.pop('a')"),
        ({"a": 1}, "value['a'] = True"),
        (collections.Counter(a=1), "value['b'] = value.pop('a')"),
        (collections.OrderedDict(a=1, b=1), "value.move_to_end('a')"),
        (([0], [0]), "value[0].append(value[1].pop())"),
        (collections.deque([1, 2]), "value.rotate()"),
        ({1}, "value.add(2)"),
        (Point(1), "value.x = 2"),
        (types.SimpleNamespace(), "value.x = 2"),
        (np.zeros((2, 2), order="F"), "value[1, 0] = 1"),
        (np.zeros(2), "value.flags.writeable = False"),
        (np.zeros((), "M8[s]"), "value += 1"),
        (lambda x=1: x, "value.__defaults__ = (2,)"),
    ],
)
def test_change_is_detected(value, statement):
    snapshot = StateSnapshot([value], (), 1024)
    assert snapshot.is_current()
    exec(statement, {"value": value})
    assert not snapshot.is_current()


@pytest.mark.parametrize(
    "value", [bytearray(1), io.BytesIO(), hashlib.md5(), random.Random(), iter([]), np.zeros(1024)]
)
def test_state_that_cannot_be_compared_counts_as_changed(value):
    assert not StateSnapshot([value], (), 1024).is_current()
