"""The picklers of 0.2 to 0.4 extend the current ones, whose changes must not alter their bytes."""

import json
import subprocess
import sys
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[2]


def test_fallback_of_a_restore_has_the_digests_that_it_had_in_release_0_5():
    expected = json.loads((ROOT / "tests/fixtures/earlier-digests-0.5.0.json").read_text())
    command = [sys.executable, "-m", "tests.fixtures.earlier_digests"]
    actual = json.loads(subprocess.check_output(command, cwd=ROOT))
    assert actual.keys() == expected.keys()
    entries = {key: x for key, x in actual.items() if x["versions"] == expected[key]["versions"]}
    if not entries:
        pytest.skip("the digests were recorded with another version of Python or NumPy")
    assert entries == {key: expected[key] for key in entries}
