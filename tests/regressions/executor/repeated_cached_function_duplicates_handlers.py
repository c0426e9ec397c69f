"""N442: A cached function that runs again for each task adds one more lasting handler each time."""

import functools
import logging
from pathlib import Path

from _support import IS_CONTROL, call_directly, exit_with_verdict, start_value_client

import caravel

TIMEOUT_S = 120
LOGGER_NAMES = []


@functools.cache
def get_logger(name):
    if not IS_CONTROL:
        LOGGER_NAMES.append(name)
    logger = logging.getLogger(name)
    logger.addHandler(logging.FileHandler("audit.log"))
    return logger


def record_tile(index):
    get_logger("audit").warning("tile %d", index)


with start_value_client() as client:
    for index in range(4):
        call_directly(record_tile, index)
    expected = sorted(Path("audit.log").read_text().splitlines())
    Path("audit.log").unlink()
    client.submit(caravel.task(record_tile).map(range(4))).result(timeout=TIMEOUT_S)
    got = sorted(Path("audit.log").read_text().splitlines())
exit_with_verdict(expected, got)
