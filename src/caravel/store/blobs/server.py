"""The blob channel of a replica."""

import asyncio
import errno
import functools
from collections.abc import Callable, Coroutine
from dataclasses import dataclass
from typing import Any

from caravel.protocol import blob_messages as messages
from caravel.protocol import limits
from caravel.protocol.errors import BlobTransferError
from caravel.protocol.identifiers import BlobId, is_content_blob
from caravel.protocol.tasks import BlobReceipt
from caravel.store.blobs.collector import BlobCollector
from caravel.store.blobs.failure_log import FailureLog
from caravel.store.blobs.ledger import OBJECT_STORAGE_INDEX
from caravel.store.blobs.reader import BlobReader
from caravel.store.blobs.storage import BlobStorage
from caravel.store.blobs.uploads import UploadTable
from caravel.store.read_tokens import may_read_blob
from caravel.transport.connection import Connection
from caravel.transport.credentials import Principal
from caravel.transport.listener import Listener

_KEEP_ALIVE_INTERVAL_S = 0.15
# Storage that hangs must not hold a client, through keep-alives, that other replicas could serve.
_READ_TIMEOUT_S = 15.0
_WRITE_TIMEOUT_S = 120.0
_REQUEST_OVERHEAD_SIZE = 32 * limits.KIB


@dataclass(eq=False)
class _Session:
    connection: Connection
    uploads: UploadTable
    pending_count: int = 0


class BlobServer:
    def __init__(
        self,
        listener: Listener,
        storage: BlobStorage,
        reader: BlobReader,
        collector: BlobCollector,
        issue_receipt: Callable[[], BlobReceipt],
        failures: FailureLog,
    ) -> None:
        self._failures = failures
        self._listener = listener
        self._storage = storage
        self._reader = reader
        self._collector = collector
        self._issue_receipt = issue_receipt
        self._loop = asyncio.get_running_loop()
        self._sessions: set[_Session] = set()
        self._busy_sessions: set[_Session] = set()
        self._paused_sessions: set[_Session] = set()
        self._pending_size = 0
        self._tasks: set[asyncio.Task[None]] = set()
        self._keep_alive_timer: asyncio.TimerHandle | None = None
        listener.add_channel(
            messages.BLOB_CHANNEL,
            messages.ClientToBlobServer,
            self._accept_connection,
            roles=("node", "admin", "user"),
        )

    def close(self) -> None:
        for session in self._sessions:
            session.connection.close()
        for task in self._tasks:
            task.cancel()

    def _accept_connection(self, connection: Connection) -> None:
        session = _Session(connection, UploadTable(self._storage))
        self._sessions.add(session)
        connection.on_message = functools.partial(self._handle_message, session)
        connection.on_close = functools.partial(self._handle_close, session)

    def _handle_close(self, session: _Session) -> None:
        self._sessions.remove(session)
        self._paused_sessions.discard(session)
        self._start_task(session.uploads.abort_all())

    def _handle_message(self, session: _Session, message: messages.ClientToBlobServer) -> None:
        principal = session.connection.principal
        if principal.role != "node" and self._listener.is_revoked(principal):
            session.connection.close()
        elif isinstance(message, messages.BlobRequest):
            self._handle_request(session, message)
        elif isinstance(message, messages.AbortUpload):
            self._start_task(session.uploads.abort_upload(message.upload_id))
        elif isinstance(message, messages.ReportCorruption):
            self._reader.report_corruption(message.blob_id)
        elif principal.role == "node":
            self._collector.handle_request(message)

    def _handle_request(self, session: _Session, request: messages.BlobRequest) -> None:
        body, principal = request.body, session.connection.principal
        if isinstance(body, messages.ReadChunk) and not may_read_blob(
            session.connection.signing_key, principal, body.blob_id, body.read_token
        ):
            refusal = messages.RequestRefused(f"user={principal.name!r} has no valid read_token")
            session.connection.send(messages.BlobReply(request.request_id, refusal))
            return
        if isinstance(body, messages.ReadChunk) and (
            chunk := self._reader.get_resident_chunk(body)
        ):
            session.connection.send(messages.BlobReply(request.request_id, chunk))
            return
        request_size = _estimate_memory_size(body)
        session.pending_count += 1
        self._busy_sessions.add(session)
        self._pending_size += request_size
        if self._pending_size > limits.MAX_PENDING_BLOB_REQUEST_SIZE:
            # Pending requests finish without further input, so this cannot deadlock.
            session.connection.pause_reading()
            self._paused_sessions.add(session)
        self._schedule_keep_alives()
        self._start_task(self._answer_request(session, request, request_size))

    async def _answer_request(
        self, session: _Session, request: messages.BlobRequest, request_size: int
    ) -> None:
        is_read = isinstance(request.body, messages.ReadChunk)
        timeout_s = _READ_TIMEOUT_S if is_read else _WRITE_TIMEOUT_S
        try:
            async with asyncio.timeout(timeout_s):
                result = await self._execute_request(session, request)
        except TimeoutError:
            result = messages.RequestRefused(f"blob storage did not answer within {timeout_s=}")
            self._failures.record_failure(result.reason)
        except OSError as error:
            result = messages.RequestRefused(str(error))
            if error.errno != errno.ECANCELED:
                self._failures.record_failure(f"cannot serve a blob request: {error}")
        except BlobTransferError as error:
            result = messages.RequestRefused(str(error))
        finally:
            self._finish_request(session, request_size)
        session.connection.send(messages.BlobReply(request.request_id, result))

    async def _execute_request(
        self, session: _Session, request: messages.BlobRequest
    ) -> messages.BlobResult:
        body = request.body
        if isinstance(body, messages.ReadChunk):
            return await self._reader.read_chunk(body) or messages.BlobMissing()
        # Issued before storage is touched, so that a concurrent sweep invalidates it.
        receipt = self._issue_receipt()
        if receipt.replica_index == OBJECT_STORAGE_INDEX and not request.is_sole_recipient:
            return messages.SoleRecipientRequired()
        if isinstance(body, messages.FindBlobs):
            _check_write_permission(session.connection.principal, body.blob_ids)
            durable_ids = await self._storage.find_durable_blobs(body.blob_ids)
            return messages.BlobsSaved(durable_ids, receipt)
        if isinstance(body, messages.WriteBlobs):
            blob_ids: list[BlobId] = list(body.blobs)
            _check_write_permission(session.connection.principal, blob_ids)
            try:
                await self._storage.write_blobs(body.blobs)
            finally:
                self._collector.add_unclaimed(blob_ids)
            return messages.BlobsSaved(blob_ids, receipt)
        _check_write_permission(session.connection.principal, [body.blob_id])
        result = await session.uploads.write_chunk(body, receipt)
        if isinstance(result, messages.BlobsSaved):
            self._collector.add_unclaimed(result.blob_ids)
        return result

    def _finish_request(self, session: _Session, request_size: int) -> None:
        session.pending_count -= 1
        if session.pending_count == 0:
            self._busy_sessions.remove(session)
        self._pending_size -= request_size
        if self._pending_size <= limits.MAX_PENDING_BLOB_REQUEST_SIZE // 2:
            while self._paused_sessions:
                self._paused_sessions.pop().connection.resume_reading()

    def _schedule_keep_alives(self) -> None:
        if self._keep_alive_timer is None and self._busy_sessions:
            self._keep_alive_timer = self._loop.call_later(
                _KEEP_ALIVE_INTERVAL_S, self._send_keep_alives
            )

    def _send_keep_alives(self) -> None:
        for session in self._busy_sessions | self._paused_sessions:
            session.connection.send(messages.KeepAlive())
        self._keep_alive_timer = None
        self._schedule_keep_alives()

    def _start_task(self, coroutine: Coroutine[Any, Any, None]) -> None:
        task = self._loop.create_task(coroutine)
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)


def _check_write_permission(principal: Principal, blob_ids: list[BlobId]) -> None:
    # An output's digest is not cryptographic, so other bytes with that digest could replace it.
    if principal.role != "node" and not all(map(is_content_blob, blob_ids)):
        raise BlobTransferError(f"role={principal.role!r} may upload only code and literals")


def _estimate_memory_size(body: messages.ReadChunk | messages.UploadBody) -> int:
    if isinstance(body, messages.WriteBlobs):
        return _REQUEST_OVERHEAD_SIZE + sum(map(len, body.blobs.values()))
    if isinstance(body, messages.WriteChunk):
        return _REQUEST_OVERHEAD_SIZE + len(body.data)
    return limits.BLOB_CHUNK_SIZE
