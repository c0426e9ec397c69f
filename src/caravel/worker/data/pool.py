"""The reader's bounded pool of data connections, and its suspicion of failed sources."""

import asyncio
import logging
import mmap
from collections import deque
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from caravel.protocol.identifiers import WorkerId, get_worker_address
from caravel.protocol.limits import BULK_CONNECTION_LIFETIME_S, MAX_IDLE_DATA_CONNECTION_COUNT
from caravel.transport.connection import CONNECT_ERRORS, open_raw_connection
from caravel.transport.credentials import Credentials
from caravel.worker.data.counters import DataCounters
from caravel.worker.data.download import Download, Outcome
from caravel.worker.data.source_connection import LOOP_READ_SIZE, SourceConnection
from caravel.worker.data.wire import DATA_CHANNEL, SILENCE_TIMEOUT_S

logger = logging.getLogger(__name__)

SUSPICION_DURATION_S = 2.0
# Silence is counted in timer ticks, so a stall of this process counts as one tick at most.
_SILENT_TICK_LIMIT = 6
# For a source that a shard suspects. It exceeds the keepalive interval, so a live source passes.
_SHORT_SILENT_TICK_LIMIT = 3
_TICK_INTERVAL_S = SILENCE_TIMEOUT_S / _SILENT_TICK_LIMIT
_READ_THREAD_COUNT = 8
# Bulk connections take turns, so that their number does not lengthen an event loop iteration.
_READS_PER_ITERATION = 3


class _SuspectedSources:
    """A set whose members expire after `SUSPICION_DURATION_S`."""

    def __init__(self, loop: asyncio.AbstractEventLoop) -> None:
        self._loop = loop
        self._deadlines: dict[WorkerId, float] = {}

    def __contains__(self, source: WorkerId) -> bool:
        deadline = self._deadlines.get(source)
        return deadline is not None and self._loop.time() < deadline

    def add_sources(self, sources: list[WorkerId]) -> None:
        now = self._loop.time()
        unexpired = {source: end for source, end in self._deadlines.items() if end > now}
        self._deadlines = unexpired | dict.fromkeys(sources, now + SUSPICION_DURATION_S)


class ConnectionPool:
    """Has up to two connections per source, so that small objects never queue behind bulk ones."""

    def __init__(self, credentials: Credentials, counters: DataCounters) -> None:
        self._credentials = credentials
        self._counters = counters
        self._loop = asyncio.get_running_loop()
        self._busy: dict[tuple[WorkerId, bool], SourceConnection] = {}
        self._idle: dict[tuple[WorkerId, bool], SourceConnection] = {}  # Oldest first.
        self._connect_tasks: dict[SourceConnection, asyncio.Task[None]] = {}
        self._failed_sources = _SuspectedSources(self._loop)
        self._short_timeout_sources = _SuspectedSources(self._loop)
        self._scheduled_reads: deque[Callable[[], None]] = deque()
        self._scratch: memoryview | None = None
        self._timer: asyncio.TimerHandle | None = None
        self._expiry_timer: asyncio.TimerHandle | None = None
        # The TLS state belongs to the event loop's transport, so no thread can read the socket.
        self._threads = (
            None if credentials.uses_tls else ThreadPoolExecutor(_READ_THREAD_COUNT, "caravel-read")
        )

    def start_download(self, download: Download) -> None:
        lane = download.source, download.buffer is not None
        connection = self._busy.get(lane)
        if connection is None:
            connection = self._idle.pop(lane, None) or self._open_connection(*lane)
            self._busy[lane] = connection
            if self._timer is None:
                self._timer = self._loop.call_later(_TICK_INTERVAL_S, self._count_silence)
        connection.add_download(download)

    def is_suspected(self, source: WorkerId) -> bool:
        return source in self._failed_sources

    def shorten_timeouts(self, sources: list[WorkerId]) -> None:
        """For `SUSPICION_DURATION_S`, send `sources` no datagram, and wait less for their data."""
        self._short_timeout_sources.add_sources(sources)

    def has_short_timeout(self, source: WorkerId) -> bool:
        return source in self._short_timeout_sources

    def count_connections(self) -> int:
        return len(self._busy) + len(self._idle)

    def close(self) -> None:
        for connection in [*self._busy.values(), *self._idle.values()]:
            connection.close(Outcome.MISSING)
        if self._threads is not None:
            self._threads.shutdown()

    def _open_connection(self, source: WorkerId, is_bulk: bool) -> SourceConnection:
        if self._scratch is None:
            self._scratch = memoryview(mmap.mmap(-1, LOOP_READ_SIZE, mmap.MAP_PRIVATE))
        connection = SourceConnection(
            source,
            is_bulk,
            self._scratch,
            self._threads,
            self._schedule_read,
            self._handle_idle,
            self._handle_close,
        )
        self._connect_tasks[connection] = self._loop.create_task(self._connect_source(connection))
        self._counters.opened_connections += 1
        return connection

    async def _connect_source(self, connection: SourceConnection) -> None:
        address = get_worker_address(connection.source)
        try:
            await open_raw_connection(address, self._credentials, DATA_CHANNEL, connection)
        except CONNECT_ERRORS as error:
            self._suspect_source(connection, str(error))
        finally:
            self._connect_tasks.pop(connection, None)

    def _schedule_read(self, continue_reading: Callable[[], None]) -> None:
        if not self._scheduled_reads:
            self._loop.call_soon(self._continue_reads)
        self._scheduled_reads.append(continue_reading)

    def _continue_reads(self) -> None:
        if len(self._scheduled_reads) > _READS_PER_ITERATION:
            self._loop.call_soon(self._continue_reads)
        for _ in range(min(len(self._scheduled_reads), _READS_PER_ITERATION)):
            self._scheduled_reads.popleft()()

    def _handle_idle(self, connection: SourceConnection) -> None:
        self._remove_connection(connection)
        self._idle[connection.source, connection.is_bulk] = connection
        if len(self._idle) > MAX_IDLE_DATA_CONNECTION_COUNT:
            next(iter(self._idle.values())).close(Outcome.INTERRUPTED)
        if self._expiry_timer is None and self._credentials.uses_tls:
            self._expiry_timer = self._loop.call_later(
                BULK_CONNECTION_LIFETIME_S, self._close_idle_connections
            )

    def _close_idle_connections(self) -> None:
        self._expiry_timer = None
        for connection in list(self._idle.values()):
            connection.close(Outcome.INTERRUPTED)

    def _handle_close(self, connection: SourceConnection) -> None:
        self._remove_connection(connection)
        if task := self._connect_tasks.pop(connection, None):
            task.cancel()

    def _remove_connection(self, connection: SourceConnection) -> None:
        lane = connection.source, connection.is_bulk
        self._idle.pop(lane, None)
        self._busy.pop(lane, None)
        if not self._busy and self._timer is not None:
            self._timer.cancel()
            self._timer = None

    def _count_silence(self) -> None:
        self._timer = self._loop.call_later(_TICK_INTERVAL_S, self._count_silence)
        for connection in list(self._busy.values()):
            if connection.is_waiting_for_source():
                connection.silent_tick_count += 1
                if connection.silent_tick_count >= self._get_tick_limit(connection.source):
                    silence_s = connection.silent_tick_count * _TICK_INTERVAL_S
                    self._suspect_source(connection, f"silent for {silence_s} s")

    def _get_tick_limit(self, source: WorkerId) -> int:
        return _SHORT_SILENT_TICK_LIMIT if self.has_short_timeout(source) else _SILENT_TICK_LIMIT

    def _suspect_source(self, connection: SourceConnection, reason: str) -> None:
        logger.info("cannot fetch from worker=%s: %s", connection.source, reason)
        self._failed_sources.add_sources([connection.source])
        self.shorten_timeouts([connection.source])
        connection.close(Outcome.MISSING)
