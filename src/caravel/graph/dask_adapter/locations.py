"""Resolves the file systems and Zarr stores of Dask's writers. It does not import Dask.

A worker may write only to a location: a directory, which a marker verifies, or a network service.
Any other storage, such as an archive or memory, may exist in one process only.
"""

import contextlib
import contextvars
import os
import posixpath
import sys
from collections.abc import Iterator
from typing import Any, NamedTuple

from caravel.protocol.stored_names import keep_stored_names

_NETWORK_PROTOCOLS = frozenset(
    {"s3", "s3a", "gs", "gcs", "abfs", "abfss", "az", "adl", "oci", "oss", "tos", "hf", "lakefs"}
    | {"hdfs", "webhdfs", "dbfs", "ftp", "sftp", "ssh", "smb", "webdav", "http", "https", "root"}
)


class Location(NamedTuple):
    is_local: bool
    path: str  # Without links, or without a protocol.

    def join_path(self, name: str) -> "Location":
        path = posixpath.join(self.path, name)
        return locate_local_path(path) if self.is_local else locate_remote_path(path)


def locate_local_path(path: Any) -> Location:
    return Location(True, os.path.realpath(path))


def locate_remote_path(path: str) -> Location:
    return Location(False, posixpath.normpath(path.rpartition("://")[2]).strip("/"))


def is_instance(value: object, module_name: str, class_name: str) -> bool:
    """An object's class has been imported, so this imports nothing."""
    return getattr(sys.modules.get(module_name), class_name, None) in type(value).__mro__


def locate_path(file_system: Any, path: str) -> Location | None:
    """`file_system` is one of fsspec or PyArrow."""

    def is_implementation(module_name: str, class_name: str) -> bool:
        return is_instance(file_system, f"fsspec.implementations.{module_name}", class_name)

    if is_implementation("local", "LocalFileSystem"):
        return locate_local_path(file_system._strip_protocol(path))
    if is_implementation("asyn_wrapper", "AsyncFileSystemWrapper"):
        return locate_path(file_system.sync_fs, path)
    if is_implementation("dirfs", "DirFileSystem"):
        return locate_path(file_system.fs, file_system._join(path))
    if is_implementation("arrow", "ArrowFSWrapper") or is_implementation(
        "cached", "CachingFileSystem"
    ):
        return locate_path(file_system.fs, file_system._strip_protocol(path))
    if is_instance(file_system, "pyarrow.fs", "LocalFileSystem"):
        return locate_local_path(path)
    if is_instance(file_system, "pyarrow.fs", "SubTreeFileSystem"):
        return locate_path(file_system.base_fs, file_system.base_path + path.lstrip("/"))
    if is_instance(file_system, "pyarrow.fs", "PyFileSystem"):
        return locate_path(getattr(file_system.handler, "fs", None), path)
    protocol = getattr(file_system, "protocol", None) or getattr(file_system, "type_name", ())
    protocols = [protocol] if isinstance(protocol, str) else protocol
    return None if _NETWORK_PROTOCOLS.isdisjoint(protocols) else locate_remote_path(path)


def locate_store(store: Any) -> Location | None:
    """`store` is one of Zarr 3, Zarr 2 or obstore."""
    if is_instance(store, "zarr.storage", "LocalStore"):
        return locate_local_path(store.root)
    if is_instance(store, "zarr.storage", "DirectoryStore"):
        return locate_local_path(store.path)
    if any(is_instance(store, "zarr.storage", name) for name in ("FsspecStore", "FSStore")):
        return locate_path(store.fs, store.path)
    if is_instance(store, "zarr.storage", "WrapperStore"):
        return locate_store(store._store)
    if is_instance(store, "zarr.storage", "ObjectStore"):
        return locate_store(store.store)
    if is_instance(store, "obstore.store", "LocalStore"):
        return locate_local_path(store.prefix or "/")
    if any(is_instance(store, "obstore.store", f"{name}Store") for name in ("S3", "GCS", "Azure")):
        bucket = store.config.get("bucket") or store.config.get("container_name")
        return locate_remote_path(f"{bucket}/{store.prefix or ''}")
    return None


def is_zarr_array(value: object) -> bool:
    return is_instance(value, "zarr", "Array")


# By the `id` of the array, which each entry holds.
_array_locations = contextvars.ContextVar[dict[int, tuple[Location | None, object]]]("locations")


@contextlib.contextmanager
def cache_array_locations() -> Iterator[None]:
    """Resolve each array's links once in the block, instead of several times for each chunk."""
    token = _array_locations.set({})
    try:
        yield
    finally:
        _array_locations.reset(token)


def locate_array(array: Any) -> Location | None:
    """Each `to_zarr` call opens its own object for an array, possibly by another path."""
    if not is_zarr_array(array):
        return None
    if id(array) not in (locations := _array_locations.get({})):
        root = locate_store(array.store)
        locations[id(array)] = root and root.join_path(array.path), array
    return locations[id(array)][0]


keep_stored_names(__name__)
