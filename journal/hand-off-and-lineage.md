# Hand-off and lineage

An intermediate output can stay in its worker's memory and be recomputed if lost, be copied to a
second worker, or be written to the store before it commits. `experiments/hand-off-and-lineage/` runs
all three.

- **Lineage** is the default.
- **Copies:** once losing an output would repeat 0.5 s of work, a neighbor fetches it in the background
  and becomes its holder.
- **Checkpoints:** `checkpoint=True` on every task.

Six concurrent runs share 8 workers x 4 slots. Each has four chains of eight 0.2 s steps with 5 MB
outputs, then a join. Every result was checked. A row is one trial of 10 to 20 s on a VM that other
jobs were loading, with three replicas on one disk. With 21 to 61 runs per trial, p99 is the maximum.

| Design | Worker kills | Slowdown p50 | p90 | Maximum | Restored outputs | CPU ms per task |
|---|---|---|---|---|---|---|
| Lineage | None | 1.08 | 1.14 | 1.23 | 0 | 10.4 |
| Copies | None | 1.09 | 1.15 | 1.16 | 0 | 13.1 |
| Checkpoints | None | 1.54 | 1.67 | 1.71 | 0 | 65.1 |
| Lineage | Every 2 s | 1.09 | 1.65 | 2.56 | 118 | |
| Lineage | Every 2 s | 1.11 | 1.93 | 2.62 | 143 | |
| Lineage | Every 2 s | 1.06 | 1.19 | 2.26 | 126 | |
| Copies | Every 2 s | 1.07 | 1.16 | 2.21 | 52 | |
| Copies | Every 2 s | 1.06 | 1.29 | 2.10 | 39 | |
| Copies | Every 2 s | 1.06 | 1.12 | 2.16 | 59 | |
| Checkpoints | Every 2 s | 1.67 | 1.79 | 1.80 | 0 | |

Checkpoints have the best worst case under kills, but cost 6 times the CPU and slow the median run by
42%, with outputs a third of the mix's mean size. They remain an option per task.

Copies restore 61% fewer outputs and improve p90 under kills. They barely improve the worst run, which
was the reason to build them. The likely cause is that the store records one holder: when that dies,
a reader on a third worker cannot find the producer's copy. They cost 26% more CPU and send a quarter
of the outputs over the network at all times. Here each worker dies every 16 s; at one kill per 10 s
among 1,000 workers, faults are 600 times rarer and the cost is the same. So lineage stays.

## Draining all neighbors at once

`test_join_faults.py` failed once in the suite: four workers drained just after two had joined, and 103 outputs
were recomputed. A draining worker exited as soon as it had no neighbor, which was meant for a cluster's last
worker. Its links to draining peers also counted toward the 14 that it opens, so it never looked further.

It now asks for peers and waits up to 5 s for one, unless a shard reports that no worker is available. An unbounded
wait would delay the shutdown of a cluster whose store has already stopped. A new test with 20 draining workers
failed 6 of 6 times before the fix, and passes.

With 40 copies of the two original SIGTERM cases running at once, failures fell from 66 of 200 to 8. In a further
176, all 8 failures were of the large join, and had a worker that was suspected after 2 s of silence. Repeated
work is then by design. What stalled that worker was not identified.
