"""A multiplexed connection to the blob channel of one replica."""

import asyncio
import itertools
from collections import OrderedDict
from collections.abc import Callable

from caravel.protocol import limits
from caravel.protocol.blob_messages import (
    BLOB_CHANNEL,
    BLOB_CONNECTION_PREFIX,
    BlobReply,
    BlobRequest,
    BlobResult,
    BlobServerToClient,
    ClientToBlobServer,
    Grant,
    RequestBody,
    RequestRefused,
    WriteChunk,
)
from caravel.protocol.errors import (
    AuthenticationError,
    BlobTransferError,
    ClusterUnavailableError,
    IncompatibleVersionError,
)
from caravel.protocol.identifiers import BlobId
from caravel.store_client.blobs.read_monitor import ReadMonitor
from caravel.transport.connection import CONNECT_ERRORS, Connection, open_connection
from caravel.transport.credentials import Credentials
from caravel.transport.handshake import get_shard_channel
from caravel.transport.large_frames import LargeFrameReader

MAX_SILENCE_S = 10.0
"""After this silence a connection is replaced, since TCP backs off for minutes in a partition."""

REJECTION_ERRORS = (AuthenticationError, IncompatibleVersionError)

_SUSPICION_S = 10.0
_MIN_IDLE_S = 0.5  # A shorter pause may be between two chunks of an upload.


class BlobLink:
    """Connects on demand. A request fails when the replica is silent, not when it is slow."""

    def __init__(self, address: str, credentials: Credentials, shard_index: int = 0) -> None:
        self.address = address
        # Of a user's uploads, the least recently used first. The links of a pool share them.
        self.read_tokens = OrderedDict[BlobId, bytes]()
        self._channel = get_shard_channel(BLOB_CHANNEL, shard_index)
        self.read_slots = asyncio.Semaphore(limits.MAX_BLOB_READS_PER_CONNECTION)
        self.read_monitor: ReadMonitor[BlobLink] = ReadMonitor(self)
        self.written_size = 0  # Of all streamed uploads. Grants tie it to the bytes that arrive.
        self.failure_count = 0
        self.full_disk_count = 0  # Of the requests that were refused for lack of space.
        self.grant_handlers: dict[int, Callable[[int], None]] = {}  # By upload ID.
        self._credentials = credentials
        self._loop = asyncio.get_running_loop()
        self._connection: Connection | None = None
        self._connect_task: asyncio.Task[Exception | None] | None = None
        self._ids = itertools.count()
        self._replies: dict[int, asyncio.Future[BlobResult]] = {}
        self._silence_timers: dict[int, asyncio.TimerHandle] = {}
        # In call order. They refer to their callers' buffers, so a stalled replica costs no memory.
        self._unsent_requests: dict[int, BlobRequest] = {}
        self._drain_task: asyncio.Task[None] | None = None
        self._expiry_timer: asyncio.TimerHandle | None = None
        self._received_at = 0.0
        self._unanswered_since: float | None = None
        self._suspected_until = 0.0

    @property
    def is_suspected(self) -> bool:
        """Whether a recent request failed, so that other replicas should be tried first."""
        return self._loop.time() < self._suspected_until

    def generate_upload_id(self) -> int:
        return next(self._ids)

    async def send_request(
        self, body: RequestBody, silence_timeout_s: float, is_sole_recipient: bool = True
    ) -> BlobResult:
        """Return the replica's answer, or raise `BlobTransferError`."""
        await self.connect(silence_timeout_s)
        request_id = next(self._ids)
        reply: asyncio.Future[BlobResult] = self._loop.create_future()
        self._replies[request_id] = reply
        self._schedule_silence_check(request_id, silence_timeout_s, silence_timeout_s)
        if self._unanswered_since is None:
            self._unanswered_since = self._loop.time()
        try:
            self._unsent_requests[request_id] = BlobRequest(request_id, body, is_sole_recipient)
            self._write_requests()
            result = await reply
        finally:
            self._silence_timers.pop(request_id).cancel()
            del self._replies[request_id]
            self._unsent_requests.pop(request_id, None)
        if isinstance(result, RequestRefused):
            self.full_disk_count += result.is_disk_full
            raise self.record_failure(result.reason)
        return result

    def send_notice(self, message: ClientToBlobServer) -> None:
        """Send a message that has no reply. It is dropped while the link is disconnected."""
        if self._connection is not None:
            self.written_size += len(message.data) if type(message) is WriteChunk else 0
            self._connection.send(message)

    def close(self) -> None:
        self.read_monitor.close()
        if self._connect_task is not None:
            self._connect_task.cancel()
        if self._connection is not None:
            self._connection.close()

    async def connect(self, timeout_s: float) -> None:
        if self._connection is not None and not self._connection.is_closed:
            since = self._unanswered_since
            if since is None or self._loop.time() - since < MAX_SILENCE_S:
                return
            self._connection.close()
        task = self._get_connect_task()
        await asyncio.wait([task], timeout=timeout_s)
        if not task.done() or task.cancelled():
            raise self.record_failure(f"no connection within {timeout_s=}")
        error = task.result()
        if isinstance(error, REJECTION_ERRORS):
            raise error
        if error is not None or self._connection is None or self._connection.is_closed:
            raise self.record_failure(repr(error) if error else "the connection closed")

    def start_connecting(self) -> None:
        if self._connection is None or self._connection.is_closed:
            self._get_connect_task()

    def _get_connect_task(self) -> asyncio.Task[Exception | None]:
        """All callers share the task, which outlives the timeout or cancellation of any of them."""
        if self._connect_task is None or self._connect_task.done():
            self._connect_task = self._loop.create_task(self._open_connection())
        return self._connect_task

    def _schedule_silence_check(self, request_id: int, timeout_s: float, delay_s: float) -> None:
        self._silence_timers[request_id] = self._loop.call_later(
            delay_s, self._check_silence, request_id, timeout_s
        )

    def _check_silence(self, request_id: int, timeout_s: float) -> None:
        remaining_s = self._received_at + timeout_s - self._loop.time()
        if remaining_s > 0:
            self._schedule_silence_check(request_id, timeout_s, remaining_s)
        elif not (reply := self._replies[request_id]).done():
            reply.set_result(RequestRefused(f"no answer within {timeout_s=}"))

    def _write_requests(self) -> None:
        connection = self._connection
        while connection is not None and self._unsent_requests and self._drain_task is None:
            if connection.is_writing_paused:
                self._drain_task = self._loop.create_task(self._write_after_drain(connection))
            else:
                connection.send(self._unsent_requests.pop(next(iter(self._unsent_requests))))

    async def _write_after_drain(self, connection: Connection) -> None:
        await connection.drain()
        self._drain_task = None
        self._write_requests()

    async def _open_connection(self) -> Exception | None:
        try:
            self._connection = await open_connection(
                self.address,
                self._credentials,
                self._channel,
                BlobServerToClient,
                self._handle_message,
                self._handle_close,
                prefix=BLOB_CONNECTION_PREFIX,
            )
        except CONNECT_ERRORS as error:
            return error
        LargeFrameReader(self._connection)
        self._unanswered_since = None
        if self._expiry_timer is not None:
            self._expiry_timer.cancel()
        self._expiry_timer = self._loop.call_later(
            limits.BULK_CONNECTION_LIFETIME_S, self._close_when_idle, self._connection
        )
        return None

    def _close_when_idle(self, connection: Connection) -> None:
        loop = self._loop
        if self._replies or loop.time() - self._received_at < _MIN_IDLE_S:
            self._expiry_timer = loop.call_later(_MIN_IDLE_S, self._close_when_idle, connection)
        else:
            connection.close()

    def _handle_message(self, message: BlobServerToClient) -> None:
        self._received_at = self._loop.time()
        self._unanswered_since = None
        if isinstance(message, BlobReply):
            reply = self._replies.get(message.request_id)
            if reply is not None and not reply.done():
                reply.set_result(message.result)
        elif isinstance(message, Grant) and message.upload_id in self.grant_handlers:
            self.grant_handlers[message.upload_id](message.granted_size)

    def _handle_close(self) -> None:
        for reply in self._replies.values():
            if not reply.done():
                reply.set_result(RequestRefused("the connection closed"))

    def record_failure(self, reason: str) -> BlobTransferError:
        self.failure_count += 1
        self._suspected_until = self._loop.time() + _SUSPICION_S
        return BlobTransferError(f"address={self.address}: {reason}")


class LinkPool:
    """One link per replica, replaced when the replica's address changes."""

    def __init__(self, credentials: Credentials) -> None:
        self._credentials = credentials
        self.read_tokens = OrderedDict[BlobId, bytes]()
        self._links: dict[tuple[int, int], BlobLink] = {}
        self._is_closed = False

    def get_link(self, shard_index: int, replica_index: int, address: str) -> BlobLink:
        if self._is_closed:
            raise ClusterUnavailableError("the client was closed during a blob transfer")
        link = self._links.get((shard_index, replica_index))
        if link is None or link.address != address:
            if link is not None:
                link.close()
            link = BlobLink(address, self._credentials, shard_index)
            link.read_tokens = self.read_tokens
            self._links[shard_index, replica_index] = link
        return link

    def close(self) -> None:
        self._is_closed = True
        for link in self._links.values():
            link.close()
