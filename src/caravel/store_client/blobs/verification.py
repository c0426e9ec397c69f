"""Checks a blob against its ID one chunk at a time."""

import asyncio
import hashlib

import xxhash

from caravel.protocol.errors import BlobTransferError
from caravel.protocol.identifiers import DIGEST_SIZE, BlobId, is_output_blob


def create_blob_hasher(blob_id: BlobId) -> tuple["xxhash.xxh3_128 | hashlib._Hash", bytes]:
    """Return a hash object, and its digest after the bytes of an intact blob."""
    if is_output_blob(blob_id):
        return xxhash.xxh3_128(), blob_id[1 : 1 + DIGEST_SIZE]
    return hashlib.sha256(), blob_id[1:]


class BlobVerifier:
    """The incremental form of `is_blob_intact`."""

    def __init__(self, blob_id: BlobId) -> None:
        self._hash, self._expected_digest = create_blob_hasher(blob_id)

    def add_chunk(self, data: bytes | memoryview) -> None:
        self._hash.update(data)

    def is_intact(self) -> bool:
        return self._hash.digest() == self._expected_digest

    def check_digest(self) -> None:
        if not self.is_intact():
            raise BlobTransferError(
                f"the data has digest={self._hash.hexdigest()}, but its blob ID has "
                f"digest={self._expected_digest.hex():.64}; the buffer changed during the upload"
            )


class VerifyingWriter:
    """The `BlobWriter` of a blob that is already durable. It stores nothing."""

    def __init__(self, blob_id: BlobId) -> None:
        self._verifier = BlobVerifier(blob_id)

    async def write_chunks(self, chunks: list[memoryview]) -> None:
        for chunk in chunks:
            await asyncio.to_thread(self._verifier.add_chunk, chunk)

    def read_range(self, offset: int, size: int) -> bytes:
        raise FileNotFoundError  # The caller then reads the durable blob.

    async def commit_blob(self) -> None:
        self._verifier.check_digest()

    async def abort_blob(self) -> None:
        pass


def check_blob(blob_id: BlobId, data: memoryview) -> None:
    verifier = BlobVerifier(blob_id)
    verifier.add_chunk(data)
    verifier.check_digest()
