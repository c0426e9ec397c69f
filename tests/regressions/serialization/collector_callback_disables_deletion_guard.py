# known-issue: N579
# marks: slow
"""If the program's source changes `gc.callbacks`, a cyclic copy deletes its original's files.

The control's object has no cycle.
"""

import gc
import os
import shutil
import tempfile

from _support import IS_CONTROL, exit_with_verdict, use_deletion_guard

import caravel

use_deletion_guard()


class Workspace:
    def __init__(self):
        self.name, self.owner = tempfile.mkdtemp(), None if IS_CONTROL else self

    def __del__(self):
        shutil.rmtree(self.name, ignore_errors=True)


def install_callback():
    gc.callbacks.append(print)


@caravel.task
def check_workspace(workspace, _previous=None):
    gc.collect()
    return os.path.isdir(workspace.name)


workspace = Workspace()
node = check_workspace.bind(workspace, check_workspace.bind(workspace))
exit_with_verdict(True, caravel.run_sequential(node))
