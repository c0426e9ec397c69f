"""Keeps a shard's blobs in an S3-compatible bucket that all its replicas share.

An object's name starts with the GC epoch at which it was written, and epoch `e` deletes only keys
below `e`. A delayed deletion therefore never removes an upload whose receipt is current.

An upload counts once its ETag matches the bytes that were sent, or else once it has been read back.
"""

import asyncio
import contextlib
import errno
import hashlib
import os
import secrets
from collections import OrderedDict
from collections.abc import AsyncIterator, Iterator, Mapping, Sequence
from datetime import timedelta
from pathlib import Path, PurePosixPath
from typing import Any, NamedTuple

import msgspec

from caravel.configuration.cluster_file import ObjectStorageConfig
from caravel.protocol.blob_messages import Chunk
from caravel.protocol.errors import BlobTransferError, ConfigurationError
from caravel.protocol.identifiers import BlobId
from caravel.protocol.limits import (
    BLOB_CHUNK_SIZE,
    MAX_CACHED_OBJECT_KEY_COUNT,
    MAX_MULTIPART_UPLOAD_COUNT,
    MIB,
)
from caravel.store.blobs.bucket_upload import put_object
from caravel.store.blobs.concurrency import run_pipelined
from caravel.store.blobs.host import BlobHost, LedgerView
from caravel.store.blobs.storage import FORMAT_VERSION, get_partition_name
from caravel.store.blobs.verification import BlobVerifier

try:
    from obstore import sign_async
    from obstore.exceptions import BaseError
    from obstore.store import S3Store
except ImportError as error:
    raise ConfigurationError(
        "[object_storage] needs obstore; run `pip install 'caravel-engine[s3]'`"
    ) from error

_CONCURRENT_REQUEST_COUNT = 16
_MIN_PART_SIZE = 5 * MIB  # S3's limits on a multipart upload.
_MAX_PART_COUNT = 10_000
_CONCURRENT_PART_COUNT = 4
_URL_LIFETIME = timedelta(minutes=10)


class _AccessKey(msgspec.Struct, forbid_unknown_fields=True):
    access_key_id: str
    secret_access_key: str


class _StoredObject(NamedTuple):
    gc_epoch: int
    key: str
    size: int
    etag: str


@contextlib.contextmanager
def _hide_aws_variables() -> Iterator[None]:
    """obstore adds `AWS_*` variables to its arguments, and some take precedence over them."""
    variables = {name: os.environ.pop(name) for name in list(os.environ) if name.startswith("AWS_")}
    try:
        yield
    finally:
        os.environ.update(variables)


@_hide_aws_variables()
def open_bucket(config: ObjectStorageConfig, shard_prefix: str) -> S3Store:
    try:
        text = Path(config.credentials_file).read_text("utf-8-sig")
        key = msgspec.toml.decode(text, type=_AccessKey)
    except (OSError, ValueError, msgspec.DecodeError) as error:
        raise ConfigurationError(
            f"cannot read credentials_file={config.credentials_file}: {error}; it must be a TOML "
            "file with access_key_id and secret_access_key"
        ) from None
    endpoint = config.endpoint or f"https://s3.{config.region}.amazonaws.com"
    return S3Store(
        config.bucket,
        prefix=f"{config.prefix.strip('/')}/{shard_prefix}/{FORMAT_VERSION}".lstrip("/"),
        endpoint=endpoint,
        region=config.region,
        access_key_id=key.access_key_id,
        secret_access_key=key.secret_access_key,
        disable_bulk_delete=True,  # Some services lack DeleteObjects.
        client_options={"allow_http": endpoint.startswith("http://")},
        # Clients retry until their own timeout, and can report only errors that reach them.
        retry_config={"max_retries": 2, "retry_timeout": timedelta(seconds=10)},
    )


@contextlib.contextmanager
def _translate_errors() -> Iterator[None]:
    try:
        yield
    except (BaseError, OSError, BlobTransferError) as error:
        summary = str(error).partition("\n\nDebug source")[0]
        raise OSError(errno.EIO, f"object storage failed: {summary:.1000}") from error


async def _verify_object(bucket: S3Store, key: str, blob_id: BlobId) -> None:
    verifier = BlobVerifier(blob_id)
    async for chunk in (await bucket.get_async(key)).stream(BLOB_CHUNK_SIZE):
        verifier.add_chunk(memoryview(chunk))
    if not verifier.is_intact():
        raise BlobTransferError(f"the upload of {key=} was damaged on its way to the bucket")


async def _find_intact_object(
    bucket: S3Store, blob_id: BlobId, stored_objects: Sequence[_StoredObject]
) -> _StoredObject:
    for stored_object in stored_objects:
        with contextlib.suppress(BlobTransferError, FileNotFoundError):
            await _verify_object(bucket, stored_object.key, blob_id)
            return stored_object
    raise BlobTransferError(f"every object of blob_id={blob_id.hex()} is damaged")


async def _delete_duplicates(bucket: S3Store, key: str, etag: str) -> None:
    """Keep the intact object with the greatest key, which no concurrent call deletes."""
    path = PurePosixPath(key)
    intact_keys = sorted(
        metadata["path"]
        for metadata in await bucket.list(str(path.parent)).collect_async()
        if PurePosixPath(metadata["path"]).stem == path.stem and _get_etag(metadata) == etag
    )
    for duplicate_key in intact_keys[:-1]:
        await bucket.delete_async(duplicate_key)


def _get_etag(metadata: Mapping[str, Any]) -> str:
    return str(metadata["e_tag"]).strip('"')


class _MultipartChecksum:
    """S3's ETag of a multipart upload: the MD5 digest of its parts' digests, and their count."""

    def __init__(self, part_size: int) -> None:
        self._part_size = part_size
        self._parts: list[hashlib._Hash] = []
        self._free_size = 0  # In the last part.

    def add_chunk(self, data: memoryview) -> None:
        while data:
            if self._free_size == 0:
                self._parts.append(hashlib.md5(usedforsecurity=False))
                self._free_size = self._part_size
            size = min(len(data), self._free_size)
            self._parts[-1].update(data[:size])
            data, self._free_size = data[size:], self._free_size - size

    def compute_etag(self) -> str:
        digests = b"".join(part.digest() for part in self._parts)
        return f"{hashlib.md5(digests, usedforsecurity=False).hexdigest()}-{len(self._parts)}"


class ObjectWriter:
    """Streams one multipart upload. obstore aborts the upload when its input raises.

    Some services store a damaged part despite its signed hash. `key` must therefore be unique, so
    that such an object replaces no other and can be deleted.
    """

    def __init__(self, bucket: S3Store, key: str, blob_id: BlobId, blob_size: int) -> None:
        self._blob_id = blob_id
        self._part_size = max(_MIN_PART_SIZE, blob_size // _MAX_PART_COUNT + 1)
        self._checksum = _MultipartChecksum(self._part_size)
        self._verifier = BlobVerifier(blob_id)
        self._chunks: asyncio.Queue[memoryview | None] = asyncio.Queue()  # None ends the input.
        self._is_verified = False
        self.task = asyncio.create_task(self._upload_object(bucket, key))

    def read_range(self, offset: int, size: int) -> bytes:
        raise BlobTransferError("replicas that share object storage relay no blob")

    async def write_chunks(self, chunks: list[memoryview]) -> None:
        for data in chunks:
            self._verifier.add_chunk(data)
            self._chunks.put_nowait(data)
        consumed = asyncio.create_task(self._chunks.join())
        try:
            await asyncio.wait([consumed, self.task], return_when=asyncio.FIRST_COMPLETED)
        finally:
            consumed.cancel()
        if self.task.done():
            await self._wait_for_upload()

    async def commit_blob(self) -> None:
        self._verifier.check_digest()
        self._is_verified = True
        self._chunks.put_nowait(None)
        await self._wait_for_upload()

    async def abort_blob(self) -> None:
        self._chunks.put_nowait(None)

    async def _wait_for_upload(self) -> None:
        if (error := await asyncio.shield(self.task)) is not None:
            raise error

    async def _upload_object(self, bucket: S3Store, key: str) -> Exception | None:
        try:
            with _translate_errors():
                result = await bucket.put_async(
                    key,
                    self._iterate_chunks(),
                    use_multipart=True,
                    chunk_size=self._part_size,
                    max_concurrency=_CONCURRENT_PART_COUNT,
                )
                if _get_etag(result) == (etag := self._checksum.compute_etag()):
                    await _delete_duplicates(bucket, key, etag)
                else:
                    try:
                        await _verify_object(bucket, key, self._blob_id)
                    except BaseException:
                        await bucket.delete_async(key)
                        raise
        except OSError as error:
            return error
        return None

    async def _iterate_chunks(self) -> AsyncIterator[memoryview]:
        while (data := await self._chunks.get()) is not None:
            await asyncio.to_thread(self._checksum.add_chunk, data)
            self._chunks.task_done()
            yield data
        if not self._is_verified:
            raise BlobTransferError("the upload was aborted")


class ObjectStorage:
    """A `BlobStorage`. It needs listings that include every completed write, as S3's do."""

    def __init__(self, bucket: S3Store, ledger: LedgerView, host: BlobHost) -> None:
        self._bucket = bucket
        self._ledger = ledger
        self._host = host
        self._recent_objects: OrderedDict[BlobId, _StoredObject] = OrderedDict()
        self._selections: OrderedDict[tuple[_StoredObject, ...], asyncio.Task[_StoredObject]] = (
            OrderedDict()
        )
        self._uploads: set[asyncio.Task[Exception | None]] = set()

    async def find_durable_blobs(self, blob_ids: Sequence[BlobId]) -> list[BlobId]:
        # An unreferenced blob's object may be awaiting the deletion of an applied epoch.
        return list(self._host.find_referenced_blobs(blob_ids))

    async def write_blobs(self, blobs: Mapping[BlobId, memoryview]) -> None:
        async def write_blob(blob_id: BlobId) -> None:
            # obstore cannot send `Content-MD5`, the one checksum that every service verifies.
            key = self._build_key(blob_id)
            url = await sign_async(self._bucket, "PUT", key, _URL_LIFETIME)
            if not await put_object(url, blob_id, blobs[blob_id]):
                await _verify_object(self._bucket, key, blob_id)

        with _translate_errors():
            await run_pipelined(write_blob, list(blobs), _CONCURRENT_REQUEST_COUNT)

    def open_writer(self, blob_id: BlobId, blob_size: int) -> ObjectWriter:
        if len(self._uploads) >= MAX_MULTIPART_UPLOAD_COUNT:
            raise BlobTransferError(
                f"object storage is busy with max_upload_count={MAX_MULTIPART_UPLOAD_COUNT} "
                "uploads; try again"
            )
        key = f"{self._build_key(blob_id)}.{secrets.token_hex(8)}"
        writer = ObjectWriter(self._bucket, key, blob_id, blob_size)
        self._uploads.add(writer.task)
        writer.task.add_done_callback(self._uploads.discard)
        return writer

    async def sign_upload(self, blob_id: BlobId) -> str:
        with _translate_errors():
            return await sign_async(self._bucket, "PUT", self._build_key(blob_id), _URL_LIFETIME)

    async def read_chunk(self, blob_id: BlobId, offset: int, size: int) -> Chunk | None:
        with _translate_errors():
            # Each read looks its object up once, so a key that was deleted is not used again.
            stored_object = self._recent_objects.get(blob_id) if offset else None
            stored_object = stored_object or await self._find_readable_object(blob_id)
            if stored_object is None:
                return None
            key, blob_size = stored_object.key, stored_object.size
            if offset >= blob_size:
                return Chunk(blob_size, memoryview(b""))
            end = min(blob_size, offset + size)
            data = await self._bucket.get_range_async(key, start=offset, end=end)
            return Chunk(blob_size, memoryview(data))

    async def delete_blobs(self, tombstones: Mapping[BlobId, int]) -> None:
        async def delete_blob(blob_id: BlobId) -> None:
            for stored_object in await self._list_objects(blob_id):
                if stored_object.gc_epoch < tombstones[blob_id]:
                    await self._bucket.delete_async(stored_object.key)

        with _translate_errors():
            await run_pipelined(delete_blob, list(tombstones), _CONCURRENT_REQUEST_COUNT)

    async def list_partition(self, partition_index: int) -> list[BlobId]:
        blob_ids = set()
        with _translate_errors():
            async for page in self._bucket.list(f"{partition_index:02x}"):
                for metadata in page:
                    with contextlib.suppress(ValueError):
                        blob_ids.add(bytes.fromhex(metadata["path"].split("/")[1]))
        return list(blob_ids)

    def _build_key(self, blob_id: BlobId) -> str:
        return f"{_build_key_prefix(blob_id)}/{self._ledger.gc_epoch}"

    async def _find_readable_object(self, blob_id: BlobId) -> _StoredObject | None:
        stored_objects = tuple(sorted(await self._list_objects(blob_id), reverse=True))
        if not stored_objects:
            return None
        stored_object = await self._select_object(blob_id, stored_objects)
        if stored_object.size > BLOB_CHUNK_SIZE:
            self._recent_objects[blob_id] = stored_object
            if len(self._recent_objects) > MAX_CACHED_OBJECT_KEY_COUNT:
                self._recent_objects.popitem(last=False)
        return stored_object

    async def _select_object(
        self, blob_id: BlobId, stored_objects: tuple[_StoredObject, ...]
    ) -> _StoredObject:
        """Skip the damaged uploads that a killed replica left beside the intact one."""
        if len({stored_object.etag for stored_object in stored_objects}) == 1:
            return stored_objects[0]
        task = self._selections.get(stored_objects)
        if task is None or (task.done() and task.exception()):
            task = asyncio.create_task(_find_intact_object(self._bucket, blob_id, stored_objects))
            self._selections[stored_objects] = task
            if len(self._selections) > MAX_CACHED_OBJECT_KEY_COUNT:
                self._selections.popitem(last=False)
        return await asyncio.shield(task)  # A large blob can outlast its reader's timeout.

    async def _list_objects(self, blob_id: BlobId) -> list[_StoredObject]:
        return [
            _StoredObject(int(epoch_text), metadata["path"], metadata["size"], _get_etag(metadata))
            for metadata in await self._bucket.list(_build_key_prefix(blob_id)).collect_async()
            if (epoch_text := PurePosixPath(metadata["path"]).stem).isdecimal()
        ]


def _build_key_prefix(blob_id: BlobId) -> str:
    return f"{get_partition_name(blob_id)}/{blob_id.hex()}"
