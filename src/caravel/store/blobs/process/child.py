"""The body of the blob process."""

import asyncio
import os
from pathlib import Path
from typing import Any

from caravel.configuration.cluster_file import ClusterConfig
from caravel.protocol.errors import CaravelError, IncompatibleVersionError
from caravel.raft.background import BackgroundTasks
from caravel.store.blobs.ledger import CollectBlobs
from caravel.store.blobs.process import messages
from caravel.store.blobs.process.remote_host import RemoteHost
from caravel.store.blobs.service import BlobService
from caravel.system.heap_trimming import trim_heap_periodically
from caravel.transport.connection import Connection
from caravel.transport.listener import Listener
from caravel.transport.socket_passing import SocketReceiver, wrap_socket

_STATUS_INTERVAL_S = 0.25


class BlobChild:
    """Passes the replica's events to a `BlobService`, and exits when the replica does."""

    def __init__(
        self,
        config: ClusterConfig,
        shard_index: int,
        replica_index: int,
        directory: Path,
        sockets: messages.ProcessSockets,
    ) -> None:
        self._sockets = sockets
        self._host = host = RemoteHost(sockets.queries)
        self._service_arguments = config, shard_index, replica_index, directory, host, host
        self._listener = Listener(config.credentials)
        self._tasks = BackgroundTasks()
        self._waits: dict[int, asyncio.Task[None]] = {}
        self._sent_status = messages.ServiceStatus()

    async def serve_replica(self) -> None:
        await wrap_socket(self._sockets.events, messages.ReplicaEvent, self._attach_events)
        trim_heap_periodically()
        await asyncio.Future()

    def _attach_events(self, connection: Connection) -> None:
        self._events = connection
        connection.on_message = self._handle_event
        connection.on_close = lambda: os._exit(os.EX_OK)

    def _handle_event(self, event: Any) -> None:
        if not isinstance(event, messages.BlobsReferenced):
            self._host.clear_cache()
        match event:
            case messages.BlobsReferenced(blob_ids):
                self._service.handle_referenced(blob_ids)
            case messages.BlobsReleased(blob_ids):
                self._service.handle_released(blob_ids)
            case CollectBlobs():
                self._service.handle_collection(event)
            case messages.SnapshotLoaded():
                self._service.handle_snapshot()
            case messages.StartWait(wait_id):
                self._waits[wait_id] = self._tasks.start(self._answer_wait(event))
            case messages.CancelWait(wait_id) if wait_id in self._waits:
                self._waits.pop(wait_id).cancel()
            case messages.StartService():
                self._events.send(self._start_service())

    def _start_service(self) -> messages.ServiceStarted:
        try:
            self._service: BlobService = BlobService(*self._service_arguments)
        except (CaravelError, OSError) as error:
            return messages.ServiceStarted(str(error), isinstance(error, IncompatibleVersionError))
        self._service.start(self._listener)
        self._listener.is_revoked = self._host.is_revoked
        self._listener.accept_connections(SocketReceiver(fileno=self._sockets.connections.detach()))
        self._tasks.start(self._report_periodically())
        return messages.ServiceStarted()

    async def _answer_wait(self, request: messages.StartWait) -> None:
        if request.includes_audit:
            await self._service.wait_until_intact()
        else:
            await self._service.wait_until_complete(request.is_learner)
        del self._waits[request.wait_id]
        self._report_status()
        self._events.send(messages.WaitFinished(request.wait_id))

    async def _report_periodically(self) -> None:
        while True:
            await asyncio.sleep(_STATUS_INTERVAL_S)
            self._report_status()

    def _report_status(self) -> None:
        service = self._service
        status = messages.ServiceStatus(
            service.describe_problem(),
            service.count_lost_blobs(),
            service.count_storage_failures(),
            service.describe_bucket_conflict(),
        )
        if status != self._sent_status:
            self._sent_status = status
            self._events.send(status)
