"""Commit 32 MiB entries over a rate-limited loopback device, and count the elections.

Run from the repository root, in a network namespace of its own:

    unshare -rn sh -c 'ip link set lo up mtu 9000 &&
        tc qdisc add dev lo root tbf rate 300mbit burst 256k latency 20ms &&
        PYTHONPATH=. python experiments/store-consensus/measure_large_entry.py'
"""

import tempfile
from contextlib import closing
from pathlib import Path

from tests.integration.raft_shard import RaftShard

if __name__ == "__main__":
    for _ in range(3):
        with tempfile.TemporaryDirectory() as root, closing(RaftShard(Path(root), 3)) as shard:
            leader = shard.wait_for_convergence(0)
            term = shard.get_status(leader)["term"]
            latencies = shard.run_command(leader, "commit_payloads", 1, 32 << 20)
            election_count = shard.get_status(leader)["term"] - term
            print(f"commit_latencies_s={latencies} {election_count=}")
