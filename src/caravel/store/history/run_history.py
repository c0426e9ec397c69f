"""The history as the event loop sees it: the file, plus the changes not yet written to it."""

import asyncio
import contextlib
import errno
import functools
import itertools
import logging
import os
import sqlite3
import time
from collections import deque
from collections.abc import AsyncIterator, Callable, Collection, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, Literal, TypeVar

import msgspec

from caravel.protocol.blob_pins import PinId, resolve_blob_id
from caravel.protocol.client_messages import ListRuns, RunInfo, RunResult
from caravel.protocol.errors import CaravelError, ClusterUnavailableError, CorruptStateError
from caravel.protocol.identifiers import BlobId, RunId
from caravel.protocol.key_buckets import KeyRow
from caravel.protocol.usage_messages import CountHeldSlots, ListUsage, UserUsage
from caravel.raft.background import abort_process
from caravel.raft.state_machine import ExportedFile
from caravel.store.history import database, pin_table, scrub, usage_tables
from caravel.store.history.database import ChangeSet, DetailColumn, RunRow
from caravel.store.history.export import HistoryExport
from caravel.store.history.schema import NEVER_INDEX
from caravel.store.history.search import matches_search
from caravel.store.history.timed_thread import TimedThread
from caravel.store.sqlite_checks import SQLITE_ERRORS, is_corruption_error, is_io_error
from caravel.store.sqlite_space import has_room, is_full_disk_error, shrink_file
from caravel.system.file_system import sync_path

logger = logging.getLogger(__name__)

WRITE_INTERVAL_S = 0.5
COUNTING_TIMEOUT_S = 2.0
INDEX_CHECK_TIMEOUT_S = 10.0
SCRUB_INTERVAL_S = 60.0
SCRUB_STEP_INTERVAL_S = 0.1

T = TypeVar("T")

HistoryState = Literal["absent", "finished", "deleted"]

_info_decoder = msgspec.msgpack.Decoder(RunInfo)


def matches_query(info: RunInfo, query: ListRuns) -> bool:
    return (
        query.user in (None, info.user)
        and query.status in (None, info.status)
        and query.retry_of in (None, info.retry_of)
        and (info.name or "").startswith(query.name_prefix or "")
        and (not query.search or matches_search(info, query.search))
        and (
            query.submitted_before is None
            or (info.submitted_at, info.id) < (query.submitted_before, query.before_run_id)
        )
    )


class RunHistory:
    """Finished runs, tombstones, idempotency keys and pins, each stamped with a change index.

    The change index counts the changes that the log has made to the history. A log index would be
    too coarse, since one entry can both finish and delete a run.

    After a restart the file is ahead of the entries being replayed. Lookups that decide the
    outcome of an entry therefore take the current `change_index`, and changes that the file
    already holds are skipped. Where the log may have lost those entries, `roll_back` ends that.
    """

    def __init__(self, path: Path) -> None:
        self.open_files: dict[Path, os.stat_result] = {}
        self.write_problem: str | None = None  # Set from a failed write until the next one.
        self.index_problem: str | None = None  # While set, a list could omit runs.
        self._path = path
        self._corrupt_path = path.with_suffix(".corrupt")
        # It exists once the replica has given up `_corrupt_path`, and started empty.
        self._corrupt_wal_path = path.with_suffix(".corrupt-wal")
        self._changes: deque[ChangeSet] = deque([ChangeSet()])  # Only the last one is mutable.
        self._written_index = 0
        self._has_changes = asyncio.Event()
        self._write_lock = asyncio.Lock()
        self._export_lock = asyncio.Lock()
        self._needs_shrinking = False
        # The first check of the indices, in a file that was too large to check in `open`.
        self._index_check: asyncio.Task[None] | None = None
        self._needs_index_check = False
        self._is_counted = asyncio.Event()  # Whether the usage includes every run of the file.
        self._resources = contextlib.ExitStack()

    def open(self, min_index: int) -> None:
        """Raise CorruptStateError unless the file is intact and fits a snapshot at `min_index`."""
        self.close()
        with self._translate_corruption():
            self._written_index = database.prepare_database(self._path)
            with contextlib.closing(database.connect_database(self._path)) as connection:
                database.check_change_index(connection, min_index)
                has_uncounted_runs = database.has_uncounted_runs(connection)
        sync_path(self._path.parent)
        self._changes = deque([ChangeSet()])
        self._needs_index_check = self._path.stat().st_size > database.MAX_FULLY_CHECKED_SIZE
        self.index_problem = None
        self._needs_shrinking = True  # A crash may have followed a deletion.
        self._has_changes.set()
        if has_uncounted_runs:
            self._is_counted.clear()
        else:
            self._is_counted.set()
        # Everything is opened now, and so refers to this file even after its path is removed.
        descriptor = os.open(self._path, os.O_RDONLY)
        self._resources.callback(os.close, descriptor)
        self._export = HistoryExport(self._path, descriptor, self._open_connection())
        self._check_connection = self._open_connection()
        self._loop_connection = self._open_connection()
        self._read_connection = self._open_connection()
        self._search_connection = self._open_connection()
        self._usage_connection = self._open_connection()
        self._write_connection = self._open_connection()
        self.open_files = {path: path.stat() for path in (self._path, Path(f"{self._path}-wal"))}
        # A search can scan a whole index, and must not delay the reads of results.
        self._searcher = self._resources.enter_context(TimedThread("history-search"))
        self._reader = self._resources.enter_context(TimedThread("history-reader"))
        self._usage_reader = self._resources.enter_context(TimedThread("history-usage"))
        self._writer = self._resources.enter_context(TimedThread("history-writer"))
        self._checker = self._resources.enter_context(ThreadPoolExecutor(1, "history-check"))
        self._resources.callback(self._check_connection.interrupt)

    def open_or_repair(self, min_index: int, is_only_copy: bool) -> None:
        """Like `open`. With `is_only_copy`, a corrupt row costs only the details of its run."""
        if self._path.exists() or not min_index:
            try:
                return self.open(min_index)
            except CorruptStateError as error:
                logger.error("trying a repair: %s", error)
        elif is_only_copy and self._corrupt_path.exists() and not self._corrupt_wal_path.exists():
            self._corrupt_path.rename(self._path)
        else:
            raise CorruptStateError(f"{self._path} is missing")
        with self._translate_corruption():
            scrub.repair_own_file(self._path, min_index, accepts_loss=is_only_copy)
        self.open(min_index)

    def keep_unusable_file(self) -> None:
        """Rename the file, since it may have the last copy of a run."""
        self.close()
        if self._path.exists():
            # After a crash, this can be the empty file of an earlier start.
            if self._corrupt_wal_path.exists() and not database.may_have_runs(self._path):
                return
            self._path.replace(self._corrupt_path)
        elif self._corrupt_wal_path.exists() or not self._corrupt_path.exists():
            return
        (wal_path := Path(f"{self._path}-wal")).touch()
        wal_path.replace(self._corrupt_wal_path)

    def remove_unusable_file(self) -> None:
        database.remove_database(self._corrupt_path)

    @contextlib.contextmanager
    def _translate_corruption(self) -> Iterator[None]:
        try:
            yield
        except SQLITE_ERRORS as error:
            if is_corruption_error(error):
                raise CorruptStateError(f"{self._path} is corrupt: {error}") from error
            raise

    def _open_connection(self) -> sqlite3.Connection:
        connection = database.connect_database(self._path)
        return self._resources.enter_context(contextlib.closing(connection))

    def close(self) -> None:
        self._resources.close()

    def replace_file(self, source_path: Path | None) -> None:
        """Close and remove the file, then move `source_path` to its path, if given."""
        self.close()
        database.remove_database(self._path)
        # A write-ahead log that survived a power loss would be applied to the new file.
        sync_path(self._path.parent)
        if source_path is not None:
            source_path.rename(self._path)

    @contextlib.asynccontextmanager
    async def export_file(self) -> AsyncIterator[ExportedFile]:
        """Yield the file with all changes that are written. One export runs at a time."""
        async with self._export_lock:
            export, queue = self._export, self._changes

            async def call_method(method: Callable[..., T], *arguments: Any) -> T:
                # The writer's thread runs it, so no commit comes between a checkpoint and a read.
                if queue is not self._changes:
                    raise OSError(errno.ESTALE, f"{self._path} was replaced during its export")
                try:
                    with self._abort_on_corruption():
                        return await asyncio.wrap_future(self._writer.submit(method, *arguments))
                except sqlite3.OperationalError as error:
                    raise OSError(errno.EIO, f"cannot export {self._path}: {error}") from error

            try:
                size = await call_method(export.start_export)
                yield ExportedFile(
                    self._path.name, size, functools.partial(call_method, export.read_range)
                )
            finally:
                await call_method(export.finish_export)

    async def verify_file(self) -> None:
        """Check every page, index and row, and raise CorruptStateError if one is corrupt."""
        try:
            await asyncio.get_running_loop().run_in_executor(
                self._checker, database.check_integrity, self._check_connection
            )
        except SQLITE_ERRORS as error:
            if is_corruption_error(error):
                raise CorruptStateError(f"{self._path} is corrupt: {error}") from error
            raise OSError(errno.EIO, f"cannot verify {self._path}: {error}") from error

    async def verify_replacement(self, path: Path, change_index: int, accepts_loss: bool) -> None:
        """See `scrub.verify_received_file`."""
        arguments = path, change_index, self._check_connection, accepts_loss
        await asyncio.wrap_future(self._checker.submit(scrub.verify_received_file, *arguments))

    def check_readable(self) -> None:
        """End the process if the file was truncated or overwritten as a whole."""
        with self._abort_on_corruption():
            database.check_readable(self._loop_connection)

    async def scrub_continuously(self) -> None:
        """A damaged index omits its runs from a list without an error."""
        while True:
            if self._needs_index_check:
                await self._start_index_check()
            await asyncio.sleep(SCRUB_INTERVAL_S)
            await self._scrub_indices(SCRUB_STEP_INTERVAL_S)

    def _start_index_check(self) -> asyncio.Task[None]:
        async def check_indices() -> None:
            while self._needs_index_check:
                if await self._scrub_indices(0.0):
                    self._needs_index_check = False
                else:
                    await asyncio.sleep(SCRUB_STEP_INTERVAL_S)

        if self._index_check is None or self._index_check.done():
            self._index_check = asyncio.create_task(check_indices())
        return self._index_check

    async def _scrub_indices(self, interval_s: float) -> bool:
        """Return False if the pass was interrupted, or if the file was replaced.

        This never ends the process: every replica may find damage at the same time.
        """
        queue, loop = self._changes, asyncio.get_running_loop()
        row_id: int | None = 0
        try:
            while row_id is not None and queue is self._changes:
                row_id = await loop.run_in_executor(
                    self._checker, scrub.verify_list_indices, self._check_connection, row_id
                )
                await asyncio.sleep(interval_s)
        except SQLITE_ERRORS as error:
            if not is_corruption_error(error) or queue is not self._changes:
                return False
            logger.error("rebuilding the indices of %s: %s", self._path, error)
            await self._repair_indices()
        else:
            self.index_problem = None
        return queue is self._changes

    async def _repair_indices(self) -> None:
        self.index_problem = f"the indices of {self._path} are being rebuilt"
        try:
            await asyncio.get_running_loop().run_in_executor(
                self._writer, scrub.repair_list_indices, self._write_connection
            )
            self.index_problem = None
        except SQLITE_ERRORS as error:
            self.index_problem = (
                f"cannot rebuild the indices of {self._path}: {error}; once the other replicas "
                "are healthy, start this one on an empty directory"
            )

    def measure_call_durations_s(self) -> tuple[float, float]:
        """Return the age of the running read of runs, and of the oldest scan or write."""
        other_threads = self._searcher, self._usage_reader, self._writer
        durations_s = map(TimedThread.measure_call_duration_s, other_threads)
        return self._reader.measure_call_duration_s(), max(durations_s)

    @property
    def unwritten_size(self) -> int:
        return sum(changes.size for changes in self._changes)

    def add_run(
        self, change_index: int, result: RunResult, archive: bytes, blob_ids: set[BlobId]
    ) -> None:
        info, encode = result.info, msgspec.msgpack.encode
        row = RunRow(
            change_index, info, blob_ids, encode(info), encode(result), archive, result.usage
        )
        self.add_row(row)

    def add_row(self, row: RunRow) -> None:
        """Its change set, and a read of one of its columns, wait for `row.calls`."""
        changes = self._get_change_set(row.finished_index)
        changes.runs[row.info.id] = row

        def add_size() -> None:
            changes.size += len(row.archive) + len(row.result)

        if (call := row.calls.get("archive")) and not call.is_done:
            call.add_done_callback(add_size)
        else:
            add_size()

    def add_key(
        self, change_index: int, user: str, key: str, run_id: RunId, fingerprint: bytes
    ) -> None:
        self._get_change_set(change_index).keys[user, key] = (run_id, change_index, fingerprint)

    def delete_run(self, change_index: int, run_id: RunId) -> None:
        """Replace a finished run by a tombstone."""
        indices = self._get_run_indices(run_id)
        if indices is not None and indices[1] in (None, NEVER_INDEX):
            self._get_change_set(change_index).tombstones[run_id] = (indices[0], change_index)

    def add_pin(self, change_index: int, pin_id: PinId) -> None:
        key = resolve_blob_id(pin_id), pin_id, change_index
        self._get_change_set(change_index).pins[key] = NEVER_INDEX

    def remove_pins(self, change_index: int, pins: dict[PinId, int]) -> None:
        """`pins` has items from `find_pins`."""
        rows = self._get_change_set(change_index).pins
        for pin_id, added_index in pins.items():
            rows[resolve_blob_id(pin_id), pin_id, added_index] = change_index

    def roll_back(self, change_index: int) -> None:
        """Undo the file's changes after `change_index`. The log repeats those that it still has."""
        if change_index >= self._written_index:
            return
        logger.info("rolling %s back from %d to %d", self._path, self._written_index, change_index)
        try:
            with self._abort_on_corruption():
                self._writer.submit(
                    database.roll_back_changes, self._write_connection, change_index
                ).result()
        except sqlite3.OperationalError as error:
            abort_process(OSError(errno.EIO, f"cannot write {self._path}: {error}"))
        self._written_index, self._needs_shrinking = change_index, True
        self._has_changes.set()

    def prune_references(self, min_replay_index: int) -> None:
        """With the next write, delete what only a replay from before `min_replay_index` reads."""
        self._changes[-1].min_replay_index = min_replay_index

    def _get_change_set(self, change_index: int) -> ChangeSet:
        if change_index <= self._written_index:
            return ChangeSet()  # Discarded: the file has this entry's changes.
        self._has_changes.set()
        if self._changes[-1].is_full:
            self._changes.append(ChangeSet())
        self._changes[-1].last_index = change_index
        return self._changes[-1]

    def get_run_state(self, change_index: int, run_id: RunId) -> HistoryState:
        indices = self._get_run_indices(run_id)
        if indices is None or indices[0] > change_index:
            return "absent"
        return "finished" if indices[1] is None or indices[1] > change_index else "deleted"

    def _get_run_indices(self, run_id: RunId) -> tuple[int, int | None] | None:
        for changes in reversed(self._changes):
            if run_id in changes.tombstones:
                return changes.tombstones[run_id]
            if run_id in changes.runs:
                return changes.runs[run_id].finished_index, None
        with self._abort_on_corruption():
            return database.read_run_indices(self._loop_connection, run_id)

    def get_keyed_run(self, change_index: int, user: str, key: str) -> tuple[RunId, bytes] | None:
        """Return the run ID and the graph fingerprint of an idempotency key."""
        for changes in self._changes:
            if (user, key) in changes.keys:
                return changes.keys[user, key][::2]
        with self._abort_on_corruption():
            return database.read_keyed_run(self._loop_connection, user, key, change_index)

    async def list_keys(self, after: tuple[str, str], after_index: int, limit: int) -> list[KeyRow]:
        """Return the keys of changes after `after_index`, sorted, from the row after `after`."""
        await self.sync_before_read()
        with self._abort_on_corruption():
            return await asyncio.get_running_loop().run_in_executor(
                self._reader, database.read_keys, self._read_connection, after, after_index, limit
            )

    async def read_detail(self, run_id: RunId, column: DetailColumn) -> bytes | None:
        """Return the encoded result or the archive of a finished run."""
        for changes in reversed(self._changes):
            if run_id in changes.tombstones:
                return None
            if row := changes.runs.get(run_id):
                if call := row.calls.get(column):
                    await call.wait()
                return row.result if column == "result" else row.archive
        with self._abort_on_corruption():
            data = await asyncio.get_running_loop().run_in_executor(
                self._reader, database.read_detail, self._read_connection, run_id, column
            )
        if data == b"":
            raise CaravelError(
                f"the {column} of {run_id=} was lost to disk corruption; another replica may have "
                "it once it leads"
            )
        return data

    async def list_runs(self, query: ListRuns) -> list[RunInfo]:
        """Return, in any order, matching runs that include the newest `query.limit`."""
        if self._needs_index_check:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(INDEX_CHECK_TIMEOUT_S):
                    await asyncio.shield(self._start_index_check())
        if self._needs_index_check:
            raise ClusterUnavailableError(
                "the store is still checking the indices of its history; try again later"
            )
        if self.index_problem is not None:
            raise ClusterUnavailableError(self.index_problem)
        rows, deleted_ids = self._get_unwritten_runs()
        limit = query.limit + len(deleted_ids)
        thread_pool = self._searcher if query.search else self._reader
        connection = self._search_connection if query.search else self._read_connection
        with self._abort_on_corruption():
            encoded_infos = await asyncio.get_running_loop().run_in_executor(
                thread_pool, database.read_run_infos, connection, query, limit
            )
        infos = itertools.chain(
            map(_info_decoder.decode, encoded_infos),
            (row.info for row in rows if matches_query(row.info, query)),
        )
        return list({info.id: info for info in infos if info.id not in deleted_ids}.values())

    @property
    def has_complete_usage(self) -> bool:
        return self._is_counted.is_set()

    async def read_usage(
        self, query: ListUsage, user: str | None = None, run_ids: Collection[RunId] = ()
    ) -> tuple[list[UserUsage], set[RunId]]:
        """Return the usage of the written runs, and those of `run_ids` that are among them."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(COUNTING_TIMEOUT_S):
                await self._is_counted.wait()
        if not self.has_complete_usage:
            run_count = await self._query_usage(database.count_uncounted_runs)
            raise ClusterUnavailableError(
                f"the store has yet to count the usage of {run_count=} from an earlier release; "
                "try again later"
            )
        return await self._query_usage(database.read_usage, query, user, run_ids)

    async def list_held_slots(
        self, query: CountHeldSlots, excluded_ids: list[RunId]
    ) -> list[tuple[RunId, str, float]]:
        with contextlib.suppress(ClusterUnavailableError):  # It is an estimate.
            await self.sync_before_read()
        return await self._query_usage(usage_tables.list_held_slots, query, excluded_ids)

    async def _query_usage(self, read: Callable[..., T], *arguments: Any) -> T:
        with self._abort_on_corruption():
            return await asyncio.get_running_loop().run_in_executor(
                self._usage_reader, read, self._usage_connection, *arguments
            )

    def get_run_blob_ids(self, run_id: RunId) -> set[BlobId]:
        for changes in self._changes:
            if row := changes.runs.get(run_id):
                return row.blob_ids
        with self._abort_on_corruption():
            return database.read_run_blob_ids(self._loop_connection, run_id)

    def find_referenced_blobs(self, change_index: int, blob_ids: Sequence[BlobId]) -> set[BlobId]:
        rows, deleted_ids = self._get_unwritten_runs()
        with self._abort_on_corruption():
            written_ids = database.find_referenced_blobs(
                self._loop_connection, blob_ids, change_index, deleted_ids
            )
        written_ids.update(map(resolve_blob_id, self.find_pins(change_index, blob_ids)))
        return written_ids.union(*(row.blob_ids for row in rows)).intersection(blob_ids)

    def list_referenced_blobs(self, after_id: BlobId, limit: int) -> set[BlobId]:
        """Return referenced blob IDs that include the `limit` lowest above `after_id`."""
        rows, deleted_ids = self._get_unwritten_runs()
        with self._abort_on_corruption():
            blob_ids = database.read_blob_ids(self._loop_connection, after_id, limit, deleted_ids)
            blob_ids += pin_table.read_blob_ids(self._loop_connection, after_id, limit)
        blob_ids += (blob_id for changes in self._changes for blob_id, _, _ in changes.pins)
        return set(blob_ids).union(*(row.blob_ids for row in rows))

    def find_pins(self, change_index: int, blob_ids: Sequence[BlobId]) -> dict[PinId, int]:
        """Return the pins of `blob_ids` at `change_index`, each with the index that added it."""
        with self._abort_on_corruption():
            rows = pin_table.read_rows(self._loop_connection, blob_ids)
        requested_ids = set(blob_ids)
        for changes in self._changes:
            rows |= {key: index for key, index in changes.pins.items() if key[0] in requested_ids}
        return {
            pin_id: added_index
            for (_, pin_id, added_index), removed_index in rows.items()
            if added_index <= change_index < removed_index
        }

    def list_pins(self, after: tuple[BlobId, PinId], limit: int) -> list[PinId]:
        """Return the next pins of the file, in the order of their blob IDs and their own."""
        with self._abort_on_corruption():
            return [item for _, item in pin_table.read_page(self._loop_connection, after, limit)]

    def _get_unwritten_runs(self) -> tuple[list[RunRow], set[RunId]]:
        """Return the added rows and the deleted run IDs that the file may lack."""
        deleted_ids = {run_id for changes in self._changes for run_id in changes.tombstones}
        rows = (row for changes in self._changes for row in changes.runs.values())
        return [row for row in rows if row.info.id not in deleted_ids], deleted_ids

    async def write_periodically(self) -> None:
        while True:
            if self.has_complete_usage:
                await self._has_changes.wait()
            write_time = time.monotonic() + WRITE_INTERVAL_S
            while not self.has_complete_usage and time.monotonic() < write_time:
                await self._count_earlier_runs()
            await asyncio.sleep(write_time - time.monotonic())
            await self.sync()
            if self._needs_shrinking:
                await self._shrink_file()

    async def _shrink_file(self) -> None:
        self._needs_shrinking = False
        # An export blocks every checkpoint, and each attempt would delay the writes.
        if self._export_lock.locked() or not await self._try_write(shrink_file, self._path):
            self._needs_shrinking = True
            self._has_changes.set()

    async def _count_earlier_runs(self) -> None:
        """Decoding a large history at startup would keep the shard down for many minutes."""
        start_time = time.monotonic()
        if not await self._try_write(database.count_earlier_runs):
            await asyncio.sleep(WRITE_INTERVAL_S)
        with self._abort_on_corruption():
            if not database.has_uncounted_runs(self._loop_connection):
                self._is_counted.set()
        await asyncio.sleep(time.monotonic() - start_time)  # Leaves the GIL to the event loop.

    async def sync(self) -> None:
        """Return once every earlier change is durable."""
        # A cancelled caller must not leave a written change set in the queue.
        await asyncio.shield(self._write_changes())

    async def sync_before_read(self) -> None:
        """Like `sync`, but raise ClusterUnavailableError instead of waiting for disk space."""
        task = None
        while self.write_problem is None:
            task = task or asyncio.create_task(self.sync())
            if (await asyncio.wait([task], timeout=WRITE_INTERVAL_S))[0]:
                return task.result()
        raise ClusterUnavailableError(self.write_problem)

    async def _write_changes(self) -> None:
        async with self._write_lock:
            queue = self._changes  # `open` may replace it meanwhile.
            self._has_changes.clear()
            if not (last_index := max(changes.last_index for changes in queue)):
                return
            queue.append(ChangeSet())
            while queue is self._changes and self._written_index < last_index:
                for row in queue[0].runs.values():
                    for call in row.calls.values():
                        await call.wait()
                if queue is not self._changes:
                    break
                if not await self._try_write(self._write_change_set, queue[0]):
                    self._record_write_problem()
                    await self._free_deleted_space()
                    await asyncio.sleep(WRITE_INTERVAL_S)
                elif queue is self._changes:
                    if queue[0].tombstones:
                        self._needs_shrinking = True
                        self._has_changes.set()
                    self._written_index, self.write_problem = queue.popleft().last_index, None

    def _write_change_set(self, connection: sqlite3.Connection, changes: ChangeSet) -> bool:
        if is_writable := has_room(self._path, changes.size):
            database.write_changes(connection, changes)
        return is_writable

    def _record_write_problem(self) -> None:
        if self.write_problem is None:
            self.write_problem = (
                f"cannot write {self._path}: its disk is full or refuses writes; free space, "
                "for example with `caravel delete`"
            )
            logger.warning("%s", self.write_problem)

    async def _free_deleted_space(self) -> None:
        """Changes are written in order, but a deletion must not wait for one that does not fit."""
        self._check_connection.interrupt()  # Its read would block the checkpoints.
        await self._shrink_file()
        _, deleted_ids = self._get_unwritten_runs()
        for changes in self._changes:
            for run_id in deleted_ids & changes.runs.keys():
                row = changes.runs[run_id]
                changes.size -= len(row.result) + len(row.archive)
                row.result = row.archive = b""
        queue = self._changes
        for run_id in deleted_ids:
            if queue is not self._changes or not await self._try_write(
                database.erase_details, run_id
            ):
                break
        await self._shrink_file()

    async def _try_write(self, write: Callable[..., bool | None], *arguments: Any) -> bool:
        """Return False if the disk is full, or if `write` returns False."""
        try:
            with self._abort_on_corruption():
                result = await asyncio.get_running_loop().run_in_executor(
                    self._writer, write, self._write_connection, *arguments
                )
        except sqlite3.OperationalError as error:
            if not is_full_disk_error(error):
                abort_process(OSError(errno.EIO, f"cannot write {self._path}: {error}"))
            return False
        return result is not False

    @contextlib.contextmanager
    def _abort_on_corruption(self) -> Iterator[None]:
        try:
            yield
        except SQLITE_ERRORS as error:
            if is_corruption_error(error):
                # Without the file, the next start catches up from the other replicas.
                with contextlib.suppress(OSError):
                    self._corrupt_wal_path.unlink(missing_ok=True)
                    self._path.replace(self._corrupt_path)
                abort_process(CorruptStateError(f"{self._path} is corrupt: {error}"))
            if is_io_error(error) and not is_full_disk_error(error):
                abort_process(OSError(errno.EIO, f"cannot use {self._path}: {error}"))
            raise
