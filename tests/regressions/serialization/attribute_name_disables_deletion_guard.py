# shared-cluster: 1
"""A copy's `__del__` that only deletes removes the client's file, if it names `self.copy_path`.

`_WRITE_NAME` also matches attributes such as `copy_path`, `writer`, `saved` and `to_delete`.
The control names the attribute `path`.
"""

import contextlib
import gc
import os
import pathlib

from _support import IS_CONTROL, exit_with_verdict, run_task, start_value_client, use_deletion_guard

use_deletion_guard()


class LocalCopy:
    def __init__(self, path):
        self.path = self.copy_path = os.path.abspath(path)
        pathlib.Path(path).write_text("pixels")

    def __del__(self):
        with contextlib.suppress(OSError):
            os.remove(self.copy_path)


class ControlCopy(LocalCopy):
    def __del__(self):
        with contextlib.suppress(OSError):
            os.remove(self.path)


def has_file(scene):
    gc.collect()
    return os.path.exists(scene.path)


with start_value_client() as client:
    scene = (ControlCopy if IS_CONTROL else LocalCopy)("scene.tif")
    got = [run_task(client, has_file, scene) for _ in range(3)] + [has_file(scene)]
exit_with_verdict([True] * 4, got)
