"""Run `benchmarks.mix` under `perf record`, and split its CPU time by kind of process.

    python experiments/density/profile_mix.py OPTIONS_OF_THE_MIX

Run it in the root of any checkout since 0.2.1. It samples the CPUs of its affinity mask, between
the first arrival and the last result. `other` is mainly clients and kernel threads.
SYMBOL_COUNT=n also lists each kind's busiest symbols. MEMORY_LIMIT_MIB gives a few workers the
`memory_limit` that each of many would have.
"""

import os
import re
import subprocess
import sys
import tempfile
from collections import Counter, defaultdict

SAMPLE_PERIOD_MS = 7
BENCHMARK_CODE = """
import functools, os, sys, time
import caravel
from benchmarks import mix

class TimedCpuMeter(mix.CpuMeter):
    def __init__(self, *arguments):
        print("window:", time.monotonic())
        super().__init__(*arguments)

    def stop(self, *arguments):
        print("window:", time.monotonic())
        return super().stop(*arguments)

if size := int(os.environ.get("MEMORY_LIMIT_MIB", 0)) << 20:
    caravel.LocalCluster = functools.partial(caravel.LocalCluster, memory_limit=size)
sys.argv[0] = "mix"
mix.CpuMeter = TimedCpuMeter
mix.main()
"""
# The first of these kernel functions that is on a sample's stack gives its category.
CATEGORIES = {
    "post_alloc_hook": "clear_page",
    "kernel_clone": "fork",
    "do_exit": "exit",
    "asm_exc_page_fault": "fault",
    "schedule": "schedule",
    "try_to_wake_up": "wakeup",
}
REPORTED_FIGURES = (
    r"^(?:errors|slowdown|ideal_slowdown|(?:offered|sustained)_tasks_per_s|peak_memory_gb):.*"
)


def read_events(path):
    """Return each process's parent, and the samples as `(name, pid, time, stack)`."""
    command = ["perf", "script", "-i", path, "--show-task-events", "-F", "comm,pid,time,ip,sym"]
    parents, samples = {}, []
    for line in subprocess.check_output([*command, "--no-inline"], text=True).splitlines():
        if line.startswith("\t"):
            samples[-1][3].append(line.split()[1])
        elif fork := re.search(r"PERF_RECORD_FORK\((\d+):\1\):\((\d+)", line):
            parents[int(fork[1])] = int(fork[2])
        elif header := re.fullmatch(r"\s*(.+?) +(\d+) +([\d.]+): *", line):
            samples.append((header[1], int(header[2]), float(header[3]), []))
    return parents, samples


def classify_processes(parents, samples):
    nodes = {pid: name.split("-")[0] for name, pid, *_ in samples if re.match(r"\w+-\d", name)}
    launcher_ids = {parents.get(pid) for pid, kind in nodes.items() if kind == "worker"}
    parent_ids, kinds = set(parents.values()), defaultdict(lambda: "other")
    for pid, parent_id in parents.items():
        if pid in nodes:
            kinds[pid] = nodes[pid]
        elif parent_id in launcher_ids or kinds[parent_id] == "spawner":
            kinds[pid] = "spawner" if pid in parent_ids else "executor"
    return kinds


def get_category(stack):
    for symbol, category in CATEGORIES.items():
        if symbol in stack:
            return category
    return "syscall" if "do_syscall_64" in stack else "user"


def format_costs(counts, task_count, item_count=None):
    costs_ms = [
        (name, count * SAMPLE_PERIOD_MS / task_count) for name, count in counts.most_common()
    ]
    return " ".join(
        f"{name[:20]}={cost:.2f}" for name, cost in costs_ms[:item_count] if cost >= 0.01
    )


def main():
    with tempfile.NamedTemporaryFile() as file:
        path = os.environ.get("PERF_DATA", file.name)
        command = f"perf record -q -N -g -k mono -e cpu-clock -c {SAMPLE_PERIOD_MS}000000 -o {path}"
        # Counters that follow a process end before its exit has released its memory.
        command += " -C " + ",".join(map(str, os.sched_getaffinity(0)))
        command = [*command.split(), sys.executable, "-c", BENCHMARK_CODE, *sys.argv[1:]]
        output = subprocess.check_output(command, text=True)
        parents, samples = read_events(path)
    start_time, stop_time = map(float, re.findall(r"window: (\S+)", output))
    duration_s = float(sys.argv[sys.argv.index("--duration") + 1])
    task_count = int(re.search(r"offered_tasks_per_s: (\d+)", output)[1]) * duration_s
    kinds = classify_processes(parents, samples)
    totals, categories, symbols = Counter(), defaultdict(Counter), defaultdict(Counter)
    for _, pid, sample_time, stack in samples:
        if start_time <= sample_time <= stop_time and stack and pid:
            totals.update(["all", kinds[pid]])
            categories[kinds[pid]][get_category(stack)] += 1
            symbols[kinds[pid]][stack[0]] += 1
    print(*re.findall(REPORTED_FIGURES, output, re.MULTILINE), sep="\n")
    print(
        *re.findall(
            r'"(?:executors_\w+|delegations|fetches|opened_\w+|\w+_seconds)": 0\.\d+', output
        )
    )
    for kind, counts in sorted(categories.items()):
        print(f"{kind}:", format_costs(counts, task_count))
        if symbol_count := int(os.environ.get("SYMBOL_COUNT", 0)):
            print("   ", format_costs(symbols[kind], task_count, symbol_count))
    print("cpu_ms_per_task:", format_costs(totals, task_count))


if __name__ == "__main__":
    main()
