"""Have each worker write the sizes of its objects to $ARENA_PROBE_DIRECTORY/PID.

With $ARENA_TRACE_DIRECTORY, it also records each allocation for `replay_arena.py`.
"""

import gc
import json
import os
import sys
import threading
import time
from collections import Counter
from pathlib import Path


def classify_object(stored, memory):
    if stored.is_primary:
        return "primary"
    if stored.pin_count or stored.is_awaited:
        return "input"
    if stored.queue is memory.prefetched:
        return "prefetched"
    return "reusable" if stored.is_reusable else "cached"


def write_samples():
    time.sleep(3)
    path = Path(os.environ["ARENA_PROBE_DIRECTORY"], str(os.getpid()))
    stores = [item for item in gc.get_objects() if type(item).__name__ == "LocalStore"]
    while stores:
        memory, sizes = stores[0].memory, Counter()
        for run in list(stores[0]._runs.values()):
            for stored in list(run.by_key.values()):
                sizes[f"arena_{classify_object(stored, memory)}"] += stored.size
        sizes["arena_unfinished"] = memory.used_size - sizes.total()
        path.with_suffix(".new").write_text(json.dumps(sizes))
        path.with_suffix(".new").replace(path)
        time.sleep(0.2)


def trace_arena(directory):
    arena_type = sys.modules["caravel.worker.data.arena"].Arena
    allocate, free = arena_type.allocate, arena_type.free
    descriptor = os.open(f"{directory}/{os.getpid()}", os.O_WRONLY | os.O_CREAT)

    def trace_allocation(arena, size):
        if (offset := allocate(arena, size)) is not None:
            os.write(descriptor, b"%f allocate %d %d\n" % (time.monotonic(), offset, size))
        return offset

    def trace_free(arena, offset, size):
        os.write(descriptor, b"%f free %d %d\n" % (time.monotonic(), offset, size))
        free(arena, offset, size)

    arena_type.allocate, arena_type.free = trace_allocation, trace_free


def start_sampling():
    if "caravel.cluster.node_process" in sys.modules and "caravel.cluster.local" not in sys.modules:
        threading.Thread(target=write_samples, daemon=True).start()
        if directory := os.environ.get("ARENA_TRACE_DIRECTORY"):
            trace_arena(directory)


os.register_at_fork(after_in_child=start_sampling)
