"""Reads a result beside the damaged upload that a replica was killed before deleting."""

import tempfile
from pathlib import Path

import caravel
from caravel.configuration.cluster_file import load_cluster_config
from caravel.store.blobs.object_storage import open_bucket
from tests.s3_server import S3Server

OUTPUT_SIZE = 8_000_000

with tempfile.TemporaryDirectory() as directory:
    server = S3Server(Path(directory))
    server.start()
    try:
        with (
            caravel.LocalCluster(workers=1, shards=1, object_storage=server.config) as cluster,
            cluster.connect() as client,
        ):
            run = client.submit(caravel.task(bytes).bind(OUTPUT_SIZE))
            assert run.wait(60) == "completed"
            cluster_id = load_cluster_config(cluster.cluster_file).cluster_id
            bucket = open_bucket(server.config, f"{cluster_id}/0")
            (key,) = server.list_keys(cluster_id)
            data = bytearray(bucket.get(key).bytes())
            data[len(data) // 2] ^= 1
            for digit in "ef":
                bucket.put(f"{key.partition('.')[0]}.{digit * 16}", bytes(data))
            assert run.result(20) == bytes(OUTPUT_SIZE)
            print("the result is intact")
    finally:
        server.stop()
