import random

import msgspec
import pytest

from caravel.protocol.tasks import BlobReceipt
from caravel.store.blobs import tombstones
from caravel.store.blobs.ledger import OBJECT_STORAGE_INDEX, BlobLedger, CollectBlobs


@pytest.fixture
def ledger():
    ledger = BlobLedger(replica_count=3)
    ledger.apply_membership({0: 100, 1: 101, 2: 102}, 3)
    return ledger


def build_receipts(*gc_epochs):
    return [BlobReceipt(index, 100 + index, epoch) for index, epoch in enumerate(gc_epochs)]


def test_receipts_need_a_majority_of_distinct_replicas(ledger):
    assert ledger.are_receipts_current(build_receipts(0, 0), [b"a"])
    assert not ledger.are_receipts_current(build_receipts(0) * 3, [b"a"])
    assert not ledger.are_receipts_current([*build_receipts(0), BlobReceipt(7, 0, 0)], [b"a"])
    assert ledger.are_receipts_current([], [])


def test_new_nonce_invalidates_the_receipt_of_that_replica(ledger):
    ledger.apply_membership({0: 100, 1: 999, 2: 102}, 3)
    assert not ledger.are_receipts_current(build_receipts(0, 0), [b"a"])
    assert ledger.are_receipts_current(build_receipts(0, 0, 0), [b"a"])


def test_epoch_invalidates_receipts_only_for_the_blobs_that_it_deletes(ledger):
    ledger.apply_collection(
        CollectBlobs([b"deleted", b"referenced"]), {b"referenced"}, max_tombstone_count=2
    )
    assert ledger.are_receipts_current(build_receipts(0, 0), [b"other", b"referenced"])
    assert not ledger.are_receipts_current(build_receipts(0, 1), [b"other", b"deleted"])
    assert ledger.are_receipts_current(build_receipts(1, 1), [b"deleted"])


def test_receipt_older_than_a_discarded_tombstone_is_stale(ledger):
    for blob_id in (b"a", b"b", b"a", b"c"):
        ledger.apply_collection(CollectBlobs([blob_id]), (), max_tombstone_count=2)
    assert ledger.list_tombstones(0) == {b"a": 3, b"c": 4}
    assert ledger.list_tombstones(3) == {b"c": 4}
    assert not ledger.are_receipts_current(build_receipts(1, 1), [b"b"])
    assert ledger.are_receipts_current(build_receipts(2, 2), [b"b"])


def test_one_object_storage_receipt_suffices_until_its_blob_is_deleted(ledger):
    receipts = [BlobReceipt(OBJECT_STORAGE_INDEX, 0, 0)]
    assert ledger.are_receipts_current(receipts, [b"a"])
    ledger.apply_collection(CollectBlobs([b"a"]), (), max_tombstone_count=2)
    assert not ledger.are_receipts_current(receipts, [b"a"])


def test_restored_ledger_evolves_like_the_original(ledger):
    for blob_id in (b"z", b"a"):
        ledger.apply_collection(CollectBlobs([blob_id]), (), max_tombstone_count=2)
    restored_ledger = BlobLedger(replica_count=3)
    restored_ledger.restore_snapshot(ledger.encode_snapshot())
    for instance in (ledger, restored_ledger):
        instance.apply_collection(CollectBlobs([b"m"]), (), max_tombstone_count=2)
    assert restored_ledger.encode_snapshot() == ledger.encode_snapshot()


@pytest.mark.parametrize("hash_limit", [3, tombstones._HASH_LIMIT])
def test_tombstones_and_snapshots_match_a_dict(monkeypatch, hash_limit):
    """Release 0.2.0 has a dict, and shares logs and snapshots with this one."""
    monkeypatch.setattr(tombstones, "_HASH_LIMIT", hash_limit)
    generator, ledger = random.Random(0), BlobLedger(replica_count=1)
    blob_ids = [generator.randbytes(generator.choice([23, 33])) for _ in range(200)]
    expected_epochs, min_gc_epoch = {}, 0
    for gc_epoch in range(1, 200):
        collected_ids = generator.choices(blob_ids, k=generator.randrange(40))
        ledger.apply_collection(CollectBlobs(collected_ids), (), max_tombstone_count=100)
        for blob_id in collected_ids:
            expected_epochs.pop(blob_id, None)
            expected_epochs[blob_id] = gc_epoch
        for blob_id in list(expected_epochs)[:-100]:
            min_gc_epoch = expected_epochs.pop(blob_id)
        expected_snapshot = [{}, gc_epoch, expected_epochs, min_gc_epoch]
        assert msgspec.msgpack.decode(ledger.encode_snapshot()) == expected_snapshot
        if gc_epoch % 50 == 0:
            ledger.restore_snapshot(msgspec.msgpack.encode(expected_snapshot))
        assert list(ledger.list_tombstones(0)) == list(reversed(expected_epochs))
        for blob_id in generator.sample(blob_ids, 10):
            min_epoch = expected_epochs.get(blob_id, min_gc_epoch)
            for epoch in (min_epoch - 1, min_epoch):
                receipts = [BlobReceipt(OBJECT_STORAGE_INDEX, 0, epoch)]
                assert ledger.are_receipts_current(receipts, [blob_id]) == (epoch == min_epoch)
