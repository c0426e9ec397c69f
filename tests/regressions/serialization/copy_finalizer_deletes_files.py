# shared-cluster: 1
"""A copy's finalizer runs in the executor, and deletes files that the original still owns.

First an argument with `__del__`, then a `TemporaryDirectory` that one task returns to the next.
The control passes the paths.
"""

import os
import pathlib
import shutil
import tempfile

from _support import (
    IS_CONTROL,
    call_directly,
    exit_with_verdict,
    run_task,
    start_value_client,
    use_deletion_guard,
)

import caravel

use_deletion_guard()


class Workspace:
    def __init__(self):
        self.name = tempfile.mkdtemp(dir=".")

    def __del__(self, remove_tree=shutil.rmtree):
        remove_tree(self.name, ignore_errors=True)


def get_path(workspace):
    return pathlib.Path(workspace if IS_CONTROL else workspace.name)


def write_tile(workspace):
    (get_path(workspace) / "tile.tif").write_text("pixels")


def list_tiles(workspace):
    return sorted(path.name for path in get_path(workspace).glob("*.tif"))


def download_tile():
    workspace = (tempfile.mkdtemp if IS_CONTROL else tempfile.TemporaryDirectory)(dir=os.getcwd())
    write_tile(workspace)
    return workspace


def fill_workspace(call_function):
    workspace = Workspace()
    argument = workspace.name if IS_CONTROL else workspace
    call_function(write_tile, argument)
    return list_tiles(argument)


with start_value_client() as client:
    expected = [
        call_directly(fill_workspace, lambda function, argument: function(argument)),
        call_directly(lambda: list_tiles(download_tile())),
    ]
    got = [
        fill_workspace(lambda function, argument: run_task(client, function, argument)),
        run_task(client, list_tiles, caravel.task(download_tile).bind()),
    ]
exit_with_verdict(expected, got)
