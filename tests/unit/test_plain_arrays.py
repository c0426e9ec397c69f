"""The direct encoding of an array has the pickler's bytes, on which stored digests depend."""

import numpy as np
import pytest

from caravel.protocol.output_forms import OUTPUT_FORMAT_VERSION
from caravel.serialization import values
from caravel.serialization.memory.plain_arrays import pickle_plain_array

SHAPES = [(0,), (1,), (255, 2), (256,), (4095,), (4096,), (65536,), (3, 3, 3), (0, 2**31)]


def assert_bytes_of_the_pickler(array):
    pickler = values.pickle_output(array, OUTPUT_FORMAT_VERSION)
    expected_segments = values.build_segments(pickler.chunks, pickler.buffers)
    segments = values.serialize_value(array)
    assert b"".join(segments) == b"".join(expected_segments)
    assert list(map(len, segments)) == list(map(len, expected_segments))


@pytest.mark.parametrize("type_code", "?bBhHiIlLqQefdFD")
@pytest.mark.parametrize("is_writable", [True, False])
def test_numeric_array_is_encoded_directly(type_code, is_writable):
    for shape in SHAPES:
        array = np.arange(np.prod(shape)).astype(np.uint8).astype(type_code).reshape(shape)
        array.flags.writeable = is_writable
        assert pickle_plain_array(array) is not None
        assert_bytes_of_the_pickler(array)


@pytest.mark.parametrize("length", [6, 6000])
@pytest.mark.parametrize(
    "convert_array",
    [
        lambda array: array[::2],
        lambda array: array[::-1],
        lambda array: array[1:],
        lambda array: array[None, :, None],
        lambda array: array.reshape(2, -1)[::2],
        lambda array: array.reshape(2, -1).T,
        lambda array: array[0, ...],
        lambda array: np.broadcast_to(array, (2, len(array))),
        lambda array: np.frombuffer(b"\0" + array.tobytes(), array.dtype, offset=1),
        lambda array: array.astype(">i4"),
        lambda array: array.astype(np.longdouble),
        lambda array: array.astype("M8[s]"),
        lambda array: array.astype(object),
        lambda array: array.astype(np.dtype("f8", metadata={"unit": "m"})),
        lambda array: array.astype(np.dtype(("i4", [("low", "i2"), ("high", "i2")]))),
        np.ma.masked_array,
    ],
)
def test_views_and_other_dtypes_keep_their_bytes(convert_array, length):
    assert_bytes_of_the_pickler(convert_array(np.arange(length)))


@pytest.mark.parametrize("mode", ["r", "r+", "c"])
def test_view_of_a_mapped_file_keeps_its_bytes(tmp_path, mode):
    (path := tmp_path / "array").write_bytes(bytes(8192))
    assert_bytes_of_the_pickler(np.asarray(np.memmap(path, mode=mode)))
