"""Snapshots on disk: one directory of checksummed files per log index."""

import os
import shutil
import tempfile
from pathlib import Path

import msgspec
from xxhash import xxh3_64

from caravel.protocol.errors import CorruptStateError, IncompatibleVersionError
from caravel.protocol.limits import RAFT_SNAPSHOT_CHUNK_SIZE
from caravel.system.file_system import sync_path

# Maps relative paths to checksums. Exported files are not listed, since loading may move them.
MANIFEST_NAME = "raft-manifest.v1.json"


def list_files(directory: Path) -> list[str]:
    """Return the paths of all files below `directory`, relative to it."""
    return sorted(
        str(path.relative_to(directory)) for path in directory.rglob("*") if path.is_file()
    )


def _compute_checksum(path: Path) -> str:
    hasher = xxh3_64()
    with path.open("rb") as file:
        while chunk := file.read(RAFT_SNAPSHOT_CHUNK_SIZE):
            hasher.update(chunk)
    return hasher.hexdigest()


def compute_checksums(directory: Path) -> dict[str, str]:
    return {name: _compute_checksum(directory / name) for name in list_files(directory)}


def write_manifest(directory: Path) -> None:
    (directory / MANIFEST_NAME).write_bytes(msgspec.json.encode(compute_checksums(directory)))


def verify_manifest(directory: Path) -> None:
    """Raise CorruptStateError unless every file in the manifest is intact."""
    for path in directory.glob("raft-manifest.v*.json"):
        if path.name != MANIFEST_NAME:
            raise IncompatibleVersionError(
                f"this release reads {MANIFEST_NAME}, not {path}; run the release that wrote it"
            )
    try:
        manifest = (directory / MANIFEST_NAME).read_bytes()
        for name, checksum in msgspec.json.decode(manifest, type=dict[str, str]).items():
            if _compute_checksum(directory / name) != checksum:
                raise CorruptStateError(f"snapshot file {directory / name} fails its checksum")
    except (FileNotFoundError, ValueError, msgspec.DecodeError) as error:
        raise CorruptStateError(f"snapshot directory={directory} is unreadable: {error}") from error


def get_directory_size(directory: Path) -> int:
    return sum((directory / name).stat().st_size for name in list_files(directory))


class SnapshotStore:
    """Published snapshots and staging directories under `root`. Every method blocks."""

    def __init__(self, root: Path) -> None:
        self._root = root
        for path in root.glob("staging-*"):
            shutil.rmtree(path)

    def get_path(self, index: int) -> Path:
        return self._root / str(index)

    def create_staging_directory(self) -> Path:
        return Path(tempfile.mkdtemp(prefix="staging-", dir=self._root))

    def link_files(self, index: int, staging: Path) -> None:
        """Hard-link a snapshot into `staging`, where it outlives its removal."""
        shutil.copytree(self.get_path(index), staging, copy_function=os.link, dirs_exist_ok=True)

    def publish(self, staging: Path, index: int) -> None:
        """Durably rename `staging`. The WAL must not refer to a snapshot at `index` yet."""
        for path in (*staging.rglob("*"), staging):
            sync_path(path)
        shutil.rmtree(self.get_path(index), ignore_errors=True)
        staging.rename(self.get_path(index))
        sync_path(self._root)

    def remove_older_than(self, index: int) -> None:
        for path in self._root.iterdir():
            if path.name.isdigit() and int(path.name) < index:
                shutil.rmtree(path)
