"""N443: The executor closes a cached function's figure, so `plt.savefig` writes a blank image in later tasks."""

import functools
import io

import matplotlib.pyplot as plt
from _support import IS_CONTROL, call_directly, exit_with_verdict, start_value_client

import caravel

TIMEOUT_S = 120


def create_axes():
    return plt.subplots()[1]


get_axes = create_axes if IS_CONTROL else functools.cache(create_axes)


def render_tile(index):
    axes = get_axes()
    axes.clear()
    axes.plot([0, index])
    plt.savefig(buffer := io.BytesIO(), format="raw")
    return sum(value != 255 for value in buffer.getvalue())


with start_value_client() as client:
    expected = [call_directly(render_tile, index) for index in range(4)]
    got = client.submit(caravel.task(render_tile).map(range(4))).result(timeout=TIMEOUT_S)
exit_with_verdict(expected, got)
