"""The compare-and-swap of a Zarr chunk in a bucket. Importing this module requires Zarr 3."""

import collections
import re
from typing import Any

from zarr.storage import MemoryStore, WrapperStore

_MAX_SINGLE_PUT_SIZE = 5 * 2**30
_MAX_REJECTION_COUNT = 5  # Of one version of one key. Some servers reject each condition.
_CONFLICT_STATUSES = frozenset({404, 409, 412})
_UNSUPPORTED_STATUSES = frozenset({400, 501})

# The stores whose servers have rejected a conditional PUT, and then accepted a plain one.
_unconditional_store_names: set[str] = set()


class ConditionalStore(WrapperStore[Any]):
    """A key that has been read is written only if its object still has that version."""

    def __init__(self, store: Any) -> None:
        """`store` is an `ObjectStore`, or an `FsspecStore` of s3fs."""
        super().__init__(store)
        self.has_conflict = False
        self.needs_empty_chunks = False  # A deletion has no condition.
        self._objects: dict[str, tuple[bytes | None, Any]] = {}  # With their versions.
        self._rejection_counts = collections.Counter[tuple[str, str]]()

    def start_attempt(self) -> None:
        self.has_conflict = False
        self._objects.clear()

    async def get(self, key: str, prototype: Any, byte_range: Any = None) -> Any:
        if key not in self._objects:
            try:
                self._objects[key] = await _get_object(self._store, key)
            except getattr(self._store, "allowed_exceptions", FileNotFoundError):
                self._objects[key] = None, None
        if (data := self._objects[key][0]) is None:
            return None
        store = MemoryStore({key: prototype.buffer.from_bytes(data)})
        return await store.get(key, prototype, byte_range)

    async def set(self, key: str, value: Any) -> None:
        if key not in self._objects or str(self._store) in _unconditional_store_names:
            await self._store.set(key, value)
        elif (data := value.to_bytes()) != self._objects[key][0] and not await self._try_put(
            key, data
        ):
            await self._store.set(key, value)
            _unconditional_store_names.add(str(self._store))

    async def delete(self, key: str) -> None:
        if key not in self._objects:
            await self._store.delete(key)
        elif self._objects[key][0] is not None:
            self.has_conflict = self.needs_empty_chunks = True

    async def _try_put(self, key: str, data: bytes) -> bool:
        """Return False if the server has no conditional PUT."""
        version = self._objects[key][1]
        if self._rejection_counts[key, str(version)] >= _MAX_REJECTION_COUNT:
            return False
        try:
            await _put_object(self._store, key, data, version)
        except Exception as error:
            if (status := _get_http_status(error)) in _UNSUPPORTED_STATUSES:
                return False
            if status not in _CONFLICT_STATUSES:
                raise
            self._rejection_counts[key, str(version)] += 1
            self.has_conflict = True
        return True


async def _get_object(store: Any, key: str) -> tuple[bytes, Any]:
    if not hasattr(store, "fs"):
        result = await store.store.get_async(key)
        version = {name: result.meta[name] for name in ("e_tag", "version") if result.meta[name]}
        return bytes(await result.bytes_async()), version
    bucket, object_key, _ = store.fs.split_path(f"{store.path.rstrip('/')}/{key}")
    response = await store.fs._call_s3("get_object", Bucket=bucket, Key=object_key)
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


def _get_http_status(error: Exception) -> int | None:
    if response := getattr(error.__cause__, "response", None):  # s3fs wraps botocore's error.
        return int(response["ResponseMetadata"]["HTTPStatusCode"])
    if type(error).__name__ in ("AlreadyExistsError", "PreconditionError"):
        return 412
    if isinstance(error, NotImplementedError):  # obstore's `conditional_put` is disabled.
        return 501
    match = re.search(r"status(?: code)?: (\d{3})", str(error))
    return int(match[1]) if match else None
