"""A Noise session on a non-blocking socket, which moves bodies without an intermediate copy.

Each side first sends its handshake message, and then frames. A frame is one Noise message with a
body size and a header, followed by the body. Those messages have a 2-byte length prefix. An
encrypted body is a sequence of Noise messages without prefixes, all but the last of maximal size.
"""

import asyncio
import fcntl
import mmap
import os
import socket
import struct
import sys
import termios
from collections import deque
from typing import NamedTuple, Protocol

from caravel.protocol.limits import KIB
from caravel.protocol.transfer_limits import MAX_BULK_BODY_SIZE
from caravel.transport.credentials import Credentials
from caravel.transport.noise import (
    MAX_MESSAGE_SIZE,
    MAX_PAYLOAD_SIZE,
    NOISE_ERRORS,
    TAG_SIZE,
    CipherState,
    HandshakeState,
    derive_preshared_key,
)

LENGTH_SIZE = 2
_BODY_SIZE_SIZE = 4
_SCRATCH_SIZE = MAX_BULK_BODY_SIZE + 2 * MAX_MESSAGE_SIZE
# Unencrypted body bytes that arrive with a header are copied, so that read is short.
_HEADER_READ_SIZE = 4 * KIB
_ERROR_OPTION = socket.SOL_SOCKET, socket.SO_ERROR
_LINGER_ZERO = struct.pack("ii", 1, 0)


def add_length_prefix(message: bytes) -> bytes:
    return len(message).to_bytes(LENGTH_SIZE) + message


class BulkContext:
    """What all streams of one node share. `node_id` must differ in each incarnation of the node."""

    def __init__(self, credentials: Credentials, node_id: str) -> None:
        self.node_id = node_id
        self.preshared_key = derive_preshared_key(credentials.secret)
        self.encrypts_bodies = credentials.uses_tls
        self.loop = asyncio.get_running_loop()
        self.send_scratch = memoryview(mmap.mmap(-1, _SCRATCH_SIZE, mmap.MAP_PRIVATE))
        self.receive_scratch = memoryview(mmap.mmap(-1, _SCRATCH_SIZE, mmap.MAP_PRIVATE))


class FileRange(NamedTuple):
    """An unencrypted body for `sendfile`. Its pages must not change until the peer has read it."""

    descriptor: int
    offset: int
    size: int


class BulkHandler(Protocol):
    """No method is called from inside a call to the stream. A `ValueError` ends the stream."""

    def handle_header(self, header: bytes, body_size: int) -> None: ...

    def get_body_target(self, size: int) -> memoryview:
        """Return the destination of the next `size` bytes of the body."""

    def handle_body_data(self, data: memoryview) -> None:
        """`data`, a prefix of the last target, is filled and authenticated."""

    def handle_unblocked(self) -> None: ...

    def handle_close(self, error: Exception) -> None:
        """The stream ended for another reason than a call of `close`."""


class BulkStream:
    handler: BulkHandler
    _socket: socket.socket
    _encryption: CipherState
    _decryption: CipherState

    def __init__(self, context: BulkContext, handshake: HandshakeState) -> None:
        self.is_blocked = False  # The kernel has not accepted all frames.
        self.is_closed = False
        self._context = context
        self._handshake: HandshakeState | None = handshake
        self._descriptor = -1
        self._unsent: deque[memoryview | FileRange] | None = None
        self._early_headers: list[bytes] = []  # Sent before the end of the handshake.
        self._handshake_answer = b""  # Shares a write with the first frame.
        self._partial_message = b""
        self._unread_body_size = 0
        self._low_water_mark = 1

    def attach_socket(self, peer_socket: socket.socket) -> None:
        self._socket, self._descriptor = peer_socket, peer_socket.fileno()
        self._context.loop.add_reader(self._descriptor, self._handle_readable)

    def answer_handshake(self) -> None:
        """Complete the responder's handshake. The next frame or `flush_answer` tells the peer."""
        assert self._handshake is not None
        self._handshake_answer = add_length_prefix(self._handshake.write_message(b""))
        self._finish_handshake(self._handshake)

    def flush_answer(self) -> None:
        answer, self._handshake_answer = self._handshake_answer, b""
        if answer:
            self.write_data(answer)

    def send_frame(self, header: bytes, body: bytes | memoryview | FileRange = b"") -> None:
        """Send or queue a frame. Only a `FileRange` is read after this returns."""
        if self.is_closed:
            return
        if self._handshake is not None:
            assert not body
            self._early_headers.append(header)
            return
        try:
            self._write_frame(header, body)
        except ConnectionAbortedError as error:
            self.report_failure_later(error)

    def write_data(self, data: bytes | memoryview | FileRange, flags: int = 0) -> None:
        if self.is_closed:
            return
        remainder = data if self.is_blocked else self._write_prefix(data, flags)
        if remainder is None:
            return
        if self._unsent is None:
            self._unsent, self.is_blocked = deque(), True
            self._context.loop.add_writer(self._descriptor, self._handle_writable)
        self._unsent.append(
            remainder if isinstance(remainder, FileRange) else memoryview(bytes(remainder))
        )

    def get_queued_size(self) -> int:
        """Return the bytes that were sent, and that the peer's kernel has not acknowledged."""
        if self.is_closed:
            return 0
        kernel_size = fcntl.ioctl(self._descriptor, termios.TIOCOUTQ, bytes(4))
        return int.from_bytes(kernel_size, sys.byteorder) + sum(
            item.size if isinstance(item, FileRange) else len(item) for item in self._unsent or ()
        )

    def close(self) -> None:
        """Discard unsent frames, and reset the connection, which leaves no port in TIME_WAIT."""
        if not self.is_closed and self._descriptor >= 0:
            self._context.loop.remove_reader(self._descriptor)
            self._context.loop.remove_writer(self._descriptor)
            self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, _LINGER_ZERO)
            self._socket.close()
        self.is_closed, self._unsent = True, None

    def report_failure(self, error: Exception) -> None:
        if not self.is_closed:
            self.close()
            self.handler.handle_close(error)

    def _finish_handshake(self, handshake: HandshakeState) -> None:
        self._encryption, self._decryption = handshake.split_keys()
        self._handshake = None
        for header in self._early_headers:
            self.send_frame(header)
        self._early_headers.clear()

    def report_failure_later(self, error: Exception) -> None:
        self.close()
        self._context.loop.call_soon(self.handler.handle_close, error)

    def _write_frame(self, header: bytes, body: bytes | memoryview | FileRange) -> None:
        size = body.size if isinstance(body, FileRange) else len(body)
        message = self._encryption.encrypt_message(size.to_bytes(_BODY_SIZE_SIZE) + header)
        head, self._handshake_answer = self._handshake_answer + add_length_prefix(message), b""
        if isinstance(body, FileRange):
            assert not self._context.encrypts_bodies
            self.write_data(head, socket.MSG_MORE)
            self.write_data(body)
        elif size and self._context.encrypts_bodies:
            self.write_data(self._encrypt_body(head, memoryview(body)))
        else:
            self.write_data(head + body)

    def _write_prefix(
        self, data: bytes | memoryview | FileRange, flags: int = 0
    ) -> memoryview | FileRange | None:
        """Write as much of `data` as the kernel accepts, and return the rest if there is one."""
        try:
            if isinstance(data, FileRange):
                size = os.sendfile(self._descriptor, *data)
            else:
                size = self._socket.send(data, flags)
        except BlockingIOError:
            size = 0
        except OSError as error:
            self.report_failure_later(error)
            return None
        if isinstance(data, FileRange):
            remainder = FileRange(data.descriptor, data.offset + size, data.size - size)
            return remainder if remainder.size else None
        return memoryview(data)[size:] if size < len(data) else None

    def _handle_writable(self) -> None:
        unsent = self._unsent
        while unsent and not self.is_closed:
            if (remainder := self._write_prefix(unsent.popleft())) is not None:
                unsent.appendleft(remainder)
                return
        if not self.is_closed:
            self._unsent, self.is_blocked = None, False
            self._context.loop.remove_writer(self._descriptor)
            self.handler.handle_unblocked()

    def _handle_readable(self) -> None:
        try:
            if self._unread_body_size and not self._context.encrypts_bodies:
                self._read_plain_body()
            else:
                self._read_frames()
                if self._unread_body_size and not (self._context.encrypts_bodies or self.is_closed):
                    self._read_plain_body()
            # After a reset, uvloop reports one last event, and `recv` returns queued bytes first.
            if not self.is_closed and (code := self._socket.getsockopt(*_ERROR_OPTION)):
                raise OSError(code, os.strerror(code))
        except BlockingIOError:
            pass
        except (OSError, *NOISE_ERRORS) as error:
            self.report_failure(error)
        # One wake for the rest of a body costs far less than one per TCP segment.
        low_water_mark = max(self._unread_body_size - len(self._partial_message), 1)
        if low_water_mark != self._low_water_mark and not self.is_closed:
            self._low_water_mark = low_water_mark
            self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, low_water_mark)

    def _receive_into(self, target: memoryview) -> int:
        if not (size := self._socket.recv_into(target)):
            raise ConnectionResetError("the peer closed the connection")
        return size

    def _read_plain_body(self) -> None:
        target = self.handler.get_body_target(self._unread_body_size)
        self._deliver_body(target[: self._receive_into(target)])

    def _deliver_body(self, data: memoryview) -> None:
        self._unread_body_size -= len(data)
        self.handler.handle_body_data(data)

    def _read_frames(self) -> None:
        scratch, start = self._context.receive_scratch, len(self._partial_message)
        end = _SCRATCH_SIZE if self._context.encrypts_bodies else start + _HEADER_READ_SIZE
        data = scratch[: start + self._receive_into(scratch[start:end])]
        if start:
            scratch[:start] = self._partial_message
        while data and not self.is_closed:
            size = self._parse_body(data) if self._unread_body_size else self._parse_message(data)
            if not size:
                break
            data = data[size:]
        self._partial_message = bytes(data)

    def _parse_message(self, data: memoryview) -> int:
        """Handle a prefixed message and return its size, or return 0 if it is incomplete."""
        end = LENGTH_SIZE + int.from_bytes(data[:LENGTH_SIZE])
        if len(data) < end:
            return 0
        if self._handshake is not None:
            self._handshake.read_message(bytes(data[LENGTH_SIZE:end]))
            self._finish_handshake(self._handshake)
            return end
        payload = self._decryption.decrypt_message(data[LENGTH_SIZE:end])
        self._unread_body_size = body_size = int.from_bytes(payload[:_BODY_SIZE_SIZE])
        if body_size > MAX_BULK_BODY_SIZE:
            raise ValueError(f"{body_size=} exceeds max_bulk_body_size={MAX_BULK_BODY_SIZE}")
        self.handler.handle_header(payload[_BODY_SIZE_SIZE:], body_size)
        return end

    def _parse_body(self, data: memoryview) -> int:
        """Deliver the body bytes at the start of `data`, and return their size on the wire."""
        size = self._unread_body_size
        if not self._context.encrypts_bodies:
            target = self.handler.get_body_target(min(size, len(data)))
            target[:] = data[: len(target)]
            self._deliver_body(target)
            return len(target)
        if size - size // -MAX_PAYLOAD_SIZE * TAG_SIZE > len(data):
            size = len(data) // MAX_MESSAGE_SIZE * MAX_PAYLOAD_SIZE
            if not size:
                return 0
        target, state, end = self.handler.get_body_target(size), self._decryption, 0
        for offset in range(0, size, MAX_PAYLOAD_SIZE):
            payload = target[offset : offset + MAX_PAYLOAD_SIZE]
            start, end = end, end + len(payload) + TAG_SIZE
            state.cipher.decrypt_into(state.take_nonce(), data[start:end], None, payload)
        self._deliver_body(target)
        return end

    def _encrypt_body(self, head: bytes, body: memoryview) -> memoryview:
        scratch, state, end = self._context.send_scratch, self._encryption, len(head)
        scratch[:end] = head
        for offset in range(0, len(body), MAX_PAYLOAD_SIZE):
            payload = body[offset : offset + MAX_PAYLOAD_SIZE]
            start, end = end, end + len(payload) + TAG_SIZE
            state.cipher.encrypt_into(state.take_nonce(), payload, None, scratch[start:end])
        return scratch[:end]
