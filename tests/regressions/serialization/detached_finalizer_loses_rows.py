# shared-cluster: 1
"""A task returns an object whose `weakref.finalize` appends its rows to a file. They are lost.

The finalizer deletes nothing. The control returns only the rows.
"""

import pathlib
import time
import weakref

from _support import (
    IS_CONTROL,
    call_directly,
    exit_with_verdict,
    poll_until,
    run_task,
    start_value_client,
    use_deletion_guard,
)

use_deletion_guard()


def append_rows(path, rows):
    with open(path, "a") as file:
        file.writelines(rows)


class Report:
    def __init__(self, path):
        self.rows = []
        pathlib.Path(path).write_text("header\n")
        weakref.finalize(self, append_rows, path, self.rows)


def build_report(path):
    report = Report(path)
    report.rows.append("row\n")
    return list(report.rows) if IS_CONTROL else report


def read_report(call_function, path):
    call_function(build_report, path)
    poll_until(lambda: "row" in pathlib.Path(path).read_text())
    time.sleep(2)  # No second copy may append the row again.
    return pathlib.Path(path).read_text()


with start_value_client() as client:
    expected = call_directly(read_report, lambda function, path: function(path), "direct.csv")
    got = read_report(lambda function, path: run_task(client, function, path), "task.csv")
exit_with_verdict(expected, got)
