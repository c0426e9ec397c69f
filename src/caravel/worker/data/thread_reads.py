"""Reads frame bodies from a data connection in a thread, while its transport is paused."""

import contextlib
import select
import socket

import xxhash

from caravel.protocol.limits import MIB
from caravel.worker.data.wire import DATA, FRAME_HEADER

# A thread does not wait longer for a slow source, so slow sources cannot occupy all threads.
_POLL_TIMEOUT_MS = 2
_MAX_AWAITED_SIZE = 1 * MIB


def read_bodies(descriptor: int, targets: list[tuple[memoryview, xxhash.xxh3_128]]) -> list[int]:
    """Fill and hash `targets` until the source pauses, then close the non-blocking `descriptor`.

    Each target after the first must arrive as one DATA frame; any other frame stays unread. Return
    the byte counts of the first target and of each target whose header was read.
    """
    byte_counts = [0]
    # After an error, the transport's next read reports the closed connection.
    with socket.socket(fileno=descriptor) as connection, contextlib.suppress(OSError):
        for index, (target, _) in enumerate(targets):
            if index:
                header = FRAME_HEADER.pack(DATA, len(target))
                if _peek_header(connection, len(target)) != header:
                    break
                byte_count = connection.recvmsg_into([bytearray(header), target])[0]
                byte_counts.append(byte_count - len(header))
            while remainder := target[byte_counts[index] :]:
                is_source_fast = _wait_for_bytes(connection, len(remainder))
                byte_count = connection.recv_into(remainder)
                byte_counts[index] += byte_count
                if not (byte_count and is_source_fast):
                    break
            if byte_counts[index] < len(target):
                break
    for (target, hasher), byte_count in zip(targets, byte_counts, strict=False):
        hasher.update(target[:byte_count])
    return byte_counts


def _peek_header(connection: socket.socket, body_size: int) -> bytes:
    with contextlib.suppress(BlockingIOError):
        return connection.recv(FRAME_HEADER.size, socket.MSG_PEEK)
    _wait_for_bytes(connection, body_size)
    return connection.recv(FRAME_HEADER.size, socket.MSG_PEEK)


def _wait_for_bytes(connection: socket.socket, size: int) -> bool:
    """Wake once for up to `size` bytes, not once per TCP segment. Return False on a timeout."""
    poller = select.poll()
    poller.register(connection, select.POLLIN)
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, min(size, _MAX_AWAITED_SIZE))
    is_readable = bool(poller.poll(_POLL_TIMEOUT_MS))
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, 1)
    return is_readable
