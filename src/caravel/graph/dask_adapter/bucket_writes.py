"""The compare-and-swap of a Zarr chunk in a bucket. Importing this module requires Zarr 3."""

import asyncio
import collections
import re
from typing import Any

from zarr.storage import MemoryStore, WrapperStore

_MAX_SINGLE_PUT_SIZE = 5 * 2**30
# These count the rejections of one version of one key.
_MAX_REJECTION_COUNT = 5  # With status 412. Some servers reject each condition.
_MAX_CONFLICT_COUNT = 10  # With status 404 or 409, which a concurrent request causes.
_CONFLICT_DELAY_S = 0.1
# Most responses with status 400, such as `RequestTimeout`, are unrelated to the condition.
_UNSUPPORTED_PATTERN = re.compile(r"(?i)not ?implemented|(not ?|un)supported|if-(none-)?match")


class ConditionalStore(WrapperStore[Any]):
    """A key that has been read is written only if its object still has that version."""

    def __init__(self, store: Any) -> None:
        """`store` is an `ObjectStore`, or an `FsspecStore` of s3fs."""
        super().__init__(store)
        self.has_conflict = False
        self.needs_empty_chunks = False  # A deletion has no condition.
        self._objects: dict[str, tuple[bytes | None, Any]] = {}  # With their versions.
        self._rejection_counts = collections.Counter[tuple[str, str, int]]()

    def start_attempt(self) -> None:
        self.has_conflict = False
        self._objects.clear()

    async def get(self, key: str, prototype: Any, byte_range: Any = None) -> Any:
        if key not in self._objects:
            self._objects[key] = await self._read_object(key)
        if (data := self._objects[key][0]) is None:
            return None
        store = MemoryStore({key: prototype.buffer.from_bytes(data)})
        return await store.get(key, prototype, byte_range)

    async def set(self, key: str, value: Any) -> None:
        if key not in self._objects:
            await self._store.set(key, value)
            return
        old_data, data = self._objects[key][0], value.to_bytes()
        if data == old_data or await self._try_put(key, data):
            return
        if (await self._read_object(key))[0] == old_data:
            await self._store.set(key, value)
        else:
            self.has_conflict = True

    async def delete(self, key: str) -> None:
        if key not in self._objects:
            await self._store.delete(key)
        elif self._objects[key][0] is not None:
            self.has_conflict = self.needs_empty_chunks = True

    async def _read_object(self, key: str) -> tuple[bytes | None, Any]:
        try:
            return await _get_object(self._store, key)
        except getattr(self._store, "allowed_exceptions", FileNotFoundError):
            return None, None

    async def _try_put(self, key: str, data: bytes) -> bool:
        """Return False if the server has no conditional PUT."""
        version = self._objects[key][1]
        try:
            await _put_object(self._store, key, data, version)
        except Exception as error:
            status, response_text = _parse_error(error)
            if status == 501 or (status == 400 and _UNSUPPORTED_PATTERN.search(response_text)):
                return False
            if status not in (404, 409, 412):
                raise
            self._rejection_counts[key, str(version), status] += 1
            rejection_count = self._rejection_counts[key, str(version), status]
            if status == 412 and rejection_count >= _MAX_REJECTION_COUNT:
                return False
            if rejection_count >= _MAX_CONFLICT_COUNT:
                raise
            if status != 412:
                await asyncio.sleep(_CONFLICT_DELAY_S * rejection_count)
            self.has_conflict = True
        return True


async def _get_object(store: Any, key: str) -> tuple[bytes, Any]:
    if not hasattr(store, "fs"):
        result = await store.store.get_async(key)
        version = {name: result.meta[name] for name in ("e_tag", "version") if result.meta[name]}
        return bytes(await result.bytes_async()), version
    bucket, object_key, _ = store.fs.split_path(f"{store.path.rstrip('/')}/{key}")
    response = await store.fs._call_s3(
        "get_object", Bucket=bucket, Key=object_key, **store.fs.req_kw
    )
    try:
        return await response["Body"].read(), response["ETag"]
    finally:
        response["Body"].close()


async def _put_object(store: Any, key: str, data: bytes, version: Any) -> None:
    if hasattr(store, "fs"):
        condition = {"IfMatch": version} if version else {"IfNoneMatch": "*"}
        path = f"{store.path.rstrip('/')}/{key}"
        await store.fs._pipe_file(path, data, chunksize=_MAX_SINGLE_PUT_SIZE, **condition)
    else:
        await store.store.put_async(key, data, mode=version or "create")


def _parse_error(error: Exception) -> tuple[int | None, str]:
    """Return the HTTP status, and the text of the response without the request's URL."""
    if response := getattr(error.__cause__, "response", None):  # s3fs wraps botocore's error.
        return int(response["ResponseMetadata"]["HTTPStatusCode"]), str(response.get("Error"))
    if isinstance(error, NotImplementedError):  # obstore's `conditional_put` is disabled.
        return 501, ""
    message = str(error).partition("\n\nDebug source:")[0]
    if match := re.search(r"status(?: code)?: (\d{3})", message):
        return int(match[1]), message[match.end() :]
    return {"AlreadyExistsError": 409, "PreconditionError": 412}.get(type(error).__name__), ""
