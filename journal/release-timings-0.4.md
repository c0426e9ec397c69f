# 0.4.0 against earlier releases and the peers

## The peers on capped links

Cells are slowdown p50 / p90 / p99. `--rate 1920` lasts 40 s, and the lower rates 30 s.

| Engine | `--rate` | Seed | Offered tasks/s | Runs | Slowdown | Ideal | CPU ms per task | GB | kB moved per task |
|---|---|---|---|---|---|---|---|---|---|
| Ray actors | 1920 | 1001 | 1,879 | 71 | 4.62 / 5.98 / 12.1 | 1.03 / 1.61 / 3.67 | 17.0 | 52 | 1,065 |
| | 1920 | 1002 | 1,852 | 63 | 4.37 / 6.51 / 8.31 | 1.03 / 1.61 / 2.94 | 14.1 | 53 | 630 |
| | 1920 | 1004 | 1,975 | 55 | 4.37 / 6.28 / 7.40 | 1.03 / 2.46 / 3.30 | 14.6 | 52 | 672 |
| 14% steal time | 960 | 1002 | 1,234 | 26 | 2.38 / 3.69 / 4.86 | 1.01 / 1.34 / 1.38 | 16.7 | 38 | 664 |
| | 480 | 1002 | 599 | 14 | 1.27 / 2.68 / 3.64 | 1.00 / 1.34 / 1.36 | 18.0 | 30 | 685 |
| | 240 | 1002 | 538 | 7 | 1.57 / 4.11 / 4.11 | 1.04 / 1.36 / 1.36 | 20.2 | 28 | 746 |
| **0.4.0** | 960 | 1002 | 1,234 | 26 | 1.54 / 2.98 / 3.11 | 1.01 / 1.34 / 1.38 | 12.4 | 61 | 401 |
| | 480 | 1002 | 599 | 14 | 1.29 / 2.52 / 3.15 | 1.00 / 1.34 / 1.36 | 12.5 | 50 | 280 |
| | 240 | 1002 | 538 | 7 | 1.34 / 2.72 / 2.72 | 1.04 / 1.36 / 1.36 | 10.9 | 46 | 240 |
| | 240 | 1004 | 735 | 9 | 1.66 / 2.53 / 2.53 | 1.12 / 1.45 / 1.45 | 10.5 | 48 | 212 |
| | 240 | 1001 | 190 | 7 | 1.46 / 1.87 / 1.87 | 1.08 / 1.35 / 1.35 | 17.3 | 37 | 310 |
| Fused Dask | 960 | 1002 | 1,234 | 26 | 1.79 / 4.13 / 6.49 | 1.01 / 1.34 / 1.38 | 7.3 | 24 | 564 |
| | 480 | 1002 | 599 | 14 | 1.79 / 3.31 / 4.52 | 1.00 / 1.34 / 1.36 | 8.4 | 18 | 627 |
| | 240 | 1002 | 538 | 7 | 1.76 / 2.54 / 2.54 | 1.04 / 1.36 / 1.36 | 8.3 | 16 | 664 |
| | 240 | 1004 | 735 | 9 | 1.84 / 2.44 / 2.44 | 1.12 / 1.45 / 1.45 | 6.7 | 16 | 419 |
| | 240 | 1001 | 190 | 7 | 1.49 / 2.04 / 2.04 | 1.08 / 1.35 / 1.35 | 10.3 | 12 | 494 |

## A regression that the timings found: repeated broadcasts

`benchmarks.payloads --scenarios broadcast` gives 60 MB to 5,000 readers on 200 workers. Its later runs took 1.7 to
1.9 s, against 0.8 to 1.0 s in earlier releases. A relayed transfer has the rate of its slowest upstream relay, so after
the first run the workers estimated their links at about 30 MB/s. Placement then kept every reader on the holder, and no
transfer was left to correct the estimate. Placement now uses a meter that samples only while a transfer from a holder is open.

| Four runs on one cluster | Seconds | Copies in all four |
|---|---|---|
| One meter | 1.74, 1.81, 1.58, 1.68 | 200 |
| With the direct meter | 1.75, 0.68, 0.78, 0.67 | 220 |

An estimate still does not expire, so slow direct transfers discourage moves until a task has to fetch again.

Early single runs, ms, first / later, `8ebe7ea` against 0.3.0: cluster start 795, 609; bind 20,000: 394 / 345, 307 / 261; `--help` 411, 322.

## The mix on capped links

| Seed | Engine | Slowdown | Runs of up to 100 tasks | CPU ms per task | GB | kB moved per task | Idle slot time while tasks wait | Commit ms |
|---|---|---|---|---|---|---|---|---|
| 1001 | Ideal | 1.03 / 1.61 / 3.67 | | | | | | |
| | **0.4.0** | 1.86 / 2.95 / 4.89 | 1.65 / 2.09 / 3.59 | 11.6 | 72 | 455 | 14.1% | 20 / 104 / 699 |
| | 0.3.0 | 1.78 / 3.34 / 4.50 | 1.49 / 2.11 / 2.64 | 12.5 | 60 | 495 | 15.7% | 16 / 99 / 799 |
| | Baseline | 1.63 / 3.46 / 5.08 | 1.37 / 1.89 / 2.22 | 10.6 | 62 | 701 | 13.6% | 8 / 48 / 117 |
| 1002 | Ideal | 1.03 / 1.61 / 2.94 | | | | | | |
| | **0.4.0** | 1.75 / 2.68 / 3.37 | 1.31 / 1.49 / 1.65 | 10.4 | 67 | 384 | 9.9% | 11 / 77 / 289 |
| | 0.3.0 | 1.88 / 3.50 / 6.57 | 1.46 / 2.05 / 2.28 | 12.7 | 56 | 443 | 15.4% | 23 / 115 / 464 |
| | Baseline | 1.52 / 2.84 / 4.92 | 1.25 / 1.42 / 1.42 | 7.7 | 48 | 439 | 8.4% | 4 / 18 / 58 |
| 1004 | Ideal | 1.03 / 2.46 / 3.30 | | | | | | |
| | **0.4.0** | 1.85 / 3.25 / 3.80 | 1.41 / 1.57 / 2.12 | 10.3 | 68 | 490 | 9.7% | 11 / 50 / 294 |
| | 0.3.0 | 2.67 / 5.25 / 7.29 | 1.67 / 2.67 / 3.60 | 14.0 | 64 | 638 | 21.6% | 26 / 206 / 921 |
| | Baseline | 1.79 / 4.08 / 7.19 | 1.28 / 1.52 / 1.82 | 9.1 | 55 | 533 | 11.3% | 4 / 23 / 75 |

| On seeds 1001, 1002 and 1004 | 0.4.0 | 0.3.0 | Baseline |
|---|---|---|---|
| After a kill: median first restart, less recomputation, s | 0.39, 0.09, 0.13 | 0.32, 0.79, 1.02 | 0.40, 0.10, 0.20 |
| Its maximum | 1.54, 0.75, 0.44 | 2.38, 2.21, 7.18 | 1.19, 0.80, 5.03 |
| Median delay against the ideal of a run that lost work, s | 3.8, 3.7, 3.5 | 3.2, 4.6, 8.3 | 4.3, 3.0, 5.9 |
| Its maximum | 10.9, 6.7, 6.2 | 10.4, 9.5, 16.4 | 8.1, 9.7, 9.1 |
| Mean critical path: submission and queues, ms | 2,272, 2,053, 3,258 | 2,049, 2,779, 4,899 | 2,183, 1,941, 3,160 |
| Fetches | 342, 184, 251 | 539, 179, 829 | 619, 563, 585 |
| Commits and saving | 501, 205, 304 | 747, 567, 1,021 | 176, 120, 134 |
| Recovery | 236, 111, 75 | 94, 172, 260 | 194, 251, 615 |
| The client | 194, 159, 139 | 175, 287, 302 | 74, 45, 68 |

In 0.4.0, 57%, 48% and 49% of the successors stayed with their committer.

## Single runs and throughput

Each figure is from a new cluster, after one warm-up.

| | 0.4.0 | 0.3.0 | 0.2.1 | Baseline |
|---|---|---|---|---|
| No-ops/s, thousands | 130.6, 125.4, 133.8 | 105.9, 88.7, 108.8 | 113.0, 113.1, 117.6 | 56.4, 54.5, 56.1 |
| The warm-up | 92.4, 89.4, 94.1 | 71.3, 65.5, 73.5 | 104.8, 100.9, 109.0 | 52.0, 57.0, 56.5 |
| CPU µs per no-op | 189, 197, 183 | 249, 265, 239 | 230, 224, 213 | 411, 408, 413 |
| Chain of 1,000 no-ops, s | 1.02, 1.03, 1.03 | 1.18, 1.15, 1.15 | 1.13, 1.12, 1.00 | 1.18, 1.17, 1.07 |
| The warm-up, as the cluster's first run | 1.27, 1.26, 1.18 | 1.50, 1.39, 1.40 | 1.05, 1.00, 0.98 | 1.20, 1.15, 1.09 |
| Chain of 200 x 30 MB, s | 1.62, 1.54, 1.48 | 1.62, 1.60, 1.51 | 1.89, 1.67, 1.59 | 1.70, 1.80, 1.59 |
| The warm-up | 1.60, 1.52, 1.52 | 1.77, 1.62, 1.62 | 1.73, 1.59, 1.42 | 1.81, 1.85, 1.58 |
| Its plain loop | 0.38, 0.39, 0.39 | 0.42, 0.38, 0.37 | 0.40, 0.38, 0.42 | 0.42, 0.42, 0.36 |
| 5,000-way fan-out and join, ms | 217, 195, 176 | 248, 275, 246 | 192, 195, 154 | 218, 213, 213 |
| The warm-up | 260, 198, 208 | 270, 236, 286 | 191, 190, 171 | 223, 226, 262 |
| Join of 2,000 x 1 MB, s | 1.38, 1.37, 1.27 | 1.04, 1.56, 1.00 | 0.94, 0.83, 0.80 | 1.09, 1.37, 2.15 |
| The warm-up | 1.71, 1.62, 1.59 | 1.18, 1.17, 1.23 | 1.70, 1.68, 1.61 | 2.37, 2.36, 2.15 |

## Other mixes, once each

| Mix | Engine | Slowdown | Runs of up to 100 tasks | CPU ms per task | GB | Idle slot time while tasks wait |
|---|---|---|---|---|---|---|
| Full payloads, 25 runs | Ideal | 1.02 / 1.61 / 2.16 | | | | |
| | **0.4.0** | 1.66 / 2.83 / 3.05 | 1.24 / 1.86 / 1.86 | 36.7 | 58 | 12.9% |
| | 0.3.0 | 1.62 / 3.22 / 3.48 | 1.27 / 1.61 / 1.61 | 40.8 | 60 | 16.1% |
| | 0.2.1 | 1.77 / 2.90 / 3.50 | 1.36 / 1.81 / 1.81 | 37.9 | 46 | 15.6% |
| CPU-bound, 16 runs | Ideal | 1.14 / 2.79 / 3.89 | | | | |
| | **0.4.0** | 2.02 / 3.20 / 5.58 | 2.02 / 2.39 / 2.39 | 422 | 7 | 1.6% |
| | 0.3.0 | 1.90 / 2.91 / 5.50 | 1.88 / 2.51 / 2.51 | 424 | 7 | 2.7% |
