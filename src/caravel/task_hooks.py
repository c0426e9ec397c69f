"""Requests from a running task's library calls to its worker. Elsewhere they do nothing."""

from collections.abc import Callable


class TaskHooks:
    """An executor sets these when it starts."""

    # Returns once the store has confirmed that the task's run is unfinished.
    confirm_run: Callable[[], None] | None = None
    # Lets the worker start another task, which this one is waiting for.
    release_slot: Callable[[], None] | None = None


task_hooks = TaskHooks()
