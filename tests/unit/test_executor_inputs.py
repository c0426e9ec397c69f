"""Mapped inputs behave as ordinary values, also after the worker recycles their extents."""

import mmap
import os
import pickle
import random
import tracemalloc

import numpy as np
import pytest

from caravel.executor.inputs import InputReader
from caravel.executor.mappings import create_memfd
from caravel.protocol.executor_messages import FileRange
from caravel.protocol.identifiers import compute_digest
from caravel.protocol.limits import MIB
from caravel.protocol.output_forms import CommittedForm
from caravel.serialization.outputs import reproduce_output
from caravel.serialization.values import deserialize_value, serialize_value

CONTENT = random.Random(0).randbytes(MIB + 3)


@pytest.fixture
def descriptor():
    descriptor = create_memfd(b"executor-inputs-test")
    os.ftruncate(descriptor, 8 * MIB)
    yield descriptor
    os.close(descriptor)


def write_value(descriptor, value):
    size = os.pwrite(descriptor, b"".join(serialize_value(value)), mmap.PAGESIZE)
    return FileRange(None, mmap.PAGESIZE, size)


def count_mappings():
    with open("/proc/self/maps") as file:
        return file.read().count("executor-inputs-test")


def test_large_bytes_input_is_an_ordinary_value_without_a_copy(descriptor):
    reader, source = InputReader(descriptor), write_value(descriptor, CONTENT)
    tracemalloc.start()
    value = reader.load_value(source)
    _, peak_size = tracemalloc.get_traced_memory()
    tracemalloc.stop()
    comparisons = [
        type(value) is bytes,
        value == CONTENT,
        hash(value) == hash(CONTENT),
        pickle.loads(pickle.dumps(value)) == CONTENT,
        reader.load_value(source) is value,
    ]
    value += b"suffix"
    assert reader.release_inputs()
    assert all(comparisons)
    assert peak_size < len(CONTENT) // 4
    assert value == CONTENT + b"suffix"
    assert os.pread(descriptor, source.size, source.offset) == b"".join(serialize_value(CONTENT))
    assert count_mappings() == 0


@pytest.mark.parametrize("derive_value", [lambda value: value, memoryview])
def test_kept_bytes_input_survives_reuse_of_its_extent(descriptor, derive_value):
    reader = InputReader(descriptor)
    kept_value = derive_value(reader.load_value(write_value(descriptor, CONTENT)))
    reader.release_inputs()
    comparisons = [reader.load_value(write_value(descriptor, CONTENT[::-1])) == CONTENT[::-1]]
    reader.release_inputs()
    comparisons.append(kept_value == CONTENT)
    del kept_value
    assert reader.release_inputs()
    assert all(comparisons)
    assert count_mappings() == 0


def test_write_to_an_array_reaches_no_later_task(descriptor):
    reader, source = InputReader(descriptor), write_value(descriptor, np.ones(MIB, "u1"))
    for _ in range(2):
        assert reader.load_value(source).all()
        assert reader.release_inputs()
        reader.load_value(source)[MIB // 2] = 0
        assert reader.release_inputs()


@pytest.mark.parametrize("size", [1000, MIB])
def test_truncated_spill_file_raises_an_error(descriptor, tmp_path, size):
    (tmp_path / "spill").write_bytes(bytes(size - 1))
    with pytest.raises(OSError, match=f"ends after {size - 1} bytes"):
        InputReader(descriptor).load_value(FileRange(str(tmp_path / "spill"), 0, size))


def test_recomputed_bytes_match_a_digest_of_either_format():
    for committed_data in b"\x04" + CONTENT, b"".join(serialize_value(CONTENT)):
        output = reproduce_output(CONTENT, compute_digest(committed_data), CommittedForm(0))
        assert b"".join(output.segments) == committed_data
        assert deserialize_value(committed_data) == CONTENT


def test_base_of_an_array_has_only_its_own_input(descriptor):
    source = write_value(descriptor, np.ones(len(CONTENT), "u1"))
    base = InputReader(descriptor).load_value(source)
    while (parent := getattr(base, "base", getattr(base, "obj", None))) is not None:
        base = parent
    assert memoryview(base).nbytes <= source.size
