# requires: CARAVEL_030_PYTHON
# marks: slow
# case: --lazy-connection
# case: --top-level-connection known-issue: K72
"""An unfinished run of 0.3.0 fails after the upgrade if a task uses an unpicklable global (UPG2).

One global is a `struct.Struct` of the top level, and one a dict of connections that tasks fill.
With --top-level-connection, the top level opens the connection.
With --control, 0.3.0 finishes the runs.
"""

import os
import sys

from _deployment import Cluster
from _support import IS_CONTROL, report_outcome

MODULE = """
import sqlite3
import struct

HEADER = struct.Struct("<HH")
CONNECTIONS = {}


def measure_header():
    return len(HEADER.pack(1, 2))


def query_number():
    if "main" not in CONNECTIONS:
        CONNECTIONS["main"] = sqlite3.connect(":memory:")
    return CONNECTIONS["main"].execute("SELECT 7").fetchone()[0]
"""
if "--top-level-connection" in sys.argv:
    MODULE += 'CONNECTIONS["main"] = sqlite3.connect(":memory:", check_same_thread=False)\n'
PIPELINE = """
import caravel
import records


def build_graph(function_name):
    function = getattr(records, function_name)
    function()
    return caravel.task(function).bind()
"""


def main():
    with Cluster(os.environ["CARAVEL_030_PYTHON"]) as cluster:
        (cluster.root / "records.py").write_text(MODULE)
        (cluster.root / "pipeline.py").write_text(PIPELINE)
        cluster.initialize_cluster([cluster.allocate_addresses(1)])
        cluster.start_replicas()
        cluster.wait_until_healthy()
        run_ids = [
            cluster.run_command("submit", "pipeline.py:build_graph", name).stdout.strip()
            for name in ("measure_header", "query_number")
        ]
        cluster.stop_nodes()
        if not IS_CONTROL:
            cluster.python = sys.executable
        cluster.start_replicas()
        cluster.start_worker()
        results = [
            cluster.run_command("result", run_id, "--timeout=60", check=False) for run_id in run_ids
        ]
    got = [(result.stdout or result.stderr).strip()[-300:] for result in results]
    return report_outcome(["4", "7"], got, got == ["4", "7"])


if __name__ == "__main__":
    sys.exit(main())
