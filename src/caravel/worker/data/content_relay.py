"""Fetches a popular literal or earlier output from a worker that has it."""

import asyncio
import contextlib
import itertools
from collections import defaultdict
from collections.abc import Callable

from caravel.protocol.content_messages import (
    ContentKey,
    ContentLocation,
    ContentRead,
    LocateContent,
)
from caravel.protocol.tasks import OutputReference
from caravel.worker.data.fetcher import Fetcher
from caravel.worker.data.objects import build_content_object_key

# Without an answer in this time, the worker reads from the store. It repeats a pending request.
ANSWER_TIMEOUT_S = 0.5
_MAX_HOLDER_COUNT = 3
_MAX_CONCURRENT_COUNT = 16  # By shard. It bounds the leader's work for a model of many arrays.

StoreSender = Callable[[int, LocateContent | ContentRead], bool]
"""Takes a shard index, and returns whether its leader is connected."""


class ContentRelay:
    send_to_store: StoreSender

    def __init__(self, fetcher: Fetcher) -> None:
        self.send_to_store = lambda shard_index, message: False
        self.semaphores = defaultdict[int, asyncio.Semaphore](
            lambda: asyncio.Semaphore(_MAX_CONCURRENT_COUNT)
        )
        self._fetcher = fetcher
        self._inboxes: dict[tuple[int, ContentKey], asyncio.Queue[ContentLocation]] = {}
        self._waiter_ids = itertools.count()

    def handle_location(self, shard_index: int, location: ContentLocation) -> None:
        if inbox := self._inboxes.get((shard_index, location.key)):
            inbox.put_nowait(location)

    async def fetch_content(
        self, shard_index: int, key: ContentKey, on_progress: Callable[[int], None]
    ) -> bool:
        """Return False if the caller must read from the store, and then send `ContentRead`.

        `on_progress` gets the size that is about to arrive, or 0 while other workers read it.
        """
        failed_holder = None
        for _ in range(_MAX_HOLDER_COUNT):
            request = LocateContent(key, failed_holder)
            location = await self._locate_content(shard_index, request, on_progress)
            if location.holder is None:
                return False
            on_progress(location.size)
            if await self._fetch_copy(location):
                return True
            failed_holder = location.holder
        return False

    async def _locate_content(
        self, shard_index: int, request: LocateContent, on_progress: Callable[[int], None]
    ) -> ContentLocation:
        inbox_key = shard_index, request.key
        inbox = self._inboxes[inbox_key] = asyncio.Queue[ContentLocation]()
        is_answered = True
        try:
            while is_answered and self.send_to_store(shard_index, request):
                is_answered = False
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(ANSWER_TIMEOUT_S):
                        while (location := await inbox.get()).is_pending:
                            is_answered = True
                            on_progress(0)
                        return location
            return ContentLocation(request.key)
        finally:
            if self._inboxes.get(inbox_key) is inbox:
                del self._inboxes[inbox_key]

    async def _fetch_copy(self, location: ContentLocation) -> bool:
        """After a storage error too, the read from the store decides whether the task fails."""
        scope, index, blob_id = build_content_object_key(location.key)
        references = [
            OutputReference(index, blob_id, location.size, location.holder, 0, None, False)
        ]
        result: asyncio.Future[bool] = asyncio.get_running_loop().create_future()

        def set_result(missing: list[OutputReference], error: Exception | None) -> None:
            if not result.done():
                result.set_result(not missing and error is None)

        waiter_id = next(self._waiter_ids)
        if self._fetcher.fetch_inputs(scope, references, 0.0, set_result, waiter_id):
            return True
        try:
            return await result
        except asyncio.CancelledError:
            self._fetcher.release_inputs(scope, references, waiter_id)
            raise
