"""Ties a shard's bucket prefix to its replicas, each of which keeps one object there.

A replica saves no blob until it has read, under its own prefix, what a majority's running processes
have written. Deletions stop once a copy of a replica's directory has started.

A copy's log lacks the original's later runs, so each of the two takes the other's blobs for
orphans. No replica can tell a copy from a directory that was moved to another disk, or the
original from its copy. Both therefore keep running, and neither deletes until an operator decides.
"""

import asyncio
import contextlib
import errno
import logging
import os
import secrets
import shutil
import time
from collections.abc import Callable, Mapping
from pathlib import Path
from typing import NoReturn

import msgspec

from caravel.configuration.cluster_file import ObjectStorageConfig
from caravel.configuration.private_files import write_private_file
from caravel.protocol.blob_messages import BucketClaim, DiskSpace
from caravel.protocol.identifiers import BlobId
from caravel.store.blobs.deletion_order import DeletionOrder, request_claim
from caravel.store.blobs.host import BlobHost, LedgerView
from caravel.store.blobs.object_storage import ObjectStorage, open_bucket, translate_errors
from caravel.store.snapshot_files import HISTORY_FILE_NAME
from caravel.store_client.blobs.link import BlobLink
from caravel.transport.addresses import split_address

logger = logging.getLogger(__name__)

CLAIM_FILE_NAME = "bucket-claim.v1"
CONFLICT_KEY = "conflict"
# Far below the delay after which a copy deletes the blobs that its log does not have.
CHECK_INTERVAL_S = 10.0
MIN_CHECK_INTERVAL_S = 1.0
MACHINE_ID_PATH = Path("/etc/machine-id")
_RETRY_DELAY_S = 1.0
_MAX_TOKEN_COUNT = 256
_CLAIM_TIMEOUT_S = 3.0
_CLAIM_POLL_INTERVAL_S = 0.1


class _Location(msgspec.Struct):
    """Where a blob directory is. A block-level clone has the original's `inode`."""

    inode: int
    path: bytes
    device: int
    host: str  # Of the replica's address.
    machine_id: bytes

    def is_same_directory(self, other: "_Location") -> bool:
        """A rename changes only `path`, and a reboot can change `device`."""
        return (
            self.inode == other.inode
            and (self.host, self.machine_id) == (other.host, other.machine_id)
            and (self.path == other.path or self.device == other.device)
        )


def _read_location(directory: Path, address: str) -> _Location:
    machine_id = MACHINE_ID_PATH.read_bytes() if os.access(MACHINE_ID_PATH, os.R_OK) else b""
    status, (host, _) = directory.stat(), split_address(address)
    return _Location(status.st_ino, bytes(directory.resolve()), status.st_dev, host, machine_id)


class _Claim(msgspec.Struct):
    """Ties a blob directory to the object `key`.

    Each start and each new blob reference write a new token there, which outdates earlier copies.
    """

    key: str
    tokens: list[str]  # The object holds one of these, unless a copy has started since.
    location: _Location | None = None  # None if the directory may be a copy.

    @property
    def is_bound(self) -> bool:
        """An empty token means that this replica has not yet accepted any prefix."""
        return all(self.tokens or [""])


def _save_claim(directory: Path, claim: _Claim) -> None:
    write_private_file(directory / CLAIM_FILE_NAME, msgspec.json.encode(claim))


def prepare_claim(directory: Path, replica_index: int, address: str) -> None:
    """Call this with the blob directory, before the replica opens its own."""
    key = f"replica-{replica_index}"  # All copies of a directory of `caravel init` derive it.
    if not any(directory.parent.glob("*.identity")):
        # A replica that starts without data gets its own key, since it is a copy of nothing.
        key += f".{secrets.token_hex(8)}"
    elif any(directory.glob("*")) or (directory.parent / HISTORY_FILE_NAME).exists():
        return  # The replica has started before.
    directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    _save_claim(directory, _Claim(key, [], _read_location(directory, address)))


def _load_claim(directory: Path, replica_index: int) -> _Claim:
    try:
        return msgspec.json.decode((directory / CLAIM_FILE_NAME).read_bytes(), type=_Claim)
    except (FileNotFoundError, UnicodeDecodeError, msgspec.DecodeError):
        # Nothing tells a directory of an earlier release from a clone, whose original has no claim.
        return _Claim(f"replica-{replica_index}", [])


class OwnedObjectStorage(ObjectStorage):
    """Deletes only while no copy is known. `conflict` describes one, as of the last check."""

    def __init__(
        self,
        config: ObjectStorageConfig,
        shard_prefix: str,
        replica_index: int,
        addresses: list[str],
        directory: Path,
        ledger: LedgerView,
        host: BlobHost,
        get_peer_links: Callable[[], list[BlobLink]],
        get_swept_epoch: Callable[[], int],
    ) -> None:
        super().__init__(open_bucket(config, shard_prefix), ledger, host, get_peer_links)
        self._get_swept_epoch = get_swept_epoch
        self._deletion_order = DeletionOrder(replica_index, get_peer_links)
        self.conflict: str | None = None
        self._owners = open_bucket(config, shard_prefix, "owners.v1")
        self._owners_url = f"s3://{config.bucket}/{self._owners.prefix}"
        self._get_peer_links = get_peer_links
        self._location_problem: str | None = None
        self._directory = directory
        self._claim = _load_claim(directory, replica_index)
        self._location = _read_location(directory, addresses[replica_index])
        self._is_renewed = False
        self._is_prefix_verified = False  # Whether a running majority has written to it.
        self._has_new_references = asyncio.Event()  # Since the last token.
        self._start_id = secrets.token_hex(8)
        self._next_token = self._generate_token()
        self._check_lock = asyncio.Lock()

    async def delete_blobs(self, tombstones: Mapping[BlobId, int]) -> dict[BlobId, str]:
        if not tombstones or await self._deletion_order.wait_for_peers(max(tombstones.values())):
            return {}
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

    async def measure_disk(self) -> DiskSpace:
        """Return the space for the replica's log and history."""
        usage = await asyncio.to_thread(shutil.disk_usage, self._directory)
        return DiskSpace(usage.free, usage.total)

    def record_new_references(self) -> None:
        """A clone from before now would take these blobs for orphans, so renew the token."""
        self._has_new_references.set()

    def report_claim(self) -> BucketClaim:
        """Answer a peer that compares its prefix with this replica's."""
        if self.conflict is not None:  # A running copy overwrites the token that the peer reads.
            self._has_new_references.set()
        swept_epoch = self._get_swept_epoch() if self._is_prefix_verified else None
        return BucketClaim(self._claim.key, self._start_id, self._claim.is_bound, swept_epoch)

    async def check_periodically(self) -> None:
        """Notice a copy that starts later."""
        while True:
            # Transfers report an unavailable bucket. `TimeoutError` is an `OSError` too.
            with contextlib.suppress(OSError):
                await self._check_ownership()
                async with asyncio.timeout(CHECK_INTERVAL_S - MIN_CHECK_INTERVAL_S):
                    await self._has_new_references.wait()
            await asyncio.sleep(MIN_CHECK_INTERVAL_S)

    async def _probe_bucket(self) -> OSError | None:
        """Also verify that the other replicas, and earlier starts of this one, use this prefix."""
        if (error := await super()._probe_bucket()) is not None:
            return error
        self.access_problem = self._location_problem or "the replica is checking its bucket prefix"
        try:
            await self._check_ownership()
            await self._wait_for_other_claims()
            self._location_problem = None
        except OSError as location_error:
            return location_error
        finally:
            self.access_problem = self._location_problem
        return None

    async def _wait_for_other_claims(self) -> None:
        """Return once a majority is bound to this prefix, so that no other prefix can get one."""
        deadline = time.monotonic() + _CLAIM_TIMEOUT_S
        claims: dict[str, bool] = {}  # `is_bound`, by replica name.
        while not await self._collect_claims(claims):
            if time.monotonic() > deadline:
                self._refuse_location(
                    f"only {sorted(claims)} of this shard are known to use {self._owners_url}; "
                    "start the other replicas, and give all the same [object_storage]"
                )
            await asyncio.sleep(_CLAIM_POLL_INTERVAL_S)

    async def _collect_claims(self, claims: dict[str, bool]) -> bool:
        """Query each peer once, and return True as soon as a majority of the voters is bound."""
        voter_names = {f"replica-{index}" for index in self._host.get_voter_indices()}
        majority_count = len(voter_names) // 2 + 1

        async def add_claim(claim: BucketClaim | _Claim) -> bool:
            claims[claim.key.partition(".")[0]] = claim.is_bound
            if len(voter_names & claims.keys()) >= majority_count and not self._is_prefix_verified:
                async with self._check_lock:
                    self._is_prefix_verified = True
                    await self._save_written_tokens()
                claims[self._claim.key.partition(".")[0]] = True
            return sum(claims.get(name, False) for name in voter_names) >= majority_count

        if await add_claim(self._claim):
            return True
        tasks = [asyncio.create_task(self._fetch_claim(link)) for link in self._get_peer_links()]
        try:
            for result in asyncio.as_completed(tasks):
                if (claim := await result) is not None and await add_claim(claim):
                    return True
        finally:
            for task in tasks:
                task.cancel()
            await asyncio.gather(*tasks, return_exceptions=True)
        return False

    async def _fetch_claim(self, link: BlobLink) -> BucketClaim | None:
        """Return the peer's claim if its current process has written it under this prefix."""
        if (claim := await request_claim(link)) is None:
            return None
        with translate_errors():
            token = await self._read_object(claim.key)
        return claim if token is not None and token.startswith(claim.start_id) else None

    def _refuse_location(self, problem: str) -> NoReturn:
        self.access_problem = self._location_problem = problem
        raise OSError(errno.EIO, problem)

    async def _check_ownership(self, needs_renewal: bool = True) -> None:
        async with self._check_lock:
            with translate_errors():
                token = await self._read_object(self._claim.key)
            if token is None and not self._is_renewed and self._claim.is_bound:
                self._refuse_location(
                    f"this replica has written {self._claim.key} to another bucket or prefix than "
                    f"{self._owners_url}; restore its [object_storage], or delete "
                    f"{self._directory / CLAIM_FILE_NAME} and restart it to give up saved blobs"
                )
            with translate_errors():
                location = self._claim.location
                is_original = location is not None and location.is_same_directory(self._location)
                if not is_original or token not in (None, *self._claim.tokens):
                    await self._owners.put_async(CONFLICT_KEY, bytes(self._directory))
                    self._is_renewed = False
                self._claim.location = self._location
                lacks_token = token is None or not self._is_renewed
                if lacks_token or self._has_new_references.is_set():
                    ignored_errors = () if needs_renewal and lacks_token else (OSError,)
                    with contextlib.suppress(*ignored_errors), translate_errors():
                        await self._renew_token(token)
                has_conflict = await self._read_object(CONFLICT_KEY) is not None
            if not has_conflict:
                self.conflict = None
            elif self.conflict is None:
                self.conflict = (
                    "no blob is deleted from the bucket, because a copied, restored or upgraded "
                    "replica directory has started; once only one copy of this cluster remains, "
                    f"delete the object {self._owners_url}/{CONFLICT_KEY}"
                )
                logger.warning("%s", self.conflict)

    async def _renew_token(self, previous_token: str | None) -> None:
        token = self._next_token
        # A write that fails can still take effect, even much later, so earlier tokens stay valid.
        self._claim.tokens = list(dict.fromkeys([*self._claim.tokens, previous_token or "", token]))
        await asyncio.to_thread(_save_claim, self._directory, self._claim)
        self._has_new_references.clear()
        try:
            await self._owners.put_async(self._claim.key, token.encode())
        except BaseException:
            self._has_new_references.set()
            raise
        await self._save_written_tokens()
        self._is_renewed, self._next_token = True, self._generate_token()

    def _generate_token(self) -> str:
        return self._start_id + secrets.token_hex(8)

    async def _save_written_tokens(self) -> None:
        """Keep the empty token while the prefix may be wrong, so that it can be corrected."""
        tokens = self._claim.tokens
        empty_tokens = [""] if "" in tokens and not self._is_prefix_verified else []
        self._claim.tokens = empty_tokens + list(filter(None, tokens))[-_MAX_TOKEN_COUNT:]
        await asyncio.to_thread(_save_claim, self._directory, self._claim)

    async def _read_object(self, key: str) -> str | None:
        try:
            response = await self._owners.get_async(key)
            return bytes(await response.bytes_async()).decode(errors="replace")
        except FileNotFoundError:
            return None
