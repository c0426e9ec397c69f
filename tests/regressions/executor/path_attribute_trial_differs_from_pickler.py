# case: dropped
# case: refused
"""The trial pickle of a `Path` subclass's attribute disagrees with the real pickler.

`dropped`: the attribute's class has a method that uses a global lock, which Caravel can send. The
attribute is omitted without an error, and the task reads the class's default.
`refused`: the path has cached a writable memory map. 0.4.0 omitted it, and the task mapped it again.
The control has no lock, and does not read the property in the client.
"""

import contextlib
import functools
import pathlib
import sys
import threading

import numpy as np
from _support import IS_CONTROL, describe_outcome, exit_with_verdict, start_value_client

import caravel

LOCK = contextlib.nullcontext() if IS_CONTROL else threading.Lock()


class Calibration:
    def scale_value(self, value):
        with LOCK:
            return value * 10


class Scene(type(pathlib.Path())):
    calibration = None

    @functools.cached_property
    def pixels(self):
        return np.memmap(str(self), "u1")


def sum_pixels(scene):
    total = int(scene.pixels.sum())
    return scene.calibration.scale_value(total) if scene.calibration else total


with start_value_client() as client:
    (scene := Scene("scene.raw")).write_bytes(bytes([1, 2]))
    if "refused" in sys.argv:
        expected = 3 if IS_CONTROL else sum_pixels(scene)
    else:
        scene.calibration, expected = Calibration(), 30
    got = describe_outcome(lambda: client.submit(caravel.task(sum_pixels).bind(scene)).result())
exit_with_verdict(expected, got)
