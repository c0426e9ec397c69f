"""An output is committed only after its executor has written it."""

import os
import signal
import zlib

import numpy as np
import pytest

import caravel
from caravel.executor import outputs
from caravel.protocol.limits import MIB

TIMEOUT_S = 120
MEMORY_LIMIT = 16 * MIB


@pytest.fixture(scope="module")
def client():
    with pytest.MonkeyPatch.context() as monkeypatch:
        monkeypatch.delenv("PYTHONUNBUFFERED", raising=False)  # It would hide a missing flush.
        cluster = caravel.LocalCluster(workers=2, slots=2, memory_limit=MEMORY_LIMIT)
    with cluster, cluster.connect() as client:
        yield client


@caravel.task(retries=0)
def create_random_array(_, size, marker_path, fault):
    """The first attempt suffers `fault` after it has written two chunks of its output."""
    array = np.frombuffer(os.urandom(size), "u1").copy()
    iterate_chunks = outputs._iterate_chunks

    def iterate_chunks_with_fault(segments):
        outputs._iterate_chunks = iterate_chunks
        for index, chunk in enumerate(iterate_chunks(segments)):
            if index == 2:
                marker_path.touch()
                if fault == "crash":
                    os.kill(os.getpid(), signal.SIGKILL)
                array[:] = 0
            yield chunk

    if not marker_path.exists():
        outputs._iterate_chunks = iterate_chunks_with_fault
    print("unflushed text", end="")
    return array


@pytest.mark.parametrize("size", [MIB, 2 * MEMORY_LIMIT], ids=["arena", "spill_file"])
@pytest.mark.parametrize("fault", ["crash", "mutation"])
def test_nondeterministic_output_survives_a_fault_during_its_write(client, tmp_path, fault, size):
    # The first output leaves resident pages in the arena.
    length = caravel.task(len).bind(caravel.task(bytes).bind(4 * MIB))
    array = create_random_array.bind(length, size, tmp_path / "marker", fault)
    run = client.submit([caravel.task(zlib.crc32).bind(array) for _ in range(32)])
    assert len(set(run.result(TIMEOUT_S))) == 1
    assert (tmp_path / "marker").exists()
    task = run.list_tasks()[2]
    assert (task.attempts, task.restore_count) == (1 + (fault == "crash"), 0)
    assert [log.text for log in run.get_logs()] == ["unflushed text"] * task.attempts
