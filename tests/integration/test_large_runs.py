"""A run of several segments survives the loss of leaders at each step, and all its reads work."""

import concurrent.futures
import os
import signal
from pathlib import Path

import pytest

import caravel
from caravel.protocol.limits import SEGMENT_TASK_COUNT
from tests.support import wait_until

WIDTH = SEGMENT_TASK_COUNT + 200
TIMEOUT_S = 300


@caravel.task(retries=0)
def require_file(value, path):
    Path(path).stat()
    return value


def restart_replicas(cluster, is_selected):
    wait_until(lambda: any(node.is_leader for node in cluster.list_nodes()), TIMEOUT_S)
    nodes = [node for node in cluster.list_nodes() if node.role == "store" and is_selected(node)]
    for node in nodes:
        os.kill(node.pid, signal.SIGKILL)
    for node in nodes:
        cluster.restart_node(node.name)


def test_large_run_survives_lost_leaders_and_is_listed_retried_and_deleted(tmp_path):
    root, path = caravel.task(abs).bind(-3), tmp_path / "retry"
    total = caravel.reduce(sum, caravel.task(pow).map(range(WIDTH), exp=root), arity=64)
    with (
        caravel.LocalCluster(workers=2, slots=2, shards=1) as cluster,
        cluster.connect() as client,
        concurrent.futures.ThreadPoolExecutor() as executor,
    ):
        future = executor.submit(client.submit, require_file.bind(total, path), timeout=TIMEOUT_S)
        restart_replicas(cluster, lambda node: node.is_leader)
        run = future.result()
        wait_until(lambda: run.get_info().committed_count, TIMEOUT_S)
        restart_replicas(cluster, lambda node: node.is_leader)
        assert run.wait(TIMEOUT_S) == "failed"
        restart_replicas(cluster, lambda node: True)
        wait_until(lambda: any(node.is_leader for node in cluster.list_nodes()), TIMEOUT_S)
        tasks = run.list_tasks()
        assert [task.name for task in tasks if task.committed_at is None] == ["require_file"]
        assert all(task.ready_index >= tasks[0].commit_index for task in tasks[1:])
        assert [info.id for info in client.list_runs()] == [run.id]
        path.touch()
        retry = run.retry(TIMEOUT_S)
        assert retry.result(timeout=TIMEOUT_S) == sum(index**3 for index in range(WIDTH))
        assert retry.get_info().reused_count == len(tasks) - 1
        retry.delete()
        with pytest.raises(caravel.RunNotFoundError):
            retry.list_tasks()
