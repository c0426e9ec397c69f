"""Messages of the channel that moves durable blobs to and from a store replica."""

from typing import Annotated

from msgspec import Meta

from caravel.protocol.identifiers import DIGEST_SIZE, BlobId, RunId
from caravel.protocol.limits import MAX_BLOB_BATCH_COUNT, MAX_DIRECT_BUCKET_UPLOAD_SIZE
from caravel.protocol.structs import FrozenRecord, Message
from caravel.protocol.tasks import BlobReceipt

BLOB_CHANNEL = "blob"
# Sent before TLS, so that a replica can pass the connection to its blob process.
BLOB_CONNECTION_PREFIX = b"B"
READ_TOKEN_SIZE = 16

# A blob ID becomes a file name, so its length is checked when it is decoded.
CheckedBlobId = Annotated[BlobId, Meta(min_length=1 + DIGEST_SIZE, max_length=64)]
BlobIdBatch = Annotated[list[CheckedBlobId], Meta(max_length=MAX_BLOB_BATCH_COUNT)]
Size = Annotated[int, Meta(ge=0, lt=1 << 62)]
PositiveSize = Annotated[int, Meta(gt=0, lt=1 << 62)]


class ReadChunk(Message):
    """Returns `Chunk` or `BlobMissing`. `run_id` names the plan that may have the blob inline."""

    run_id: RunId | None
    blob_id: CheckedBlobId
    offset: Size
    read_token: bytes = b""  # Required of the role "user". See `store.read_tokens`.
    disk_timeout_s: float | None = None  # After this, the reader would rather try another replica.


class FindBlobs(Message):
    """Returns `BlobsSaved` for those of `blob_ids` that are already durable.

    The role "user" learns this only of the blobs that it has uploaded before.
    """

    blob_ids: BlobIdBatch
    read_tokens: dict[CheckedBlobId, bytes] = {}


class WriteBlobs(Message):
    """Saves blobs that together fit in one chunk. Returns `BlobsSaved`."""

    blobs: Annotated[dict[CheckedBlobId, memoryview], Meta(max_length=MAX_BLOB_BATCH_COUNT)]


class UploadBlob(Message):
    """Answered with `Grant` messages, and at the end with `BlobsSaved`."""

    upload_id: int
    blob_id: CheckedBlobId
    blob_size: PositiveSize
    available_size: Size
    is_background: bool
    read_token: bytes = b""  # Without it, the role "user" must also send a blob that is stored.
    result_size: Size = 0  # An estimate of its run's uploads to all shards. Less goes first.


class RelayBlob(Message):
    """Sends a stored or arriving blob on to a peer. Returns its `BlobsSaved`, or `RelayFailed`."""

    blob_id: CheckedBlobId
    blob_size: PositiveSize
    peer_address: str
    result_size: Size = 0  # See `UploadBlob`.


class SignUpload(Message):
    """Returns `SignedUpload`. Only for nodes, and only with object storage."""

    blob_id: CheckedBlobId
    blob_size: Annotated[int, Meta(ge=0, le=MAX_DIRECT_BUCKET_UPLOAD_SIZE)]


class Ping(Message):
    """Returns itself."""


class MeasureDisk(Message):
    """Returns `DiskSpace`."""


class DiskSpace(Message):
    free_size: int
    total_size: int
    # Of the blobs that it has refused for lack of space in the last seconds.
    refused_namespaces: list[bytes] = []


class MeasureBacklog(Message):
    """Returns `BlobBacklog`. Only for nodes."""

    blob_size: Size


class BlobBacklog(Message):
    duration_s: float  # Until the replica would have received its pending uploads and this blob.
    has_space: bool


class GetBucketClaim(Message):
    """Returns `BucketClaim`. Only for nodes, and only with object storage."""


class BucketClaim(Message):
    """Under this replica's bucket prefix, the content of `key` starts with `start_id`."""

    key: str
    start_id: str  # Random for each process.
    is_bound: bool  # Whether the replica refuses any prefix that lacks `key`.
    swept_epoch: int | None  # None unless the replica has verified its access to the bucket.


RequestBody = (
    Ping
    | MeasureDisk
    | MeasureBacklog
    | GetBucketClaim
    | ReadChunk
    | FindBlobs
    | WriteBlobs
    | UploadBlob
    | RelayBlob
    | SignUpload
)


class BlobRequest(Message):
    request_id: int
    body: RequestBody
    is_sole_recipient: bool  # No other replica receives this upload.


class WriteChunk(Message):
    upload_id: int
    data: memoryview


class DataAvailable(Message):
    upload_id: int
    available_size: Size


class AbortUpload(Message):
    upload_id: int


class ReportCorruption(Message):
    """The chunks that the replica served for `blob_id` did not match its digest."""

    blob_id: CheckedBlobId


class RequestCollection(Message):
    """A follower's `CollectBlobs` command, which only the leader can propose."""

    blob_ids: BlobIdBatch
    revocation_id: int = 0
    swept_epoch: int = 0


class SavedObject(FrozenRecord, frozen=True):
    blob_id: CheckedBlobId
    key: Annotated[str, Meta(max_length=256)]
    size: Size


class ObjectsSaved(Message):
    """The bucket has verified these objects. Only from nodes, and only with object storage."""

    objects: Annotated[list[SavedObject], Meta(max_length=MAX_BLOB_BATCH_COUNT)]
    needs_forwarding: bool = False  # To the shard's other replicas.


ClientToBlobServer = (
    BlobRequest
    | WriteChunk
    | DataAvailable
    | AbortUpload
    | ReportCorruption
    | RequestCollection
    | ObjectsSaved
)


class Chunk(Message):
    blob_size: Size
    data: memoryview
    is_from_bucket: bool = False  # Its latency needs more requests in flight.


class BlobMissing(Message):
    pass


class RelayFailed(Message):
    reason: str


class ObjectUrls(Message):
    put_url: str
    deletion_url: str


class MultipartUrls(Message):
    part_size: int
    part_urls: list[str]
    completion_url: str
    abort_url: str


class SignedUpload(Message):
    key: str
    urls: ObjectUrls | MultipartUrls
    receipt: BlobReceipt  # It holds once the bucket has verified the upload.


class BlobsSaved(Message):
    blob_ids: BlobIdBatch
    receipt: BlobReceipt
    read_tokens: dict[CheckedBlobId, bytes] = {}  # For the role "user", whose plans need them.


class SoleRecipientRequired(Message):
    """The replicas share object storage, so an upload goes to one of them only."""


class RequestRefused(Message):
    reason: str
    is_disk_full: bool = False


BlobResult = (
    Chunk
    | BlobMissing
    | Ping
    | DiskSpace
    | BlobBacklog
    | BucketClaim
    | RelayFailed
    | SignedUpload
    | BlobsSaved
    | SoleRecipientRequired
    | RequestRefused
)


class BlobReply(Message):
    request_id: int
    result: BlobResult


class KeepAlive(Message):
    """Sent while requests are pending, so that a slow disk is not taken for a paused replica."""


class Grant(Message):
    """The sender may now send the blob's first `granted_size` bytes."""

    upload_id: int
    granted_size: int


BlobServerToClient = BlobReply | Grant | KeepAlive
