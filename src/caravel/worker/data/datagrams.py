"""Fetches a small object with one UDP datagram each way, with no connection set-up.

    request   kind, nonce, key epoch, sealed object key
    answer    kind, the request's nonce, nonce, sealed object (empty: ask over TCP)

Sealing is AES-256-GCM, under a key derived from the cluster secret and the epoch. The request's
associated data is the reader's address, so a replay cannot direct answers to another host.
Anything but a complete answer makes the reader use TCP, which alone can report a loss.
"""

import asyncio
import contextlib
import functools
import hmac
import logging
import os
import socket
import time
from collections import deque

import msgspec
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from caravel.protocol.identifiers import WorkerId, get_worker_address
from caravel.protocol.limits import (
    MAX_DATAGRAM_OBJECT_SIZE,
    MAX_DATAGRAM_WINDOW_SIZE,
    MAX_SMALL_FETCH_COUNT,
)
from caravel.transport.addresses import split_address
from caravel.transport.handshake import PROTOCOL_VERSION
from caravel.worker.data.counters import DataCounters
from caravel.worker.data.download import Download, Outcome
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
# Random nonces allow 2**32 messages per key. A source accepts any epoch, so clocks may differ.
_EPOCH_DURATION_S = 600
_HEADER_SIZE = 1 + _NONCE_SIZE
_MAX_DATAGRAM_SIZE = 65_535
_MAX_READ_COUNT = 16  # Per event loop iteration.
_DATAGRAM_OVERHEAD_SIZE = 1024  # The kernel's bookkeeping counts toward the receive buffer.
_decode_key = msgspec.msgpack.Decoder(ObjectKey).decode


@functools.lru_cache(maxsize=4)
def _derive_cipher(secret: bytes, epoch: bytes) -> AESGCM:
    return AESGCM(hmac.digest(secret, b"datagram %d %b" % (PROTOCOL_VERSION, epoch), "sha256"))


def _encode_address(address: tuple[str, int]) -> bytes:
    return f"{address[0]} {address[1]}".encode()


class DatagramEndpoint:
    """Both ends of the exchange, on the UDP port with the number of the worker's TCP port."""

    def __init__(
        self, worker_id: WorkerId, secret: bytes, store: ObjectStore, counters: DataCounters
    ) -> None:
        self._secret = secret
        self._store = store
        self._counters = counters
        self._loop = asyncio.get_running_loop()
        self._queue: deque[tuple[Download, tuple[str, int]]] = deque()
        self._pending: dict[bytes, tuple[Download, AESGCM, float]] = {}  # By nonce, oldest first.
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

    def start_download(self, download: Download) -> bool:
        """Return False if `download` needs a connection."""
        if (
            download.size > MAX_DATAGRAM_OBJECT_SIZE
            or self._loop.time() < self._suspension_deadline
        ):
            return False
        host, port = split_address(get_worker_address(download.source))
        ip_address = self._resolver.get_ip_address(host)
        if ip_address is None:
            return False
        self._queue.append((download, (ip_address, port)))
        self._send_requests()
        return True

    def close(self) -> None:
        if self._timer is not None:
            self._timer.cancel()
        self._loop.remove_reader(self._socket.fileno())
        self._socket.close()

    def _send_requests(self) -> None:
        while self._queue and self._free_window_size > 0:
            download, address = self._queue.popleft()
            self._free_window_size -= download.size + _DATAGRAM_OVERHEAD_SIZE
            epoch = int(time.time() / _EPOCH_DURATION_S).to_bytes(_EPOCH_SIZE)
            cipher = _derive_cipher(self._secret, epoch)
            nonce = os.urandom(_NONCE_SIZE)
            self._pending[nonce] = download, cipher, self._loop.time() + self._answer_timeout_s
            key = msgspec.msgpack.encode(download.request.key)
            sealed = cipher.encrypt(nonce, key, self._own_address)
            self._send_datagram(_REQUEST + nonce + epoch + sealed, address)
        if self._pending and self._timer is None:
            self._timer = self._loop.call_later(MIN_ANSWER_TIMEOUT_S / 3, self._expire_requests)
        elif not self._pending and self._timer is not None:
            self._timer.cancel()
            self._timer = None

    def _send_datagram(self, data: bytes, address: tuple[str, int]) -> None:
        with contextlib.suppress(OSError):  # Equivalent to a loss in the network.
            self._socket.sendto(data, address)

    def _read_datagrams(self) -> bool:
        """Handle a bounded number of datagrams. Return whether more answers may be waiting."""
        for _ in range(_MAX_READ_COUNT):
            try:
                data, address = self._socket.recvfrom(_MAX_DATAGRAM_SIZE)
            except BlockingIOError:
                return False
            kind, nonce, body = data[:1], data[1:_HEADER_SIZE], memoryview(data)[_HEADER_SIZE:]
            try:
                if kind == _REQUEST:
                    self._answer_request(nonce, body, address)
                elif kind == _ANSWER and nonce in self._pending:
                    self._handle_answer(nonce, body)
                elif kind == _ANSWER and nonce in self._expired_nonces:
                    self._timeout_count = 0
                    self._suspension_deadline = 0.0
                    self._answer_timeout_s = min(2 * self._answer_timeout_s, MAX_ANSWER_TIMEOUT_S)
            except (InvalidTag, ValueError):  # A truncated nonce raises ValueError.
                logger.debug("ignoring an unauthenticated datagram from peer=%s", address)
            if not self._pending:
                return False
        return True

    def _answer_request(self, nonce: bytes, body: memoryview, address: tuple[str, int]) -> None:
        cipher = _derive_cipher(self._secret, bytes(body[:_EPOCH_SIZE]))
        key = _decode_key(cipher.decrypt(nonce, body[_EPOCH_SIZE:], _encode_address(address)))
        stored = self._store.get_object(key)
        data = stored.content if stored and isinstance(stored.content, bytes) else b""
        answer_nonce = os.urandom(_NONCE_SIZE)
        sealed = cipher.encrypt(answer_nonce, data, _ANSWER + nonce)
        self._send_datagram(_ANSWER + nonce + answer_nonce + sealed, address)
        self._counters.sent_bytes += len(data)

    def _handle_answer(self, nonce: bytes, body: memoryview) -> None:
        download, cipher, _ = self._pending[nonce]
        data = cipher.decrypt(body[:_NONCE_SIZE], body[_NONCE_SIZE:], _ANSWER + nonce)
        self._timeout_count = 0
        self._answer_timeout_s = max(_TIMEOUT_DECAY * self._answer_timeout_s, MIN_ANSWER_TIMEOUT_S)
        self._remove_request(nonce)
        self._send_requests()
        download.append_data(data)
        download.set_outcome(download.verify_digest() if data else Outcome.INTERRUPTED)

    def _remove_request(self, nonce: bytes) -> Download:
        download = self._pending.pop(nonce)[0]
        self._free_window_size += download.size + _DATAGRAM_OVERHEAD_SIZE
        return download

    def _expire_requests(self) -> None:
        self._timer = None
        # After a stall of this process, the answers may be waiting in the socket.
        now = 0.0 if self._read_datagrams() else self._loop.time()
        nonces = [nonce for nonce, (_, _, deadline) in self._pending.items() if deadline <= now]
        expired = [self._remove_request(nonce) for nonce in nonces]
        if silent_sources := {download.source for download in expired}:
            expired += [entry[0] for entry in self._queue if entry[0].source in silent_sources]
            self._queue = deque(
                entry for entry in self._queue if entry[0].source not in silent_sources
            )
            self._counters.datagram_timeouts += len(nonces)
            self._expired_nonces.extend(nonces)
            self._timeout_count += 1
            if self._timeout_count >= MAX_TIMEOUT_COUNT:
                self._suspension_deadline = now + _SUSPENSION_DURATION_S
        self._send_requests()
        for download in expired:
            download.set_outcome(Outcome.INTERRUPTED)
