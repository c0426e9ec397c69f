# marks: slow
# requires: weed
"""A zero-byte directory marker under the bucket's prefix makes every replica exit at each start.

Consoles, s3fs, S3A and copy tools that preserve directories create keys that end in "/". The test
completes a run, stops the cluster, creates the marker of the directory that holds the run's output,
and starts the cluster again. With --control, it creates no marker.
"""

import sys
import tempfile
import time
from pathlib import Path

import boto3
from _object_storage import BUCKET_NAME, HOST, S3Server
from _support import HANG_TIMEOUT_S

import caravel

OUTPUT_SIZE = 200_000


@caravel.task
def create_tile(size):
    return bytes(size)


def create_directory_marker(server):
    client = boto3.client(
        "s3",
        endpoint_url=f"http://{HOST}:{server.port}",
        aws_access_key_id="store",
        aws_secret_access_key=server.secret,
        region_name="us-east-1",
    )
    output_key = next(key for key in server.list_keys() if "/v1/" in key)
    marker_key = output_key.rsplit("/", 2)[0] + "/"  # PREFIX/CLUSTER_ID/SHARD/v1/XX/
    client.put_object(Bucket=BUCKET_NAME, Key=marker_key, Body=b"")
    print(f"created {marker_key=}")


def read_after_restart(cluster_directory, run_id):
    try:
        with caravel.LocalCluster(1, 1, directory=cluster_directory, memory_limit=5e8) as cluster:
            time.sleep(15)  # The scan for orphans starts after 2 s.
            replicas = [node for node in cluster.list_nodes() if node.role == "store"]
            live_count = sum(node.is_alive for node in replicas)
            with cluster.connect() as client:
                try:
                    output_size = len(
                        client.get_run(run_id, timeout=HANG_TIMEOUT_S).result(
                            timeout=HANG_TIMEOUT_S
                        )
                    )
                except caravel.CaravelError as error:
                    output_size = type(error).__name__
            return f"live_replica_count={live_count}, {output_size=}"
    except caravel.CaravelError as error:
        return repr(error)


def main():
    with tempfile.TemporaryDirectory() as directory, S3Server(Path(directory, "s3")) as server:
        cluster_directory = Path(directory, "cluster")
        with (
            caravel.LocalCluster(
                1, 1, 1, 3, cluster_directory, 5e8, server.build_config()
            ) as cluster,
            cluster.connect() as client,
        ):
            run = client.submit(create_tile.bind(OUTPUT_SIZE))
            run.result(timeout=HANG_TIMEOUT_S)
        if "--control" not in sys.argv:
            create_directory_marker(server)
        outcomes = [read_after_restart(cluster_directory, run.id) for _ in range(2)]
        for log_path in sorted(cluster_directory.glob("logs/*-0-0.log")):
            print(*log_path.read_text().splitlines()[-8:], sep="\n")
    expected = [f"live_replica_count=3, output_size={OUTPUT_SIZE}"] * 2
    print(f"expected {expected} after two restarts, got {outcomes}")
    return int(outcomes != expected)


if __name__ == "__main__":
    sys.exit(main())
