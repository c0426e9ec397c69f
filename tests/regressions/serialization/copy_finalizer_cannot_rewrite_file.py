# shared-cluster: 1
"""An argument's `__del__` writes its rows: it removes the old file, and creates a new one.

The run completes, and the rows are lost. No object is returned. The control omits the removal.
"""

import os
import pathlib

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


class Report:
    def __init__(self, path):
        self.path, self.rows = pathlib.Path(path), []

    def __del__(self):
        if self.rows:
            if not IS_CONTROL:
                self.path.unlink(missing_ok=True)
            self.path.write_text("".join(self.rows))


def add_row(report):
    report.rows.append("row\n")


def read_report(call_function, path):
    call_function(add_row, Report(path))
    poll_until(lambda: os.path.exists(path) and os.path.getsize(path))
    return pathlib.Path(path).read_text() if pathlib.Path(path).exists() else None


with start_value_client() as client:
    expected = call_directly(read_report, lambda function, value: function(value), "direct.csv")
    got = read_report(lambda function, value: run_task(client, function, value), "task.csv")
exit_with_verdict(expected, got)
