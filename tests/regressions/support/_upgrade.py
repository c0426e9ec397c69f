"""Runs one user program before and after the changelog's upgrade from 0.4.0."""

import os
import subprocess
import sys

from _deployment import Cluster
from _support import HANG_TIMEOUT_S, IS_CONTROL


def run_across_upgrade(source, *arguments):
    """Run `source` with "before", upgrade, and return the last line that it prints with "after"."""
    with Cluster(os.environ["CARAVEL_040_PYTHON"]) as cluster:
        (cluster.root / "program.py").write_text(source)
        cluster.initialize_cluster([cluster.allocate_addresses(3)])
        for phase in ("before", "after"):
            cluster.start_replicas()
            cluster.wait_until_healthy()
            cluster.start_worker()
            result = subprocess.run(
                [cluster.python, "program.py", phase, *arguments],
                cwd=cluster.root,
                env={**os.environ, "CARAVEL_CLUSTER": str(cluster.cluster_file)},
                stdout=subprocess.PIPE,
                text=True,
                timeout=2 * HANG_TIMEOUT_S,
                check=True,
            )
            cluster.stop_nodes()
            if not IS_CONTROL:
                cluster.python = sys.executable
    return result.stdout.strip().splitlines()[-1]
