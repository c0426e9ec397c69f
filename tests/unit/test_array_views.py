"""A view whose elements overlap stays a view in an output."""

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st
from numpy.lib.stride_tricks import as_strided, sliding_window_view

from caravel.protocol.output_forms import CommittedForm
from caravel.serialization.memory import array_views
from caravel.serialization.outputs import SerializedOutput, reproduce_output, serialize_output
from caravel.serialization.values import compute_segments_digest, deserialize_value

CUBE = np.arange(60 * 50 * 40.0).reshape(60, 50, 40)
VIEWS = {
    "rolling": (sliding_window_view(CUBE, 9, 0), CUBE),
    "focal": (sliding_window_view(CUBE, (3, 3), (1, 2)), CUBE),
    "steps": (sliding_window_view(CUBE, 10, 0)[::2], CUBE),
    "reversed": (sliding_window_view(CUBE[::-1], 9, 0)[..., ::-1].T, CUBE),
    "gaps": (sliding_window_view(CUBE[:, 5:20, ::2], 9, 0), CUBE[:, 5:20, ::2]),
    "broadcast": (np.broadcast_to(CUBE[:, 3:4], (7, 60, 50, 40)), CUBE[:, 3]),
    "scalar": (np.broadcast_to(np.float32(1), (900, 900)), np.float32(1)),
}


@pytest.mark.parametrize("name", VIEWS)
def test_view_has_each_element_once_and_is_read_only(name):
    view, elements = VIEWS[name]
    data = b"".join(serialize_output(view).segments)
    assert elements.nbytes < len(data) < elements.nbytes + 500
    copy = deserialize_value(bytearray(data))
    np.testing.assert_array_equal(copy, view, strict=True)
    assert not copy.flags.writeable
    assert b"".join(serialize_output(copy).segments) == data


def test_view_of_a_padded_dtype_with_default_names_keeps_its_elements():
    view = np.broadcast_to(np.ones(300, np.dtype("u1,f8", align=True)), (900, 300))
    copy = deserialize_value(b"".join(serialize_output(view).segments))
    np.testing.assert_array_equal(copy, view, strict=True)
    assert copy.strides == view.strides


def test_small_view_arrives_as_a_writable_copy():
    data = b"".join(serialize_output(np.broadcast_to(1.0, 900)).segments)
    assert deserialize_value(data).flags.writeable


@given(st.lists(st.tuples(st.integers(1, 6), st.integers(-12, 12)), min_size=1, max_size=4))
def test_view_with_any_strides_keeps_its_elements(axes):
    shape, steps = zip(*axes, strict=True)
    view = as_strided(np.arange(600, dtype="i2")[300:], shape, [2 * step for step in steps])
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(array_views, "MIN_SAVED_SIZE", 1)
        copy = deserialize_value(b"".join(serialize_output(view).segments))
    np.testing.assert_array_equal(copy, view, strict=True)


def test_recomputation_keeps_the_format_version_of_its_commit():
    view = VIEWS["rolling"][0]
    digest = compute_segments_digest(SerializedOutput(view, 0).segments)
    assert reproduce_output(view, digest, CommittedForm(1)) is None
    output = reproduce_output(view, digest, CommittedForm(0))
    assert (compute_segments_digest(output.segments), output.format_version) == (digest, 0)
