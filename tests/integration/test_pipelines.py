"""Registered pipelines and their schedules, through the clients and the command line."""

import asyncio
import datetime
import functools
import json
import os
import random
import shutil
import zoneinfo

import numpy as np
import pytest

import caravel
from caravel.cluster import users
from caravel.cluster.inspection import probe_metrics
from caravel.configuration.cluster_file import load_cluster_config
from caravel.protocol.run_data_messages import ReadTasks, TaskDefinitions
from tests.integration.client_tasks import wait_for_file
from tests.probes import wait_for_metrics
from tests.support import find_paths, run_caravel, wait_until

EVERY_SECOND = "* * * * * *"
PASSWORD = "a password of the owner"
GENERATOR = np.random.default_rng(0)


@caravel.task
def square_number(number):
    return number * number


def build_squares(count, offset=0):
    return caravel.task(sum).bind(square_number.map(range(offset, offset + count)))


def return_arguments(**arguments):
    return arguments


def return_time(scheduled_time):
    return caravel.task(datetime.datetime.isoformat).bind(scheduled_time)


def draw_numbers():
    return [random.random(), caravel.task(lambda: np.random.random()).bind()]


@pytest.fixture
def name():
    """The tests share a cluster, which has one namespace of pipelines."""
    return f"pipeline-{os.urandom(4).hex()}"


@pytest.fixture
def ada(cluster):
    with cluster.connect("ada") as user_client:
        yield user_client


@pytest.fixture
def bob(cluster):
    with cluster.connect("bob") as user_client:
        yield user_client


def list_pipeline_runs(client, name):
    return client.list_runs(None, name_prefix=name)[::-1]


def test_versions_and_deletion(client, name, tmp_path):
    info = client.register_pipeline(name, build_squares, priority=3, speculative=True)
    assert (info.version, info.parameters) == (1, ["count", "offset"])
    run = client.submit_pipeline(name, {"count": 4})
    assert run.result() == 14
    run_info = run.get_info()
    assert (run_info.name, run_info.priority, run_info.pipeline.version) == (name, 3, 1)
    assert client.get_pipeline(name).last_run.status == "completed"
    assert all(task.speculative for task in run.list_tasks())
    (run := client.submit_pipeline(name, {"count": 1}, speculative=False)).wait()
    assert not any(task.speculative for task in run.list_tasks())

    def build_waiting_graph():
        return square_number.bind(caravel.task(len).bind([wait_for_file.bind(tmp_path / "go")]))

    assert client.register_pipeline(name, build_waiting_graph).version == 2
    run = client.submit_pipeline(name, name="other", priority=-1)
    assert [item.version for item in client.list_pipelines() if item.name == name] == [2]
    client.delete_pipeline(name)
    (tmp_path / "go").touch()
    assert run.result() == 1
    assert (run.get_info().name, run.get_info().priority) == ("other", -1)
    for call in (client.submit_pipeline, client.delete_pipeline, client.get_pipeline):
        with pytest.raises(caravel.PipelineNotFoundError, match=name):
            call(name)


def test_async_client_passes_json_values(cluster, name):
    arguments = {"text": "007 é", "items": [1, 2.5, None, {"b": True, "a": []}], "big": 2**70}
    arguments |= {"build_graph": None, "long": "x" * 200_000, "with space": {}}

    async def run_pipeline():
        async with caravel.connect_async(cluster.cluster_file) as client:
            await client.register_pipeline(name, return_arguments)
            assert name in [item.name for item in await client.list_pipelines()]
            result = await (await client.submit_pipeline(name=name, arguments=arguments)).result()
            await client.delete_pipeline(name)
            return result

    assert repr(asyncio.run(run_pipeline())) == repr(arguments)


@pytest.mark.parametrize(
    ("arguments", "options", "message"),
    [
        ({"count": 1, "ofset": 2}, {}, r"no parameters \['ofset'\].*\['count', 'offset'\]"),
        ({}, {}, r"requires the arguments \['count'\]"),
        ({"count": np.arange(2)}, {}, "ndarray is not JSON serializable"),
        ({"count": float("nan")}, {}, "not JSON compliant"),
        ({"count": [{1: 2}]}, {}, "the key 1 is not a str"),
        ({"count": "x" * 2**20}, {}, "exceeds 1048576"),
        ([1], {}, "must be a dict"),
        ({"count": 1}, {"reuse": "x"}, "no option 'reuse'"),
    ],
    ids=["unknown", "missing", "array", "nan", "key", "size", "list", "option"],
)
def test_invalid_submission_saves_no_run(client, name, arguments, options, message):
    client.register_pipeline(name, build_squares)
    with pytest.raises(caravel.InvalidArgumentError, match=message):
        client.submit_pipeline(name, arguments, **options)
    assert list_pipeline_runs(client, name) == []


@pytest.mark.parametrize(
    ("function", "options", "message"),
    [
        (return_time, {"schedule": "61 * * * *"}, "Bad minute"),
        (return_time, {"schedule": ""}, "not a cron expression"),
        (return_time, {"schedule": "@daily", "time_zone": "Europe/Berln"}, "IANA"),
        (build_squares, {"schedule": "@daily"}, "a schedule passes no arguments"),
        (build_squares, {"idempotency_key": "key"}, "no option 'idempotency_key'"),
        (lambda tile, /: tile, {}, "positional-only"),
        (square_number.bind(2), {}, "must be a function"),
    ],
)
def test_invalid_registration_keeps_the_earlier_version(client, name, function, options, message):
    client.register_pipeline(name, build_squares)
    with pytest.raises(ValueError, match=message) as caught:
        client.register_pipeline(name, function, **options)
    assert isinstance(caught.value, caravel.CaravelError)
    assert client.get_pipeline(name).version == 1


def test_idempotency_key_outlives_the_pipeline(client, name):
    client.register_pipeline(name, build_squares)
    run = client.submit_pipeline(name, {"count": 2, "offset": 1}, idempotency_key=name)
    with pytest.raises(caravel.IdempotencyKeyError, match="other arguments") as caught:
        client.submit_pipeline(name, {"count": 3}, idempotency_key=name)
    client.delete_pipeline(name)
    repeat = client.submit_pipeline(name, {"offset": 1, "count": 2}, idempotency_key=name)
    assert (repeat.id, caught.value.run_id, repeat.is_repeat) == (run.id, run.id, True)


def test_each_run_has_its_own_seeds(client, name):
    client.register_pipeline(name, draw_numbers)
    runs = [client.submit_pipeline(name) for _ in range(3)]
    assert len({number for run in runs for number in run.result()}) == 6

    draw_number = caravel.task(lambda: GENERATOR.random(), retries=0)
    for function in (draw_number, lambda: draw_number.bind()):
        client.register_pipeline(name, function)
        with pytest.raises(caravel.RunFailedError, match="SharedGeneratorError"):
            client.submit_pipeline(name).result()


def test_dask_collection_fails_the_run(client, name):
    def build_array():
        import dask

        return [dask.delayed(len)("tile")]

    client.register_pipeline(name, caravel.task(build_array, retries=0))
    with pytest.raises(caravel.RunFailedError, match="has returned a Dask collection"):
        client.submit_pipeline(name).result()


def test_private_pipeline_is_its_owners(ada, bob, client, name):
    ada.register_pipeline(name, build_squares)
    assert name not in [item.name for item in bob.list_pipelines()]
    for call in (
        functools.partial(bob.submit_pipeline, name, {"count": 1}),
        functools.partial(bob.get_pipeline, name),
        functools.partial(bob.delete_pipeline, name),
        functools.partial(bob.register_pipeline, name, build_squares),
        functools.partial(bob.register_pipeline, name, build_squares, user="ada"),
        functools.partial(client.register_pipeline, name, build_squares),
    ):
        with pytest.raises(caravel.PermissionDeniedError, match="ada"):
            call()
    assert client.register_pipeline(name, build_squares, user="ada").version == 2
    client.delete_pipeline(name)


def test_shared_pipeline_keeps_its_code_private(ada, bob, client, name):
    def build_graph(kind):
        if kind == "error":
            error = ValueError("no tile")
            error.password = PASSWORD
            raise error
        if kind == "function":
            return lambda: PASSWORD
        return os.getcwd if kind == "builtin" else len(PASSWORD + os.environ["TOKEN"])

    variables = {"TOKEN": PASSWORD}
    function = caravel.task(build_graph, retries=0)
    ada.register_pipeline(name, function, shared=True, environment_variables=variables)
    run = bob.submit_pipeline(name, {"kind": "length"})
    assert run.result() == 2 * len(PASSWORD)
    info = run.get_info()
    assert (info.user, info.pipeline.user, info.is_shared) == ("bob", "ada", False)
    with pytest.raises(caravel.PermissionDeniedError):
        ada.get_run(run.id)
    assert ada.submit_pipeline(name, {"kind": "length"}).get_info().is_shared
    with pytest.raises(caravel.PermissionDeniedError):
        bob.delete_pipeline(name)

    failed_run = bob.submit_pipeline(name, {"kind": "error"})
    with pytest.raises(caravel.RunFailedError, match="no tile") as caught:
        failed_run.result()
    assert caught.value.__cause__ is None
    retry = failed_run.retry()
    for run_id in (run.id, retry.id):
        call = bob._async_client.router.call(0, ReadTasks(run_id, [0]), TaskDefinitions, 60)
        definitions = bob._run_coroutine(call)
        assert not definitions.read_tokens and not definitions.inline_blobs
    with pytest.raises(caravel.PermissionDeniedError):
        run.replay_task(0)
    with pytest.raises(caravel.PermissionDeniedError):
        bob.submit_pipeline(name, {"kind": "function"}).result()
    # The owner's code does not run in a submitter's process, nor with an admin's privileges.
    admin_run = client.submit_pipeline(name, {"kind": "builtin"})
    with pytest.raises(caravel.SerializationError, match="user='ada' is not plain data"):
        admin_run.result()


def test_users_pipeline_is_isolated_when_the_operator_submits_it(cluster, client, name, tmp_path):
    config = load_cluster_config(cluster.cluster_file)
    users.issue_user_file(config, name, "user", tmp_path / "user.toml")
    with caravel.connect(tmp_path / "user.toml") as owner:
        owner.register_pipeline(name, return_arguments)
    run = client.submit_pipeline(name)
    call = client._async_client.router.call(0, ReadTasks(run.id, [0]), TaskDefinitions, 60)
    assert client._run_coroutine(call).templates[0].requires_isolation


def test_schedule_starts_one_run_for_each_time(client, name):
    options = {"schedule": EVERY_SECOND, "time_zone": "Asia/Kolkata"}
    first_time = client.register_pipeline(name, return_time, **options).next_run_at
    wait_until(lambda: len(list_pipeline_runs(client, name)) >= 2)
    client.register_pipeline(name, return_time, **options)
    wait_until(lambda: list_pipeline_runs(client, name)[-1].pipeline.version == 2)
    info = client.register_pipeline(name, return_time, time_zone="Asia/Kolkata")
    assert info.next_run_at is None
    runs = list_pipeline_runs(client, name)
    times = sorted([run.pipeline.scheduled_at for run in runs] + info.missed_times)
    assert times == list(range(first_time, first_time + len(times)))
    zone = zoneinfo.ZoneInfo("Asia/Kolkata")
    for run in runs:
        assert run.submitted_at >= run.pipeline.scheduled_at
        expected = datetime.datetime.fromtimestamp(run.pipeline.scheduled_at, zone).isoformat()
        assert client.get_run(run.id).result() == expected
    backfill = client.submit_pipeline(name, {"scheduled_time": "2027-03-01T00:00:00Z"})
    assert backfill.result() == "2027-03-01T05:30:00+05:30"


def test_refused_firing_is_reported_and_repeated(cluster, client, name):
    """The pool's only worker lacks the slots. After a larger one has started, the run is saved."""
    function = caravel.task(return_time, cpus=2)
    client.register_pipeline(name, function, schedule=EVERY_SECOND, pool=name)
    cluster.add_worker(pool=name, slots=1)
    wait_until(lambda: "needs cpus=2" in (client.get_pipeline(name).stall_reason or ""))
    due_time = client.get_pipeline(name).next_run_at
    cluster.add_worker(pool=name, slots=2)
    wait_until(lambda: client.get_pipeline(name).next_run_at > due_time + 1)
    info = client.register_pipeline(name, function, pool=name)
    times = [run.pipeline.scheduled_at for run in list_pipeline_runs(client, name)]
    assert info.stall_reason is None and due_time in times + info.missed_times


def test_revocation_stops_a_schedule(cluster, client, name, tmp_path):
    config = load_cluster_config(cluster.cluster_file)
    users.issue_user_file(config, name, "user", tmp_path / "user.toml")
    with caravel.connect(tmp_path / "user.toml") as owner:
        owner.register_pipeline(name, return_time, schedule=EVERY_SECOND, shared=True)
    wait_until(lambda: list_pipeline_runs(client, name))
    users.revoke_credentials(config, name)
    info = client.get_pipeline(name)
    assert info.next_run_at is None and "revoked" in info.stall_reason
    with pytest.raises(caravel.PermissionDeniedError, match="revoked"):
        client.submit_pipeline(name)
    client.register_pipeline(f"later-{name}", return_time, schedule=EVERY_SECOND)
    wait_until(lambda: len(list_pipeline_runs(client, f"later-{name}")) >= 2)
    client.delete_pipeline(f"later-{name}")
    assert client.get_pipeline(name).last_run.id == info.last_run.id


def test_metrics_count_runs_by_pipeline_and_status(cluster, client, name, tmp_path):
    def build_graph(path):
        return wait_for_file.bind(tmp_path / path) if path else 1 / len(path)

    client.register_pipeline(name, caravel.task(build_graph, retries=0), schedule=None)
    (tmp_path / "present").touch()
    runs = [client.submit_pipeline(name, {"path": x}) for x in ("absent", "", "present", "present")]
    runs[0].cancel()
    assert [run.wait() for run in runs] == ["failed", "failed", "completed", "completed"]
    config = load_cluster_config(cluster.cluster_file)

    def read_counts():
        reports = probe_metrics(config.shards[0], config.credentials).values()
        return {
            labels["status"]: values["runs_finished_total"]
            for report in reports
            for labels, values in report.labelled_values
            if labels.get("pipeline") == name
        }

    def count_latencies():
        reports = wait_for_metrics(config.shards[0], config.credentials).values()
        return sum(sum(x.counts) for report in reports for x in report.histograms)

    def has_latency_of_each_run():
        """A run that ends during an election has no latency, since no leader applies its end."""
        previous_count = count_latencies()
        for _ in range(2):
            client.submit_pipeline(name, {"path": "present"}).result()
        return count_latencies() >= previous_count + 2

    assert wait_until(read_counts) == {"completed": 2, "failed": 1, "cancelled": 1}
    assert any(has_latency_of_each_run() for _ in range(3))


def test_commands_need_no_code_to_submit(cluster, name, tmp_path):
    (project := tmp_path / "project").mkdir()
    (project / "tiles.py").write_text(
        "import caravel\n@caravel.task\ndef label_tile(tile, band): return f'{tile}/{band}'\n"
    )
    (project / "job.py").write_text(
        "import tiles\nprint('loaded')\n"
        "def build(tile='none', bands=(1,)): return tiles.label_tile.map([tile] * 2, bands)\n"
    )

    def run_command(*arguments, **options):
        arguments = "pipeline", *arguments, "--cluster", str(cluster.cluster_file)
        return run_caravel(*arguments, cwd=tmp_path, **options)

    options = "--schedule", "0 0 29 2 *", "--time-zone", "Europe/Berlin", "--json"
    info = json.loads(run_command("register", name, "project/job.py:build", *options).stdout)
    shutil.rmtree(project)
    run_id = run_command("submit", name, "tile=007", "bands:=[3,8]", "--wait").stdout.strip()
    with cluster.connect() as client:
        assert client.get_run(run_id).result() == ["007/3", "007/8"]
    assert "no parameters ['tle']" in run_command("submit", name, "tle=1", exit_code=1).stderr
    row = next(line for line in run_command().stdout.splitlines() if line.startswith(name))
    assert "-02-29T00:00:00+01:00" in row and f"{run_id} completed" in row
    assert "Parameters: [tile] [bands]" in run_command("show", name).stdout
    run_command("delete", info["name"])
    assert "PipelineNotFoundError" in run_command("show", name, exit_code=1).stderr


def test_code_survives_a_restore_and_is_freed(tmp_path, use_private_store_ports):
    directory, table_size = tmp_path / "cluster", 3_000_000

    def start_cluster():
        return caravel.LocalCluster(workers=1, slots=1, replicas=1, directory=directory)

    def count_tables():
        count = 0
        for path in find_paths(directory, "*"):
            try:
                count += "blobs" in path.parts and table_size <= path.stat().st_size < 3_100_000
            except FileNotFoundError:
                continue
        return count

    def register_table(client, seed, **options):
        table = np.random.default_rng(seed).integers(0, 256, table_size, np.uint8)
        client.register_pipeline("table", lambda: int(table.sum()), **options)
        return int(table.sum())

    with start_cluster() as cluster, cluster.connect() as client:
        register_table(client, 0)
        total = register_table(client, 1, schedule="0 0 29 2 *")
        wait_until(lambda: count_tables() == 1)
        info = client.get_pipeline("table")
    shutil.copytree(directory, tmp_path / "backup")
    shutil.rmtree(directory)
    shutil.copytree(tmp_path / "backup", directory)
    with start_cluster() as cluster, cluster.connect() as client:
        assert client.get_pipeline("table") == info
        run = client.submit_pipeline("table")
        register_table(client, 2)
        assert run.result() == total
        client.delete_pipeline("table")
        wait_until(lambda: count_tables() == 1)
        assert run.replay_task(0) == total
        run.delete()
        wait_until(lambda: count_tables() == 0)


def test_registration_and_submission_log_an_unknown_pool(client, name, caplog, monkeypatch):
    monkeypatch.setattr("caravel.client.pools._CHECK_TIMEOUT_S", 120)
    client.register_pipeline(name, build_squares)
    assert "The existing pools are" not in caplog.text

    client.register_pipeline(name, build_squares, pool=f"{name}-a")
    assert f"pipeline={name!r} will wait: no worker of pool='{name}-a'" in caplog.text
    assert "'default'" in caplog.text
    run = client.submit_pipeline(name, {"count": 1}, pool=f"{name}-b")
    run.cancel()
    assert f"run {run.id} waits: no worker of pool='{name}-b'" in caplog.text
