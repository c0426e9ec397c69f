"""`cpus`, `memory`, `max_concurrency`, pools and priorities on a running cluster."""

import itertools
import pickle
import time

import pytest

import caravel
from caravel.graph.options import TaskOptions
from caravel.protocol.errors import GraphError, InvalidArgumentError
from caravel.protocol.identifiers import get_worker_address
from caravel.protocol.limits import GIB, MIB
from tests.integration.client_tasks import wait_for_file
from tests.support import wait_until

TIMEOUT_S = 60


@caravel.task
def measure_interval(_):
    start = time.monotonic()
    time.sleep(0.05)
    return start, time.monotonic()


@caravel.task
def call_service(index):
    return (index,) * 5000


def compute_peak_use(intervals, amounts):
    changes = [
        change
        for (start, end), amount in zip(intervals, amounts, strict=True)
        for change in ((start, amount), (end, -amount))
    ]
    return max(itertools.accumulate(change for _, change in sorted(changes)))


def list_addresses(run):
    return [get_worker_address(task.worker) for task in run.list_tasks()]


@pytest.fixture(scope="module")
def cluster():
    with caravel.LocalCluster(workers=3, slots=1, memory_limit=128 * MIB) as cluster:
        cluster.large_address = cluster.add_worker(slots=4, memory_limit=GIB).address
        cluster.batch_address = cluster.add_worker(pool="batch").address
        yield cluster


@pytest.fixture
def client(cluster):
    with cluster.connect() as client:
        yield client


def test_tasks_never_use_more_cpus_than_their_worker_has_slots(cluster, client):
    cpu_counts = [1, 3, 2, 4] * 6
    run = client.submit([measure_interval.options(cpus=count).bind(0) for count in cpu_counts])
    rows = list(zip(run.result(TIMEOUT_S), cpu_counts, list_addresses(run), strict=True))
    assert all(address == cluster.large_address for _, count, address in rows if count > 1)
    intervals, counts, _ = zip(*(row for row in rows if cluster.large_address in row), strict=True)
    assert compute_peak_use(intervals, counts) == 4


def test_tasks_never_reserve_more_than_the_memory_limit(cluster, client):
    first = measure_interval.bind(0)
    run = client.submit([measure_interval.options(memory="400MiB").bind(first) for _ in range(12)])
    assert compute_peak_use(run.result(TIMEOUT_S), [1] * 12) <= 2
    assert set(list_addresses(run)[1:]) == {cluster.large_address}


def test_run_executes_only_in_its_pool(cluster, client):
    nodes = [measure_interval.bind(index) for index in range(16)]
    batch_run, default_run = client.submit(nodes, pool="batch"), client.submit(nodes)
    assert batch_run.wait(TIMEOUT_S) == default_run.wait(TIMEOUT_S) == "completed"
    assert set(list_addresses(batch_run)) == {cluster.batch_address}
    assert cluster.batch_address not in list_addresses(default_run)


def test_run_says_what_it_waits_for_until_a_suitable_worker_starts(cluster, client):
    run = client.submit(measure_interval.options(cpus=2).bind(measure_interval.bind(0)), pool="new")
    assert "caravel worker --pool new" in run.get_info().stall_reason
    cluster.add_worker(pool="new")
    wait_until(lambda: run.get_info().committed_count == 1)
    assert "measure_interval needs cpus=2" in run.get_info().stall_reason
    cluster.add_worker(pool="new", slots=2)
    assert run.wait(TIMEOUT_S) == "completed"


@pytest.mark.parametrize(
    ("options", "expected_message"),
    [({"cpus": 5}, "cpus=5.*slots=4"), ({"memory": "2GiB"}, f"{2 * GIB}.*memory_limit={GIB}")],
)
def test_need_that_no_worker_can_meet_is_refused(client, options, expected_message):
    with pytest.raises(InvalidArgumentError, match=expected_message):
        client.submit(measure_interval.options(**options).bind(0))


def test_returned_graph_with_an_unmet_need_fails_its_task(client):
    @caravel.task
    def build_graph(cpus):
        return measure_interval.options(cpus=cpus).bind(0)

    run = client.submit([build_graph.bind(5), build_graph.bind(4)], finish_branches=True)
    with pytest.raises(caravel.RunFailedError, match=r"InvalidArgumentError.*cpus=5.*slots=4"):
        run.result(TIMEOUT_S)
    assert [value is None for value in run.get_partial_result()] == [True, False]


def test_concurrency_limit_is_reached_and_covers_returned_graphs_and_other_names(client):
    @caravel.task
    def build_graph(count):
        return measure_interval.options(max_concurrency=2).map(range(count))

    nodes = [measure_interval.options(max_concurrency=2, name=x).bind(0) for x in "abcdefgh"]
    intervals, *groups = client.submit([nodes, *build_graph.map([8, 8])]).result(TIMEOUT_S)
    assert compute_peak_use([*intervals, *itertools.chain(*groups)], [1] * 24) == 2


def test_task_above_the_concurrency_limit_holds_no_slot(client, tmp_path):
    limited_nodes = wait_for_file.options(max_concurrency=1).map([tmp_path / "release"] * 20)
    run = client.submit([limited_nodes, measure_interval.map(range(20))])
    wait_until(lambda: run.get_info().committed_count == 20 and run.list_running_tasks())
    assert sum(task.worker is not None for task in run.list_tasks()) == 21
    run.cancel()
    retry = run.retry()
    wait_until(retry.list_running_tasks)
    assert sum(x.worker is not None and not x.is_reused for x in retry.list_tasks()) == 1
    (tmp_path / "release").touch()
    assert retry.wait(TIMEOUT_S) == "completed"


def test_concurrency_limit_covers_inputs_that_reuse_would_restore(client):
    def build_graph(offset, **options):
        nodes = call_service.options(**options).map(range(8))
        return [caravel.task(len).bind(nodes), caravel.task(max).bind([*nodes, (offset,)])]

    (first_run := client.submit(build_graph(1))).wait(TIMEOUT_S)
    run = client.submit(build_graph(2, max_concurrency=1), reuse=first_run)
    assert run.wait(TIMEOUT_S) == "completed"
    tasks = [task for task in run.list_tasks() if task.name == "call_service"]
    assert not any(task.restore_count or task.is_reused for task in tasks)


def test_options_from_an_earlier_release_get_the_default_limit():
    options = TaskOptions.__new__(TaskOptions)
    options.__setstate__([5, None, False, None, 1, None, None])
    assert options == pickle.loads(pickle.dumps(options)) == TaskOptions(retries=5)


@pytest.mark.parametrize(
    "options",
    [
        {"cpus": 0},
        {"cpus": 1.5},
        {"cpus": True},
        {"memory": "lots"},
        {"memory": -1},
        {"memory": []},
        {"max_concurrency": 0},
        {"max_concurrency": True},
    ],
)
def test_invalid_need_names_its_option(options):
    with pytest.raises(GraphError, match=f"{next(iter(options))}="):
        caravel.task(**options)


def test_invalid_pool_name_is_refused(client):
    with pytest.raises(InvalidArgumentError, match="pool='a b'"):
        client.submit(measure_interval.bind(0), pool="a b")
