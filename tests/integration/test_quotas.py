"""Quotas for users and teams on a running cluster."""

import asyncio
import contextlib
import itertools
import os
import signal

import pytest

import caravel
from caravel.cluster.shard_requests import call_shard
from caravel.cluster.users import issue_user_file
from caravel.configuration.cluster_file import load_cluster_config
from caravel.protocol.errors import InvalidArgumentError, PermissionDeniedError
from caravel.protocol.identifiers import get_shard_index
from caravel.protocol.quotas import Quota, ReadQuotas, UpdateQuotas
from tests.integration.client_tasks import wait_for_file
from tests.support import wait_until

TIMEOUT_S = 120
_user_indices = itertools.count()


@pytest.fixture(scope="module")
def cluster():
    with caravel.LocalCluster(workers=2, slots=3, shards=2, replicas=1) as cluster:
        cluster.add_worker(slots=1, pool="gpu")
        with cluster.connect() as client:
            client.submit(caravel.task(abs, pool="gpu").bind(1)).result(TIMEOUT_S)
            wait_until(lambda: len(client.list_pools()) == 2)
        yield cluster


@pytest.fixture(scope="module")
def admin(cluster):
    with cluster.connect() as client:
        yield client


@pytest.fixture
def user():
    return f"user{next(_user_indices)}"


@caravel.task
def return_task(options):
    return caravel.task(abs, **options).bind(-1)


@caravel.task
def wait_for_own_run(cluster_file):
    with caravel.connect(cluster_file) as client:
        return client.submit(caravel.task(abs).bind(-1)).result()


def count_started_tasks(directory):
    return len(list(directory.glob("*.started")))


def submit_blocked_run(client, directory, name, task_count, **options):
    paths = [directory / f"{name}{index}" for index in range(task_count)]
    return client.submit([wait_for_file.bind(str(path)) for path in paths], **options)


def release_tasks(directory, names, task_count):
    for name, index in itertools.product(names, range(task_count)):
        (directory / f"{name}{index}").touch()


def wait_for_quota_reason(run, name):
    wait_until(lambda: f"quota of {name!r}" in (run.get_info().stall_reason or ""), TIMEOUT_S)


def test_changed_quota_applies_to_a_running_run(admin, user, tmp_path):
    admin.set_quota(user, max_slots=1)
    run = submit_blocked_run(admin, tmp_path, "a", 4, user=user)
    wait_for_quota_reason(run, user)
    wait_until(lambda: count_started_tasks(tmp_path), TIMEOUT_S)
    assert count_started_tasks(tmp_path) < 4
    admin.set_quota(user, max_slots=3)
    wait_until(lambda: count_started_tasks(tmp_path) >= 3, TIMEOUT_S)
    admin.set_quota(user)
    wait_until(lambda: count_started_tasks(tmp_path) == 4, TIMEOUT_S)
    release_tasks(tmp_path, "a", 4)
    assert run.result(TIMEOUT_S) == ["released"] * 4


def test_one_slot_serves_the_runs_of_all_shards(admin, user):
    admin.set_quota(user, max_slots=1)
    runs = []
    while len({get_shard_index(run.id) for run in runs}) < 2:
        runs.append(admin.submit([caravel.task(abs).bind(-x) for x in range(5)], user=user))
    assert all(run.result(TIMEOUT_S) == list(range(5)) for run in runs)


def test_task_that_is_wider_than_a_lowered_quota_still_runs(admin, user, tmp_path):
    first = wait_for_file.bind(str(tmp_path / "a0"))
    run = admin.submit(caravel.task(len, cpus=3).bind(first), user=user)
    admin.set_quota(user, max_slots=2)
    with pytest.raises(PermissionDeniedError, match=rf"cpus=3.*'{user}' has max_slots=2"):
        admin.submit(caravel.task(abs, cpus=3).bind(1), user=user)
    release_tasks(tmp_path, "a", 1)
    assert run.result(TIMEOUT_S) == len("released")


def test_task_that_waits_for_its_own_run_gives_up_the_only_slot(cluster, admin, user, tmp_path):
    issue_user_file(load_cluster_config(cluster.cluster_file), user, "user", tmp_path / "user.toml")
    admin.set_quota(user, max_slots=1)
    run = admin.submit(wait_for_own_run.bind(tmp_path / "user.toml"), user=user)
    assert run.result(TIMEOUT_S) == 1


def test_pools_apply_to_runs_tasks_and_returned_graphs(cluster, admin, user):
    admin.set_quota(user, pools=["default"])
    message = rf"pool='gpu', but the quota of '{user}' allows only pools=\['default'\]"
    with cluster.connect(user) as client:
        with pytest.raises(PermissionDeniedError, match=message):
            client.submit(caravel.task(abs).bind(1), pool="gpu")
        with pytest.raises(PermissionDeniedError, match=message):
            client.submit(caravel.task(abs, pool="gpu").bind(1))
        assert client.list_runs(user=user) == []
        with pytest.raises(caravel.RunFailedError, match=message):
            client.submit(return_task.bind({"pool": "gpu"})).result(TIMEOUT_S)
        assert client.submit(return_task.bind({})).result(TIMEOUT_S) == 1


def test_withdrawn_pool_holds_a_running_run(admin, user, tmp_path):
    first = wait_for_file.bind(str(tmp_path / "a0"))
    run = admin.submit(caravel.task(len, pool="gpu").bind(first), user=user)
    admin.set_quota(user, pools=["default"])
    release_tasks(tmp_path, "a", 1)
    wait_for_quota_reason(run, user)
    admin.set_quota(user, pools=["default", "gpu"])
    assert run.result(TIMEOUT_S) == len("released")


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        (("", 1), "name=''"),
        ((None, 1), "name=None"),
        *[(("bad", value), "max_slots=") for value in (0, -1, 1.5, True, "4", 10**30)],
        *[(("bad", 1, value), "pools") for value in ("gpu", [], [None], ["a b"])],
        (("bad", 1, ["gpus"]), r"\['gpus'\].*existing pools are \['default', 'gpu'\]"),
    ],
)
def test_bad_value_is_refused_by_name(admin, arguments, message):
    with pytest.raises(InvalidArgumentError, match=message):
        admin.set_quota(*arguments)
    assert "bad" not in [quota.name for quota in admin.list_quotas()]


def test_user_sees_only_their_quota_and_cannot_change_it(cluster, admin, user):
    async def set_quotas():
        async with caravel.connect_async(cluster.cluster_file) as client:
            await client.set_quota(user, 2, ("gpu",))
            await client.set_quota(f"{user}-other", 3)
            return await client.list_quotas()

    quota = caravel.QuotaInfo(user, 2, ["gpu"], [], 0)
    assert quota in asyncio.run(set_quotas())
    with cluster.connect(user) as client:
        with pytest.raises(PermissionDeniedError, match="quotas"):
            client.set_quota(user)
        assert client.list_quotas() == [quota]


def test_team_shares_one_quota_and_one_row_of_usage(cluster, admin, shell, tmp_path):
    option = f"--cluster {cluster.cluster_file}"
    assert "maps" in shell.run(f"user issue ada --team maps --output ada.toml {option}")
    shell.run(f"user set-team bob maps {option}")
    assert "ada,bob" in shell.run(f"quota set maps --max-slots 1 --pool default {option}")
    with caravel.connect(shell.working_directory / "ada.toml") as client:
        first_run = submit_blocked_run(client, tmp_path, "a", 1)
        wait_until(lambda: count_started_tasks(tmp_path), TIMEOUT_S)
        second_run = submit_blocked_run(admin, tmp_path, "b", 3, user="bob")
        wait_for_quota_reason(second_run, "maps")
        wait_until(lambda: "quota of 'maps'" in shell.run(f"status {second_run.id} {option}"))
        release_tasks(tmp_path, "ab", 3)
        assert [first_run.wait(TIMEOUT_S), second_run.wait(TIMEOUT_S)] == ["completed"] * 2
    (row,) = [x for x in shell.run_json(f"usage --by-team {option}") if x["team"] == "maps"]
    assert (row["run_count"], row["task_count"]) == (2, 4)
    shell.run(f"quota delete maps {option}")
    assert "maps" not in [quota["name"] for quota in shell.run_json(f"quota {option}")]


def test_autoscaler_gets_no_demand_beyond_a_quota(admin, user, tmp_path):
    admin.set_quota(user, max_slots=3)
    run = submit_blocked_run(admin, tmp_path, "a", 30, user=user)
    assert 0 < admin.list_pools()[0].required_worker_count <= 1
    release_tasks(tmp_path, "a", 30)
    run.result(TIMEOUT_S)


def test_quota_survives_a_restart_and_reaches_a_shard_that_was_down():
    with caravel.LocalCluster(1, 1, shards=2, replicas=1) as cluster, cluster.connect() as client:
        source, absent = [node for node in cluster.list_nodes() if node.role == "store"]
        os.kill(absent.pid, signal.SIGKILL)
        wait_until(lambda: not any(x.is_alive and x.shard == 1 for x in cluster.list_nodes()))
        update = UpdateQuotas([Quota("ada", 1)])
        config = load_cluster_config(cluster.cluster_file)

        def try_request(*arguments):
            with contextlib.suppress(caravel.ClusterUnavailableError):
                return [call_shard(config, *arguments)]

        wait_until(lambda: try_request(0, update), TIMEOUT_S)
        for node in (source, absent):
            cluster.restart_node(node.name)
        assert [quota.name for quota in client.list_quotas(timeout=TIMEOUT_S)] == ["ada"]
        wait_until(lambda: try_request(1, ReadQuotas(), UpdateQuotas) == [update], TIMEOUT_S)
