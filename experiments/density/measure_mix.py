"""Run `benchmarks.mix` with the given options, and report the executors' CPU time separately.

`executor_cpu_s` covers the fork server and its descendants that still exist at the end. The mix's
`other` is a residual, which also has kernel threads and the error of tick-based accounting.
"""

import contextlib
from collections import Counter
from pathlib import Path

import psutil

from benchmarks import mix


def read_unnamed_cpu_s(roles):
    cpu_times_s = Counter()
    for process in psutil.Process().children(recursive=True):
        with contextlib.suppress(OSError, psutil.Error):
            if process.pid not in roles and process.name().startswith("python"):
                text = Path(f"/proc/{process.pid}/schedstat").read_text()
                cpu_times_s[process.pid] = int(text.split()[0]) / 1e9
    return cpu_times_s


class ExecutorCpuMeter(mix.CpuMeter):
    def __init__(self, roles):
        self._unnamed_cpu_s = read_unnamed_cpu_s(roles)
        super().__init__(roles)

    def stop(self, roles):
        super().stop(roles)
        print(f"executor_cpu_s: {(read_unnamed_cpu_s(roles) - self._unnamed_cpu_s).total():.2f}")


if __name__ == "__main__":
    mix.CpuMeter = ExecutorCpuMeter
    mix.main()
