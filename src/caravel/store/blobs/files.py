"""One file per large blob in a replica's directory. Every call blocks and is thread-safe."""

import contextlib
import errno
import os
import shutil
import threading
from collections.abc import Iterable
from io import BufferedWriter
from pathlib import Path

from caravel.configuration.private_files import write_private_file
from caravel.file_system import sync_path
from caravel.protocol.blob_messages import Chunk
from caravel.protocol.errors import ConfigurationError, IncompatibleVersionError
from caravel.protocol.identifiers import BlobId
from caravel.protocol.limits import BLOB_CHUNK_SIZE, MIB, MIN_FREE_BLOB_DISK_SIZE
from caravel.store.blobs.storage import FORMAT_VERSION, PARTITION_COUNT, get_partition_name
from caravel.store.blobs.verification import BlobVerifier
from caravel.store.blobs.watcher import IN_DELETE, IN_MOVED_TO, ChangeWatcher

# A WAL sync waits for the device to flush, so a blob never has more unsynced data than this.
_SYNC_INTERVAL_SIZE = 2 * MIB
_STORAGE_KINDS = {"disk", "object_storage"}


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
        # A WAL sync queues behind the blob syncs in flight, so there is only one at a time.
        self.sync_lock = threading.Lock()
        self.partial_directory = self._root / "partial"
        self.swept_epoch_path = self._root / "swept-epoch"
        self.table_path = self._root / "small.sqlite"
        self.intact_time_path = self._root / "intact-time"
        self._storage_kind = storage_kind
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

    def check_free_space(self, write_size: int) -> None:
        usage = shutil.disk_usage(self._root)
        min_free_size = min(MIN_FREE_BLOB_DISK_SIZE, usage.total // 20)
        if usage.free - write_size < min_free_size:
            raise OSError(
                errno.ENOSPC,
                f"the disk is full: free_size={usage.free} minus {write_size=} is below "
                f"{min_free_size=}; free space with `caravel delete`",
            )

    def find_missing_blobs(self, blob_ids: Iterable[BlobId]) -> list[BlobId]:
        return [blob_id for blob_id in blob_ids if not os.path.exists(self.get_path(blob_id))]

    def find_durable_blobs(self, blob_ids: Iterable[BlobId]) -> list[BlobId]:
        intact_ids = [blob_id for blob_id in blob_ids if self.verify_blob(blob_id) is not None]
        # The writer of a visible file may not have synced its directory yet.
        for partition in {self.get_path(blob_id).parent for blob_id in intact_ids}:
            sync_path(partition)
        return intact_ids

    def verify_blob(self, blob_id: BlobId) -> int | None:
        """Return the size of the blob, or None if it is missing, unreadable or corrupt."""
        verifier = BlobVerifier(blob_id)
        try:
            with open(self.get_path(blob_id), "rb", buffering=0) as file:
                while data := file.read(BLOB_CHUNK_SIZE):
                    verifier.add_chunk(data)
                return file.tell() if verifier.is_intact() else None
        except OSError:
            return None

    def read_chunk(self, blob_id: BlobId, offset: int) -> Chunk | None:
        try:
            descriptor = os.open(self.get_path(blob_id), os.O_RDONLY)
        except FileNotFoundError:
            return None
        try:
            blob_size = os.fstat(descriptor).st_size
            data = os.pread(descriptor, min(blob_size, BLOB_CHUNK_SIZE), offset)
            return Chunk(blob_size, memoryview(data))
        finally:
            os.close(descriptor)

    def write_blob(self, blob_id: BlobId, data: memoryview) -> None:
        with contextlib.closing(PartialFile(self, blob_id, len(data))) as file:
            file.write_chunk(data)
            file.commit_blob()

    def delete_blobs(self, blob_ids: Iterable[BlobId]) -> None:
        for blob_id in blob_ids:
            path = self.get_path(blob_id)
            with contextlib.suppress(FileNotFoundError), self.watcher.expect_event(IN_DELETE, path):
                path.unlink()

    def has_changed(self, blob_id: BlobId, time_ns: int) -> bool:
        """Return whether the file changed after `time_ns`. No program can set a change time."""
        try:
            return self.get_path(blob_id).stat().st_ctime_ns >= time_ns
        except OSError:
            return True

    def list_partition(self, partition_index: int) -> list[BlobId]:
        blob_ids = []
        for name in os.listdir(self._partitions[partition_index]):
            with contextlib.suppress(ValueError):
                blob_ids.append(bytes.fromhex(name))
        return blob_ids


class PartialFile:
    """A blob that is being written under a temporary name."""

    def __init__(self, files: BlobFiles, blob_id: BlobId, blob_size: int) -> None:
        self._files = files
        self._blob_id = blob_id
        self._remaining_size = blob_size
        self._unsynced_size = 0
        self._verifier = BlobVerifier(blob_id)
        self._path = files.partial_directory / os.urandom(12).hex()
        self._file: BufferedWriter | None = None
        self._is_closed = False
        # A cancelled caller closes the file while its last call may still run on another thread.
        self._lock = threading.Lock()

    def write_chunk(self, data: memoryview) -> None:
        with self._lock:
            if self._unsynced_size == 0:
                self._files.check_free_space(self._remaining_size)
            file = self._open_file()
            file.write(data)
            self._verifier.add_chunk(data)
            self._remaining_size -= len(data)
            self._unsynced_size += len(data)
            if self._unsynced_size >= _SYNC_INTERVAL_SIZE:
                with self._files.sync_lock:
                    os.fdatasync(file)
                self._unsynced_size = 0

    def commit_blob(self) -> None:
        with self._lock:
            self._verifier.check_digest()
            with self._open_file() as file, self._files.sync_lock:
                file.flush()
                os.fsync(file)
            final_path = self._files.get_path(self._blob_id)
            with self._files.watcher.expect_event(IN_MOVED_TO, final_path):
                os.replace(self._path, final_path)
            self._is_closed = True
            sync_path(final_path.parent)

    def close(self) -> None:
        """Delete the file unless it is committed."""
        with self._lock, contextlib.suppress(OSError):
            was_closed, self._is_closed = self._is_closed, True
            if self._file is not None and not was_closed:
                with contextlib.closing(self._file):
                    self._path.unlink()

    def _open_file(self) -> BufferedWriter:
        if self._is_closed:
            raise OSError(errno.ECANCELED, "the upload was aborted")
        if self._file is None:
            self._file = self._path.open("xb")
        return self._file
