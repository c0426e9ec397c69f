"""Prints, for each kind of descendant of a process, its CPU time and its time in the run queue.

python sample_delays.py PID DURATION_S
"""

import collections
import contextlib
import os
import sys
import time
from pathlib import Path

import psutil


def get_kind(process, root):
    is_shared = os.getsid(process.pid) == os.getsid(root.pid)
    name = (
        "python"
        if process.name().startswith(("py", "[py"))
        else process.name().rstrip("0123456789-")
    )
    is_pytest = process.cmdline()[1:3] == ["-u", "-c"]
    return "pytest" if is_pytest else name[:14], process.nice(), "shared" if is_shared else "own"


root, deadline = psutil.Process(int(sys.argv[1])), time.monotonic() + float(sys.argv[2])
previous_times, totals, is_first = {}, collections.defaultdict(lambda: [0, 0, 0]), True
while time.monotonic() < deadline and root.is_running():
    for process in root.children(recursive=True):
        with contextlib.suppress(psutil.Error, OSError):
            total = totals[get_kind(process, root)]
            for path in Path(f"/proc/{process.pid}/task").glob("*/schedstat"):
                times = list(map(int, path.read_text().split()))
                previous = previous_times.get(path, times if is_first else (0, 0, 0))
                previous_times[path] = times
                for index in range(3):
                    total[index] += times[index] - previous[index]
    is_first = False
    time.sleep(1)
for kind, (run_ns, wait_ns, count) in sorted(totals.items(), key=lambda item: -item[1][0])[:12]:
    print(
        kind,
        f"run_s={run_ns / 1e9:.0f} wait_s={wait_ns / 1e9:.0f} ratio={wait_ns / max(run_ns, 1):.1f}",
        f"wait_per_slice_ms={wait_ns / max(count, 1) / 1e6:.1f}",
    )
