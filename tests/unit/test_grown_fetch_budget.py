"""An urgent fetch after a stall has grown the link budget, on a fake clock and a fake link."""

from unittest.mock import Mock

import pytest

from caravel.protocol.limits import GIB, MIB
from caravel.protocol.tasks import OutputReference
from caravel.protocol.transfer_limits import MAX_WINDOW_COUNT, MIN_WINDOW_SIZE
from caravel.worker.data import wire
from caravel.worker.data.counters import DataCounters
from caravel.worker.data.fetcher import Fetcher
from caravel.worker.data.object_store import ObjectStore
from tests.data_support import RUN_ID
from tests.simulation.data_plane import FakeArena, FakeDownload

STEP_S = 0.001
STEP_SIZE = 50_000  # At this link rate, a window has `MIN_WINDOW_SIZE`.


class SharedLink:
    """The clock, network and storage of a fetcher. All granted transfers share the link equally."""

    def __init__(self):
        self.counters = DataCounters()
        self._now, self._timers = 0.0, []
        self._granted_sizes = {}  # By transfer ID.
        self._store = ObjectStore(GIB, self, FakeArena(GIB), Mock(), self.counters)
        self.fetcher = Fetcher("reader", self, self._store, self, self.counters, is_zero_copy=False)
        self.fetcher.network = self
        self.fetcher.meter.record_state = Mock()
        self.fetcher.meter.rate = STEP_SIZE / STEP_S

    def get_time(self):
        return self._now

    def call_later(self, delay_s, callback):
        self._timers.append((self._now + delay_s, callback))

    def create_download(self, key, size, may_spill):
        return FakeDownload(key, self._store.memory.try_allocate(size))

    def send_messages(self, source, messages):
        for message in messages:
            assert type(message) in (wire.OpenTransfer, wire.ExtendGrant)
            self._granted_sizes[message.transfer_id] = message.granted_size

    def get_in_flight_sizes(self):
        return {
            transfer_id: granted_size - download.readable_size
            for transfer_id, granted_size in self._granted_sizes.items()
            if (download := self.fetcher.get_download(transfer_id))
            and granted_size > download.readable_size
        }

    def advance_step(self, capacity=STEP_SIZE):
        self._now += STEP_S
        in_flight_sizes = self.get_in_flight_sizes()
        for transfer_id, in_flight_size in in_flight_sizes.items():
            if size := min(in_flight_size, capacity // len(in_flight_sizes)):
                self.fetcher.get_download(transfer_id).record_data(range(size))
                self.fetcher.handle_data(transfer_id, size)
        while timer := next((item for item in self._timers if item[0] <= self._now), None):
            self._timers.remove(timer)
            timer[1]()


def build_reference(task_index, size, holder_index):
    return OutputReference(task_index, b"digest", size, f"holder-{holder_index}", 0, None, False)


@pytest.mark.parametrize("holder_count", [8, 40, 2 * MAX_WINDOW_COUNT])
def test_urgent_input_waits_only_for_the_bytes_that_a_grown_budget_has_granted(holder_count):
    link, on_large_done, on_urgent_done = SharedLink(), Mock(), Mock()
    references = [build_reference(index, MIB, index % holder_count) for index in range(1, 201)]
    link.fetcher.fetch_inputs(RUN_ID, references, 7.0, on_large_done)
    for _ in range(1000):
        link.advance_step(capacity=0)
    in_flight_size = sum(link.get_in_flight_sizes().values())
    assert in_flight_size == min(holder_count, MAX_WINDOW_COUNT) * MIN_WINDOW_SIZE

    urgent = build_reference(0, 16 * MIB, holder_index=0)
    link.fetcher.fetch_inputs(RUN_ID, [urgent], -7.0, on_urgent_done)
    link.advance_step(capacity=0)
    assert sum(link.get_in_flight_sizes().values()) == in_flight_size + MIN_WINDOW_SIZE

    max_size = urgent.size + in_flight_size + 8 * MIN_WINDOW_SIZE  # The budget shrinks in steps.
    for _ in range(max_size // STEP_SIZE):
        link.advance_step()
    on_urgent_done.assert_called_once_with([], None)
    assert sum(link.get_in_flight_sizes().values()) <= 2 * MIN_WINDOW_SIZE

    for _ in range(2 * len(references) * MIB // STEP_SIZE):
        link.advance_step()
    on_large_done.assert_called_once_with([], None)


@pytest.mark.parametrize("holder_count", [1, 6])
def test_urgent_input_overtakes_a_large_run_with_the_default_window_count(holder_count):
    """The case of `test_data_transfers.py`, which must fix the window count on a real clock."""
    link, on_urgent_done = SharedLink(), Mock()
    urgent, *references = [
        build_reference(index, MIB, index % holder_count) for index in range(121)
    ]
    link.fetcher.fetch_inputs(RUN_ID, references, 7.0, Mock())
    while not link.counters.fetches:
        link.advance_step()
    link.fetcher.fetch_inputs(RUN_ID, [urgent], -7.0, on_urgent_done)
    while not on_urgent_done.called and link.counters.fetches < 10:
        link.advance_step()
    on_urgent_done.assert_called_once_with([], None)
    assert link.counters.fetches < 10
