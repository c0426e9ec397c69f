"""The replica's handle on its blob process."""

import asyncio
import itertools
import logging
import os
import signal
import socket
from collections.abc import Callable
from pathlib import Path

import uvloop

from caravel.configuration.cluster_file import ClusterConfig
from caravel.protocol.blob_messages import BLOB_CONNECTION_PREFIX
from caravel.protocol.errors import ConfigurationError, IncompatibleVersionError
from caravel.raft.background import abort_process
from caravel.store.blobs.host import BlobHost
from caravel.store.blobs.ledger import BlobLedger, CollectBlobs
from caravel.store.blobs.process import messages
from caravel.store.blobs.process.child import BlobChild
from caravel.system.heap_trimming import reuse_large_buffers
from caravel.transport.connection import Connection
from caravel.transport.listener import Listener
from caravel.transport.socket_passing import SocketRouter, wrap_socket

logger = logging.getLogger(__name__)


class BlobProcess:
    """Forks when it is constructed, so no thread or event loop may exist yet.

    Each of the two processes exits when the other does.
    """

    def __init__(
        self,
        config: ClusterConfig,
        shard_index: int,
        replica_index: int,
        directory: Path,
        prepare_child: Callable[[], None],
    ) -> None:
        self.status = messages.ServiceStatus()
        self._replica_index = replica_index
        self._is_running = False
        self._wait_ids = itertools.count()
        self._waits: dict[int, asyncio.Event] = {}
        pairs = [socket.socketpair() for _ in messages.ProcessSockets._fields]
        self._sockets, child_sockets = map(messages.ProcessSockets._make, zip(*pairs, strict=True))
        self._pid = os.fork()
        for unused_socket in child_sockets if self._pid else self._sockets:
            unused_socket.close()
        if self._pid == 0:
            try:
                # A service manager signals both processes, and the replica stops first.
                signal.signal(signal.SIGTERM, signal.SIG_IGN)
                prepare_child()
                reuse_large_buffers()
                child = BlobChild(config, shard_index, replica_index, directory, child_sockets)
                uvloop.run(child.serve_replica())
            except BaseException as error:
                abort_process(error)

    async def connect_sockets(self) -> None:
        self._start_result = asyncio.Future[messages.ServiceStarted]()
        await wrap_socket(self._sockets.events, messages.ServiceEvent, self._attach_events)
        await wrap_socket(self._sockets.queries, messages.HostQuery, self._attach_queries)

    def _attach_events(self, connection: Connection) -> None:
        self._events = connection
        connection.on_message, connection.on_close = self._handle_event, self._handle_exit

    def _attach_queries(self, connection: Connection) -> None:
        self._queries = connection
        connection.on_message = self._handle_query

    def start_service(
        self,
        listener: Listener,
        host: BlobHost,
        ledger: BlobLedger,
        is_revoked: Callable[[str], bool],
    ) -> None:
        """Call this with the lock of the replica's directory. The service then scans its state."""
        self._host, self._ledger, self._is_revoked = host, ledger, is_revoked
        self._is_running = True
        self.send_event(messages.StartService())
        SocketRouter(listener, BLOB_CONNECTION_PREFIX, self._sockets.connections)

    async def wait_until_started(self) -> None:
        result = await self._start_result
        if result.error_text is not None:
            error_type = IncompatibleVersionError if result.is_version_error else ConfigurationError
            raise error_type(result.error_text)

    def close(self) -> None:
        os.kill(self._pid, signal.SIGKILL)
        os.waitpid(self._pid, 0)

    def send_event(self, event: messages.ReplicaEvent) -> None:
        if self._is_running:
            self._events.send(event)

    async def wait_until_complete(
        self, includes_audit: bool = False, is_learner: bool = False
    ) -> None:
        """See `BlobService.wait_until_complete`, and with `includes_audit` `wait_until_intact`."""
        wait_id = next(self._wait_ids)
        is_finished = self._waits[wait_id] = asyncio.Event()
        self.send_event(messages.StartWait(wait_id, includes_audit, is_learner))
        try:
            await is_finished.wait()
        finally:
            del self._waits[wait_id]
            self.send_event(messages.CancelWait(wait_id))

    def _handle_event(self, event: messages.ServiceEvent) -> None:
        if isinstance(event, messages.ServiceStatus):
            self.status = event
        elif isinstance(event, messages.ServiceStarted):
            self._start_result.set_result(event)
        elif event.wait_id in self._waits:
            self._waits[event.wait_id].set()

    def _handle_exit(self) -> None:
        logger.critical("the blob process with pid=%d has exited; restart the replica", self._pid)
        os._exit(os.EX_SOFTWARE)

    def _handle_query(self, query: messages.HostQuery) -> None:
        self._queries.send(self._answer_query(query), expects_more=False)

    def _answer_query(self, query: messages.HostQuery) -> object:
        host, ledger = self._host, self._ledger
        match query:
            case messages.GetHostState():
                logged_nonce = ledger.get_logged_nonce(self._replica_index)
                addresses = host.get_replica_addresses()
                return messages.HostState(
                    host.get_nonce(),
                    logged_nonce,
                    ledger.gc_epoch,
                    addresses,
                    host.get_voter_indices(),
                )
            case messages.FindReferencedBlobs(blob_ids):
                return host.find_referenced_blobs(blob_ids)
            case messages.ListReferencedBlobs(after_id, limit):
                return host.list_referenced_blobs(after_id, limit)
            case messages.GetInlineBlob(run_id, blob_id):
                return host.get_inline_blob(run_id, blob_id)
            case messages.ListTombstones(after_epoch):
                return ledger.list_tombstones(after_epoch)
            case messages.CheckRevocation(credential_id):
                return self._is_revoked(credential_id)
            case CollectBlobs():
                return host.propose_collection(query)
