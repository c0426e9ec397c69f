"""Makes the replicas follow the variant that `compare_variants.py` writes to a shared file."""

import mmap
import os
import sys
import time

POLL_DURATION_S = 0.001
DEFERRED_SYNC_INTERVAL_S = 0.02


def patch_replicas():
    from caravel.raft.node import RaftNode

    with open(os.environ["HOP_VARIANT_FILE"], "r+b") as file:
        variant = mmap.mmap(file.fileno(), 0)
    flush_effects = RaftNode._flush_effects

    poll_deadline = next_sync_time = 0.0

    def poll_events(loop):
        nonlocal poll_deadline
        if time.monotonic() < poll_deadline:
            loop.call_soon(poll_events, loop)
        else:
            poll_deadline = 0.0

    def flush_variant_effects(node):
        nonlocal poll_deadline, next_sync_time
        core, name = node._core, variant[:].strip()
        if core.leader_index is None or not node.is_verified:
            return flush_effects(node)
        rank = (core.replica_index - core.leader_index) % core.replica_count
        inline_ranks = {b"inline-one": [1], b"inline-followers": [1, 2], b"inline-all": [0, 1, 2]}
        if name == b"all-poll" or (name == b"leader-polls" and rank == 0):
            if not poll_deadline:
                node._loop.call_soon(poll_events, node._loop)
            poll_deadline = time.monotonic() + POLL_DURATION_S
        if name.startswith(b"two-syncs") and rank == 2:
            if time.monotonic() < next_sync_time:
                return None
            next_sync_time = time.monotonic() + DEFERRED_SYNC_INTERVAL_S
        inline_ranks[b"two-syncs-inline"] = [0, 1]
        if name == b"write-first" and (batch := core.take_write()):
            node._writer.submit(batch)
        elif rank in inline_ranks.get(name, []) and (batch := core.take_write()):
            flush_effects(node)
            node._writer._storage.write(batch)
            node._loop.call_soon(node._handle_write_complete, batch)
        return flush_effects(node)

    RaftNode._flush_effects = flush_variant_effects


if "caravel.cluster.launcher_process" in sys.orig_argv:
    patch_replicas()
