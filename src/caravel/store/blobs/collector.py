"""Chooses the blobs of the next GC epoch. Its delays affect only when space is freed."""

import contextlib
from collections.abc import Callable, Collection, Coroutine

from caravel.protocol.blob_messages import ReportOrphans
from caravel.protocol.errors import CaravelError
from caravel.protocol.identifiers import BlobId
from caravel.store.blobs.host import BlobHost
from caravel.store.blobs.ledger import CollectBlobs
from caravel.store.blobs.link import BlobLink
from caravel.store.blobs.queues import DelayQueue

ORPHAN_DELAY_S = 600.0
"""How long an unreferenced upload is kept for the entry that will reference it."""

RETRY_DELAY_S = 3.0
_CONNECT_TIMEOUT_S = 0.5


class BlobCollector:
    """Every replica tracks candidates until it applies their epoch, so none depends on a leader."""

    def __init__(
        self,
        host: BlobHost,
        get_peer_links: Callable[[], list[BlobLink]],
        on_overflow: Callable[[], None],
    ) -> None:
        self._host = host
        self._get_peer_links = get_peer_links
        self._released = DelayQueue(0.0, on_overflow)
        self._unclaimed = DelayQueue(ORPHAN_DELAY_S, on_overflow)
        self._unconfirmed = DelayQueue(RETRY_DELAY_S, on_overflow)

    def add_released(self, blob_ids: Collection[BlobId]) -> None:
        self._released.add_ids(blob_ids)

    def add_unclaimed(self, blob_ids: Collection[BlobId]) -> None:
        """Add stored blobs that an entry may be about to reference."""
        self._unclaimed.add_ids(blob_ids)

    def discard_candidates(self, blob_ids: Collection[BlobId]) -> None:
        for queue in (self._released, self._unclaimed, self._unconfirmed):
            queue.discard_ids(blob_ids)

    def handle_report(self, blob_ids: list[BlobId]) -> None:
        if orphan_ids := self.select_unreferenced(blob_ids):
            self._host.propose_collection(CollectBlobs(orphan_ids))

    def select_unreferenced(self, blob_ids: list[BlobId]) -> list[BlobId]:
        referenced_ids = self._host.find_referenced_blobs(blob_ids)
        return [blob_id for blob_id in blob_ids if blob_id not in referenced_ids]

    def create_coroutines(self) -> list[Coroutine[None, None, None]]:
        return [
            # The leader applies the same release, so a follower first waits for its epoch.
            self._propose_batches(self._released, is_known_to_leader=True),
            self._propose_batches(self._unclaimed, is_known_to_leader=False),
            self._propose_batches(self._unconfirmed, is_known_to_leader=False),
        ]

    async def _propose_batches(self, queue: DelayQueue, is_known_to_leader: bool) -> None:
        while True:
            blob_ids = self.select_unreferenced(await queue.take_batch())
            if not blob_ids:
                continue
            self._unconfirmed.add_ids(blob_ids)
            if self._host.propose_collection(CollectBlobs(blob_ids)) or is_known_to_leader:
                continue
            for link in self._get_peer_links():
                with contextlib.suppress(CaravelError):
                    await link.connect(_CONNECT_TIMEOUT_S)
                    link.send_notice(ReportOrphans(blob_ids))
