"""N441: A logger keeps a task's `is_configured` attribute but loses its handler, so later tasks write no records."""

import logging
from pathlib import Path

from _support import IS_CONTROL, call_directly, exit_with_verdict, start_value_client

import caravel

TIMEOUT_S = 120


def get_logger():
    logger = logging.getLogger("audit")
    if not (logger.handlers if IS_CONTROL else getattr(logger, "is_configured", False)):
        logger.addHandler(logging.FileHandler("audit.log"))
        logger.is_configured = True
    return logger


def record_tile(index):
    get_logger().warning("tile %d", index)


with start_value_client() as client:
    for index in range(4):
        call_directly(record_tile, index)
    expected = sorted(Path("audit.log").read_text().splitlines())
    Path("audit.log").unlink()
    client.submit(caravel.task(record_tile).map(range(4))).result(timeout=TIMEOUT_S)
    got = sorted(Path("audit.log").read_text().splitlines())
exit_with_verdict(expected, got)
