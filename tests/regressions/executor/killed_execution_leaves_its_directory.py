"""K84: the `.caravel-*` directory of a killed execution remains after the retry has completed.

With --control, the first execution raises an exception instead of being killed.
"""

import os
import signal
from pathlib import Path

from _cases import TIMEOUT_S
from _support import IS_CONTROL, exit_with_verdict, poll_until, start_cluster_with_directory

import caravel


@caravel.task(retries=1)
def write_map(directory, is_killed):
    with caravel.write_atomically(directory / "map.txt") as temporary_path:
        Path(temporary_path).write_text("monday")
        if not (marker_path := directory / "first_execution").exists():
            marker_path.touch()
            if is_killed:
                os.kill(os.getpid(), signal.SIGKILL)
            raise OSError("the first execution fails")


with start_cluster_with_directory() as (cluster, directory), cluster.connect() as client:
    client.submit(write_map.bind(directory, not IS_CONTROL)).result(TIMEOUT_S)
    assert (directory / "map.txt").read_text() == "monday"
    poll_until(lambda: not any(directory.glob(".caravel-*")))
    got = [path.name for path in directory.glob(".caravel-*")]
exit_with_verdict([], got)
