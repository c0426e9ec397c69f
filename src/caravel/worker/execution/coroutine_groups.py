"""Background coroutines that are cancelled together, such as those of one run."""

import asyncio
import functools
import logging
import os
from collections.abc import Coroutine
from typing import Any

logger = logging.getLogger(__name__)


class CoroutineGroups:
    def __init__(self) -> None:
        self._groups: dict[str, set[asyncio.Task[None]]] = {}

    def start_coroutine(
        self, group_name: str, coroutine: Coroutine[Any, Any, None]
    ) -> asyncio.Task[None]:
        task = asyncio.create_task(coroutine)
        self._groups.setdefault(group_name, set()).add(task)
        task.add_done_callback(functools.partial(self._remove_task, group_name))
        return task

    def cancel_group(self, group_name: str) -> None:
        for task in self._groups.get(group_name, ()):
            task.cancel()

    def cancel_all(self) -> None:
        for group_name in self._groups:
            self.cancel_group(group_name)

    def _remove_task(self, group_name: str, task: asyncio.Task[None]) -> None:
        group = self._groups[group_name]
        group.remove(task)
        if not group:
            del self._groups[group_name]
        if not task.cancelled() and (error := task.exception()):
            # A live worker would own the affected task forever; a dead one's tasks are taken over.
            logger.critical("the worker exits after an internal error", exc_info=error)
            os._exit(os.EX_SOFTWARE)
