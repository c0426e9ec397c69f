"""Values and definitions keep their content, order and identity on their way through tasks."""

import pytest

from tests.integration.test_direct_calls import cluster_file  # noqa: F401
from tests.programs import read_programs, run_program

PROGRAMS = read_programs("value_fidelity.txt")


@pytest.mark.parametrize("name", PROGRAMS)
def test_program_gives_the_values_of_direct_calls(cluster_file, tmp_path, name):  # noqa: F811
    run_program(cluster_file, tmp_path, PROGRAMS[name])
