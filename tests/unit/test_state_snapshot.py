"""Every kind of change makes a `StateSnapshot` outdated."""

import collections
import ctypes
import dataclasses
import io
import mmap
import random
import types

import numpy as np
import pyarrow as pa
import pyarrow.csv
import pytest

from caravel.serialization.task_state import buffers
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
        (pyarrow.csv.ReadOptions(), "value.skip_rows = 1"),
        (Point(1), "value.x = 2"),
        (types.SimpleNamespace(), "value.x = 2"),
        (np.zeros((2, 2), order="F"), "value[1, 0] = 1"),
        (np.zeros(2), "value.flags.writeable = False"),
        (np.zeros((2, 3)), "value.resize((3, 2), refcheck=False)"),
        (np.zeros((2, 3)), "value.resize(6, refcheck=False); value.resize((3, 2), refcheck=False)"),
        (np.zeros(2), "value.__setstate__(value.view('i8').__reduce__()[2])"),
        (np.zeros((), "M8[s]"), "value += 1"),
        (lambda x=1: x, "value.__defaults__ = (2,)"),
        ([1] * 1000, "value[500] = True"),
        ([1] * 1000, "value.clear()"),
        ([[index] for index in range(10_000)], "value[-1][0] = 0"),
        ([{"a": (0, [x])} for x in range(1000)], "value[500]['a'][1][0] = 0"),
        ([{"a": x} for x in range(1000)], "value[500]['b'] = value[500].pop('a')"),
        ([[x] for x in range(1000)], "value[500].append(value[501].pop())"),
        ([[] for _ in range(1000)], "value[500].append(0)"),
        ([[Point(x)] for x in range(1000)], "value[500][0].x = 0"),
        (dict.fromkeys(range(1000), 1), "value[999] = 1.0"),
        (dict.fromkeys(map(str, range(1000))), "value['a'] = value.pop('999')"),
        (dict.fromkeys(range(1000)), "value.update({5: 1})"),
        (dict.fromkeys(range(1000)), "value[0] = value.pop(0)"),
        (dict.fromkeys(range(1000)), "value.popitem(); value.setdefault(-1)"),
        (dict.fromkeys(range(1000)), "copy = value | {5: 1}; value.clear(); value.update(copy)"),
        (np.array([None, [1]], object), "value[1].pop()"),
        (np.ma.zeros(2), "value[0] = __import__('numpy').ma.masked"),
        (bytearray(1), "value[0] = 1"),
        (io.BytesIO(), "value.write(b'a')"),
        (random.Random(), "value.random()"),
        (iter([1, 2]), "next(value)"),
    ],
)
def test_change_is_detected(value, statement):
    snapshot = StateSnapshot([value])
    assert snapshot.is_current()
    exec(statement, {"value": value})
    assert not snapshot.is_current()


@pytest.mark.parametrize("attribute_count", [0, 100])
def test_specialized_attribute_assignment_is_detected(attribute_count):
    value = type("Settings", (), {})()
    for index in range(attribute_count):
        setattr(value, f"field_{index}", 0)
    for index in range(100):  # The interpreter specializes the assignment after a few iterations.
        snapshot = StateSnapshot([value])
        value.scale = index
        assert not snapshot.is_current()


@pytest.mark.parametrize("index", [0, 500_000, -1])
@pytest.mark.parametrize("is_tracked", [True, False])
def test_write_to_a_large_array_is_detected_through_each_view(monkeypatch, index, is_tracked):
    if not is_tracked:
        monkeypatch.setattr(buffers, "protect_range", lambda start, stop: None)
    array = np.zeros(1_000_001)
    snapshots = [StateSnapshot([view]) for view in (array, array[1:], array[1::1][::-1])]
    assert all(snapshot.is_current() for snapshot in snapshots * 2)
    array[1:][index] = 1
    assert not any(snapshot.is_current() for snapshot in snapshots * 2)


def test_write_by_the_kernel_is_detected(tmp_path):
    (tmp_path / "data").write_bytes(b"x" * 8)
    array = np.zeros(1_000_000)
    snapshot = StateSnapshot([array])
    assert snapshot.is_current() and snapshot.is_current()
    with open(tmp_path / "data", "rb", buffering=0) as file:
        file.readinto(array[500_000:500_001])
    assert not snapshot.is_current()


def test_write_to_a_mapped_file_is_detected(tmp_path):
    array = np.memmap(tmp_path / "data", mode="w+", shape=1_000_000)
    snapshot = StateSnapshot([array])
    assert snapshot.is_current() and snapshot.is_current()
    np.memmap(tmp_path / "data")[500_000] = 1
    assert not snapshot.is_current()


@pytest.mark.parametrize("is_mapped", [False, True])
def test_discarded_page_is_detected(is_mapped):
    mapping = mmap.mmap(-1, 2**23, mmap.MAP_PRIVATE)
    array = np.frombuffer(mapping, "u1") if is_mapped else np.empty(2**23, "u1")
    array[:] = 1
    address = ctypes.c_void_p(array.ctypes.data + -array.ctypes.data % mmap.PAGESIZE)
    discard_pages = ctypes.CDLL(None).madvise
    snapshot = StateSnapshot([array])
    assert all(snapshot.is_current() for _ in range(5))
    assert discard_pages(address, ctypes.c_size_t(mmap.PAGESIZE), mmap.MADV_DONTNEED) == 0
    assert not snapshot.is_current()


@pytest.mark.parametrize("length", [10, 1_000_000])
@pytest.mark.parametrize(
    "create_view",
    [pa.array, pa.py_buffer, lambda x: pa.table({"x": x})],
)
def test_write_to_the_buffer_of_a_view_is_detected(create_view, length):
    array = np.zeros(length)
    snapshot = StateSnapshot([create_view(array)])
    assert all(snapshot.is_current() for _ in range(3))
    array[length // 2] = 1
    assert not snapshot.is_current()


def test_change_of_native_state_without_its_own_pickle_is_detected():
    cell = ctypes.c_int(0)

    class Frame:
        def __init__(self):
            self.handles = [ctypes.cast(ctypes.addressof(cell), ctypes.POINTER(ctypes.c_int))]

        def __getstate__(self):
            return self.handles[0][0]

    snapshot = StateSnapshot([{"fields": [Frame()]}])
    assert snapshot.is_current()
    cell.value = 1
    assert not snapshot.is_current()


def test_change_behind_an_integer_handle_is_detected():
    values = [0]

    class Model:
        def __getstate__(self):
            return values[0]

        def __del__(self):
            values.clear()

    snapshot = StateSnapshot([Model()])
    assert snapshot.is_current()
    values[0] = 1
    assert not snapshot.is_current()


def test_set_has_changed_if_its_next_pop_gives_another_item():
    bands = {1, 2, 3}
    snapshot = StateSnapshot([bands])
    assert snapshot.is_current()
    bands.add(bands.pop())
    assert not snapshot.is_current()
