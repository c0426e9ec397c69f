"""Collects the data files and the distribution metadata of local packages."""

import contextlib
import functools
import os
import sys
import tomllib
from collections.abc import Iterator, Mapping
from typing import Any

from caravel.protocol.code_limits import MAX_PACKAGE_DATA_FILE_COUNT, MAX_PACKAGE_DATA_SIZE
from caravel.serialization.modules.locations import is_local_path
from caravel.serialization.modules.sources import ModuleSource
from caravel.serialization.modules.stored_environment import PackageData

# A task whose code mentions none of these reads no data file through its package.
DATA_ACCESS_NAMES = frozenset(
    {"__file__", "__path__", "get_data", "importlib.resources", "importlib_resources"}
    | {"pkg_resources", "resources", "files", "read_text", "read_binary", "resource_filename"}
)
METADATA_ACCESS_NAMES = frozenset({"importlib.metadata", "importlib_metadata", "metadata"})


def collect_package_data(sources: Mapping[str, ModuleSource]) -> list[PackageData]:
    """A namespace package may be any directory, so only packages with `__init__.py` have data."""
    modules = [source.module for source in sources.values()]
    directories = {
        os.path.dirname(item.file_path) for item in modules if item.file_path and item.search_paths
    }
    return [
        _read_package_data(directory)
        for directory in sorted(directories)
        if os.path.dirname(directory) not in directories
    ]


def _read_package_data(directory: bytes) -> PackageData:
    sizes: dict[bytes, int] = {}
    for entry in _iterate_data_files(directory):
        with contextlib.suppress(OSError):
            sizes[entry.path] = entry.stat().st_size
        if len(sizes) > MAX_PACKAGE_DATA_FILE_COUNT:
            return PackageData(directory, None)
    if sum(sizes.values()) > MAX_PACKAGE_DATA_SIZE:
        return PackageData(directory, None)
    files = {}
    for path in sorted(sizes):
        with contextlib.suppress(OSError), open(path, "rb") as file:
            files[path[len(directory) + 1 :].replace(os.fsencode(os.sep), b"/")] = file.read()
    credential_paths = _find_credential_files(directory, files)
    return PackageData(directory, {x: files[x] for x in files if x not in credential_paths})


def _find_credential_files(directory: bytes, files: Mapping[bytes, bytes]) -> set[bytes]:
    """Return the cluster files among `files`, of any name, and the key files that they name."""
    paths = set()
    for path, data in files.items():
        if os.path.basename(path) == b"node.pem" and b"PRIVATE KEY" in data:
            paths.add(path)
        if b"cluster_id" in data and b"secret" in data:
            with contextlib.suppress(ValueError, LookupError, TypeError, AttributeError):
                document = tomllib.loads(data.decode("utf-8-sig"))
                if "cluster_id" in document and "secret" in document["credentials"]:
                    paths.add(path)
                    parent = os.path.join(directory, os.path.dirname(path))
                    for name in _list_key_files(document):
                        key_path = os.path.relpath(os.path.join(parent, name), directory)
                        paths.add(key_path.replace(os.fsencode(os.sep), b"/"))
    return paths


def _list_key_files(document: dict[str, Any]) -> list[bytes]:
    certificate_file = document["credentials"].get("certificate_file")
    credentials_file = document.get("object_storage", {}).get("credentials_file")
    return [os.fsencode(name) for name in (certificate_file, credentials_file) if name]


def _iterate_data_files(directory: bytes) -> Iterator[os.DirEntry[bytes]]:
    with contextlib.suppress(OSError), os.scandir(directory) as entries:
        for entry in entries:
            if entry.name.startswith((b".", b"__pycache__")) or entry.name.endswith(b".py"):
                continue
            if entry.is_dir():
                yield from _iterate_data_files(entry.path)
            elif entry.is_file():
                yield entry


def collect_distributions() -> list[dict[str, str]]:
    """Return the metadata files, by name, of each distribution whose code is local."""
    return _collect_distributions(tuple(sys.path))


@functools.lru_cache(1)
def _collect_distributions(search_paths: tuple[str, ...]) -> list[dict[str, str]]:
    import importlib.metadata  # It takes 20 ms, and few runs need it.

    distributions = []
    for item in importlib.metadata.distributions(path=list(search_paths)):
        is_editable = '"editable":true' in (item.read_text("direct_url.json") or "").replace(
            " ", ""
        )
        is_local = is_local_path(os.path.abspath(str(item.locate_file(""))))
        if is_editable or (is_local and not item.read_text("RECORD")):
            texts = {
                "METADATA": item.read_text("METADATA") or item.read_text("PKG-INFO"),
                "entry_points.txt": item.read_text("entry_points.txt"),
                "top_level.txt": item.read_text("top_level.txt"),
            }
            if texts["METADATA"]:
                distributions.append({name: text for name, text in texts.items() if text})
    return sorted(distributions, key=lambda files: files["METADATA"])
