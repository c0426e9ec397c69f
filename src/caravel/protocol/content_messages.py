"""Messages by which workers find each other's copies of literals and of earlier runs' outputs.

They are hints outside the log: the store has every such blob, and each copy is verified.
"""

from caravel.protocol.identifiers import BlobId, WorkerId
from caravel.protocol.limits import LITERAL_PACK_SIZE, MIB
from caravel.protocol.structs import Message

# A shard has at least as many replicas, so these reads do not slow each other.
MAX_STORE_READER_COUNT = 3
# Other runs may read such a blob, and a request to the leader is little beside its transfer.
_MIN_ALWAYS_RELAYED_SIZE = 8 * MIB

ContentKey = tuple[bytes, BlobId]
"""A user's key and a blob ID. So not even a run's timing shows what another user has sent."""


class LocateContent(Message):
    """The reply is `ContentLocation`. The sender repeats it while that `is_pending`."""

    key: ContentKey
    failed_holder: WorkerId | None = None


class ContentLocation(Message):
    """With neither `holder` nor `is_pending`, the recipient reads the blob from the store."""

    key: ContentKey
    holder: WorkerId | None = None
    size: int = 0
    is_pending: bool = False  # Other workers are reading it from the store.


class ContentRead(Message):
    """The sender's read from the store has ended."""

    key: ContentKey
    size: int  # 0 if it has no copy to offer.


def is_worth_relaying(size: int, reader_count: int) -> bool:
    is_popular = size > LITERAL_PACK_SIZE and reader_count > MAX_STORE_READER_COUNT
    return is_popular or size >= _MIN_ALWAYS_RELAYED_SIZE
