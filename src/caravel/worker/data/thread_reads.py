"""Reads frame bodies from a data connection in a thread, while its transport is paused."""

import contextlib
import select
import socket

import xxhash

from caravel.worker.data.wire import DATA, FRAME_HEADER

# A thread does not wait longer for a slow source, so slow sources cannot occupy all threads.
_POLL_TIMEOUT_MS = 2


def read_bodies(descriptor: int, targets: list[tuple[memoryview, xxhash.xxh3_128]]) -> list[int]:
    """Fill and hash `targets` until the source pauses, then close the non-blocking `descriptor`.

    Each target after the first must arrive as one DATA frame; any other frame stays unread. Return
    the byte counts of the first target and of each target whose header was read.
    """
    byte_counts = [0]
    # After an error, the transport's next read reports the closed connection.
    with socket.socket(fileno=descriptor) as connection, contextlib.suppress(OSError):
        poller = select.poll()
        poller.register(descriptor, select.POLLIN)
        for index, (target, _) in enumerate(targets):
            if index:
                header = FRAME_HEADER.pack(DATA, len(target))
                if connection.recv(len(header), socket.MSG_PEEK) != header:
                    break
                connection.recv(len(header))
                byte_counts.append(0)
            while byte_counts[index] < len(target) and poller.poll(_POLL_TIMEOUT_MS):
                if not (byte_count := connection.recv_into(target[byte_counts[index] :])):
                    break
                byte_counts[index] += byte_count
            if byte_counts[index] < len(target):
                break
    for (target, hasher), byte_count in zip(targets, byte_counts, strict=False):
        hasher.update(target[:byte_count])
    return byte_counts
