"""A lost output of an earlier release's run must be recomputed with its committed digest."""

import json
import subprocess
import sys
from pathlib import Path

import pytest

from tests.fixtures import output_digests

SCRIPT_PATH = Path(output_digests.__file__)


@pytest.mark.parametrize(("release", "format_version"), [("0.5.0", 0), ("0.6.0", 1)])
def test_outputs_have_the_digests_that_a_release_wrote(release, format_version):
    expected = json.loads(SCRIPT_PATH.with_name(f"output-digests-{release}.json").read_text())
    command = [sys.executable, "-P", SCRIPT_PATH, str(format_version)]
    actual = json.loads(subprocess.check_output(command))
    assert actual.keys() == expected.keys()
    keys = [key for key, entry in actual.items() if entry["versions"] == expected[key]["versions"]]
    if not keys:
        pytest.skip("the digests were recorded with another version of Python or NumPy")
    assert [key for key in keys if actual[key] != expected[key]] == []
