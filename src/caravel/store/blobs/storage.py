"""The interface that a replica's disk and object storage both implement."""

import contextlib
from collections.abc import Iterable, Mapping, Sequence
from typing import Protocol

from caravel.protocol.blob_messages import Chunk, DiskSpace
from caravel.protocol.identifiers import BlobId, is_content_blob, is_output_blob

FORMAT_VERSION = "v1"
PARTITION_COUNT = 256
_OUTPUT_BLOB_ID_SIZE = 23


def get_partition_name(blob_id: BlobId) -> str:
    """Return the first digest byte of `blob_id` in hexadecimal."""
    return blob_id[1:2].hex()


def is_valid_blob_id(blob_id: BlobId) -> bool:
    is_output = is_output_blob(blob_id) and len(blob_id) == _OUTPUT_BLOB_ID_SIZE
    return is_output or is_content_blob(blob_id)


def parse_blob_names(partition_index: int, names: Iterable[str]) -> list[BlobId]:
    """Return the blobs among a partition's `names`. Other programs may have added any name."""
    blob_ids = set()
    for name in names:
        with contextlib.suppress(ValueError):
            blob_id = bytes.fromhex(name)
            if blob_id.hex() == name and is_valid_blob_id(blob_id):
                blob_ids.add(blob_id)
    return [blob_id for blob_id in blob_ids if blob_id[1] == partition_index]


class BlobWriter(Protocol):
    """Writes one blob, which stays invisible until it is committed."""

    async def write_chunks(self, chunks: list[memoryview]) -> None: ...

    def read_range(self, offset: int, size: int) -> bytes:
        """Return bytes that were just written, and so are in the page cache."""

    async def commit_blob(self) -> None:
        """Verify the blob's digest, then make the blob durable."""

    async def abort_blob(self) -> None:
        """Discard an uncommitted blob. It never raises, and may repeat or overlap other calls."""


class BlobStorage(Protocol):
    """Failures raise `OSError` or `BlobTransferError`."""

    async def find_durable_blobs(self, blob_ids: Sequence[BlobId]) -> list[BlobId]:
        """Return those of `blob_ids` that a receipt may cover without an upload."""

    async def write_blobs(self, blobs: Mapping[BlobId, memoryview]) -> None:
        """Verify `blobs` and make them durable."""

    def open_writer(self, blob_id: BlobId, blob_size: int) -> BlobWriter: ...

    async def measure_disk(self) -> DiskSpace: ...

    async def read_chunk(self, blob_id: BlobId, offset: int, size: int) -> Chunk | None: ...

    async def delete_blobs(self, tombstones: Mapping[BlobId, int]) -> dict[BlobId, str]:
        """Delete each blob for the GC epoch that it maps to, and return the errors of single blobs.

        An error of the whole storage is raised instead.
        """

    async def list_partition(self, partition_index: int) -> list[BlobId]: ...
