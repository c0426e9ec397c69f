"""Grants pins, and ends those that no run can reference again.

Only a commit of the pin's run creates a reference to a pin; every other reference copies one. So
a pin is obsolete forever once its run is final and no run of its shard references it. Messages
about that may therefore be lost, repeated or delayed. See journal/results-across-shards.md.
"""

import itertools
import random
from collections import defaultdict
from collections.abc import Callable, Iterable

from caravel.protocol.blob_pins import (
    PinId,
    get_pin_holder_index,
    get_pin_owner_index,
    get_pin_run_id,
    is_pin_id,
    resolve_blob_id,
)
from caravel.protocol.identifiers import DIGEST_SIZE, BlobId, build_output_blob_id
from caravel.protocol.leader_messages import CheckPins, ObsoletePins
from caravel.protocol.limits import MAX_BLOB_BATCH_COUNT, MAX_BLOB_QUEUE_LENGTH
from caravel.protocol.worker_messages import PinResult, RequestPin
from caravel.store.commands import AddPin, RemovePins
from caravel.store.leader.batcher import CommandBatcher
from caravel.store.state import ShardState
from caravel.transport.connection import Connection

AUDIT_PAGE_SIZE = 256
AUDIT_PAGE_TICK_COUNT = 10
AUDIT_PAUSE_TICK_COUNT = 50  # After the last page.


def grant_pin(batcher: CommandBatcher, connection: Connection, request: RequestPin) -> None:
    batcher.add_operation(AddPin(request.pin_id, request.receipts)).add_done_callback(
        lambda outcome: connection.send(PinResult(request.request_id, outcome.result() is None))
    )


class PinExchange:
    """The owner reports the pins that its runs release. The holder's audit finds all others."""

    def __init__(
        self,
        shard_index: int,
        state: ShardState,
        send_message: Callable[[int, CheckPins | ObsoletePins], None],
        add_command: Callable[[RemovePins], None],
        generator: random.Random,
    ) -> None:
        self._shard_index = shard_index
        self._state = state
        self._send_message = send_message
        self._add_command = add_command
        self._unchecked_ids: dict[PinId, None] = {}
        # A random start, so that frequent elections do not repeat the same pages.
        self._audit_cursor = build_output_blob_id("", generator.randbytes(DIGEST_SIZE)), b""
        self._audit_delay_tick_count = AUDIT_PAGE_TICK_COUNT

    def check_pins(self, blob_ids: Iterable[BlobId]) -> None:
        """Tell the holders which of this shard's pins among `blob_ids` are obsolete."""
        pin_ids = (
            blob_id
            for blob_id in blob_ids
            if is_pin_id(blob_id) and get_pin_owner_index(blob_id) == self._shard_index
        )
        free_count = MAX_BLOB_QUEUE_LENGTH - len(self._unchecked_ids)
        self._unchecked_ids.update(dict.fromkeys(itertools.islice(pin_ids, free_count)))

    def handle_message(self, message: CheckPins | ObsoletePins) -> None:
        if isinstance(message, CheckPins):
            self.check_pins(message.pin_ids)
        else:
            self._add_command(RemovePins(message.pin_ids))

    def handle_tick(self) -> None:
        if self._unchecked_ids:
            self._report_obsolete_pins()
        self._audit_delay_tick_count -= 1
        if not self._audit_delay_tick_count:
            self._audit_next_page()

    def _deliver_message(self, shard_index: int, message: CheckPins | ObsoletePins) -> None:
        if shard_index == self._shard_index:  # A shard also pins the stripes of its own runs.
            self.handle_message(message)
        else:
            self._send_message(shard_index, message)

    def _report_obsolete_pins(self) -> None:
        pin_ids = list(itertools.islice(self._unchecked_ids, MAX_BLOB_BATCH_COUNT))
        for pin_id in pin_ids:
            del self._unchecked_ids[pin_id]
        unreferenced_ids = sorted(set(pin_ids) - self._state.find_referenced_blobs(pin_ids))
        # A shard that lacks the run altogether has lost its data, which an operator may restore.
        final_run_ids = {
            run_id
            for run_id in set(map(get_pin_run_id, unreferenced_ids))
            if self._state.get_history_state(run_id) != "absent"
        }
        obsolete_ids = (item for item in unreferenced_ids if get_pin_run_id(item) in final_run_ids)
        for holder_index, batch in _group_pins(obsolete_ids, get_pin_holder_index).items():
            self._deliver_message(holder_index, ObsoletePins(batch))

    def _audit_next_page(self) -> None:
        pin_ids = self._state.history.list_pins(self._audit_cursor, AUDIT_PAGE_SIZE)
        for owner_index, batch in _group_pins(pin_ids, get_pin_owner_index).items():
            self._deliver_message(owner_index, CheckPins(batch))
        if len(pin_ids) == AUDIT_PAGE_SIZE:
            self._audit_cursor = resolve_blob_id(pin_ids[-1]), pin_ids[-1]
            self._audit_delay_tick_count = AUDIT_PAGE_TICK_COUNT
        else:
            self._audit_cursor = b"", b""
            self._audit_delay_tick_count = AUDIT_PAUSE_TICK_COUNT


def _group_pins(
    pin_ids: Iterable[PinId], get_shard_index: Callable[[PinId], int]
) -> dict[int, list[PinId]]:
    groups = defaultdict[int, list[PinId]](list)
    for pin_id in pin_ids:
        groups[get_shard_index(pin_id)].append(pin_id)
    return groups
