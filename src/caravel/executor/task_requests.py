"""Implements `task_hooks`. Any thread of a task may call them while its function runs."""

import threading
from os import getpid

from caravel.executor.channel import WorkerChannel
from caravel.protocol.executor_messages import ConfirmRun, ReleaseSlot
from caravel.task_hooks import task_hooks


class TaskRequests:
    def __init__(self, channel: WorkerChannel) -> None:
        self._channel = channel
        self._lock = threading.Lock()
        self._pid: int | None = None  # Set while the executor itself does not use the channel.

    def start_task(self, pid: int) -> None:
        self._pid = pid
        task_hooks.confirm_run, task_hooks.release_slot = self._confirm_run, self._release_slot

    def end_task(self) -> None:
        """Wait for the request of a thread that the function has left."""
        pid, self._pid = self._pid, None
        if self._lock.locked() and pid == getpid():
            with self._lock:
                pass

    def _confirm_run(self) -> None:
        if self._pid == getpid():  # A fork has no channel.
            with self._lock:
                if self._pid is not None:
                    self._channel.send_reply(ConfirmRun())
                    try:
                        self._channel.receive_request()
                    except BaseException:  # A signal handler raised it, and the answer is unread.
                        self._channel.receive_request()
                        raise

    def _release_slot(self) -> None:
        if self._pid == getpid():
            with self._lock:
                if self._pid is not None:
                    self._channel.send_reply(ReleaseSlot())
