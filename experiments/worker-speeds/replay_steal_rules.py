"""Replay rules on steal time over a benchmark's record, which has a sample per machine and second.

    python experiments/worker-speeds/replay_steal_rules.py RECORD

Use a record of a version that avoids no slow CPU. The delay of a task is the time from the start of
its fetch to its commit, beyond its nominal duration. It counts for the second in which it starts.
"""

import sys
from pathlib import Path

import numpy as np

sys.path.insert(0, str(Path(__file__).parents[2]))
from benchmarks.harness.measurement import Measurement

measurement = Measurement.load(Path(sys.argv[1]))
machines, (start_time, end_time) = (
    measurement.list_machines("worker"),
    measurement.get_steady_interval(),
)
times = np.arange(start_time - 8, end_time)


def read_rates(name):
    return np.diff([np.interp(times, x.series["time"], x.series[name]) for x in machines])


steal, busy, total = map(read_rates, ["cpu_steal_s", "cpu_busy_s", "cpu_total_s"])
counts, delays_s = np.zeros_like(steal), np.zeros_like(steal)
rows = {machine.host: index for index, machine in enumerate(machines)}
for tasks in filter(None, [outcome.tasks for outcome in measurement.outcomes]):
    for index, started_ms in enumerate(tasks.started_ms):
        column = int(tasks.submitted_at + (started_ms - tasks.fetch_ms[index]) / 1e3 - times[0])
        row = rows[tasks.worker_addresses[tasks.worker_indices[index]].rpartition(":")[0]]
        if 0 <= column < steal.shape[1]:
            elapsed_ms = tasks.fetch_ms[index] + tasks.committed_ms[index] - started_ms
            counts[row, column] += 1
            delays_s[row, column] += (elapsed_ms - tasks.nominal_ms[index]) / 1e3


def replay_rule(denominator, window_s, slow_share):
    is_slow = np.zeros(steal.shape, bool)
    for second in range(8, steal.shape[1]):
        window = slice(second - window_s, second)
        speeds = 1 - steal[:, window].sum(1) / np.maximum(denominator[:, window].sum(1), 1e-3)
        factors = np.where(is_slow[:, second - 1], 1.2, 1.0)
        shares = speeds / (slow_share * factors * np.median(speeds))
        slowest = np.argsort(shares)[: len(machines) // 10]
        is_slow[slowest[shares[slowest] < 1], second] = True
    is_slow, later = is_slow[:, 8:], (slice(None), slice(8, None))
    verdict_count = (is_slow[:, 1:] & ~is_slow[:, :-1]).sum() + is_slow[:, 0].sum()
    slow_s, other_s = [
        delays_s[later][mask].sum() / max(counts[later][mask].sum(), 1)
        for mask in (is_slow, ~is_slow)
    ]
    delays_text = f"delay {slow_s:.2f} / {other_s:.2f} s"
    return f"{is_slow.mean():6.1%} slow, {verdict_count:3} verdicts, {delays_text}"


for name, denominator in {
    "requested": steal + busy,
    "at least 60% of all": np.maximum(steal + busy, 0.6 * total),
    "all": total,
}.items():
    for window_s in 1, 2, 3, 6:
        for slow_share in 2 / 3, 1 / 2:
            result = replay_rule(denominator, window_s, slow_share)
            print(f"{name:20} {window_s=} {slow_share=:.2f}: {result}")
