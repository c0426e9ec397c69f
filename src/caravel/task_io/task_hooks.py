"""Requests from a running task's library calls to its worker. Elsewhere they do nothing."""

import contextlib
import os
import socket
import struct
import sys
from collections.abc import Callable


def build_confirmation_address(executor_pid: int, is_new_file: bool = False) -> str:
    """Return the abstract socket address at which the executor's worker listens."""
    return f"\0caravel-confirm-{executor_pid}" + "-new" * is_new_file


def request_confirmation(is_new_file: bool = False) -> None:
    """Implements `confirm_run` for a task's child, which is in its executor's process group."""
    if sys.platform != "linux":
        return
    with (
        socket.socket(socket.AF_UNIX) as connection,
        contextlib.suppress(ConnectionError, PermissionError),
    ):
        connection.settimeout(None)
        connection.connect(build_confirmation_address(os.getpgrp(), is_new_file))
        credentials = connection.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, 12)
        if struct.unpack("iII", credentials)[1] in (
            0,
            os.getuid(),
        ):  # Any account can listen there.
            connection.recv(1)


class TaskHooks:
    """An executor sets these when it starts."""

    def __init__(self) -> None:
        # Returns once the store has confirmed that no other execution has replaced this one.
        self.confirm_run: Callable[[], None] = request_confirmation
        # The same in a speculative task, where it also revokes the other attempt. Else a no-op.
        self.confirm_new_file: Callable[[], None] = lambda: request_confirmation(is_new_file=True)
        # Lets the worker start another task, which this one is waiting for.
        # Its arguments are the fields of `ReleaseSlot`.
        self.release_slot: Callable[[str | None, str], None] | None = None
        # Set by a task whose repeat could read other data. Its output is then stored durably.
        self.needs_checkpoint = False
        # Returns the names of the task and of its executor, joined by their only hyphen.
        self.get_execution_name: Callable[[], str] = lambda: "-"
        # Has a write directory removed if the executor is killed inside the block.
        self.track_directory: Callable[
            [os.PathLike[str]], contextlib.AbstractContextManager[object]
        ] = contextlib.nullcontext


task_hooks = TaskHooks()
