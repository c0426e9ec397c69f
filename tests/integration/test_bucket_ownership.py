"""Copies of a replica's directory that have the original's inode, as block-level clones do."""

import contextlib
from types import SimpleNamespace

import msgspec
import pytest

from caravel.store.blobs import bucket_ownership
from caravel.store.blobs.bucket_ownership import CLAIM_FILE_NAME, prepare_claim
from tests.blob_shard import generate_blob, open_blob_shard, run_in_event_loop
from tests.integration import test_blob_object_storage
from tests.support import wait_until_async

s3_server = test_blob_object_storage.s3_server


async def restart_and_detect_conflict(replica, claim):
    """Start `replica` with the file content `claim`, or without that file if it is None."""
    replica.stop()
    path = replica.directory / CLAIM_FILE_NAME
    path.unlink() if claim is None else path.write_bytes(claim)
    (replica.directory.parent / "shard.identity").touch()
    prepare_claim(replica.directory, replica.index, replica.listener.address)
    await replica.start()
    await replica.service._storage.verify_access()
    return replica.service.describe_bucket_conflict() is not None


def read_claim(replica):
    return (replica.directory / CLAIM_FILE_NAME).read_bytes()


@pytest.mark.parametrize(
    ("previous_location", "is_copy"),
    [
        ({}, False),
        ({"path": b"/renamed"}, False),
        ({"device": -1}, False),
        ({"path": b"/other/mount", "device": -1}, True),
        ({"host": "other-host"}, True),
        ({"machine_id": b"other"}, True),
    ],
    ids=str,
)
@run_in_event_loop
async def test_clone_at_another_location_is_a_copy(tmp_path, s3_server, previous_location, is_copy):
    async with open_blob_shard(tmp_path, s3_server.config) as shard:
        claim = msgspec.json.decode(read_claim(shard.replicas[1]))
        claim["location"] |= previous_location
        data = msgspec.json.encode(claim)
        assert await restart_and_detect_conflict(shard.replicas[1], data) is is_copy


@run_in_event_loop
async def test_clone_from_before_a_later_blob_is_a_copy(tmp_path, s3_server):
    async with open_blob_shard(tmp_path, s3_server.config) as shard:
        replica = shard.replicas[1]
        claim, storage = read_claim(replica), replica.service._storage
        await shard.save_blobs(dict([generate_blob(100)]))
        await wait_until_async(lambda: read_claim(replica) != claim)
        async with storage._check_lock:  # The renewal has ended.
            assert storage.conflict is None
        assert await restart_and_detect_conflict(replica, claim)


@run_in_event_loop
async def test_directory_of_an_earlier_release_may_be_a_copy(tmp_path, s3_server):
    async with open_blob_shard(tmp_path, s3_server.config) as shard:
        assert await restart_and_detect_conflict(shard.replicas[1], None)


class LocalLink:
    def __init__(self, storage):
        self.storage = storage

    async def send_request(self, body, silence_timeout_s):
        return self.storage.report_claim()


@pytest.fixture
def start_storage(tmp_path, s3_server, monkeypatch):
    """Return a function that starts or restarts a replica, and verifies its prefix.

    The shard has three voters, and is growing by two learners.
    """
    monkeypatch.setattr(bucket_ownership, "_CLAIM_TIMEOUT_S", 0.0)
    (tmp_path / "shard.identity").touch()
    links, host = {}, SimpleNamespace(get_voter_indices=lambda: [0, 1, 2])

    async def start_storage(replica_index, prefix):
        config = msgspec.structs.replace(s3_server.config, prefix=prefix)
        addresses, directory = ["host:1"] * 5, tmp_path / str(replica_index)
        prepare_claim(directory, replica_index, addresses[0])

        def get_peer_links():
            return [link for index, link in links.items() if index != replica_index]

        storage = bucket_ownership.OwnedObjectStorage(
            config,
            tmp_path.name,
            replica_index,
            addresses,
            directory,
            None,
            host,
            get_peer_links,
            int,
        )
        links[replica_index] = LocalLink(storage)
        with contextlib.suppress(OSError):
            await storage.verify_access()
        return storage

    return start_storage


@run_in_event_loop
async def test_only_a_prefix_that_a_majority_uses_binds_a_replica(start_storage):
    for replica_index, prefix in [(0, "wrong"), (1, "right")]:
        storage = await start_storage(replica_index, prefix)
        with pytest.raises(OSError, match="start the other replicas"):
            await storage.verify_access()
    corrected_storage = await start_storage(0, "right")
    await storage.verify_access()
    await corrected_storage.verify_access()
    with pytest.raises(OSError, match="another bucket or prefix"):
        await (await start_storage(0, "third")).verify_access()


@run_in_event_loop
async def test_claim_of_an_earlier_start_does_not_count(start_storage):
    for replica_index, prefix in [(0, "wrong"), (0, "right"), (1, "wrong")]:
        storage = await start_storage(replica_index, prefix)
        assert "start the other replicas" in storage.access_problem
        assert not storage.report_claim().is_bound


@run_in_event_loop
async def test_replica_saves_no_blob_while_its_peer_can_change_the_prefix(start_storage):
    await start_storage(0, "wrong")
    storage = await start_storage(1, "wrong")
    assert "start the other replicas" in storage.access_problem
    corrected_storage = await start_storage(0, "right")
    other_storage = await start_storage(2, "right")
    await corrected_storage.verify_access()
    await other_storage.verify_access()
    with pytest.raises(OSError, match="start the other replicas"):
        await storage.verify_access()


@run_in_event_loop
async def test_only_voters_decide_the_prefix_of_a_growing_shard(start_storage):
    learners = [await start_storage(replica_index, "wrong") for replica_index in (3, 4)]
    voters = [await start_storage(replica_index, "right") for replica_index in (0, 1)]
    for storage in voters:
        await storage.verify_access()
    for storage in learners:
        with pytest.raises(OSError, match="start the other replicas"):
            await storage.verify_access()
    await (await start_storage(3, "right")).verify_access()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="N27: it equals the original")
@run_in_event_loop
async def test_clone_of_a_whole_stopped_machine_is_a_copy(tmp_path, s3_server):
    async with open_blob_shard(tmp_path, s3_server.config) as shard:
        assert await restart_and_detect_conflict(shard.replicas[1], read_claim(shard.replicas[1]))
