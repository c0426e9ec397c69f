"""Encrypts a connection between holders of the cluster secret. See journal/control-path.md.

    initiator -> responder   NOISE_PREFIX, handshake message
    responder -> initiator   handshake message, or an empty one if the first is not authentic

Each Noise message follows its 2-byte big-endian length. The handshake messages have no payload.
"""

import asyncio
import logging
from typing import Any, cast

from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from caravel.protocol.errors import AuthenticationError
from caravel.transport import noise
from caravel.transport.handshake import NOISE_PREFIX, WRONG_SECRET_REASON

logger = logging.getLogger(__name__)

_LENGTH_SIZE = 2
_NONCE_SIZE = 12
_MAX_COPIED_SIZE = 4096  # For a short read, a copy is cheaper than a memoryview.
_REKEY_NONCE = bytes(4) + b"\xff" * 8


def _replace_key(cipher: AESGCM) -> AESGCM:
    """REKEY, of section 4.2 of the specification. The nonce continues to count."""
    return AESGCM(cipher.encrypt(_REKEY_NONCE, bytes(32), None)[:32])


class NoiseTransport(asyncio.Protocol):
    """The protocol of a socket's transport, and the transport of `protocol`."""

    _sending_cipher: AESGCM
    _receiving_cipher: AESGCM

    def __init__(
        self, protocol: asyncio.BaseProtocol, cluster_secret: bytes, is_initiator: bool
    ) -> None:
        self.set_protocol(protocol)
        key = noise.derive_preshared_key(cluster_secret)
        self._handshake: noise.HandshakeState | None = noise.HandshakeState(
            key, NOISE_PREFIX, is_initiator
        )
        self._is_initiator = is_initiator
        self._unsent_data = b""  # Written during the handshake.
        self._partial_message = bytearray()
        self._sent_count = self._received_count = 0
        self._error: Exception | None = None

    def start_handshake(self, transport: asyncio.Transport) -> None:
        self._transport = transport
        # These need no translation. A `__getattr__` would slow every other attribute access.
        self.close, self.abort = transport.close, transport.abort
        self.is_closing, self.get_extra_info = transport.is_closing, transport.get_extra_info
        self.pause_reading, self.resume_reading = transport.pause_reading, transport.resume_reading
        self.get_write_buffer_size = transport.get_write_buffer_size
        self.get_protocol = transport.get_protocol  # The receiver of the socket's bytes.
        if self._is_initiator and self._handshake:
            transport.write(NOISE_PREFIX + _add_length(self._handshake.write_message(b"")))

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.start_handshake(cast(asyncio.Transport, transport))
        self._protocol.connection_made(cast(asyncio.Transport, self))

    def set_protocol(self, protocol: Any) -> None:
        self._protocol = protocol
        is_buffered = isinstance(protocol, asyncio.BufferedProtocol)
        self._deliver_data = self._fill_buffers if is_buffered else protocol.data_received

    def write(self, data: bytes | bytearray) -> None:
        if self._handshake is not None:
            self._unsent_data += data
        elif len(data) <= noise.MAX_PAYLOAD_SIZE:
            self._transport.write(_add_length(self._encrypt_message(data)))
        else:
            view, size = memoryview(data), noise.MAX_PAYLOAD_SIZE
            parts = []
            for start in range(0, len(view), size):
                message = self._encrypt_message(view[start : start + size])
                parts += [len(message).to_bytes(_LENGTH_SIZE), message]
            self._transport.writelines(parts)

    def data_received(self, data: bytes | memoryview) -> None:
        if len(data) > _MAX_COPIED_SIZE:
            data = memoryview(data)
        while self._partial_message and data:
            data = self._extend_partial_message(data)
        start, size = 0, len(data)
        while size - start >= _LENGTH_SIZE and not self.is_closing():
            end = start + _LENGTH_SIZE + (data[start] << 8 | data[start + 1])
            if end > size:
                break
            message, start = data[start + _LENGTH_SIZE : end], end
            if self._handshake is not None:
                self._finish_handshake(self._handshake, bytes(message))
                continue
            count = self._received_count
            try:
                payload = self._receiving_cipher.decrypt(count.to_bytes(_NONCE_SIZE), message, None)
            except noise.NOISE_ERRORS:
                logger.debug("peer=%s sent a damaged message", self.get_extra_info("peername"))
                self._transport.abort()
                return
            self._received_count = count = count + 1
            if not count % noise.MAX_MESSAGE_COUNT:
                self._receiving_cipher = _replace_key(self._receiving_cipher)
            self._deliver_data(payload)
        if start < size:
            self._partial_message = bytearray(data[start:])

    def _extend_partial_message(self, data: bytes | memoryview) -> bytes | memoryview:
        """Copy only the bytes that the message lacks, and return the rest of `data`."""
        message = self._partial_message
        has_length = len(message) >= _LENGTH_SIZE
        end = _LENGTH_SIZE + (int.from_bytes(message[:_LENGTH_SIZE]) if has_length else 0)
        missing_size = end - len(message)
        message += data[:missing_size]
        if len(message) == _LENGTH_SIZE + int.from_bytes(message[:_LENGTH_SIZE]):
            self._partial_message = bytearray()
            self.data_received(memoryview(message))
        return data[missing_size:]

    def eof_received(self) -> None:
        self._protocol.eof_received()

    def connection_lost(self, exc: Exception | None) -> None:
        self._protocol.connection_lost(self._error or exc)
        # The protocol refers back to this object, and only the garbage collector frees a cycle.
        self.set_protocol(asyncio.Protocol())

    def pause_writing(self) -> None:
        self._protocol.pause_writing()

    def resume_writing(self) -> None:
        self._protocol.resume_writing()

    def _encrypt_message(self, payload: bytes | bytearray | memoryview) -> bytes:
        count = self._sent_count
        message = self._sending_cipher.encrypt(count.to_bytes(_NONCE_SIZE), payload, None)
        self._sent_count = count = count + 1
        if not count % noise.MAX_MESSAGE_COUNT:
            self._sending_cipher = _replace_key(self._sending_cipher)
        return message

    def _finish_handshake(self, handshake: noise.HandshakeState, message: bytes) -> None:
        try:
            handshake.read_message(message)
        except noise.NOISE_ERRORS:
            self._error = AuthenticationError(WRONG_SECRET_REASON)
            self._transport.write(_add_length(b""))
            self._transport.close()
            return
        if not self._is_initiator:
            self._transport.write(_add_length(handshake.write_message(b"")))
        sending_state, receiving_state = handshake.split_keys()
        self._sending_cipher, self._receiving_cipher = sending_state.cipher, receiving_state.cipher
        self._handshake = None
        if self._unsent_data:
            self.write(self._unsent_data)

    def _fill_buffers(self, data: bytes) -> None:
        view = memoryview(data)
        while view and not self.is_closing():
            buffer = self._protocol.get_buffer(len(view))
            size = min(len(buffer), len(view))
            buffer[:size], view = view[:size], view[size:]
            del buffer  # A reused buffer is free only once no view of it remains.
            self._protocol.buffer_updated(size)


def _add_length(message: bytes) -> bytes:
    return len(message).to_bytes(_LENGTH_SIZE) + message
