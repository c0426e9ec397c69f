"""Serves stored objects, and objects that are still arriving, to other workers."""

import asyncio
import functools
import logging
import os
import socket
from collections.abc import Callable
from typing import Any, cast

from caravel.protocol.limits import KIB, MAX_SMALL_FETCH_COUNT, MIB, MIN_RELAYED_OBJECT_SIZE
from caravel.transport.credentials import Principal
from caravel.transport.framing import FrameDecoder, FrameError
from caravel.worker.data import wire
from caravel.worker.data.buffers import Buffer
from caravel.worker.data.counters import DataCounters
from caravel.worker.data.download import Download, Outcome
from caravel.worker.data.object_store import ObjectStore
from caravel.worker.data.objects import ObjectKey
from caravel.worker.data.relay_tree import RelayTree
from caravel.worker.data.wire import FetchRequest, encode_frame

logger = logging.getLogger(__name__)

# A reader that neither reads nor acknowledges for this long stops retaining buffers.
READER_TIMEOUT_S = 30.0
_MAX_FRAME_BODY_SIZE = 1024 * MIB
# Bytes sent per connection and event loop iteration.
_SENDFILE_CHUNK_SIZE = 1 * MIB
_COPIED_CHUNK_SIZE = 256 * KIB
_DISK_CHUNK_SIZE = 2 * MIB


class DataServer:
    """The state that all reader connections share."""

    def __init__(
        self,
        store: ObjectStore,
        get_download: Callable[[ObjectKey], Download | None],
        uses_tls: bool,
        counters: DataCounters,
    ) -> None:
        self.store = store
        self.get_download = get_download
        self.uses_tls = uses_tls
        self.counters = counters
        self.relay_tree = RelayTree()
        self.transports: set[asyncio.Transport] = set()

    def create_protocol(self, principal: Principal) -> asyncio.Protocol:
        return _ReaderConnection(self)

    def close(self) -> None:
        for transport in list(self.transports):
            transport.abort()


class _ReaderConnection(asyncio.Protocol):
    _transport: asyncio.Transport

    def __init__(self, server: DataServer) -> None:
        self._server = server
        self._decoder = FrameDecoder(wire.ReaderMessage)
        self._requests: list[FetchRequest] = []
        self._task: asyncio.Task[None] | None = None
        self._writing_resumed: asyncio.Event | None = None
        # `sendfile` refers to pages instead of copying them, so they must not change until then.
        self._unacknowledged: list[Buffer] = []
        self._has_progressed = False
        self._timer: asyncio.TimerHandle | None = None

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._server.transports.add(self._transport)

    def connection_lost(self, exc: Exception | None) -> None:
        self._server.transports.discard(self._transport)
        for pending in (self._task, self._timer):
            if pending is not None:
                pending.cancel()
        while self._unacknowledged:
            self._unacknowledged.pop().release()

    def pause_writing(self) -> None:
        self._writing_resumed = asyncio.Event()

    def resume_writing(self) -> None:
        if self._writing_resumed is not None:
            self._writing_resumed.set()
            self._writing_resumed = None

    def data_received(self, data: bytes) -> None:
        try:
            messages = self._decoder.decode_messages(data)
        except FrameError as error:
            self._abort_connection(str(error))
            return
        self._has_progressed = True
        frames = []
        for message in messages:
            if not isinstance(message, FetchRequest):
                self._unacknowledged.pop(0).release()
                continue
            stored = self._server.store.get_object(message.key)
            if stored and isinstance(stored.content, bytes) and not self._requests:
                frames.append(encode_frame(wire.DATA, stored.content))
                self._server.counters.sent_bytes += stored.size
            else:
                self._requests.append(message)
        if frames and not self._transport.is_closing():
            self._transport.write(b"".join(frames))
        if len(self._requests) > MAX_SMALL_FETCH_COUNT + 1:
            self._abort_connection(f"it exceeds max_small_fetch_count={MAX_SMALL_FETCH_COUNT}")
        elif self._requests and self._task is None:
            self._task = asyncio.create_task(self._answer_requests())

    async def _answer_requests(self) -> None:
        if self._timer is None:
            self._start_timer()
        try:
            while self._requests:
                await self._answer_request(self._requests[0])
                del self._requests[0]
        except OSError as error:
            self._abort_connection(str(error))
        else:
            self._task = None

    async def _answer_request(self, request: FetchRequest) -> None:
        server = self._server
        download = server.get_download(request.key)
        if download is not None and not download.written_size:
            await asyncio.wait([download.get_progress_future()], timeout=request.max_wait_s)
            download = server.get_download(request.key)  # None if the run was released meanwhile.
        content: bytes | Buffer | None = None
        if stored := server.store.get_object(request.key):
            content, download = stored.content, None
            stored.is_cacheable = True
        elif download is not None and download.written_size and download.outcome is None:
            # Every relayed transfer begins after the one that feeds it, so they form no cycle.
            content = download.buffer
        if content is None:
            await self._write_data(encode_frame(wire.MISSING))
        elif isinstance(content, bytes):
            server.counters.sent_bytes += len(content)
            await self._write_data(encode_frame(wire.DATA, content))
        elif content.size >= MIN_RELAYED_OBJECT_SIZE and (
            relay := server.relay_tree.select_relay(request)
        ):
            await self._write_data(encode_frame(wire.REDIRECT, relay.encode()))
        else:
            content.retain()
            try:
                await self._send_buffer(content, download)
            finally:
                content.release()

    async def _send_buffer(self, buffer: Buffer, download: Download | None) -> None:
        """Send `buffer`, which is complete unless `download` is still filling it."""
        if wire.is_bulk_size(buffer.size):
            buffer.retain()
            self._unacknowledged.append(buffer)
        offset = 0
        while offset < buffer.size:
            end = buffer.size
            if download is not None:
                if download.outcome not in (None, Outcome.COMPLETE):
                    await self._write_data(encode_frame(wire.ABORTED))
                    return
                if download.written_size == offset:
                    await self._wait_with_keepalives(download.get_progress_future())
                    continue
                end = download.written_size
            offset += await self._send_frame(buffer, offset, end - offset)

    async def _send_frame(self, buffer: Buffer, offset: int, available_size: int) -> int:
        """Send one DATA frame that starts at `offset` in `buffer`, and return its body size."""
        size = min(available_size, _DISK_CHUNK_SIZE if buffer.path else _MAX_FRAME_BODY_SIZE)
        if buffer.path:
            read = functools.partial(buffer.read_range, offset, size)
            result = self._server.store.memory.spill.run_in_thread(read, buffer)
            await self._wait_with_keepalives(result)
            body = memoryview(result.result())
        else:
            body = buffer.map_view()[offset : offset + size]
        await self._write_data(wire.FRAME_HEADER.pack(wire.DATA, size))
        if buffer.path or self._server.uses_tls or not wire.is_bulk_size(buffer.size):
            for start in range(0, size, _COPIED_CHUNK_SIZE):
                chunk = body[start : start + _COPIED_CHUNK_SIZE]
                self._server.counters.sent_bytes += len(chunk)
                await self._write_data(chunk)
                await asyncio.sleep(0)
        else:
            await self._send_extent(buffer.offset + offset, size)
        return size

    async def _send_extent(self, offset: int, size: int) -> None:
        end = offset + size
        arena_descriptor = self._server.store.memory.arena.descriptor
        while offset < end:
            if self._transport.get_write_buffer_size():  # The frame header is not sent yet.
                await self._wait_until_writable()
                continue
            descriptor = self._get_socket().fileno()
            chunk_size = min(end - offset, _SENDFILE_CHUNK_SIZE)
            try:
                byte_count = os.sendfile(descriptor, arena_descriptor, offset, chunk_size)
            except BlockingIOError:
                await self._wait_until_writable()
                continue
            offset += byte_count
            self._server.counters.sent_bytes += byte_count
            self._has_progressed = True
            await asyncio.sleep(0)

    async def _wait_until_writable(self) -> None:
        # A duplicate, because the event loop refuses to watch a transport's own descriptor.
        descriptor = os.dup(self._get_socket().fileno())
        loop = asyncio.get_running_loop()
        is_writable = asyncio.Event()
        loop.add_writer(descriptor, is_writable.set)
        try:
            await is_writable.wait()
        finally:
            loop.remove_writer(descriptor)
            os.close(descriptor)

    async def _write_data(self, data: bytes | memoryview) -> None:
        self._require_open_transport()
        self._transport.write(data)
        self._has_progressed = True
        if self._writing_resumed is not None:
            await self._writing_resumed.wait()

    async def _wait_with_keepalives(self, future: asyncio.Future[Any]) -> None:
        await asyncio.wait([future], timeout=wire.KEEPALIVE_INTERVAL_S)
        while not future.done():
            await self._write_data(encode_frame(wire.KEEPALIVE))
            await asyncio.wait([future], timeout=wire.KEEPALIVE_INTERVAL_S)

    def _require_open_transport(self) -> None:
        if self._transport.is_closing():
            raise ConnectionResetError("the reader closed the connection")

    def _get_socket(self) -> socket.socket:
        self._require_open_transport()
        return cast(socket.socket, self._transport.get_extra_info("socket"))

    def _start_timer(self) -> None:
        self._timer = asyncio.get_running_loop().call_later(READER_TIMEOUT_S, self._check_progress)

    def _check_progress(self) -> None:
        if self._task is None and not self._unacknowledged:
            self._timer = None
        elif self._has_progressed:
            self._has_progressed = False
            self._start_timer()
        else:
            self._abort_connection(f"no progress in reader_timeout_s={READER_TIMEOUT_S}")

    def _abort_connection(self, reason: str) -> None:
        logger.info("closing a data connection: %s", reason)
        self._transport.abort()
