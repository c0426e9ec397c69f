"""The replicated state that decides whether the receipts of an upload still hold."""

from collections.abc import Collection, Sequence
from itertools import takewhile

import msgspec

from caravel.protocol.identifiers import BlobId
from caravel.protocol.limits import MAX_BLOB_TOMBSTONE_COUNT
from caravel.protocol.structs import Message, Record
from caravel.protocol.tasks import BlobReceipt
from caravel.store.blobs.tombstones import TombstoneTable

OBJECT_STORAGE_INDEX = -1
"""The `replica_index` of a receipt for object storage, which needs no majority."""


class CollectBlobs(Message):
    """A logged command that starts a GC epoch and deletes the unreferenced of `blob_ids`."""

    blob_ids: list[BlobId]
    # If not 0, every earlier receipt becomes stale. The replica that chose it may have lost files.
    revocation_id: int = 0
    # The new epoch exceeds it. A replica whose log has lost entries may have swept beyond the log.
    swept_epoch: int = 0


class _LedgerSnapshot(Record):
    nonces: dict[int, int]
    gc_epoch: int
    tombstones: msgspec.Raw  # A map of blob IDs to epochs.
    min_gc_epoch: int


class BlobLedger:
    """Deterministic and free of I/O. A GC epoch invalidates receipts only for its own blobs."""

    def __init__(self, replica_count: int) -> None:
        self._majority_count = replica_count // 2 + 1
        self._nonces: dict[int, int] = {}
        self.gc_epoch = 0
        self._tombstones = TombstoneTable()  # The latest epoch that deleted each blob.
        # The epoch of the newest revocation or discarded tombstone. Older receipts are stale.
        self.min_gc_epoch = 0

    def get_logged_nonce(self, replica_index: int) -> int | None:
        return self._nonces.get(replica_index)

    def apply_membership(self, nonces: dict[int, int], replica_count: int) -> None:
        """`nonces` has the replicas whose receipts count, by replica index."""
        self._nonces = dict(nonces)
        self._majority_count = replica_count // 2 + 1

    def apply_collection(
        self,
        command: CollectBlobs,
        referenced_ids: Collection[BlobId],
        max_tombstone_count: int = MAX_BLOB_TOMBSTONE_COUNT,
    ) -> None:
        """Apply `command`. `referenced_ids` are those of its blobs that a run references now."""
        self.gc_epoch = max(self.gc_epoch, command.swept_epoch) + 1
        if command.revocation_id:
            self.min_gc_epoch = self.gc_epoch
        for blob_id in command.blob_ids:
            if blob_id not in referenced_ids:
                self._tombstones.add_tombstone(blob_id, self.gc_epoch)
        while len(self._tombstones) > max_tombstone_count:
            self.min_gc_epoch = max(self.min_gc_epoch, self._tombstones.remove_oldest())

    def are_receipts_current(
        self, receipts: Sequence[BlobReceipt], blob_ids: Collection[BlobId]
    ) -> bool:
        """Return whether a log entry with `receipts` may reference `blob_ids`."""
        if not blob_ids:
            return True
        min_epoch = max(
            self.min_gc_epoch, *(self._tombstones.get_epoch(blob_id, 0) for blob_id in blob_ids)
        )
        replica_indices = set()
        for receipt in receipts:
            if receipt.gc_epoch < min_epoch:
                continue
            if receipt.replica_index == OBJECT_STORAGE_INDEX:
                return True
            if self._nonces.get(receipt.replica_index) == receipt.nonce:
                replica_indices.add(receipt.replica_index)
        return len(replica_indices) >= self._majority_count

    def list_tombstones(self, after_epoch: int) -> dict[BlobId, int]:
        """Return the blobs that epochs later than `after_epoch` deleted, with those epochs."""
        newest_first = self._tombstones.iterate_newest_first()
        return dict(takewhile(lambda item: item[1] > after_epoch, newest_first))

    def encode_snapshot(self) -> bytes:
        tombstones = self._tombstones.encode_map()
        snapshot = _LedgerSnapshot(self._nonces, self.gc_epoch, tombstones, self.min_gc_epoch)
        return msgspec.msgpack.encode(snapshot)

    def restore_snapshot(self, data: bytes) -> None:
        snapshot = msgspec.msgpack.decode(data, type=_LedgerSnapshot)
        self._nonces, self._tombstones = snapshot.nonces, TombstoneTable(snapshot.tombstones)
        self.gc_epoch, self.min_gc_epoch = snapshot.gc_epoch, snapshot.min_gc_epoch
