import caravel
from tests.integration.client_tasks import add, record_execution, sum_values


def test_graph_of_60000_tasks(client):
    leaves = [add.bind(index, 1) for index in range(60_000)]
    run = client.submit(caravel.reduce(sum_values, leaves, arity=16))
    assert run.result() == sum(range(1, 60_001))
    assert [task.index for task in run.list_tasks()] == list(range(run.get_info().task_count))


def test_chain_of_10000_tasks(client):
    node = 0
    for _ in range(10_000):
        node = add.bind(node, 1)
    assert client.submit(node).result() == 10_000


def test_fan_out_and_fan_in_on_100_workers_execute_each_function_once(tmp_path):
    with caravel.LocalCluster(workers=100, slots=1) as cluster, cluster.connect() as client:
        fan_out_log, fan_in_log = tmp_path / "fan-out", tmp_path / "fan-in"
        root = record_execution.bind(fan_out_log, 5000)
        run = client.submit(
            [record_execution.bind(fan_out_log, index, root) for index in range(5000)]
        )
        assert run.result() == list(range(5000))
        assert len({task.worker for task in run.list_tasks()}) > 1
        assert sorted(map(int, fan_out_log.read_text().split())) == list(range(5001))

        @caravel.task
        def join_values(values):
            record_execution(fan_in_log, 2000)
            return values

        parents = [record_execution.bind(fan_in_log, index) for index in range(2000)]
        assert client.submit(join_values.bind(parents)).result() == list(range(2000))
        assert sorted(map(int, fan_in_log.read_text().split())) == list(range(2001))


def test_run_info_is_bounded_when_every_task_has_its_own_name(client):
    run = client.submit([add.options(name=f"tile-{index}").bind(1, 2) for index in range(500)])
    run.wait()
    functions = run.get_info().functions
    assert len(functions) == 101
    assert (functions[-1].name, functions[-1].committed_count) == ("(others)", 400)
    assert run.list_tasks()[-1].name == "tile-499"
