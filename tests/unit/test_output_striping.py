"""The writer's stripes of one large output, against fake replicas."""

import asyncio
import random

import pytest

from caravel.protocol.blob_pins import get_pin_holder_index, resolve_blob_id
from caravel.protocol.blob_stripes import build_striped_id, list_stripes
from caravel.protocol.errors import ClusterUnavailableError
from caravel.protocol.identifiers import compute_digest
from caravel.worker.execution import output_spreading, pin_requests
from caravel.worker.execution.output_spreading import list_stripe_shards
from caravel.worker.execution.output_striping import save_stripes
from tests.blob_shard import run_in_event_loop
from tests.support import wait_until_async
from tests.unit.test_output_spreading import RUN_ID, SHARD_COUNT, FakeStore, build_spec

DATA = random.Random(0).randbytes(25_000_003)
SPEC = build_spec(durable_task_count=2)


class RecordingStore(FakeStore):
    def __init__(self, faults):
        super().__init__(faults)
        self.blobs, self.pin_ids = {}, set()

    async def upload_blobs(self, shard_index, blobs, timeout_s, hints):
        receipts = await super().upload_blobs(shard_index, blobs, timeout_s, hints)
        self.blobs |= {(shard_index, blob_id): bytes(data) for blob_id, data in blobs.items()}
        return receipts

    def answer_pin(self, shard_index, request):
        if self.faults.get(shard_index) != "stale":
            self.pin_ids.add(request.pin_id)
        super().answer_pin(shard_index, request)

    async def save_and_check(self, spec=SPEC, data=DATA):
        """Return the holder of each stripe."""
        group = self.spreader.plan_stripes(spec, len(data))
        table = await save_stripes(self.spreader, group, compute_digest(DATA), data, timeout_s=30)
        pin_ids = [item.pin_id for item in list_stripes(build_striped_id(RUN_ID, len(data), table))]
        assert self.pin_ids.issuperset(pin_ids)
        blobs = [self.blobs[get_pin_holder_index(item), resolve_blob_id(item)] for item in pin_ids]
        assert b"".join(blobs) == DATA
        return list(map(get_pin_holder_index, pin_ids))


@pytest.fixture(autouse=True)
def hedge_only_by_siblings(monkeypatch):
    monkeypatch.setattr(output_spreading, "MIN_HEDGE_DELAY_S", 600.0)
    monkeypatch.setattr(output_spreading, "CLEANUP_DELAY_S", 0.0)
    monkeypatch.setattr(pin_requests, "PIN_TIMEOUT_S", 600.0)


@pytest.mark.parametrize(
    ("size", "shard_count", "durable_task_count", "expected_indices"),
    [
        (60e6, 24, 1, [0, 3, 6, 9, 12, 15, 18, 21]),
        (17e6, 24, 1, [0, 3, 6, 9]),
        (60e6, 3, 1, [0, 1, 2]),
        (15e6, 24, 100, []),
        (60e6, 1, 1, []),
        (60e6, 24, 0, []),  # An intermediate, which its run releases before any pin ends.
    ],
)
def test_stripe_shards(size, shard_count, durable_task_count, expected_indices):
    spec = build_spec(durable_task_count=durable_task_count)
    assert list_stripe_shards(spec, size, shard_count) == expected_indices


@run_in_event_loop
async def test_each_shard_pins_one_stripe_also_the_runs_own(monkeypatch):
    monkeypatch.setattr(output_spreading, "STRIPE_HEDGE_MARGIN_S", 600.0)
    store = RecordingStore({})
    assert sorted(await store.save_and_check()) == list(range(SHARD_COUNT))
    assert {hints.result_size for _, hints in store.uploads} == {2 * len(DATA)}


@pytest.mark.parametrize("fault", ["hung", "failing", "stale", "full", "minority", "leaderless"])
@run_in_event_loop
async def test_stripe_of_a_faulty_shard_goes_to_another(fault):
    store = RecordingStore({2: fault})
    assert 2 not in await store.save_and_check()
    assert store.spreader.queue.active_size == 0
    if fault in ("hung", "failing", "stale"):
        await wait_until_async(lambda: 2 in store.abandoned_indices)


@run_in_event_loop
async def test_stripes_of_a_small_result_bypass_a_full_queue():
    store = RecordingStore({})
    store.spreader.queue.admit_upload = None
    await store.save_and_check(build_spec(durable_task_count=1))


@run_in_event_loop
async def test_changed_copy_is_refused_and_its_buffer_released():
    store, data = RecordingStore({1: "hung"}), bytearray(DATA)
    data[0] ^= 1
    tasks = asyncio.all_tasks()
    with pytest.raises(ClusterUnavailableError, match="no longer has digest") as error:
        await store.save_and_check(data=data)
    assert error.traceback and asyncio.all_tasks() == tasks
    data.clear()  # This raises while any view of it exists.
