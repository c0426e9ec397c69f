"""Messages between a replica and its blob process."""

import socket
from typing import NamedTuple

from caravel.protocol.identifiers import BlobId, RunId
from caravel.protocol.structs import Message, Record
from caravel.store.blobs.ledger import CollectBlobs


class ProcessSockets(NamedTuple):
    """One process's ends of the socket pairs."""

    events: socket.socket
    queries: socket.socket
    connections: socket.socket  # Carries the descriptors of accepted blob connections.


class StartService(Message):
    """Answered with `ServiceStarted`."""


class BlobsReferenced(Message):
    blob_ids: list[BlobId]


class BlobsReleased(Message):
    blob_ids: list[BlobId]


class SnapshotLoaded(Message):
    pass


class StartWait(Message):
    wait_id: int
    includes_audit: bool
    is_learner: bool


class CancelWait(Message):
    wait_id: int


ReplicaEvent = (
    StartService
    | BlobsReferenced
    | BlobsReleased
    | CollectBlobs
    | SnapshotLoaded
    | StartWait
    | CancelWait
)


class ServiceStarted(Message):
    error_text: str | None = None
    is_version_error: bool = False


class WaitFinished(Message):
    wait_id: int


class ServiceStatus(Message):
    problem: str | None = "the replica is checking its blobs"
    lost_blob_count: int = 0
    failure_count: int = 0
    bucket_conflict: str | None = None


ServiceEvent = ServiceStarted | WaitFinished | ServiceStatus


class GetHostState(Message):
    """Returns `HostState`."""


class HostState(Record):
    nonce: int
    logged_nonce: int | None
    gc_epoch: int
    replica_addresses: list[str]
    voter_indices: list[int]


class FindReferencedBlobs(Message):
    blob_ids: list[BlobId]


class ListReferencedBlobs(Message):
    after_id: BlobId
    limit: int


class GetInlineBlob(Message):
    run_id: RunId
    blob_id: BlobId


class ListTombstones(Message):
    after_epoch: int


class CheckRevocation(Message):
    credential_id: str


HostQuery = (
    GetHostState
    | FindReferencedBlobs
    | ListReferencedBlobs
    | GetInlineBlob
    | ListTombstones
    | CheckRevocation
    | CollectBlobs
)
