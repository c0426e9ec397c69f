"""The writer's choice of a shard, against fake replicas."""

import asyncio
import types
from collections import Counter

import pytest

from caravel.protocol.blob_messages import BlobBacklog, UploadBlob
from caravel.protocol.blob_pins import get_pin_holder_index
from caravel.protocol.errors import BlobTransferError, ClusterUnavailableError
from caravel.protocol.identifiers import generate_run_id
from caravel.protocol.limits import MIB
from caravel.protocol.worker_messages import PinResult
from caravel.store.blobs.link_scheduler import LinkScheduler
from caravel.store_client.blobs import backlogs, sending
from caravel.worker.execution import output_spreading, pin_requests
from caravel.worker.execution.output_spreading import OutputSpreader, list_first_choices
from caravel.worker.execution.pin_requests import PinRequests
from caravel.worker.execution.upload_queue import MIN_ACTIVE_COUNT, UploadQueue
from tests.blob_shard import run_in_event_loop
from tests.support import wait_until_async

SHARD_COUNT = 6
RUN_ID = generate_run_id(0)
RECEIPTS = ["receipt"]
DATA = bytes(5 * MIB)


def build_spec(task_index=1, durable_task_count=100):
    return types.SimpleNamespace(
        run_id=RUN_ID, task_index=task_index, durable_task_count=durable_task_count
    )


FIRST_INDEX, SECOND_INDEX = list_first_choices(build_spec(), SHARD_COUNT)


class FakeStore:
    """`faults` has the fault of each shard index."""

    def __init__(self, faults):
        self.faults, self.uploads, self.abandoned_indices = faults, [], []
        self.pins = PinRequests(self.answer_pin, lambda index: faults.get(index) != "leaderless")
        self.pins.shard_counts[0] = SHARD_COUNT
        self.spreader = OutputSpreader([[]] * SHARD_COUNT, self, self.pins)

    def list_links(self, shard_index):
        return [FakeLink(self.faults.get(shard_index), index) for index in range(3)]

    async def upload_blobs(self, shard_index, blobs, timeout_s, hints):
        self.uploads.append((shard_index, hints))
        if self.faults.get(shard_index) == "hung":
            await asyncio.Event().wait()
        if self.faults.get(shard_index) == "failing":
            raise ClusterUnavailableError("the upload timed out")
        return RECEIPTS

    def abandon_upload(self, shard_index, blob_id):
        self.abandoned_indices.append(shard_index)

    def answer_pin(self, shard_index, request):
        assert (get_pin_holder_index(request.pin_id), request.receipts) == (shard_index, RECEIPTS)
        self.pins.handle_result(
            PinResult(request.request_id, self.faults.get(shard_index) != "stale")
        )

    def save_output(self, spec=None):
        return self.spreader.save_output(spec or build_spec(), bytes(16), DATA, timeout_s=30)


class FakeLink:
    def __init__(self, fault, replica_index):
        self._fault, self._replica_index = fault, replica_index

    async def send_request(self, body, silence_timeout_s):
        if self._fault == "minority" and self._replica_index:
            raise BlobTransferError("the connection closed")
        is_slow = self._fault == "busy" or (self._fault, self._replica_index) == ("uneven", 1)
        return BlobBacklog(
            1.0 if is_slow else 0.01 + 0.002 * self._replica_index, has_space=self._fault != "full"
        )


@pytest.fixture(autouse=True)
def remove_dependence_on_machine_speed(monkeypatch):
    monkeypatch.setattr(output_spreading, "MIN_HEDGE_DELAY_S", 0.01)
    monkeypatch.setattr(output_spreading, "_HEDGE_DURATION_FACTOR", 0)
    monkeypatch.setattr(output_spreading, "CLEANUP_DELAY_S", 0.0)
    monkeypatch.setattr(pin_requests, "PIN_TIMEOUT_S", 60.0)
    monkeypatch.setattr(backlogs, "PROBE_TIMEOUT_S", 60.0)


@pytest.mark.parametrize("stride", [1, 2, 3, 4, 6, 24])
def test_first_choices_are_even_for_any_stride_of_task_indices(stride):
    choices = [list_first_choices(build_spec(stride * index), 24) for index in range(240)]
    assert max(Counter(first for first, _ in choices).values()) <= 14
    assert all(first != second for first, second in choices)


@run_in_event_loop
async def test_small_result_stays_on_its_shard_and_avoids_a_slow_replica():
    store = FakeStore({0: "uneven"})
    assert await store.save_output(build_spec(durable_task_count=6)) == (None, RECEIPTS)
    [(shard_index, hints)] = store.uploads
    assert (shard_index, hints.replica_indices[-1]) == (0, 1)


def test_only_output_of_a_run_prefers_its_shard():
    assert list_first_choices(build_spec(durable_task_count=1), SHARD_COUNT)[0] == 0


@run_in_event_loop
async def test_slow_replica_of_the_first_choice_is_ordered_last():
    store = FakeStore({FIRST_INDEX: "uneven"})
    assert await store.save_output() == (FIRST_INDEX, [])
    [(_, hints)] = store.uploads
    assert (hints.replica_indices[-1], hints.result_size) == (1, 100 * len(DATA))


@run_in_event_loop
async def test_similar_replicas_share_the_first_position():
    store = FakeStore({})
    store.pins.shard_counts[0] = 1
    for task_index in range(0, 120, 4):
        await store.save_output(build_spec(task_index))
    counts = Counter(hints.replica_indices[0] for _, hints in store.uploads)
    assert max(counts.values()) <= 12


@pytest.mark.parametrize("fault", ["busy", "full", "minority", "leaderless"])
@run_in_event_loop
async def test_unfit_shard_gets_no_upload(fault):
    store = FakeStore({FIRST_INDEX: fault})
    await store.save_output()
    assert [shard_index for shard_index, _ in store.uploads] == [SECOND_INDEX]


@pytest.mark.parametrize("fault", ["hung", "failing", "stale"])
@run_in_event_loop
async def test_shard_that_fails_an_upload_is_abandoned_and_then_avoided(fault):
    store = FakeStore({FIRST_INDEX: fault})
    for _ in range(2):
        assert (await store.save_output()).blob_shard_index != FIRST_INDEX
    assert [shard_index for shard_index, _ in store.uploads].count(FIRST_INDEX) == 1
    await wait_until_async(lambda: FIRST_INDEX in store.abandoned_indices)


@pytest.mark.parametrize("fault", ["full", "leaderless", "hung", "failing", "stale"])
@run_in_event_loop
async def test_runs_shard_is_the_last_resort(fault):
    store = FakeStore(dict.fromkeys(range(1, SHARD_COUNT), fault))
    assert await store.save_output() == (None, RECEIPTS)
    assert store.spreader.queue.active_size == 0


@run_in_event_loop
async def test_shard_that_the_runs_leader_does_not_list_is_not_used():
    store = FakeStore({})
    store.pins.shard_counts[0] = 1
    assert await store.save_output() == (None, RECEIPTS)


@run_in_event_loop
async def test_failure_of_every_attempt_is_raised():
    with pytest.raises(ClusterUnavailableError, match="the upload timed out"):
        await FakeStore(dict.fromkeys(range(SHARD_COUNT), "failing")).save_output()


@run_in_event_loop
async def test_queue_admits_the_smallest_result_next_and_survives_cancellations():
    queue, admitted_names = UploadQueue(), []

    async def hold_slot(name, result_size):
        async with queue.admit_upload(4 * MIB, result_size):
            admitted_names.append(name)
            await asyncio.Event().wait()

    sizes = dict.fromkeys(range(MIN_ACTIVE_COUNT), 1e12)
    sizes |= {"large": 1e12, "cancelled": 1e6, "small": 1e8}
    tasks = {name: asyncio.create_task(hold_slot(name, size)) for name, size in sizes.items()}
    await wait_until_async(lambda: len(admitted_names) >= MIN_ACTIVE_COUNT)
    tasks["cancelled"].cancel()
    tasks[0].cancel()
    await wait_until_async(lambda: len(admitted_names) > MIN_ACTIVE_COUNT)
    assert admitted_names[MIN_ACTIVE_COUNT:] == ["small"]
    for task in tasks.values():
        task.cancel()
    await asyncio.wait(tasks.values())
    assert queue.active_size == 0


@run_in_event_loop
async def test_large_upload_pauses_for_a_small_one_within_a_bound(monkeypatch):
    queue = UploadQueue()

    def start_read(max_pause_s):
        monkeypatch.setattr(sending, "MAX_PAUSE_S", max_pause_s)
        hints = sending.UploadHints(urgent_uploads=queue.small_uploads)
        source = sending.BufferSource(b"", memoryview(b"data"), hints)
        return asyncio.create_task(source.read_range(0, 4))

    with queue.track_small_upload():
        paused_read = start_read(max_pause_s=600)
        assert await start_read(max_pause_s=0.01) == b"data"
        assert not paused_read.done()
    assert await paused_read == b"data"


@run_in_event_loop
async def test_replica_orders_a_small_result_before_the_first_blob_of_a_large_one():
    scheduler = LinkScheduler()
    tile = UploadBlob(0, b"", MIB, MIB, False, result_size=1000 * MIB)
    small_result = UploadBlob(1, b"", 13 * MIB, 13 * MIB, False)
    tile_due_time = scheduler.compute_due_time(b"map", tile)
    assert scheduler.compute_due_time(b"small", small_result) < tile_due_time
