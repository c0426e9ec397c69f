"""A recomputation joins its arrays to the saved remainder, and accepts no other value."""

import argparse
import functools

import matplotlib
import numpy as np
import pandas as pd
import pyarrow
import pyresample
import pytest
import scipy.sparse

from caravel.protocol import output_forms as limits
from caravel.protocol.output_forms import CommittedForm
from caravel.serialization.outputs import reproduce_output, serialize_output
from caravel.serialization.task_outputs.output_stability import output_stability
from caravel.serialization.task_state.references import ReferenceCollector
from caravel.serialization.values import compute_segments_digest, deserialize_value, serialize_value
from tests import library_outputs as outputs
from tests.library_outputs import build_masked_pixels, build_noise, build_pixels, build_session


def serialize(value, base=b""):
    return serialize_output(value, limits.MAX_REMAINDER_SIZE, base)


def reproduce(value, output, base=b""):
    form = CommittedForm(output.format_version, output.value_digest, output.remainder)
    return reproduce_output(value, compute_segments_digest(output.segments), form, base)


def load_output(output):
    return deserialize_value(b"".join(output.segments))


class Workspace:
    def __reduce__(self):
        return id, (build_noise(np.ones(900)),)


CONTAINERS = {
    "tuple": lambda pixels: pixels,
    "attribute": lambda pixels: argparse.Namespace(pixels=pixels),
    "closure": lambda pixels: lambda: pixels,
    "partial": lambda pixels: functools.partial(print, pixels),
    "frame": lambda pixels: pd.DataFrame(pixels[:, :90]),
    "slice": lambda pixels: pixels[::2].T,
    "overlap": lambda pixels: [pixels, pixels[0]],
    "window": lambda pixels: np.lib.stride_tricks.sliding_window_view(pixels, 9, 0),
    "workspace": lambda pixels: [Workspace(), pixels],
}


@pytest.mark.parametrize("name", CONTAINERS)
def test_recomputation_has_the_committed_bytes_only_with_equal_arrays(name):
    def build_value(offset=0):
        return build_session(), CONTAINERS[name](build_pixels() + offset)

    output = serialize(build_value())
    assert output.unverified_name and len(output.remainder.data) < 9000
    assert b"".join(reproduce(build_value(), output).segments) == b"".join(output.segments)
    assert reproduce(build_value(1), output) is None


def test_only_a_large_array_inside_a_library_object_is_recomputed():
    def build_value(has_cache):
        colormap = matplotlib.colormaps["viridis"]
        if has_cache:
            colormap(0.5)
        return colormap, pyresample.SwathDefinition(*build_pixels((2, 300, 300)))

    output = serialize(build_value(True))
    assert b"".join(reproduce(build_value(False), output).segments) == b"".join(output.segments)


def test_buffers_match_in_any_order():
    arrays = [build_pixels() + index for index in range(3)]
    output = serialize([build_session(), *arrays])
    copy = reproduce([*reversed(arrays), build_pixels(9000), build_session()], output)
    assert b"".join(copy.segments) == b"".join(output.segments)


@pytest.mark.parametrize(
    "build_value",
    [
        build_session,
        lambda: (build_session(), build_pixels(), bytes(100_000)),
        lambda: (masked := build_masked_pixels(), masked[:9]),
        lambda: np.ma.masked_all(9000, "f8,f8"),
        outputs.fit_spline,
    ],
)
def test_output_without_a_small_remainder_must_be_stored(build_value):
    output = serialize(build_value())
    assert output.unverified_name and output.remainder is None


def test_remainder_respects_its_limit():
    value = build_session(), build_pixels()
    size = len(serialize(value).remainder.data)
    assert serialize_output(value, size).remainder
    assert serialize_output(value, size - 1).remainder is None


def test_remainder_omits_what_its_base_has():
    base = serialize(outputs.read_with_rioxarray()).remainder.data
    output = serialize(outputs.read_with_rioxarray(), base)
    assert len(output.remainder.data) < 300 < 1500 < len(base)
    copy = reproduce(outputs.read_with_rioxarray(), output, base)
    assert b"".join(copy.segments) == b"".join(output.segments)


@pytest.mark.parametrize("has_session", [False, True])
@pytest.mark.parametrize("dtype", ["u1", "f4", "f8", "c16"])
@pytest.mark.parametrize("axes", [(0, 1, 2), (2, 1, 0), (1, 2, 0)])
def test_only_masked_elements_may_differ(has_session, dtype, axes):
    def build_value(change=lambda _: None):
        masked = build_masked_pixels((30, 40, 50), dtype)
        masked.data[0, 0, :2], masked.mask[0, 0, :2] = 0, False
        change(masked)
        masked = np.ma.array(masked.data.transpose(axes), mask=masked.mask.transpose(axes).copy())
        return masked, has_session and build_session()

    output = serialize(value := build_value())
    assert (output.remainder is not None) == bool(output.unverified_name) == has_session
    copy = reproduce(build_value(), output)
    assert copy.value_digest == output.value_digest != b""
    assert load_output(copy)[0].tolist() == value[0].tolist()
    assert reproduce(build_value(lambda x: x.data.put(1, 1)), output) is None
    assert reproduce(build_value(lambda x: x.mask.put(1, True)), output) is None


@pytest.mark.parametrize("build_array", [np.ma.array, pd.arrays.FloatingArray])
def test_arrays_that_differ_only_below_their_masks_never_share_a_buffer(build_array):
    def build_value(*values):
        bands = [build_array(np.full(9000, value), mask=np.ones(9000, bool)) for value in values]
        return *bands, build_session()

    assert serialize(build_value(1.0, 1.0)).remainder
    output = serialize(build_value(1.0, 7.0))
    assert output.unverified_name and output.remainder is None


def test_small_mask_in_the_remainder_must_equal_the_recomputed_one():
    def build_value(masked_count):
        return np.ma.array(np.zeros(900), mask=np.arange(900) < masked_count), build_session()

    assert reproduce(build_value(2), serialize(build_value(1))) is None


def test_small_masked_array_is_in_the_remainder():
    def build_value():
        return outputs.build_small_masked_array(), bytes(100_000)

    output = serialize(build_value())
    assert b"".join(reproduce(build_value(), output).segments) == b"".join(output.segments)


def test_arrow_array_does_not_depend_on_masked_elements():
    output = serialize(pyarrow.array(build_masked_pixels(9000)))
    assert reproduce(pyarrow.array(build_masked_pixels(9000)), output)


@pytest.mark.parametrize(
    "arrow_type", ["bool", "int8", "uint64", "float16", "float64", "date32", "timestamp[ms]"]
)
@pytest.mark.parametrize("start", [0, 3])
def test_arrow_table_does_not_depend_on_its_null_slots(arrow_type, start):
    arrow_type, is_valid = pyarrow.type_for_alias(arrow_type), np.arange(9000) % 7 > 0

    def build_table(filler):
        data = np.where(is_valid, 1, filler).astype(f"u{max(arrow_type.bit_width // 8, 1)}")
        parts = [is_valid, data.astype(bool) if arrow_type == pyarrow.bool_() else data]
        buffers = [pyarrow.array(part).buffers()[1] for part in parts]
        column = pyarrow.Array.from_buffers(arrow_type, 9000, buffers)
        return pyarrow.table({"area": column[start:], "name": pyarrow.nulls(9000 - start)})

    output = serialize(build_table(0))
    assert reproduce(build_table(9), output)
    assert load_output(output).equals(build_table(9))
    copy_data = b"".join(serialize_value(load_output(output), ReferenceCollector(), False, 1))
    assert copy_data == b"".join(output.segments)


@pytest.mark.parametrize("has_session", [False, True])
def test_sparse_matrix_of_a_cached_function_survives_a_sort(monkeypatch, has_session):
    monkeypatch.setattr(output_stability, "has_persistent_values", True)
    indices = np.arange(2000)[::-1].copy()
    matrix = scipy.sparse.csr_array((np.arange(2000.0), indices, [0, 2000]))
    value = matrix, build_pixels(), has_session and build_session()
    data = b"".join((output := serialize(value)).segments)
    expected_digest = compute_segments_digest(output.segments)
    matrix.sort_indices()
    form = CommittedForm(output.format_version, output.value_digest, output.remainder)
    assert b"".join(reproduce_output(value, expected_digest, form).segments) == data


def test_frame_does_not_depend_on_earlier_reads():
    times = pd.date_range("2020", periods=9)
    columns = {"time": times, "age": times - times[0], "crop": pd.Categorical(range(9))}
    frame = pd.DataFrame(columns | {"name": list("abcdefghi"), "area": 1.5})
    output = serialize(frame)
    repr(frame), frame.loc[3]
    assert reproduce(frame, output)


def test_nullable_dtype_has_no_cache_in_an_output():
    dtype = pd.Int8Dtype()
    segments = serialize([dtype]).segments
    assert dtype.numpy_dtype == "i1" and dtype.itemsize == 1
    assert serialize([dtype]).segments == segments
