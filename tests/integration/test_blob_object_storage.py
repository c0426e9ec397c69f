import asyncio
import math
import os
import shutil
import signal
import time
import urllib.request

import msgspec
import psutil
import pytest

import caravel
from caravel.configuration.cluster_file import ObjectStorageConfig, load_cluster_config
from caravel.protocol.blob_messages import SavedObject, SignUpload
from caravel.protocol.errors import BlobTransferError, ClusterUnavailableError, ConfigurationError
from caravel.protocol.identifiers import compute_content_blob_id
from caravel.protocol.limits import MIB
from caravel.store.blobs.bucket_requests import BucketReader
from caravel.store.blobs.object_storage import open_bucket
from caravel.store.blobs.object_writer import ObjectWriter
from caravel.store_client.blobs import client as blob_client
from caravel.store_client.blobs import hedging
from caravel.store_client.blobs.client import BlobClient
from caravel.store_client.blobs.hedging import RequestHedger
from caravel.store_client.blobs.link import MAX_SILENCE_S, BlobLink
from caravel.transport.credentials import issue_credentials
from tests.blob_shard import RUN_ID, generate_blob, open_blob_shard, run_in_event_loop
from tests.live_files import read_files
from tests.s3_proxy import open_proxy
from tests.s3_server import S3Server
from tests.support import REFUSAL_TIMEOUT_S, find_paths, wait_until, wait_until_async


@pytest.fixture(scope="module")
def s3_server(tmp_path_factory):
    if shutil.which("weed") is None:
        pytest.skip("`weed` is not on PATH; .ci/install-seaweedfs installs it")
    server = S3Server(tmp_path_factory.mktemp("s3"))
    try:
        server.start()
        yield server
    finally:
        server.stop()


@pytest.fixture
def disable_hedging(monkeypatch):
    """A request that is late on a loaded machine would add an object."""
    monkeypatch.setattr(hedging, "MIN_HEDGE_DELAY_S", 600.0)
    # A replica that is silent for longer counts as paused, and another one stores its part again.
    monkeypatch.setattr(blob_client, "_INITIAL_SILENCE_TIMEOUT_S", MAX_SILENCE_S)


def discard_keys(shard, blob_id):
    """As after a restart, the next read lists the blob's objects."""
    for replica in shard.replicas:
        replica.service._storage.keys.discard_object(blob_id)


def open_writer(bucket, key, blob_id, data):
    item = SavedObject(blob_id, key, len(data))
    return ObjectWriter(BucketReader(bucket), RequestHedger(16), item)


@caravel.task
def repeat_bytes(data, repeat_count):
    return data * repeat_count


@caravel.task
def wait_for_file(path):
    while not os.path.exists(path):
        time.sleep(0.01)
    return os.path.basename(path).encode()


@pytest.mark.usefixtures("disable_hedging")
@run_in_event_loop
async def test_blobs_are_stored_once_and_deleted(tmp_path, s3_server):
    blobs = dict(map(generate_blob, [0, 1, MIB, MIB + 1, 23 * MIB, *[100] * 40]))
    async with open_blob_shard(tmp_path, s3_server.config) as shard:
        await shard.save_blobs(blobs)
        assert len(s3_server.list_keys(shard.config.cluster_id)) == len(blobs)
        file_names = {path.name for path in find_paths(tmp_path, "*") if path.is_file()}
        assert file_names == {"storage-kind", "bucket-claim.v1"}
        for replica in shard.replicas[1:]:
            replica.stop()
        assert await asyncio.gather(*map(shard.read_blob, blobs)) == list(blobs.values())
        shard.release_blobs(list(blobs))
        await wait_until_async(lambda: not s3_server.list_keys(shard.config.cluster_id))


@pytest.mark.parametrize("size", [100, 8 * MIB])
@pytest.mark.usefixtures("disable_hedging")
@run_in_event_loop
async def test_damaged_uploads_do_not_hide_the_intact_object(tmp_path, s3_server, size):
    blob_id, data = generate_blob(size)
    async with open_blob_shard(tmp_path, s3_server.config) as shard:
        await shard.save_blobs({blob_id: data})
        bucket = open_bucket(s3_server.config, f"{shard.config.cluster_id}/0")
        [key] = s3_server.list_keys(shard.config.cluster_id)
        damaged_data = bytearray(data)
        damaged_data[size // 2] ^= 1
        for name in ("0." + "0" * 16, "0." + "f" * 16, "7." + "f" * 16):
            await bucket.put_async(f"{key.rpartition('/')[0]}/{name}", bytes(damaged_data))
        discard_keys(shard, blob_id)
        assert await asyncio.gather(*map(shard.read_blob, [blob_id] * 4)) == [data] * 4


@run_in_event_loop
async def test_late_deletion_by_a_lagging_replica_keeps_a_new_upload(tmp_path, s3_server):
    blob_id, data = generate_blob(MIB)
    async with open_blob_shard(tmp_path, s3_server.config) as shard:
        lagging_replica = shard.replicas[shard.client._order_replicas(0)[0] or 1]
        receipts = await shard.upload_blobs({blob_id: data})
        assert shard.commit_blobs([blob_id], receipts)
        lagging_replica.is_lagging = True
        shard.release_blobs([blob_id])
        await wait_until_async(lambda: not s3_server.list_keys(shard.config.cluster_id))
        assert not shard.commit_blobs([blob_id], receipts)
        entry_count = len(shard.log)
        await shard.save_blobs({blob_id: data})
        lagging_replica.apply_log(entry_count)
        await wait_until_async((lagging_replica.directory / "v1" / "swept-epoch").exists)
        assert await shard.read_blob(blob_id) == data


@pytest.mark.parametrize("size", [10, 6 * MIB])
@pytest.mark.usefixtures("disable_hedging")
@run_in_event_loop
async def test_refused_upload_leaves_no_object_and_no_open_upload(tmp_path, s3_server, size):
    async with open_blob_shard(tmp_path, s3_server.config) as shard:
        blob_id, _ = generate_blob(size)
        with pytest.raises(ClusterUnavailableError, match="its blob ID has digest="):
            await shard.upload_blobs({blob_id: bytes(size)}, timeout_s=REFUSAL_TIMEOUT_S)
        cluster_id = shard.config.cluster_id
        await wait_until_async(lambda: not s3_server.list_open_multipart_uploads(cluster_id))
        assert not s3_server.list_keys(cluster_id)


@pytest.mark.usefixtures("disable_hedging")
@run_in_event_loop
async def test_abort_closes_an_upload_that_the_server_lists_as_open(s3_server):
    blob_id, data = generate_blob(6 * MIB)
    writer = open_writer(open_bucket(s3_server.config, "aborted/0"), "key", blob_id, data)
    await writer.write_chunks([memoryview(data)[:MIB]])
    await wait_until_async(lambda: s3_server.list_open_multipart_uploads("aborted"))
    await writer.abort_blob()
    assert "aborted" in str(await writer.task)
    assert not s3_server.list_open_multipart_uploads("aborted")
    assert not s3_server.list_keys("aborted")


@run_in_event_loop
async def test_transfers_wait_for_a_slow_server(tmp_path, s3_server):
    (old_id, old_data), (new_id, new_data) = generate_blob(3 * MIB), generate_blob(12 * MIB)
    async with open_blob_shard(tmp_path, s3_server.config) as shard:
        await shard.save_blobs({old_id: old_data})
        transfers = asyncio.gather(shard.read_blob(old_id), shard.save_blobs({new_id: new_data}))
        for pause_s in (2.0, 0.6, 0.6, 0.6):
            s3_server.process.send_signal(signal.SIGSTOP)
            await asyncio.sleep(pause_s)
            s3_server.process.send_signal(signal.SIGCONT)
            await asyncio.sleep(0.01)
        assert (await transfers)[0] == old_data
        assert await shard.read_blob(new_id) == new_data


@run_in_event_loop
async def test_wrong_access_key_is_reported_without_the_secret(tmp_path, s3_server):
    credentials_file = tmp_path / "credentials.toml"
    credentials_file.write_text('access_key_id = "store"\nsecret_access_key = "wrong-secret"')
    config = msgspec.structs.replace(s3_server.config, credentials_file=str(credentials_file))
    async with open_blob_shard(tmp_path, config) as shard:
        with pytest.raises(ClusterUnavailableError, match="object storage failed") as raised:
            await shard.upload_blobs(dict([generate_blob(10)]), timeout_s=REFUSAL_TIMEOUT_S)
        problem = shard.replicas[0].service.describe_problem()
    assert "refuses the access key" in problem
    assert "wrong-secret" not in f"{raised.value} {problem}"


@run_in_event_loop
async def test_missing_bucket_is_reported(tmp_path, s3_server):
    config = msgspec.structs.replace(s3_server.config, bucket="misspelled")
    async with open_blob_shard(tmp_path, config) as shard:
        service = shard.replicas[0].service
        await wait_until_async(service.describe_problem)
        assert "bucket='misspelled' does not exist" in service.describe_problem()


def test_credentials_file_may_start_with_a_byte_order_mark(tmp_path):
    path = tmp_path / "key.toml"
    path.write_text('access_key_id = "a"\r\nsecret_access_key = "b"', "utf-8-sig")
    config = ObjectStorageConfig("maps", str(path), endpoint="http://127.0.0.1:1")
    assert open_bucket(config, "shard").config["access_key_id"] == "a"


def test_missing_credentials_file_is_reported(tmp_path):
    config = ObjectStorageConfig(bucket="maps", credentials_file=str(tmp_path / "absent.toml"))
    with pytest.raises(ConfigurationError, match=r"absent\.toml.*secret_access_key"):
        open_bucket(config, "shard")


def test_run_completes_only_after_an_outage_ends(tmp_path, s3_server):
    literal = os.urandom(MIB)
    with (
        caravel.LocalCluster(
            workers=1, slots=2, directory=tmp_path, object_storage=s3_server.config
        ) as cluster,
        cluster.connect() as client,
    ):
        early_run = client.submit(repeat_bytes.bind(literal, 7))
        assert early_run.wait(timeout=60) == "completed"
        stalled_input = wait_for_file.bind(str(tmp_path / "x"))
        stalled_run = client.submit(repeat_bytes.bind(stalled_input, 6 * MIB))
        s3_server.stop()
        try:
            (tmp_path / "x").touch()
            with pytest.raises(ClusterUnavailableError, match="the run was not saved"):
                client.submit(repeat_bytes.bind(os.urandom(MIB), 1), timeout=2)
            assert not stalled_run.get_status().is_final
        finally:
            s3_server.start()
        assert stalled_run.result(timeout=120) == b"x" * (6 * MIB)
        assert early_run.result(timeout=120) == literal * 7

        for data in read_files(find_paths(tmp_path, "*")).values():
            assert s3_server.secret.encode() not in data
        for node in cluster.list_nodes():
            assert s3_server.secret not in str(psutil.Process(node.pid).environ())

        early_run.delete()
        stalled_run.delete()
        cluster_id = load_cluster_config(cluster.cluster_file).cluster_id
        wait_until(lambda: not s3_server.list_keys(cluster_id))


@run_in_event_loop
async def test_worker_uploads_directly_unless_it_cannot_reach_the_bucket(
    tmp_path, s3_server, mocker
):
    (direct_id, direct_data), (relayed_id, relayed_data) = map(generate_blob, [6 * MIB] * 2)
    write_chunks = mocker.spy(ObjectWriter, "write_chunks")
    async with open_blob_shard(tmp_path, s3_server.config) as shard:
        await shard.save_blobs({direct_id: direct_data})
        write_chunks.assert_not_called()
        error = BlobTransferError("no route")
        mocker.patch("caravel.store_client.blobs.direct_upload.put_object", side_effect=error)
        await shard.save_blobs({relayed_id: relayed_data})
        write_chunks.assert_called()
        assert await shard.read_blob(direct_id) == direct_data
        assert await shard.read_blob(relayed_id) == relayed_data


@run_in_event_loop
async def test_user_gets_no_signed_url(tmp_path, s3_server):
    async with open_blob_shard(tmp_path, s3_server.config) as shard:
        link = BlobLink(shard.addresses[0], issue_credentials(shard.config.credentials, "ada"))
        with pytest.raises(BlobTransferError, match="may not upload to the bucket"):
            await link.send_request(SignUpload(compute_content_blob_id(b"code"), 4), 60)
        link.close()


@run_in_event_loop
async def test_each_user_uploads_a_literal_for_a_token(tmp_path, s3_server):
    blob_id = compute_content_blob_id(data := generate_blob(6 * MIB)[1])
    async with open_blob_shard(tmp_path, s3_server.config) as shard:
        for name in ("ada", "bob"):
            client = BlobClient(
                [shard.addresses], issue_credentials(shard.config.credentials, name)
            )
            shard.commit_blobs([blob_id], await client.upload_blobs(0, {blob_id: data}, 60))
            [token] = client.list_read_tokens([blob_id])
            assert await client.read_blob(RUN_ID, blob_id, 60, read_token=token) == data
            client.close()


SERVICE_OPTIONS = {
    "plain": {},
    "ignores_checksums": {"dropped_headers": ["content-md5"]},
    "has_opaque_etags": {"dropped_headers": ["content-md5"], "response_headers": {"etag": '"1"'}},
    "uses_kms": {"response_headers": {"etag": '"1"', "x-amz-server-side-encryption": "aws:kms"}},
}


@pytest.mark.parametrize("service_name", SERVICE_OPTIONS)
@pytest.mark.parametrize("size", [100, 300_000, 6 * MIB, 11 * MIB])
@run_in_event_loop
async def test_damaged_upload_is_sent_again(tmp_path, s3_server, service_name, size):
    blob_id, data = generate_blob(size)
    with open_proxy(s3_server.config, **SERVICE_OPTIONS[service_name]) as proxy:
        proxy.pending_damage_count = 2  # A worker's own request, then a replica's.
        async with open_blob_shard(tmp_path, proxy.config) as shard:
            await shard.save_blobs({blob_id: data})
            assert len(proxy.damaged_statuses) == 2
            assert await shard.read_blob(blob_id, timeout_s=60) == data


@pytest.mark.parametrize("size", [100, 6 * MIB])
@run_in_event_loop
async def test_damaged_repeat_of_an_upload_keeps_the_saved_object(tmp_path, s3_server, size):
    blob_id, data = generate_blob(size)
    with open_proxy(s3_server.config) as proxy:
        async with open_blob_shard(tmp_path, proxy.config) as shard:
            receipts = await shard.upload_blobs({blob_id: data})
            proxy.pending_damage_count = 1 << 30
            repeat = asyncio.create_task(shard.upload_blobs({blob_id: data}))
            await wait_until_async(lambda: len(proxy.damaged_statuses) >= 4)
            assert not repeat.done()
            repeat.cancel()
            assert shard.commit_blobs([blob_id], receipts)
            discard_keys(shard, blob_id)
            assert await shard.read_blob(blob_id, timeout_s=60) == data


@run_in_event_loop
async def test_repeated_multipart_upload_is_stored_once_and_not_read_back(s3_server, mocker):
    async def upload_object(key):
        writer = open_writer(open_bucket(s3_server.config, "etag/0"), key, blob_id, data)
        await writer.write_chunks([memoryview(data)[:700_000], memoryview(data)[700_000:]])
        await writer.commit_blob()

    blob_id, data = generate_blob(6 * MIB)
    verify_object = mocker.spy(BucketReader, "verify_object")
    await asyncio.gather(*map(upload_object, ["blob/1.b", "blob/2.c", "blob/2.a"]))
    verify_object.assert_not_called()
    assert s3_server.list_keys("etag") == ["blob/1.b", "blob/2.c"]


@pytest.mark.parametrize("size", [100, 300_000])
@run_in_event_loop
async def test_late_damaged_upload_replaces_no_object_whatever_the_etags(tmp_path, s3_server, size):
    blob_id, data = generate_blob(size)
    with open_proxy(s3_server.config, **SERVICE_OPTIONS["has_opaque_etags"]) as proxy:
        async with open_blob_shard(tmp_path, proxy.config) as shard:
            storages = [replica.service._storage for replica in shard.replicas]
            urls = [(await storage.sign_upload(blob_id, size))[1].put_url for storage in storages]
            await shard.save_blobs({blob_id: data})
            for url in urls:
                request = urllib.request.Request(url, bytes(size), method="PUT")
                request.add_header("Content-Type", "application/octet-stream")
                (await asyncio.to_thread(urllib.request.urlopen, request)).close()
            assert await shard.read_blob(blob_id, timeout_s=60) == data
            discard_keys(shard, blob_id)
            assert await shard.read_blob(blob_id, timeout_s=60) == data


@pytest.mark.parametrize("size", [100, 300_000])
@pytest.mark.usefixtures("disable_hedging")
@run_in_event_loop
async def test_upload_of_a_referenced_blob_adds_no_object(tmp_path, s3_server, size):
    blob_id, data = generate_blob(size)
    async with open_blob_shard(tmp_path, s3_server.config) as shard:
        for _ in range(3):
            await shard.save_blobs({blob_id: data})
        assert (
            sum(blob_id.hex() in key for key in s3_server.list_keys(shard.config.cluster_id)) == 1
        )


@run_in_event_loop
async def test_duplicates_are_verified_in_ranges(tmp_path, s3_server, mocker):
    blob_id, data = generate_blob(3 * MIB)
    with open_proxy(s3_server.config) as proxy:
        async with open_blob_shard(tmp_path, proxy.config) as shard:
            await shard.upload_blobs({blob_id: data})
            shard.client._direct_uploader.diverted_until = math.inf  # The repeat is multipart.
            await shard.save_blobs({blob_id: data})
            discard_keys(shard, blob_id)
            send_upstream = mocker.spy(proxy, "send_upstream")
            assert await shard.read_blob(blob_id) == data
            assert max(len(content) for _, _, content in send_upstream.spy_return_list) == MIB


@pytest.mark.usefixtures("disable_hedging")
@run_in_event_loop
async def test_sporadic_errors_repeat_only_their_own_requests(tmp_path, s3_server):
    blobs, put_paths = dict(map(generate_blob, [100] * 100 + [70_000] * 30)), []

    def refuse_some_uploads(method, path):
        if method == "PUT" and "/probe-" not in path and "/owners/" not in path:
            put_paths.append(path)
            return 503 if len(put_paths) % 10 == 0 else None

    with open_proxy(s3_server.config) as proxy:
        proxy.select_error_status = refuse_some_uploads
        async with open_blob_shard(tmp_path, proxy.config) as shard:
            await shard.save_blobs(blobs)
            assert await asyncio.gather(*map(shard.read_blob, blobs)) == list(blobs.values())
    assert len(put_paths) < 2 * len(blobs)


@pytest.mark.parametrize("is_listing_denied", [True, False])
@pytest.mark.parametrize("size", [100, 300_000, 2 * MIB])
@run_in_event_loop
async def test_no_receipt_is_issued_until_the_bucket_can_be_read(
    tmp_path, s3_server, is_listing_denied, size
):
    def deny_reads(method, path):
        return 403 if method == "GET" and ("list-type" in path) == is_listing_denied else None

    blob_id, data = generate_blob(size)
    with open_proxy(s3_server.config) as proxy:
        async with open_blob_shard(tmp_path, proxy.config) as shard:
            for replica in shard.replicas:  # As at a start with the wrong permissions.
                await replica.service._storage.verify_access()
                replica.service._storage._probe = None
            proxy.select_error_status = deny_reads
            upload = asyncio.create_task(shard.save_blobs({blob_id: data}))
            await wait_until_async(
                lambda: all(item.service.describe_problem() for item in shard.replicas)
            )
            assert not upload.done()
            assert "may list and read" in shard.replicas[0].service.describe_problem()
            proxy.select_error_status = lambda method, path: None
            await upload
            assert await shard.read_blob(blob_id) == data


@run_in_event_loop
async def test_foreign_keys_and_an_undeletable_object_stop_no_deletion(tmp_path, s3_server):
    (locked_id, locked_data), (blob_id, data) = generate_blob(100), generate_blob(100)
    with open_proxy(s3_server.config) as proxy:
        async with open_blob_shard(tmp_path, proxy.config) as shard:
            await shard.save_blobs({locked_id: locked_data, blob_id: data})
            bucket = open_bucket(s3_server.config, f"{shard.config.cluster_id}/0")
            for key in ("00/stray", "00/00/0", "00/6f00/0/nested"):
                await bucket.put_async(key, b"foreign")
            listed_ids = await shard.replicas[0].service._storage.list_partition(0)
            assert set(listed_ids) <= {locked_id, blob_id}
            proxy.select_error_status = lambda method, path: (
                403 if method == "DELETE" and locked_id.hex() in path else None
            )
            shard.release_blobs([locked_id])
            await wait_until_async(lambda: shard.replicas[0].service._sweeper.swept_epoch)
            shard.release_blobs([blob_id])
            await wait_until_async(
                lambda: blob_id.hex() not in str(s3_server.list_keys(shard.config.cluster_id))
            )
