# marks: slow
"""OPS12, STO16: an added shard takes no `caravel submit` of a user whose file was issued earlier.

A new client selects its shard from the file's list, before its first reply has the shard map.

--control: the user's file is issued after `caravel shard add`.
"""

import collections
import sys

from _deployment import Cluster
from _support import IS_CONTROL, report_outcome

PIPELINE = "import caravel\ndef build_graph(): return caravel.task(abs).bind(-7)\n"
MAX_SUBMISSION_COUNT = 20


def main():
    with Cluster() as cluster:
        (cluster.root / "pipeline.py").write_text(PIPELINE)
        cluster.initialize_cluster([cluster.allocate_addresses(3)])
        cluster.start_replicas()
        cluster.wait_until_healthy()
        cluster.run_command("user", "issue", "ada", "--output", "earlier.toml")
        cluster.add_shard(cluster.allocate_addresses(3))
        cluster.run_command("user", "issue", "ada", "--output", "later.toml")
        user_file = cluster.root / ("later.toml" if IS_CONTROL else "earlier.toml")
        # Without a worker the runs stay, so a shard without one is the least loaded.
        run_counts = collections.Counter()
        while run_counts.total() < MAX_SUBMISSION_COUNT and len(run_counts) < 2:
            arguments = ["submit", "pipeline.py:build_graph"]
            run_id = cluster.run_command(*arguments, cluster_file=user_file).stdout
            run_counts[f"shard {int(run_id[:2], 16)}"] += 1
    return report_outcome("runs on both shards", dict(run_counts), len(run_counts) == 2)


if __name__ == "__main__":
    sys.exit(main())
