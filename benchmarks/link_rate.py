"""Measure plain TCP throughput while every machine sends to and receives from several others.

Start it on all machines at once, with peers chosen so that each machine has equally many senders.
"""

import argparse
import contextlib
import socket
import threading
import time

BLOCK_SIZE = 2**20


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("peers", nargs="+", help="the hosts to send to")
    parser.add_argument("--start-time", type=float, required=True, help="Unix time")
    parser.add_argument("--duration", type=float, default=5, help="seconds")
    parser.add_argument("--port", type=int, default=7399)
    options = parser.parse_args()
    end_time = options.start_time + options.duration
    received_sizes = []

    def receive_blocks() -> None:
        buffer = bytearray(BLOCK_SIZE)
        with server.accept()[0] as connection:
            while (size := connection.recv_into(buffer)) and time.time() < end_time:
                received_sizes.append(size)

    def send_blocks(peer: str) -> None:
        block = bytes(BLOCK_SIZE)
        connection = socket.create_connection((peer, options.port))
        with connection, contextlib.suppress(ConnectionError):
            while time.time() < end_time:
                connection.sendall(block)

    with socket.create_server(("", options.port)) as server:
        time.sleep(options.start_time - time.time())
        for peer in options.peers:
            threading.Thread(target=receive_blocks, daemon=True).start()
            threading.Thread(target=send_blocks, args=[peer], daemon=True).start()
        time.sleep(options.duration)
    print(f"received_mb_per_s: {sum(received_sizes) / options.duration / 1e6:.0f}")


if __name__ == "__main__":
    main()
