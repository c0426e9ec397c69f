"""When the leader holds back commits, and which followers a leadership transfer avoids."""

import contextlib
from types import SimpleNamespace

import pytest

from caravel.protocol.blob_messages import DiskSpace
from caravel.protocol.errors import BlobTransferError
from caravel.protocol.limits import GIB, MIB
from caravel.store.leader import disk_monitor
from tests.blob_shard import run_in_event_loop
from tests.support import wait_until_async


class FakeLink:
    def __init__(self, free_mib):
        self.free_mib = free_mib

    async def send_request(self, request, timeout_s):
        if self.free_mib is None:
            raise BlobTransferError("no connection")
        return DiskSpace(self.free_mib * MIB, 100 * GIB)


class MonitoredShard:
    def __init__(self, monkeypatch, directory, free_sizes_mib):
        self.links, self.log_size, self.rounds = list(map(FakeLink, free_sizes_mib)), 0, []
        client = SimpleNamespace(list_links=lambda index: self.links, close=lambda: None)
        monkeypatch.setattr(disk_monitor, "BlobClient", lambda shards, credentials: client)
        monkeypatch.setattr(disk_monitor, "MEASUREMENT_INTERVAL_S", 0.001)
        self.monitor = disk_monitor.DiskMonitor(
            directory, 0, lambda: [[]], None, lambda: self.log_size, self.rounds.append
        )

    async def wait_for_measurement(self):
        round_count = len(self.rounds) + 2
        await wait_until_async(lambda: len(self.rounds) >= round_count)


@pytest.mark.parametrize(
    ("free_sizes_mib", "is_held"),
    [
        ([9000, 100, 100], True),
        ([9000, 100, 300], True),
        ([9000, 100, 500], False),
        ([9000, 300, 300], False),
        ([9000, 9000, 9000, 0, 0], False),
    ],
)
@run_in_event_loop
async def test_one_full_replica_holds_commits_only_if_a_majority_is_low(
    monkeypatch, tmp_path, free_sizes_mib, is_held
):
    shard = MonitoredShard(monkeypatch, tmp_path, free_sizes_mib)
    with contextlib.closing(shard.monitor) as monitor:
        await shard.wait_for_measurement()
        assert monitor.must_hold_commits(0) == is_held


@run_in_event_loop
async def test_log_since_the_last_measurement_counts_as_used(monkeypatch, tmp_path):
    shard = MonitoredShard(monkeypatch, tmp_path, [9000, 140, 140])
    with contextlib.closing(shard.monitor) as monitor:
        await shard.wait_for_measurement()
        shard.log_size += 4 * MIB
        assert monitor.must_hold_commits(0)
        assert not monitor.is_majority_full(0)
        await shard.wait_for_measurement()
        assert not monitor.must_hold_commits(0)


@run_in_event_loop
async def test_silent_replica_holds_no_commits_and_is_the_last_successor(monkeypatch, tmp_path):
    shard = MonitoredShard(monkeypatch, tmp_path, [300, 300, 0])
    with contextlib.closing(shard.monitor) as monitor:
        await shard.wait_for_measurement()
        shard.links[2].free_mib = None
        await shard.wait_for_measurement()
        assert not monitor.must_hold_commits(0)
        assert list(map(set, monitor.list_unfit_replicas(0))) == [{0, 1, 2}, {2}, {2}, set()]


@run_in_event_loop
async def test_full_replica_that_the_majority_needs_holds_commits(monkeypatch, tmp_path):
    shard = MonitoredShard(monkeypatch, tmp_path, [9000, 100, None])
    with contextlib.closing(shard.monitor) as monitor:
        await shard.wait_for_measurement()
        assert monitor.must_hold_commits(0)


@run_in_event_loop
async def test_measurement_of_a_silent_replica_expires(monkeypatch, tmp_path):
    monkeypatch.setattr(disk_monitor, "MAX_REPORTED_AGE_S", 3600.0)
    shard = MonitoredShard(monkeypatch, tmp_path, [9000, 9000, 100])
    with contextlib.closing(shard.monitor):
        await shard.wait_for_measurement()
        shard.links[2].free_mib = None
        await shard.wait_for_measurement()
        assert [disk.free_size // MIB for disk in shard.rounds[-1]] == [9000, 9000, 100]
        monkeypatch.setattr(disk_monitor, "MAX_REPORTED_AGE_S", 0.0)
        await shard.wait_for_measurement()
        assert [disk.free_size // MIB for disk in shard.rounds[-1]] == [9000, 9000]
