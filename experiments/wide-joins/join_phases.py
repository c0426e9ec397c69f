"""Print the phases of repeated joins of 2,000 x 1 MB: join_phases.py [REPEAT_COUNT]

Times are the percentiles 0, 50, 99 and 100 in ms, since the submission.
"""

import os
import sys
import time
from collections import Counter
from pathlib import Path

import psutil

import caravel
from benchmarks.single_runs import build_array_fan_in


def format_times(times, origin=0.0):
    times = sorted(1e3 * (item - origin) for item in times)
    return "/".join(f"{times[int(share * (len(times) - 1))]:.0f}" for share in (0, 0.5, 0.99, 1))


def measure_arena_mb(worker):
    paths = Path(f"/proc/{worker.pid}/fd").iterdir()
    return next(x for x in paths if "caravel-arena" in os.readlink(x)).stat().st_blocks // 2000


def main():
    with caravel.LocalCluster(workers=4, slots=8) as cluster, cluster.connect() as client:
        workers = [psutil.Process(x.pid) for x in cluster.list_nodes() if x.role == "worker"]
        for _ in range(int(sys.argv[1]) if sys.argv[1:] else 4):
            graph = build_array_fan_in()
            cpu_times = [worker.cpu_times() for worker in workers]
            origin = time.time()
            run = client.submit_graph(graph, [next(reversed(graph))])
            run.result()
            total_ms = 1e3 * (time.time() - origin)
            cpu_s = [
                f"{new.user - old.user:.2f}+{new.system - old.system:.2f}"
                for new, old in zip(map(psutil.Process.cpu_times, workers), cpu_times, strict=True)
            ]
            *sources, join = run.list_tasks()
            counts = Counter(task.worker for task in sources)
            print(
                f"total {total_ms:.0f}",
                "start", format_times([task.started_at for task in sources], origin),
                f"join ready {1e3 * (join.ready_at - origin):.0f}",
                f"start {1e3 * (join.started_at - origin):.0f}",
                f"end {1e3 * (join.finished_at - origin):.0f}",
                f"local {counts.pop(join.worker, 0)} remote {list(counts.values())} cpu {cpu_s}",
                f"arenas {[measure_arena_mb(worker) for worker in workers]}",
                flush=True,
            )  # fmt: skip


if __name__ == "__main__":
    main()
