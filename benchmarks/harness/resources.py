"""CPU and memory of everything that a benchmark started."""

import contextlib
import os
from collections import Counter
from collections.abc import Iterable

import psutil


def read_cpu_times_s() -> dict[str, float]:
    """Sum the cores that this process may use. Busy time has interrupts and exited processes."""
    all_cores = psutil.cpu_times(percpu=True)
    cores = [all_cores[index] for index in os.sched_getaffinity(0)]
    busy_s = sum(core.user + core.nice + core.system + core.irq + core.softirq for core in cores)
    steal_s = sum(core.steal for core in cores)
    idle_s = sum(core.idle + core.iowait for core in cores)
    return {"cpu_busy_s": busy_s, "cpu_steal_s": steal_s, "cpu_total_s": busy_s + steal_s + idle_s}


def read_machine_cpu_s() -> float:
    return read_cpu_times_s()["cpu_busy_s"]


def read_process_cpu_s(process_ids: Iterable[int]) -> Counter[int]:
    cpu_times_s: Counter[int] = Counter()
    for process_id in process_ids:
        with contextlib.suppress(psutil.Error):
            cpu_times_s[process_id] = sum(psutil.Process(process_id).cpu_times()[:2])
    return cpu_times_s


class CpuMeter:
    """CPU time by role. `other` is the rest of the machine's: mainly executors and interrupts."""

    def __init__(self, roles: dict[int, str]) -> None:
        self._process_cpu_s = read_process_cpu_s(roles)
        self._machine_cpu_s = read_machine_cpu_s()
        self.totals_s: Counter[str] = Counter()
        self.process_totals_s: Counter[int] = Counter()

    def compute_microseconds_per_task(self, task_count: int) -> dict[str, int]:
        return {role: round(1e6 * cpu_s / task_count) for role, cpu_s in self.totals_s.items()}

    def stop(self, roles: dict[int, str]) -> None:
        machine_cpu_s = read_machine_cpu_s() - self._machine_cpu_s
        self.process_totals_s = read_process_cpu_s(roles) - self._process_cpu_s
        for process_id, cpu_s in self.process_totals_s.items():
            self.totals_s[roles[process_id]] += cpu_s
        self.totals_s.update(other=machine_cpu_s - self.totals_s.total(), machine=machine_cpu_s)


def read_used_memory_gb() -> float:
    memory = psutil.virtual_memory()
    return (memory.total - memory.available) / 1e9
