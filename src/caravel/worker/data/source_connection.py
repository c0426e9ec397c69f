"""The reader's end of a data connection."""

import asyncio
import os
import socket
import struct
from collections import deque
from collections.abc import Callable
from concurrent.futures import Executor
from typing import cast

from caravel.protocol.identifiers import WorkerId
from caravel.protocol.limits import KIB, MIB
from caravel.transport.framing import FrameEncoder
from caravel.worker.data import wire
from caravel.worker.data.download import Download, Outcome
from caravel.worker.data.thread_reads import read_bodies
from caravel.worker.data.wire import FRAME_HEADER

# The event loop reads at most about this much from one connection per iteration.
LOOP_READ_SIZE = 256 * KIB
# Body bytes that arrive with a header are copied, so a bulk connection reads few of them.
_HEADER_READ_SIZE = 2 * KIB
# A thread reads while at least this many bytes are pending, one chunk per call. Page faults make a
# read into fresh pages slow enough to pay for the hand-off at a much smaller size.
_MIN_THREAD_READ_SIZE = 2 * MIB
_FRESH_PAGE_COST_FACTOR = 16
_THREAD_CHUNK_SIZE = 8 * MIB
_LINGER_ZERO = struct.pack("ii", 1, 0)


class SourceConnection(asyncio.BufferedProtocol):
    """Pipelines the requests to one source. `scratch` is shared by all connections."""

    def __init__(
        self,
        source: WorkerId,
        is_bulk: bool,
        scratch: memoryview,
        threads: Executor | None,
        schedule_read: Callable[[Callable[[], None]], None],
        on_idle: Callable[["SourceConnection"], None],
        on_close: Callable[["SourceConnection"], None],
    ) -> None:
        self.source = source
        self.is_bulk = is_bulk
        self.is_closed = False
        self.silent_tick_count = 0
        self._is_thread_reading = False
        self._scratch = scratch
        self._threads = threads
        self._schedule_read = schedule_read
        self._on_idle = on_idle
        self._on_close = on_close
        self._loop = asyncio.get_running_loop()
        self._transport: asyncio.Transport | None = None
        self._encoder = FrameEncoder()
        self._downloads: deque[Download] = deque()
        self._partial_frame = b""
        self._unread_body_size = 0  # Of the current DATA frame.
        self._direct_target: memoryview | None = None
        self._loop_read_size = 0
        self._close_outcome = Outcome.INTERRUPTED

    def add_download(self, download: Download) -> None:
        self._downloads.append(download)
        self._send_message(download.request)

    def is_waiting_for_source(self) -> bool:
        return not self._is_thread_reading and not self._is_backlogged()

    def close(self, outcome: Outcome) -> None:
        """Reset the connection and end its downloads with `outcome`."""
        if self.is_closed:
            return
        self.is_closed = True
        self._close_outcome = outcome
        if self._transport is not None:
            _reset_transport(self._transport)
        self._on_close(self)
        if not self._is_thread_reading:  # The thread still writes to the first download's buffer.
            self._fail_downloads()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        if self.is_closed:
            _reset_transport(self._transport)
        self._flush_messages()

    def connection_lost(self, exc: Exception | None) -> None:
        self._transport = None
        self.close(Outcome.INTERRUPTED)

    def get_buffer(self, sizehint: int) -> memoryview:
        self._direct_target = None
        if self._unread_body_size and not self.is_closed:
            download = self._downloads[0]
            if download.view is not None:
                start = download.received_size
                end = start + min(self._unread_body_size, LOOP_READ_SIZE)
                self._direct_target = download.view[start:end]
                return self._direct_target
        elif self.is_bulk:
            return self._scratch[:_HEADER_READ_SIZE]
        return self._scratch

    def buffer_updated(self, nbytes: int) -> None:
        target, self._direct_target = self._direct_target, None
        if self.is_closed:
            return
        self.silent_tick_count = 0
        if target is None:
            self._parse_frames(self._scratch[:nbytes])
        else:
            self._downloads[0].hasher.update(target[:nbytes])
            self._downloads[0].record_progress(nbytes)
            self._consume_body(nbytes)
        if self.is_bulk and self._downloads and self._transport is not None:
            self._loop_read_size += nbytes
            if self._loop_read_size >= LOOP_READ_SIZE or self._is_thread_read_due():
                self._loop_read_size = 0
                self._transport.pause_reading()
                self._schedule_read(self._continue_reading)

    def _send_message(self, message: wire.ReaderMessage) -> None:
        self._encoder.add_message(message)
        if self._encoder.message_count == 1 and self._transport is not None:
            self._loop.call_soon(self._flush_messages)

    def _flush_messages(self) -> None:
        if self._encoder.message_count and self._transport and not self._transport.is_closing():
            self._transport.write(self._encoder.take_frame())

    def _parse_frames(self, data: memoryview) -> None:
        if self._partial_frame:
            data, self._partial_frame = memoryview(self._partial_frame + data), b""
        while data and not self.is_closed:
            if self._unread_body_size:
                body, data = data[: self._unread_body_size], data[self._unread_body_size :]
                self._downloads[0].append_data(body)
                self._consume_body(len(body))
            elif parsed_size := self._parse_header(data):
                data = data[parsed_size:]
            else:
                self._partial_frame = bytes(data)
                return

    def _parse_header(self, data: memoryview) -> int:
        """Handle a DATA header or another whole frame. Return its size, or 0 if incomplete."""
        if len(data) < FRAME_HEADER.size:
            return 0
        kind, body_size = FRAME_HEADER.unpack_from(data)
        end: int = FRAME_HEADER.size + body_size
        download = self._downloads[0] if self._downloads else None
        if download is None:
            self.close(Outcome.MISSING)
        elif kind == wire.DATA and body_size <= download.size - download.received_size:
            self._unread_body_size = body_size
            return FRAME_HEADER.size
        elif kind == wire.REDIRECT and body_size <= wire.MAX_REDIRECT_BODY_SIZE:
            if len(data) < end:
                return 0
            download.redirect_target = str(data[FRAME_HEADER.size : end], "utf-8")
            self._finish_download(Outcome.REDIRECTED)
        elif kind == wire.MISSING:
            self._finish_download(Outcome.MISSING)
        elif kind == wire.ABORTED:
            self._finish_download(Outcome.ABORTED)
        elif kind != wire.KEEPALIVE:
            self.close(Outcome.MISSING)
        return end

    def _consume_body(self, byte_count: int) -> None:
        self._unread_body_size -= byte_count
        download = self._downloads[0]
        if download.received_size == download.size:
            self._finish_download(download.verify_digest())

    def _finish_download(self, outcome: Outcome) -> None:
        download = self._downloads.popleft()
        if self.is_bulk and download.received_size:
            self._send_message(wire.Acknowledge())
        download.set_outcome(outcome)
        if not self._downloads and not self.is_closed:
            self._on_idle(self)

    def _fail_downloads(self) -> None:
        while self._downloads:
            self._downloads.popleft().set_outcome(self._close_outcome)

    def _is_backlogged(self) -> bool:
        return bool(self._downloads) and self._downloads[0].is_backlogged()

    def _is_thread_read_due(self) -> bool:
        if self._threads is None or not self._unread_body_size:
            return False
        buffer = self._downloads[0].buffer
        if buffer is None or buffer.path:
            return False
        cost_factor = _FRESH_PAGE_COST_FACTOR if buffer.has_fresh_pages else 1
        pending_size = self._unread_body_size + sum(item.size for item in self._list_batch())
        return cost_factor * pending_size >= _MIN_THREAD_READ_SIZE

    def _list_batch(self) -> list[Download]:
        """Return the queued downloads that fit in one chunk after the end of the first."""
        first, *queued = self._downloads
        batch: list[Download] = []
        if first.received_size + self._unread_body_size == first.size:
            free_size = _THREAD_CHUNK_SIZE - self._unread_body_size
            for download in queued:
                free_size -= download.size
                if free_size < 0 or download.view is None:
                    break
                batch.append(download)
        return batch

    def _continue_reading(self) -> None:
        if self._transport is None or self._transport.is_closing():
            return
        if self._is_backlogged():
            progress = self._downloads[0].get_progress_future()
            progress.add_done_callback(lambda _: self._schedule_read(self._continue_reading))
            return
        if not self._is_thread_read_due():
            self._transport.resume_reading()
            return
        download = self._downloads[0]
        assert download.view is not None
        start = download.received_size
        target = download.view[start : start + min(self._unread_body_size, _THREAD_CHUNK_SIZE)]
        targets = [(target, download.hasher)]
        targets += [(cast(memoryview, item.view), item.hasher) for item in self._list_batch()]
        try:
            # A duplicate, because the transport may close its descriptor while the thread reads.
            descriptor = os.dup(self._transport.get_extra_info("socket").fileno())
        except OSError:  # The process is at its descriptor limit.
            self._transport.resume_reading()
            return
        self._is_thread_reading = True
        self._loop.run_in_executor(
            self._threads, read_bodies, descriptor, targets
        ).add_done_callback(self._handle_chunk)

    def _handle_chunk(self, result: asyncio.Future[list[int]]) -> None:
        byte_counts = result.result()
        for index, byte_count in enumerate(byte_counts):
            if index:  # The thread has read this frame's header.
                self._unread_body_size = self._downloads[0].size
            if byte_count:
                self.silent_tick_count = 0
                self._downloads[0].record_progress(byte_count)
                self._consume_body(byte_count)
        self._is_thread_reading = False
        if self.is_closed:
            self._fail_downloads()
        elif any(byte_counts):
            self._continue_reading()
        elif self._transport is not None and not self._transport.is_closing():
            self._transport.resume_reading()


def _reset_transport(transport: asyncio.Transport) -> None:
    """Close with a reset, which leaves no port in TIME_WAIT."""
    if not transport.is_closing():
        if tcp_socket := transport.get_extra_info("socket"):
            tcp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, _LINGER_ZERO)
        transport.abort()
