"""WAL decoding, and the trust that recovery places in a disk."""

from contextlib import closing, suppress
from random import Random

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from caravel.protocol.errors import ConfigurationError, IncompatibleVersionError
from caravel.raft import wal as wal_module
from caravel.raft.directory import RaftDirectory, initialize_raft_directory
from caravel.raft.messages import Entry, Trust, WriteBatch
from caravel.raft.snapshots import verify_manifest
from caravel.raft.storage import RaftStorage, initialize_wal
from caravel.raft.wal import WriteAheadLog
from tests.simulation.environment import CrashError, CrashPoint, FakeDisk, FakeFile, FakeMarker

fuzz = settings(max_examples=300)
record_lists = st.lists(st.tuples(st.binary(max_size=80), st.booleans()), max_size=10)


def write_records(records, crash_point=None):
    """Return the files, the open log and the bodies since the last base record."""
    files = FakeDisk(crash_point).wal_files
    wal, bodies = WriteAheadLog(files, preallocation_size=64), []
    for body, is_base in [(b"first", True), *records]:
        wal.append(body, is_base)
        bodies = [body] if is_base else [*bodies, body]
    return files, wal, bodies


def read_bodies(files):
    records, is_corrupt = WriteAheadLog(files).recover()
    return [bytes(record.body) for record in records], is_corrupt


@fuzz
@given(st.binary(max_size=200), st.binary(max_size=200))
def test_arbitrary_bytes_yield_no_record(first, second):
    assert read_bodies([FakeFile(b"CWAL" + first), FakeFile(second)]) == ([], True)


@fuzz
@given(record_lists, st.booleans(), st.integers(0, 2), st.integers())
def test_torn_write_loses_at_most_its_own_record(records, is_base, operation_count, seed):
    crash_point = CrashPoint()
    files, wal, bodies = write_records(records, crash_point)
    crash_point.remaining_count, body = operation_count, b"torn" * 30
    with suppress(CrashError):
        wal.append(body, is_base)
    crash_point.remaining_count = None
    for file in files:
        file.lose_power(Random(seed))
    assert read_bodies(files) in [(bodies, False), ([body] if is_base else [*bodies, body], False)]


@fuzz
@given(record_lists, st.tuples(st.booleans(), st.booleans()), st.integers())
def test_power_loss_after_a_process_crash_is_no_corruption(records, base_flags, seed):
    crash_point = CrashPoint()
    files, _, _ = write_records(records, crash_point)
    for is_base in base_flags:
        wal = WriteAheadLog(files, preallocation_size=64)
        recovered, _ = wal.recover()
        crash_point.remaining_count = 1
        with suppress(CrashError):
            wal.append(b"torn" * 30, is_base)
        crash_point.remaining_count = None
    for file in files:
        file.lose_power(Random(seed))
    remaining, is_corrupt = WriteAheadLog(files).recover()
    assert not is_corrupt
    assert remaining[-1].sequence >= recovered[-1].sequence


@fuzz
@given(record_lists, st.integers(0, 1), st.integers(0, 900), st.integers(0, 900), st.binary())
def test_spliced_file_yields_only_written_records_in_order(records, file_index, start, size, data):
    files, _, _ = write_records(records)
    files[file_index].synced[start : start + size] = data
    written = [b"first", *(body for body, _ in records)]
    recovered, _ = WriteAheadLog(files).recover()
    for position, record in enumerate(recovered):
        assert record.sequence == recovered[0].sequence + position
        assert record.body == written[record.sequence - 1]


def test_every_flipped_byte_before_the_last_record_is_reported_as_corruption():
    files, _, _ = write_records([(b"old", False), (b"base", True), (b"a", False), (b"b", False)])
    records, _ = WriteAheadLog(files).recover()
    for offset in range(records[-2].end_offset):
        files[1].synced[offset] ^= 1
        assert read_bodies(files)[1], f"{offset=}"
        files[1].synced[offset] ^= 1


def test_record_inside_a_payload_is_not_reported_as_corruption():
    other_files, other_wal, _ = write_records([])
    other_wal.salt = 7
    for _ in range(5):
        other_wal.append(b"embedded", is_base=True)
    files, _, bodies = write_records([(other_files[1].read(), False)])
    assert read_bodies(files) == (bodies, False)


def test_unknown_format_version_is_refused(monkeypatch):
    with monkeypatch.context() as context:
        context.setattr(wal_module, "FORMAT_VERSION", 99)
        files, _, _ = write_records([])
    with pytest.raises(IncompatibleVersionError, match="format_version=99"):
        read_bodies(files)


class VerifiedReplica:
    """The files of a verified replica with two entries. `backup` has only the first."""

    def __init__(self):
        self.disk, self.marker, self._random = FakeDisk(None), FakeMarker(), Random(0)
        initialize_wal(WriteAheadLog(self.disk.wal_files))
        self.state = replace(self.recover().hard_state, trust=Trust.VERIFIED)
        self._storage.write(WriteBatch(self.state, 0, 1, [Entry(1, b"first")]))
        self.backup = self.disk.copy()
        self._storage.write(WriteBatch(self.state, 0, 2, [Entry(1, b"second")]))

    def recover(self, is_snapshot_intact=True):
        self._storage = RaftStorage(WriteAheadLog(self.disk.wal_files), self.marker, self._random)
        return self._storage.recover(lambda snapshot: is_snapshot_intact)

    def remove_marker(self):
        self.marker.remove()

    def wipe_disk(self):
        self.disk = FakeDisk(None)

    def restore_backup(self):
        self.disk = self.backup

    def corrupt_last_record(self):
        for file in self.disk.wal_files:
            file.synced = file.synced.replace(b"second", b"sec0nd")

    def lose_snapshot(self):
        self.recover(is_snapshot_intact=False)


@pytest.mark.parametrize(
    ("faults", "expected_trust", "expected_entry_count"),
    [
        ([], Trust.VERIFIED, 2),
        (["recover", "recover"], Trust.VERIFIED, 2),
        (["remove_marker"], Trust.UNVERIFIED, 2),
        (["remove_marker", "recover"], Trust.UNVERIFIED, 2),
        (["restore_backup"], Trust.DAMAGED, 1),
        (["restore_backup", "remove_marker"], Trust.UNVERIFIED, 1),
        (["restore_backup", "recover", "remove_marker"], Trust.DAMAGED, 1),
        (["corrupt_last_record"], Trust.DAMAGED, 1),
        (["wipe_disk", "remove_marker"], Trust.DAMAGED, 0),
        (["lose_snapshot"], Trust.DAMAGED, 0),
    ],
)
def test_trust_after_faults(faults, expected_trust, expected_entry_count):
    replica = VerifiedReplica()
    for fault in faults:
        getattr(replica, fault)()
    recovered = replica.recover()
    is_verified = expected_trust is Trust.VERIFIED
    assert recovered.hard_state.trust is expected_trust
    assert len(recovered.entries) == expected_entry_count
    assert (recovered.hard_state.nonce == replica.state.nonce) == is_verified
    assert bool(replica.marker.read()) == is_verified


def test_directory_is_initialized_once_and_for_one_shard(tmp_path):
    initialize_raft_directory(tmp_path, "cluster-0")
    with pytest.raises(ConfigurationError, match="already holds a replica"):
        initialize_raft_directory(tmp_path, "cluster-0")
    with pytest.raises(ConfigurationError, match="belongs to shard 'cluster-0'"):
        RaftDirectory(tmp_path, "cluster-1")
    with (
        closing(RaftDirectory(tmp_path, "cluster-0")),
        pytest.raises(ConfigurationError, match="in use"),
    ):
        RaftDirectory(tmp_path, "cluster-0")


def test_snapshot_of_another_release_is_not_discarded_as_corrupt(tmp_path):
    (tmp_path / "raft-manifest.v2.json").write_text("{}")
    with pytest.raises(IncompatibleVersionError, match="v2"):
        verify_manifest(tmp_path)


def test_record_of_a_failed_sync_is_durable_after_recovery():
    """Linux marks the pages clean, so they stay readable, but no later sync writes them."""
    files, wal, _ = write_records([])
    file = files[0]
    durable_data = bytes(file.synced)
    wal.append(b"only in the page cache", is_base=False)
    cached_data = file.read()
    file.synced[:], file.read = durable_data, lambda: cached_data
    assert read_bodies(files) == ([b"first", b"only in the page cache"], False)
    del file.read
    assert read_bodies(files) == ([b"first", b"only in the page cache"], False)


@fuzz
@given(record_lists, st.booleans(), st.integers(min_value=0))
def test_running_log_notices_any_overwritten_byte(records, is_reopened, position):
    files, wal, _ = write_records(records)
    if is_reopened:
        (wal := WriteAheadLog(files)).recover()
        wal.append(b"after the restart", is_base=False)
    assert wal.is_intact()
    files[wal._active_index].synced[position % wal._offset] ^= 1
    assert not wal.is_intact()


@fuzz
@given(record_lists, st.integers(0, 8), st.integers())
def test_interrupted_erasure_loses_no_record(records, operation_count, seed):
    crash_point = CrashPoint()
    files, wal, bodies = write_records(records, crash_point)
    crash_point.remaining_count = operation_count
    with suppress(CrashError):
        while wal.erase_superseded_range():
            pass
    crash_point.remaining_count = None
    for file in files:
        file.lose_power(Random(seed))
    assert read_bodies(files) == (bodies, False)


@pytest.mark.parametrize("is_restarted", [False, True])
def test_erasure_between_appends_removes_only_superseded_records(monkeypatch, is_restarted):
    monkeypatch.setattr(wal_module, "ERASURE_STEP_SIZE", 50)
    secret = b"password" * 40
    files, wal, bodies = write_records([(secret, False), (secret, True), (b"base", True)])
    if is_restarted:
        (wal := WriteAheadLog(files)).recover()
    while wal.erase_superseded_range():
        bodies.append(b"later")
        wal.append(bodies[-1], is_base=False)
    assert not any(b"password" in file.read() for file in files)
    assert wal.is_intact()
    assert read_bodies(files) == (bodies, False)


def test_restart_after_a_reboot_does_not_copy_the_log():
    files, marker = FakeDisk(None).wal_files, FakeMarker(CrashPoint())
    storage = RaftStorage(WriteAheadLog(files, preallocation_size=64), marker, Random(0))
    state = storage.recover(lambda snapshot: True).hard_state
    storage.write(WriteBatch(state, 1, 1, [Entry(1, b"payload")]))
    recovered = RaftStorage(WriteAheadLog(files), marker, Random(1)).recover(lambda snapshot: True)
    assert recovered.hard_state.nonce != state.nonce
    assert recovered.entries == [Entry(1, b"payload")]
    assert sum(file.read().count(b"payload") for file in files) == 1
