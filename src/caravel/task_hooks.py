"""Requests from a running task's library calls to its worker. Elsewhere they do nothing."""

import contextlib
import os
from collections.abc import Callable


class TaskHooks:
    """An executor sets these when it starts."""

    def __init__(self) -> None:
        # Returns once the store has confirmed that no other execution has replaced this one.
        self.confirm_run: Callable[[], None] | None = None
        # Lets the worker start another task, which this one is waiting for.
        self.release_slot: Callable[[], None] | None = None
        # Returns the names of the task and of its executor, joined by their only hyphen.
        self.get_execution_name: Callable[[], str] = lambda: "-"
        # Has a write directory removed if the executor is killed inside the block.
        self.track_directory: Callable[
            [os.PathLike[str]], contextlib.AbstractContextManager[object]
        ] = contextlib.nullcontext


task_hooks = TaskHooks()
