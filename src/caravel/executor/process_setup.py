"""Configures the standard streams and the libraries that tasks use."""

import io
import sys
from typing import cast


def configure_standard_streams() -> None:
    """Flush each line, so that a crash or a kill loses no complete line of a task's log."""
    for stream in (sys.stdout, sys.stderr):
        cast(io.TextIOWrapper, stream).reconfigure(
            line_buffering=True, encoding="utf-8", errors="backslashreplace"
        )
