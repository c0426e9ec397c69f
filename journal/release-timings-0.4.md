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
