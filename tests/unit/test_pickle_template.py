"""A capture that is derived after a number has changed has the bytes of a complete one."""

import copyreg
import sys
import types

import pytest

from caravel.serialization.task_state.capture import FunctionCapture

SOURCE = """
SCALE, OFFSET, NAMES, TEXT = 1, 0.5, ["a"], "a"
def run(default=1): return SCALE, OFFSET, NAMES, TEXT
"""


@pytest.fixture
def script(monkeypatch):
    module = types.ModuleType("__main__")
    monkeypatch.setitem(sys.modules, "__main__", module)
    monkeypatch.delitem(sys.modules, "numba", raising=False)
    exec(SOURCE, vars(module))
    FunctionCapture(module.run, ())  # The first capture may import modules.
    return module


def test_derived_capture_equals_a_complete_capture(script):
    capture = FunctionCapture(script.run, ())
    numbers = [2, 300, 70_000, -1, 2**70, 10**700, 1, 1.0, True, None, -0.0, float("inf")]
    changes = [{"OFFSET": float("0.5")}, *({"SCALE": number} for number in numbers)]
    changes += [{"OFFSET": number, "SCALE": index} for index, number in enumerate(numbers)]
    for change in changes:
        previous_capture, previous_content = capture, (capture.data, capture.blob_id)
        vars(script).update(change)
        assert not capture.is_current()
        capture, expected = capture.derive_capture(), FunctionCapture(script.run, ())
        assert (capture.data, capture.blob_id) == (expected.data, expected.blob_id)
        assert capture.is_current()
        assert (previous_capture.data, previous_capture.blob_id) == previous_content


@pytest.mark.parametrize(
    "statement",
    [
        "NAMES.append(1)",
        "SCALE = float('nan')",
        "NAMES[0] = 1",
        "NAMES = 1",
        "TEXT = 'b'",
        "SCALE = [1]",
        "SCALE = 1 << 600_000",
        "del OFFSET",
        "run.__defaults__ = (2,)",
    ],
)
@pytest.mark.parametrize("has_template", [False, True])
def test_other_change_needs_a_complete_capture(script, statement, has_template):
    capture = FunctionCapture(script.run, ())
    if has_template:
        script.SCALE = 2
        capture = capture.derive_capture()
    exec(f"SCALE = 3; {statement}", vars(script))
    assert capture.derive_capture() is None


def test_number_that_a_pickling_hook_reads_needs_a_complete_capture(script):
    exec(
        "class Item:\n def __getstate__(self): return {'is_large': SCALE > 2}\nNAMES = Item()",
        vars(script),
    )
    capture = FunctionCapture(script.run, ())
    script.SCALE = 2
    assert capture.derive_capture() is None


def test_number_that_a_registered_reducer_reads_needs_a_complete_capture(script, monkeypatch):
    exec("class Item: pass\nNAMES = Item()\nreduce = lambda _: (bool, (SCALE > 2,))", vars(script))
    monkeypatch.setitem(copyreg.dispatch_table, script.Item, script.reduce)
    capture = FunctionCapture(script.run, ())
    script.SCALE = 2
    assert capture.derive_capture() is None
