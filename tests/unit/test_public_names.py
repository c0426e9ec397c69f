import subprocess
import sys
from pathlib import Path

import pytest

import caravel


@pytest.mark.parametrize("name", caravel.__all__)
def test_public_name_resolves_and_is_documented(name):
    assert getattr(caravel, name).__name__ == name
    assert f"`{name}" in (Path(__file__).parents[2] / "docs/api.md").read_text()


def test_import_loads_only_what_must_precede_all_use():
    script = "import caravel, sys; print(*(name for name in sys.modules if 'caravel.' in name))"
    output = subprocess.check_output([sys.executable, "-c", script], text=True)
    expected = "protocol", "protocol.stored_names", "system", "system.initial_random_state"
    assert sorted(output.split()) == [f"caravel.{name}" for name in expected]
