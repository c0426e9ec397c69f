"""A lost output of an unfinished run of 0.5.0 must be recomputed with its committed digest."""

import json
import subprocess
import sys
from pathlib import Path

import pytest

from tests.fixtures import output_digests

SCRIPT_PATH = Path(output_digests.__file__)


def test_outputs_have_the_digests_that_release_0_5_wrote():
    expected = json.loads(SCRIPT_PATH.with_name("output-digests-0.5.0.json").read_text())
    actual = json.loads(subprocess.check_output([sys.executable, "-P", SCRIPT_PATH]))
    assert actual.keys() == expected.keys()
    keys = [key for key, entry in actual.items() if entry["versions"] == expected[key]["versions"]]
    if not keys:
        pytest.skip("the digests were recorded with another version of Python or NumPy")
    assert [key for key in keys if actual[key] != expected[key]] == []
