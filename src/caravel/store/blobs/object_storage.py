"""Keeps a shard's blobs in an S3-compatible bucket that all its replicas share.

An object's name starts with the GC epoch at which it was written, and epoch `e` deletes only keys
below `e`. A delayed deletion therefore never removes an upload whose receipt is current.

An upload counts once its ETag matches the bytes that were sent, or else once it has been read back.
Each attempt has a key of its own, so a damaged one replaces no saved object.
"""

import asyncio
import contextlib
import errno
import hashlib
import itertools
import logging
import os
import random
import secrets
import time
from collections import OrderedDict, deque
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator, Mapping, Sequence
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
from caravel.store.blobs.host import BlobHost, LedgerView
from caravel.store.blobs.storage import FORMAT_VERSION, get_partition_name, parse_blob_names
from caravel.store_client.blobs.bucket_upload import put_object
from caravel.store_client.blobs.concurrency import run_pipelined
from caravel.store_client.blobs.verification import BlobVerifier, check_blob

try:
    from obstore import sign_async
    from obstore.exceptions import BaseError, PermissionDeniedError, UnauthenticatedError
    from obstore.store import S3Store
except ImportError as error:
    raise ConfigurationError(
        "[object_storage] needs obstore; run `pip install 'caravel-engine[s3]'`"
    ) from error

logger = logging.getLogger(__name__)

_CONCURRENT_REQUEST_COUNT = 16
_MIN_PART_SIZE = 5 * MIB  # S3's limits on a multipart upload.
_MAX_PART_COUNT = 10_000
_CONCURRENT_PART_COUNT = 4
_URL_LIFETIME = timedelta(minutes=10)
# obstore's timeout covers a whole request. The repeat of a failed multipart upload gets
# the longer one, which allows its concurrent parts 0.1 MB/s in all.
_REQUEST_TIMEOUT = timedelta(seconds=30)
_SLOW_PART_TIMEOUT = timedelta(minutes=5)
_PUT_RETRY_DELAYS_S = (0.05, 0.2, 0.8)  # S3 answers some requests of a healthy bucket with 503.
# A longer queue would be served after its senders have timed out and sent the same blobs again.
_MAX_QUEUED_BLOB_COUNT = 256
_PROBE_INTERVAL_S = 1.0
_PROBE_DATA = b"caravel"


class _AccessKey(msgspec.Struct, forbid_unknown_fields=True):
    access_key_id: str
    secret_access_key: str


class _StoredObject(NamedTuple):
    gc_epoch: int
    key: str
    size: int


@contextlib.contextmanager
def _hide_aws_variables() -> Iterator[None]:
    """obstore adds `AWS_*` variables to its arguments, and some take precedence over them."""
    variables = {name: os.environ.pop(name) for name in list(os.environ) if name.startswith("AWS_")}
    try:
        yield
    finally:
        os.environ.update(variables)


@_hide_aws_variables()
def open_bucket(
    config: ObjectStorageConfig, shard_prefix: str, directory_name: str = FORMAT_VERSION
) -> S3Store:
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
        prefix=f"{config.prefix.strip('/')}/{shard_prefix}/{directory_name}".lstrip("/"),
        endpoint=endpoint,
        region=config.region,
        access_key_id=key.access_key_id,
        secret_access_key=key.secret_access_key,
        disable_bulk_delete=True,  # Some services lack DeleteObjects.
        client_options={"allow_http": endpoint.startswith("http://"), "timeout": _REQUEST_TIMEOUT},
        # Clients retry until their own timeout, and can report only errors that reach them.
        retry_config={"max_retries": 3, "retry_timeout": timedelta(seconds=10)},
    )


@_hide_aws_variables()
def _replace_timeout(bucket: S3Store, timeout: timedelta) -> S3Store:
    options = (bucket.client_options or {}).copy()
    options["timeout"] = timeout
    return S3Store(
        prefix=bucket.prefix,
        config=bucket.config,
        client_options=options,
        retry_config=bucket.retry_config,
    )


@contextlib.contextmanager
def _translate_errors() -> Iterator[None]:
    try:
        yield
    except (BaseError, OSError, BlobTransferError) as error:
        summary = str(error).partition("\n\nDebug source")[0]
        raise OSError(errno.EIO, f"object storage failed: {summary:.1000}") from error


async def _verify_object(bucket: S3Store, key: str, blob_id: BlobId, size: int) -> None:
    """Read in ranges, so that no request's duration grows with `size`."""
    verifier = BlobVerifier(blob_id)

    async def read_range(start: int) -> memoryview:
        end = min(start + BLOB_CHUNK_SIZE, size)
        return memoryview(await bucket.get_range_async(key, start=start, end=end))

    async def add_chunk(data: memoryview) -> None:
        verifier.add_chunk(data)

    offsets = range(0, size, BLOB_CHUNK_SIZE)
    await run_pipelined(read_range, offsets, _CONCURRENT_PART_COUNT, add_chunk)
    if not verifier.is_intact():
        raise BlobTransferError(f"the upload of {key=} was damaged on its way to the bucket")


async def _verify_upload(bucket: S3Store, key: str, blob_id: BlobId, size: int) -> None:
    """Read a new object back, and delete it unless it is intact."""
    try:
        if (stored_size := (await bucket.head_async(key))["size"]) != size:
            raise BlobTransferError(f"the upload of {key=} has {stored_size=}, not {size=}")
        await _verify_object(bucket, key, blob_id, size)
    except BaseException:
        await bucket.delete_async(key)
        raise


async def _find_intact_object(
    bucket: S3Store, blob_id: BlobId, stored_objects: Sequence[_StoredObject]
) -> _StoredObject:
    for stored_object in stored_objects:
        with contextlib.suppress(BlobTransferError, FileNotFoundError):
            await _verify_object(bucket, stored_object.key, blob_id, stored_object.size)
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

    def __init__(
        self,
        bucket: S3Store,
        key: str,
        blob_id: BlobId,
        blob_size: int,
        verify_access: Callable[[], Awaitable[None]] | None = None,
    ) -> None:
        self._blob_id = blob_id
        self._blob_size = blob_size
        self._verify_access = verify_access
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
            if self._verify_access is not None:
                await self._verify_access()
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
                    await _verify_upload(bucket, key, self._blob_id, self._blob_size)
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
        self.access_problem: str | None = None  # The bucket refuses the key, or hides objects.
        self._bucket = bucket
        self._probe: asyncio.Task[OSError | None] | None = None
        self._queued_blob_count = 0
        self._timed_out_ids: deque[BlobId] = deque(maxlen=MAX_CACHED_OBJECT_KEY_COUNT)
        self._ledger = ledger
        self._host = host
        self._recent_objects: OrderedDict[BlobId, _StoredObject] = OrderedDict()
        self._selections: OrderedDict[tuple[_StoredObject, ...], asyncio.Task[_StoredObject]] = (
            OrderedDict()
        )
        self._uploads: set[asyncio.Task[Exception | None]] = set()

    async def find_durable_blobs(self, blob_ids: Sequence[BlobId]) -> list[BlobId]:
        durable_ids = []

        async def check_blob(blob_id: BlobId) -> None:
            # A log that was restored from a backup references objects that were deleted since.
            if await self._list_objects(blob_id):
                durable_ids.append(blob_id)

        # An unreferenced blob's object may be awaiting the deletion of an applied epoch.
        if referenced_ids := list(self._host.find_referenced_blobs(blob_ids)):
            await self.verify_access()
            with _translate_errors():
                await run_pipelined(check_blob, referenced_ids, _CONCURRENT_REQUEST_COUNT)
        return durable_ids

    async def verify_access(self) -> None:
        """Raise `OSError` until an object has been written, listed and read back once."""
        if self._probe is None or (self._probe.done() and self._probe.result() is not None):
            self._probe = asyncio.create_task(self._probe_bucket())
        if (error := await asyncio.shield(self._probe)) is not None:
            raise OSError(error.errno, error.strerror)

    async def probe_until_verified(self) -> None:
        """Report a wrong setting before the first upload."""
        for attempt_index in itertools.count():
            try:
                return await self.verify_access()
            except OSError as error:
                if attempt_index == 0:
                    logger.error("no blob can be saved yet: %s", error.strerror)
            await asyncio.sleep(_PROBE_INTERVAL_S)

    async def _probe_bucket(self) -> OSError | None:
        prefix = f"probe-{secrets.token_hex(8)}"
        key = f"{prefix}/object"
        try:
            with _translate_errors():
                await self._bucket.put_async(key, _PROBE_DATA)
        except OSError as error:
            await self._check_access_key(key)
            return error
        try:
            with _translate_errors():
                keys = [item["path"] for item in await self._bucket.list(prefix).collect_async()]
                data = bytes(await (await self._bucket.get_async(key)).bytes_async())
                if (keys, data) != ([key], _PROBE_DATA):
                    raise BlobTransferError(f"a new object is listed as {keys=} with {data=}")
        except OSError as error:
            self.access_problem = (
                "the bucket accepts an object, but does not list and return it; check that "
                "`endpoint` omits the bucket's name, that `bucket` has no path, and that the "
                f"access key may list and read: {error.strerror}"
            )
            return OSError(errno.EIO, self.access_problem)
        finally:
            with contextlib.suppress(BaseError, OSError):
                await self._bucket.delete_async(key)
        self.access_problem = None
        return None

    async def _check_access_key(self, key: str) -> None:
        """A bucket that is down, or that refuses only writes, is no fault of this replica."""
        try:
            with _translate_errors():
                await self._bucket.get_async(key)
        except OSError as error:
            if isinstance(error.__cause__, PermissionDeniedError | UnauthenticatedError):
                self.access_problem = (
                    f"the bucket refuses the access key of `credentials_file`: {error.strerror}"
                )

    async def write_blobs(self, blobs: Mapping[BlobId, memoryview]) -> None:
        async def write_blob(blob_id: BlobId) -> None:
            for delay_s in _PUT_RETRY_DELAYS_S:
                with contextlib.suppress(BlobTransferError):
                    return await self._put_blob(blob_id, blobs[blob_id])
                await asyncio.sleep(delay_s * random.uniform(0.5, 1.5))
            await self._put_blob(blob_id, blobs[blob_id])

        for blob_id, data in blobs.items():
            check_blob(blob_id, data)
        await self.verify_access()
        blob_ids = list(blobs.keys() - await self.find_durable_blobs(list(blobs)))
        if blob_ids and self._queued_blob_count >= _MAX_QUEUED_BLOB_COUNT:
            raise BlobTransferError(
                f"object storage is busy with blob_count={self._queued_blob_count}; try again"
            )
        self._queued_blob_count += len(blob_ids)
        try:
            with _translate_errors():
                await run_pipelined(write_blob, blob_ids, _CONCURRENT_REQUEST_COUNT)
        finally:
            self._queued_blob_count -= len(blob_ids)

    async def _put_blob(self, blob_id: BlobId, data: memoryview) -> None:
        # obstore cannot send `Content-MD5`, the one checksum that every service verifies.
        key = self._build_key(blob_id)
        url = await sign_async(self._bucket, "PUT", key, _URL_LIFETIME)
        if not await put_object(url, blob_id, data):
            await _verify_upload(self._bucket, key, blob_id, len(data))

    def open_writer(self, blob_id: BlobId, blob_size: int) -> ObjectWriter:
        if len(self._uploads) >= MAX_MULTIPART_UPLOAD_COUNT:
            raise BlobTransferError(
                f"object storage is busy with max_upload_count={MAX_MULTIPART_UPLOAD_COUNT} "
                "uploads; try again"
            )
        key = self._build_key(blob_id)
        is_repeat, start_time = blob_id in self._timed_out_ids, time.monotonic()
        bucket = _replace_timeout(self._bucket, _SLOW_PART_TIMEOUT) if is_repeat else self._bucket
        writer = ObjectWriter(bucket, key, blob_id, blob_size, self.verify_access)

        def record_timeout(task: asyncio.Task[Exception | None]) -> None:
            is_failed = not task.cancelled() and (task.exception() or task.result())
            if is_failed and time.monotonic() - start_time > _REQUEST_TIMEOUT.total_seconds():
                self._timed_out_ids.append(blob_id)

        writer.task.add_done_callback(record_timeout)
        self._uploads.add(writer.task)
        writer.task.add_done_callback(self._uploads.discard)
        return writer

    async def sign_upload(self, blob_id: BlobId) -> str:
        await self.verify_access()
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

    async def delete_blobs(self, tombstones: Mapping[BlobId, int]) -> dict[BlobId, str]:
        errors: dict[BlobId, str] = {}

        async def delete_blob(blob_id: BlobId) -> None:
            for stored_object in await self._list_objects(blob_id):
                if stored_object.gc_epoch < tombstones[blob_id]:
                    try:
                        await self._bucket.delete_async(stored_object.key)
                    except (BaseError, OSError) as error:
                        errors[blob_id] = f"{error!s:.300}"

        with _translate_errors():
            await run_pipelined(delete_blob, list(tombstones), _CONCURRENT_REQUEST_COUNT)
        return errors

    async def list_partition(self, partition_index: int) -> list[BlobId]:
        names: set[str] = set()
        with _translate_errors():
            async for page in self._bucket.list(f"{partition_index:02x}"):
                key_parts = (metadata["path"].split("/") for metadata in page)
                names.update(parts[1] for parts in key_parts if len(parts) == 3)
        return parse_blob_names(partition_index, names)

    def _build_key(self, blob_id: BlobId) -> str:
        return f"{_build_key_prefix(blob_id)}/{self._ledger.gc_epoch}.{secrets.token_hex(8)}"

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
        """Skip the damaged uploads beside the intact one. Not every service's ETags differ."""
        if len(stored_objects) == 1:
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
            _StoredObject(int(epoch_text), metadata["path"], metadata["size"])
            for metadata in await self._bucket.list(_build_key_prefix(blob_id)).collect_async()
            if (epoch_text := PurePosixPath(metadata["path"]).stem).isdecimal()
            and PurePosixPath(metadata["path"]).parent.name == blob_id.hex()
        ]


def _build_key_prefix(blob_id: BlobId) -> str:
    return f"{get_partition_name(blob_id)}/{blob_id.hex()}"
