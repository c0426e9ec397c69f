"""Which edits change the digests that `reuse` compares."""

import pickle
import zlib

import pytest

from caravel.serialization.identity.modules import hash_modules
from caravel.serialization.identity.pickles import PickleHasher
from caravel.serialization.modules.stored_environment import ShippedModule

HOOK = "def hook():\n    return 1\n"


@pytest.mark.parametrize(
    ("source", "is_affected"),
    [
        (HOOK, False),
        ("LIMITS = {'low': -1}", False),
        ("from caravel import task\n@task(retries=0)\n" + HOOK, False),
        ("@dataclasses.dataclass\nclass Window:\n    row: int = 1", False),
        (HOOK + "logger = logging.getLogger(__name__)", False),
        (HOOK + "if __name__ == '__main__':\n    hook()", False),
        (HOOK + "def used():\n    return hook()", True),
        (HOOK + "def setup():\n    library.LIMIT = hook()\nsetup()", True),
        (HOOK + "library.register('steps:hook')", True),
        (HOOK + "library.scan(__name__)", True),
        (HOOK + "import steps as plugins\nlibrary.scan(plugins)", True),
        (HOOK + "library.HOOKS.update(globals())", True),
        ("@library.register\n" + HOOK, True),
        ("from library import task\n@task\n" + HOOK, True),
        ("def other(limit=library.set_limit(1)):\n    pass", True),
        ("class Driver(library.Plugin):\n    limit = 1", True),
        ("def __getattr__(name):\n    return 1", True),
    ],
)
def test_edit_counts_only_if_a_function_or_a_top_level_can_reach_it(source, is_affected):
    def hash_source(text):
        module = ShippedModule(b"steps.py", None, b"", zlib.compress(text.encode()))
        return hash_modules({"steps": module}, [], {"used"}, []).digest

    assert (hash_source(source) != hash_source(source.replace("1", "2"))) == is_affected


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
    first, second = set(range(0, 9, 8)), set(range(8, -1, -8))
    assert list(first) != list(second) and hash_value(first) == hash_value(second)
    assert hash_value(["band"] * 2) == hash_value(["band", "".join(["ba", "nd"])])
