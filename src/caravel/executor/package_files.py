"""Gives the local packages of an environment their data files and their metadata."""

import contextlib
import os
import re
import zlib
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from caravel.executor.scratch_directories import scratch_directories
from caravel.protocol.code_limits import MAX_PACKAGE_DATA_FILE_COUNT, MAX_PACKAGE_DATA_SIZE
from caravel.protocol.errors import SerializationError
from caravel.serialization.modules.stored_environment import (
    EnvironmentSpec,
    PackageData,
    ShippedModule,
)
from caravel.serialization.task_outputs.output_stability import output_stability


def map_package_directories(spec: EnvironmentSpec) -> dict[bytes, bytes]:
    """Return a copy's directory for each package whose files differ at the client's path."""
    copies = {
        package.directory: _write_package(package, spec)
        for package in spec.package_data
        if not _is_shared(package)
    }
    output_stability.set_package_directories(
        copies.get(package.directory, package.directory) for package in spec.package_data
    )
    return copies


def _is_shared(package: PackageData) -> bool:
    directory = Path(os.fsdecode(package.directory))
    if package.files is None and not directory.is_dir():
        raise SerializationError(
            f"the data files in {directory} exceed max_size={MAX_PACKAGE_DATA_SIZE} or "
            f"max_file_count={MAX_PACKAGE_DATA_FILE_COUNT}, and this worker lacks that directory; "
            "move the large files out of the package, to storage that workers share"
        )
    try:
        files = (package.files or {}).items()
        return directory.is_dir() and all(
            (directory / os.fsdecode(name)).read_bytes() == data for name, data in files
        )
    except OSError:
        return False


def _write_package(package: PackageData, spec: EnvironmentSpec) -> bytes:
    prefix = package.directory + b"/"
    files = {
        module.file_path.removeprefix(prefix): zlib.decompress(module.compressed_source)
        for module in spec.modules.values()
        if module.file_path is not None and module.file_path.startswith(prefix)
    }
    name = os.fsdecode(os.path.basename(package.directory))
    directory = Path(scratch_directories.create_directory(), name)
    for relative_path, data in (files | (package.files or {})).items():
        path = directory / os.fsdecode(relative_path)
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(data)
    return os.fsencode(directory)


def copy_missing_modules(spec: EnvironmentSpec, copies: dict[bytes, bytes]) -> list[str]:
    """Return the directories in which a spawned process finds the modules that this worker lacks.

    `copies` is the result of `map_package_directories`.
    """
    package_names = {
        name.partition(".")[0]
        for name, module in spec.modules.items()
        if module.file_path is not None and not os.access(module.file_path, os.F_OK)
    }
    if not package_names:
        return []
    with contextlib.suppress(OSError):  # Few tasks spawn a process, so a full disk fails no other.
        directory = Path(scratch_directories.create_directory())
        for name, module in sorted(spec.modules.items()):  # A package precedes its modules.
            if name.partition(".")[0] in package_names:
                _copy_module(directory.joinpath(*name.split(".")), module, copies)
        return [str(directory)]
    return []


def _copy_module(stem: Path, module: ShippedModule, copies: dict[bytes, bytes]) -> None:
    stem.parent.mkdir(parents=True, exist_ok=True)
    if module.file_path is None:
        stem.mkdir(exist_ok=True)
        return
    path = stem.with_suffix(".py")
    if module.search_paths is not None:
        path = stem / "__init__.py"
        if (copy := copies.get(os.path.dirname(module.file_path))) and not stem.exists():
            stem.symlink_to(os.fsdecode(copy))  # It has the package's data files too.
        stem.mkdir(exist_ok=True)
    if not path.exists():
        path.write_bytes(zlib.decompress(module.compressed_source))


def iterate_distributions(distributions: list[dict[str, str]], name: str | None) -> Iterator[Any]:
    import importlib.metadata  # The caller has imported it. Other executors save 20 ms.

    class ShippedDistribution(importlib.metadata.Distribution):
        def __init__(self, texts: dict[str, str]) -> None:
            self._texts = texts

        def read_text(self, filename: str) -> str | None:
            return self._texts.get(filename)

        def locate_file(self, path: Any) -> Any:
            return Path(path)

    for distribution in map(ShippedDistribution, distributions):
        if name is None or _normalize_name(name) == _normalize_name(distribution.name):
            yield distribution


def _normalize_name(name: str) -> str:
    return re.sub(r"[-_.]+", "-", name).lower()
