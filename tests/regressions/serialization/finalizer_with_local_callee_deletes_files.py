# marks: slow
# case: partial
# case: variable known-issue: N690
# case: helper known-issue: N690
# case: onerror known-issue: N690
# case: finalize known-issue: N690
"""A finalizer that only deletes, but calls through a local name, deletes the original's files.

The fix of N605 counts each such callee as a writer, which turns the guard off. The control calls
`shutil.rmtree` by its global name.
"""

import contextlib
import functools
import os
import shutil
import sys
import tempfile
import weakref

from _support import (
    IS_CONTROL,
    describe_outcome,
    exit_with_verdict,
    start_value_client,
    use_deletion_guard,
)

import caravel

use_deletion_guard()

REMOVE_TREE = functools.partial(shutil.rmtree, ignore_errors=True)


def remove_path(path):
    delete = shutil.rmtree if os.path.isdir(path) else os.remove
    if os.path.exists(path):
        delete(path)


def call_quietly(function, *args):
    with contextlib.suppress(OSError):
        function(*args)


class Workspace:
    def __init__(self):
        self.path = tempfile.mkdtemp(dir=os.getcwd())
        with open(f"{self.path}/tile", "w") as file:
            file.write("rain")


class ControlWorkspace(Workspace):
    def __del__(self):
        shutil.rmtree(self.path, ignore_errors=True)


class VariableWorkspace(Workspace):
    def __del__(self):
        remove_path(self.path)


class PartialWorkspace(Workspace):
    def __del__(self, remove_tree=REMOVE_TREE):
        remove_tree(self.path)


class HelperWorkspace(Workspace):
    def __del__(self):
        call_quietly(shutil.rmtree, self.path)


class OnerrorWorkspace(Workspace):
    def __del__(self):
        if os.path.exists(self.path):
            shutil.rmtree(self.path, onerror=lambda function, path, _: function(path))


class FinalizeWorkspace(Workspace):
    def __init__(self):
        super().__init__()
        weakref.finalize(self, shutil.rmtree if IS_CONTROL else remove_path, self.path)


@caravel.task(retries=0)
def read_tile(workspace):
    with open(f"{workspace.path}/tile") as file:
        return file.read()


case = next((item for item in sys.argv[1:] if item != "--control"), "variable")
with start_value_client() as client:
    if case == "finalize":
        workspace = caravel.task(lambda: FinalizeWorkspace()).bind()
    else:
        workspace = globals()[f"{'Control' if IS_CONTROL else case.title()}Workspace"]()
    got = [describe_outcome(client.submit(read_tile.bind(workspace)).result, 120) for _ in range(2)]
exit_with_verdict(["rain", "rain"], got)
