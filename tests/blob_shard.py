"""Blob services with real sockets and directories, joined by an in-memory log instead of Raft."""

import asyncio
import contextlib
import functools
import os
import random
import socket
import sqlite3

import uvloop

from caravel.configuration.cluster_file import ClusterConfig
from caravel.protocol.blob_messages import BLOB_CONNECTION_PREFIX
from caravel.protocol.identifiers import build_output_blob_id, compute_digest, generate_run_id
from caravel.store.blobs.bucket_ownership import prepare_claim
from caravel.store.blobs.ledger import BlobLedger
from caravel.store.blobs.service import BlobService
from caravel.store_client.blobs.client import BlobClient
from caravel.transport.credentials import create_node_credentials
from caravel.transport.listener import Listener
from caravel.transport.socket_passing import SocketReceiver, SocketRouter

RUN_ID = generate_run_id(0)
TIMEOUT_S = 60


def generate_blob(size):
    data = os.urandom(size)
    return build_output_blob_id(RUN_ID, compute_digest(data)), data


def get_blob_path(blob_directory, blob_id):
    return blob_directory / "v1" / blob_id[1:2].hex() / blob_id.hex()


def query_table(blob_directory, statement, *parameters):
    connection = sqlite3.connect(blob_directory / "v1" / "small.sqlite", TIMEOUT_S)
    with contextlib.closing(connection), connection:
        return connection.execute(statement, parameters).fetchall()


def run_in_event_loop(test):
    @functools.wraps(test)
    def run_test(**fixtures):
        # The event loop would catch the exception of pytest-timeout's signal handler.
        uvloop.run(asyncio.wait_for(test(**fixtures), 4 * TIMEOUT_S))

    return run_test


class BlobReplica:
    """Implements `BlobHost`."""

    def __init__(self, shard, index, directory):
        self.shard = shard
        self.index = index
        self.directory = directory
        self.is_lagging = False

    async def start(self, has_new_nonce=False):
        """Start with empty memory. The caller replays the log."""
        self.applied_count = 0
        self.referenced_ids = set()
        self.ledger = BlobLedger(len(self.shard.addresses))
        self.listener = Listener(self.shard.config.credentials)
        await self.listener.start("127.0.0.1:0")
        self.shard.addresses[self.index] = self.listener.address
        if self.shard.config.object_storage is not None and not self.directory.exists():
            prepare_claim(self.directory, self.index, self.listener.address)
        self.service = BlobService(
            self.shard.config, 0, self.index, self.directory, self.ledger, self
        )
        # As in a real replica, the service gets its connections from the listener of the port.
        router_socket, receiver_socket = socket.socketpair()
        SocketRouter(self.listener, BLOB_CONNECTION_PREFIX, router_socket)
        self.blob_listener = Listener(self.shard.config.credentials)
        self.blob_listener.accept_connections(SocketReceiver(fileno=receiver_socket.detach()))
        self.service.start(self.blob_listener)
        if has_new_nonce:
            self.nonce = random.getrandbits(60)
            self.shard.nonces[self.index] = self.nonce
            self.shard.log.append((BlobReplica.apply_nonces, dict(self.shard.nonces)))

    def stop(self):
        self.listener.close()
        self.blob_listener.close()
        self.service.close()

    def apply_log(self, entry_count=None):
        for apply_entry, *arguments in self.shard.log[self.applied_count : entry_count]:
            self.applied_count += 1
            apply_entry(self, *arguments)

    def apply_nonces(self, nonces):
        self.ledger.apply_membership(nonces, len(self.shard.addresses))

    def apply_reference(self, blob_ids):
        self.referenced_ids.update(blob_ids)
        self.service.handle_referenced(blob_ids)

    def apply_release(self, blob_ids):
        self.referenced_ids.difference_update(blob_ids)
        self.service.handle_released(blob_ids)

    def apply_collection(self, command):
        self.ledger.apply_collection(command, self.referenced_ids)
        self.service.handle_collection(command)

    def read_copy(self, blob_id):
        with contextlib.suppress(FileNotFoundError):
            return get_blob_path(self.directory, blob_id).read_bytes()
        # Closing a second connection to the table would start an audit.
        return self.service._storage._table.read_blob(blob_id)

    def write_copy(self, blob_id, data):
        """Overwrite the blob's file, or else its row, without verification."""
        if (path := get_blob_path(self.directory, blob_id)).exists():
            # A write through another link raises no event, like corruption below the file system.
            (link_path := self.directory / os.urandom(4).hex()).hardlink_to(path)
            link_path.write_bytes(data)
        else:
            self.service._storage._table.write_blobs({blob_id: data})

    def find_referenced_blobs(self, blob_ids):
        return self.referenced_ids.intersection(blob_ids)

    def list_referenced_blobs(self, after_id, limit):
        return sorted(blob_id for blob_id in self.referenced_ids if blob_id > after_id)[:limit]

    def get_inline_blob(self, run_id, blob_id):
        return self.shard.inline_blobs.get(blob_id)

    def propose_collection(self, command):
        if self.index == 0:
            self.shard.append_entry(BlobReplica.apply_collection, command)
        return self.index == 0

    def get_nonce(self):
        return self.nonce

    def get_replica_addresses(self):
        return self.shard.addresses

    def get_voter_indices(self):
        return list(range(len(self.shard.addresses)))


class BlobShard:
    """Three replicas, of which replica 0 leads, and a client with a node's credentials."""

    def __init__(self, directory, object_storage):
        self.log = []
        self.inline_blobs = {}
        self.addresses = [""] * 3
        self.nonces = {}
        credentials = create_node_credentials()
        self.config = ClusterConfig(
            cluster_id=os.urandom(8).hex(),
            shards=[self.addresses],
            credentials=credentials,
            object_storage=object_storage,
        )
        self.replicas = [BlobReplica(self, index, directory / str(index)) for index in range(3)]
        self.client = BlobClient([self.addresses], credentials)

    def append_entry(self, *entry):
        self.log.append(entry)
        self.apply_log()

    def apply_log(self):
        for replica in self.replicas:
            if not replica.is_lagging:
                replica.apply_log()

    def commit_blobs(self, blob_ids, receipts):
        """Reference `blob_ids` if `receipts` are current, and return whether they are."""
        are_current = self.replicas[0].ledger.are_receipts_current(receipts, blob_ids)
        if are_current:
            self.append_entry(BlobReplica.apply_reference, blob_ids)
        return are_current

    def release_blobs(self, blob_ids):
        self.append_entry(BlobReplica.apply_release, blob_ids)

    async def upload_blobs(self, blobs, timeout_s=TIMEOUT_S):
        return await self.client.upload_blobs(0, blobs, timeout_s)

    async def save_blobs(self, blobs):
        """Upload and commit as a worker does: again while the receipts are stale."""
        for _ in range(1000):
            if self.commit_blobs(list(blobs), await self.upload_blobs(blobs)):
                return
        raise AssertionError("the receipts of every attempt were stale")

    async def read_blob(self, blob_id, timeout_s=TIMEOUT_S):
        return bytes(await self.client.read_blob(RUN_ID, blob_id, timeout_s))

    def count_copies(self, blob_id):
        return sum(replica.read_copy(blob_id) is not None for replica in self.replicas)


@contextlib.asynccontextmanager
async def open_blob_shard(directory, object_storage=None):
    shard = BlobShard(directory, object_storage)
    for replica in shard.replicas:
        await replica.start(has_new_nonce=True)
    shard.apply_log()
    try:
        for replica in shard.replicas:
            with contextlib.suppress(OSError):  # A replica with a refused key is never intact.
                if object_storage is not None:  # The probe's object must not be among the keys.
                    await replica.service._storage.verify_access()
                await replica.service.wait_until_intact()
        for replica in shard.replicas:  # Sweeps the epochs of the other replicas' revocations.
            await replica.service.wait_until_complete()
        yield shard
    finally:
        shard.client.close()
        for replica in shard.replicas:
            replica.stop()
