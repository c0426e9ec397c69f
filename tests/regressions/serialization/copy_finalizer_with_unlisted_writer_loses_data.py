# shared-cluster: 1
"""A copy's `__del__` that unlinks a file and rewrites it with `ndarray.tofile` writes nothing.

The control writes the same bytes with `Path.write_bytes`, which `_WRITE_NAME` matches.
"""

import gc
import os
import pathlib

import numpy as np
from _support import (
    IS_CONTROL,
    call_directly,
    exit_with_verdict,
    run_task,
    start_value_client,
    use_deletion_guard,
)

use_deletion_guard()


class Band:
    def __init__(self, path):
        self.path, self.pixels = pathlib.Path(path).absolute(), None
        self.path.touch()

    def __del__(self):
        if self.pixels is not None:
            self.path.unlink()
            self.pixels.tofile(self.path)


class ControlBand(Band):
    def __del__(self):
        if self.pixels is not None:
            self.path.unlink()
            self.path.write_bytes(self.pixels.tobytes())


def fill_band(band):
    band.pixels = np.arange(3)


def get_size(path):
    gc.collect()
    return os.path.getsize(path)


def run_directly():
    fill_band(cls("direct.bin"))
    return get_size("direct.bin")


cls = ControlBand if IS_CONTROL else Band
with start_value_client() as client:
    expected = call_directly(run_directly)
    run_task(client, fill_band, cls("task.bin"))
    got = run_task(client, get_size, "task.bin")
exit_with_verdict({"file_size": expected}, {"file_size": got})
