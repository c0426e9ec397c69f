"""Chooses the blobs of the next GC epoch. Its delays affect only when space is freed."""

import asyncio
import contextlib
import secrets
from collections import deque
from collections.abc import Awaitable, Callable, Collection, Coroutine

from caravel.protocol.blob_messages import RequestCollection
from caravel.protocol.errors import CaravelError
from caravel.protocol.identifiers import BlobId
from caravel.store.blobs.host import BlobHost, LedgerView
from caravel.store.blobs.ledger import CollectBlobs
from caravel.store.blobs.queues import DelayQueue
from caravel.store.blobs.storage import is_valid_blob_id
from caravel.store_client.blobs.link import BlobLink

ORPHAN_DELAY_S = 600.0
"""How long an unreferenced upload is kept for the entry that will reference it."""

RETRY_DELAY_S = 3.0
_CONNECT_TIMEOUT_S = 0.5
_REVOCATION_RETRY_DELAY_S = 0.1
_EPOCH_RETRY_DELAY_S = 0.5
_MAX_RECENT_REVOCATION_COUNT = 64


class BlobCollector:
    """Every replica tracks candidates until it applies their epoch, so none depends on a leader."""

    def __init__(
        self,
        host: BlobHost,
        ledger: LedgerView,
        get_swept_epoch: Callable[[], int],
        get_peer_links: Callable[[], list[BlobLink]],
        on_overflow: Callable[[bool], None],
        wait_for_sweep: Callable[[], Awaitable[None]],
    ) -> None:
        """The argument of `on_overflow` says whether the dropped blobs were already due."""
        self._wait_for_sweep = wait_for_sweep
        self._host = host
        self._ledger = ledger
        self._get_swept_epoch = get_swept_epoch
        self._get_peer_links = get_peer_links
        self._released = DelayQueue(0.0, lambda: on_overflow(True))
        self._unclaimed = DelayQueue(ORPHAN_DELAY_S, lambda: on_overflow(False))
        # Separate from `_unclaimed`, since a scan also finds blobs whose deletion is overdue.
        self._scanned = DelayQueue(ORPHAN_DELAY_S, lambda: on_overflow(False))
        self._unconfirmed = DelayQueue(RETRY_DELAY_S, lambda: on_overflow(True))
        self._requested = DelayQueue(0.0, lambda: None)  # Their senders repeat them.
        self._revocation_id = 0
        self._recent_revocation_ids: deque[int] = deque(maxlen=_MAX_RECENT_REVOCATION_COUNT)
        self._is_revoked = asyncio.Event()

    def add_released(self, blob_ids: Collection[BlobId]) -> None:
        self._released.add_ids(blob_ids)

    def add_unclaimed(self, blob_ids: Collection[BlobId]) -> None:
        """Add stored blobs that an entry may be about to reference."""
        self._unclaimed.add_ids(blob_ids)

    def add_scanned(self, blob_ids: Collection[BlobId]) -> None:
        """Add unreferenced blobs of unknown age. `add_overdue` can still expedite them."""
        self._scanned.add_ids([item for item in blob_ids if item not in self._unclaimed])

    def add_overdue(self, blob_ids: Collection[BlobId]) -> None:
        """Add unreferenced blobs whose deletion this replica may have missed.

        An upload among them gets a stale receipt, and is repeated.
        """
        self._unconfirmed.add_ids([item for item in blob_ids if item not in self._unclaimed])

    def discard_candidates(self, blob_ids: Collection[BlobId]) -> None:
        queues = self._released, self._unclaimed, self._scanned, self._unconfirmed, self._requested
        for queue in queues:
            queue.discard_ids(blob_ids)

    def handle_request(self, request: RequestCollection) -> None:
        # A follower that lags repeats its request long after the leader has applied it.
        if request.revocation_id in self._recent_revocation_ids:
            return
        if request.revocation_id or request.swept_epoch > self._ledger.gc_epoch:
            command = CollectBlobs([], request.revocation_id, request.swept_epoch)
            self._host.propose_collection(command)
        self._requested.add_ids(request.blob_ids)

    def handle_collection(self, command: CollectBlobs) -> None:
        self.discard_candidates(command.blob_ids)
        if command.revocation_id:
            self._recent_revocation_ids.append(command.revocation_id)
            if command.revocation_id == self._revocation_id:
                self._is_revoked.set()

    def renew_revocation_id(self) -> None:
        """Call this after a snapshot, which may cover the entry with the current ID."""
        self._revocation_id = 1 + secrets.randbits(62)

    async def revoke_receipts(self, is_superseded: Callable[[], bool]) -> None:
        """Return once this replica has applied an entry that makes its receipts so far stale."""
        self.renew_revocation_id()
        self._is_revoked.clear()
        while not self._is_revoked.is_set() and not is_superseded():
            if not self._propose_collection([], self._revocation_id):
                await self._send_to_peers(RequestCollection([], self._revocation_id))
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(_REVOCATION_RETRY_DELAY_S):
                    await self._is_revoked.wait()

    def select_unreferenced(self, blob_ids: list[BlobId]) -> list[BlobId]:
        blob_ids = list(filter(is_valid_blob_id, blob_ids))
        referenced_ids = self._host.find_referenced_blobs(blob_ids)
        return [blob_id for blob_id in blob_ids if blob_id not in referenced_ids]

    def create_coroutines(self) -> list[Coroutine[None, None, None]]:
        return [
            # The leader applies the same release, so a follower first waits for its epoch.
            self._propose_batches(self._released, is_known_to_leader=True),
            self._propose_batches(self._unclaimed, is_known_to_leader=False),
            self._propose_batches(self._scanned, is_known_to_leader=False),
            self._propose_batches(self._unconfirmed, is_known_to_leader=False),
            self._propose_requests(),
            self._advance_logged_epoch(),
        ]

    def _propose_collection(self, blob_ids: list[BlobId], revocation_id: int = 0) -> bool:
        command = CollectBlobs(blob_ids, revocation_id, self._get_swept_epoch())
        return self._host.propose_collection(command)

    async def _advance_logged_epoch(self) -> None:
        """The sweeper would skip the new epochs of a log that is behind its `swept_epoch`."""
        while True:
            await asyncio.sleep(_EPOCH_RETRY_DELAY_S)  # A replay usually ends first.
            if (swept_epoch := self._get_swept_epoch()) <= self._ledger.gc_epoch:
                return
            if not self._propose_collection([]):
                await self._send_to_peers(RequestCollection([], swept_epoch=swept_epoch))

    async def _propose_batches(self, queue: DelayQueue, is_known_to_leader: bool) -> None:
        while True:
            blob_ids = await self._take_batch(queue)
            self._unconfirmed.add_ids(blob_ids)
            if self._propose_collection(blob_ids) or is_known_to_leader:
                continue
            await self._send_to_peers(RequestCollection(blob_ids))

    async def _propose_requests(self) -> None:
        while True:
            self._propose_collection(await self._take_batch(self._requested))

    async def _take_batch(self, queue: DelayQueue) -> list[BlobId]:
        while True:
            await self._wait_for_sweep()
            if blob_ids := self.select_unreferenced(await queue.take_batch()):
                return blob_ids

    async def _send_to_peers(self, request: RequestCollection) -> None:
        for link in sorted(self._get_peer_links(), key=lambda link: link.is_suspected):
            with contextlib.suppress(CaravelError):  # Every request is repeated until applied.
                await link.connect(_CONNECT_TIMEOUT_S)
                link.send_notice(request)
