"""The store cannot check a client's receipts, so a run can reference blobs that no replica has."""

import os

import caravel
from caravel.protocol.limits import MAX_CONCURRENT_BLOB_READS
from caravel.store_client.blobs.client import BlobClient
from tests.support import wait_until


def test_run_with_missing_literals_does_not_block_another_user(monkeypatch):
    upload_blobs = BlobClient.upload_blobs

    def upload_first_blob(blob_client, shard_index, blobs, timeout_s):
        return upload_blobs(blob_client, shard_index, dict(list(blobs.items())[:1]), timeout_s)

    def bind_task():
        return caravel.task(len).bind(os.urandom(100_000))

    with (
        caravel.LocalCluster(workers=1, slots=8, replicas=1) as cluster,
        cluster.connect() as faulty_client,  # An ordinary user needs a token for each blob.
        cluster.connect("bob") as other_client,
    ):
        with monkeypatch.context() as patches:
            patches.setattr(BlobClient, "upload_blobs", upload_first_blob)
            tasks = [bind_task() for _ in range(2 * MAX_CONCURRENT_BLOB_READS)]
            stalled_run = faulty_client.submit(tasks)
        wait_until(lambda: stalled_run.get_status() == "running")
        assert other_client.submit(bind_task()).result(timeout=25) == 100_000
        assert stalled_run.get_status() == "running"
