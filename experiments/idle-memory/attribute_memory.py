"""Run `benchmarks.mix`, and split its memory by kind of process, at the peak and over time.

    python experiments/idle-memory/attribute_memory.py OPTIONS_OF_THE_MIX

Run it in the root of any checkout since 0.3.0. It counts only the benchmark's descendants: their
proportional anonymous memory, their page tables and their memfds. Kernel objects are omitted.
"""

import contextlib
import json
import os
import re
import subprocess
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

import psutil

SAMPLE_INTERVAL_S = 1.0
REPORTED_FIGURES = (
    r"^(?:errors|slowdown|ideal_slowdown|offered_tasks_per_s|cpu_us_per_task|peak_memory_gb):.*"
    r'|"(?:executors_\w+|received_bytes|tasks_executed|spilled_bytes)": [\d.]+'
)


def read_size(pid, file_name, field_name):
    text = Path(f"/proc/{pid}/{file_name}").read_text()
    return 1024 * sum(map(int, re.findall(rf"{field_name}:\s+(\d+)", text)))


def classify_process(process, parent_kind, targets):
    command, pid = " ".join(process.cmdline()), process.pid
    if (role := process.name().partition("-")[0]) in ("worker", "store"):
        return role
    if "caravel.executor" not in command:
        if "multiprocessing" in command or "benchmarks" in command:
            return "client"
        return "launcher" if "launcher" in command else "supervisor"
    if any("caravel-arena" in target for target in targets):
        is_idle = re.search("unix|poll|select", Path(f"/proc/{pid}/wchan").read_text())
        return "idle_executor" if is_idle else "busy_executor"
    if parent_kind in ("launcher", "supervisor"):
        return "registry"
    if "anon_inode:[eventpoll]" not in targets:
        return "template"
    if os.getpgid(pid) != pid:
        return "spawner_clone"
    return "template_spawner" if parent_kind == "template" else "client_spawner"


def sample_memory(probe_directory):
    sizes, counts, kinds, memfds = Counter(), Counter(), {}, {}
    for process in psutil.Process().children(recursive=True):
        with contextlib.suppress(OSError, psutil.Error):
            pid, targets = process.pid, {}
            for entry in os.scandir(f"/proc/{pid}/fd"):
                with contextlib.suppress(OSError):
                    targets[os.readlink(entry)] = entry.path
            kind = kinds[pid] = classify_process(process, kinds.get(process.ppid()), targets)
            sizes[kind] += read_size(pid, "smaps_rollup", "Pss_Anon")
            sizes["page_tables"] += read_size(pid, "status", "VmPTE")
            counts[kind] += 1
            for target, path in targets.items():
                if kind == "worker" and "caravel-arena" in target:
                    memfds[pid] = os.stat(path).st_blocks * 512
    for pid, resident_size in memfds.items():
        object_sizes = {}
        with contextlib.suppress(OSError):
            object_sizes = json.loads(Path(probe_directory, str(pid)).read_text())
        sizes.update(object_sizes, arena_free=resident_size - sum(object_sizes.values()))
    return sizes, counts


def main():
    samples = []
    with tempfile.TemporaryDirectory() as directory, tempfile.TemporaryFile("w+") as output:
        python_path = f"{Path(__file__).parent}/arena_probe:{os.getcwd()}/src"
        environment = os.environ | {"ARENA_PROBE_DIRECTORY": directory, "PYTHONPATH": python_path}
        command = [sys.executable, "-m", "benchmarks.mix", *sys.argv[1:]]
        with subprocess.Popen(command, env=environment, stdout=output) as benchmark:
            while benchmark.poll() is None:
                samples.append(sample_memory(directory))
                time.sleep(SAMPLE_INTERVAL_S)
        output.seek(0)
        print(*re.findall(REPORTED_FIGURES, output.read(), re.MULTILINE), sep="\n")
    sizes, counts = max(samples, key=lambda sample: sample[0].total())
    for kind, size in sorted(sizes.items()):
        series = (f"{sample[kind] / 1e9:4.1f}" for sample, _ in samples)
        print(f"{kind:17} {counts[kind] or '':4} {size / 1e6:6.0f} MB; GB over time:", *series)
    print(f"peak_mb: {sizes.total() / 1e6:.0f}")
    print("gb_over_time:", *(round(sample.total() / 1e9, 1) for sample, _ in samples))


if __name__ == "__main__":
    main()
