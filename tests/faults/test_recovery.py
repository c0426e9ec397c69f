"""Recovery fails no sound run, and leaves no execution half done."""

import itertools
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import dask
import dask.array as da
import numpy as np
import pytest

import caravel
from caravel.configuration.cluster_file import load_cluster_config
from caravel.protocol.limits import MIB
from tests.faults.harness.graphs import Graph, Task
from tests.probes import wait_for_metrics
from tests.support import wait_until


@pytest.fixture
def cluster():
    with caravel.LocalCluster(workers=1, slots=4, replicas=1, memory_limit=128 * MIB) as cluster:
        yield cluster


def get_worker(cluster):
    return next(node for node in cluster.list_nodes() if node.role == "worker")


def restart_worker(cluster):
    worker = get_worker(cluster)
    os.kill(worker.pid, signal.SIGKILL)
    cluster.restart_node(worker.name)


def append_line(path, text):
    with open(path, "a") as file:
        file.write(f"{text}\n")


def read_lines(path):
    return path.read_text().splitlines() if path.exists() else []


@caravel.task
def wait_for_file(path, value=None):
    while not os.path.exists(path):
        time.sleep(0.01)
    return value


@caravel.task
def draw_sample(directory):
    sample = os.urandom(100_000)
    append_line(directory / "drawn", sample[:8].hex())
    return sample


@caravel.task
def read_sample(directory, sample, _=None, should_wait=False):
    append_line(directory / "read", sample[:8].hex())
    if should_wait:
        wait_for_file(directory / "continue")
    return sample[:8].hex()


def test_lost_output_that_no_task_has_read_is_replaced(cluster, client, tmp_path):
    sample, gate = draw_sample.bind(tmp_path), wait_for_file.bind(tmp_path / "continue")
    run = client.submit([read_sample.bind(tmp_path, sample, gate) for _ in range(3)])
    wait_until(lambda: run.get_info().committed_count == 1)
    restart_worker(cluster)
    (tmp_path / "continue").touch()
    result = run.result(timeout=60)
    _, replacement = read_lines(tmp_path / "drawn")
    assert result == read_lines(tmp_path / "read") == [replacement] * 3


def test_lost_output_that_was_read_fails_the_run_and_its_retry_completes(cluster, client, tmp_path):
    sample = draw_sample.bind(tmp_path)
    independent = caravel.task(time.time_ns).bind()
    readers = [read_sample.bind(tmp_path, sample, should_wait=flag) for flag in (False, True)]
    run = client.submit([independent, *readers])
    wait_until(lambda: run.get_info().committed_count == 3)
    restart_worker(cluster)
    with pytest.raises(caravel.RunFailedError, match=r"draw_sample.*different bytes"):
        run.result(timeout=60)
    assert len(read_lines(tmp_path / "drawn")) == 2

    retry = run.retry()
    wait_until(lambda: retry.get_info().committed_count == 3)
    restart_worker(cluster)
    (tmp_path / "continue").touch()
    result = retry.result(timeout=60)
    _, _, checkpoint = read_lines(tmp_path / "drawn")
    assert result == [run.get_partial_result()[0], checkpoint, checkpoint]


def test_dask_scheduler_retries_after_a_mismatch(cluster, client, tmp_path):
    graph = {
        "sample": (draw_sample, tmp_path),
        "first": (read_sample, tmp_path, "sample", 1, True),
        "second": (read_sample, tmp_path, "sample", 2, True),
    }
    with ThreadPoolExecutor() as pool:
        future = pool.submit(client.get, graph, ["first", "second"])
        try:
            wait_until(lambda: read_lines(tmp_path / "read"))
            restart_worker(cluster)
        finally:
            (tmp_path / "continue").touch()
        assert list(future.result()) == read_lines(tmp_path / "drawn")[-1:] * 2


def test_dask_store_rewrites_its_chunks_after_a_mismatch(cluster, client, tmp_path):
    def fill_block(block, sample):
        return np.array([read_sample(tmp_path, sample, should_wait=block[0] == 1)])

    target, sample = np.zeros(3, "U16"), dask.delayed(draw_sample)(tmp_path)
    array = da.arange(3, chunks=1).map_blocks(fill_block, sample, meta=target[:0])
    with ThreadPoolExecutor() as pool:
        future = pool.submit(da.store, array, target, scheduler=client.get)
        try:
            wait_until(lambda: any(target))
            restart_worker(cluster)
        finally:
            (tmp_path / "continue").touch()
        future.result()
    first_sample, *_, last_sample = read_lines(tmp_path / "drawn")
    assert first_sample != last_sample
    assert target.tolist() == [last_sample] * 3


@caravel.task
def overwrite_file(directory):
    execution_index = len(read_lines(directory / "started"))
    with open(directory / "map", "w") as file:
        append_line(directory / "started", execution_index)
        wait_for_file(directory / f"continue-{execution_index}")
        file.write(f"execution {execution_index}")
    append_line(directory / "finished", execution_index)
    return execution_index


def test_run_does_not_complete_on_an_execution_that_was_taken_over(cluster, client, tmp_path):
    run = client.submit(overwrite_file.bind(tmp_path))
    wait_until(lambda: read_lines(tmp_path / "started"))
    worker = get_worker(cluster)
    os.kill(worker.pid, signal.SIGSTOP)
    cluster.add_worker()
    wait_until(lambda: len(read_lines(tmp_path / "started")) == 2)
    (tmp_path / "continue-0").touch()
    os.kill(worker.pid, signal.SIGCONT)
    # A draining worker exits only after its commit is answered.
    os.kill(worker.pid, signal.SIGTERM)
    wait_until(lambda: not get_worker(cluster).is_alive)
    assert (read_lines(tmp_path / "finished"), run.get_status()) == (["0"], "running")
    (tmp_path / "continue-1").touch()
    assert run.result(timeout=60) == 1
    assert (tmp_path / "map").read_text() == "execution 1"


@caravel.task
def record_interval(directory):
    append_line(directory / "started", "")
    wait_for_file(directory / "continue")
    start = time.monotonic()
    time.sleep(0.05)
    return start, time.monotonic()


def test_queued_tasks_still_run_in_parallel_after_many_restarts(cluster, client, tmp_path):
    run = client.submit([record_interval.bind(tmp_path) for _ in range(100)])
    started_count = 0
    for _ in range(6):
        wait_until(lambda count=started_count: len(read_lines(tmp_path / "started")) > count)
        started_count = len(read_lines(tmp_path / "started"))
        restart_worker(cluster)
    (tmp_path / "continue").touch()
    intervals = sorted(run.result(timeout=60))
    assert any(later[0] < earlier[1] for earlier, later in itertools.pairwise(intervals))


@caravel.task
def increment_bytes(data):
    return bytes([data[0] + 1]) * (4 * MIB)


def test_restores_of_a_chain_release_their_inputs(cluster, client, tmp_path):
    node = b"\0"
    for _ in range(60):
        node = increment_bytes.bind(node)
    run = client.submit(caravel.task(max).bind(wait_for_file.bind(tmp_path / "continue", node)))
    wait_until(lambda: run.get_info().committed_count == 60)
    restart_worker(cluster)
    wait_until(lambda: run.list_tasks()[59].restore_count)
    address = get_worker(cluster).address
    credentials = load_cluster_config(cluster.cluster_file).credentials
    metrics = wait_for_metrics([address], credentials)[address]
    assert metrics.values["worker_memory_bytes"] < 20 * MIB
    (tmp_path / "continue").touch()
    assert run.result(timeout=60) == 60


def test_replacement_of_an_output_keeps_every_promise(start_scenario):
    scenario = start_scenario()
    tasks = [Task([], function="compute_nondeterministic"), Task([], barrier="continue")]
    run = scenario.submit_graph(Graph([*tasks, Task([0, 1]), Task([0, 1])]))
    scenario.wait_for_commits(run, 1)
    workers = scenario.cluster.list_workers()
    scenario.cluster.stop_nodes(workers)
    scenario.cluster.start_nodes(workers)
    scenario.release_barrier("continue")
    assert scenario.assert_promises()["outputs restored"] == 1
