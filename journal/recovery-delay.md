# What a fault costs beyond recomputation

On 128 workers on separate VMs, a killed worker's tasks restarted after a median of 1.67 s, against 0.25 s in 0.2.1.

Much of that was the measure. The new scheduler keeps longer queues, and 40 of the 73 samples were tasks of one run of
5,560 tasks that lasted 14 s. The report now also gives each run's first restart, less recomputation: 0.36 s against
0.17 s in the same trials (8 and 7 samples). Tracing found the further causes below. The 128-worker trial was not repeated.

## Method

**Real:** an idle 8-core VM with 24 workers x 8 slots and TLS. Every result was checked.

    benchmarks/isolated python -m benchmarks.mix --workers 24 --rate 320 --max-run-size 300 --link-mbit 200 \
        --scale 0.02 --duration 20 --seed 4 --fault kill-worker --fault-interval 2

`lose-machine` stops four workers every 10 s without closing their connections. In `experiments/recovery-delay/`,
`trace-points.patch` logs each task transition and `analyze.py` follows the critical path from a fault to a run's last restore.
A first attempt with 32 workers at scale 0.05 saturated the CPUs. The victim's tasks differ between trials of one seed,
so the real figures are noisy.

**Simulated:** `simulate.py` runs the production code on a fake clock: one run of 0.3 s tasks on 12 idle workers x 4 slots, with
and without one fault, for 10 seeds. It separates the changes, but its links are not loaded.

The patches apply to 23acb7a.

## Causes

Detection was not one: a kill is typically released after 20 ms, a pause after 1.8 to 2.3 s, and a killed leader's
successor serves workers after 0.02 to 0.12 s.

1. **Restores were pinned to their reporter.** Each level of a tree is a small offer, so none counted as wide. One worker ran all
   18 restores of a subtree, and another's restores waited 4.6 s behind more urgent runs. The pin exists for partitions, so it
   now applies only while the holder is connected. A blocked task is pinned only when its input has moved before.
2. **Each reader waited 1 s for a holder that the shard had already waited 2 s for.** It is now 0.5 s, which still spans a
   keepalive. A restore that a reader has asked for does not wait for that holder at all. That hint counts once per minute and
   source: otherwise two runs with mismatches could hide a returned holder from each other until both fail.
3. **Lineage ignored cached copies.** In a layered graph, restores went back eight levels to the roots, although live workers had read
   most of those outputs. Up to three readers now become the holder in turn before a restore starts. This moves no extra
   bytes. If none has a copy, the original holder is put back, so a mismatch still waits for it.
4. **A delegation restarted the silence timeout of a paused worker that only held outputs.** I took this for the cause of a 6 s delay in
   the simulator, which was wrong: no figure changed. A unit test shows the defect, so the fix stays.

Mean simulated delay in seconds, recomputation included, for a chain / a reduction / layers:

| Design | Kill | Pause | 4 of 12 workers lost | Connection reset |
|---|---|---|---|---|
| Before | 2.55 / 0.72 / 1.27 | 5.33 / 3.35 / 3.78 | 5.36 / 4.76 / 5.49 | 0.17 / 0.25 / 0.07 |
| 1, and no wait in restores (older base) | 2.53 / 0.59 / 1.43 | 5.33 / 3.23 / 3.62 | 5.37 / 3.54 / 5.37 | |
| 1 and 2 (older base) | 2.53 / 0.59 / 1.17 | 4.83 / 2.78 / 3.28 | 4.86 / 3.08 / 4.77 | |
| **1 to 3 (kept)** | 2.53 / 0.59 / 0.31 | 4.83 / 2.78 / 2.44 | 4.86 / 3.08 / 3.23 | 0.17 / 0.23 / 0.07 |
| And restores at the loss | 2.40 / 0.51 / 0.94 | 4.40 / 2.39 / 2.75 | 4.62 / 2.95 / 4.08 | 1.09 / 0.28 / 0.10 |
| The same, except outputs with a live reader | 2.40 / 0.51 / 0.29 | 4.40 / 2.39 / 2.45 | 4.62 / 2.95 / 3.82 | 1.09 / 0.28 / 0.11 |
| Or a second copy after 1 s of lineage | 2.01 / 0.71 / 0.39 | 4.21 / 2.80 / 2.36 | 5.22 / 3.54 / 2.94 | 0.16 / 0.43 / 0.06 |

## Real trials

Seconds, as median / maximum. "Restore" is the time from a fault to a run's last restore, less the executions on that path. "Delay" is
that of the runs that lost work, against the ideal scheduler; with a kill every 2 s, it can sum several faults.

| Fault | Design | Restore, seed 4 | Seed 5 | Delay, seed 4 | Seed 5 | kB moved per task |
|---|---|---|---|---|---|---|
| Kill | Before | 0.08 / 0.85 | 0.24 / 1.19 | 0.9 / 5.8 | 1.9 / 5.5 | 95; 204 |
| | **1 to 3** | 0.09 / 0.23 | 0.24 / 1.64 | 1.1 / 4.7 | 1.9 / 5.3 | 90; 205 |
| | And restores at the loss | 0.05 / 0.28 | 0.23 / 0.83 | 1.2 / 2.9 | 1.8 / 6.2 | 84; 204 |
| | Or a second copy | 0.10 / 0.66 | 0.27 / 1.18 | 1.1 / 3.9 | 1.8 / 4.9 | 150; 255 |
| Machine | Before | 3.38 / 4.35 | 3.06 / 3.38 | 3.8 / 6.8 | 4.0 / 9.8 | 124; 204 |
| | **1 to 3** | 2.10 / 6.44 | 2.38 / 4.35 | 4.5 / 8.2 | 4.0 / 10.4 | 117; 217 |
| | And restores at the loss | 2.10 / 2.89 | 2.17 / 3.98 | 2.7 / 4.7 | 3.7 / 9.3 | 99; 221 |

The median restore after a machine loss is 0.7 to 1.3 s sooner. These two trials per design show no gain in the runs' total delay.

Earlier trials, without change 3, at 280 tasks/s (seed 1: 360, and half of change 2). Maximum delay, by seed:

| Design | Kills, seeds 1 to 3 | Machine losses, seeds 2 and 3 |
|---|---|---|
| Before | 6.5, 3.3, 3.6 | 6.1, 7.2 |
| 1 and 2 | 5.9, 6.1, 5.3 | 6.4, 5.5 |
| Restores at the loss | 6.5, 3.1, 2.8 | 6.1, 5.7 |

With the kept design and seed 4, three pauses of 5 s gave restores of 2.5 / 2.5 s and delays of 3.3 / 3.9 s. Four leader kills repeated no
task, and delayed the active runs by 0.46 / 0.96 s; p99 slowdown was 1.97, against 2.00 without faults.

## Rejected

- **Restores at the loss** was the close call. It saves about 15 ms per level, 0.5 s after silence, and the time for which the reader is
  queued, and it often had the better worst run in the real trials, which contain no wrong suspicion. But it recomputes the
  whole lineage after a mere connection reset, and the run must wait for that. That cost has no bound, and it adds load when
  congestion is the cause. It was [adopted later](immediate-restores.md), for short tasks, once restores could be cancelled.
- **A second copy** shortens a chain's recovery by 0.5 s, but moves 24 to 66% more bytes at all times. At 1,000 workers each
  is killed 200 times less often than here.
- **No wait at all in a takeover** would save another 0.5 s. A holder that is cut off only from the store would then be ignored, and a
  function that fails when it is repeated would fail a run that could have finished.

## What remains

- An idle worker sends a heartbeat every 9 s, so the idle workers of a lost machine are found one by one, each 2 s after it is
  given a task, and they look least loaded. Seed 4 released them 4.0, 4.2, 5.9 and 9.4 s after the loss. Probing a
  late worker's whole host would bound that.
- Two pauses within 10 s raise the silence limit as congestion does. With a pause every 5.2 s, the third and fourth were never
  detected, and the worst delay was 14 s.
- No task is preempted, so on a full cluster each level of a restore waits for a slot.
- An output that a waiting join needs is recomputed at the loss even if a reader has a copy.

## The stalled drain

[hand-off-and-lineage.md](hand-off-and-lineage.md) left 8 failures in 176 drains of the large join unexplained, with 44 copies on 32 cores.
On the 8-core VM it did not recur, so it is still unexplained:

| Copies at once | 0.2.1 | Now |
|---|---|---|
| 11, the same ratio | 0 of 189 failed | 0 of 130 |
| 26 | 0 of 75 | 0 of 54; one more cluster did not start, by a race in the blob process |

No worker was suspected. `sample_stalls.py` saw workers stay out of their event wait for over 1 s, of which they ran
for under 0.2 s and waited for a CPU for 0.3 to 0.9 s. CPU starvation is therefore the likely cause. The first touch of
[fresh pages](fresh-pages.md), which is slower with 32 processes, would explain why only the large join failed. Neither is shown.
