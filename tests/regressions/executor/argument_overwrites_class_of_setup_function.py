"""N446: An argument replaces the attributes of a setup function's class in the executor with the client's."""

import os
import tempfile
from pathlib import Path

from _support import IS_CONTROL, exit_with_verdict, run_task, start_value_client

import caravel


@caravel.setup
def define_tile():
    global Tile

    class Tile:
        owner_pid = os.getpid()
        scratch_path = Path(tempfile.gettempdir(), f"tile-{os.getpid()}.tif")


def has_own_attributes(tile=None):
    return Tile.owner_pid == os.getpid() and str(os.getpid()) in Tile.scratch_path.name


with start_value_client() as client:
    arguments = [None, None if IS_CONTROL else Tile(), None]
    got = [run_task(client, has_own_attributes, argument) for argument in arguments]
exit_with_verdict([True, True, True], got)
