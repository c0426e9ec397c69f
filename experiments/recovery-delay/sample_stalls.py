"""Report each period over 1 s in which a node's main thread was never seen waiting for events."""

import contextlib
import os
import time
from collections import Counter
from pathlib import Path

os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
periods = {}
while True:
    for directory in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError, ValueError):
            name = (directory / "comm").read_text().strip()
            if not name.startswith(("worker-", "store-")):
                continue
            state = (directory / "stat").read_text().rpartition(")")[2].split()[0]
            wait_channel = (directory / "wchan").read_text()
            run_ns, wait_ns, _ = map(int, (directory / "schedstat").read_text().split())
            current = time.time(), run_ns, wait_ns, Counter()
            start, start_run_ns, start_wait_ns, samples = periods.setdefault(directory, current)
            is_idle = "poll" in wait_channel or state == "Z"
            if state in "DS" and not is_idle:
                with contextlib.suppress(OSError):
                    frames = (directory / "stack").read_text().split()[1::2]
                    wait_channel = "<".join(frame.partition("+")[0] for frame in frames[:9])
            samples[state, wait_channel] += 1
            if (elapsed_s := current[0] - start) > 1:
                print(
                    f"{time.strftime('%X')} {name} pid={directory.name} {elapsed_s=:.1f}",
                    f"on_cpu_s={(run_ns - start_run_ns) / 1e9:.2f}",
                    f"runnable_s={(wait_ns - start_wait_ns) / 1e9:.2f}",
                    samples.most_common(2),
                    flush=True,
                )
            if is_idle or elapsed_s > 1:
                periods[directory] = current
    time.sleep(0.1)
