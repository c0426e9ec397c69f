# requires: weed
# marks: slow
# case: corrected
# case: copied
"""The claim objects of earlier starts make replica 1 accept a prefix that no other replica uses.

corrected: replica 0 starts once with the wrong prefix, and is corrected.
copied: the operator copies the stopped cluster's prefix, and replica 1 keeps the old cluster file.
With --control, the wrong prefix has no claim objects. It needs `weed`.
"""

import contextlib
import sys
from concurrent.futures import ThreadPoolExecutor

from _bucket import serve_bucket
from _deployment import Cluster, read_config, write_config
from _support import HANG_TIMEOUT_S, IS_CONTROL, report_outcome, wait_until
from obstore.store import S3Store

import caravel


def create_output(index):
    return bytes([index]) * 2_000_000


def is_readable(run):
    try:
        return len(run.result(timeout=HANG_TIMEOUT_S)) == 2_000_000
    except caravel.CaravelError:
        return False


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

        def list_wrong_claims():
            keys = [item["path"] for item in bucket.list("wrong").collect()]
            return [key for key in keys if "/owners.v1/" in key]

        def is_prefix_refused():
            return "give all the same [object_storage]" in str(cluster.list_replicas()[1:2])

        if "corrected" in sys.argv and not IS_CONTROL:
            cluster.start_replica(0, 0, wrong_file)
            wait_until(list_wrong_claims, description="a claim under the wrong prefix")
            cluster.stop_process("store-0-0")
        elif not IS_CONTROL:
            for replica_index in range(3):
                cluster.start_replica(0, replica_index, wrong_file)
            wait_until(lambda: len(list_wrong_claims()) == 3, description="three claims")
            cluster.wait_until_healthy()
            cluster.stop_nodes()
            for key in list_wrong_claims():
                bucket.put(key.removeprefix("wrong/"), bucket.get(key).bytes())
        cluster.start_replica(0, 0)
        cluster.start_replica(0, 1, wrong_file)
        cluster.start_replica(0, 2)
        cluster.start_worker()
        with contextlib.suppress(TimeoutError):
            wait_until(is_prefix_refused, description="a refusal")
        is_healthy = cluster.is_healthy()
        with caravel.connect(cluster.cluster_file) as client:
            runs = [client.submit(caravel.task(create_output).bind(index)) for index in range(12)]
            for run in runs:
                run.wait(timeout=HANG_TIMEOUT_S)
            cluster.stop_process("store-0-1")
            cluster.start_replica(0, 1)  # The operator corrects this replica too.
            with contextlib.suppress(TimeoutError):
                cluster.wait_until_healthy()
            readable_count = sum(ThreadPoolExecutor(12).map(is_readable, runs))
        outcome = is_healthy, readable_count, cluster.is_healthy()
    expected = "unhealthy, 12 readable outputs, healthy after the correction"
    sys.exit(report_outcome(expected, outcome, outcome == (False, 12, True)))
