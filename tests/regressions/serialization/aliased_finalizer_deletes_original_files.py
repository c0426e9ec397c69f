# marks: slow
# shared-cluster: 1
"""With `__del__ = close`, a task's copy deletes the files of the client's object.

The control's `__del__` calls `close`.
"""

import pathlib
import shutil

from _support import IS_CONTROL, exit_with_verdict, run_task, start_value_client, use_deletion_guard

use_deletion_guard()


class Workspace:
    def __init__(self):
        self.directory = pathlib.Path("workspace").absolute()
        self.directory.mkdir()
        (self.directory / "tile.txt").write_text("data")

    def close(self):
        shutil.rmtree(self.directory, ignore_errors=True)

    if IS_CONTROL:

        def __del__(self):
            self.close()

    else:
        __del__ = close


def read_tile(workspace):
    return (workspace.directory / "tile.txt").read_text()


with start_value_client() as client:
    workspace = Workspace()
    got = [run_task(client, read_tile, workspace) for _ in range(2)], workspace.directory.exists()
exit_with_verdict((["data", "data"], True), got)
