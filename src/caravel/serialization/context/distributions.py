"""Reads the versions of installed distributions and the digests of their files.

`importlib.metadata` parses a file of every distribution, which would delay the first `submit`.
"""

import base64
import contextlib
import functools
import hashlib
import importlib.util
import os
import re
import sys
from collections.abc import Callable, Iterable
from typing import NamedTuple

from caravel.protocol.limits import MAX_CODE_CACHE_ENTRY_COUNT
from caravel.protocol.package_versions import (
    append_digest,
    append_edit_digest,
    append_library_digest,
    format_package_versions,
)
from caravel.serialization.adapters.names import COMPUTATION_NAMES
from caravel.serialization.modules.locations import USER_KINDS, get_module_kind

_METADATA_DIRECTORY_NAME = re.compile(r"([\w.]+)-(\d[\w.!+]*)(?:-py[\d.]+)?\.(?:dist|egg)-info")
_REQUIREMENT = re.compile(r"^Requires-Dist: ([\w.-]++)(?!.*\bextra\b)", re.M)
_NATIVE_FILE = re.compile(r"\.(so|pyd|dylib|dll)\b")
_HASHED_ENTRY = re.compile(r"^(?![^,]*/tests/)([^,\n]+),sha256=([\w-]+)", re.M)
_WHEEL_INSTALLERS = frozenset({"pip", "uv"})  # Conda and system packages are other builds.
_ARRAY_MODULE_NAME = "caravel.serialization.arrays"  # An array's pickle names it, not NumPy.


class _Distribution(NamedTuple):
    version: str
    metadata_path: str

    def describe_version(self) -> str:
        try:
            status = os.stat(os.path.join(self.metadata_path, "RECORD"))
        except OSError:  # A system package has no record.
            return self.version
        return _describe_build(self, status.st_mtime_ns, status.st_ino, status.st_ctime_ns)


def list_installed_distributions() -> dict[str, _Distribution]:
    return _find_distributions(sys.path)


def read_installed_versions(directories: Iterable[str] | None = None) -> dict[str, str]:
    distributions = _find_distributions(directories or sys.path)
    return {name: item.describe_version() for name, item in distributions.items()}


@functools.lru_cache(MAX_CODE_CACHE_ENTRY_COUNT)
def describe_used_versions(module_names: frozenset[str]) -> str:
    """Return the versions of the distributions that provide `module_names`, in their text form."""
    package_names = {name.partition(".")[0] for name in module_names} - sys.stdlib_module_names
    if _ARRAY_MODULE_NAME in module_names:
        package_names.add("numpy")
    distributions = _resolve_requirements(package_names - {"caravel"}, _determines_results)
    return format_package_versions(
        {name: item.describe_version() for name, item in distributions.items()}
    )


def _determines_results(name: str, requirement: _Distribution) -> bool:
    """A package from a directory or a repository changes without a release, as in-house ones do."""
    is_direct = os.path.exists(os.path.join(requirement.metadata_path, "direct_url.json"))
    return name in COMPUTATION_NAMES or (
        is_direct and name != "caravel-engine" and _is_installed_from_wheel(requirement)
    )


def _is_installed_from_wheel(distribution: _Distribution) -> bool:
    return _read_metadata(distribution.metadata_path, "INSTALLER").strip() in _WHEEL_INSTALLERS


@functools.lru_cache(MAX_CODE_CACHE_ENTRY_COUNT)
def _describe_build(distribution: _Distribution, installed_at_ns: int, *cache_key: int) -> str:
    record = _read_metadata(distribution.metadata_path, "RECORD")
    directory, metadata_name = os.path.split(distribution.metadata_path)
    # An installer generates scripts, metadata and bytecode, with the paths of its machine.
    prefixes = "../", "bin/", metadata_name
    lines = record.splitlines()
    entries = sorted(line for line in lines if not (".pyc," in line or line.startswith(prefixes)))
    listing = "\n".join(entries)
    hasher = hashlib.sha256(listing.encode())
    for entry in entries:
        if entry.endswith(",,"):  # The installer recorded no hash of this file.
            hasher.update(_read_metadata(directory, entry[:-2]).encode())
    is_from_wheel = _is_installed_from_wheel(distribution)
    edits = {
        name: file_hash
        for name, recorded_hash in (_HASHED_ENTRY.findall(listing) if is_from_wheel else ())
        if (file_hash := _hash_edited_file(f"{directory}/{name}", recorded_hash, installed_at_ns))
    }
    library_hashes = [edits.pop(name) for name in list(edits) if _NATIVE_FILE.search(name)]
    source_hashes = [file_hash for name, file_hash in edits.items() if name.endswith(".py")]
    hasher.update(b"".join(source_hashes))
    is_portable = is_from_wheel and not _NATIVE_FILE.search(listing)
    version = append_digest(distribution.version, hasher.digest(), is_portable)
    if edits:
        digest = hashlib.sha256(repr(edits).encode()).digest()
        version = append_edit_digest(version, digest, len(edits) > len(source_hashes))
    if library_hashes:
        version = append_library_digest(version, hashlib.sha256(b"".join(library_hashes)).digest())
    return version


def _hash_edited_file(path: str, recorded_hash: str, installed_at_ns: int) -> bytes:
    """Return b"" for an unedited file. Only one that is newer than its installation is read."""
    try:
        if os.stat(path).st_mtime_ns <= installed_at_ns:
            return b""
        with open(path, "rb") as file:
            digest = hashlib.file_digest(file, "sha256").digest()
    except OSError:
        return b""
    file_hash = base64.urlsafe_b64encode(digest).rstrip(b"=")
    return b"" if file_hash == recorded_hash.encode() else file_hash


@functools.lru_cache(MAX_CODE_CACHE_ENTRY_COUNT)
def list_required_packages(module_names: frozenset[str]) -> frozenset[str]:
    """Return the installed packages of `module_names` and their requirements, as in `dask_ml`."""
    package_names = {name.partition(".")[0] for name in module_names} - {"caravel"}
    installed_names = {
        name
        for name in package_names
        if name == "urllib"
        or (name not in sys.stdlib_module_names and get_module_kind(name) not in USER_KINDS)
    }
    names = installed_names | _resolve_requirements(installed_names, lambda *_: True).keys()
    return frozenset(name.replace("-", "_").lower() for name in names if name)


def _resolve_requirements(
    package_names: Iterable[str], is_included: Callable[[str, _Distribution], bool]
) -> dict[str, _Distribution]:
    """Return the distributions of `package_names`, and their requirements that `is_included`."""
    pending_names = [name for item in package_names for name in _find_providers(item)]
    installed = _find_distributions(sys.path) if pending_names else {}
    distributions = {}
    while pending_names:
        name = pending_names.pop()
        if name in installed and name not in distributions:
            distributions[name] = installed[name]
            metadata = _read_metadata(installed[name].metadata_path, "METADATA")
            required_names = installed.keys() & map(_normalize_name, _REQUIREMENT.findall(metadata))
            pending_names += [key for key in required_names if is_included(key, installed[key])]
    return distributions


@functools.lru_cache(MAX_CODE_CACHE_ENTRY_COUNT)
def _find_providers(package_name: str) -> list[str]:
    try:
        spec = importlib.util.find_spec(package_name)
    except (ImportError, ValueError):  # A script or a generated module has no spec.
        return []
    if spec is None or spec.origin is None:
        return []
    directory = os.path.dirname(spec.origin)
    if spec.submodule_search_locations:
        directory = os.path.dirname(directory)
    distributions = _find_distributions([directory])
    own_name = _normalize_name(package_name)
    # A project's own `egg-info` directory has no version in its name, so it is not among these.
    if own_name in distributions and "-packages" in directory:
        return [own_name]
    return [
        name
        for name, (_, path) in distributions.items()
        for listing in [f"\n{_read_metadata(path, 'RECORD')}"]
        if f"\n{package_name}/" in listing or f"\n{package_name}." in listing
    ]


def _find_distributions(directories: Iterable[str]) -> dict[str, _Distribution]:
    distributions: dict[str, _Distribution] = {}
    for directory in directories:
        with contextlib.suppress(OSError):
            for entry_name in sorted(os.listdir(directory)):
                if match := _METADATA_DIRECTORY_NAME.fullmatch(entry_name):
                    distribution = _Distribution(match[2], os.path.join(directory, entry_name))
                    distributions.setdefault(_normalize_name(match[1]), distribution)
    return distributions


def _read_metadata(directory: str, file_name: str) -> str:
    try:
        with open(os.path.join(directory, file_name), encoding="latin-1") as file:
            return file.read()
    except OSError:
        return ""


def _normalize_name(name: str) -> str:
    return re.sub(r"[-_.]+", "-", name).lower()
