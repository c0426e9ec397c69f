# known-issue: N621
# requires: weed
# marks: slow intermittent
"""A corrected replica's object under a wrong prefix lets a second replica bind to that prefix.

Replica 0 starts once with a wrong prefix, and is corrected. Its claim object stays there. Replica 1
then starts with the same wrong prefix, counts a majority, and accepts it. With --control, replica 0
never has the wrong prefix. It needs `weed`.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from _bucket import serve_bucket
from _cluster import IS_CONTROL, Cluster, read_config, report_outcome, wait_until, write_config
from obstore.store import S3Store

import caravel


def create_output(index):
    return bytes([index]) * 2_000_000


if __name__ == "__main__":
    with Cluster() as cluster, serve_bucket(cluster) as storage_file:
        cluster.initialize_cluster(
            [cluster.allocate_addresses(3)], "--object-storage", storage_file
        )
        config = read_config(cluster.cluster_file)
        storage = config["object_storage"]
        wrong_file = cluster.directory / "wrong.toml"
        write_config(wrong_file, config | {"object_storage": storage | {"prefix": "wrong"}})
        wrong_file.chmod(0o600)
        bucket = S3Store(
            storage["bucket"],
            endpoint=storage["endpoint"],
            region="us-east-1",
            client_options={"allow_http": True},
            **read_config(storage["credentials_file"]),
        )

        def list_wrong_keys():
            return [item["path"] for item in bucket.list("wrong").collect()]

        if not IS_CONTROL:
            cluster.start_replica(0, 0, wrong_file)
            wait_until(list_wrong_keys, 60, "a claim under the wrong prefix")
            cluster.stop_process("store-0-0")
        cluster.start_replica(0, 0)
        cluster.start_replica(0, 1, wrong_file)
        cluster.start_replica(0, 2)
        cluster.start_worker()
        time.sleep(10)
        print(cluster.run_command("shard", check=False).stdout)
        with caravel.connect(cluster.cluster_file) as client:
            runs = [client.submit(caravel.task(create_output).bind(index)) for index in range(12)]
            for run in runs:
                run.wait(timeout=120)
            print("wrong prefix:", len(list_wrong_keys()), "objects")
            cluster.stop_process("store-0-1")
            cluster.start_replica(0, 1)  # The operator corrects this replica too.
            time.sleep(8)
            print(cluster.run_command("shard", check=False).stdout)

            def is_readable(run):
                try:
                    return len(run.result(timeout=15)) == 2_000_000
                except caravel.CaravelError:
                    return False

            count = sum(ThreadPoolExecutor(12).map(is_readable, runs))
    sys.exit(report_outcome("12 readable outputs", count, count == 12))
