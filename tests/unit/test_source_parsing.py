"""The parse of the user's source is not interrupted by another."""

import subprocess
import sys

# In a test module itself, this change of a library would be sent with every test's tasks.
SCRIPT = """
import ast, gc
from caravel.serialization.context.user_sources import parse_source

gc.callbacks.append(lambda phase, info: ast.parse("1"))
assert len(parse_source("value = [(0, [1])]\\n" * 5000).body) == 5000
"""


def test_parse_in_a_collection_does_not_break_the_parse_of_a_source():
    subprocess.run([sys.executable, "-c", SCRIPT], check=True, timeout=120)
