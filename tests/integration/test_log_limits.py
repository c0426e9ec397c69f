"""The limit on a run's logs bounds the store, and spares the logs of failed tasks."""

import pytest

import caravel
from caravel.protocol.limits import MAX_RUN_LOG_SIZE, MAX_TASK_LOG_SIZE
from tests.live_files import glob_paths, read_files

# Together they print four times the limit.
TASK_COUNT = 4 * MAX_RUN_LOG_SIZE // MAX_TASK_LOG_SIZE


@pytest.fixture(scope="module")
def cluster():
    with caravel.LocalCluster(workers=2, slots=2, shards=1, replicas=1) as cluster:
        yield cluster


@caravel.task(retries=0)
def print_text(character, error_text=None, *inputs):
    print(character * MAX_TASK_LOG_SIZE, error_text)
    assert error_text is None


def test_output_beyond_the_limit_reaches_no_disk(cluster, client):
    run = client.submit([print_text.bind("€") for _ in range(TASK_COUNT)])
    assert run.wait(120) == "completed"
    texts = [log.text for log in run.get_logs()]
    assert abs(len("".join(texts).encode()) - MAX_RUN_LOG_SIZE) < 2 * MAX_TASK_LOG_SIZE
    assert "later output exceeds max_run_log_size" in texts[-1]
    (replica,) = [node for node in cluster.list_nodes() if node.role == "store"]
    wal_files = read_files(glob_paths(replica.directory, "**/*wal*"))
    stored_size = sum(3 * data.count("€".encode()) for data in wal_files.values())
    assert 0 < stored_size < 2 * MAX_RUN_LOG_SIZE


def test_each_failed_task_keeps_the_end_of_its_log(client):
    join = caravel.task(len).bind([print_text.bind("x") for _ in range(TASK_COUNT // 2)])
    expected = {f"tile-{index}" for index in range(TASK_COUNT // 2)}
    run = client.submit(
        [print_text.bind("y", text, join) for text in expected], finish_branches=True
    )
    assert run.wait(120) == "failed"
    texts = [log.text for log in run.get_logs()]
    assert {text.split()[-1] for text in texts} >= expected
    assert sum(map(len, texts)) < 2.2 * MAX_RUN_LOG_SIZE
