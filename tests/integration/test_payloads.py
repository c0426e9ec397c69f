"""Large outputs on a real cluster: locality, broadcast, memory bounds and spilling."""

import contextlib
import os
import resource
import signal
import subprocess
import sys
import time

import numpy as np
import pytest

import caravel
from benchmarks.payloads import prepare_cluster_directory
from caravel.configuration.cluster_file import load_cluster_config
from caravel.protocol.errors import RunFailedError
from caravel.protocol.identifiers import get_worker_address
from caravel.protocol.limits import GIB, KIB, MIB
from tests.faults.harness.patches import extend_silence_limit, start_patched_cluster
from tests.probes import wait_for_metrics
from tests.support import HANG_TIMEOUT_S, find_paths, wait_until

TIMEOUT_S = 200
HELD_RESOURCE_METRICS = ["objects", "object_memory_bytes", "spill_file_bytes", "active_fetches"]


@caravel.task
def create_array(size, value, duration_s=0):
    time.sleep(duration_s)
    return np.full(size // 8, value, np.int64)


@caravel.task
def increment_array(array):
    return array + 1


@caravel.task
def add_arrays(arrays):
    return sum(arrays)


@caravel.task
def sum_elements(arrays, barrier_path=None):
    while barrier_path is not None and not barrier_path.exists():
        time.sleep(0.01)
    return sum(int(array.sum()) for array in arrays)


@caravel.task
def raise_error(_):
    raise ValueError("expected failure")


@contextlib.contextmanager
def start_cluster(patch_functions=(), **options):
    cluster = start_patched_cluster("", patch_functions, **options)
    with cluster, cluster.connect() as client:
        yield cluster, client


def start_faultless_cluster(**options):
    """A false suspicion would move and repeat tasks, which changes the byte counts."""
    return start_cluster([extend_silence_limit], **options)


def list_workers(cluster):
    return [node for node in cluster.list_nodes() if node.role == "worker"]


def read_metric(cluster, name, addresses=None):
    """Return the metric `worker_{name}` by worker address."""
    addresses = addresses or [node.address for node in list_workers(cluster)]
    credentials = load_cluster_config(cluster.cluster_file).credentials
    return {
        address: report.values[f"worker_{name}"]
        for address, report in wait_for_metrics(addresses, credentials).items()
    }


def sum_metric(cluster, name):
    return sum(read_metric(cluster, name).values())


def wait_until_released(cluster):
    wait_until(lambda: not any(sum_metric(cluster, name) for name in HELD_RESOURCE_METRICS))
    wait_until(lambda: not find_paths(cluster.directory, "spill/*"))


def test_chain_sends_and_spills_nothing():
    size = 60 * MIB
    node = create_array.bind(size, 0)
    for _ in range(20):
        node = increment_array.bind(node)
    with start_faultless_cluster(workers=3, slots=2, memory_limit=300 * MIB) as (cluster, client):
        assert client.submit(sum_elements.bind([node])).result(TIMEOUT_S) == 20 * size // 8
        assert sum_metric(cluster, "sent_bytes_total") == 0
        assert sum_metric(cluster, "spilled_bytes_total") == 0
        wait_until(lambda: sum_metric(cluster, "arena_resident_bytes") == 0)


def test_peak_memory_of_a_reduction_follows_the_slot_count():
    size, count = 2 * MIB, 2000
    arrays = [create_array.bind(size, index) for index in range(count)]
    total = sum_elements.bind([caravel.reduce(add_arrays, arrays, arity=4)])
    with start_faultless_cluster(workers=2, slots=2, memory_limit=512 * MIB) as (cluster, client):
        assert client.submit(total).result(TIMEOUT_S) == sum(range(count)) * size // 8
        # Depth-first order holds up to 4 inputs on each of 6 levels, per slot.
        assert max(read_metric(cluster, "peak_unevictable_bytes").values()) <= 2 * 4 * 6 * size
        assert sum_metric(cluster, "spilled_bytes_total") == 0


@pytest.mark.parametrize("size", [20 * KIB, 320 * KIB])
def test_join_of_twenty_times_the_memory_limit(size):
    count = 2000
    total = sum_elements.bind([create_array.bind(size, index) for index in range(count)])
    with start_faultless_cluster(workers=3, slots=2, memory_limit=size * count // 20) as (
        cluster,
        client,
    ):
        run = client.submit(total)
        assert run.result(TIMEOUT_S) == sum(range(count)) * size // 8
        assert not any(task.restore_count for task in run.list_tasks())
        assert sum_metric(cluster, "received_bytes_total") < size * count
        wait_until_released(cluster)


def test_output_over_two_gibibytes_moves_between_workers(tmp_path):
    size = 2 * GIB + MIB
    array = create_array.bind(size, 3)
    readers = [sum_elements.bind([array], tmp_path / "barrier") for _ in range(2)]
    with start_cluster(workers=2, slots=1, memory_limit=64 * MIB) as (cluster, client):
        run = client.submit(readers)
        wait_until(lambda: sum_metric(cluster, "fetches_total"), HANG_TIMEOUT_S)
        (tmp_path / "barrier").touch()
        assert run.result(HANG_TIMEOUT_S) == [3 * size // 8] * 2
        assert sum_metric(cluster, "failed_fetches_total") == 0


def test_full_disk_fails_the_join_and_not_the_reduction():
    size = 4 * MIB
    arrays = [create_array.bind(size, 1) for _ in range(64)]
    with start_cluster(workers=1, slots=1, memory_limit=64 * MIB) as (cluster, client):
        client.submit(sum_elements.bind([])).result(TIMEOUT_S)
        resource.prlimit(list_workers(cluster)[0].pid, resource.RLIMIT_FSIZE, (MIB, MIB))
        with pytest.raises(RunFailedError, match=r"caravel\.reduce"):
            client.submit(sum_elements.bind(arrays)).result(TIMEOUT_S)
        wait_until_released(cluster)
        total = sum_elements.bind([caravel.reduce(add_arrays, arrays, arity=2)])
        assert client.submit(total).result(TIMEOUT_S) == 64 * size // 8


def test_outputs_exceed_a_small_dev_shm():
    command = ["unshare", "--map-root-user", "--mount", "sh", "-c"]
    mount = "mount -t tmpfs -o size=64m tmpfs /dev/shm"
    if subprocess.run([*command, mount], capture_output=True).returncode:
        pytest.skip("user namespaces are not available")
    script = (
        "import caravel\n"
        "with caravel.LocalCluster(workers=2, slots=2) as cluster, cluster.connect() as client:\n"
        "    parts = [caravel.task(bytes).bind(60_000_000) for _ in range(4)]\n"
        "    print(client.submit([caravel.task(len).bind(part) for part in parts]).result())\n"
    )
    arguments = [*command, f'{mount} && exec "$0" -c "$1"', sys.executable, script]
    output = subprocess.check_output(arguments, text=True, timeout=TIMEOUT_S)
    assert output.strip() == str([60_000_000] * 4)


@pytest.mark.parametrize("memory_limit", [MIB, 64 * MIB])
def test_mutation_of_a_fetched_input_reaches_no_later_reader_or_relay(tmp_path, memory_limit):
    @caravel.task(retries=1)
    def zero_array(array, marker_path):
        total = sum_elements([array], marker_path.with_name("barrier"))
        array[:] = 0
        if not marker_path.exists():
            marker_path.touch()
            raise OSError("first attempt")
        return total

    size = 4 * MIB
    array = create_array.bind(size, 1)
    with start_cluster(workers=6, slots=1, memory_limit=memory_limit) as (cluster, client):
        run = client.submit([zero_array.bind(array, tmp_path / str(index)) for index in range(24)])
        wait_until(lambda: sum_metric(cluster, "fetches_total"))
        (tmp_path / "barrier").touch()
        assert run.result(TIMEOUT_S) == [size // 8] * 24
        assert sum_metric(cluster, "digest_mismatches_total") == 0


@pytest.mark.parametrize("ending", ["completed", "failed", "cancelled"])
def test_nothing_is_left_after_a_run(tmp_path, ending):
    arrays = [create_array.bind(size, 1) for size in [10 * KIB, MIB, 20 * MIB] * 6]
    totals = [sum_elements.bind(arrays, tmp_path / "barrier") for _ in range(8)]
    with start_cluster(workers=3, slots=2, memory_limit=16 * MIB) as (cluster, client):
        run = client.submit(raise_error.bind(totals) if ending == "failed" else totals)
        wait_until(lambda: sum_metric(cluster, "fetches_total"))
        if ending == "cancelled":
            run.cancel()
        else:
            (tmp_path / "barrier").touch()
        assert run.wait(TIMEOUT_S) == ending.replace("cancelled", "failed")
        assert sum_metric(cluster, "spilled_bytes_total") > 0
        wait_until_released(cluster)


@pytest.mark.parametrize("uses_tls", [False, True])
def test_shared_input_reaches_each_worker_once(tmp_path, uses_tls):
    size = 8 * MIB
    array = create_array.bind(size, 1)
    readers = [sum_elements.bind([array], tmp_path / "barrier") for _ in range(500)]
    prepare_cluster_directory(tmp_path, uses_tls)
    with start_faultless_cluster(workers=16, slots=2, directory=tmp_path) as (cluster, client):
        run = client.submit(readers)
        wait_until(lambda: sum_metric(cluster, "fetches_total") >= 10)
        (tmp_path / "barrier").touch()
        assert run.result(TIMEOUT_S) == [size // 8] * 500
        stored_size = run.list_tasks()[0].size
        assert max(read_metric(cluster, "received_bytes_total").values()) == stored_size
        assert max(read_metric(cluster, "sent_bytes_total").values()) <= 4 * stored_size


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
def test_broadcast_survives_the_loss_of_a_relay(tmp_path, signal_number):
    size = 8 * MIB
    array = create_array.bind(size, 1)
    readers = [sum_elements.bind([array], tmp_path / "barrier") for _ in range(200)]
    with start_cluster(workers=4, slots=1) as (cluster, client):
        run = client.submit(readers)
        wait_until(lambda: sum_metric(cluster, "fetches_total") == 3)
        source = run.list_tasks()[0]
        producer = get_worker_address(source.worker)
        relay = next(node for node in list_workers(cluster) if node.address != producer)
        os.kill(relay.pid, signal_number)
        addresses = [cluster.add_worker().address for _ in range(6)]
        wait_until(lambda: all(read_metric(cluster, "fetches_total", addresses).values()))
        (tmp_path / "barrier").touch()
        assert run.result(TIMEOUT_S) == [size // 8] * 200
        assert run.list_tasks()[0].restore_count == 0
        assert read_metric(cluster, "sent_bytes_total", [producer])[producer] <= 4 * source.size


def test_literals_that_fit_in_memory_are_read_once_in_any_task_order():
    tiles = [np.full(4 * MIB // 8, index) for index in range(40)]
    with start_cluster(workers=1, slots=1, memory_limit=GIB) as (cluster, client):
        nodes = [sum_elements.bind([tile] * count) for count in (1, 2, 3) for tile in tiles]
        assert sum(client.submit(nodes).result(TIMEOUT_S)) == 6 * sum(map(np.sum, tiles))
        assert sum_metric(cluster, "evicted_bytes_total") == 0


@pytest.mark.parametrize(
    ("size", "count", "duration_s"), [(10 * MIB, 80, 0), (2 * MIB, 400, 0), (10 * MIB, 80, 0.5)]
)
def test_fold_spills_nothing(size, count, duration_s):
    total = create_array.bind(size, 0, duration_s)
    for index in range(1, count):
        total = add_arrays.bind([total, create_array.bind(size, index, duration_s)])
    with start_faultless_cluster(workers=3, slots=2, memory_limit=128 * MIB) as (cluster, client):
        result = client.submit(sum_elements.bind([total])).result(TIMEOUT_S)
        assert result == sum(range(count)) * size // 8
        assert sum_metric(cluster, "spilled_bytes_total") == 0


def test_workers_with_full_disks_leave_a_large_join_to_one_with_free_space():
    size, count = 4 * MIB, 96
    total = sum_elements.bind([create_array.bind(size, 1) for _ in range(count)])
    with start_cluster(workers=6, slots=1, memory_limit=32 * MIB) as (cluster, client):
        for worker in list_workers(cluster):
            resource.prlimit(worker.pid, resource.RLIMIT_FSIZE, (MIB, MIB))
        cluster.add_worker(memory_limit=GIB)
        assert client.submit(total).result(TIMEOUT_S) == count * size // 8
