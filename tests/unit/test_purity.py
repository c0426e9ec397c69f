"""The proof that lets an executor skip its resets."""

import hashlib
import math
import os
import pickle
import random
import types
from fractions import Fraction

import pytest

from caravel.serialization.arguments.decoder import (
    DIRECT_FORMAT,
    INDIRECT_FORMAT,
    has_plain_arguments,
)
from caravel.serialization.task_state.purity import PurityProof
from caravel.serialization.values import serialize_value

SETTINGS = types.ModuleType("settings")
SETTINGS.SCALE, SETTINGS.NAMES = 2, []


def define_function(source):
    namespace = {"hashlib": hashlib, "math": math, "os": os, "random": random}
    namespace |= {"settings": SETTINGS, "draw": random.random, "LIMITS": (1, 2.5), "SEEN": []}
    exec(source, namespace)
    return namespace["run"]


@pytest.mark.parametrize(
    "source",
    [
        "run = lambda x, y=1, *, z=(2, 3): x + y + z[0]",
        "run = lambda x: max(math.sqrt(x) * math.pi * settings.SCALE, *LIMITS)",
        "run = lambda text: {word: len(word) for word in sorted(text.lower().split())}",
        "run = lambda name: hashlib.sha256(f'{name}.tif'.encode()).hexdigest()",
        "run = lambda x: sum(item * x for item in range(x))",
        "def run(x): return x if x < 2 else run(x - 1) + run(x - 2)",
        "def run(x):\n if x < 0: raise ValueError(x)\n x.append(1)",
        "run = (lambda scale: lambda x: x * scale)(3)",
    ],
)
def test_pure_function_is_proved(source):
    assert PurityProof(define_function(source)).is_valid()


@pytest.mark.parametrize(
    "source",
    [
        "run = lambda: random.random()",
        "run = lambda: draw()",
        "run = lambda x: [draw() for _ in x]",
        "helper = lambda: os.umask(0)\nrun = lambda: helper()",
        "run = lambda x: print(x)",
        "run = lambda x: open(x)",
        "run = lambda x: eval(x)",
        "run = lambda x: getattr(x, 'real')",
        "run = lambda x: type(x)",
        "run = lambda x: x.__class__",
        "run = lambda x: '{0.__globals__}'.format(x)",
        "SEEN.append(draw)\nrun = lambda: SEEN[0]()",
        "TABLE = {draw: 1}\nrun = lambda: [key() for key in TABLE]",
        "TABLE = {index: draw for index in range(100)}\nrun = lambda: TABLE[0]()",
        "DATA = bytearray(1)\nrun = lambda: DATA.append(1)",
        "run = lambda x: (x or math).sqrt",
        "run = lambda: math",
        "run = lambda: undefined",
        "def run(): return run.count()\nrun.count = draw",
        "def run(): global COUNT; COUNT = 1",
        "def run(): global LIMITS; del LIMITS",
        "def run(): settings.SCALE = 1",
        "def run(): run.count = 1",
        "def run(): import os",
        "def run():\n class Item: pass",
        "def build(n):\n def run():\n  nonlocal n; n += 1\n return run\nrun = build(0)",
        "class Item(int): pass\nrun = lambda: Item()",
        "class Item(int): pass\nITEM = Item()\nrun = lambda: ITEM + 1",
    ],
)
def test_other_function_is_not_proved(source):
    assert not PurityProof(define_function(source)).is_valid()


@pytest.mark.parametrize(
    "change_state",
    [
        lambda function, patch: patch.setattr(math, "sqrt", random.uniform),
        lambda function, patch: patch.setitem(function.__globals__, "abs", print),
        lambda function, patch: patch.setattr(function, "__defaults__", ([],)),
        lambda function, patch: patch.setitem(function.__kwdefaults__, "y", []),
        lambda function, patch: patch.setattr(function.__closure__[0], "cell_contents", []),
    ],
)
def test_proof_ends_with_a_change_to_what_it_has_read(change_state, monkeypatch):
    function = define_function("run = (lambda z: lambda x=1, *, y=1: math.sqrt(abs(x) + z))(1)")
    proof = PurityProof(function)
    assert proof.is_valid()
    change_state(function, monkeypatch)
    assert not proof.is_valid()


@pytest.mark.parametrize(
    "source",
    [
        "run = lambda: SEEN.append(1)",
        "run = lambda: settings.NAMES.append(1)",
        "run = lambda x=[]: x.append(1)",
        "run = lambda *, x=([0],): x[0].insert(0, x[0].pop() + 1)",
        "run = (lambda seen: lambda: seen.add(1))(set())",
        "TABLE = {'a': {'b': 1}}\ndef run(): TABLE['a']['b'] += 1",
        "TABLE = dict.fromkeys(range(100), 0)\ndef run(): TABLE[50] = 1",
    ],
)
def test_proof_ends_with_a_write_to_a_container(source):
    function = define_function(source)
    proof = PurityProof(function)
    assert proof.is_valid()
    assert proof.has_mutable_state
    function()
    assert not proof.is_valid()


def test_only_scalars_and_builtin_containers_are_plain():
    def encode_arguments(*expressions):
        return pickle.dumps((DIRECT_FORMAT, list(expressions), ()))

    for value, expected in [(1, True), (b"\x93", True), ({"a": [1]}, True), ([Fraction()], False)]:
        data = b"".join(serialize_value(value))
        assert has_plain_arguments(encode_arguments(1, "text", (0,), [0]), [data]) is expected
        assert has_plain_arguments(encode_arguments((data,)), []) is expected
        assert not has_plain_arguments(encode_arguments({("settings", "NAMES"): (data,)}), [])
        assert not has_plain_arguments(encode_arguments((data, [data])), [])
    assert not has_plain_arguments(encode_arguments((0,)), [100_000])
    assert not has_plain_arguments(encode_arguments(((0, 0, 8),)), [])
    assert not has_plain_arguments(pickle.dumps((INDIRECT_FORMAT, (0, 0, 8), ())), [])
