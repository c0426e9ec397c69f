"""Keeps the bundles that one reader has asked for until it has fetched them, without I/O."""

import functools
from collections.abc import Callable

from caravel.protocol.identifiers import RunId
from caravel.worker.data import wire
from caravel.worker.data.object_store import ObjectStore
from caravel.worker.data.objects import build_bundle_key
from caravel.worker.data.part_requests import Bundle, Bundler


class ServedBundles:
    def __init__(
        self,
        store: ObjectStore,
        bundler: Bundler,
        send_messages: Callable[[list[wire.SourceMessage]], None],
    ) -> None:
        self.pending_ids: set[int] = set()  # The reader waits for these answers.
        self._store = store
        self._bundler = bundler
        self._send_messages = send_messages
        self._entries: dict[int, tuple[RunId, Callable[[], object]]] = {}  # Each has its release.

    def select_parts(self, request: wire.SelectParts) -> None:
        transfer_id, run_id = request.transfer_id, request.run_id

        def send_answer(bundle: Bundle | None) -> None:
            self.pending_ids.discard(transfer_id)
            if bundle is None:
                del self._entries[transfer_id]
                self._send_messages([wire.ObjectMissing(transfer_id)])
                return
            key = build_bundle_key(run_id, bundle.digest)
            self._entries[transfer_id] = run_id, functools.partial(self._store.discard_object, key)
            self._send_messages([wire.PartsSelected(transfer_id, *bundle)])

        self.release_bundle(transfer_id)
        self.pending_ids.add(transfer_id)
        cancel = self._bundler.create_bundle(run_id, request.requests, request.size, send_answer)
        self._entries[transfer_id] = run_id, cancel

    def release_bundle(self, transfer_id: int) -> None:
        self.pending_ids.discard(transfer_id)
        if entry := self._entries.pop(transfer_id, None):
            entry[1]()

    def release_bundles(self, run_id: RunId | None = None) -> None:
        """Release those of one run, or all."""
        for transfer_id, entry in list(self._entries.items()):
            if run_id in (None, entry[0]):
                if run_id is not None and transfer_id in self.pending_ids:
                    self._send_messages([wire.ObjectMissing(transfer_id)])
                self.release_bundle(transfer_id)
