"""Time idle commits and failover, with the WAL synced on a thread and on the event loop.

Run from the repository root: PYTHONPATH=. python experiments/store-consensus/compare_sync.py
"""

import tempfile
import time
from contextlib import closing
from pathlib import Path

from tests.integration.raft_shard import RaftShard
from tests.support import wait_until

SCRIPTS = {"thread": None, "inline": Path(__file__).with_name("inline_sync_replica.py")}


def measure_election_ms(shard):
    for index in shard.processes:
        shard.get_status(index)
    start_time = time.perf_counter()
    wait_until(
        lambda: any(shard.get_status(index)["is_leader"] for index in shard.processes),
        interval_s=0.001,
    )
    return (time.perf_counter() - start_time) * 1e3


def measure_variant(name):
    with (
        tempfile.TemporaryDirectory() as root,
        closing(RaftShard(Path(root), 3, SCRIPTS[name])) as shard,
    ):
        first_election_ms = measure_election_ms(shard)
        latencies = sorted(shard.commit_payloads(2000))
        shard.kill_replica(shard.wait_for_convergence(2000))
        print(
            f"{name}: p50={latencies[1000] * 1e3:.2f} ms p99={latencies[1980] * 1e3:.2f} ms "
            f"first_election={first_election_ms:.0f} ms "
            f"failover={measure_election_ms(shard):.0f} ms"
        )


if __name__ == "__main__":
    for variant in list(SCRIPTS) * 3:
        measure_variant(variant)
