"""Ties a shard's bucket prefix to its replicas, each of which keeps one object there.

A replica saves no blob under a prefix that lacks those objects. Deletions stop once a copy of a
replica's directory has started.

A copy's log lacks the original's later runs, so each of the two takes the other's blobs for
orphans. No replica can tell a copy from a directory that was moved to another disk, or the
original from its copy. Both therefore keep running, and neither deletes until an operator decides.
"""

import asyncio
import contextlib
import errno
import logging
import secrets
import time
from collections.abc import Mapping
from pathlib import Path
from typing import NoReturn

import msgspec

from caravel.configuration.cluster_file import ObjectStorageConfig
from caravel.configuration.private_files import write_private_file
from caravel.protocol.identifiers import BlobId
from caravel.raft.directory_origin import may_be_copy
from caravel.store.blobs.host import BlobHost, LedgerView
from caravel.store.blobs.object_storage import ObjectStorage, _translate_errors, open_bucket

logger = logging.getLogger(__name__)

CLAIM_FILE_NAME = "bucket-claim.v1"
CONFLICT_KEY = "conflict"
# Far below the delay after which a copy deletes the blobs that its log does not have.
CHECK_INTERVAL_S = 10.0
_RETRY_DELAY_S = 1.0
_MAX_TOKEN_COUNT = 16
_UNKNOWN_INODE = -1
_CLAIM_TIMEOUT_S = 3.0
_CLAIM_POLL_INTERVAL_S = 0.1


class _Claim(msgspec.Struct):
    """Ties a blob directory to the object `key`. Each start writes a new token there."""

    key: str
    inode: int  # Of the directory. A rename keeps it, and a copy does not.
    tokens: list[str]  # The object holds one of these, unless a copy has started since.


def _save_claim(directory: Path, claim: _Claim) -> None:
    write_private_file(directory / CLAIM_FILE_NAME, msgspec.json.encode(claim))


def prepare_claim(directory: Path, replica_index: int) -> None:
    """Call this with the blob directory, before the replica opens its own."""
    if not any(directory.parent.glob("*.identity")):
        # A replica that starts without data gets its own key, since it is a copy of nothing.
        directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        key = f"replica-{replica_index}.{secrets.token_hex(8)}"
        _save_claim(directory, _Claim(key, directory.stat().st_ino, []))
    elif (
        directory.is_dir()
        and not (directory / CLAIM_FILE_NAME).exists()
        and may_be_copy(directory.parent)
    ):
        # It is from an earlier release, whose original may run without any claim.
        _save_claim(directory, _Claim(f"replica-{replica_index}", _UNKNOWN_INODE, []))


def _load_claim(directory: Path, replica_index: int) -> _Claim:
    try:
        return msgspec.json.decode((directory / CLAIM_FILE_NAME).read_bytes(), type=_Claim)
    except (FileNotFoundError, UnicodeDecodeError, msgspec.DecodeError):
        # From `caravel init`, or from an earlier release. All copies of it derive this key.
        return _Claim(f"replica-{replica_index}", directory.stat().st_ino, [])


class OwnedObjectStorage(ObjectStorage):
    """Deletes only while no copy is known. `conflict` describes one, as of the last check."""

    def __init__(
        self,
        config: ObjectStorageConfig,
        shard_prefix: str,
        replica_index: int,
        replica_count: int,
        directory: Path,
        ledger: LedgerView,
        host: BlobHost,
    ) -> None:
        super().__init__(open_bucket(config, shard_prefix), ledger, host)
        self.conflict: str | None = None
        self._owners = open_bucket(config, shard_prefix, "owners.v1")
        self._owners_url = f"s3://{config.bucket}/{self._owners.prefix}"
        self._majority_count = replica_count // 2 + 1
        self._location_problem: str | None = None
        self._directory = directory
        self._claim = _load_claim(directory, replica_index)
        self._is_renewed = False
        self._next_token = secrets.token_hex(16)
        self._check_lock = asyncio.Lock()

    async def delete_blobs(self, tombstones: Mapping[BlobId, int]) -> dict[BlobId, str]:
        # A bucket at its quota refuses the new token until a deletion has freed space.
        await self._check_ownership(needs_renewal=False)
        while self.conflict is not None:
            await asyncio.sleep(_RETRY_DELAY_S)  # The periodic check ends this.
        return await super().delete_blobs(tombstones)

    async def list_partition(self, partition_index: int) -> list[BlobId]:
        """Find no orphan before the new token lets another copy notice this one."""
        if not self._is_renewed:
            await self._check_ownership()
        return await super().list_partition(partition_index)

    async def check_periodically(self) -> None:
        """Notice a copy that starts later, such as one on a cloned disk, which has this inode."""
        while True:
            delay_s = _RETRY_DELAY_S
            with contextlib.suppress(OSError):  # Transfers report an unavailable bucket.
                await self._check_ownership()
                delay_s = CHECK_INTERVAL_S
            await asyncio.sleep(delay_s)

    async def _probe_bucket(self) -> OSError | None:
        """Also verify that the other replicas, and earlier starts of this one, use this prefix."""
        if (error := await super()._probe_bucket()) is not None:
            return error
        self.access_problem = self._location_problem
        try:
            await self._check_ownership()
            await self._wait_for_other_claims()
        except OSError as location_error:
            return location_error
        self.access_problem = self._location_problem = None
        return None

    async def _wait_for_other_claims(self) -> None:
        deadline = time.monotonic() + _CLAIM_TIMEOUT_S
        while True:
            with _translate_errors():
                keys = [item["path"] for item in await self._owners.list().collect_async()]
            names = {key.partition(".")[0] for key in keys if key.startswith("replica-")}
            if len(names) >= self._majority_count:
                return
            if time.monotonic() > deadline:
                self._refuse_location(
                    f"only {sorted(names)} of this shard have written to {self._owners_url}; start "
                    "the other replicas, and give all the same [object_storage]"
                )
            await asyncio.sleep(_CLAIM_POLL_INTERVAL_S)

    def _refuse_location(self, problem: str) -> NoReturn:
        self.access_problem = self._location_problem = problem
        raise OSError(errno.EIO, problem)

    async def _check_ownership(self, needs_renewal: bool = True) -> None:
        async with self._check_lock:
            with _translate_errors():
                token = await self._read_object(self._claim.key)
            # An empty token means that the first write of the object is unconfirmed.
            if token is None and not self._is_renewed and all(self._claim.tokens or [""]):
                self._refuse_location(
                    f"this replica has written {self._claim.key} to another bucket or prefix than "
                    f"{self._owners_url}; restore its [object_storage], or delete "
                    f"{self._directory / CLAIM_FILE_NAME} and restart it to give up saved blobs"
                )
            with _translate_errors():
                inode = self._directory.stat().st_ino
                if inode != self._claim.inode or token not in (None, *self._claim.tokens):
                    await self._owners.put_async(CONFLICT_KEY, bytes(self._directory))
                    self._claim.inode, self._is_renewed = inode, False
                if token is None or not self._is_renewed:
                    ignored_errors = () if needs_renewal else (OSError,)
                    with contextlib.suppress(*ignored_errors), _translate_errors():
                        await self._renew_token(token)
                has_conflict = await self._read_object(CONFLICT_KEY) is not None
            if not has_conflict:
                self.conflict = None
            elif self.conflict is None:
                self.conflict = (
                    "no blob is deleted from the bucket, because a copied or restored replica "
                    "directory has started; once only one copy of this cluster remains, delete "
                    f"the object {self._owners_url}/{CONFLICT_KEY}"
                )
                logger.warning("%s", self.conflict)

    async def _renew_token(self, previous_token: str | None) -> None:
        token = self._next_token
        # A write that fails can still take effect, even much later, so earlier tokens stay valid.
        self._claim.tokens = list(dict.fromkeys([*self._claim.tokens, previous_token or "", token]))
        await asyncio.to_thread(_save_claim, self._directory, self._claim)
        await self._owners.put_async(self._claim.key, token.encode())
        self._claim.tokens = list(filter(None, self._claim.tokens))[-_MAX_TOKEN_COUNT:]
        await asyncio.to_thread(_save_claim, self._directory, self._claim)
        self._is_renewed, self._next_token = True, secrets.token_hex(16)

    async def _read_object(self, key: str) -> str | None:
        try:
            response = await self._owners.get_async(key)
            return bytes(await response.bytes_async()).decode(errors="replace")
        except FileNotFoundError:
            return None
