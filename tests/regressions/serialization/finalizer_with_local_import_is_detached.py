# marks: slow
# shared-cluster: 1
"""A `weakref.finalize` never publishes its file if it imports its writer inside the function.

The control calls the same writer as `shutil.copyfile`.
"""

import os
import pathlib
import shutil
import weakref

from _support import (
    IS_CONTROL,
    call_directly,
    exit_with_verdict,
    run_task,
    start_value_client,
    use_deletion_guard,
)

use_deletion_guard()

if IS_CONTROL:

    def publish_file(staged_path, path):
        shutil.copyfile(staged_path, path)
        os.remove(staged_path)

else:

    def publish_file(staged_path, path):
        from shutil import copyfile

        copyfile(staged_path, path)
        os.remove(staged_path)


class Report:
    def __init__(self, path):
        self.path = path
        pathlib.Path(f"{path}.tmp").write_text("data")
        weakref.finalize(self, publish_file, f"{path}.tmp", path)


def create_report(path):
    return Report(os.path.abspath(path))


def publish_report(path):
    return create_report(path).path


with start_value_client() as client:
    call_directly(publish_report, "direct.txt")
    run_task(client, create_report, "task.txt")
    run_task(client, abs, 0)  # The executor has released the first task's output by then.
    expected, got = os.path.exists("direct.txt"), os.path.exists("task.txt")
exit_with_verdict(expected, got)
