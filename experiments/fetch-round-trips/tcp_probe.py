"""Times plain TCP transfers between machines, on new and on idle connections, by socket option.

On each machine at once: python tcp_probe.py INDEX HOST HOST ...
"""

import os
import socket
import statistics
import sys
import threading
import time

PORT = 12500
DATA = memoryview(os.urandom(4 << 20))
index, hosts = int(sys.argv[1]), sys.argv[2:]


def serve_requests(connection):
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"reno")
    with connection:
        while request := connection.recv(4):
            connection.sendall(DATA[: int.from_bytes(request)])


def accept_connections(server):
    while True:
        threading.Thread(target=serve_requests, args=(server.accept()[0],), daemon=True).start()


def open_socket(option):
    peer = socket.socket()
    peer.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    if option == "rcvbuf":
        peer.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
    if option == "lowat":
        peer.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, 2 << 20)
        peer.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, 1)
    peer.connect((hosts[1], PORT))
    return peer


def fetch_bytes(peer, size, target=memoryview(bytearray(4 << 20))):  # noqa: B008
    peer.send(size.to_bytes(4))
    while size:
        size -= peer.recv_into(target[:size])


server = socket.create_server(("", PORT))
threading.Thread(target=accept_connections, args=(server,), daemon=True).start()
time.sleep(2 if index == 0 else 22)
for size in (100, 100_000, 400_000, 1_000_000, 3_400_000) if index == 0 else ():
    for option in "default", "rcvbuf", "lowat":
        first_ms, second_ms = [], []
        for _ in range(15):
            start = time.perf_counter()
            with open_socket(option) as peer:
                fetch_bytes(peer, size)
                first_ms.append(1e3 * (time.perf_counter() - start))
                start = time.perf_counter()
                fetch_bytes(peer, size)
                second_ms.append(1e3 * (time.perf_counter() - start))
                mss = peer.getsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG)
        medians = f"{statistics.median(first_ms):.1f} {statistics.median(second_ms):.1f}"
        print(size, option, "new, reused ms:", medians, f"{mss=}", flush=True)
