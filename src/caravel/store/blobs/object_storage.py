"""Keeps a shard's blobs in an S3-compatible bucket that all its replicas share.

An object's name starts with the GC epoch at which it was written, and epoch `e` deletes only keys
below `e`. A delayed deletion therefore never removes an upload whose receipt is current.

An upload counts once its ETag matches the bytes that were sent, or else once it has been read back.
Each attempt has a key of its own, so a damaged one replaces no saved object.
"""

import asyncio
import contextlib
import errno
import functools
import itertools
import logging
import os
import secrets
from collections import OrderedDict
from collections.abc import Callable, Iterator, Mapping, Sequence
from datetime import timedelta
from pathlib import Path, PurePosixPath

import msgspec

from caravel.configuration.cluster_file import ObjectStorageConfig
from caravel.configuration.toml_text import parse_toml
from caravel.protocol.blob_messages import Chunk, MultipartUrls, ObjectUrls, SavedObject
from caravel.protocol.errors import BlobTransferError, ConfigurationError
from caravel.protocol.identifiers import BlobId
from caravel.protocol.limits import (
    MAX_CONCURRENT_BUCKET_READS,
    MAX_CONCURRENT_BUCKET_UPLOADS,
    MAX_MULTIPART_UPLOAD_COUNT,
)
from caravel.store.blobs.host import BlobHost, LedgerView
from caravel.store.blobs.object_keys import ObjectKeyCache
from caravel.store.blobs.storage import FORMAT_VERSION, get_partition_name, parse_blob_names
from caravel.store_client.blobs.bucket_upload import put_object
from caravel.store_client.blobs.concurrency import run_pipelined
from caravel.store_client.blobs.hedging import RequestHedger
from caravel.store_client.blobs.link import BlobLink
from caravel.store_client.blobs.verification import check_blob

try:
    from obstore.exceptions import BaseError, PermissionDeniedError, UnauthenticatedError
    from obstore.store import S3Store

    from caravel.store.blobs.bucket_requests import BucketReader
    from caravel.store.blobs.bucket_requests import translate_errors as translate_errors
    from caravel.store.blobs.bucket_signing import MIN_PART_SIZE, sign_put, start_multipart_upload
    from caravel.store.blobs.object_writer import ObjectWriter
except ImportError as error:
    raise ConfigurationError(
        "[object_storage] needs obstore and botocore; run `pip install 'caravel-engine[s3]'`"
    ) from error

logger = logging.getLogger(__name__)

_CONCURRENT_REQUEST_COUNT = 16
_REQUEST_TIMEOUT = timedelta(seconds=30)  # obstore's timeout covers a whole request.
_MAX_SINGLE_PUT_SIZE = 2 * MIN_PART_SIZE  # A multipart upload takes two more round trips.
_MAX_SELECTION_COUNT = 4096
# A longer queue would be served after its senders have timed out and sent the same blobs again.
_MAX_QUEUED_BLOB_COUNT = 256
_PROBE_INTERVAL_S = 1.0
_PROBE_DATA = b"caravel"


class _AccessKey(msgspec.Struct, forbid_unknown_fields=True):
    access_key_id: str
    secret_access_key: str

    def __post_init__(self) -> None:
        for name in self.__struct_fields__:
            setattr(self, name, value := getattr(self, name).strip())
            if not (value and value.isascii() and value.isprintable()):
                raise ValueError(f"{name} must be printable ASCII text, and not empty")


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
        key = msgspec.convert(parse_toml(text), _AccessKey)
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
        client_options={
            "allow_http": endpoint.lower().startswith("http://"),
            "timeout": _REQUEST_TIMEOUT,
        },
        # Clients retry until their own timeout, and can report only errors that reach them.
        retry_config={"max_retries": 3, "retry_timeout": timedelta(seconds=10)},
    )


class ObjectStorage:
    """A `BlobStorage`. It needs listings that include every completed write, as S3's do."""

    def __init__(
        self,
        bucket: S3Store,
        ledger: LedgerView,
        host: BlobHost,
        get_peer_links: Callable[[], list[BlobLink]],
    ) -> None:
        self.keys = ObjectKeyCache(get_peer_links)
        self.access_problem: str | None = None  # Why the bucket's settings cannot work.
        self._bucket = bucket
        self._reader = BucketReader(bucket)
        self._hedger = RequestHedger(MAX_CONCURRENT_BUCKET_UPLOADS)
        # Separate, so that neither a worker nor a deletion waits for this replica's own uploads.
        self._signing_hedger = RequestHedger(MAX_CONCURRENT_BUCKET_READS)
        self._deletion_hedger = RequestHedger(_CONCURRENT_REQUEST_COUNT)
        self._probe: asyncio.Task[OSError | None] | None = None
        self._queued_blob_count = 0
        self._ledger = ledger
        self._host = host
        self._selections = OrderedDict[tuple[SavedObject, ...], asyncio.Task[SavedObject]]()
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
            with translate_errors():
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
            with translate_errors():
                await self._bucket.put_async(key, _PROBE_DATA)
        except OSError as error:
            await self._check_settings(key)
            return error
        try:
            with translate_errors():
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

    async def _check_settings(self, key: str) -> None:
        """A bucket that is down, or that refuses only writes, is no fault of this replica."""
        try:
            with translate_errors():
                await self._bucket.get_async(key)
        except OSError as error:
            if isinstance(error.__cause__, PermissionDeniedError | UnauthenticatedError):
                self.access_problem = (
                    f"the bucket refuses the access key of `credentials_file`: {error.strerror}"
                )
            # obstore raises `FileNotFoundError` for a missing key too, with S3's reply as its text.
            elif "<Code>NoSuchBucket</Code>" in str(error):
                self.access_problem = (
                    f"bucket={self._bucket.config['bucket']!r} does not exist; create it, or "
                    "correct `bucket` and `endpoint` in the cluster file and restart the replica"
                )

    async def write_blobs(self, blobs: Mapping[BlobId, memoryview]) -> None:
        saved_objects: list[SavedObject] = []

        async def write_blob(blob_id: BlobId) -> None:
            request = functools.partial(self._put_blob, blob_id, blobs[blob_id])
            saved_objects.append(await self._hedger.run_request(request, len(blobs[blob_id])))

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
            with translate_errors():
                await run_pipelined(write_blob, blob_ids, _CONCURRENT_REQUEST_COUNT)
        finally:
            self._queued_blob_count -= len(blob_ids)
            self.keys.add_objects(saved_objects, needs_forwarding=True)

    async def _put_blob(self, blob_id: BlobId, data: memoryview) -> SavedObject:
        # obstore cannot send `Content-MD5`, the one checksum that every service verifies.
        item = SavedObject(blob_id, self._build_key(blob_id), len(data))
        if not await put_object(await sign_put(self._bucket, item.key), blob_id, data):
            await self._reader.verify_upload(item)
        return item

    def open_writer(self, blob_id: BlobId, blob_size: int) -> ObjectWriter:
        if len(self._uploads) >= MAX_MULTIPART_UPLOAD_COUNT:
            raise BlobTransferError(
                f"object storage is busy with max_upload_count={MAX_MULTIPART_UPLOAD_COUNT} "
                "uploads; try again"
            )
        item = SavedObject(blob_id, self._build_key(blob_id), blob_size)
        writer = ObjectWriter(self._reader, self._hedger, item, self.verify_access)

        def finish_upload(task: asyncio.Task[Exception | None]) -> None:
            self._uploads.remove(task)
            if not task.cancelled() and task.result() is None:
                self.keys.add_objects([item], needs_forwarding=True)

        self._uploads.add(writer.task)
        writer.task.add_done_callback(finish_upload)
        return writer

    async def sign_upload(
        self, blob_id: BlobId, size: int
    ) -> tuple[str, ObjectUrls | MultipartUrls]:
        """Return a new key, and the URLs that save the blob there."""
        await self.verify_access()
        key = self._build_key(blob_id)
        with translate_errors():
            if size <= _MAX_SINGLE_PUT_SIZE:
                return key, await sign_put(self._bucket, key)
            return key, await start_multipart_upload(self._bucket, key, size, self._signing_hedger)

    async def read_chunk(self, blob_id: BlobId, offset: int, size: int) -> Chunk | None:
        async def read_object(item: SavedObject) -> Chunk:
            data = await self._reader.read_range(item, offset, size)
            return Chunk(item.size, data, is_from_bucket=True)

        with translate_errors():
            if (item := self.keys.get_object(blob_id)) is not None:
                with contextlib.suppress(FileNotFoundError):
                    return await read_object(item)
                self.keys.discard_object(blob_id)
            item = await self._find_readable_object(blob_id)
            return None if item is None else await read_object(item)

    async def delete_blobs(self, tombstones: Mapping[BlobId, int]) -> dict[BlobId, str]:
        errors: dict[BlobId, str] = {}

        async def delete_blob(blob_id: BlobId) -> None:
            for item in await self._list_objects(blob_id):
                if _get_gc_epoch(item) < tombstones[blob_id]:
                    request = functools.partial(self._bucket.delete_async, item.key)
                    try:
                        await self._deletion_hedger.run_request(request, 0)
                    except (BaseError, OSError) as error:
                        errors[blob_id] = f"{error!s:.300}"

        with translate_errors():
            await run_pipelined(delete_blob, list(tombstones), _CONCURRENT_REQUEST_COUNT)
        return errors

    async def list_partition(self, partition_index: int) -> list[BlobId]:
        names: set[str] = set()
        with translate_errors():
            async for page in self._bucket.list(f"{partition_index:02x}"):
                key_parts = (metadata["path"].split("/") for metadata in page)
                names.update(parts[1] for parts in key_parts if len(parts) == 3)
        return parse_blob_names(partition_index, names)

    def _build_key(self, blob_id: BlobId) -> str:
        return f"{_build_key_prefix(blob_id)}/{self._ledger.gc_epoch}.{secrets.token_hex(8)}"

    async def _find_readable_object(self, blob_id: BlobId) -> SavedObject | None:
        items = await self._list_objects(blob_id)
        if not items:
            return None
        items.sort(key=lambda item: (_get_gc_epoch(item), item.key), reverse=True)
        item = items[0] if len(items) == 1 else await self._select_object(blob_id, tuple(items))
        self.keys.add_objects([item])
        return item

    async def _select_object(self, blob_id: BlobId, items: tuple[SavedObject, ...]) -> SavedObject:
        """Skip the damaged uploads beside the intact one. Not every service's ETags differ."""
        task = self._selections.get(items)
        if task is None or (task.done() and task.exception()):
            task = asyncio.create_task(self._reader.find_intact_object(blob_id, items))
            self._selections[items] = task
            if len(self._selections) > _MAX_SELECTION_COUNT:
                self._selections.popitem(last=False)
        return await asyncio.shield(task)  # A large blob can outlast its reader's timeout.

    async def _list_objects(self, blob_id: BlobId) -> list[SavedObject]:
        return [
            SavedObject(blob_id, metadata["path"], metadata["size"])
            for metadata in await self._reader.list_objects(_build_key_prefix(blob_id))
            if PurePosixPath(metadata["path"]).stem.isdecimal()
            and PurePosixPath(metadata["path"]).parent.name == blob_id.hex()
        ]


def _get_gc_epoch(item: SavedObject) -> int:
    return int(PurePosixPath(item.key).stem)


def _build_key_prefix(blob_id: BlobId) -> str:
    return f"{get_partition_name(blob_id)}/{blob_id.hex()}"
