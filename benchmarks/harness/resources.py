"""CPU and memory of everything that a benchmark started."""

import contextlib
from collections import Counter

import psutil


def read_machine_cpu_s() -> float:
    """Return the busy time of all cores, which includes interrupts and exited processes."""
    times = psutil.cpu_times()
    return times.user + times.nice + times.system + times.irq + times.softirq


def read_process_cpu_s(roles: dict[int, str]) -> dict[tuple[str, int], float]:
    """Return the CPU time of each descendant. One that `roles` omits has the role `other`."""
    samples = {}
    for process in psutil.Process().children(recursive=True):
        with contextlib.suppress(psutil.Error):
            samples[roles.get(process.pid, "other"), process.pid] = sum(process.cpu_times()[:2])
    return samples


class CpuMeter:
    def __init__(self, roles: dict[int, str]) -> None:
        self._process_cpu_s = read_process_cpu_s(roles)
        self._machine_cpu_s = read_machine_cpu_s()

    def compute_microseconds_per_task(self, task_count: int) -> dict[str, int]:
        return {role: round(1e6 * cpu_s / task_count) for role, cpu_s in self._totals_s.items()}

    def stop(self, roles: dict[int, str]) -> None:
        self._totals_s = Counter(machine=read_machine_cpu_s() - self._machine_cpu_s)
        start_cpu_s = {pid: cpu_s for (_, pid), cpu_s in self._process_cpu_s.items()}
        for (role, pid), cpu_s in read_process_cpu_s(roles).items():
            self._totals_s[role] += cpu_s - start_cpu_s.get(pid, 0.0)


def read_used_memory_gb() -> float:
    memory = psutil.virtual_memory()
    return (memory.total - memory.available) / 1e9
