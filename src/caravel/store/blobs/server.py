"""The blob channel of a replica."""

import asyncio
import errno
import functools
import math
import socket
import struct
from collections import deque
from collections.abc import Callable, Coroutine
from dataclasses import dataclass, field
from typing import TYPE_CHECKING, Any

from caravel.protocol import blob_messages as messages
from caravel.protocol import limits
from caravel.protocol.errors import BlobTransferError, CaravelError
from caravel.protocol.identifiers import DIGEST_SIZE, BlobId, is_content_blob
from caravel.protocol.tasks import BlobReceipt
from caravel.store.blobs.collector import BlobCollector
from caravel.store.blobs.disk_storage import DiskStorage
from caravel.store.blobs.failure_log import FailureLog
from caravel.store.blobs.files import get_min_free_size
from caravel.store.blobs.ledger import OBJECT_STORAGE_INDEX
from caravel.store.blobs.link_scheduler import Flow, LinkScheduler
from caravel.store.blobs.reader import BlobReader
from caravel.store.blobs.storage import BlobStorage
from caravel.store.blobs.uploads import IncomingUpload, RelaySource
from caravel.store.read_tokens import create_read_token, may_read_blob
from caravel.store_client.blobs.link import MAX_SILENCE_S, BlobLink
from caravel.store_client.blobs.sending import ReplicaUpload
from caravel.transport.connection import Connection
from caravel.transport.credentials import Principal
from caravel.transport.handshake import get_shard_channel
from caravel.transport.listener import Listener

if TYPE_CHECKING:
    from caravel.store.blobs.bucket_ownership import OwnedObjectStorage

_KEEP_ALIVE_INTERVAL_S = 0.15
# Storage that hangs must not hold a client, through keep-alives, that other replicas could serve.
# The sender of a streamed blob, which may wait long for grants, has its own timeout.
_TIMEOUTS_S: dict[type, float] = {
    messages.ReadChunk: 15.0,
    messages.FindBlobs: 120.0,
    messages.WriteBlobs: 120.0,
}
_TCP_MIN_RTT = struct.Struct("148xI")  # `tcpi_min_rtt` in `struct tcp_info`, in microseconds.
# Writers that have a choice leave the last space to this shard's small results, which have none.
_OWN_RUNS_RESERVE_FACTOR = 4
_REQUEST_OVERHEAD_SIZE = 32 * limits.KIB


@dataclass(eq=False)
class _Session:
    connection: Connection
    uploads: dict[int, IncomingUpload] = field(default_factory=dict)  # By upload ID.
    upload_tasks: dict[int, asyncio.Task[None]] = field(default_factory=dict)
    pending_count: int = 0
    # A relay may be requested just after its upload has ended.
    uploaded_ids: deque[BlobId] = field(
        default_factory=lambda: deque(maxlen=limits.MAX_PENDING_BLOB_UPLOADS)
    )

    def may_read_blob(self, blob_id: BlobId, read_token: bytes) -> bool:
        connection = self.connection
        return may_read_blob(connection.signing_key, connection.principal, blob_id, read_token)

    def confirm_blobs(self, blob_ids: list[BlobId], receipt: BlobReceipt) -> messages.BlobsSaved:
        """The peer has shown that it has the content of `blob_ids`."""
        key, principal = self.connection.signing_key, self.connection.principal
        token_ids = blob_ids if principal.role == "user" else []
        tokens = {blob_id: create_read_token(key, principal, blob_id) for blob_id in token_ids}
        return messages.BlobsSaved(blob_ids, receipt, tokens)


class BlobServer:
    def __init__(
        self,
        listener: Listener,
        shard_index: int,
        storage: BlobStorage,
        reader: BlobReader,
        collector: BlobCollector,
        issue_receipt: Callable[[], BlobReceipt],
        failures: FailureLog,
        scheduler: LinkScheduler,
        get_peer_links: Callable[[], list[BlobLink]],
        bucket_storage: "OwnedObjectStorage | None",
    ) -> None:
        self._bucket_storage = bucket_storage
        self._scheduler = scheduler
        self._get_peer_links = get_peer_links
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
            get_shard_channel(messages.BLOB_CHANNEL, shard_index),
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
        session = _Session(connection)
        self._sessions.add(session)
        connection.on_message = functools.partial(self._handle_message, session)
        connection.on_close = functools.partial(self._handle_close, session)

    def _handle_close(self, session: _Session) -> None:
        self._sessions.remove(session)
        self._paused_sessions.discard(session)
        for task in session.upload_tasks.values():
            task.cancel()

    def _handle_message(self, session: _Session, message: messages.ClientToBlobServer) -> None:
        principal = session.connection.principal
        if principal.role != "node" and self._listener.is_revoked(principal):
            session.connection.close()
        elif isinstance(message, messages.BlobRequest):
            self._handle_request(session, message)
        elif isinstance(message, messages.WriteChunk):
            if upload := session.uploads.get(message.upload_id):
                upload.add_chunk(message.data)
        elif isinstance(message, messages.DataAvailable):
            if upload := session.uploads.get(message.upload_id):
                upload.set_available_size(message.available_size)
        elif isinstance(message, messages.AbortUpload):
            if task := session.upload_tasks.get(message.upload_id):
                task.cancel()
        elif isinstance(message, messages.ReportCorruption):
            self._reader.report_corruption(message.blob_id)
        elif isinstance(message, messages.ObjectsSaved):
            if principal.role == "node" and self._bucket_storage is not None:
                self._bucket_storage.keys.add_objects(message.objects, message.needs_forwarding)
        elif principal.role == "node":
            self._collector.handle_request(message)

    def _handle_request(self, session: _Session, request: messages.BlobRequest) -> None:
        body, principal = request.body, session.connection.principal
        if isinstance(body, messages.ReadChunk) and not session.may_read_blob(
            body.blob_id, body.read_token
        ):
            refusal = messages.RequestRefused(f"user={principal.name!r} has no valid read_token")
            session.connection.send(messages.BlobReply(request.request_id, refusal))
            return
        if isinstance(body, messages.ReadChunk) and (
            chunk := self._reader.get_resident_chunk(body)
        ):
            session.connection.send(messages.BlobReply(request.request_id, chunk))
            return
        if isinstance(body, messages.Ping):
            session.connection.send(
                messages.BlobReply(request.request_id, body), expects_more=False
            )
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
        task = self._start_task(self._answer_request(session, request))
        task.add_done_callback(lambda _: self._finish_request(session, request_size))
        if isinstance(body, messages.UploadBlob):
            session.upload_tasks[upload_id := body.upload_id] = task
            task.add_done_callback(lambda _: session.upload_tasks.pop(upload_id, None))

    async def _answer_request(self, session: _Session, request: messages.BlobRequest) -> None:
        body = request.body
        timeout_s = _TIMEOUTS_S.get(type(body))
        # Another replica would read the same bucket, so only a disk has the shorter timeout.
        if isinstance(body, messages.ReadChunk) and isinstance(self._storage, DiskStorage):
            timeout_s = min(_TIMEOUTS_S[messages.ReadChunk], body.disk_timeout_s or math.inf)
        try:
            async with asyncio.timeout(timeout_s):
                result = await self._execute_request(session, request)
        except TimeoutError:
            result = messages.RequestRefused(f"blob storage did not answer within {timeout_s=}")
            self._failures.record_failure(result.reason)
        except OSError as error:
            result = messages.RequestRefused(str(error), error.errno == errno.ENOSPC)
            if error.errno != errno.ECANCELED:
                self._failures.record_failure(f"cannot serve a blob request: {error}")
        except BlobTransferError as error:
            result = messages.RequestRefused(str(error))
        session.connection.send(messages.BlobReply(request.request_id, result))

    async def _execute_request(
        self, session: _Session, request: messages.BlobRequest
    ) -> messages.BlobResult:
        body = request.body
        if isinstance(body, messages.ReadChunk):
            return await self._reader.read_chunk(body) or messages.BlobMissing()
        principal = session.connection.principal
        assert not isinstance(body, messages.Ping)
        if isinstance(body, messages.MeasureDisk):
            if principal.role != "node":
                raise BlobTransferError(f"role={principal.role!r} may not measure the disk")
            return await self._storage.measure_disk()
        if isinstance(body, messages.GetBucketClaim):
            if principal.role != "node" or self._bucket_storage is None:
                raise BlobTransferError(f"there is no bucket claim for role={principal.role!r}")
            return self._bucket_storage.report_claim()
        if isinstance(body, messages.RelayBlob):
            _check_write_permission(principal, [body.blob_id])
            return await self._relay_blob(session, body)
        # Issued before storage is touched, so that a concurrent sweep invalidates it.
        receipt = self._issue_receipt()
        if receipt.replica_index == OBJECT_STORAGE_INDEX and not request.is_sole_recipient:
            return messages.SoleRecipientRequired()
        if isinstance(body, messages.MeasureBacklog):
            if principal.role != "node":
                raise BlobTransferError(f"role={principal.role!r} may not measure the backlog")
            disk = await self._storage.measure_disk()
            reserve_size = _OWN_RUNS_RESERVE_FACTOR * get_min_free_size(disk.total_size)
            has_space = disk.free_size - body.blob_size >= reserve_size
            return messages.BlobBacklog(self._scheduler.estimate_delay_s(body.blob_size), has_space)
        if isinstance(body, messages.FindBlobs):
            _check_write_permission(principal, body.blob_ids)
            tokens = body.read_tokens
            known_ids = [x for x in body.blob_ids if session.may_read_blob(x, tokens.get(x, b""))]
            durable_ids = await self._storage.find_durable_blobs(known_ids) if known_ids else []
            return session.confirm_blobs(durable_ids, receipt)
        if isinstance(body, messages.WriteBlobs):
            blob_ids: list[BlobId] = list(body.blobs)
            _check_write_permission(principal, blob_ids)
            try:
                await self._storage.write_blobs(body.blobs)
            finally:
                self._collector.add_unclaimed(blob_ids)
            return session.confirm_blobs(blob_ids, receipt)
        if isinstance(body, messages.SignUpload):
            # A replica cannot verify these bytes, and runs share a user's code and literals.
            if principal.role != "node" or self._bucket_storage is None:
                raise BlobTransferError(f"role={principal.role!r} may not upload to the bucket")
            if durable_ids := await self._storage.find_durable_blobs([body.blob_id]):
                return messages.BlobsSaved(durable_ids, receipt)
            self._collector.add_unclaimed([body.blob_id])
            key, urls = await self._bucket_storage.sign_upload(body.blob_id, body.blob_size)
            return messages.SignedUpload(key, urls, receipt)
        _check_write_permission(principal, [body.blob_id])
        await self._receive_blob(session, body)
        return session.confirm_blobs([body.blob_id], receipt)

    async def _receive_blob(self, session: _Session, body: messages.UploadBlob) -> None:
        _check_request_count(session)
        connection, blob_id = session.connection, body.blob_id
        # An output's ID ends in that of its run.
        user_name = connection.principal.name.encode()
        group_id = user_name if is_content_blob(blob_id) else blob_id[1 + DIGEST_SIZE :]
        flow = Flow(
            self._scheduler.compute_due_time(group_id, body),
            min(body.available_size, body.blob_size),
            lambda size: connection.send(messages.Grant(body.upload_id, size), expects_more=False),
            _get_min_round_trip_s(connection),
            is_background=body.is_background,
        )
        upload = session.uploads[body.upload_id] = IncomingUpload(body, self._scheduler, flow)
        try:
            await upload.save_blob(self._storage, session.may_read_blob(blob_id, body.read_token))
            session.uploaded_ids.append(blob_id)
        finally:
            session.uploads.pop(body.upload_id, None)
            self._collector.add_unclaimed([blob_id])

    async def _relay_blob(self, session: _Session, body: messages.RelayBlob) -> messages.BlobResult:
        _check_request_count(session)
        uploads = (upload for upload in session.uploads.values() if upload.blob_id == body.blob_id)
        upload = next(uploads, None)
        # Its success would tell a user who has not uploaded the blob that it is stored.
        refusal = messages.RelayFailed("this connection has not uploaded the blob")
        is_uploaded = (
            session.may_read_blob(body.blob_id, b"") or body.blob_id in session.uploaded_ids
        )
        if upload is None and not is_uploaded:
            return refusal
        result = await self._send_to_peer(body, upload)
        if upload is None or is_uploaded:
            return result
        while not upload.is_finished:
            await upload.has_progress.wait()
        return result if body.blob_id in session.uploaded_ids else refusal

    async def _send_to_peer(
        self, body: messages.RelayBlob, upload: IncomingUpload | None
    ) -> messages.BlobResult:
        source = RelaySource(self._storage, body, upload)
        try:
            for link in self._get_peer_links():
                if link.address == body.peer_address:
                    return await ReplicaUpload(link, MAX_SILENCE_S).stream_blob(source)
        except CaravelError as error:
            return messages.RelayFailed(str(error))
        return messages.RelayFailed(f"peer_address={body.peer_address:.300} is not a member")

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

    def _start_task(self, coroutine: Coroutine[Any, Any, None]) -> asyncio.Task[None]:
        task = self._loop.create_task(coroutine)
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)
        return task


def _get_min_round_trip_s(connection: Connection) -> float:
    if connection.transport.is_closing():
        raise BlobTransferError("the connection closed")
    peer_socket = connection.transport.get_extra_info("socket")
    tcp_info = peer_socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_MIN_RTT.size)
    return float(_TCP_MIN_RTT.unpack(tcp_info)[0] / 1e6)


def _check_request_count(session: _Session) -> None:
    if session.pending_count > limits.MAX_PENDING_BLOB_UPLOADS:
        raise BlobTransferError(
            f"the connection has max_upload_count={limits.MAX_PENDING_BLOB_UPLOADS} "
            "unfinished uploads; finish or abort one"
        )


def _check_write_permission(principal: Principal, blob_ids: list[BlobId]) -> None:
    # An output's digest is not cryptographic, so other bytes with that digest could replace it.
    if principal.role != "node" and not all(map(is_content_blob, blob_ids)):
        raise BlobTransferError(f"role={principal.role!r} may upload only code and literals")


def _estimate_memory_size(body: messages.RequestBody) -> int:
    if isinstance(body, messages.WriteBlobs):
        return _REQUEST_OVERHEAD_SIZE + sum(map(len, body.blobs.values()))
    if isinstance(body, messages.UploadBlob | messages.RelayBlob):
        return 0  # They need further input. Grants bound their memory.
    return limits.BLOB_CHUNK_SIZE
