# case: named
# case: archive
# shared-cluster: 1
"""A returned object's `weakref.finalize` that writes a file never runs, so the file is lost.

`named`: the callback is a method called `_cleanup`, as in `tempfile`. It deletes nothing.
`archive`: the callback calls `shutil.make_archive` and then `shutil.rmtree`.
The control renames the method, or moves `make_archive` into a helper that calls `open`.
"""

import gc
import os
import pathlib
import shutil
import sys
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


class RowLog:
    def __init__(self, path):
        self.rows = []
        pathlib.Path(path).touch()
        weakref.finalize(self, self._flush if IS_CONTROL else self._cleanup, path, self.rows)

    @staticmethod
    def _cleanup(path, rows):
        pathlib.Path(path + ".out").write_text("".join(rows))

    @staticmethod
    def _flush(path, rows):
        pathlib.Path(path + ".out").write_text("".join(rows))


def archive_directory(path):
    os.replace(shutil.make_archive(path, "zip", path), path + ".out")
    shutil.rmtree(path)


def archive_with_open(path):
    open(os.devnull).close()
    archive_directory(path)


class Export:
    def __init__(self, path):
        self.rows = []
        os.mkdir(path)
        weakref.finalize(self, archive_with_open if IS_CONTROL else archive_directory, path)


def create_writer(cls, path):
    writer = cls(path)
    writer.rows.append("1\n")
    return writer


def has_output(path):
    gc.collect()
    return os.path.exists(path + ".out")


def run_directly(cls, path):
    create_writer(cls, path)
    return has_output(path)


cls = Export if "archive" in sys.argv else RowLog
with start_value_client() as client:
    expected = call_directly(run_directly, cls, os.path.abspath("direct"))
    run_task(client, create_writer, cls, path := os.path.abspath("task"))
    run_task(client, has_output, path)  # The executor has released the first task's result.
    got = has_output(path)
exit_with_verdict({"has_output": expected}, {"has_output": got})
