# requires: weed
# marks: slow
"""A copy is not recognized once the original was renamed, and deletes its blobs (OPS3, P4).

A stopped cluster with object storage is copied. The original is renamed, which is the documented
way to move it, and runs on. `caravel up` then opens the copy, and a run is deleted in the copy.
With --control, the original keeps its name, and `caravel up` refuses the copy.
"""

import shutil
import sys
import time

from _bucket import serve_bucket
from _deployment import Cluster
from _support import HANG_TIMEOUT_S, IS_CONTROL, report_outcome, wait_until

import caravel

OUTPUT_SIZE = 300_000


@caravel.task
def create_bytes(size):
    return b"x" * size


def start_cluster(cluster, name, directory):
    options = ["--workers", 1, "--slots", 1, "--memory-limit", "256MiB", "--directory", directory]
    process = cluster.start_process(name, "up", *options)
    wait_until(
        lambda: "is ready" in cluster.read_output(name) or process.poll() is not None,
        description=name,
    )
    return process.poll() is None


def main():
    with Cluster() as cluster, serve_bucket(cluster) as storage_file:
        cluster.initialize_cluster(
            [cluster.allocate_addresses(3)], "--object-storage", storage_file
        )
        original, copy = cluster.directory, cluster.root / "copy"
        assert start_cluster(cluster, "up-first", original)
        with caravel.connect(original / "cluster.toml") as client:
            run = client.submit(create_bytes.bind(OUTPUT_SIZE))
            assert len(run.result(HANG_TIMEOUT_S)) == OUTPUT_SIZE
        cluster.stop_nodes()

        shutil.copytree(original, copy)
        if not IS_CONTROL:
            original = original.rename(cluster.root / "renamed")
        assert start_cluster(cluster, "up-original", original)
        if start_cluster(cluster, "up-copy", copy):
            cluster.run_command("delete", run.id, cluster_file=copy / "cluster.toml")
            time.sleep(10)
        print("the copy:", cluster.read_output("up-copy").strip())

        with caravel.connect(original / "cluster.toml") as client:
            status = client.get_run(run.id).get_status()
            try:
                got = f"{status}, size={len(client.get_run(run.id).result(HANG_TIMEOUT_S))}"
            except caravel.CaravelError as error:
                got = f"{status}, {type(error).__name__}: {error}"[:300]
    expected = f"completed, size={OUTPUT_SIZE}"
    return report_outcome(expected, got, got == expected)


if __name__ == "__main__":
    sys.exit(main())
