# Wide joins on an idle cluster

## Problem

The join of 2,000 x 1 MB on 4 workers x 8 slots took 1.37 s, against 1.04 s in 0.3.0 and 0.83 s in 0.2.1. The scripts are in `experiments/wide-joins/`.
Figures are from 30 idle cores of a VM whose speed drifted by up to 60% within minutes, so compare only within a row.

`join_phases.py` prints each worker's CPU time and arena size. **A run was slow when its collector's arena had to grow.** That worker then had 2 to 5 s of system time, against
0.4 s with resident pages. With resident pages, both versions took 0.8 s. But a worker that had collected a join declined the next for 2 s, so repeats went to a new arena
until all four had grown. In 0.2.1 that happened only by chance.

## Roofline

The collector's event loop receives and hashes 1.7 GB. Its system calls take 0.25 to 0.3 s, and its whole CPU time is 0.5 s. The rest of its profile is flat.
A run now takes 0.56 s, so a further gain needs threads that read, which were [removed earlier](transfer-scheduling.md#each-parts-gain).

## Each change by itself

In this order, with one cluster for each figure.

| Cause | Change | Before | After |
|---|---|---|---|
| An output's extent had twice the estimated size. The truncated half stayed inside resident huge pages, and no such extent fitted there. | No margin | 825 outputs in an arena of 1,565 MB | 697 in 684 MB |
| Two downloads share a huge page. The second thread to populate it returned at once, so the event loop waited for the page. | One thread per page | Repeats on a new collector: 1.22, 1.26, 1.52 s | 1.02, 1.08, 1.16 s |
| Repeats changed their collector. | The leader first asks the last collector that owns an input, and waits 0.1 s for its answer. A worker's interval ends with its join. | The same collector in 1 of 6 repeats | **No gain by itself:** 0 of 3 |
| A worker estimated its transfers' end from a link rate that was too low. So the last collector declined, and got 159 of 2,000 sources. | The estimate ends when no fetch remains | 0 of 3 | 10 of 11, on a loaded machine |
| Placement counted a short task with a large output as batched, at 0.1 ms. A third of the offers left an idle worker out. | 1 ms, as for a large input | Last source at 0.24 to 0.49 s; runs of 0.63 s (0.56 to 0.73) | 0.22 to 0.24 s; 0.56 s (0.54 to 0.62) |

The second row's mechanism is inferred from the code, not traced. The first row has a price: an output above its function's mean size now needs a request, of 0.4 ms.
The last rows were not timed in the mix.

## Result

Seven repeats on one cluster each, in seconds:

| | First run | Repeats: median (range) | The four arenas, GB |
|---|---|---|---|
| 0.2.1 | 1.19 | 0.80 (0.59 to 0.95) | 8.2 |
| **Now** | 1.22 | **0.56** (0.54 to 0.62) | 3.8 |

Before the last change, and on a slower host, `benchmarks.single_runs` alternated three times. Only its slowest repeats showed a gain:

| | Median of three repeats | The slowest | First run |
|---|---|---|---|
| 0.2.1 | 1.27, 0.80, 1.02 | 1.50, 1.38, 1.39 | 1.75, 1.47, 1.74 |
| Before (24dd90e) | 1.28, 0.97, 0.95 | 1.58, 1.77, 1.75 | 1.92, 1.80, 2.17 |
| The first four changes | 1.13, 0.99, 0.92 | 1.50, 1.06, 0.94 | 2.81, 1.77, 1.95 |

## Dask workloads

Three comparisons on successive clusters contradicted each other by up to 35%. `dask_phases.py` therefore keeps a cluster per version, and alternates their runs.
These are medians of six, in ms, as total (before the submission + in the cluster):

| | 0.2.1 | Before (24dd90e) | Now |
|---|---|---|---|
| Tree reduction | 283 (163 + 97) | 319 (143 + 160) | 299 (126 + 155) |
| Tall-skinny QR | 262 (71 + 192) | 307 (68 + 234) | 303 (65 + 230) |
| SVD | 184 (58 + 127) | 196 (50 + 146) | 185 (42 + 137) |
| Temporal composite | 570 (238 + 305) | 561 (248 + 297) | 573 (250 + 309) |

**The tree reduction remains 6% slower than in 0.2.1, and QR 16%.** Both lose their time in the cluster, and none of the changes above had a clear effect on them.
A second such comparison followed the critical path, in ms as now / 0.2.1:

| | Functions | From their ends to their commits | From there to the successors' starts | Of that, fetches |
|---|---|---|---|---|
| QR, 18 tasks | 34 / 33 | 31 / 23 | 137 / 79 | 4 / 4 |
| Tree reduction, 12 tasks | 0 / 0 | 83 / 38 | 100 / 76 | 0 / 0 |

So transfers are not the cause. The [cost of isolating each task](short-task-cost.md) would explain the longer waits, but that was not shown, and nothing was changed.

## Wrong guesses

- **The source tasks had become slower.** They were uneven, but most of the difference was in the collector's pages.
- **The leader can record a collector when its join commits.** A join that ends its run has no hints left by then, so it is recorded at the run's end.
- **Announcing a join again after four inputs is harmless.** Those commit in one log entry, so all workers answered, and each loser then declined other joins for 2 s.
- **Small arrays make Dask's arguments slow to compile.** Their direct encoding takes 2.7 µs in a client, for 31, but the temporal composite has none. It was not kept.
