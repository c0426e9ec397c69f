"""The blob process's view of its replica's state."""

import os
import socket
import time
from collections.abc import Sequence
from typing import Any, cast

import msgspec

from caravel.protocol.identifiers import BlobId, RunId
from caravel.protocol.limits import KIB
from caravel.store.blobs.ledger import CollectBlobs
from caravel.store.blobs.process import messages
from caravel.transport.credentials import Principal
from caravel.transport.framing import FrameDecoder, FrameEncoder

# Each query waits for the replica's event loop, so the answers that every request needs are reused.
_CACHE_DURATION_S = 0.05
_STATE_CACHE_DURATION_S = 1.0  # At worst, a receipt is stale.
_READ_SIZE = 64 * KIB


class RemoteHost:
    """A `BlobHost` and a `LedgerView`. Queries block, so a paused replica serves no blob either."""

    def __init__(self, query_socket: socket.socket) -> None:
        self._socket = query_socket
        self._encoder = FrameEncoder()
        self._decoder = FrameDecoder(Any)
        self._cache: dict[bytes, Any] = {}
        self._cache_deadline = self._state_deadline = 0.0

    @property
    def gc_epoch(self) -> int:
        return self._get_state().gc_epoch

    def get_logged_nonce(self, replica_index: int) -> int | None:
        """`replica_index` is this replica's."""
        return self._get_state().logged_nonce

    def list_tombstones(self, after_epoch: int) -> dict[BlobId, int]:
        return dict(self._send_query(messages.ListTombstones(after_epoch)))

    def find_referenced_blobs(self, blob_ids: Sequence[BlobId]) -> set[BlobId]:
        return set(blob_ids and self._send_query(messages.FindReferencedBlobs(list(blob_ids))))

    def list_referenced_blobs(self, after_id: BlobId, limit: int) -> list[BlobId]:
        return list(self._send_query(messages.ListReferencedBlobs(after_id, limit)))

    def get_inline_blob(self, run_id: RunId, blob_id: BlobId) -> bytes | None:
        return cast(bytes | None, self._get_cached_answer(messages.GetInlineBlob(run_id, blob_id)))

    def propose_collection(self, command: CollectBlobs) -> bool:
        return bool(self._send_query(command))

    def get_nonce(self) -> int:
        return self._get_state().nonce

    def get_replica_addresses(self) -> list[str]:
        return self._get_state().replica_addresses

    def get_voter_indices(self) -> list[int]:
        return self._get_state().voter_indices

    def is_revoked(self, principal: Principal) -> bool:
        return bool(self._get_cached_answer(messages.CheckRevocation(principal.credential_id)))

    def clear_cache(self) -> None:
        self._cache_deadline = self._state_deadline = 0.0

    def _get_state(self) -> messages.HostState:
        if time.monotonic() > self._state_deadline:
            self._state = messages.HostState(*self._send_query(messages.GetHostState()))
            is_logged = self._state.nonce == self._state.logged_nonce
            duration_s = _STATE_CACHE_DURATION_S if is_logged else _CACHE_DURATION_S
            self._state_deadline = time.monotonic() + duration_s
        return self._state

    def _get_cached_answer(self, query: messages.HostQuery) -> Any:
        if time.monotonic() > self._cache_deadline:
            self._cache, self._cache_deadline = {}, time.monotonic() + _CACHE_DURATION_S
        if (key := msgspec.msgpack.encode(query)) not in self._cache:
            self._cache[key] = self._send_query(query)
        return self._cache[key]

    def _send_query(self, query: messages.HostQuery) -> Any:
        self._encoder.add_message(query)
        try:
            self._socket.sendall(self._encoder.take_frame())
            while data := self._socket.recv(_READ_SIZE):
                for answer in self._decoder.decode_messages(data):
                    return answer
        except ConnectionError:
            pass
        os._exit(os.EX_OK)  # The replica has exited.
