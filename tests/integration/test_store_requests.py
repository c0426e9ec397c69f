"""Requests to a real shard that has no workers, so runs stay pending."""

import asyncio
import contextlib

import msgspec
import pytest

import caravel
from caravel.cluster.shard_requests import call_shard
from caravel.configuration.cluster_file import load_cluster_config
from caravel.protocol import client_messages as messages
from caravel.protocol import errors, limits
from caravel.protocol.identifiers import generate_retry_run_id, generate_run_id
from caravel.store_client.connection import ShardConnection
from caravel.transport.credentials import create_node_credentials, issue_credentials
from caravel.transport.listener import Listener
from tests.store_support import build_plan, build_submission


@pytest.fixture(scope="module")
def config():
    with caravel.LocalCluster(workers=0, shards=1) as cluster:
        yield load_cluster_config(cluster.cluster_file)


def build_user_config(config, name):
    return msgspec.structs.replace(config, credentials=issue_credentials(config.credentials, name))


def submit_run(config, **fields):
    return call_shard(config, 0, build_submission(**fields), str)


def get_info(config, run_id):
    return call_shard(config, 0, messages.WatchRun(run_id, 0, False), messages.RunResult).info


def test_run_without_workers_reports_its_stall_reason(config):
    info = get_info(config, submit_run(config))
    assert info.status == "pending"
    assert "no workers" in info.stall_reason


def test_concurrent_submissions_with_one_key_save_one_run(config):
    async def submit_concurrently():
        requests = [build_submission(idempotency_key="key", name="keyed") for _ in range(20)]
        with contextlib.closing(ShardConnection(config.shards[0], config.credentials)) as shard:
            return await asyncio.gather(*(shard.call(request, str, 60) for request in requests))

    run_ids = asyncio.run(submit_concurrently())
    query = messages.ListRuns(100, name_prefix="keyed")
    (info,) = call_shard(config, 0, query, list[messages.RunInfo])
    assert set(run_ids) == {info.id}


@pytest.mark.parametrize(
    ("fields", "error_type"),
    [
        ({"python_version": "2.7"}, errors.IncompatibleVersionError),
        ({"priority": 10**6}, errors.InvalidArgumentError),
        ({"name": "n" * 10_000}, errors.InvalidArgumentError),
        ({"run_id": "05" + "0" * 26}, errors.InvalidArgumentError),
        ({"plan": msgspec.structs.replace(build_plan(), task_count=5)}, errors.GraphError),
        (
            {"plan": msgspec.structs.replace(build_plan(), stored_blob_ids=[b"c" * 33])},
            errors.StaleReceiptsError,
        ),
    ],
)
def test_invalid_submission_is_not_saved(config, fields, error_type):
    request = build_submission(**fields)
    with pytest.raises(error_type):
        call_shard(config, 0, request, str)
    with pytest.raises(errors.RunNotFoundError):
        get_info(config, request.run_id)


def test_user_cannot_change_the_cluster_or_another_users_run(config):
    owner_config, other_config = build_user_config(config, "ada"), build_user_config(config, "bob")
    run_id = submit_run(owner_config)
    for request in (
        messages.CancelRun(run_id),
        messages.DeleteRun(run_id),
        messages.RetryRun(run_id, generate_retry_run_id(run_id)),
        build_submission(user="ada"),
        messages.DrainWorker("worker-0"),
        messages.TransferLeadership(0),
        messages.SetShardAddresses(0, config.shards[0]),
        messages.PutUser(messages.UserInfo("bob", "admin", "01", False)),
        messages.ListUsers(),
    ):
        with pytest.raises(errors.PermissionDeniedError):
            call_shard(other_config, 0, request)
    call_shard(owner_config, 0, messages.CancelRun(run_id))
    for _ in range(2):
        call_shard(config, 0, messages.DeleteRun(run_id))
    with pytest.raises(errors.RunNotFoundError, match="was deleted"):
        get_info(owner_config, run_id)


def test_cancellation_does_not_overtake_a_submission_or_a_retry(config):
    submission = build_submission()
    retry = messages.RetryRun(submission.run_id, generate_retry_run_id(submission.run_id))

    async def send_and_cancel(request, run_id):
        with contextlib.closing(ShardConnection(config.shards[0], config.credentials)) as shard:
            cancellation = messages.CancelRun(run_id)
            await asyncio.gather(shard.call(request, str, 60), shard.call(cancellation, None, 60))

    for request, run_id in ((submission, submission.run_id), (retry, retry.new_run_id)):
        asyncio.run(send_and_cancel(request, run_id))
        assert get_info(config, run_id).status == "failed"


def test_revocation_ends_an_open_connection(config):
    credentials = issue_credentials(config.credentials, "eve")
    revoked_user = messages.UserInfo("eve", "user", credentials.principal.credential_id, True)

    async def check_revocation():
        with contextlib.closing(ShardConnection(config.shards[0], credentials)) as shard:
            await shard.call(build_submission(), str, 60)
            await asyncio.to_thread(call_shard, config, 0, messages.PutUser(revoked_user))
            with pytest.raises(errors.AuthenticationError):
                await shard.call(build_submission(), str, 60)

    asyncio.run(check_revocation())


def test_foreign_node_at_one_replica_address_fails_no_request(config):
    async def submit_past_foreign_node():
        with contextlib.closing(Listener(create_node_credentials())) as listener:
            listener.add_channel(messages.CLIENT_CHANNEL, messages.Request, lambda connection: None)
            await listener.start("127.0.0.1:0")
            addresses = [listener.address, *config.shards[0][1:]]
            with contextlib.closing(ShardConnection(addresses, config.credentials)) as shard:
                return await shard.call(build_submission(), str, 60)

    assert get_info(config, asyncio.run(submit_past_foreign_node())).status == "pending"


def test_overload_refuses_only_new_runs_of_the_heavy_user(config):
    plan = build_plan(task_count=60_000)
    admitted_count = limits.MAX_ACTIVE_TASK_COUNT // 2 // plan.task_count
    run_ids = [submit_run(config, plan=plan, user="heavy") for _ in range(admitted_count)]
    refused_run_id = generate_run_id(0)
    with pytest.raises(errors.ClusterOverloadedError):
        submit_run(config, run_id=refused_run_id, plan=plan, user="heavy")
    assert submit_run(config, run_id=run_ids[0], plan=plan, user="heavy") == run_ids[0]
    assert get_info(config, submit_run(config, plan=plan, user="light")).user == "light"
    for run_id in run_ids:
        call_shard(config, 0, messages.CancelRun(run_id))
    assert submit_run(config, run_id=refused_run_id, plan=plan, user="heavy") == refused_run_id
