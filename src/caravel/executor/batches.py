"""The executor's side of a batch channel, which `worker.execution.batch_channel` describes."""

import fcntl
import os
import termios

from caravel.protocol.executor_messages import TaskFailed, TaskSucceeded, encode_frame

_STANDARD_OUTPUT = 1
_ZERO_COUNT = bytes(4)


def advance_batch(channel_descriptor: int, reply: TaskSucceeded | TaskFailed) -> bool:
    """Return whether the next task may start. If not, `reply` must be sent as the batch's last."""
    if type(reply) is not TaskSucceeded or reply.should_retire or reply.data is None:
        return False
    # The worker attributes the log to the last task, and revokes the tokens before it reads any.
    if fcntl.ioctl(_STANDARD_OUTPUT, termios.FIONREAD, _ZERO_COUNT) != _ZERO_COUNT:
        return False
    frame = encode_frame(reply)
    try:
        is_written = os.write(channel_descriptor, frame) == len(frame)
        return is_written and bool(os.read(channel_descriptor, 1))
    except OSError:  # Typically `BlockingIOError`: the channel is full, or has no token.
        return False
