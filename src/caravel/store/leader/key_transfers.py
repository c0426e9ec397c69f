"""Moves buckets of idempotency keys to this shard from the earlier ones, and on to later ones."""

import asyncio
import contextlib
import logging
from collections.abc import Callable
from itertools import pairwise

from caravel.protocol.client_messages import ReserveKey
from caravel.protocol.errors import CaravelError, ClusterUnavailableError, KeyMovedError
from caravel.protocol.key_buckets import KeyPage, TakeKeys, list_key_owners, select_key_shard
from caravel.protocol.leader_messages import Acknowledgement
from caravel.store.commands import AddKeys, FenceKeys
from caravel.store.leader.batcher import CommandBatcher
from caravel.store.leader.peer_leaders import REQUEST_TIMEOUT_S, PeerLeaders
from caravel.store.state import ShardState
from caravel.store_client.key_requests import call_key_owner

logger = logging.getLogger(__name__)

SCANNED_KEY_COUNT = 2000  # Per page. The target's replicas look up and add at most these at once.
SOURCE_POLL_INTERVAL_S = 0.02
SOURCE_TIMEOUT_S = 5.0


class KeyTransfers:
    """A source keeps its rows, so a new leader or a restored target repeats a whole transfer."""

    def __init__(
        self,
        shard_index: int,
        state: ShardState,
        batcher: CommandBatcher,
        peers: PeerLeaders,
        get_shards: Callable[[], list[list[str]]],
    ) -> None:
        self._shard_index = shard_index
        self._state = state
        self._batcher = batcher
        self._peers = peers
        self._get_shards = get_shards
        self._transfers: dict[int, asyncio.Task[None]] = {}  # By source.

    def has_fence(self, target_index: int) -> bool:
        return (self._shard_index, target_index) in self._state.keys.fenced_moves

    def handle_acknowledgement(self, source_index: int, reply: Acknowledgement) -> None:
        """A source that was restored from an older backup lacks its fence again."""
        is_received = (source_index, self._shard_index) in self._state.keys.received_moves
        if (
            source_index < self._shard_index < (reply.shard_count or 0)
            and not (is_received and reply.has_key_fence)
            and source_index not in self._transfers
        ):
            self._transfers[source_index] = asyncio.create_task(self._take_keys(source_index))

    async def give_keys(self, request: TakeKeys) -> KeyPage:
        move = self._shard_index, request.target_index
        await self._wait_for_own_keys()
        if request.copied_change_index is not None and not self.has_fence(request.target_index):
            await self._batcher.execute_operation(FenceKeys(*move))
        change_index, after_index = self._state.change_index, request.copied_change_index or 0
        rows = await self._state.history.list_keys(request.after, after_index, SCANNED_KEY_COUNT)
        return KeyPage(
            [row for row in rows if move in pairwise(list_key_owners(*row[:2]))],
            rows[-1][:2] if len(rows) == SCANNED_KEY_COUNT else None,
            change_index,
        )

    async def reserve_key(self, request: ReserveKey) -> None:
        """Record a retry's key on the shard that owns the key, which may be this one."""

        async def call_shard(shard_index: int) -> None:
            if shard_index == self._shard_index:
                await self.record_reservation(request)
            elif shard_index < len(self._get_shards()):
                await self._peers.call_shard(shard_index, request)
            else:  # `caravel shard add` is under way.
                raise KeyMovedError.build(first_index, key)

        key = request.idempotency_key
        first_index = select_key_shard(request.user, key, len(self._get_shards()))
        try:
            await call_key_owner(call_shard, first_index, REQUEST_TIMEOUT_S)
        except ClusterUnavailableError as error:
            raise ClusterUnavailableError(
                f"the run was not saved: shard={first_index} records its idempotency_key, and "
                f"{error}"
            ) from None

    async def record_reservation(self, request: ReserveKey) -> None:
        self._state.keys.require_owner(self._shard_index, request.user, request.idempotency_key)
        await self._batcher.execute_operation(request)

    def close(self) -> None:
        for task in self._transfers.values():
            task.cancel()

    async def _wait_for_own_keys(self) -> None:
        for _ in range(int(SOURCE_TIMEOUT_S / SOURCE_POLL_INTERVAL_S)):
            if self._state.keys.has_received_all(self._shard_index):
                return
            await asyncio.sleep(SOURCE_POLL_INTERVAL_S)
        raise ClusterUnavailableError(f"shard={self._shard_index} is still taking its own keys")

    async def _take_keys(self, source_index: int) -> None:
        """Most keys are copied before the fence, so that submissions wait only for the rest."""

        async def copy_keys(copied_change_index: int | None) -> int:
            """Return the source's change index at the start."""
            request = TakeKeys(self._shard_index, copied_change_index=copied_change_index)
            change_indices = []
            while True:
                page: KeyPage = await connection.call(request, KeyPage, REQUEST_TIMEOUT_S)
                change_indices.append(page.change_index)
                is_last = page.next_after is None and copied_change_index is not None
                if page.rows or is_last:
                    command = AddKeys(source_index, self._shard_index, page.rows, is_last)
                    await self._batcher.execute_operation(command)
                if page.next_after is None:
                    return min(change_indices)
                request.after = page.next_after

        try:
            with contextlib.closing(self._peers.connect_shard(source_index)) as connection:
                await copy_keys(await copy_keys(None))
        except CaravelError as error:  # The source's next acknowledgement starts it again.
            logger.info("cannot take the idempotency keys of shard=%d: %s", source_index, error)
        finally:
            del self._transfers[source_index]
