import collections
import datetime
import pickle
import subprocess
import sys
from pathlib import Path

import numpy as np
import pandas as pd
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from caravel.protocol.errors import IncompatibleVersionError
from caravel.protocol.identifiers import compute_digest
from caravel.serialization.values import BUFFER_ALIGNMENT, deserialize_value, serialize_value
from tests import value_recipes
from tests.value_recipes import Band, Pair, build_value, copy_value, serialize_to_bytes

REPEATED_SCALARS = [
    *("tile", b"tile", b"x" * 5000, b"x" * 4999 + b"y", "x" * 5000, 1, 1.0, True, 0.0, -0.0, 2j),
    *(range(3), Band.RED, datetime.datetime(2020, 1, 1, tzinfo=datetime.UTC), ("a", (1, None))),
    *(np.float32(1.5), np.str_(""), np.bytes_(b"a"), np.datetime64("2020"), np.longdouble(2)),
]


def build_recipes(kinds, contents):
    return st.tuples(st.sampled_from(kinds), contents)


scalars = st.sampled_from(REPEATED_SCALARS) | st.one_of(
    st.none(), st.integers(), st.floats(allow_nan=False), st.text(), st.binary(), st.dates()
)
hashable_recipes = st.recursive(
    build_recipes(["scalar"], scalars),
    lambda children: build_recipes(["tuple", "frozenset", "dataclass"], st.lists(children)),
    max_leaves=8,
)
array_parameters = st.tuples(
    st.sampled_from(value_recipes.DTYPES),
    st.sampled_from([(), (0, 2), (5,), (3, 4), (40, 130)]),
    st.sampled_from(value_recipes.LAYOUTS),
)
table_parameters = st.tuples(st.sampled_from(value_recipes.TABLE_KINDS), st.integers(0, 1500))
recipes = st.recursive(
    st.one_of(
        hashable_recipes,
        build_recipes(["set"], st.lists(hashable_recipes)),
        build_recipes(["array", "masked"], array_parameters),
        build_recipes(["table"], table_parameters),
    ),
    lambda children: build_recipes(
        ["list", "tuple", "dict", "dataclass"], st.lists(children).map(lambda items: items * 2)
    ),
    max_leaves=6,
)
property_settings = settings(max_examples=200)


class Vertex:
    def __init__(self, index):
        self.index = index
        self.neighbors = set()


@pytest.fixture(scope="module")
def digest_process():
    command = [sys.executable, "-m", "tests.value_recipes"]
    with subprocess.Popen(
        command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, cwd=Path(__file__).parents[2]
    ) as process:
        yield process


def assert_same_value(actual, expected):
    assert type(actual) is type(expected)
    if isinstance(expected, np.ma.MaskedArray):
        for name in ("data", "mask", "fill_value"):
            assert_same_value(*(np.asarray(getattr(item, name)) for item in (actual, expected)))
    elif isinstance(expected, np.ndarray):
        np.testing.assert_array_equal(actual, expected, strict=True)
        assert actual.flags.writeable
    elif isinstance(expected, Pair):
        assert_same_value(vars(actual), vars(expected))
    elif isinstance(expected, dict):
        assert_same_value(list(actual.items()), list(expected.items()))
    elif isinstance(expected, list | tuple):
        for actual_item, expected_item in zip(actual, expected, strict=True):
            assert_same_value(actual_item, expected_item)
    elif hasattr(expected, "equals"):
        assert actual.equals(expected)
    elif isinstance(expected, float):
        assert actual.hex() == expected.hex()
    else:
        assert actual == expected


@property_settings
@given(recipe=recipes)
def test_another_process_serializes_identical_bytes(digest_process, recipe):
    pickle.dump(recipe, digest_process.stdin)
    digest_process.stdin.flush()
    remote_digest = digest_process.stdout.readline().decode().strip()
    value = build_value(recipe, is_variant=False)
    assert compute_digest(serialize_to_bytes(value)).hex() == remote_digest


@property_settings
@given(recipe=recipes, is_variant=st.booleans())
def test_round_trip_preserves_value(recipe, is_variant):
    value = build_value(recipe, is_variant)
    assert_same_value(copy_value(value), value)


def test_equal_tuples_of_different_types_stay_distinct():
    value = [(1,), (1.0,), (True,), (0.0,), (-0.0,), ("a", 1), ("a", True), (b"a", 1), ((1.0,),)]
    assert repr(copy_value(value)) == repr(value)


def test_identity_of_mutable_objects_is_preserved():
    items, tags = [], set()
    copy = copy_value([(items, tags), (items, tags), ([], set())])
    assert copy[0][0] is copy[1][0] is not copy[2][0]
    assert copy[0][1] is copy[1][1] is not copy[2][1]


def test_cycle_through_tuple_is_preserved():
    value = ([],)
    value[0].append(value)
    copy = copy_value(value)
    assert copy[0][0] is copy


def test_dense_cyclic_graph_of_sets_is_preserved():
    vertices = [Vertex(index) for index in range(30)]
    for vertex in vertices:
        vertex.neighbors.update(vertices)
    copy = copy_value(vertices)
    assert all(vertex.neighbors == set(copy) for vertex in copy)
    assert serialize_to_bytes(copy) == serialize_to_bytes(vertices)


@pytest.mark.parametrize("container_type", [list, tuple])
def test_shared_structure_has_linear_size(container_type):
    value = "leaf"
    for _ in range(100):
        value = container_type([value, value])
    assert len(serialize_to_bytes(value)) < 2000


def test_large_array_is_not_copied():
    array = np.arange(100_000.0)
    segments = serialize_value({"array": array})
    assert np.shares_memory(np.asarray(segments[-1]), array)
    data = np.frombuffer(bytearray(b"".join(segments)), "u1")
    copy = deserialize_value(data.data)["array"]
    assert np.shares_memory(copy, data)
    assert (copy.ctypes.data - data.ctypes.data) % BUFFER_ALIGNMENT == 0


def test_array_subclasses_keep_their_type_and_state():
    records = np.rec.fromarrays([[1, 2], [0.5, 1.5]], names="a,b")
    assert copy_value(records).b.tolist() == [0.5, 1.5]
    assert copy_value(records[1]).b == 1.5
    masked = copy_value(np.ma.MaskedArray([1, 2], fill_value=9, hard_mask=True))
    assert (masked.mask is np.ma.nomask, masked.fill_value, masked.hardmask) == (True, 9, True)
    assert copy_value(np.ma.masked) is np.ma.masked
    strings = np.array(["a", "b" * 100], np.dtypes.StringDType())
    assert copy_value(strings).tolist() == strings.tolist()


def test_loaded_frame_is_writable():
    frame = copy_value(pd.DataFrame({"a": np.arange(10_000)}))
    frame.loc[0, "a"] = 5
    assert frame.a[0] == 5


def test_class_created_by_each_call_has_stable_bytes():
    def build_point():
        return collections.namedtuple("Point", "x y")(1, 2)

    assert serialize_to_bytes(build_point()) == serialize_to_bytes(build_point())
    assert copy_value(build_point()).y == 2


def test_unknown_format_is_refused():
    with pytest.raises(IncompatibleVersionError, match="value_format"):
        deserialize_value(b"\xff")


def test_tuple_of_strings_is_not_confused_with_a_dtype():
    value = [("dtype", "<f8"), np.dtype("<f8")]
    loaded = deserialize_value(b"".join(serialize_value(value)))
    assert list(map(type, loaded)) == list(map(type, value))
