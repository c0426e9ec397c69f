"""Reads many connections through one descriptor, so that one call pauses them all."""

import asyncio
import functools
import logging
import os
import select
from collections.abc import Callable

from caravel.protocol.limits import KIB
from caravel.transport.connection import Connection

logger = logging.getLogger(__name__)

_READ_SIZE = 64 * KIB


class SharedReader:
    """A wakeup finds cold CPU caches, and costs more than a message (journal/control-path.md)."""

    def __init__(self) -> None:
        self._loop = asyncio.get_running_loop()
        self._poller = select.epoll()
        # By descriptor. Closing a socket removes it from the poller, and its successor replaces it.
        self._receivers: dict[int, tuple[Connection, Callable[[bytes], None]]] = {}
        self._timer: asyncio.TimerHandle | None = None
        self._is_listening = False
        self._listen_unless_paused()

    def add_connection(self, connection: Connection) -> None:
        """Take over the reads of `connection`, which must not use TLS."""
        transport = connection.transport
        if not transport.is_closing():
            descriptor = transport.get_extra_info("socket").fileno()
            transport.pause_reading()
            self._receivers[descriptor] = connection, transport.get_protocol().data_received  # type: ignore[attr-defined]
            self._poller.register(descriptor, select.EPOLLIN)
            set_events = functools.partial(self._poller.modify, descriptor)
            connection.pause_socket = functools.partial(set_events, 0)
            connection.resume_socket = functools.partial(set_events, select.EPOLLIN)

    def pause_reads(self, duration_s: float) -> None:
        """Leave messages in the kernel for `duration_s`, unless a pause is in progress."""
        if self._timer is None:
            self._timer = self._loop.call_later(duration_s, self._end_pause)
            if self._is_listening:
                self._is_listening = False
                self._loop.remove_reader(self._poller.fileno())

    def _end_pause(self) -> None:
        self._timer = None
        self._read_connections()
        # The callbacks that these messages have scheduled usually start the next pause.
        self._loop.call_soon(self._listen_unless_paused)

    def _listen_unless_paused(self) -> None:
        if self._timer is None and not self._is_listening:
            self._is_listening = True
            self._loop.add_reader(self._poller.fileno(), self._read_connections)

    def _read_connections(self) -> None:
        for descriptor, _ in self._poller.poll(0):
            connection, receive_data = self._receivers[descriptor]
            try:
                if not connection.is_closed and (data := os.read(descriptor, _READ_SIZE)):
                    receive_data(data)
                    continue
                connection.has_received_eof = not connection.is_closed
            except BlockingIOError:
                continue
            except OSError:
                pass
            except Exception:
                logger.exception("closing a connection after an error in its message handler")
            del self._receivers[descriptor]
            self._poller.unregister(descriptor)
            connection.close()
