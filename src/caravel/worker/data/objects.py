"""The entries of the object store, and the queues that order them for eviction and spilling."""

from collections import OrderedDict

from caravel.protocol.content_messages import ContentKey
from caravel.protocol.identifiers import BlobId, RunId
from caravel.worker.data.buffers import Buffer

ObjectKey = tuple[RunId, int, bytes]
"""`(run_id, task_index, digest)`."""

BLOB_TASK_INDEX = -1
BUNDLE_TASK_INDEX = -2
_USER_PREFIX = "user:"


def build_blob_key(run_id: RunId, blob_id: BlobId) -> ObjectKey:
    return run_id, BLOB_TASK_INDEX, blob_id


def build_content_object_key(content_key: ContentKey) -> ObjectKey:
    """Workers exchange a content under this key, since its holder may not know the run."""
    return build_blob_key(_USER_PREFIX + content_key[0].hex(), content_key[1])


def parse_content_key(key: ObjectKey) -> ContentKey | None:
    if not key[0].startswith(_USER_PREFIX):
        return None
    return bytes.fromhex(key[0].removeprefix(_USER_PREFIX)), key[2]


def build_bundle_key(run_id: RunId, digest: bytes) -> ObjectKey:
    return run_id, BUNDLE_TASK_INDEX, digest


class StoredObject:
    """An immutable serialized value. `content` is not replaced while the object is pinned."""

    __slots__ = (
        "content",
        "content_key",
        "is_awaited",
        "is_cacheable",
        "is_lineage_copy",
        "is_primary",
        "is_removed",
        "is_reusable",
        "is_spilled",
        "key",
        "pin_count",
        "queue",
        "size",
    )

    def __init__(self, key: ObjectKey, content: bytes | Buffer, is_primary: bool) -> None:
        self.key = key
        self.content = content
        self.content_key: ContentKey | None = None  # Set if it is in `SharedContents`.
        if isinstance(content, bytes):
            self.size, self.is_spilled = len(content), False
        else:
            self.size, self.is_spilled = content.size, content.path is not None
        # Either flag prevents eviction: the object is spilled instead.
        self.is_primary = is_primary  # Produced here, and not consumed yet.
        self.is_awaited = not is_primary  # The input of a local task that has not started.
        # An output that only local tasks read is lost together with their outputs, so caching it
        # would shorten no recomputation, and would make the next output fault in fresh pages.
        self.is_cacheable = not is_primary
        # Later tasks will probably read it, so it is evicted only when memory is full.
        self.is_reusable = key[1] == BLOB_TASK_INDEX
        # A recomputation would start from it, so it outlasts its consumption and the cache.
        self.is_lineage_copy = False
        self.is_removed = False
        self.pin_count = 0
        self.queue: ObjectQueue | None = None

    def leave_queue(self) -> None:
        if self.queue is not None:
            del self.queue.objects[self]
            self.queue.size -= self.size
            self.queue = None


class ObjectQueue:
    """Unpinned objects, least recently used first."""

    __slots__ = ("objects", "size")

    def __init__(self) -> None:
        self.objects: OrderedDict[StoredObject, None] = OrderedDict()
        self.size = 0

    def append(self, stored: StoredObject) -> None:
        self.objects[stored] = None
        self.size += stored.size
        stored.queue = self

    def get_oldest(self) -> StoredObject:
        return next(iter(self.objects))
