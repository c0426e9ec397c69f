"""One file per large blob in a replica's directory. Every call blocks and is thread-safe."""

import contextlib
import ctypes
import errno
import os
import shutil
import threading
import time
from collections.abc import Iterable
from pathlib import Path

from caravel.configuration.private_files import write_private_file
from caravel.protocol.blob_messages import Chunk, DiskSpace
from caravel.protocol.errors import ConfigurationError, IncompatibleVersionError
from caravel.protocol.identifiers import BlobId, get_blob_namespace
from caravel.protocol.limits import BLOB_CHUNK_SIZE, MIB, MIN_FREE_BLOB_DISK_SIZE
from caravel.store.blobs.storage import (
    FORMAT_VERSION,
    PARTITION_COUNT,
    get_partition_name,
    parse_blob_names,
)
from caravel.store.blobs.watcher import ChangeWatcher
from caravel.store_client.blobs.verification import BlobVerifier
from caravel.system.file_system import sync_path, write_fully
from caravel.system.inotify import IN_DELETE, IN_MOVED_TO

# A WAL sync queues behind the device's writes, so at most this much of a blob is among them.
_MAX_WRITEBACK_SIZE = 4 * MIB
# For this long, a repeated upload of an unchanged file gets a receipt without a read of it.
VERIFICATION_LIFETIME_NS = 600 * 10**9
CHANGE_TIME_RESOLUTION_NS = 20 * 10**6
_MAX_CACHED_VERIFICATION_COUNT = 4096
_STORAGE_KINDS = {"disk", "object_storage"}
_SYNC_FILE_RANGE_WAIT_BEFORE, _SYNC_FILE_RANGE_WRITE = 1, 2
_REFUSAL_LIFETIME_S = 5.0  # A refused upload is repeated at least every 1.5 s.

_sync_file_range = ctypes.CDLL(None, use_errno=True).sync_file_range
_sync_file_range.argtypes = ctypes.c_int, ctypes.c_int64, ctypes.c_int64, ctypes.c_uint


def get_min_free_size(total_size: int) -> int:
    """Return the space that uploads leave on a disk of `total_size`."""
    return min(MIN_FREE_BLOB_DISK_SIZE, total_size // 20)


class BlobFiles:
    """A blob gets its final name only after its content is verified and synced."""

    def __init__(self, directory: Path, storage_kind: str = "disk") -> None:
        self._root = directory / FORMAT_VERSION
        for path in directory.glob("v[0-9]*"):
            if path != self._root:
                raise IncompatibleVersionError(
                    f"directory={directory} has blob format {path.name}, but this release reads "
                    f"{FORMAT_VERSION}; run the release that wrote it"
                )
        self.partial_directory = self._root / "partial"
        self.swept_epoch_path = self._root / "swept-epoch"
        self.table_path = self._root / "small.sqlite"
        self.intact_time_path = self._root / "intact-time"
        self._storage_kind = storage_kind
        self._refusal_expiry_times: dict[bytes, float] = {}  # By blob namespace.
        self._verification_times_ns: dict[BlobId, int] = {}
        self._partitions = [self._root / f"{index:02x}" for index in range(PARTITION_COUNT)]
        table_name = self.table_path.name
        root_names = [table_name, f"{table_name}-wal", self.partial_directory.name]
        self.watcher = ChangeWatcher(self._root, root_names, self._partitions)
        shutil.rmtree(self.partial_directory, ignore_errors=True)
        directory.parent.mkdir(parents=True, exist_ok=True)
        self.create_directories()

    def create_directories(self) -> None:
        directory = self._root.parent
        for path in (directory, self._root, self.partial_directory, *self._partitions):
            path.mkdir(exist_ok=True)
        for path in (self._root, directory, directory.parent):
            sync_path(path)
        self._record_storage_kind(self._storage_kind)

    def _record_storage_kind(self, storage_kind: str) -> None:
        """Refuse a change of storage, which would hide the blobs that are already saved."""
        path = self._root / "storage-kind"
        if not path.exists():
            write_private_file(path, storage_kind.encode())
        elif (saved_kind := path.read_text(errors="replace")) in _STORAGE_KINDS - {storage_kind}:
            raise ConfigurationError(
                f"the cluster file selects {storage_kind=}, but this replica has {saved_kind=}; "
                f"restore its [object_storage] section, or delete {path} to give up saved blobs"
            )

    def get_path(self, blob_id: BlobId) -> Path:
        return self._root.joinpath(get_partition_name(blob_id), blob_id.hex())

    def measure_disk(self) -> DiskSpace:
        usage = shutil.disk_usage(self._root)
        for namespace, expiry_time in self._refusal_expiry_times.copy().items():
            if expiry_time < time.monotonic():
                self._refusal_expiry_times.pop(namespace, None)
        return DiskSpace(usage.free, usage.total, list(self._refusal_expiry_times))

    def check_free_space(self, write_size: int, blob_ids: Iterable[BlobId]) -> None:
        usage = shutil.disk_usage(self._root)
        min_free_size = get_min_free_size(usage.total)
        if usage.free - write_size < min_free_size:
            for namespace in map(get_blob_namespace, blob_ids):
                self._refusal_expiry_times[namespace] = time.monotonic() + _REFUSAL_LIFETIME_S
            raise OSError(
                errno.ENOSPC,
                f"the disk is full: free_size={usage.free} minus {write_size=} is below "
                f"{min_free_size=}; free space with `caravel delete`",
            )

    def find_missing_blobs(self, blob_ids: Iterable[BlobId]) -> list[BlobId]:
        return [blob_id for blob_id in blob_ids if not os.path.exists(self.get_path(blob_id))]

    def find_durable_blobs(self, blob_ids: Iterable[BlobId]) -> list[BlobId]:
        now_ns, cached_ids, intact_ids = time.time_ns(), [], []
        for blob_id in blob_ids:
            verified_at_ns = self._verification_times_ns.get(blob_id, 0)
            is_recent = 0 <= now_ns - verified_at_ns < VERIFICATION_LIFETIME_NS
            if is_recent and not self.has_changed(blob_id, verified_at_ns):
                cached_ids.append(blob_id)
            elif self.verify_blob(blob_id) is not None:
                intact_ids.append(blob_id)
        # The writer of a visible file may not have synced its directory yet.
        for partition in {self.get_path(blob_id).parent for blob_id in intact_ids}:
            sync_path(partition)
        if len(self._verification_times_ns) > _MAX_CACHED_VERIFICATION_COUNT:
            self._verification_times_ns.clear()
        self._verification_times_ns |= dict.fromkeys(intact_ids, now_ns - CHANGE_TIME_RESOLUTION_NS)
        return cached_ids + intact_ids

    def verify_blob(self, blob_id: BlobId) -> int | None:
        """Return the size of the blob, or None if it is missing, unreadable or corrupt."""
        self._verification_times_ns.pop(blob_id, None)
        verifier = BlobVerifier(blob_id)
        try:
            with open(self.get_path(blob_id), "rb", buffering=0) as file:
                while data := file.read(BLOB_CHUNK_SIZE):
                    verifier.add_chunk(data)
                return file.tell() if verifier.is_intact() else None
        except OSError:
            return None

    def read_chunk(self, blob_id: BlobId, offset: int, size: int) -> Chunk | None:
        try:
            descriptor = os.open(self.get_path(blob_id), os.O_RDONLY)
        except FileNotFoundError:
            return None
        try:
            blob_size = os.fstat(descriptor).st_size
            data = os.pread(descriptor, min(blob_size, size), offset)
            return Chunk(blob_size, memoryview(data))
        finally:
            os.close(descriptor)

    def write_blob(self, blob_id: BlobId, data: memoryview) -> None:
        with contextlib.closing(PartialFile(self, blob_id, len(data))) as file:
            file.write_chunks([data])
            file.commit_blob()

    def delete_blobs(self, blob_ids: Iterable[BlobId]) -> dict[BlobId, str]:
        """Return the error of each blob that remains."""
        errors = {}
        for blob_id in blob_ids:
            path = self.get_path(blob_id)
            try:
                with self.watcher.expect_event(IN_DELETE, path):
                    path.unlink()
            except FileNotFoundError:
                pass
            except OSError as error:
                errors[blob_id] = str(error)
        return errors

    def has_changed(self, blob_id: BlobId, time_ns: int) -> bool:
        """Return whether the file changed after `time_ns`. No program can set a change time."""
        try:
            return self.get_path(blob_id).stat().st_ctime_ns >= time_ns
        except OSError:
            return True

    def list_partition(self, partition_index: int) -> list[BlobId]:
        return parse_blob_names(partition_index, os.listdir(self._partitions[partition_index]))


class PartialFile:
    """A blob that is being written under a temporary name."""

    def __init__(self, files: BlobFiles, blob_id: BlobId, blob_size: int) -> None:
        self._files = files
        self._blob_id = blob_id
        self._blob_size = blob_size
        self._written_size = 0
        self._verifier = BlobVerifier(blob_id)
        self._path = files.partial_directory / os.urandom(12).hex()
        self._descriptor: int | None = None
        self._is_closed = False
        # A cancelled caller closes the file while its last call may still run on another thread.
        self._lock = threading.Lock()

    def write_chunks(self, chunks: list[memoryview]) -> None:
        with self._lock:
            self._files.check_free_space(self._blob_size - self._written_size, [self._blob_id])
            descriptor = self._open_file()
            for data in chunks:
                write_fully(descriptor, data, self._written_size)
                self._verifier.add_chunk(data)
                previous_size, self._written_size = (
                    self._written_size,
                    self._written_size + len(data),
                )
                if (end := self._written_size // MIB * MIB) > previous_size:
                    _start_writeback(descriptor, end, _MAX_WRITEBACK_SIZE)

    def read_range(self, offset: int, size: int) -> bytes:
        """Takes no lock, so it does not wait for a sync."""
        try:
            descriptor = os.open(self._path, os.O_RDONLY)
        except FileNotFoundError:
            descriptor = os.open(self._files.get_path(self._blob_id), os.O_RDONLY)
        try:
            return os.pread(descriptor, size, offset)
        finally:
            os.close(descriptor)

    def commit_blob(self) -> None:
        with self._lock:
            self._verifier.check_digest()
            os.fsync(self._open_file())
            self._close_descriptor()  # After the rename, the watcher would report it as a change.
            final_path = self._files.get_path(self._blob_id)
            with self._files.watcher.expect_event(IN_MOVED_TO, final_path):
                os.replace(self._path, final_path)
            sync_path(final_path.parent)

    def close(self) -> None:
        """Delete the file unless it is committed."""
        with self._lock, contextlib.suppress(OSError):
            self._close_descriptor()
            self._path.unlink()

    def _open_file(self) -> int:
        if self._is_closed:
            raise OSError(errno.ECANCELED, "the upload was aborted")
        if self._descriptor is None:
            self._descriptor = os.open(self._path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o666)
        return self._descriptor

    def _close_descriptor(self) -> None:
        descriptor, self._descriptor, self._is_closed = self._descriptor, None, True
        if descriptor is not None:
            os.close(descriptor)


def _start_writeback(descriptor: int, end: int, max_pending_size: int) -> None:
    """Send the first `end` bytes to the device. Unlike a sync, this commits no journal entry."""
    ranges = [(end - max_pending_size, _SYNC_FILE_RANGE_WAIT_BEFORE), (end, _SYNC_FILE_RANGE_WRITE)]
    for size, flags in ranges:
        # An error is reported once, so the final sync would not repeat it.
        if size > 0 and _sync_file_range(descriptor, 0, size, flags) != 0:
            raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
