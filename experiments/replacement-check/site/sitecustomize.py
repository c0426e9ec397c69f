"""Frequent snapshots, and blob checks long enough to inject a fault between membership entries."""

import asyncio
import sys

if "caravel.cluster.launcher_process" in sys.orig_argv:
    from caravel.raft import compaction
    from caravel.store.replica import Replica

    compaction.RAFT_SNAPSHOT_INTERVAL_BYTES = compaction.RAFT_RETAINED_LOG_BYTES = 64 << 10
    wait_until_complete = Replica.wait_until_complete

    async def wait_longer(replica):
        await wait_until_complete(replica)
        await asyncio.sleep(1.5)

    Replica.wait_until_complete = wait_longer
