"""A replica's files on a real file system, and the offline operations on them."""

import fcntl
import hashlib
import os
import stat
import time
from collections.abc import Callable, Iterable
from contextlib import closing, suppress
from pathlib import Path
from random import SystemRandom
from urllib.parse import quote

from caravel.protocol.errors import ConfigurationError
from caravel.raft.storage import RaftStorage, initialize_wal
from caravel.raft.wal import WriteAheadLog
from caravel.system.file_system import sync_path, write_fully

MARKER_DIRECTORY = Path("/dev/shm")


class WalFile:
    def __init__(self, path: Path) -> None:
        self.path = path
        self.descriptor = os.open(path, os.O_RDWR | os.O_CREAT, 0o600)

    def read(self) -> bytes:
        return self.path.read_bytes()

    def write(self, offset: int, data: bytes) -> None:
        write_fully(self.descriptor, data, offset)

    def sync(self) -> None:
        os.fdatasync(self.descriptor)


class TmpfsMarker:
    """The continuity marker. It has a fixed size, so one write replaces it atomically.

    It ends with a hash of the path of `directory`. The marker of a copy of that directory keeps its
    suffix when it is read, so it counts as missing, not as proof that this disk is outdated.
    """

    def __init__(self, identity: str, replica_index: int, directory: Path) -> None:
        self._path = _get_marker_path(identity, replica_index)
        self._suffix = hashlib.sha256(os.fsencode(directory.resolve())).digest()
        self._descriptor: int | None = None

    def read(self) -> bytes:
        try:
            return self._path.read_bytes().removesuffix(self._suffix)
        except FileNotFoundError:
            return b""

    def write(self, data: bytes) -> None:
        if self._descriptor is None:
            self._descriptor = os.open(self._path, os.O_WRONLY | os.O_CREAT | os.O_NOFOLLOW, 0o600)
        os.pwrite(self._descriptor, data + self._suffix, 0)

    def remove_unless_foreign(self) -> None:
        """Keep the marker of another directory, such as the running original of a copy."""
        if len(self.read()) < len(self._suffix):
            self.remove()

    def remove(self) -> None:
        self.close()
        self._path.unlink(missing_ok=True)

    def close(self) -> None:
        if self._descriptor is not None:
            os.close(self._descriptor)
            self._descriptor = None


def _get_marker_path(identity: str, replica_index: int) -> Path:
    return MARKER_DIRECTORY / f"caravel-{quote(identity, safe='')}-{replica_index}.marker"


class RaftDirectory:
    """An exclusively locked directory of the shard `identity`. It is created if missing."""

    def __init__(self, path: Path, identity: str) -> None:
        created_paths = [parent for parent in (path, *path.parents) if not parent.exists()]
        self.snapshot_root = path / "snapshots"
        self.snapshot_root.mkdir(mode=0o700, parents=True, exist_ok=True)
        # Earlier releases, and an operator's `mkdir`, leave it readable by every account.
        if (mode := path.stat().st_mode) & 0o077:
            with suppress(PermissionError):  # It is a volume of another account.
                path.chmod(stat.S_IMODE(mode) & ~0o077)
        self._files = [WalFile(path / f"wal.{index}") for index in range(2)]
        self.open_files = {file.path: os.fstat(file.descriptor) for file in self._files}
        self.wal = WriteAheadLog(self._files)
        try:
            self._acquire_lock(path)
            _claim_identity(path, identity)
        except BaseException:
            self.close()
            raise
        for directory in (path, *(created.parent for created in created_paths)):
            sync_path(directory)

    def _acquire_lock(self, path: Path) -> None:
        try:
            fcntl.flock(self._files[0].descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise ConfigurationError(
                f"directory={path} is in use by a running replica; stop that process first"
            ) from None

    def close(self) -> None:
        for file in self._files:
            os.close(file.descriptor)


def _claim_identity(path: Path, identity: str) -> None:
    # The identity is a file name, so that it can be neither torn nor corrupt.
    expected = path / f"{quote(identity, safe='')}.identity"
    for found in path.glob("*.identity"):
        if found != expected:
            raise ConfigurationError(
                f"directory={path} belongs to shard {found.stem!r}, not {identity!r}; "
                "pass this replica's own directory or an empty one"
            )
    expected.touch()


def remove_identity(directory: Path) -> None:
    """Let the next shard that opens `directory` claim it."""
    for path in directory.glob("*.identity"):
        path.unlink()


def initialize_raft_directory(directory: Path, identity: str) -> None:
    """Create one replica of a new shard. `identity` is the same for all of its replicas."""
    with closing(RaftDirectory(directory, identity)) as raft_directory:
        records, is_corrupt = raft_directory.wal.recover()
        if records or is_corrupt:
            raise ConfigurationError(
                f"directory={directory} already holds a replica; initialize an empty directory"
            )
        initialize_wal(raft_directory.wal)


def force_verify_replica(
    directory: Path,
    identity: str,
    replica_index: int,
    keep_files: Callable[[], None] = lambda: None,
) -> None:
    """Make a stopped replica count as verified. Commits that it lacks may be lost permanently."""
    if not directory.is_dir():
        raise ConfigurationError(
            f"directory={directory} does not exist; pass a replica's directory"
        )
    with (
        closing(RaftDirectory(directory, identity)) as raft_directory,
        closing(TmpfsMarker(identity, replica_index, directory)) as marker,
    ):
        marker.remove()  # With fs.protected_regular, not even root can open another account's.
        # The disk does not show how far the shard had advanced. No count reaches the Unix time.
        storage = RaftStorage(raft_directory.wal, marker, SystemRandom())
        storage.force_verification(int(time.time()), keep_files)
        copy_owner(directory, [_get_marker_path(identity, replica_index), *directory.iterdir()])


def copy_owner(source: Path, paths: Iterable[Path]) -> None:
    """After a command under sudo, the account that owns `source` must be able to open `paths`."""
    if os.geteuid() == 0:
        status = source.stat()
        for path in paths:
            os.chown(path, status.st_uid, status.st_gid, follow_symlinks=False)


def remove_continuity_marker(identity: str, replica_index: int) -> None:
    """Remove a replica's marker, as a reboot does. The replica next starts unverified."""
    _get_marker_path(identity, replica_index).unlink(missing_ok=True)
