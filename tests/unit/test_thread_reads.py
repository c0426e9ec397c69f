"""A batch read consumes only the frames that it expects."""

import socket

import pytest
import xxhash

from caravel.worker.data import wire
from caravel.worker.data.thread_reads import read_bodies

FRAME = wire.encode_frame(wire.DATA, b"efgh")
MISSING_FRAME = wire.encode_frame(wire.MISSING)
SHORT_FRAME = wire.encode_frame(wire.DATA, b"ef")


@pytest.mark.parametrize(
    ("stream", "expected_counts", "expected_unread"),
    [
        (b"ab", [2], b""),
        (b"abcd" + FRAME + FRAME, [4, 4], FRAME),
        (b"abcd" + FRAME[:-1], [4, 3], b""),
        (b"abcd" + FRAME[:-4], [4, 0], b""),
        (b"abcd" + FRAME[:2], [4], FRAME[:2]),
        (b"abcd" + MISSING_FRAME, [4], MISSING_FRAME),
        (b"abcd" + SHORT_FRAME, [4], SHORT_FRAME),
    ],
)
def test_read_bodies(stream, expected_counts, expected_unread):
    reader, writer = socket.socketpair()
    with reader, writer:
        reader.setblocking(False)
        writer.sendall(stream)
        targets = [(memoryview(bytearray(4)), xxhash.xxh3_128()) for _ in range(2)]
        assert read_bodies(reader.dup().detach(), targets) == expected_counts
        writer.close()
        assert reader.recv(100) == expected_unread
    for index, byte_count in enumerate(expected_counts):
        target, hasher = targets[index]
        expected = (b"abcd", b"efgh")[index][:byte_count]
        assert target[:byte_count] == expected
        assert hasher.digest() == xxhash.xxh3_128_digest(expected)
