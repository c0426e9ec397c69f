"""The replicated state that decides whether the receipts of an upload still hold."""

from collections.abc import Collection, Sequence
from itertools import islice, takewhile

import msgspec

from caravel.protocol.identifiers import BlobId
from caravel.protocol.limits import MAX_BLOB_TOMBSTONE_COUNT
from caravel.protocol.structs import Message, Record
from caravel.protocol.tasks import BlobReceipt

OBJECT_STORAGE_INDEX = -1
"""The `replica_index` of a receipt for object storage, which needs no majority."""


class CollectBlobs(Message):
    """A logged command that starts a GC epoch and deletes the unreferenced of `blob_ids`."""

    blob_ids: list[BlobId]


class LedgerState(Record):
    nonces: dict[int, int] = msgspec.field(default_factory=dict)
    gc_epoch: int = 0
    # The latest epoch that deleted each blob, in ascending order of epoch.
    tombstones: dict[BlobId, int] = msgspec.field(default_factory=dict)
    # The epoch of the newest discarded tombstone. An older receipt cannot be checked.
    min_gc_epoch: int = 0


class BlobLedger:
    """Deterministic and free of I/O. A GC epoch invalidates receipts only for its own blobs."""

    def __init__(
        self, replica_count: int, max_tombstone_count: int = MAX_BLOB_TOMBSTONE_COUNT
    ) -> None:
        self._majority_count = replica_count // 2 + 1
        self._max_tombstone_count = max_tombstone_count
        self._state = LedgerState()

    @property
    def gc_epoch(self) -> int:
        return self._state.gc_epoch

    @property
    def min_gc_epoch(self) -> int:
        return self._state.min_gc_epoch

    def get_nonce(self, replica_index: int) -> int | None:
        return self._state.nonces.get(replica_index)

    def apply_nonce(self, replica_index: int, nonce: int) -> None:
        self._state.nonces[replica_index] = nonce

    def apply_collection(self, command: CollectBlobs, referenced_ids: Collection[BlobId]) -> None:
        """Apply `command`. `referenced_ids` are those of its blobs that a run references now."""
        state = self._state
        state.gc_epoch += 1
        for blob_id in command.blob_ids:
            if blob_id not in referenced_ids:
                state.tombstones.pop(blob_id, None)
                state.tombstones[blob_id] = state.gc_epoch
        excess_count = max(0, len(state.tombstones) - self._max_tombstone_count)
        for blob_id in list(islice(state.tombstones, excess_count)):
            state.min_gc_epoch = state.tombstones.pop(blob_id)

    def are_receipts_current(
        self, receipts: Sequence[BlobReceipt], blob_ids: Collection[BlobId]
    ) -> bool:
        """Return whether a log entry with `receipts` may reference `blob_ids`."""
        if not blob_ids:
            return True
        state = self._state
        min_epoch = max(state.tombstones.get(blob_id, state.min_gc_epoch) for blob_id in blob_ids)
        replica_indices = set()
        for receipt in receipts:
            if receipt.gc_epoch < min_epoch:
                continue
            if receipt.replica_index == OBJECT_STORAGE_INDEX:
                return True
            if state.nonces.get(receipt.replica_index) == receipt.nonce:
                replica_indices.add(receipt.replica_index)
        return len(replica_indices) >= self._majority_count

    def list_tombstones(self, after_epoch: int) -> dict[BlobId, int]:
        """Return the blobs that epochs later than `after_epoch` deleted, with those epochs."""
        newest_first = reversed(self._state.tombstones.items())
        return dict(takewhile(lambda item: item[1] > after_epoch, newest_first))

    def encode_snapshot(self) -> bytes:
        return msgspec.msgpack.encode(self._state)

    def restore_snapshot(self, data: bytes) -> None:
        self._state = msgspec.msgpack.decode(data, type=LedgerState)
