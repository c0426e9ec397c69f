"""Rejected ways to make a fork copy fewer pages. See journal/process-memory.md."""

import ctypes
import re
import sys
from pathlib import Path

# Replaces `os.fork` in the spawner. It omits `PyOS_AfterFork_Child`, which the C API requires.
fork_without_handlers = ctypes.PyDLL(None).fork


def intern_attribute_names(source_files: list[Path]) -> list[str]:
    """Call this before importing `source_files`, so that their attribute names share pages."""
    names = re.findall(rb"\.([A-Za-z_]\w*)", b"\n".join(map(Path.read_bytes, source_files)))
    return list(map(sys.intern, b" ".join(dict.fromkeys(names)).decode().split()))
