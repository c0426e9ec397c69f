import asyncio
import json
import math
import time
import urllib.request
from datetime import UTC, datetime

import msgspec
import pytest
from prometheus_client.parser import text_string_to_metric_families

import caravel
from tests.integration.client_tasks import add, wait_for_file
from tests.support import run_caravel, wait_until

OUTPUT_SIZE = 100_000


@caravel.task(cpus=2)
def build_scene(value):
    time.sleep(0.05)
    return bytes([value]) * OUTPUT_SIZE


def test_usage_survives_deletion_and_a_restart_of_all_shards(tmp_path):
    options = {"workers": 1, "slots": 2, "shards": 2, "replicas": 1, "directory": tmp_path}
    with caravel.LocalCluster(**options) as cluster, cluster.connect() as client:
        runs = [client.submit(build_scene.map(range(3)), user="ada") for _ in range(6)]
        assert {run.wait() for run in runs} == {"completed"}
        tasks = [task for run in runs for task in run.list_tasks()]
        boundary = time.time()
        client.submit(add.bind(1, 2), user="bob").wait()
        ada, bob = client.list_usage()
        assert (ada.user, ada.run_count, ada.task_count) == ("ada", 6, 18)
        slot_s = sum(2 * (x.finished_at - x.started_at - x.suspended_s) for x in tasks)
        wait_s = sum(x.started_at - x.fetch_s - x.load_s - x.ready_at for x in tasks)
        assert (ada.slot_s, ada.wait_s) == pytest.approx((slot_s, wait_s), abs=1e-3)
        assert ada.stored_size == sum(task.size for task in tasks) > 18 * OUTPUT_SIZE
        assert client.list_usage(since=datetime.fromtimestamp(boundary, UTC)) == [bob]
        assert [row.user for row in client.list_usage(until=boundary)] == ["ada"]
        assert client.list_usage(since=time.time() + 3600) == []
        with cluster.connect(user="bob") as user_client:
            assert user_client.list_usage() == [bob]
        for run in runs[:3]:
            run.delete()
        expected = [msgspec.structs.replace(ada, stored_size=ada.stored_size // 2), bob]
        assert client.list_usage() == expected
    with caravel.LocalCluster(**options) as cluster:

        async def list_usage():
            async with caravel.connect_async(cluster.cluster_file) as async_client:
                return await async_client.list_usage()

        assert asyncio.run(list_usage()) == expected
        command = "usage", "--cluster", cluster.cluster_file, "--since", "1h"
        rows = json.loads(run_caravel(*command, "--json").stdout)
        assert rows == list(map(msgspec.structs.asdict, expected))
        assert run_caravel(*command).stdout.split()[7:10] == ["ada", "6", "18"]
        assert "must be an age" in run_caravel(*command, "--until", "soon", exit_code=2).stderr


def test_unfinished_run_counts_once_and_reused_tasks_never(cluster, tmp_path):
    with cluster.connect(user="usage-counter") as client:
        outputs = [add.bind(1, 2), wait_for_file.bind(tmp_path / "release")]
        run = client.submit(outputs)
        wait_until(lambda: run.get_info().committed_count)
        assert [(row.run_count, row.task_count) for row in client.list_usage()] == [(1, 1)]
        (tmp_path / "release").touch()
        while not run.get_status().is_final:
            assert client.list_usage()[0].run_count == 1
        client.submit(outputs, reuse=run).wait()
        assert [(row.run_count, row.task_count) for row in client.list_usage()] == [(2, 2)]


@pytest.mark.parametrize("period", [("today", None), (None, math.nan), (True, None), (2, 1)])
def test_invalid_period_is_refused(client, period):
    with pytest.raises(caravel.InvalidArgumentError, match=r"since|until"):
        client.list_usage(*period)


def test_metrics_count_each_user_once(shell):
    address = shell.reserve_addresses(1)
    shell.run(f"up --workers 1 --slots 1 --detach --metrics-address {address}")
    with caravel.connect(shell.cluster_file) as client:
        client.submit(add.map(range(4), range(4)), user="ada").wait()
        (row,) = client.list_usage()
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    text = opener.open(f"http://{address}/metrics").read().decode()
    samples = [item for family in text_string_to_metric_families(text) for item in family.samples]
    assert [(item.name, item.value) for item in samples if item.labels.get("user") == "ada"] == [
        ("caravel_user_runs_total", 1),
        ("caravel_user_tasks_total", 4),
        ("caravel_user_slot_seconds_total", row.slot_s),
        ("caravel_user_wait_seconds_total", row.wait_s),
        ("caravel_user_stored_bytes", row.stored_size),
    ]
