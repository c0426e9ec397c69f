"""What one user can read of another user's runs."""

import asyncio
import contextlib
import dataclasses
import functools
import operator
import os
import subprocess
import sys
from typing import Any

import msgspec
import pytest

import caravel
from caravel.configuration.cluster_file import load_cluster_config, save_cluster_config
from caravel.graph.compiler import compile_outputs
from caravel.protocol.client_messages import ListRuns, WatchRun
from caravel.protocol.identifiers import build_output_blob_id, get_shard_index
from caravel.protocol.run_data_messages import (
    ListFailures,
    ReadTasks,
    TaskDefinitions,
    WatchOutputs,
)
from caravel.store.read_tokens import create_read_token
from caravel.store_client.blobs.client import BlobClient
from caravel.transport.credentials import issue_credentials
from tests.integration.client_tasks import read_file, wait_for_file
from tests.support import REFUSAL_TIMEOUT_S, run_caravel


@caravel.task
def print_and_repeat(text):
    print(text)
    return text * 100_000


@pytest.fixture
def owner_name():
    """Tests share the cluster, and some of them share their runs."""
    return f"owner-{os.urandom(8).hex()}"


@pytest.fixture
def owner(cluster, owner_name):
    with cluster.connect(owner_name) as owner_client:
        yield owner_client


@pytest.fixture
def reader_file(cluster, tmp_path):
    config = load_cluster_config(cluster.cluster_file)
    config.credentials = issue_credentials(config.credentials, "private-reader")
    save_cluster_config(config, tmp_path / "reader.toml")
    return tmp_path / "reader.toml"


def test_every_request_for_a_private_run_is_denied(
    owner, owner_name, client, reader_file, tmp_path
):
    completed_run = owner.submit(print_and_repeat.bind("SECRET"))
    failed_run = owner.submit(read_file.bind("SECRET"))
    active_run = owner.submit(wait_for_file.bind(tmp_path / "SECRET"))
    assert completed_run.result() == client.get_run(completed_run.id).result() == "SECRET" * 100_000
    assert failed_run.wait() == "failed"

    async def check_requests(run_id):
        async with caravel.connect_async(reader_file) as reader:
            run = caravel.AsyncRun(reader.router, run_id)
            for method in (
                run.get_info,
                run.wait,
                run.result,
                run.get_partial_result,
                run.get_logs,
                run.list_tasks,
                run.explain_time,
                run.retry,
            ):
                with pytest.raises(caravel.PermissionDeniedError, match="shared=True"):
                    await method()
            infos = await reader.list_runs(user=owner_name)
            assert run_id in [info.id for info in infos]
            assert all(info.failure is None and not info.functions for info in infos)

    for run in (completed_run, failed_run, active_run):
        asyncio.run(check_requests(run.id))
    active_run.cancel()
    assert "SECRET" in repr(owner.list_runs(user=owner_name))
    assert "SECRET" not in run_caravel("runs", "--json", "--cluster", reader_file).stdout
    process = run_caravel("status", failed_run.id, "--cluster", reader_file, exit_code=1)
    assert "PermissionDeniedError" in process.stderr


def test_shared_run_and_its_retry_are_readable_but_not_changeable(owner, reader_file):
    completed_run = owner.submit(print_and_repeat.bind("text"), shared=True)
    failed_run = owner.submit(read_file.bind("absent"), shared=True)
    failed_run.wait()
    with caravel.connect(reader_file) as reader:
        run = reader.get_run(completed_run.id)
        assert run.result() == "text" * 100_000
        assert [log.text for log in run.get_logs()] == ["text\n"]
        run = reader.get_run(failed_run.retry().id)
        with pytest.raises(caravel.RunFailedError, match="absent"):
            run.result()
        for method in (run.retry, run.cancel, run.delete):
            with pytest.raises(caravel.PermissionDeniedError):
                method()
    with pytest.raises(caravel.InvalidArgumentError, match="True or False"):
        owner.submit(read_file.bind("absent"), shared="false")


def test_submit_command_shares_a_run(cluster, reader_file, tmp_path):
    (tmp_path / "job.py").write_text("import caravel\nbuild = lambda: caravel.task(abs).bind(-3)")
    options = "--shared", "--cluster", cluster.cluster_file
    run_id = run_caravel("submit", f"{tmp_path}/job.py:build", *options).stdout.strip()
    assert run_caravel("result", run_id, "--cluster", reader_file).stdout == "3\n"


def test_blob_id_or_another_users_token_does_not_grant_a_read(
    cluster, owner, owner_name, reader_file
):
    node = caravel.task(bytes).bind(os.urandom(300_000))
    run = owner.submit(node)
    run.wait()
    output_id = build_output_blob_id(run.id, bytes.fromhex(run.list_tasks()[0].digest))
    [literal_id] = compile_outputs(node).plan.literal_blob_ids
    config = load_cluster_config(cluster.cluster_file)
    owner_credentials = issue_credentials(config.credentials, owner_name)
    token = create_read_token(config.credentials.secret, owner_credentials.principal, output_id)

    async def read_blob(credentials, blob_id, timeout_s):
        with contextlib.closing(BlobClient(config.shards, credentials)) as blob_client:
            return await blob_client.read_blob(run.id, blob_id, timeout_s, read_token=token)

    assert len(asyncio.run(read_blob(owner_credentials, output_id, 60))) > 300_000
    for blob_id in (output_id, literal_id):
        with pytest.raises(caravel.CaravelError, match="no valid read_token"):
            asyncio.run(
                read_blob(load_cluster_config(reader_file).credentials, blob_id, REFUSAL_TIMEOUT_S)
            )


def test_shared_run_withholds_exceptions_and_class_definitions(owner, owner_name, reader_file):
    token = os.urandom(16).hex()

    class Settings:
        password = token

    def fetch_scene():
        error = OSError("the server refused the request")
        error.request_headers = {"Authorization": Settings.password}
        raise error

    nodes = [caravel.task(fetch_scene, retries=0).bind(), caravel.task(abs).bind(-3)]
    run = owner.submit(nodes, shared=True, finish_branches=True)
    assert run.wait() == "failed"

    async def count_tokens(client):
        requests = WatchRun(run.id, 0.0, True), WatchOutputs(run.id, 0, 0.0)
        requests += ListFailures(run.id, 0, 1), ListRuns(100, owner_name)
        call = functools.partial(client._async_client.router.call, get_shard_index(run.id))
        return [repr(await call(request, Any, 60)).count(token) for request in requests]

    assert owner._run_coroutine(count_tokens(owner)) == [2, 2, 1, 1]
    with caravel.connect(reader_file) as reader:
        assert reader._run_coroutine(count_tokens(reader)) == [0, 0, 0, 0]
        assert reader.get_run(run.id).get_partial_result() == [None, 3]
        with pytest.raises(caravel.RunFailedError, match="OSError: the server refused"):
            reader.get_run(run.id).result()


def test_reader_of_a_shared_run_gets_no_blob_id_and_no_state_of_a_callable(owner, reader_file):
    @dataclasses.dataclass
    class Catalog:
        password: str

        def __call__(self, tile):
            raise OSError("no such tile")

    tile = caravel.task(operator.getitem).bind([os.urandom(300_000), "red"], 1)
    node = caravel.task(operator.call, retries=0).bind(Catalog("SECRET"), [tile, "tile-7"])
    run = owner.submit(node, shared=True)
    assert run.wait() == "failed"

    async def read_replies(client):
        call = functools.partial(client._async_client.router.call, get_shard_index(run.id))
        page = await call(ReadTasks(run.id, [0, 1]), TaskDefinitions, 60)
        return page, msgspec.msgpack.encode([page, await call(ListFailures(run.id, 0, 1), Any, 60)])

    page, data = owner._run_coroutine(read_replies(owner))
    private_items = [b"SECRET", *page.inline_blobs, *page.read_tokens]
    assert len(private_items) >= 5 and all(item in data for item in private_items)
    with caravel.connect(reader_file) as reader:
        _, data = reader._run_coroutine(read_replies(reader))
        assert not any(item in data for item in private_items)
        [failure] = reader.get_run(run.id).list_failures()
        assert failure.failure.arguments_text.endswith("Catalog>, [<input>, 'tile-7']")


SHARING_SCRIPT = """
import dataclasses, sys, caravel

@dataclasses.dataclass
class Area:
    hectares: int

client = caravel.connect(sys.argv[1])
if sys.argv[2:]:
    print(client.get_run(sys.argv[2]).result(120) == Area(3))
else:
    print(client.submit(caravel.task(lambda: Area(3)).bind(), shared=True).id)
"""


def test_reader_of_a_shared_run_gets_instances_of_its_own_script_classes(cluster, reader_file):
    def run_script(*arguments):
        command = [sys.executable, "-c", SHARING_SCRIPT, *arguments]
        return subprocess.check_output(command, text=True).strip()

    assert run_script(reader_file, run_script(cluster.cluster_file)) == "True"
