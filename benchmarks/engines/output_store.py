"""Durable storage for the peers' outputs. Run one of its hosts: ADDRESS DIRECTORY.

As in Caravel's store, a worker sends an output once, its receiver forwards it while it arrives, and
it is saved once two hosts have synced it. The upload holds no slot. Unlike Caravel's, this store
has no encryption, no checksums, no log and no third copy, which all favors the peers.
"""

import contextlib
import os
import pickle
import pkgutil
import socket
import socketserver
import sys
import threading
from collections import defaultdict
from pathlib import Path
from typing import Any, BinaryIO

import msgspec

PORT = 7500
CHUNK_SIZE = 2**20


class Request(msgspec.Struct):
    action: str  # "write", "wait" or "read".
    name: str
    part_sizes: list[int] = []  # Of the pickle and its out-of-band buffers.
    next_address: str | None = None  # Of the host that gets the second copy.


def send_request(address: str, request: Request) -> socket.socket:
    connection = socket.create_connection((address, PORT))
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    connection.sendall(msgspec.json.encode(request) + b"\n")
    return connection


def receive_acknowledgment(connection: socket.socket) -> None:
    if not connection.recv(1):
        raise ConnectionError("the store host closed the connection without an acknowledgment")


def upload_output(value: Any, name: str, address: str, next_address: str) -> None:
    buffers: list[pickle.PickleBuffer] = []
    parts = [pickle.dumps(value, 5, buffer_callback=buffers.append), *(x.raw() for x in buffers)]
    request = Request("write", name, list(map(len, parts)), next_address)
    with send_request(address, request) as connection:
        for part in parts:
            connection.sendall(part)
        receive_acknowledgment(connection)


def call_and_save(
    function_name: str, name: str, address: str, next_address: str, *arguments: Any
) -> None:
    """The task of an output. It returns while a thread uploads the function's value."""
    value = pkgutil.resolve_name(function_name)(*arguments)
    threading.Thread(target=upload_output, args=(value, name, address, next_address)).start()


def wait_until_saved(name: str, address: str) -> None:
    with send_request(address, Request("wait", name)) as connection:
        receive_acknowledgment(connection)


def read_output(name: str, address: str) -> Any:
    with send_request(address, Request("read", name)) as connection:
        stream = connection.makefile("rb")
        data, *buffers = map(stream.read, msgspec.json.decode(stream.readline()))
    return pickle.loads(data, buffers=buffers)


def sync_file(file: BinaryIO) -> None:
    file.flush()
    os.fdatasync(file.fileno())
    descriptor = os.open(Path(file.name).parent, os.O_RDONLY)
    os.fsync(descriptor)
    os.close(descriptor)


class StoreServer(socketserver.ThreadingTCPServer):
    daemon_threads = True
    request_queue_size = 4096

    def __init__(self, address: str, directory: Path) -> None:
        super().__init__((address, PORT), RequestHandler)
        self.directory = directory
        self.lock = threading.Lock()
        self.saved_events: defaultdict[str, threading.Event] = defaultdict(threading.Event)


class RequestHandler(socketserver.StreamRequestHandler):
    server: StoreServer
    disable_nagle_algorithm = True

    def handle(self) -> None:
        request = msgspec.json.decode(self.rfile.readline(), type=Request)
        path = self.server.directory / request.name
        with self.server.lock:
            saved_event = self.server.saved_events[request.name]
        if request.action == "read":
            with path.open("rb") as file:
                self.connection.sendfile(file)
            return
        if request.action == "write":
            self._write_copies(request, path)
            saved_event.set()
        saved_event.wait()
        self.wfile.write(b"\n")

    def _write_copies(self, request: Request, path: Path) -> None:
        with path.open("wb") as file, contextlib.ExitStack() as resources:
            next_connection = None
            if request.next_address:
                next_request = Request("write", request.name, request.part_sizes)
                next_connection = send_request(request.next_address, next_request)
                resources.enter_context(next_connection)
            file.write(msgspec.json.encode(request.part_sizes) + b"\n")
            buffer, remaining_size = memoryview(bytearray(CHUNK_SIZE)), sum(request.part_sizes)
            while remaining_size:
                if not (size := self.rfile.readinto(buffer[:remaining_size])):
                    raise ConnectionError(f"the upload ended with {remaining_size=}")
                if next_connection:
                    next_connection.sendall(buffer[:size])
                file.write(buffer[:size])
                remaining_size -= size
            sync_file(file)
            if next_connection:
                receive_acknowledgment(next_connection)


def main() -> None:
    address, directory = sys.argv[1], Path(sys.argv[2])
    directory.mkdir()
    with StoreServer(address, directory) as server:
        print("ready", flush=True)
        server.serve_forever()


if __name__ == "__main__":
    main()
