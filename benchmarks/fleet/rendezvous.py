"""Barriers between a measurement's machines and its coordinator, which exchange only records."""

import contextlib
import math
import multiprocessing
import socket
import threading
import time
from collections.abc import Iterable
from multiprocessing.connection import (
    Client,
    Connection,
    answer_challenge,
    deliver_challenge,
    wait,
)
from typing import Any, TypeVar

import msgspec

T = TypeVar("T")

CLOCK_SAMPLE_COUNT = 8
POLL_INTERVAL_S = 0.1
# Once this share of the machines has joined, the others get only `STRAGGLER_TIMEOUT_S` more.
QUORUM_FRACTION = 0.97
STRAGGLER_TIMEOUT_S = 10.0


def send_record(connection: Connection, record: Any) -> None:
    connection.send_bytes(msgspec.msgpack.encode(record))


def receive_record(connection: Connection, record_type: type[T]) -> T:
    return msgspec.msgpack.decode(connection.recv_bytes(), type=record_type)


def join_coordinator(address: tuple[str, int], key: bytes) -> tuple[Connection, float]:
    """Wait for the coordinator. Return the connection, and how far its clock is ahead, in s."""
    while True:
        with contextlib.suppress(ConnectionError):
            connection = Client(address, authkey=key)
            break
        time.sleep(POLL_INTERVAL_S)
    samples = []
    for _ in range(CLOCK_SAMPLE_COUNT):
        sent_at = time.time()
        send_record(connection, None)
        remote_time, received_at = receive_record(connection, float), time.time()
        samples.append((received_at - sent_at, remote_time - (sent_at + received_at) / 2))
    return connection, min(samples)[1]


def accept_machines(
    address: tuple[str, int], key: bytes, machine_count: int, record_type: type[T], timeout_s: float
) -> dict[Connection, T]:
    """Return the first record of each machine that joins in time."""
    records: dict[Connection, T] = {}

    def accept_machine(connection: Connection) -> None:
        try:
            deliver_challenge(connection, key)
            answer_challenge(connection, key)
            for _ in range(CLOCK_SAMPLE_COUNT):
                connection.recv_bytes()
                send_record(connection, time.time())
            records[connection] = receive_record(connection, record_type)
        except (OSError, EOFError, multiprocessing.AuthenticationError):
            connection.close()

    deadline = time.monotonic() + timeout_s
    with socket.create_server(address, backlog=machine_count) as server:
        server.settimeout(POLL_INTERVAL_S)
        while len(records) < machine_count and time.monotonic() < deadline:
            if len(records) >= math.ceil(QUORUM_FRACTION * machine_count):
                deadline = min(deadline, time.monotonic() + STRAGGLER_TIMEOUT_S)
            with contextlib.suppress(TimeoutError):
                connection = Connection(server.accept()[0].detach())
                threading.Thread(target=accept_machine, args=[connection], daemon=True).start()
    return dict(records)


def broadcast_record(connections: Iterable[Connection], record: Any) -> None:
    for connection in connections:
        with contextlib.suppress(OSError):  # `gather_records` omits that machine.
            send_record(connection, record)


def gather_records(
    connections: Iterable[Connection], record_type: type[T], timeout_s: float
) -> dict[Connection, T]:
    """Return the next record of each machine that sends it in time, and disconnect the others."""
    pending, records = set(connections), {}
    pending -= {connection for connection in pending if connection.closed}
    deadline = time.monotonic() + timeout_s
    while pending and (ready := wait(pending, deadline - time.monotonic())):
        for connection in ready:
            pending.remove(connection)
            with contextlib.suppress(OSError, EOFError):
                records[connection] = receive_record(connection, record_type)
    for connection in pending:
        connection.close()
    return records
