import asyncio
import os
import signal
import subprocess
import sys
import threading
import uuid
from concurrent.futures import ThreadPoolExecutor
from operator import mul

import numpy as np
import pytest

import caravel
from caravel.client import async_client
from caravel.store_client.blobs.client import BlobClient
from caravel.transport.addresses import bind_socket
from tests.integration.client_tasks import (
    add,
    print_line,
    read_file,
    record_execution,
    wait_for_file,
)
from tests.support import wait_until


@pytest.fixture
def blocked_run(client, tmp_path):
    run = client.submit(wait_for_file.bind(tmp_path / "release"))
    yield run
    run.cancel()


def test_result_has_the_shape_of_the_outputs(client):
    first, second = add.bind(1, 2), add.bind(3, 4)
    assert client.submit(first).result() == 3
    assert client.submit([second, first, second]).result() == [7, 3, 7]
    assert client.submit((first, second)).result() == (3, 7)
    assert client.submit({"b": second, "a": [first]}).result() == {"b": 7, "a": [3]}


def test_large_literals_and_outputs_round_trip(client):
    literal = np.arange(200_000)
    results = client.submit([add.bind(literal, index % 30) for index in range(40)]).result()
    results[30][:] = 0  # Equal to results[0] before this write, but not the same memory.
    for index in [*range(30), *range(31, 40)]:
        np.testing.assert_array_equal(results[index], literal + index % 30)


def test_submit_graph_returns_keys_in_order(client):
    graph = {"a": (mul, 2, 3), "b": (mul, "a", 10), "c": (sum, ["a", "b"])}
    run = client.submit_graph(graph, ["c", "a"], name="keyed", retries=1, task_timeout=60)
    assert run.result() == [66, 6]
    assert run.get_info().name == "keyed"


def test_get_is_a_dask_scheduler(client):
    dask_array = pytest.importorskip("dask.array")
    assert dask_array.arange(100, chunks=10).sum().compute(scheduler=client.get) == 4950


def test_failure_names_task_key_arguments_and_cause(client):
    def parse_tile(text):
        return int(text)

    run = client.submit_graph({"tile-7": (parse_tile, "truncated")}, "tile-7", retries=0)
    with pytest.raises(caravel.RunFailedError) as caught:
        run.result()
    for expected in (run.id, "parse_tile", "tile-7", "Arguments:", "truncated", "int(text)"):
        assert expected in str(caught.value)
    assert isinstance(caught.value.__cause__, ValueError)
    assert run.wait() == run.get_status() == "failed"


@pytest.mark.parametrize("timeout", [0, 0.05])
def test_timeout_is_a_builtin_and_a_caravel_error(blocked_run, timeout):
    for method in (blocked_run.wait, blocked_run.result):
        with pytest.raises(TimeoutError, match=blocked_run.id) as caught:
            method(timeout=timeout)
        assert isinstance(caught.value, caravel.CaravelError)


def test_cancel_then_delete(client, tmp_path):
    run = client.submit(wait_for_file.bind(tmp_path / "release"))
    for method in (run.delete, run.retry):
        with pytest.raises(caravel.RunStateError):
            method()
    run.cancel()
    with pytest.raises(caravel.RunFailedError, match="cancelled"):
        run.result()
    run.delete()
    with pytest.raises(caravel.RunNotFoundError):
        client.get_run(run.id)


def test_deletion_ends_a_download(client, monkeypatch):
    run = client.submit(caravel.task(bytes).bind(100_000))

    async def delete_run_and_stall(*_, **__):
        await asyncio.to_thread(run.delete)
        await asyncio.Future()

    monkeypatch.setattr(BlobClient, "read_blob", delete_run_and_stall)
    with pytest.raises(caravel.RunNotFoundError, match="was deleted"):
        run.result(timeout=60)


def test_keyed_upload_finds_the_replicas_that_an_old_cluster_file_lacks(cluster, tmp_path):
    text, old_file = cluster.cluster_file.read_text(), tmp_path / "old.toml"
    replicas = [node for node in cluster.list_nodes() if node.shard == 0]
    with bind_socket("127.0.0.1:0") as first, bind_socket("127.0.0.1:0") as second:
        for replica, retired in zip(replicas[1:], (first, second), strict=True):
            text = text.replace(f'"{replica.address}"', f'"127.0.0.1:{retired.getsockname()[1]}"')
        old_file.touch(0o600)
        old_file.write_text(text)
        with caravel.connect(old_file) as client:
            node = caravel.task(len).bind(os.urandom(2_000_000))
            run = client.submit(node, idempotency_key=uuid.uuid4().hex, timeout=30)
            assert run.result(timeout=60) == 2_000_000


def test_cancel_keeps_a_completed_run(client):
    run = client.submit(add.bind(1, 2))
    run.wait()
    run.cancel()
    assert run.result() == 3


@pytest.mark.parametrize("run_id", ["", "not-an-id", "0" * 28, "f" * 28])
def test_unknown_run_id_is_reported(client, run_id):
    with pytest.raises(caravel.RunNotFoundError):
        client.get_run(run_id)


@pytest.mark.parametrize(
    "options",
    [
        {"name": 7},
        {"name": "x" * 1000},
        {"name": "\ud800"},
        {"priority": 1.5},
        {"priority": 10**6},
        {"idempotency_key": ""},
        {"timeout": "soon"},
    ],
)
def test_invalid_submit_option_is_named(client, options):
    with pytest.raises(caravel.InvalidArgumentError, match=next(iter(options))):
        client.submit(add.bind(1, 2), **options)


def test_concurrent_submissions_with_one_key_create_one_run(client):
    key = uuid.uuid4().hex
    with ThreadPoolExecutor(8) as executor:
        runs = executor.map(lambda _: client.submit(add.bind(1, 2), idempotency_key=key), range(8))
    assert len({run.id for run in runs}) == 1


def test_client_is_thread_safe(client):
    with ThreadPoolExecutor(16) as executor:
        results = executor.map(lambda index: client.submit(add.bind(index, 1)).result(), range(100))
    assert list(results) == list(range(1, 101))


def test_environment_variables_are_per_run(client):
    node = caravel.task(lambda: os.environ.get("SCENE_REGION")).bind()
    runs = [client.submit(node, environment_variables={"SCENE_REGION": name}) for name in "ab"]
    assert [run.result() for run in [*runs, client.submit(node)]] == ["a", "b", None]


def test_finish_branches_then_retry_reuses_outputs(client, tmp_path):
    log_path, input_path = tmp_path / "executions", tmp_path / "input"
    large_text = "x" * 100_000
    outputs = {
        "bad": add.bind(read_file.bind(input_path), "!"),
        "good": add.bind(record_execution.bind(log_path, "good"), large_text),
    }
    run = client.submit(outputs, finish_branches=True)
    assert run.wait() == "failed"
    assert run.get_partial_result(default=-1) == {"bad": -1, "good": "good" + large_text}
    input_path.write_text("repaired")
    retried_run = run.retry()
    run.delete()
    assert retried_run.result() == {"bad": "repaired!", "good": "good" + large_text}
    assert log_path.read_text() == "good\n"


def test_list_tasks_orders_commits_after_inputs(client):
    run = client.submit(add.bind(add.bind(1, 2), 3))
    run.wait()
    first, second = run.list_tasks()
    assert first.ready_index < first.commit_index == second.ready_index < second.commit_index
    assert (second.name, second.inputs, second.attempts) == ("add", [0], 1)
    assert second.worker and second.digest != first.digest


def test_logs_are_labelled_by_task(client):
    run = client.submit([print_line.bind("first"), print_line.bind("second")])
    run.wait()
    logs = sorted((log.task_index, log.task_name, log.text) for log in run.get_logs())
    assert logs == [(0, "print_line", "first\n"), (1, "print_line", "second\n")]


def test_list_runs_filters_and_pages(client, monkeypatch):
    monkeypatch.setattr(async_client, "RUN_PAGE_SIZE", 3)
    prefix = uuid.uuid4().hex
    runs = [client.submit(add.bind(index, 0), name=f"{prefix}-{index}") for index in range(7)]
    assert {run.wait() for run in runs} == {"completed"}
    expected_ids = [run.id for run in reversed(runs)]
    assert [info.id for info in client.list_runs(None, name_prefix=prefix)] == expected_ids
    assert [info.id for info in client.list_runs(4, name_prefix=prefix)] == expected_ids[:4]
    assert client.list_runs(name_prefix=prefix, status="failed") == []
    with pytest.raises(caravel.InvalidArgumentError, match="status='done'"):
        client.list_runs(status="done")


def test_progress_and_notebook_repr_escape_the_name(client, capsys):
    run = client.submit(add.bind(1, 2), name="[/b]<i>\x1b")
    assert run.result(progress=True) == 3
    assert "[/b]<i>\\x1b" in capsys.readouterr().err
    assert "&lt;i&gt;" in run._repr_html_()
    assert '<progress value="1" max="1">' in run._repr_html_()


def test_async_client(cluster, tmp_path):
    async def use_clients():
        async with caravel.connect_async(cluster.cluster_file) as client:
            runs = await asyncio.gather(*(client.submit(add.bind(index, 1)) for index in range(3)))
            assert await asyncio.gather(*(run.result() for run in runs)) == [1, 2, 3]
            assert await (await client.submit_graph({"a": (mul, 2, 3)}, "a")).result() == 6
            failed_run = await client.submit(read_file.bind(tmp_path / "missing"))
            assert await failed_run.get_partial_result() is None
            assert await (await failed_run.retry()).wait() == "failed"
        client = await caravel.connect_async(cluster.cluster_file)
        assert await (await client.get_run(runs[0].id)).get_status() == "completed"
        await client.close()

    asyncio.run(use_clients())


def test_close_ends_pending_and_later_calls(cluster, blocked_run):
    with ThreadPoolExecutor(1) as executor, cluster.connect() as client:
        run = client.get_run(blocked_run.id)
        pending_wait = executor.submit(run.wait)
        run.get_status()
    for call in (pending_wait.result, run.get_status):
        with pytest.raises(caravel.ClusterUnavailableError, match="closed"):
            call()


def test_unreferenced_client_lives_as_long_as_its_runs(cluster):
    earlier_threads = set(threading.enumerate())
    run = caravel.connect(cluster.cluster_file).submit(add.bind(1, 2))
    assert run.result() == 3
    del run
    wait_until(lambda: set(threading.enumerate()) <= earlier_threads)


def test_keyboard_interrupt_ends_a_wait_and_keeps_the_client(cluster, blocked_run):
    script = f"""
import caravel, signal
signal.signal(signal.SIGINT, signal.default_int_handler)
run = caravel.connect({str(cluster.cluster_file)!r}).get_run({blocked_run.id!r})
try:
    print("waiting", flush=True)
    run.result()
except KeyboardInterrupt:
    print(run.get_status().is_final)
"""
    with subprocess.Popen([sys.executable, "-c", script], stdout=subprocess.PIPE) as process:
        assert process.stdout.readline() == b"waiting\n"
        process.send_signal(signal.SIGINT)
        assert process.stdout.read() == b"False\n"


def test_run_outlives_a_killed_client(cluster, client):
    script = f"""
import caravel, os, signal, time
node = caravel.task(lambda: time.sleep(0.2) or 42).bind()
print(caravel.connect({str(cluster.cluster_file)!r}).submit(node).id, flush=True)
os.kill(os.getpid(), signal.SIGKILL)
"""
    process = subprocess.run([sys.executable, "-c", script], stdout=subprocess.PIPE, text=True)
    assert process.returncode == -signal.SIGKILL
    assert client.get_run(process.stdout).result() == 42
