"""What the blob service needs from the replica that runs it."""

from collections.abc import Sequence
from typing import Protocol

from caravel.protocol.identifiers import BlobId, RunId
from caravel.store.blobs.ledger import CollectBlobs


class LedgerView(Protocol):
    """The queries of `BlobLedger`."""

    @property
    def gc_epoch(self) -> int: ...

    def get_logged_nonce(self, replica_index: int) -> int | None: ...

    def list_tombstones(self, after_epoch: int) -> dict[BlobId, int]: ...


class BlobHost(Protocol):
    """Called on the event loop. An answer may reflect entries whose events are still to come."""

    def find_referenced_blobs(self, blob_ids: Sequence[BlobId]) -> set[BlobId]:
        """Return those of at most `MAX_BLOB_BATCH_COUNT` IDs that any run references."""

    def list_referenced_blobs(self, after_id: BlobId, limit: int) -> list[BlobId]:
        """Return the `limit` lowest referenced IDs above `after_id`, in ascending order."""

    def get_inline_blob(self, run_id: RunId, blob_id: BlobId) -> bytes | None:
        """Return a blob from the run's `Plan.inline_blobs`."""

    def propose_collection(self, command: CollectBlobs) -> bool:
        """Append `command` to the log, or return False if it is for the leader to do so."""

    def get_nonce(self) -> int:
        """Return this replica's current nonce, logged or not."""

    def get_replica_addresses(self) -> list[str]:
        """Return the current addresses of this shard's replicas."""

    def get_voter_indices(self) -> list[int]:
        """Return the replica indices that have a voter, which a learner is not yet."""
