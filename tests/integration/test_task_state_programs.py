"""State that change detection or the scan of the user's code could miss reaches only its task."""

import os
import subprocess
import sys

import pytest

from tests.integration.test_direct_calls import cluster_file as cluster_file
from tests.programs import read_programs, run_program

PROGRAMS = read_programs("task_state.txt")
PROMPT_SCRIPT = """\
import caravel
import json
from xml.etree import ElementTree
client = caravel.connect()
{statement}
read_state = caravel.task(lambda: (json.JSONEncoder.item_separator, ElementTree.__name__)[0])
print("result=" + client.submit(read_state.bind()).result(120))
"""


@pytest.mark.parametrize("name", PROGRAMS)
def test_program_gives_the_values_of_direct_calls(cluster_file, tmp_path, name):
    run_program(cluster_file, tmp_path, PROGRAMS[name])


@pytest.mark.parametrize("option", ["-", "-i"])
@pytest.mark.parametrize(
    ("statement", "expected_text"),
    [
        ("json.JSONEncoder.item_separator = ';'", "result=;"),
        ("ElementTree.register_namespace('a', 'urn:a')", "register_namespace(...) may change"),
    ],
)
def test_code_from_standard_input(cluster_file, tmp_path, option, statement, expected_text):
    process = subprocess.run(
        [sys.executable, option],
        input=PROMPT_SCRIPT.format(statement=statement),
        cwd=tmp_path,
        env=os.environ | {"CARAVEL_CLUSTER": str(cluster_file)},
        capture_output=True,
        text=True,
        timeout=240,
    )
    assert expected_text in process.stdout + process.stderr
