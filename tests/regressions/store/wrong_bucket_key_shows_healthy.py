# requires: weed
# marks: slow
"""A rolling restart with a wrong S3 key shows every replica as healthy, and stops the shard.

The docs rotate the key by restarting one replica at a time, and say to continue once `caravel
shard` shows none `down` or `unverified`. The bucket answers every request with 403 (STO13, OBJ6).

--control: the key stays correct.
"""

import os
import sys
import time

from _bucket import serve_bucket
from _deployment import Cluster, read_config, write_config
from _support import HANG_TIMEOUT_S, IS_CONTROL, report_outcome, wait_until

import caravel


def main():
    with Cluster() as cluster, serve_bucket(cluster) as storage_file:
        addresses = cluster.allocate_addresses(3)
        cluster.initialize_cluster([addresses], "--object-storage", storage_file)
        cluster.start_replicas()
        cluster.wait_until_healthy()
        cluster.start_worker()
        with caravel.connect(cluster.cluster_file) as client:
            run = client.submit(caravel.task(os.urandom).bind(100_000))
            run.wait(HANG_TIMEOUT_S)
            key_file = read_config(storage_file)["credentials_file"]
            if not IS_CONTROL:
                write_config(key_file, read_config(key_file) | {"secret_access_key": "mistyped"})
            for replica_index in range(3):
                cluster.stop_process(f"store-0-{replica_index}")
                cluster.start_replica(0, replica_index)
                time.sleep(6)
                try:
                    wait_until(cluster.is_healthy, 10, "healthy replicas")
                except TimeoutError:
                    break
            print(cluster.run_command("shard", check=False).stdout)
            try:
                got = f"{len(run.result(HANG_TIMEOUT_S))} bytes"
            except caravel.CaravelError as error:
                got = repr(error)[:200]
    expected = "100000 bytes, since the first replica with a wrong key stops the procedure"
    return report_outcome(expected, got, got == "100000 bytes")


if __name__ == "__main__":
    sys.exit(main())
