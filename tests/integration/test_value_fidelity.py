"""Values and definitions keep their content, order and identity on their way through tasks."""

import json
import random

import pytest

from tests.integration.test_direct_calls import cluster_file  # noqa: F401
from tests.programs import read_programs, run_program, run_python
from tests.programs.value_generator import generate_value_program

PROGRAMS = read_programs("value_fidelity.txt") | read_programs("shared_values.txt")


@pytest.mark.parametrize("name", PROGRAMS)
def test_program_gives_the_values_of_direct_calls(cluster_file, tmp_path, name):  # noqa: F811
    run_program(cluster_file, tmp_path, PROGRAMS[name])


@pytest.mark.parametrize("seed", range(3))
def test_generated_values_equal_those_of_another_process(cluster_file, tmp_path, seed):  # noqa: F811
    program, cases = generate_value_program(random.Random(seed))
    outcomes = json.loads(run_program(cluster_file, tmp_path, program))
    expected_outcomes = json.loads(run_python(cluster_file, tmp_path, "main.py", "direct"))
    rows = zip(cases, outcomes, expected_outcomes, strict=True)
    failures = [f"{case}{got!s:.300}" for case, got, expected in rows if got != expected]
    assert not failures, "\n\n".join(failures)
