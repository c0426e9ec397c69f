"""The keys of recently saved or listed objects, so that a read needs no listing."""

import asyncio
import contextlib
from collections import OrderedDict
from collections.abc import Callable

from caravel.protocol.blob_messages import ObjectsSaved, SavedObject
from caravel.protocol.errors import CaravelError
from caravel.protocol.identifiers import BlobId
from caravel.protocol.limits import MAX_CACHED_OBJECT_KEY_COUNT
from caravel.store_client.blobs.link import BlobLink

_CONNECT_TIMEOUT_S = 0.5


class ObjectKeyCache:
    """Its entries are hints: a reader that finds an object missing or damaged discards its key."""

    def __init__(self, get_peer_links: Callable[[], list[BlobLink]]) -> None:
        self._get_peer_links = get_peer_links
        self._objects = OrderedDict[BlobId, SavedObject]()
        self._tasks: set[asyncio.Task[None]] = set()

    def get_object(self, blob_id: BlobId) -> SavedObject | None:
        if blob_id in self._objects:
            self._objects.move_to_end(blob_id)
        return self._objects.get(blob_id)

    def discard_object(self, blob_id: BlobId) -> None:
        self._objects.pop(blob_id, None)

    def add_objects(self, objects: list[SavedObject], needs_forwarding: bool = False) -> None:
        self._objects.update((item.blob_id, item) for item in objects)
        while len(self._objects) > MAX_CACHED_OBJECT_KEY_COUNT:
            self._objects.popitem(last=False)
        for link in self._get_peer_links() if needs_forwarding and objects else ():
            self._tasks.add(task := asyncio.create_task(_forward_objects(link, objects)))
            task.add_done_callback(self._tasks.discard)


async def _forward_objects(link: BlobLink, objects: list[SavedObject]) -> None:
    with contextlib.suppress(CaravelError):
        if not link.is_suspected:
            await link.connect(_CONNECT_TIMEOUT_S)
        link.send_notice(ObjectsSaved(objects))
