"""A task is refused if it relies on a lock or a variable that only the client's process has."""

import pytest

from tests.programs import read_programs, run_program

PROGRAMS = read_programs("process_guards.txt")


@pytest.mark.parametrize("name", PROGRAMS)
def test_program(cluster, tmp_path, name):
    run_program(cluster.cluster_file, tmp_path, PROGRAMS[name], INHERITED_REGION="north")
