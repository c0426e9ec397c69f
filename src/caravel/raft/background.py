"""Background work of a replica. Any unexpected failure in it ends the process."""

import asyncio
import logging
import os
import threading
from collections.abc import Callable, Coroutine
from queue import SimpleQueue
from typing import Any, Literal, NoReturn

from caravel.protocol.errors import CorruptStateError, IncompatibleVersionError
from caravel.raft.messages import WriteBatch
from caravel.raft.storage import RaftStorage

logger = logging.getLogger(__name__)


def abort_process(error: BaseException) -> NoReturn:
    """Exit at once: after a failed sync or a partly applied entry, only recovery is safe."""
    if isinstance(error, IncompatibleVersionError):
        logger.critical("%s", error)
        os._exit(os.EX_CONFIG)  # A restart would fail at the same entry.
    if isinstance(error, OSError | CorruptStateError):
        logger.critical("exiting after a disk error: %s; check the disk, then restart", error)
        os._exit(os.EX_IOERR)
    logger.critical("the replica cannot continue and exits: %r", error, exc_info=error)
    os._exit(os.EX_SOFTWARE)


class BackgroundTasks:
    """Owns asyncio tasks until they finish or are cancelled."""

    def __init__(self) -> None:
        self._tasks: set[asyncio.Task[None]] = set()

    def start(self, coroutine: Coroutine[Any, Any, None]) -> asyncio.Task[None]:
        task = asyncio.create_task(coroutine)
        self._tasks.add(task)
        task.add_done_callback(self._handle_done)
        return task

    def _handle_done(self, task: asyncio.Task[None]) -> None:
        self._tasks.discard(task)
        if not task.cancelled() and (error := task.exception()) is not None:
            abort_process(error)

    async def cancel_all(self) -> None:
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)


class WalWriter:
    """Syncs batches on its own thread, so a slow disk delays commits but no heartbeat."""

    def __init__(self, storage: RaftStorage, on_complete: Callable[[WriteBatch], None]) -> None:
        self._storage = storage
        self._on_complete = on_complete
        self._loop = asyncio.get_running_loop()
        # The core submits one batch at a time.
        self._batches: SimpleQueue[WriteBatch | Literal["erase"] | None] = SimpleQueue()
        self._thread = threading.Thread(target=self._write_batches, name="raft-wal", daemon=True)
        self._thread.start()

    def submit(self, batch: WriteBatch) -> None:
        self._batches.put(batch)

    def start_erasure(self) -> None:
        """Overwrite the superseded records in steps, between which batches are written."""
        self._batches.put("erase")

    async def stop(self) -> None:
        self._batches.put(None)
        await asyncio.to_thread(self._thread.join)

    def _write_batches(self) -> None:
        while (batch := self._batches.get()) is not None:
            try:
                if isinstance(batch, WriteBatch):
                    self._storage.write(batch)
                    self._loop.call_soon_threadsafe(self._on_complete, batch)
                elif self._storage.erase_superseded_range():
                    self.start_erasure()
            except Exception as error:
                abort_process(error)
