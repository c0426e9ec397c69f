"""Starts a cluster whose system temporary directory is private to the calling script."""

import contextlib
import os
import tempfile
from pathlib import Path

from _support import MIB

import caravel


@contextlib.contextmanager
def start_cluster():
    """Yield the cluster, and the directory that its fork server has created in TMPDIR."""
    with tempfile.TemporaryDirectory() as directory:
        temporary_directory = Path(directory, "tmp")
        temporary_directory.mkdir()
        os.environ["TMPDIR"] = str(temporary_directory)
        with caravel.LocalCluster(workers=2, slots=1, memory_limit=256 * MIB) as cluster:
            (fork_server_directory,) = temporary_directory.glob("caravel-fork-*")
            yield cluster, fork_server_directory
