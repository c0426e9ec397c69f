# requires: root unshare
# marks: slow
"""A large blob that is corrupt on every replica leaves the shard without a leader after a reboot.

A blob that no replica has should only be counted, while the shard continues (STO12).

--control: the blob's files are removed instead.
--040: run release 0.4.0.
"""

import os
import sys

from _deployment import Cluster
from _live_files import glob_paths
from _store_machines import start_machines
from _support import HANG_TIMEOUT_S, IS_CONTROL, report_outcome, wait_until

import caravel


def is_loss_reported(cluster):
    return all(
        row["state"] != "unverified" and "no replica has" in (row["problem"] or "")
        for _ in range(2)
        for row in cluster.list_replicas()
    )


def main():
    with Cluster() as cluster:
        (machines,) = start_machines(cluster, [3])
        cluster.start_worker()
        with caravel.connect(cluster.cluster_file) as client:
            small_run = client.submit(caravel.task(abs).bind(-7))
            client.submit(caravel.task(os.urandom).bind(200_000_000)).wait(HANG_TIMEOUT_S)
            for machine in machines:  # The third copy follows the commit.
                wait_until(
                    lambda: glob_paths(machine.replica_directory, "blobs/v1/??/*"),
                    description="a copy",
                )
            cluster.wait_until_healthy()
            for machine in machines:
                machine.stop_replica()
                machine.remove_marker()
                (path,) = machine.replica_directory.glob("blobs/v1/??/*")
                path.unlink() if IS_CONTROL else os.truncate(path, 190_000_000)
            for machine in machines:
                machine.start_replica()
            try:
                got = small_run.result(HANG_TIMEOUT_S)
                wait_until(lambda: is_loss_reported(cluster), description="verified replicas")
            except (caravel.CaravelError, TimeoutError) as error:
                got = repr(error)
            print(cluster.run_command("shard", check=False).stdout)
    return report_outcome("7 from another run", got, got == 7)


if __name__ == "__main__":
    if "--040" in sys.argv:
        os.execl(python := os.environ["CARAVEL_040_PYTHON"], python, __file__)
    sys.exit(main())
