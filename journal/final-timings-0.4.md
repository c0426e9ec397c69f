# The final source of 0.4.0 against earlier releases and the peers

`1d140a9` alternated with 0.3.0 (`89e159e`), 0.2.1 (`741dd7c`) and the baseline (`fcb3125`) on one otherwise idle 32-core VM, in rotating order, after
`benchmarks.touch_memory 80`. The method and commands are those of [the earlier timings](release-timings-0.4.md). Each mix has the first three seeds from 3001 on whose
work is 77 to 83% of the slots' time, chosen before any result. No result was wrong.

**The VM's host took up to 38% of its CPU time,** and each row of the mix on capped links gives that steal time. Only rows with similar steal times compare.

## What is worse

| Than | |
|---|---|
| 0.3.0 | **The first fan-out on 1,000 workers: 0.9 to 1.1 s against 0.5 to 0.6.** The two were equal in [earlier timings](wide-fan-outs.md#results). The cause is unknown: on 200 workers, 24dd90e and this source took 107 and 96 ms, once each. |
| | A cluster's first matrix product, in two of three rounds. Submitting 30 tasks to 1,000 workers, also in two. Small runs with full payloads, on one seed. |
| 0.2.1 | CPU and memory with full payloads, and p99 on one seed. QR and SVD. The fan-out on 4 workers. The join and submissions on 1,000. Most first runs. |
| The baseline | On capped links, CPU per task on all seeds, p50 and small runs' p50 on two, and p99 and memory on one. |

## The mix on capped links

Three figures with slashes are p50 / p90 / p99. Each p99 is the slowest of 61 to 73 runs.

| Seed | Engine | Steal | Slowdown | Runs of up to 100 tasks | CPU ms per task | GB | kB per task | Commit ms |
|---|---|---|---|---|---|---|---|---|
| 3001 | Ideal | | 1.03 / 1.64 / 3.59 | | | | | |
| | **0.4.0** | 8% | 2.02 / 3.17 / 5.38 | 1.36 / 1.76 / 3.47 | 11.9 | 56 | 441 | 18 / 58 / 190 |
| | 0.3.0 | 22% | 10.7 / 17.0 / 23.3 | 8.66 / 17.3 / 22.9 | 18.9 | 69 | 601 | 228 / 855 / 2,040 |
| | Baseline | 9% | 1.85 / 3.65 / 5.09 | 1.28 / 1.88 / 4.05 | 8.9 | 52 | 414 | 12 / 40 / 80 |
| | Dask | 5% | 2.67 / 9.01 / 14.7 | 2.15 / 3.02 / 3.71 | 7.9 | 26 | 532 | |
| | Ray | 4% | 4.94 / 6.82 / 12.6 | 3.89 / 7.20 / 10.8 | 14.4 | 46 | 582 | |
| 3003 | Ideal | | 1.01 / 1.60 / 3.35 | | | | | |
| | **0.4.0** | 13% | 2.31 / 4.54 / 5.56 | 1.80 / 2.59 / 3.88 | 14.7 | 55 | 572 | 26 / 108 / 323 |
| | 0.3.0 | 11% | 3.18 / 7.13 / 9.63 | 2.78 / 3.70 / 4.51 | 17.0 | 67 | 767 | 99 / 328 / 675 |
| | Baseline | 6% | 1.80 / 3.99 / 7.45 | 1.34 / 1.92 / 2.05 | 10.3 | 59 | 623 | 6 / 54 / 147 |
| | Dask | 1% | 2.52 / 5.90 / 8.90 | 1.78 / 3.31 / 3.76 | 8.6 | 28 | 713 | |
| | Ray | 15% | 5.21 / 8.85 / 14.5 | 4.94 / 10.6 / 14.5 | 16.7 | 57 | 845 | |
| 3007 | Ideal | | 1.03 / 1.63 / 3.34 | | | | | |
| | **0.4.0** | 1% | 1.62 / 2.55 / 3.65 | 1.42 / 1.77 / 1.96 | 12.8 | 58 | 622 | 8 / 31 / 127 |
| | 0.3.0 | 1% | 1.78 / 2.83 / 4.95 | 1.69 / 2.12 / 2.21 | 13.8 | 62 | 592 | 11 / 102 / 308 |
| | Baseline | 4% | 1.93 / 3.54 / 4.66 | 1.64 / 1.91 / 1.99 | 12.7 | 70 | 798 | 8 / 63 / 194 |
| | Dask | 34% | 9.21 / 15.6 / 33.9 | 7.75 / 8.95 / 14.5 | 11.2 | 31 | 917 | |
| | Ray | 38% | 33 runs unfinished | | 22.3 | 87 | 1,126 | |

The last two rows measure the host, and are used nowhere. In 0.4.0, 46%, 50% and 47% of the successors stayed with their committer. After a kill, a run's first restart took
0.14, 0.34 and 0.17 s at the median beyond recomputation, and at most 1.0. A run that lost work was 4.1, 6.0 and 2.6 s later than the ideal at the median, and at most 13.1.

## Full payloads

Steal time was 2 to 7%, but 11% for 0.3.0 on seed 3008.

| p50 / p99; small runs' p99; CPU ms per task; GB | Seed 3002 | Seed 3005 | Seed 3008 |
|---|---|---|---|
| Ideal | 1.02 / 2.63 | 1.02 / 2.01 | 1.01 / 4.12 |
| **0.4.0** | 1.45 / 2.95; 1.63; 30; 35 | 1.62 / 2.66; 2.40; 38; 42 | 1.45 / 4.62; 1.70; 30; 45 |
| 0.3.0 | 1.45 / 3.24; 1.65; 35; 45 | 1.60 / 3.10; 2.03; 40; 54 | 1.98 / 6.10; 2.59; 41; 52 |
| 0.2.1 | 1.46 / 3.40; 2.05; 25; 26 | 1.66 / 2.99; 1.66; 33; 38 | 1.52 / 3.74; 1.74; 23; 34 |

## Single runs and throughput

Each figure is from a new cluster. Steal time was 0 to 2%, except 8 to 10% in the first round of no-ops, and 3% and 7% for 0.4.0 and 0.3.0 in the last round of Dask collections.

| | 0.4.0 | 0.3.0 | 0.2.1 | Baseline |
|---|---|---|---|---|
| No-ops/s, thousands | 119, 153, 137 | 97, 115, 120 | 101, 129, 131 | |
| The warm-up | 93, 113, 110 | 64, 79, 81 | 93, 121, 128 | |
| Chain of 1,000 no-ops, s | 0.88, 0.97, 0.93 | 0.95, 1.17, 0.91 | 0.87, 0.93, 1.19 | 1.05, 0.98, 1.07 |
| The warm-up | 1.02, 1.22, 1.07 | 1.15, 1.22, 1.15 | 0.84, 0.92, 0.99 | 1.06, 0.96, 0.99 |
| Chain of 200 x 30 MB, s | 1.48, 1.64, 1.71 | 1.53, 1.62, 1.62 | 1.90, 1.85, 1.74 | 2.29, 2.57, 2.38 |
| 5,000-way fan-out and join, ms | 162, 213, 210 | 232, 302, 298 | 177, 177, 182 | 203, 195, 188 |
| Join of 2,000 x 1 MB, s | 0.62, 0.87, 0.78 | 1.34, 1.38, 1.27 | 1.31, 1.46, 1.32 | 0.98, 1.27, 1.15 |
| The warm-up | 1.08, 1.40, 1.33 | 1.48, 1.01, 1.31 | 1.51, 1.39, 1.48 | 2.23, 1.82, 1.75 |
| Dask collections, s: tree reduction | 0.29, 0.25, 0.23 | 0.31, 0.25, 0.47 | 0.29, 0.28, 0.23 | |
| The warm-up | 0.71, 0.45, 0.49 | 1.18, 1.16, 1.86 | 0.27, 0.29, 0.23 | |
| Matrix product | 0.73, 0.62, 0.65 | 0.79, 0.79, 1.25 | 0.69, 0.72, 0.72 | |
| The warm-up | 1.61, 1.38, 1.31 | 1.03, 1.08, 1.84 | 1.14, 1.24, 1.15 | |
| Tall-skinny QR | 0.32, 0.27, 0.46 | 0.36, 0.40, 0.67 | 0.24, 0.26, 0.23 | |
| SVD | 0.22, 0.19, 0.25 | 0.26, 0.22, 0.45 | 0.15, 0.16, 0.14 | |
| Temporal composite | 0.57, 0.50, 0.79 | 0.49, 0.55, 0.89 | 0.47, 0.47, 0.58 | |

## 1,000 idle workers

Medians of three repeats on each of three clusters, in ms. Steal time was 5 to 6% for 0.4.0, 4 to 10% for 0.3.0, and 8 to 12% for 0.2.1, whose fan-out takes 119 ms on a quiet host.

| | 0.4.0 | 0.3.0 | 0.2.1 |
|---|---|---|---|
| Fan-out of 5,000 | 266, 204, 264 | 342, 394, 261 | 305, 245, 296 |
| Its first run | **929, 915, 1,073** | 643, 567, 452 | 558, 329, 436 |
| Join of 2,000 | 106, 100, 113 | 109, 135, 87 | 78, 99, 100 |
| Submit of 30 tasks | 13.8, 8.7, 10.3 | 8.4, 10.0, 6.5 | 5.2, 4.9, 6.0 |
| Of 6,000 | 102, 118, 107 | 125, 120, 106 | 89, 86, 78 |

## Not timed on this source

Everything on separate machines. Density, executor starts, the CPU-bound mix, the scene, the backlog, twice the peak, the rates below 80% load, and the public interfaces.
