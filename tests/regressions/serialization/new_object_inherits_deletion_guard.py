# shared-cluster: 1
"""An object that was never sent cannot delete its own file, in an executor and in the client.

It has `__slots__`, and the address of a copy that has been freed. The control adds `__weakref__`.
"""

import os
import pathlib

from _support import IS_CONTROL, exit_with_verdict, run_task, start_value_client, use_deletion_guard

use_deletion_guard()


class ScratchFile:
    __slots__ = ("__weakref__", "path") if IS_CONTROL else ("path",)

    def __init__(self, path=None):
        self.path = path
        if path:
            pathlib.Path(path).touch()

    def __del__(self):
        if self.path:
            os.remove(self.path)


def create_placeholders():
    return [ScratchFile() for _ in range(100)]


def count_remaining_files(prefix):
    for index in range(10):
        ScratchFile(f"{prefix}-{index}")
    return len(list(pathlib.Path().glob(f"{prefix}-*")))


with start_value_client() as client:
    assert len(run_task(client, create_placeholders)) == 100
    got = [count_remaining_files("client"), run_task(client, count_remaining_files, "task")]
exit_with_verdict([0, 0], got)
