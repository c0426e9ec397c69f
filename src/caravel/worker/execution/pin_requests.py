"""Asks the leaders of other shards to keep the blobs that this worker has uploaded there."""

import asyncio
import itertools
from collections.abc import Callable

from caravel.protocol.blob_pins import PinId, get_pin_holder_index
from caravel.protocol.errors import ClusterUnavailableError, StaleReceiptsError
from caravel.protocol.tasks import BlobReceipt
from caravel.protocol.worker_messages import PinResult, RequestPin

PIN_TIMEOUT_S = 1.0


class PinRequests:
    """A request is sent once. After a failure, its caller uses another shard."""

    def __init__(
        self, send_to_store: Callable[[int, RequestPin], None], is_connected: Callable[[int], bool]
    ) -> None:
        self.shard_counts: dict[int, int] = {}  # In the shard map of each shard's leader.
        self._is_connected = is_connected
        self._send_to_store = send_to_store
        self._request_ids = itertools.count()
        self._results: dict[int, asyncio.Future[bool]] = {}

    def may_use_shard(self, owner_index: int, holder_index: int) -> bool:
        """A run's readers find the holder in the shard map of the run's leader."""
        is_listed = holder_index < self.shard_counts.get(owner_index, 0)
        return is_listed and self._is_connected(holder_index)

    async def request_pin(self, pin_id: PinId, receipts: list[BlobReceipt]) -> None:
        """Return once the pin is in the holder's log."""
        shard_index, request_id = get_pin_holder_index(pin_id), next(self._request_ids)
        result = self._results[request_id] = asyncio.get_running_loop().create_future()
        try:
            self._send_to_store(shard_index, RequestPin(request_id, pin_id, receipts))
            async with asyncio.timeout(PIN_TIMEOUT_S):
                if not await result:
                    raise StaleReceiptsError(f"{shard_index=} refused the receipts of a pin")
        except TimeoutError:
            raise ClusterUnavailableError(
                f"{shard_index=} did not log a pin within timeout_s={PIN_TIMEOUT_S}"
            ) from None
        finally:
            del self._results[request_id]

    def handle_result(self, message: PinResult) -> None:
        if (result := self._results.get(message.request_id)) and not result.done():
            result.set_result(message.is_pinned)
