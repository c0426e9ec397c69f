"""Zarr takes a missing file for an empty chunk, also if the whole store is missing.

Importing this module requires Zarr 3.
"""

import pathlib
import socket
from collections.abc import AsyncGenerator
from typing import Any

from zarr import AsyncGroup
from zarr.storage import StorePath

from caravel.protocol.stored_names import keep_stored_names

_NODE_KEYS = "zarr.json", ".zarray", ".zgroup"


class _Node:
    """An array or a group that another process has opened."""

    def __init__(self, store: Any, path: str) -> None:
        self._path = StorePath(store, path)
        self._metadata_paths = [self._path / key for key in _NODE_KEYS]
        # A store of Zarr 2 may have only the consolidated metadata of a group.
        for group_path in (node_path := pathlib.PurePosixPath(path)), *node_path.parents:
            self._metadata_paths.append(StorePath(store, str(group_path / ".zmetadata")))
        self._is_written = False  # If so, this process may have removed the metadata itself.

    async def require_metadata(self, is_write: bool) -> None:
        for path in self._metadata_paths:
            if self._is_written or await path.exists():
                self._is_written |= is_write
                return
        raise self._build_error()

    def require_metadata_sync(self, is_write: bool) -> None:
        if not self._is_written and all(x.get_sync() is None for x in self._metadata_paths):
            raise self._build_error()
        self._is_written |= is_write

    def _build_error(self) -> FileNotFoundError:
        return FileNotFoundError(
            f"the Zarr store {self._path} has been removed, or is not on "
            f"host={socket.gethostname()}; use storage that the client and all workers share"
        )


class VerifiedStorePath(StorePath):
    """Requires the metadata of its array or group before a write, and for each missing key."""

    def __init__(self, store: Any, path: str = "", node: _Node | None = None) -> None:
        super().__init__(store, path)
        self._node = node or _Node(store, path)

    def __truediv__(self, other: str) -> StorePath:
        child = StorePath(self.store, self.path) / other
        return VerifiedStorePath(self.store, child.path, self._node)

    def __reduce__(self) -> tuple[Any, ...]:
        return StorePath, (self.store, self.path)

    async def get(self, *args: Any, **kwargs: Any) -> Any:
        if (value := await super().get(*args, **kwargs)) is None:
            await self._node.require_metadata(is_write=False)
        return value

    def get_sync(self, *args: Any, **kwargs: Any) -> Any:
        if (value := super().get_sync(*args, **kwargs)) is None:
            self._node.require_metadata_sync(is_write=False)
        return value

    async def set(self, *args: Any, **kwargs: Any) -> None:
        await self._node.require_metadata(is_write=True)
        await super().set(*args, **kwargs)

    def set_sync(self, *args: Any, **kwargs: Any) -> None:
        self._node.require_metadata_sync(is_write=True)
        super().set_sync(*args, **kwargs)

    async def delete(self) -> None:
        await self._node.require_metadata(is_write=True)
        await super().delete()

    def delete_sync(self) -> None:
        self._node.require_metadata_sync(is_write=True)
        super().delete_sync()

    async def delete_dir(self) -> None:
        await self._node.require_metadata(is_write=True)
        await super().delete_dir()


class VerifiedGroup(AsyncGroup):
    """Zarr lists members, and builds those of consolidated metadata, without the group's path."""

    def __reduce__(self) -> tuple[Any, ...]:
        return build_group, (self.metadata, self.store_path)

    def _getitem_consolidated(self, *args: Any, **kwargs: Any) -> Any:
        return verify_node(super()._getitem_consolidated(*args, **kwargs))

    async def _members(self, *args: Any, **kwargs: Any) -> AsyncGenerator[Any, None]:
        await _Node(self.store, self.path).require_metadata(is_write=False)
        async for name, member in super()._members(*args, **kwargs):
            yield name, verify_node(member)


def build_group(metadata: Any, store_path: StorePath) -> Any:
    return verify_node(AsyncGroup(metadata, store_path))


def verify_node(node: Any) -> Any:
    """Make an array or a group fail if its store is missing, and return it."""
    path = node.store_path
    vars(node)["store_path"] = VerifiedStorePath(path.store, path.path)
    if type(node) is AsyncGroup:
        object.__setattr__(node, "__class__", VerifiedGroup)
    return node


keep_stored_names(__name__)
