"""The destination of an arriving object."""

from collections.abc import Callable

import xxhash

from caravel.protocol.errors import StorageFullError
from caravel.store_client.blobs.verification import create_blob_hasher
from caravel.worker.data.buffers import Buffer
from caravel.worker.data.object_store import ObjectStore
from caravel.worker.data.objects import BLOB_TASK_INDEX, ObjectKey


def _ignore_change() -> None:
    pass


class Download:
    """Fills `buffer`, whose reference it takes over. Relays may send the readable prefix.

    `on_change` is called when `writable_size`, `readable_size` or `error` changes other than in a
    call of `record_data`.
    """

    accepts_tail = True  # Whether bytes may be written beyond the readable prefix.

    def __init__(self, key: ObjectKey, buffer: Buffer) -> None:
        self.key = key
        self.buffer = buffer
        self.writable_size = buffer.size
        self.readable_size = 0
        self.error: StorageFullError | None = None
        self.is_stored = self.is_closed = False
        self.on_change: Callable[[], None] = _ignore_change
        self.relay_callbacks: list[Callable[[], None]] = []  # Called once, on progress or a close.
        is_blob = key[1] == BLOB_TASK_INDEX
        self._hasher, self._digest = (
            create_blob_hasher(key[2]) if is_blob else (xxhash.xxh3_128(), key[2])
        )

    def get_target(self, size: int) -> memoryview:
        """Return the destination of the next `size` bytes."""
        return self.buffer.map_view()[self.readable_size : self.readable_size + size]

    def record_data(self, data: memoryview) -> None:
        """`data`, a prefix of the last target, has arrived."""
        self._hasher.update(data)
        self.readable_size += len(data)
        if self.relay_callbacks:
            self.notify_relays()

    def record_tail(self, end_offset: int) -> None:
        """A `DownloadTail` has received the bytes from the readable prefix to `end_offset`."""
        self.record_data(self.get_target(end_offset - self.readable_size))

    def is_intact(self) -> bool:
        return self._hasher.digest() == self._digest

    def store_object(self, store: ObjectStore) -> None:
        self.is_stored = True
        self.buffer.retain()
        store.add_buffer(self.key, self.buffer, is_primary=False)

    def close(self) -> None:
        self.is_closed, self.on_change = True, _ignore_change
        self.notify_relays()
        self.buffer.release()

    def notify_relays(self) -> None:
        callbacks, self.relay_callbacks = self.relay_callbacks, []
        for callback in callbacks:
            callback()


class DownloadTail:
    """The destination of the next bytes at `offset`, which is beyond the readable prefix."""

    def __init__(self, download: Download, offset: int) -> None:
        self._buffer = download.buffer
        self._offset = offset

    def get_target(self, size: int) -> memoryview:
        return self._buffer.map_view()[self._offset : self._offset + size]

    def record_data(self, data: memoryview) -> None:
        """The bytes are hashed, and relayed, once the prefix reaches them."""


class HeapDownload(Download):
    """Its buffer is on the heap and holds a reservation, which passes to the stored `bytes`."""

    def store_object(self, store: ObjectStore) -> None:
        self.is_stored = True
        self.buffer.retain()
        store.add_reserved_bytes(self.key, bytes(self.buffer.map_view()))
