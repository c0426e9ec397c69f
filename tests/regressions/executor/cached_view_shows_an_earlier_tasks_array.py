"""N448: A cached view of a global array keeps the first task's writes, and misses those of later tasks."""

import functools

import numpy as np
from _support import IS_CONTROL, call_directly, exit_with_verdict, start_value_client

import caravel

TIMEOUT_S = 120
BUFFER = np.zeros(4)


@functools.cache
def get_window():
    return BUFFER if IS_CONTROL else BUFFER[2:]


def fill_buffer(value):
    BUFFER[:] = value
    return float(get_window().mean())


with start_value_client() as client:
    expected = [call_directly(fill_buffer, value) for value in range(4)]
    got = client.submit(caravel.task(fill_buffer).map(range(4))).result(timeout=TIMEOUT_S)
exit_with_verdict(expected, got)
