"""A script that assigns any `__doc__` and mentions a native class cannot run any task.

The client takes `numpy.float32.__doc__` for an assignment in an installed package, and each
executor fails to repeat it. The control's script uses `functools.wraps`.
"""

import subprocess
import sys
import tempfile

from _support import IS_CONTROL, exit_with_verdict

SOURCE = """
import functools
import numpy as np
from _support import run_task, start_value_client

def log_calls(function):
    def wrapper(*args):
        return function(*args)
    {statement}
    return wrapper

def sum_ones(count):
    return float(np.ones(count, dtype=np.float32).sum())

with start_value_client() as client:
    print(run_task(client, sum_ones, 3))
"""

statement = (
    "functools.wraps(function)(wrapper)" if IS_CONTROL else "wrapper.__doc__ = function.__doc__"
)
with tempfile.NamedTemporaryFile("w", suffix=".py", dir=sys.path[0]) as script:
    script.write(SOURCE.format(statement=statement))
    script.flush()
    got = subprocess.run(
        [sys.executable, script.name], stdout=subprocess.PIPE, text=True, timeout=200
    ).stdout
exit_with_verdict("3.0", got.strip())
