"""The messages of a bulk stream between a reader and a source. A header is a list of them.

The reader grants each transfer its bytes, and the source sends the most urgent granted bytes first.
An empty list from the source is a keepalive.

A reader waits only for a relay of smaller depth, so no transfers wait for each other in a cycle.
"""

from caravel.protocol.identifiers import RunId, WorkerId
from caravel.protocol.limits import MAX_HEAP_OBJECT_SIZE
from caravel.protocol.structs import Message
from caravel.worker.data.objects import ObjectKey

KEEPALIVE_INTERVAL_S = 0.25
# A transfer that has waited this long ranks with a new one whose key is 1 lower, so none starves.
_SLACK_PER_KEY_UNIT_S = 3.0
# With this depth, a source neither redirects the reader nor makes it wait for bytes.
COMPLETE_COPY_DEPTH = -1


class OpenTransfer(Message):
    transfer_id: int
    key: ObjectKey
    offset: int
    granted_size: int  # The source may send up to this offset.
    slack_s: float  # The transfer is due after this time. Only the order of due times matters.
    depth: int  # The reader's depth among the relays. It is 0 for a request to the holder.
    failed_relays: list[WorkerId]


class ExtendGrant(Message):
    transfer_id: int
    granted_size: int
    slack_s: float


class CloseTransfer(Message):
    """Cancels a transfer, or acknowledges one whose source must retain the pages until then."""

    transfer_id: int


class WatchObject(Message):
    """Asks for `ObjectAvailable`. There is no answer unless the recipient gets the whole object."""

    transfer_id: int
    key: ObjectKey


class ObjectAvailable(Message):
    transfer_id: int  # That of the `WatchObject`.


class OtherReaders(Message):
    """The holder's first answer for a large object: workers that have requested it earlier."""

    transfer_id: int
    worker_ids: list[WorkerId]


class TransferData(Message):
    """The frame's body has the next bytes of the object."""

    transfer_id: int


class ObjectMissing(Message):
    transfer_id: int


class RedirectTransfer(Message):
    transfer_id: int
    relay: WorkerId
    depth: int


class SelectParts(Message):
    """Asks for a bundle, which stays until `CloseTransfer`. The answer may be `ObjectMissing`."""

    transfer_id: int
    run_id: RunId
    requests: bytes  # See `part_requests`.
    size: int  # The expected one.


class PartsSelected(Message):
    """Has the fields of a `Bundle`."""

    transfer_id: int
    digest: bytes
    size: int
    missing_indices: list[int]


ReaderMessage = OpenTransfer | ExtendGrant | CloseTransfer | WatchObject | SelectParts
SourceMessage = (
    TransferData | ObjectMissing | RedirectTransfer | OtherReaders | ObjectAvailable | PartsSelected
)


def is_bulk_size(size: int) -> bool:
    return size > MAX_HEAP_OBJECT_SIZE


def compute_slack_s(urgency_key: float) -> float:
    return _SLACK_PER_KEY_UNIT_S * urgency_key
