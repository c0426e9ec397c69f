"""An output is committed while its executor still copies it to the arena."""

import os
import signal
import threading
import time

import numpy as np
import pytest

import caravel
from caravel.executor.outputs import OutputWriter, are_segments_stable
from caravel.protocol.limits import MIB
from tests.support import wait_until

TIMEOUT_S = 120


@pytest.fixture(scope="module")
def client():
    with caravel.LocalCluster(workers=2, slots=2) as cluster, cluster.connect() as client:
        yield client


@caravel.task(retries=0)
def create_array_with_slow_write(_, barrier_path, fault):
    """The first attempt's write waits for `barrier_path`, and then suffers `fault`."""
    array = np.ones(MIB // 2, "u1")
    write_output = OutputWriter.write_output

    def modify_array():
        is_writing.wait()
        array[:] = 2

    is_writing, thread = threading.Event(), threading.Thread(target=modify_array)

    def write_after_barrier(*arguments):
        OutputWriter.write_output = write_output
        while not barrier_path.exists():
            time.sleep(0.01)
        if fault == "crash":
            os.kill(os.getpid(), signal.SIGKILL)
        elif fault == "mutation":
            is_writing.set()
            thread.join()
        return write_output(*arguments)

    if not barrier_path.exists():
        OutputWriter.write_output = write_after_barrier
        if fault == "mutation":
            thread.start()
        print("first attempt", end="")
    return array


@pytest.mark.parametrize("fault", [None, "crash", "mutation"])
def test_readers_see_only_the_committed_bytes(client, tmp_path, fault):
    # The first output leaves resident pages in the arena.
    length = caravel.task(len).bind(caravel.task(bytes).bind(4 * MIB))
    array = create_array_with_slow_write.bind(length, tmp_path / "barrier", fault)
    run = client.submit([caravel.task(np.sum).bind(array) for _ in range(4)])
    wait_until(lambda: run.get_info().committed_count == 3)
    (tmp_path / "barrier").touch()
    assert run.result(TIMEOUT_S) == [MIB // 2] * 4
    assert (run.list_tasks()[2].restore_count > 0) == (fault is not None)
    assert [log.text for log in run.get_logs()] == ["first attempt"]


def test_only_private_memory_is_copied_without_a_second_hash(client, tmp_path):
    @caravel.task
    def check_arrays(path):
        arrays = np.ones(8 * MIB, "u1"), np.memmap(path, "u1", "w+", shape=MIB)
        return [are_segments_stable([b"header", array.data]) for array in arrays]

    assert client.submit(check_arrays.bind(tmp_path / "shared")).result(TIMEOUT_S) == [True, False]
