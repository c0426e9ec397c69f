"""`task(pool=)` and counted resources on a running cluster. The GPUs are only device names."""

import builtins
import collections
import itertools
import os
import socket
import time

import pytest

import caravel
from caravel.protocol.errors import GraphError, InvalidArgumentError
from caravel.protocol.identifiers import get_worker_address
from caravel.protocol.limits import GIB
from tests.integration.client_tasks import wait_for_file
from tests.support import run_caravel, wait_until

TIMEOUT_S = 120
ONE_GPU = {"gpu": 1}


@caravel.task
def load_tile(index):
    return bytes([index]) * 200_000


@caravel.task(pool="gpu", resources=ONE_GPU)
def segment_tile(tile):
    return tile[::2]


@caravel.task
def sum_tiles(tiles):
    return sum(map(sum, tiles))


@caravel.task(pool="gpu")
def measure_use(_):
    start = time.monotonic()
    time.sleep(0.03)
    return os.environ.get("CUDA_VISIBLE_DEVICES", "unset"), start, time.monotonic()


@caravel.task(pool="single", resources=ONE_GPU, retries=0)
def lock_device(directory, _):
    """The address stands for the device's memory: only the end of its process releases it."""
    if not hasattr(builtins, "device_socket"):
        builtins.device_socket = socket.socket(socket.AF_UNIX)
        builtins.device_socket.bind(f"\0{directory}")
    return os.getpid()


@pytest.fixture(scope="module")
def cluster():
    with pytest.MonkeyPatch.context() as patch:
        patch.delenv("CUDA_VISIBLE_DEVICES", raising=False)
        with caravel.LocalCluster(workers=2, slots=2, replicas=1, memory_limit=GIB) as cluster:
            resources = {"gpu": 2, "license": 1}
            nodes = [cluster.add_worker(pool="gpu", slots=4, resources=resources) for _ in "ab"]
            cluster.gpu_addresses = {node.address for node in nodes}
            cluster.add_worker(pool="single", slots=2, resources=ONE_GPU)
            yield cluster


@pytest.fixture
def client(cluster):
    with cluster.connect() as client:
        yield client


def group_addresses(run):
    addresses = collections.defaultdict(set)
    for task in run.list_tasks():
        addresses[task.name].add(get_worker_address(task.worker))
    return addresses


def get_pool(client, name):
    return next(pool for pool in client.list_pools() if pool.name == name)


def test_each_task_runs_in_its_pool(cluster, client):
    run = client.submit(sum_tiles.bind(segment_tile.map(load_tile.map(range(40)))))
    assert run.result(TIMEOUT_S) == sum(range(40)) * 100_000
    addresses = group_addresses(run)
    assert addresses["segment_tile"] <= cluster.gpu_addresses
    assert (addresses["load_tile"] | addresses["sum_tiles"]).isdisjoint(cluster.gpu_addresses)


def test_task_pool_overrides_the_pool_of_its_run(cluster, client):
    tile = load_tile.options(pool="default").bind(3)
    run = client.submit(sum_tiles.bind([tile]), pool="gpu")
    assert run.result(TIMEOUT_S) == 600_000
    addresses = group_addresses(run)
    assert addresses["sum_tiles"] <= cluster.gpu_addresses
    assert addresses["load_tile"].isdisjoint(cluster.gpu_addresses)


def test_no_two_tasks_see_one_device_at_once(client):
    gpu_counts = [1, 2, 1, 0, 1, 1] * 4
    nodes = [measure_use.options(resources={"gpu": count}).bind(0) for count in gpu_counts]
    variables = {"CUDA_VISIBLE_DEVICES": "7"}
    uses = client.submit(nodes, environment_variables=variables).result(TIMEOUT_S)
    intervals = collections.defaultdict(list)
    for count, (text, *interval) in zip(gpu_counts, uses, strict=True):
        devices = text.split(",") if text else []
        assert len(devices) == count
        for device in devices:
            intervals[device].append(interval)
    assert intervals.keys() <= set("0123")
    for items in intervals.values():
        assert all(first[1] <= second[0] for first, second in itertools.pairwise(sorted(items)))


def test_other_resources_are_counted_per_worker(client):
    run = client.submit(measure_use.options(resources={"license": 1}).map(range(12)))
    uses, intervals = run.result(TIMEOUT_S), collections.defaultdict(list)
    for task, (devices, *interval) in zip(run.list_tasks(), uses, strict=True):
        assert devices == ""
        intervals[task.worker].append(interval)
    for items in intervals.values():
        assert all(first[1] <= second[0] for first, second in itertools.pairwise(sorted(items)))


def test_device_keeps_one_clients_executor_until_another_client_needs_it(cluster, tmp_path):
    with cluster.connect() as first, cluster.connect() as second:
        pids = [
            set(client.submit(lock_device.map([tmp_path] * 4, range(4))).result(TIMEOUT_S))
            for client in (first, first, second, first)
        ]
    assert list(map(len, pids)) == [1] * 4
    assert pids[0] == pids[1] != pids[2] != pids[3] != pids[0]


def test_waiting_gpu_tasks_leave_the_other_slots_free_and_are_reported(cluster, client, tmp_path):
    wait = wait_for_file.options(pool="single", resources=ONE_GPU)
    blocking_run = client.submit([wait.bind(tmp_path / "release") for _ in range(3)])
    wait_until(lambda: get_pool(client, "single").running_count == 1)
    assert client.submit(sum_tiles.bind([b"\1"]), pool="single").result(TIMEOUT_S) == 1
    waiting_run = client.submit(segment_tile.options(pool="single").bind(b"ab"), priority=-1)
    wait_until(lambda: "wait for gpu" in (waiting_run.get_info().stall_reason or ""))
    wait_until(lambda: (x := get_pool(client, "single")).running_count == 1 and x.ready_count == 3)
    assert get_pool(client, "gpu").resources == {"gpu": 4, "license": 2}
    options = "--cluster", cluster.cluster_file
    wait_until(lambda: "pool=single, 1/1 gpu busy" in run_caravel("nodes", *options).stdout)
    rows = [line.split()[:6] for line in run_caravel("pools", *options).stdout.splitlines()]
    assert ["single", "1", "2", "gpu=1", "1", "3"] in rows
    (tmp_path / "release").touch()
    assert blocking_run.wait(TIMEOUT_S) == waiting_run.wait(TIMEOUT_S) == "completed"


def test_returned_graph_and_retry_keep_pools(cluster, client, tmp_path):
    @caravel.task(pool="gpu", resources=ONE_GPU, retries=0)
    def read_flag(tile, path):
        return path.read_bytes() + tile

    @caravel.task(pool="gpu")
    def plan_tiles(path):
        return sum_tiles.bind([read_flag.bind(load_tile.bind(index), path) for index in (1, 2)])

    run = client.submit(plan_tiles.bind(tmp_path / "flag"))
    assert run.wait(TIMEOUT_S) == "failed"
    (tmp_path / "flag").write_bytes(b"\5")
    retry = run.retry()
    assert retry.result(TIMEOUT_S) == 600_010
    addresses = group_addresses(retry)
    assert addresses["read_flag"] <= cluster.gpu_addresses
    assert addresses["sum_tiles"].isdisjoint(cluster.gpu_addresses)


def test_keyed_graph_and_dask_annotations_select_resources(client):
    array, dask = pytest.importorskip("dask.array"), pytest.importorskip("dask")
    graph = {"use": (measure_use.options(resources={"gpu": 2}), 0)}
    assert client.submit_graph(graph, "use").result(TIMEOUT_S)[0] in ("0,1", "2,3")

    def count_devices(block):
        return block * len(os.environ["CUDA_VISIBLE_DEVICES"].split(","))

    ones = array.ones(4, chunks=2)
    with dask.annotate(pool="gpu", resources={"GPU": 2}):
        counts = ones.map_blocks(count_devices, meta=ones._meta)
    assert counts.sum().compute(scheduler=client.get) == 8


def test_unknown_resource_is_refused_with_the_existing_ones(client):
    run_count = len(client.list_runs())
    for options in (
        {"resources": {"gpux": 1}},
        {"resources": {"gpu": 3}},
        {"pool": "default"},
    ):
        with pytest.raises(InvalidArgumentError, match="gpu=2,license=1 in pool='gpu'; gpu=1 in"):
            client.submit(segment_tile.options(**options).bind(b""))
    with pytest.raises(InvalidArgumentError, match=r"cpus=5.* with gpu=1 has slots=4"):
        client.submit(segment_tile.options(cpus=5).bind(b""))
    assert len(client.list_runs()) == run_count

    @caravel.task
    def plan_tile():
        return segment_tile.options(resources={"tpu": 1}).bind(b"")

    with pytest.raises(caravel.RunFailedError, match="segment_tile needs tpu=1"):
        client.submit(plan_tile.bind()).result(TIMEOUT_S)


def test_unknown_pool_is_logged_at_once_and_its_tasks_wait(cluster, client, caplog, tmp_path):
    # The pool outlives this test. Its name sorts last in the message that another test matches.
    wait = wait_for_file.options(pool="spare", resources={"camera": 1})
    nodes = [wait.bind(tmp_path / "release") for _ in range(4)]
    tiles = segment_tile.options(pool="spare", resources={"camera": 1}).map(load_tile.map([1, 2]))
    run = client.submit([nodes, sum_tiles.bind(tiles)])
    assert "pool='spare'" in caplog.text
    assert "existing pools are ['default', 'gpu', 'single']" in caplog.text
    wait_until(lambda: get_pool(client, "spare").ready_count == 6)
    assert get_pool(client, "spare").worker_count == 0

    # The first worker gets all the tasks, and passes some on to the second.
    for running_count in (1, 2):
        cluster.add_worker(pool="spare", resources={"camera": 1})
        wait_until(lambda n=running_count: get_pool(client, "spare").running_count == n)
    (tmp_path / "release").touch()
    assert run.result(TIMEOUT_S)[1] == 300_000


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ({"pool": "a b"}, "pool='a b'"),
        ({"pool": 1}, "pool=1"),
        ({"resources": "gpu"}, "resources='gpu' must be a dict"),
        ({"resources": {"gpu": 0.5}}, r"resources\['gpu'\]=0.5"),
        ({"resources": {"gpu": -1}}, r"resources\['gpu'\]=-1"),
        ({"resources": {"gpu": True}}, r"resources\['gpu'\]=True"),
        ({"resources": {"GPU": 1}}, "write 'gpu'"),
        ({"resources": {"cpu": 2}}, "use task.cpus="),
        ({"resources": {1: 1}}, "name=1"),
    ],
)
def test_bad_option_is_refused_by_name(options, message):
    with pytest.raises(GraphError, match=message):
        caravel.task(abs, **options)


def test_workers_of_one_command_divide_the_inherited_devices(shell, monkeypatch):
    shell.run("up --workers 0 --replicas 1 --detach")
    monkeypatch.setenv("CUDA_VISIBLE_DEVICES", "GPU-a1, 5,3")
    assert "needs 4 devices" in shell.run("worker --count 2 --resource gpu=2", 1)
    assert "NAME=COUNT" in shell.run("worker --resource gpu", 2)
    shell.start_node("worker --count 3 --slots 1 --pool gpu --resource gpu=1")

    @caravel.task(pool="gpu", resources=ONE_GPU)
    def meet_peers(directory):
        (directory / os.environ["CUDA_VISIBLE_DEVICES"]).touch()
        while len(names := os.listdir(directory)) < 3:
            time.sleep(0.02)
        return sorted(names)

    (directory := shell.working_directory / "devices").mkdir()
    with caravel.connect(shell.cluster_file) as client:
        results = client.submit(meet_peers.map([directory] * 3)).result(TIMEOUT_S)
    assert results == [["3", "5", "GPU-a1"]] * 3
