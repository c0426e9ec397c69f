# shared-cluster: 1
"""A `Path` subclass that has cached an open text file is refused. 0.4.0 sent only the path.

The control does not read the header in the client.
"""

import functools
import pathlib

from _support import (
    IS_CONTROL,
    call_directly,
    describe_outcome,
    exit_with_verdict,
    run_task,
    start_value_client,
)


class TablePath(type(pathlib.Path())):
    @functools.cached_property
    def stream(self):
        return self.open()


def count_lines(path):
    return len(path.read_text().splitlines())


with start_value_client() as client:
    path = TablePath("fields.csv").absolute()
    path.write_text("name,area\nnorth,3\n")
    if not IS_CONTROL:
        header = path.stream.readline()
    expected = call_directly(count_lines, path)
    got = describe_outcome(run_task, client, count_lines, path)
exit_with_verdict(expected, got)
