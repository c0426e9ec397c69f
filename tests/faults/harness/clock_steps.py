"""Steps the wall clock of single node processes."""

import contextlib
import os
import time
from pathlib import Path
from unittest.mock import patch


def apply_clock_offsets():
    """A patch for `open_scenario`."""
    read_time, directory = time.time, os.environ["FAULT_DIRECTORY"]

    def read_stepped_time():
        with contextlib.suppress(OSError):
            return read_time() + float(os.readlink(f"{directory}/clock-{os.getpid()}"))
        return read_time()

    return patch("time.time", read_stepped_time)


def set_clock_offset(cluster, names, offset_s):
    directory = Path(cluster.environment["FAULT_DIRECTORY"])
    for name in names:
        (directory / "next-offset").symlink_to(str(offset_s))
        (directory / "next-offset").replace(directory / f"clock-{cluster.get_process(name).pid}")
