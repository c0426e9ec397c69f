"""Run `benchmarks.mix` with the given options, and split its CPU time by kind of process.

After the first executors have started, it counts for `WINDOW_S`, and then samples some processes
of each kind with py-spy if PROFILE_DIRECTORY is set.
"""

import contextlib
import os
import subprocess
import sys
import time
from collections import Counter, defaultdict

import psutil

WINDOW_S = 6
PROFILED_PROCESS_COUNT = 6


def read_usage(process):
    with open(f"/proc/{process.pid}/stat") as file:
        fault_count = int(file.read().rpartition(")")[2].split()[7])
    times = process.cpu_times()
    return Counter(
        user_ms=1e3 * times.user,
        system_ms=1e3 * times.system,
        faults=fault_count,
        wakeups=process.num_ctx_switches().voluntary,
    )


def read_all_usage(root):
    usage = {}
    for process in root.children(recursive=True):
        with contextlib.suppress(psutil.Error, OSError):
            usage[process] = read_usage(process)
    return usage


def get_kind(process):
    name = process.name().partition("-")[0]
    return f"{name} depth={len(process.parents())}"


benchmark = psutil.Popen([sys.executable, "-m", "benchmarks.mix", *sys.argv[1:]])
while len(benchmark.children(recursive=True)) < 250:
    time.sleep(0.5)
time.sleep(4)
before = read_all_usage(benchmark)
time.sleep(WINDOW_S)
totals, members = defaultdict(Counter), defaultdict(list)
for process, usage in read_all_usage(benchmark).items():
    with contextlib.suppress(psutil.Error):
        kind, usage = get_kind(process), usage - before.get(process, Counter())
        totals[kind] += usage + Counter(processes=1)
        members[kind].append((usage["user_ms"], process.pid))
for index, (kind, usage) in enumerate(sorted(totals.items())):
    print("kind", index, kind, {name: round(value) for name, value in usage.items()}, flush=True)
    if (directory := os.environ.get("PROFILE_DIRECTORY")) and usage["user_ms"] > 200:
        os.makedirs(directory, exist_ok=True)
        for _, pid in sorted(members[kind])[-PROFILED_PROCESS_COUNT:]:
            options = f"-d 8 -r 250 -f raw --nonblocking --gil -F -o {directory}/{index}-{pid}"
            command = ["py-spy", "record", "-p", str(pid), *options.split()]
            subprocess.Popen(command, stdout=subprocess.DEVNULL)
benchmark.wait()
