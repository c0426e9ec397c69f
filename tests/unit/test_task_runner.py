"""The task runner's contract with the scheduler, on real executors."""

import asyncio
import os
import signal
import threading
import time

import pytest
import uvloop

from caravel.protocol.identifiers import build_output_blob_id, generate_run_id, is_blob_intact
from caravel.protocol.limits import MAX_CACHED_FUNCTION_COUNT, MIB
from caravel.protocol.placement import TaskEstimate
from caravel.worker.data import disk_threads, spill
from tests.runner_harness import open_harness
from tests.support import wait_until_async


@pytest.fixture
def run_scenario(fork_server, tmp_path):
    async def run_in_harness(scenario, memory_limit=8 * MIB):
        async with open_harness(fork_server, tmp_path, 1, memory_limit) as harness:
            await scenario(harness)
            harness.runner.release_run(harness.run_id)
            await wait_until_async(lambda: harness.runner.get_memory_size() == 0)
            assert harness.events.empty()

    return lambda *arguments: uvloop.run(asyncio.wait_for(run_in_harness(*arguments), 60))


def test_fork_server_socket_is_private(fork_server):
    assert os.stat(os.path.dirname(fork_server.path)).st_mode & 0o077 == 0


def test_function_is_read_once_for_concurrent_fetches_and_later_runs(run_scenario):
    async def check_reads(harness):
        for _ in range(3):
            assert not harness.runner.fetch_inputs(harness.build_spec(os.getpid), None)
        for _ in range(3):
            assert await harness.events.get() == ("fetched", [])
        harness.runner.release_run(harness.run_id)
        harness.run_id = generate_run_id(0)
        await harness.produce_output(harness.build_spec(os.getpid))
        assert harness.blob_client.read_count == 1

    run_scenario(check_reads)


def test_function_cache_overflow_runs_the_right_functions(run_scenario):
    async def check_outputs(harness):
        values = range(MAX_CACHED_FUNCTION_COUNT + 10)
        specs = [harness.build_spec(lambda value=value: value) for value in values]
        outputs = [await harness.produce_output(spec) for spec in specs + specs[::-1]]
        assert outputs == outputs[::-1]
        assert len({output.digest for output in outputs}) == len(values)

    run_scenario(check_outputs)


def test_released_run_has_no_events_and_its_slot_is_usable_at_once(run_scenario):
    async def check_release(harness):
        await harness.produce_output(harness.build_spec(os.getpid))
        source = await harness.produce_output(harness.build_spec(lambda: bytes(MIB)))
        await harness.start_task(harness.build_spec(lambda data: time.sleep(600), [source]))
        for _ in range(2):  # The second release finds its task waiting for the new executor.
            harness.runner.release_run(harness.run_id)
            harness.run_id = generate_run_id(0)
            await harness.start_task(harness.build_spec(os.getpid))
        assert (await harness.events.get())[0] == "success"

    run_scenario(check_release)


@pytest.mark.parametrize("size", [10_000, MIB, 12 * MIB])
def test_upload_releases_the_slot_and_is_retried_also_for_a_restore(run_scenario, size):
    async def check_upload(harness):
        harness.blob_client.remaining_upload_failures = 1
        spec = harness.build_spec(lambda: bytes(size), is_durable=True)
        assert await harness.run_task(spec) == ("released", None)
        _, output = await harness.events.get()
        blob_id = build_output_blob_id(harness.run_id, output.digest)
        assert is_blob_intact(blob_id, harness.blob_client.blobs.pop(blob_id))

        harness.runner.discard_output(harness.run_id, spec.task_index, output.digest)
        harness.runner.upload_output(spec, output)
        assert await harness.events.get() == ("interrupted", None)

        spec.expected_digest = output.digest
        assert await harness.run_task(spec) == ("released", None)
        assert (await harness.events.get())[1].receipts is not None
        assert is_blob_intact(blob_id, harness.blob_client.blobs[blob_id])

    run_scenario(check_upload)


def test_corrupt_spill_file_interrupts_its_reader(run_scenario, tmp_path):
    async def check_interruption(harness):
        source = await harness.produce_output(harness.build_spec(lambda: bytes(12 * MIB)))
        (path,) = [path for path in tmp_path.rglob("*") if path.is_file()]
        os.truncate(path, MIB)
        spec = harness.build_spec(len, [source])
        assert await harness.run_task(spec) == ("interrupted", None)
        assert not harness.runner.fetch_inputs(spec, 1.0)
        assert await harness.events.get() == ("fetched", [source])

    run_scenario(check_interruption)


def test_task_with_a_spill_file_leaves_a_hung_disk(run_scenario, tmp_path, monkeypatch):
    """The task stands for one that is blocked in a page fault of its mapped input."""

    async def check_failure(harness):
        source = await harness.produce_output(harness.build_spec(lambda: bytes(12 * MIB)))
        spec = harness.build_spec(lambda _: (marker_path.touch(), time.sleep(60)), [source])
        await harness.start_task(spec)
        await wait_until_async(marker_path.exists)
        monkeypatch.setattr(harness, "has_peers", lambda: True)
        monkeypatch.setattr(disk_threads, "DISK_TIMEOUT_S", 0.0)
        monkeypatch.setattr(spill.SpillDirectory, "_write_file", lambda *_: is_repaired.wait())
        try:
            kind, failure = await harness.events.get()
        finally:
            is_repaired.set()
        assert (kind, failure.kind) == ("failure", "worker_fault")

    marker_path, is_repaired = tmp_path / "is_running", threading.Event()
    monkeypatch.setattr(spill, "PROBE_INTERVAL_S", 0.05)
    run_scenario(check_failure)


def test_copied_output_is_not_evicted(run_scenario, fork_server, tmp_path):
    def produce_output(harness):
        return harness.produce_output(harness.build_spec(lambda: os.urandom(3 * MIB)))

    async def check_copy(harness):
        async with open_harness(fork_server, tmp_path / "peer", 1, 8 * MIB) as peer:
            peer.run_id = run_id = generate_run_id(0)
            held, lost = await produce_output(peer), await produce_output(peer)
            held.holder = lost.holder = peer.worker_id
            peer.runner.discard_output(run_id, lost.task_index, lost.digest)
            assert await harness.runner.copy_outputs(run_id, [held, lost]) == [held]
        reader = harness.build_spec(len, [held])
        reader.run_id = run_id
        await harness.produce_output(reader)  # A fetched copy would be evictable from here on.
        for _ in range(4):
            await produce_output(harness)
        await harness.produce_output(reader)
        harness.runner.release_run(run_id)

    run_scenario(check_copy)


def test_pause_of_the_worker_does_not_count_toward_a_timeout(run_scenario, tmp_path):
    path = tmp_path / "pid"

    async def check_pause(harness):
        await harness.produce_output(harness.build_spec(lambda: path.write_text(str(os.getpid()))))
        os.kill(int(path.read_text()), signal.SIGSTOP)
        await harness.start_task(harness.build_spec(os.getpid, timeout_s=2))
        time.sleep(2.5)
        await asyncio.sleep(0.01)
        os.kill(int(path.read_text()), signal.SIGCONT)
        assert (await harness.events.get())[0] == "success"

    run_scenario(check_pause)


@pytest.mark.parametrize(
    ("size", "estimated_size", "duration_s", "request_count"),
    [
        (1000, 200_000, 1.0, 0),
        (150_000, 200_000, 1.0, 0),
        (900_000, 200_000, 1.0, 1),
        (5 * MIB, 5 * MIB + 100, 0.003, 0),
        (6 * MIB, 5 * MIB, 0.003, 1),
        (5 * MIB, 5 * MIB + 100, 1.0, 1),
    ],
)
def test_output_within_its_estimate_needs_no_request_and_no_extra_memory(
    run_scenario, mocker, size, estimated_size, duration_s, request_count
):
    async def check_output(harness):
        allocate_output = mocker.spy(harness.runner, "allocate_output")
        spec = harness.build_spec(lambda: b"x" * size)
        spec.estimate = TaskEstimate(duration_s=duration_s, output_size=estimated_size)
        reference = await harness.produce_output(spec)
        assert allocate_output.call_count == request_count
        assert size <= harness.runner.get_memory_size() < size + 8192
        reader = harness.build_spec(lambda data: data == b"x" * size or 1 / 0, [reference])
        await harness.produce_output(reader)
        harness.runner.release_run(harness.run_id)
        harness.runner.data_plane.store.memory.try_allocate(16 * MIB).release()

    run_scenario(check_output, 16 * MIB)


def test_concurrent_outputs_of_equal_size_leave_no_gap_in_the_arena(run_scenario):
    async def check_arena(harness):
        reference = await harness.produce_output(harness.build_spec(lambda: bytes(MIB)))
        for _ in range(4):
            spec = harness.build_spec(lambda: time.sleep(0.05) or bytes(MIB))
            spec.estimate = TaskEstimate(output_size=reference.size)
            await harness.start_task(spec)
        for _ in range(4):
            assert (await harness.events.get())[0] == "success"
        used_size = harness.runner.get_memory_size()
        next_extent = harness.runner.data_plane.store.memory.try_allocate(1)
        assert next_extent.offset == used_size
        next_extent.release()

    run_scenario(check_arena, 64 * MIB)
