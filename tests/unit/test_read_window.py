"""The reader's window, against a model of its link."""

import asyncio
import itertools

import pytest

from caravel.protocol.limits import BLOB_CHUNK_SIZE
from caravel.store_client.blobs import read_window
from caravel.store_client.blobs.read_window import PROBE_CHUNK_COUNT, ReadWindow
from tests.blob_shard import run_in_event_loop
from tests.support import wait_until_async


class Reader:
    """Holds each chunk's slot until its task is cancelled."""

    def __init__(self):
        self.window, self.admitted_names, self.tasks = ReadWindow(), [], {}

    async def start_chunks(self, run_id, count, blob_name=""):
        chunk_indices = itertools.count()

        async def hold_slot(name):
            async with self.window.reserve_chunk(run_id, chunk_indices):
                self.admitted_names.append(name)
                await asyncio.Event().wait()

        for name in (f"{run_id}{blob_name}-{index}" for index in range(count)):
            self.tasks[name] = asyncio.create_task(hold_slot(name))
        await asyncio.sleep(0)

    async def wait_for_admissions(self, count):
        await wait_until_async(lambda: len(self.admitted_names) >= count)


@pytest.fixture(autouse=True)
def disable_timers(monkeypatch):
    monkeypatch.setattr(read_window, "MIN_EXPIRY_S", 600.0)
    monkeypatch.setattr(read_window, "_PROBE_INTERVAL_S", 600.0)


@pytest.mark.parametrize(("round_trip_s", "chunk_s"), [(0.001, 0.003), (0.1, 0.003), (0.02, 0.1)])
@pytest.mark.parametrize("slow_replica_s", [0.0, 1.0])
@run_in_event_loop
async def test_window_fills_the_link_with_a_short_queue(round_trip_s, chunk_s, slow_replica_s):
    reader, counts = Reader(), []
    await reader.start_chunks("map", 10)
    window, path_count = reader.window, round_trip_s / chunk_s + 1
    for index in range(5000):
        latency_s = max(window.chunk_count, path_count) * chunk_s
        window.record_chunk(BLOB_CHUNK_SIZE, latency_s + slow_replica_s * (index % 3 == 2))
        counts.append(window.chunk_count)
    assert path_count <= min(counts[1000:])
    assert max(counts[1000:]) <= 2.5 * path_count + 8


@run_in_event_loop
async def test_short_chunk_does_not_make_slow_replicas_look_like_a_queue():
    reader = Reader()
    await reader.start_chunks("map", 10)
    reader.window.record_chunk(100, 0.001)
    for _ in range(1000):
        reader.window.record_chunk(BLOB_CHUNK_SIZE, 0.05)
    assert reader.window.chunk_count == read_window.MAX_CHUNK_COUNT


@run_in_event_loop
async def test_stripes_advance_together():
    reader = Reader()
    await reader.start_chunks("map", 8, "-first")
    await reader.start_chunks("map", 8, "-second")
    reader.tasks["map-first-0"].cancel()
    await reader.wait_for_admissions(PROBE_CHUNK_COUNT + 1)
    assert reader.admitted_names[-1] == "map-second-0"


@run_in_event_loop
async def test_small_read_does_not_wait_for_all_chunks_of_a_map():
    reader = Reader()
    await reader.start_chunks("map", 100)
    await reader.start_chunks("small", 1)
    for name in "map-2", "map-0":
        reader.tasks[name].cancel()
    await reader.wait_for_admissions(PROBE_CHUNK_COUNT + 1)
    assert reader.admitted_names == ["map-0", "map-1", "small-0"]


@run_in_event_loop
async def test_silent_replica_does_not_hold_the_window(monkeypatch):
    monkeypatch.setattr(read_window, "MIN_EXPIRY_S", 0.01)
    reader = Reader()
    await reader.start_chunks("map", 5 * PROBE_CHUNK_COUNT)
    await reader.wait_for_admissions(5 * PROBE_CHUNK_COUNT)
    assert not any(task.done() for task in reader.tasks.values())
