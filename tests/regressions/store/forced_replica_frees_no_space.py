# requires: root unshare
# marks: slow
"""After `force-verify` of a replica with a corrupt log, deleting runs frees no space (OPS15).

--control: the log is intact.
"""

import os
import sys
import time

from _deployment import Cluster
from _live_files import glob_paths
from _store_machines import start_machines
from _support import HANG_TIMEOUT_S, IS_CONTROL, poll_until, report_outcome

import caravel


def delete_new_run(client, size):
    run = client.submit(caravel.task(os.urandom).bind(size))
    run.wait(HANG_TIMEOUT_S)
    run.delete()


def count_blobs(machine):
    return len(glob_paths(machine.replica_directory, "blobs/v1/??/*"))


def main():
    with Cluster() as cluster:
        ((machine,),) = start_machines(cluster, [1])
        cluster.start_worker()
        with caravel.connect(cluster.cluster_file) as client:
            client.submit(caravel.task(abs).bind(-7), name="corrupt-record").wait(HANG_TIMEOUT_S)
            for _ in range(30):
                delete_new_run(client, 10_000)
                time.sleep(0.1)
            machine.stop_replica()
            for path in [] if IS_CONTROL else machine.replica_directory.glob("wal.*"):
                path.write_bytes(path.read_bytes().replace(b"corrupt-record", b"Corrupt-record"))
            machine.force_verification()
            machine.start_replica()
            cluster.wait_until_healthy()
            for _ in range(5):
                delete_new_run(client, 10_000_000)
            poll_until(lambda: not count_blobs(machine))
            count = count_blobs(machine)
    return report_outcome("0 blobs after the deletions", count, count == 0)


if __name__ == "__main__":
    sys.exit(main())
