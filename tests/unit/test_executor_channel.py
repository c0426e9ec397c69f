"""The executor reads the worker's byte stream through a fixed buffer."""

import random
import socket
import threading

import pytest

from caravel.executor.channel import WorkerChannel


def test_reads_of_any_size_return_the_stream_in_order():
    generator = random.Random(0)
    chunks = [generator.randbytes(int(2 ** generator.uniform(0, 18))) for _ in range(300)]
    worker_end, executor_end = socket.socketpair()

    def send_chunks():
        with worker_end:
            worker_end.sendall(b"".join(chunks))

    threading.Thread(target=send_chunks, daemon=True).start()
    with executor_end:
        channel = WorkerChannel(executor_end)
        assert [bytes(channel.read_bytes(len(chunk))) for chunk in chunks] == chunks
        with pytest.raises(ConnectionResetError):
            channel.receive_request()
