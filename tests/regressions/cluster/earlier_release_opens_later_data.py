# requires: CARAVEL_040_PYTHON
# marks: slow
"""0.4.0 opens and extends the replica directories of 0.5.0, instead of exiting with 78.

$CARAVEL_040_PYTHON is the interpreter of 0.4.0. The control uses $CARAVEL_030_PYTHON instead.
"""

import os
import sys

from _deployment import Cluster
from _support import IS_CONTROL, report_outcome, wait_until

with Cluster() as cluster:
    cluster.initialize_cluster([cluster.allocate_addresses(1)])
    cluster.start_replicas()
    cluster.wait_until_healthy()
    cluster.run_command("user", "issue", "ada", "--output", "ada.toml")
    cluster.stop_nodes()
    cluster.python = os.environ["CARAVEL_030_PYTHON" if IS_CONTROL else "CARAVEL_040_PYTHON"]
    cluster.start_replicas()
    process = cluster.processes["store-0-0"]
    wait_until(
        lambda: process.poll() is not None or cluster.is_healthy(), description="a start or exit"
    )
    outcome = "a healthy leader" if process.poll() is None else f"exit code {process.returncode}"
sys.exit(report_outcome("exit code 78", outcome, outcome == "exit code 78"))
