# 0.3.0 against 0.2.1 and the baseline

## Method

`865f314` alternated with 0.2.1 (`741dd7c`) and the baseline (`fcb3125`) on idle 32-core AMD EPYC VMs, after
`benchmarks.touch_memory 100`. The fixes after `865f314` were not timed. All three used that commit's `benchmarks/`,
with one import path changed for the baseline, and their own `examples/`. [figures-0.3.0.md](figures-0.3.0.md)
has the commands. Steal time was at most 1%, except for 4% in the baseline's first no-op run. No run failed or was wrong.

## The mix on capped links

The seeds were chosen before any result. Seed 301 offers 3,145 tasks/s, where the slots allow about 2,400. The ideal
scheduler's order does not minimize the median, so an engine can have a lower one under overload. Seed 303 ran on a
second VM, and Dask on a third, without alternation.

| Seed | Engine | p50 | p90 | p99 | Runs of up to 100 tasks, p50 / p99 | CPU ms per task | GB | Commit ms, p50 / p99 / maximum |
|---|---|---|---|---|---|---|---|---|
| 301 | Ideal | 3.27 | 5.90 | 9.48 | | | | |
| | 0.3.0 | 3.50 | 8.94 | 22.6 | 2.04 / 4.07 | 12.2 | 61 | 26 / 802 / 57,255 |
| | 0.2.1 | 2.14 | 9.47 | 22.6 | 1.33 / 2.00 | 6.5 | 44 | 7 / 129 / 885 |
| | Baseline | 7.00 | 11.6 | 20.4 | 7.00 / 13.3 | 5.5 | 52 | 3 / 28 / 124 |
| | Fused Dask | 2.63 | 16.4 | 25.7 | 2.09 / 3.09 | 5.6 | 26 | |
| 302 | Ideal | 1.07 | 1.75 | 3.97 | | | | |
| | 0.3.0 | 1.85 | 3.20 | 4.49 | 1.55 / 2.54 | 11.2 | 59 | 11 / 514 / 5,463 |
| | 0.2.1 | 1.82 | 4.00 | 6.10 | 1.52 / 2.74 | 7.5 | 54 | 7 / 303 / 1,248 |
| | Baseline | 1.68 | 3.91 | 7.09 | 1.57 / 2.21 | 7.5 | 54 | 4 / 39 / 181 |
| | Fused Dask | 2.54 | 4.77 | 8.53 | 1.79 / 3.73 | 6.6 | 22 | |
| | An earlier pair: `78d94e0` | 2.08 | 3.88 | 5.22 | 1.69 / 2.73 | 12.5 | 60 | 20 / 671 / 3,824 |
| | and 0.2.1 | 1.83 | 4.00 | 5.87 | 1.60 / 2.88 | 8.1 | 55 | 8 / 314 / 1,278 |
| 303 | Ideal | 1.01 | 1.40 | 3.47 | | | | |
| | 0.3.0 | 1.44 | 2.78 | 4.65 | 1.25 / 2.20 | 11.6 | 53 | 11 / 489 / 2,427 |
| | 0.2.1 | 1.47 | 2.83 | 4.48 | 1.23 / 2.83 | 8.0 | 44 | 8 / 328 / 1,764 |
| | Baseline | 1.44 | 2.87 | 5.36 | 1.18 / 2.09 | 7.8 | 42 | 4 / 74 / 287 |
| | Fused Dask | 1.69 | 3.36 | 6.11 | 1.33 / 4.80 | 5.9 | 22 | |

On seeds 302 and 303, workers use 3.7 ms per task instead of 5.2 to 5.3, but executors and the kernel use 7.0 to 7.3
instead of 1.7 to 1.9. Seed 302 started 24,151 [executors](executor-cost.md), and kept about 22 of the 32 cores busy.
Fetches take 140 to 245 ms less of a mean critical path, and commits and the client 160 to 240 ms more.

**Unexplained:** on seed 301, one task was committed 57 s after it finished, and the worst run that lost work was
delayed by 54 s, against 32 s in 0.2.1. No log was kept.

| After a kill, s, on seeds 301, 302 and 303 | 0.3.0 | 0.2.1 | Baseline |
|---|---|---|---|
| Median first restart, less recomputation | 1.43, 0.46, 0.58 | 0.28, 0.10, 0.27 | 0.45, 0.12, 0.11 |
| Largest delay against the ideal of a run that lost work | 53.5, 9.7, 6.7 | 31.6, 11.6, 8.7 | 30.1, 7.5, 9.6 |

## Single runs and throughput

Each figure is from a new cluster, after one warm-up.

| | 0.3.0 | 0.2.1 | Baseline |
|---|---|---|---|
| No-ops/s, thousands | 99.6, 99.9, 91.7 | 115.5, 115.5, 114.2 | 50.4, 57.0, 58.7 |
| The warm-up | 75.7, 77.3, 62.9 | 106.6, 106.9, 110.9 | 47.3, 56.3, 57.0 |
| CPU µs per no-op | 237, 248, 269 | 222, 225, 227 | 412, 401, 395 |
| Chain of 1,000 no-ops, s | 1.10, 1.17, 1.26 | 1.09, 1.02, 1.03 | 1.20, 1.08, 1.10 |
| Chain of 200 x 30 MB, s | 1.59, 1.67, 1.72 | 1.53, 1.58, 1.47 | 1.78, 1.67, 1.75 |
| Its plain loop | 0.35, 0.38, 0.50 | 0.38, 0.39, 0.38 | 0.37, 0.37, 0.37 |
| 5,000-way fan-out and join, s | 0.22, 0.21, 0.34 | 0.16, 0.15, 0.14 | 0.21, 0.21, 0.24 |
| Scene, tiles of 1,024, s | 1.87, 1.85, 1.84 | 2.19, 2.22, 2.19 | 2.20, 2.13, 2.32 |
| The warm-up | 2.39, 2.63, 2.63 | 2.44, 2.26, 2.07 | 2.47, 2.32, 2.42 |

## Measured once

- **The CPU-bound mix.** Seed 301 offered 106 tasks/s where 74 complete, so it says nothing about the intended 80% load.
  p50 / p90 / p99 were 3.37 / 11.7 / 18.8, against 4.13 / 14.0 / 26.0 for 0.2.1 and 3.76 / 6.78 / 7.93 for the ideal.
- **1,000 workers on one machine**, 0.3.0 only, at 2,347 tasks/s: 1.18 / 1.57 / 1.72 over 30 runs, with an ideal of 1.00.
  [15,000 tasks/s do not complete](executor-cost.md#1000-workers-on-one-machine).

Not timed: full payloads, the highest sustained rate, twice the peak, and Ray.

## The two anomalies of 0.2.1

Neither is explained. The drain failures [did not recur](recovery-delay.md#the-stalled-drain) in either release. The
fault harness's p99 of 21.8 came from the peak rate on one machine, which 0.3.0 cannot run; it was
[repeated only with fewer workers](release-check-0.3.md).
