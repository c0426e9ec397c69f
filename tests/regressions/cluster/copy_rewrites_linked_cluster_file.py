"""`caravel up` on a copy overwrites the original's cluster.toml through a symbolic link (OPS3).

The cluster file is kept in a configuration directory, and the cluster directory has a link to it.
With --control, cluster.toml is a regular file.
"""

import shutil
import sys

from _deployment import Cluster
from _support import HANG_TIMEOUT_S, IS_CONTROL, report_outcome, wait_until

import caravel


@caravel.task
def square(value):
    return value * value


def start_cluster(cluster, name, directory):
    options = ["--workers", 1, "--slots", 1, "--memory-limit", "256MiB", "--directory", directory]
    process = cluster.start_process(name, "up", *options)
    wait_until(
        lambda: "is ready" in cluster.read_output(name) or process.poll() is not None,
        description=name,
    )
    return process.poll() is None


def main():
    with Cluster() as cluster:
        cluster.initialize_cluster([cluster.allocate_addresses(3)])
        if not IS_CONTROL:
            (cluster.root / "etc").mkdir()
            cluster.cluster_file.symlink_to(
                cluster.cluster_file.rename(cluster.root / "etc" / "cluster.toml")
            )
        assert start_cluster(cluster, "up-first", cluster.directory)
        with caravel.connect(cluster.cluster_file) as client:
            run = client.submit(square.bind(7))
            assert run.result(HANG_TIMEOUT_S) == 49
        cluster.stop_nodes()

        shutil.copytree(cluster.directory, cluster.root / "copy", symlinks=True)
        start_cluster(cluster, "up-copy", cluster.root / "copy")
        cluster.stop_nodes()

        if start_cluster(cluster, "up-original", cluster.directory):
            got = cluster.run_command("result", run.id).stdout.strip()
        else:
            got = cluster.read_output("up-original").strip()
    return report_outcome("49", got, got == "49")


if __name__ == "__main__":
    sys.exit(main())
