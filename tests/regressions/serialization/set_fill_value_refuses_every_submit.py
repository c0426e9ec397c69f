# shared-cluster: 1
"""`np.ma.set_fill_value(array, ...)` changes only its argument, but `submit` refuses the script.

The control calls the method of the array instead.
"""

import os
import pathlib
import sys

import numpy as np
from _support import IS_CONTROL, call_directly, exit_with_verdict, run_task, start_value_client

# The check reads source text, so the trigger is in a generated module.
STATEMENT = "band.set_fill_value(-1)" if IS_CONTROL else "np.ma.set_fill_value(band, -1)"
SOURCE = f"import numpy as np\nband = np.ma.masked_equal([1, 2], 2)\n{STATEMENT}\n"


def fill_band(masked_band):
    return np.ma.filled(masked_band).tolist()


with start_value_client() as client:
    pathlib.Path("scene.py").write_text(SOURCE)
    sys.path.insert(0, os.getcwd())
    import scene

    expected, got = call_directly(fill_band, scene.band), run_task(client, fill_band, scene.band)
exit_with_verdict(expected, got)
