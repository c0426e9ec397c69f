# marks: slow
"""`caravel result --timeout 3` runs for 30 s while the replicas' blob processes are paused (CLI2).

With --control, no process is paused.
"""

import sys
import time

import psutil
from _pipeline import start_pipeline_cluster, submit_pipeline
from _support import IS_CONTROL, report_outcome

DOWNLOAD_TIMEOUT_S = 30  # With the bug, the command lasts at least this long on any machine.
PIPELINE = """
import caravel


@caravel.task
def create_bytes(size):
    return bytes(size)


def build_graph():
    return create_bytes.bind(1_000_000)
"""


def main():
    with start_pipeline_cluster(PIPELINE) as cluster:
        run_id = submit_pipeline(cluster, "build_graph")
        for row in cluster.list_nodes():
            if row["role"] == "store" and not IS_CONTROL:
                for child in psutil.Process(row["pid"]).children():
                    child.suspend()
        start_time = time.monotonic()
        result = cluster.run_command(
            "result", run_id, "--timeout=3", "--output=out.pickle", check=False
        )
        duration_s = time.monotonic() - start_time
        print(f"exit_code={result.returncode} {result.stderr.strip()[:200]}")
    return report_outcome(
        f"duration_s below {DOWNLOAD_TIMEOUT_S}",
        f"{duration_s=:.1f}",
        duration_s < DOWNLOAD_TIMEOUT_S,
    )


if __name__ == "__main__":
    sys.exit(main())
