"""Which edits change the digests that `reuse` compares."""

import itertools
import pickle

import pytest

from caravel.serialization.pickle_digests import PickleHasher
from caravel.serialization.user_classes.classes import register_class


def hash_value(value):
    return PickleHasher().hash_pickle(pickle.dumps(value, 5))


def test_values_that_a_task_can_tell_apart_have_distinct_digests():
    shared = []
    values = [0, 0.0, -0.0, False, None, "", b"", "0", 1, True, 2**70, (1,), [1], {1}, bytearray()]
    values += [
        [shared, shared],
        [[], []],
        (1, 2),
        (2, 1),
        (None,),
        ("NONE",),
        {"a": 1, "b": 2},
        {"b": 2, "a": 1},
    ]
    assert len(set(map(hash_value, values))) == len(values)


def test_set_order_and_string_identity_do_not_count():
    pairs = (({x, y}, {y, x}) for x, y in itertools.combinations("abcdefghijklmnopqrstuvwxyz", 2))
    first, second = next(pair for pair in pairs if list(pair[0]) != list(pair[1]))
    assert list(first) != list(second) and hash_value(first) == hash_value(second)
    assert hash_value(["band"] * 2) == hash_value(["band", "".join(["ba", "nd"])])


def test_token_of_an_attrs_class_ignores_its_randomized_hash():
    def compute_token_prefix(type_hash):
        source = f"class Key:\n def __hash__(self): return hash(({type_hash}, self.index, None))"
        exec(compile(source, "<attrs generated hash>", "exec"), namespace := {})
        return register_class(namespace["Key"]).rpartition("-")[0]

    assert len(set(map(compute_token_prefix, [2**62, -(2**62), 2**55]))) == 1


@pytest.mark.parametrize("set_type", [set, frozenset])
@pytest.mark.parametrize("items", [[0, 8], [True, 9.0], [(-1,), (-2,)]])
def test_order_of_a_set_of_numbers_counts(set_type, items):
    values = [set_type(order) for order in itertools.permutations(items)]
    digests = {PickleHasher().hash_pickle(pickle.dumps(value, 5)) for value in values}
    assert len(digests) == len(set(map(tuple, values))) > 1
