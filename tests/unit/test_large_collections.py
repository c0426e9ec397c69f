import collections
import datetime
import pickle
import random
import sys
import tracemalloc

import numpy as np
import pytest

from caravel.protocol.identifiers import compute_digest
from caravel.protocol.output_forms import CommittedForm
from caravel.serialization.outputs import reproduce_output, serialize_output
from caravel.serialization.pickling.canonical import ValuePickler
from tests.value_recipes import Band, Pair, copy_value, serialize_to_bytes

Point = collections.namedtuple("Point", "x y")
ITEM_BUILDERS = {
    "float": lambda index: index / 7,
    "integer": lambda index: index * 1_000_003,
    "long_integer": lambda index: index << 70,
    "string": lambda index: f"field-{index}\udc80",
    "label": lambda index: f"crop-{index % 3}" if index % 5 else None,
    "bytes": lambda index: b"%d" % index,
    "mixed": lambda index: [index, f"{index}", (index, 1.0), np.int8(1), None][index % 5],
    "tuple": lambda index: (index, (index / 3, f"crop-{index % 3}")),
    "ragged_tuple": lambda index: tuple(range(index, index + index % 4)),
    "named_tuple": lambda index: Point(index, -0.0),
    "numpy_scalar": lambda index: np.float32(index),
    "date": lambda index: datetime.date.fromordinal(index + 1),
    "datetime": lambda index: datetime.datetime(2020, 1, 1) + datetime.timedelta(index / 7),
    "list": lambda index: [index / 3] * (index % 3),
    "dict": lambda index: {"id": index, "bands": [index, True]},
}
CASES = [
    (collection_type, name)
    for collection_type in (list, tuple, set, frozenset)
    for name in ITEM_BUILDERS
    if collection_type in (list, tuple) or name not in ("list", "dict")
]


def describe_graph(value, mutable_ids):
    """Return the types, the values and the sharing of mutable objects in `value`."""
    if isinstance(value, list | dict | set):
        if id(value) in mutable_ids:
            return mutable_ids[id(value)]
        mutable_ids[id(value)] = len(mutable_ids)
    if isinstance(value, set | frozenset):
        return type(value), sorted(repr(describe_graph(item, {})) for item in value)
    if isinstance(value, list | tuple | dict):
        items = value.items() if isinstance(value, dict) else value
        return type(value), [describe_graph(item, mutable_ids) for item in items]
    return type(value), repr(value)


def build_random_value(generator, containers, depth):
    if depth == 0:
        return ITEM_BUILDERS[generator.choice(list(ITEM_BUILDERS))](generator.randrange(9))
    if containers and generator.random() < 0.02:
        return generator.choice(containers)  # An ancestor makes a cycle.
    value = generator.choice([list, dict, tuple])()
    if value != ():
        containers.append(value)
    length = generator.choice([0, 2, 2, 3, 70] if depth < 3 else [3, 70])
    if generator.random() < 0.5:
        items = list(map(generator.choice(list(ITEM_BUILDERS.values())), range(length)))
        containers += [item for item in items[:2] if isinstance(item, list | dict)]
    else:
        items = [build_random_value(generator, containers, depth - 1) for _ in range(length)]
    if isinstance(value, dict):
        value.update(enumerate(items))
    else:
        value += type(value)(items)
    return value


@pytest.mark.parametrize(("collection_type", "name"), CASES)
def test_large_collection_needs_no_call_for_each_item(mocker, collection_type, name):
    value = collection_type(map(ITEM_BUILDERS[name], range(2000)))
    spy = mocker.spy(ValuePickler, "persistent_id")
    assert describe_graph(copy_value(value), {}) == describe_graph(value, {})
    assert spy.call_count < 200


@pytest.mark.parametrize("name", [name for cls, name in CASES if cls is set])
def test_bytes_of_large_set_depend_on_neither_history_nor_numpy(monkeypatch, name):
    value = set(map(ITEM_BUILDERS[name], range(500)))
    variant = set(range(-5000, -1))
    variant.update(map(ITEM_BUILDERS[name], reversed(range(500))))
    variant.difference_update(range(-5000, -1))
    expected = serialize_to_bytes(value)
    if name not in ("mixed", "numpy_scalar"):
        monkeypatch.delitem(sys.modules, "numpy")
    assert serialize_to_bytes(variant) == expected


def test_large_set_of_objects_has_stable_bytes():
    items = [Pair(index, Band.RED) for index in range(200)]
    assert serialize_to_bytes(set(items)) == serialize_to_bytes({*reversed(items)})
    assert copy_value(set(items)) == set(items)


@pytest.mark.parametrize("seed", range(100))
def test_sharing_and_cycles_are_preserved(seed):
    value = build_random_value(random.Random(seed), [], 3)
    copy = copy_value(value)
    assert describe_graph(copy, {}) == describe_graph(value, {})
    assert serialize_to_bytes(copy) == serialize_to_bytes(value)


@pytest.mark.parametrize("is_row_first", [False, True])
def test_row_that_occurs_outside_its_table_keeps_its_identity(is_row_first):
    rows = [{"id": index} for index in range(100)]
    copy = copy_value([rows[7] if is_row_first else None, rows, rows[7]])
    assert copy[1][7] is copy[2]


@pytest.mark.parametrize("collection_type", [tuple, frozenset])
def test_identity_of_large_immutable_collection_does_not_matter(collection_type):
    first, second = (collection_type(divmod(index, 9) for index in range(99)) for _ in range(2))
    assert serialize_to_bytes([first, first]) == serialize_to_bytes([first, second])


@pytest.mark.parametrize("item", ["x" * 200, "x" * 100_000, tuple(range(30)), ((0.5,) * 60,) * 60])
def test_repeated_item_is_stored_once(item):
    assert len(serialize_to_bytes([item] * 10_000)) < 2 * len(pickle.dumps([item] * 10_000))


def test_large_set_needs_little_memory():
    value = {divmod(index, 300) for index in range(30_000)}
    tracemalloc.start()
    serialize_to_bytes(value)
    _, peak_size = tracemalloc.get_traced_memory()
    tracemalloc.stop()
    assert peak_size < 150 * len(value)


def test_restore_reproduces_the_digest_of_release_0_2():
    value = [
        {divmod(index, 9) for index in range(99)},
        ([0.5] * 99, {"a": 1}),
        tuple(np.arange(99)),
    ]
    expected_digest = bytes.fromhex("dcbc1f7b27e964c369b4177ce8016167")
    assert compute_digest(b"".join(serialize_output(value).segments)) != expected_digest
    output = reproduce_output(value, expected_digest, CommittedForm(0))
    assert compute_digest(b"".join(output.segments)) == expected_digest
