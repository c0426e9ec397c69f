"""Measure plain TCP throughput while every machine sends to and receives from several others.

Start it on all machines at once, with peers chosen so that each machine has equally many senders.
"""

import argparse
import contextlib
import socket
import threading
import time

BLOCK_SIZE = 2**20


def measure_link_mb_per_s(
    address: tuple[str, int], peers: list[str], start_time: float, duration_s: float
) -> float:
    """Send to `peers` at the port of `address`, and return the rate at which `address` received."""
    end_time = start_time + duration_s
    received_sizes = []

    def receive_blocks() -> None:
        buffer = bytearray(BLOCK_SIZE)
        with contextlib.suppress(OSError), server.accept()[0] as connection:
            while (size := connection.recv_into(buffer)) and time.time() < end_time:
                received_sizes.append(size)

    def send_blocks(peer: str) -> None:
        block, peer_address = bytes(BLOCK_SIZE), (peer, address[1])
        while time.time() < end_time:  # The peer may not listen yet.
            with contextlib.suppress(OSError), socket.create_connection(peer_address) as connection:
                time.sleep(max(start_time - time.time(), 0))
                while time.time() < end_time:
                    connection.sendall(block)
            time.sleep(0.1)

    with socket.create_server(address) as server:
        server.settimeout(max(end_time - time.time(), 0))
        for peer in peers:
            threading.Thread(target=receive_blocks, daemon=True).start()
            threading.Thread(target=send_blocks, args=[peer], daemon=True).start()
        time.sleep(max(end_time - time.time(), 0))
    return sum(received_sizes) / duration_s / 1e6


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("peers", nargs="+", help="the hosts to send to")
    parser.add_argument("--start-time", type=float, required=True, help="Unix time")
    parser.add_argument("--duration", type=float, default=5, help="seconds")
    parser.add_argument("--port", type=int, default=7399)
    options = parser.parse_args()
    arguments = ("", options.port), options.peers, options.start_time, options.duration
    print(f"received_mb_per_s: {measure_link_mb_per_s(*arguments):.0f}")


if __name__ == "__main__":
    main()
