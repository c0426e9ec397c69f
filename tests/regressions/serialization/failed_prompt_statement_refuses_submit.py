# marks: slow
"""A misspelled call at Python's prompt refuses later submissions.

The statement raises `AttributeError` and changes nothing. The control leaves it out.
"""

import subprocess
import sys
from pathlib import Path

from _support import IS_CONTROL, exit_with_verdict

TIMEOUT_S = 90
STATEMENTS = """import contextlib, caravel
from xml.etree import ElementTree
from _support import describe_outcome, start_value_cluster
def format_element(): return ElementTree.tostring(ElementTree.Element("a"))

stack = contextlib.ExitStack()
client = stack.enter_context(stack.enter_context(start_value_cluster()).connect())
FAILED_STATEMENT
print(describe_outcome(lambda: client.submit(caravel.task(format_element).bind()).result()))
stack.close()
"""

statement = "" if IS_CONTROL else 'ElementTree.register_namespaces("a", "urn:a")'
process = subprocess.run(
    [sys.executable, "-i"],
    input=STATEMENTS.replace("FAILED_STATEMENT", statement),
    cwd=Path(__file__).parent,
    capture_output=True,
    text=True,
    timeout=TIMEOUT_S,
    check=True,
)
exit_with_verdict("b'<a />'", process.stdout.strip())
