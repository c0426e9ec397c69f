"""Runs cells in IPython, with the plotting backend of a notebook."""

import ast
import os
import pathlib
import subprocess
import sys

from _support import start_value_client

TIMEOUT_S = 120
_SHELL_PROGRAM = """
import ast, sys
from IPython.core.interactiveshell import InteractiveShell
class Shell(InteractiveShell):
    def enable_gui(self, gui=None): pass
for cell in ast.literal_eval(sys.stdin.read()):
    Shell.instance().run_cell(cell, store_history=True).raise_error()
"""
_DIRECT_PRELUDE = "def run_task(function, *args): return function(*args)"
_CLUSTER_PRELUDE = """
import caravel
client = caravel.connect("../cluster/cluster.toml")
def run_task(function, *args):
    try:
        return client.submit(caravel.task(function).bind(*args)).result()
    except caravel.CaravelError as error:
        return type(error).__name__
"""


def execute_cells(cells):
    """Return the literal that the last cell prints."""
    variables = {
        "IPYTHONDIR": os.path.abspath("ipython"),
        "MPLBACKEND": "module://matplotlib_inline.backend_inline",
    }
    output = subprocess.check_output(
        [sys.executable, "-c", _SHELL_PROGRAM],
        input=repr(cells),
        env=os.environ | variables,
        text=True,
        timeout=2 * TIMEOUT_S,
    )
    return ast.literal_eval(output.splitlines()[-1])


def compare_notebook(cells, files=None):
    """Return the results of two shells: `run_task` calls directly, or uses a cluster."""
    with start_value_client():
        for name, text in (files or {}).items():
            pathlib.Path(name).write_text(text)
        return [execute_cells([item, *cells]) for item in (_DIRECT_PRELUDE, _CLUSTER_PRELUDE)]
