"""Lets IPython's `%autoreload` update an imported task, as it updates an imported function."""

import sys
from typing import Any


def register_autoreload_rule(task_class: type) -> None:
    """Call this for each new task: the extension may be loaded at any time before a reload."""
    autoreload: Any = sys.modules.get("IPython.extensions.autoreload")
    rules = getattr(autoreload, "UPDATE_RULES", None)
    if rules is not None and all(update is not _update_task for _, update in rules):
        rules.append((lambda *tasks: set(map(type, tasks)) == {task_class}, _update_task))


def _update_task(old_task: Any, new_task: Any) -> None:
    # The results of `options` share the old function, so it changes in place if it can.
    autoreload = sys.modules["IPython.extensions.autoreload"]
    is_updated = autoreload.update_generic(old_task.function, new_task.function)
    old_task.__init__(old_task.function if is_updated else new_task.function, new_task.task_options)
