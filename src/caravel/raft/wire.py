"""Messages of the "raft" channel that the driver handles without the core."""

from typing import Literal

from msgspec import Struct

from caravel.raft.messages import Message, SnapshotRequest

CHANNEL = "raft"

Purpose = Literal["messages", "keep_alive", "snapshot"]


class Hello(Struct, array_like=True, tag=True):
    """Opens a connection, and repeats when `addresses` change.

    `addresses` has the sender's own address and those that its peers announced to it.
    """

    identity: str
    replica_count: int
    sender_index: int
    recipient_index: int
    addresses: dict[int, str]
    purpose: Purpose


class SnapshotChunk(Struct, array_like=True, tag=True):
    """Bytes to append to the file `name`."""

    name: str
    data: bytes


class SnapshotEnd(Struct, array_like=True, tag=True):
    request: SnapshotRequest
    checksums: dict[str, str]


class SnapshotAcknowledgement(Struct, array_like=True, tag=True):
    """The recipient has processed one more SnapshotChunk or SnapshotEnd."""


WireMessage = Message | Hello | SnapshotChunk | SnapshotEnd | SnapshotAcknowledgement
