# case: level
# case: basic_config
# case: variable
# case: rc_params
"""N444: A cached function's change to the context is undone, and later tasks get a cache hit without it."""

import functools
import logging
import os
import sys
from pathlib import Path

import matplotlib
from _support import IS_CONTROL, call_directly, exit_with_verdict, start_value_client

import caravel

TIMEOUT_S = 120
CASE = next((name for name in sys.argv[1:] if not name.startswith("-")), "level")
decorate = (lambda function: function) if IS_CONTROL else functools.cache


@decorate
def configure_process():
    if CASE == "level":
        logging.getLogger("audit").setLevel(logging.INFO)
        logging.getLogger("audit").addHandler(logging.FileHandler("audit.log"))
    elif CASE == "basic_config":
        logging.basicConfig(filename="audit.log", level=logging.INFO, force=True)
    elif CASE == "variable":
        os.environ["TILE_MODE"] = "fast"
    else:
        matplotlib.rcParams["lines.linewidth"] = 7


def read_setting(index):
    configure_process()
    if CASE == "variable":
        return os.environ.get("TILE_MODE")
    if CASE == "rc_params":
        return matplotlib.rcParams["lines.linewidth"]
    logging.getLogger("audit").info("tile %d", index)
    return f"tile {index}" in Path("audit.log").read_text()


with start_value_client() as client:
    got = client.submit(caravel.task(read_setting).map(range(4))).result(timeout=TIMEOUT_S)
    Path("audit.log").unlink(missing_ok=True)
    expected = [call_directly(read_setting, index) for index in range(4)]
exit_with_verdict(expected, got)
