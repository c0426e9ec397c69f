"""Implements `task_hooks`. Any thread of a task may call them while its function runs."""

import threading
from contextlib import AbstractContextManager
from os import PathLike, getpid, urandom

from caravel.executor.channel import WorkerChannel
from caravel.executor.scratch_directories import scratch_directories
from caravel.protocol.executor_messages import ConfirmRun, ExecuteTask, ReleaseSlot
from caravel.task_io.task_hooks import request_confirmation, task_hooks


class TaskRequests:
    def __init__(self, channel: WorkerChannel) -> None:
        self._channel = channel
        self._lock = threading.Lock()
        self._pid: int | None = None  # Set while the executor itself does not use the channel.
        self._task: ExecuteTask | None = None
        self._executor_name = ""

    def start_task(self, pid: int, task: ExecuteTask) -> None:
        self._pid, self._task = pid, task
        task_hooks.confirm_run, task_hooks.release_slot = self._confirm_run, self._release_slot
        task_hooks.confirm_new_file = self._confirm_new_file
        task_hooks.needs_checkpoint = False
        task_hooks.get_execution_name = self._get_execution_name
        task_hooks.track_directory = self._track_directory

    def end_task(self) -> None:
        """Wait for the request of a thread that the function has left."""
        pid, self._pid, self._task = self._pid, None, None
        if self._lock.locked() and pid == getpid():
            with self._lock:
                pass

    def _track_directory(self, directory: PathLike[str]) -> AbstractContextManager[object]:
        """A fork of the task is killed with its executor."""
        return scratch_directories.track_write_directory(directory, self._pid or getpid())

    def _get_execution_name(self) -> str:
        if self._pid != getpid() or (task := self._task) is None:
            return "-"
        with self._lock:
            self._executor_name = self._executor_name or urandom(8).hex()
        return f"{task.run_id}_{task.task_index}-{self._executor_name}"

    def _confirm_new_file(self) -> None:
        if (task := self._task) and task.is_speculative:
            self._confirm_run()

    def _confirm_run(self) -> None:
        if self._pid != getpid():  # A fork has no channel.
            request_confirmation()
        else:
            with self._lock:
                if self._pid is not None:
                    self._channel.send_reply(ConfirmRun())
                    try:
                        self._channel.receive_request()
                    except BaseException:  # A signal handler raised it, and the answer is unread.
                        self._channel.receive_request()
                        raise

    def _release_slot(self, stall_reason: str | None, pool: str) -> None:
        if self._pid == getpid():
            with self._lock:
                if self._pid is not None:
                    self._channel.send_reply(ReleaseSlot(stall_reason, pool))
