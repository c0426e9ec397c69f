# case: handler
# case: cached_property
"""From the second task on, a cached loader's result lacks what the loader has stored in it.

The loader fills a global instance and returns it. Its result is replaced with the next task's new
copy of that global, but the loader is not repeated. 0.4.0 kept the result.
`handler`: the loader also adds a log handler. `cached_property`: that holds the filled dict.
The control has neither.
"""

import functools
import logging
import sys

from _support import IS_CONTROL, call_directly, exit_with_verdict, start_value_client

import caravel

IS_LAZY = "cached_property" in sys.argv and not IS_CONTROL
ADDS_HANDLER = "cached_property" not in sys.argv and not IS_CONTROL


class Calibration:
    def __init__(self):
        self.gains = {"red": 1}


class LazyCalibration:
    @functools.cached_property
    def gains(self):
        return {"red": 1}


CALIBRATION = LazyCalibration() if IS_LAZY else Calibration()


@functools.cache
def get_calibration():
    if ADDS_HANDLER:
        logging.getLogger("calibration").addHandler(logging.StreamHandler())
    CALIBRATION.gains["red"] = 10
    return CALIBRATION


def scale_value(value):
    return value * get_calibration().gains["red"]


with start_value_client() as client:
    expected = call_directly(lambda: [scale_value(value) for value in range(1, 5)])
    got = client.submit(caravel.task(scale_value).map(range(1, 5))).result(timeout=120)
exit_with_verdict(expected, got)
