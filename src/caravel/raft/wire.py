"""Messages of the "raft" channel that the driver handles without the core."""

from typing import Literal

from msgspec import Struct

from caravel.raft.messages import Message, SnapshotRequest

CHANNEL = "raft"

Purpose = Literal["messages", "keep_alive", "busy_notices", "snapshot"]


class Hello(Struct, array_like=True, tag=True):
    """Opens a connection from the member `sender_id` of the shard `identity`."""

    identity: str
    sender_id: int
    sender_address: str
    address_version: int
    recipient_id: int
    purpose: Purpose


class Retired(Struct, array_like=True, tag=True):
    """Refuses a `Hello`. The committed membership has the sender's replica index at `address`."""

    address: str
    membership_version: int


class RetirementNotice(Struct, array_like=True, tag=True):
    """The only message of its connection. `membership_version` has retired the recipient's address.

    A later version would fence the original shard if the sender runs on a restored backup, and
    the address has rejoined since that backup.
    """

    identity: str
    membership_version: int


class BusyNotice(Struct, array_like=True, tag=True):
    """The sender is computing, and answers no message until it has finished."""

    term: int


class SnapshotOffer(Struct, array_like=True, tag=True):
    """Starts a transfer of files that have `size` bytes in all."""

    size: int


class SnapshotChunk(Struct, array_like=True, tag=True):
    """Bytes to append to the file `name`."""

    name: str
    data: bytes


class SnapshotEnd(Struct, array_like=True, tag=True):
    request: SnapshotRequest
    checksums: dict[str, str]
    accepts_loss: bool = False  # The sender's files are corrupt, and no other replica takes over.


class SnapshotAcknowledgement(Struct, array_like=True, tag=True):
    """The recipient has processed one more SnapshotOffer, SnapshotChunk or SnapshotEnd."""


class SnapshotKeepAlive(Struct, array_like=True, tag=True):
    """The recipient is still verifying the files."""


class SnapshotRejection(Struct, array_like=True, tag=True):
    """The received files are corrupt, and the recipient has kept its own state."""

    reason: str


WireMessage = (
    Message
    | Hello
    | Retired
    | RetirementNotice
    | BusyNotice
    | SnapshotOffer
    | SnapshotChunk
    | SnapshotEnd
    | SnapshotAcknowledgement
    | SnapshotKeepAlive
    | SnapshotRejection
)
