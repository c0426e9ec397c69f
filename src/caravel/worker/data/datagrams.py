"""Fetches a small object with one UDP datagram each way, with no connection set-up.

    request   kind, nonce, key epoch, sealed object key
    answer    kind, the request's nonce, nonce, sealed object (empty: ask over TCP)

Sealing is AES-256-GCM, under a key derived from the cluster secret and the epoch. The request's
associated data is the reader's address, so a replay cannot direct answers to another host.
Anything but a complete answer makes the reader use TCP, which alone can report a loss.
"""

import asyncio
import functools
import hmac
import itertools
import logging
import os
import socket
import struct
import time
from collections import deque
from collections.abc import Callable

import msgspec
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from caravel.protocol.identifiers import WorkerId, get_worker_address
from caravel.protocol.limits import (
    MAX_DATAGRAM_OBJECT_SIZE,
    MAX_DATAGRAM_WINDOW_SIZE,
    MAX_PENDING_DATAGRAM_COUNT,
    MAX_SMALL_FETCH_COUNT,
)
from caravel.transport.addresses import split_address
from caravel.transport.handshake import PROTOCOL_VERSION
from caravel.worker.data.counters import DataCounters
from caravel.worker.data.object_store import ObjectStore
from caravel.worker.data.objects import ObjectKey
from caravel.worker.data.resolver import HostResolver

logger = logging.getLogger(__name__)

# Late answers raise the timeout: on an overloaded cluster, connections would only add load.
MIN_ANSWER_TIMEOUT_S = 0.1
MAX_ANSWER_TIMEOUT_S = 0.4
_TIMEOUT_DECAY = 0.95
# After this many consecutive timeouts UDP is taken to be blocked, for the duration below.
MAX_TIMEOUT_COUNT = 8
_SUSPENSION_DURATION_S = 30.0

_REQUEST = b"Q"
_ANSWER = b"A"
_NONCE_SIZE = 12
_EPOCH_SIZE = 4
# Bounds the messages per key. A source accepts any epoch, so clocks may differ.
_EPOCH_DURATION_S = 600
_HEADER = struct.Struct(f"c{_NONCE_SIZE}s")
_HEADER_SIZE = _HEADER.size
_MIN_DATAGRAM_SIZE = _HEADER_SIZE + _NONCE_SIZE
_MAX_DATAGRAM_SIZE = 65_535
_MAX_READ_COUNT = 16  # Per event loop iteration.
# With fewer pending requests a further read usually fails, which costs more than another poll.
_MIN_READ_AHEAD_COUNT = 4
_DATAGRAM_OVERHEAD_SIZE = 1024  # The kernel's bookkeeping counts toward the receive buffer.
_MIN_CHARGED_SIZE = MAX_DATAGRAM_WINDOW_SIZE // MAX_PENDING_DATAGRAM_COUNT
_encode_key = msgspec.msgpack.Encoder().encode
_decode_key = msgspec.msgpack.Decoder(ObjectKey).decode

_Address = tuple[str, int]
_Request = tuple[ObjectKey, _Address, int]
"""`(key, source address, bytes charged to the window)`."""


@functools.lru_cache(maxsize=4)
def _derive_cipher(secret: bytes, epoch: bytes) -> AESGCM:
    return AESGCM(hmac.digest(secret, b"datagram %d %b" % (PROTOCOL_VERSION, epoch), "sha256"))


def _encode_address(address: tuple[str, int]) -> bytes:
    return f"{address[0]} {address[1]}".encode()


class DatagramEndpoint:
    """Both ends of the exchange, on the UDP port with the number of the worker's TCP port."""

    on_result: Callable[[ObjectKey, bytes], None]
    """Receives the object, whose digest is not verified yet, or no bytes if TCP must be tried."""

    def __init__(
        self, worker_id: WorkerId, secret: bytes, store: ObjectStore, counters: DataCounters
    ) -> None:
        self._secret = secret
        self._store = store
        self._counters = counters
        self._loop = asyncio.get_running_loop()
        self._queue: deque[_Request] = deque()
        self._pending: dict[bytes, tuple[_Request, AESGCM, float]] = {}  # By nonce, oldest first.
        # Ranges with random starts overlap no more often than random nonces collide.
        self._nonces = itertools.count(int.from_bytes(os.urandom(_NONCE_SIZE)) >> 1)
        self._receive_buffer = memoryview(bytearray(_MAX_DATAGRAM_SIZE))
        self._expired_nonces: deque[bytes] = deque(maxlen=MAX_SMALL_FETCH_COUNT)
        self._timer: asyncio.TimerHandle | None = None
        self._answer_timeout_s = MIN_ANSWER_TIMEOUT_S
        self._timeout_count = 0
        self._suspension_deadline = 0.0
        host, port = split_address(get_worker_address(worker_id))
        family = socket.AF_INET6 if ":" in host else socket.AF_INET
        self._resolver = HostResolver(family)
        self._socket = socket.socket(family, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
        for option in (socket.SO_RCVBUF, socket.SO_SNDBUF):
            self._socket.setsockopt(socket.SOL_SOCKET, option, 2 * MAX_DATAGRAM_WINDOW_SIZE)
        # Linux reports twice the granted size, and IP fragments use up to twice their payload.
        self._free_window_size = self._socket.getsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF) // 4
        try:
            self._socket.bind((host, port))
        except OSError as error:
            logger.warning("cannot bind UDP port=%d (%s); small fetches use TCP", port, error)
            self._suspension_deadline = float("inf")
        self._own_address = _encode_address(self._socket.getsockname())
        self._loop.add_reader(self._socket.fileno(), self._read_datagrams)

    def request_object(self, key: ObjectKey, source: WorkerId, size: int) -> bool:
        """Return False if the object needs a connection. Otherwise `on_result` is called later."""
        if size > MAX_DATAGRAM_OBJECT_SIZE:
            return False
        if self._suspension_deadline and self._loop.time() < self._suspension_deadline:
            return False
        # The source validated its own address, so `split_address` and its regex are not needed.
        host, _, port = get_worker_address(source).rpartition(":")
        ip_address = self._resolver.get_ip_address(host.strip("[]"))
        if ip_address is None:
            return False
        charged_size = max(size + _DATAGRAM_OVERHEAD_SIZE, _MIN_CHARGED_SIZE)
        request = key, (ip_address, int(port)), charged_size
        if self._free_window_size > 0:  # Implies an empty queue.
            self._send_request(request)
        else:
            self._queue.append(request)
        return True

    def close(self) -> None:
        if self._timer is not None:
            self._timer.cancel()
        self._loop.remove_reader(self._socket.fileno())
        self._socket.close()

    def _send_request(self, request: _Request) -> None:
        key, address, charged_size = request
        self._free_window_size -= charged_size
        epoch = int(time.time() / _EPOCH_DURATION_S).to_bytes(_EPOCH_SIZE)
        cipher = _derive_cipher(self._secret, epoch)
        nonce = next(self._nonces).to_bytes(_NONCE_SIZE)
        self._pending[nonce] = request, cipher, self._loop.time() + self._answer_timeout_s
        if self._timer is None:
            self._timer = self._loop.call_later(MIN_ANSWER_TIMEOUT_S, self._expire_requests)
        sealed = cipher.encrypt(nonce, _encode_key(key), self._own_address)
        self._send_datagram(_REQUEST + nonce + epoch + sealed, address)

    def _send_queued_requests(self) -> None:
        while self._queue and self._free_window_size > 0:
            self._send_request(self._queue.popleft())

    def _send_datagram(self, data: bytes, address: _Address) -> None:
        try:
            self._socket.sendto(data, address)
        except OSError as error:  # Equivalent to a loss in the network.
            logger.debug("cannot send a datagram to peer=%s: %s", address, error)

    def _read_datagrams(self, min_pending_count: int = _MIN_READ_AHEAD_COUNT) -> bool:
        """Handle a bounded number of datagrams. Return whether more answers may be waiting."""
        buffer, read_count = self._receive_buffer, 0
        while read_count < _MAX_READ_COUNT:
            read_count += 1
            try:
                size, address = self._socket.recvfrom_into(buffer)
            except BlockingIOError:
                return False
            kind, nonce = _HEADER.unpack_from(buffer)
            body = buffer[_HEADER_SIZE:size]
            try:
                if size < _MIN_DATAGRAM_SIZE:
                    raise InvalidTag
                if kind == _REQUEST:
                    self._answer_request(nonce, body, address)
                elif kind == _ANSWER and nonce in self._pending:
                    self._handle_answer(nonce, body)
                elif kind == _ANSWER and nonce in self._expired_nonces:
                    self._timeout_count = 0
                    self._suspension_deadline = 0.0
                    self._answer_timeout_s = min(2 * self._answer_timeout_s, MAX_ANSWER_TIMEOUT_S)
            except InvalidTag:
                logger.debug("ignoring an unauthenticated datagram from peer=%s", address)
            if len(self._pending) < min_pending_count:
                return False
        return True

    def _answer_request(self, nonce: bytes, body: memoryview, address: _Address) -> None:
        cipher = _derive_cipher(self._secret, body[:_EPOCH_SIZE].tobytes())
        key = _decode_key(cipher.decrypt(nonce, body[_EPOCH_SIZE:], _encode_address(address)))
        data = self._store.get_heap_data(key) or b""
        answer_nonce = next(self._nonces).to_bytes(_NONCE_SIZE)
        header = _ANSWER + nonce
        sealed = cipher.encrypt(answer_nonce, data, header)
        self._counters.sent_bytes += len(data)
        self._send_datagram(header + answer_nonce + sealed, address)

    def _handle_answer(self, nonce: bytes, body: memoryview) -> None:
        (key, _, charged_size), cipher, _ = self._pending[nonce]
        data = cipher.decrypt(body[:_NONCE_SIZE], body[_NONCE_SIZE:], _ANSWER + nonce)
        self._timeout_count = 0
        if self._answer_timeout_s > MIN_ANSWER_TIMEOUT_S:
            timeout_s = _TIMEOUT_DECAY * self._answer_timeout_s
            self._answer_timeout_s = max(timeout_s, MIN_ANSWER_TIMEOUT_S)
        del self._pending[nonce]
        self._free_window_size += charged_size
        if self._queue:
            self._send_queued_requests()
        self.on_result(key, data)
        if not self._pending and self._timer is not None:
            self._timer.cancel()
            self._timer = None

    def _expire_requests(self) -> None:
        self._timer = None
        # After a stall of this process, the answers may be waiting in the socket.
        now = 0.0 if self._read_datagrams(min_pending_count=1) else self._loop.time()
        nonces = [nonce for nonce, (_, _, deadline) in self._pending.items() if deadline <= now]
        expired = [self._pending.pop(nonce)[0] for nonce in nonces]
        if silent_sources := {address for _, address, _ in expired}:
            self._free_window_size += sum(charged_size for _, _, charged_size in expired)
            expired += [request for request in self._queue if request[1] in silent_sources]
            self._queue = deque(
                request for request in self._queue if request[1] not in silent_sources
            )
            self._counters.datagram_timeouts += len(nonces)
            self._expired_nonces.extend(nonces)
            self._timeout_count += 1
            if self._timeout_count >= MAX_TIMEOUT_COUNT:
                self._suspension_deadline = now + _SUSPENSION_DURATION_S
                expired += self._queue
                self._queue.clear()
        if self._pending and self._timer is None:
            self._timer = self._loop.call_later(MIN_ANSWER_TIMEOUT_S / 3, self._expire_requests)
        self._send_queued_requests()
        for key, _, _ in expired:
            self.on_result(key, b"")
