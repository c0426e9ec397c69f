"""The worker's side of the socket pair that controls an executor's batch of short tasks."""

import socket

from caravel.protocol.executor_messages import TaskSucceeded
from caravel.protocol.limits import KIB
from caravel.transport.framing import FrameDecoder, FrameError

_RECEIVE_SIZE = 64 * KIB


class BatchChannel:
    """Carries one token per further task to the executor, and the replies in between back.

    The executor writes a reply here, then reads a token to start the next task. Without a token it
    repeats the reply on its connection. The worker revokes tasks by reading their tokens itself,
    so each task is either started or revoked. Nothing polls the channel, so it causes no wakeup.
    """

    def __init__(self) -> None:
        socket_type = socket.SOCK_STREAM | socket.SOCK_NONBLOCK
        self._worker_end, self.executor_end = socket.socketpair(type=socket_type)

    def grant_tasks(self, task_count: int) -> None:
        _read_available_data(self._worker_end)  # A reply that followed the last revocation.
        self._worker_end.sendall(bytes(task_count))

    def revoke_tasks(self, granted_count: int) -> list[TaskSucceeded]:
        """Return the replies of the tasks before the last one that the executor starts."""
        used_count = granted_count - len(_read_available_data(self.executor_end))
        data = _read_available_data(self._worker_end)
        replies = FrameDecoder(TaskSucceeded).decode_messages(data)
        if len(replies) < used_count:
            raise FrameError(f"reply_count={len(replies)} is below {used_count=}")
        return replies[:used_count]

    def close(self) -> None:
        self._worker_end.close()
        self.executor_end.close()


def _read_available_data(source: socket.socket) -> bytes:
    chunks = []
    try:
        while chunk := source.recv(_RECEIVE_SIZE, socket.MSG_DONTWAIT):
            chunks.append(chunk)
    except BlockingIOError:
        pass
    return b"".join(chunks)
