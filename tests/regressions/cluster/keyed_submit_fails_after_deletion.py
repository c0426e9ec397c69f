"""`caravel submit` with the key of a deleted run exits with 1 and prints no ID.

The control does not delete the run.
"""

import sys

from _deployment import Cluster
from _support import IS_CONTROL, report_outcome

PIPELINE = """
import caravel

def build_graph():
    return caravel.task(abs).bind(-7)
"""

with Cluster() as cluster:
    cluster.initialize_cluster([cluster.allocate_addresses(1)])
    cluster.start_replicas()
    cluster.start_worker()
    (cluster.root / "pipeline.py").write_text(PIPELINE)
    command = ["submit", "pipeline.py:build_graph", "--idempotency-key", "nightly"]
    run_id = cluster.run_command(*command, "--wait").stdout.strip()
    if not IS_CONTROL:
        cluster.run_command("delete", run_id)
    result = cluster.run_command(*command, check=False)
    print(result.stderr, end="")
    outcome = (result.returncode, result.stdout.strip())
sys.exit(report_outcome((0, run_id), outcome, outcome == (0, run_id)))
