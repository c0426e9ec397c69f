# 0.4.0 against earlier releases and the peers

## Method

`bb3216a` alternated with 0.3.0 (`89e159e`), 0.2.1 (`741dd7c`) and the baseline (`fcb3125`) on idle 32-core AMD EPYC VMs, after
`benchmarks.touch_memory 80`. Of the later fixes, only graph building was timed, once, at `3ef52ba`: 6,000 tasks took as long as before. The earlier versions ran 0.3.0's harness with today's workloads.
[docs/performance.md](../docs/performance.md) has the commands. No change was tuned on these seeds. Seeds 1001, 1002 and 1004 offer 78 to 82%
of the slots on capped links, where 1003 offers 68%. Seed 1005 was chosen for its 80% in the other mixes, before any result. Steal time was at most 3% unless stated.
No result was wrong. Three figures with slashes are p50 / p90 / p99. Each p99 is the slowest of fewer than 100 runs.

## What got worse

| | 0.4.0 | 0.3.0 | 0.2.1 | Baseline |
|---|---|---|---|---|
| Capped links: [memory](#where-the-memory-goes), GB | 67-72 | 56-64 | | 48-62 |
| Slowdown on seed 1001, p50 / p99. 0.4.0 ran first on its VM. | 1.86 / 4.89 | 1.78 / 4.50 | | 1.63 / 5.08 |
| Median slowdown on the other two | 1.75, 1.85 | 1.88, 2.67 | | 1.52, 1.79 |
| Small runs' p99 | 3.59, 1.65, 2.12 | 2.64, 2.28, 3.60 | | 2.22, 1.42, 1.82 |
| Largest delay after a kill on seed 1001, s | 10.9 | 10.4 | | 8.1 |
| CPU ms per task | 10.3-11.6 | 12.5-14.0 | | 7.7-10.6 |
| Median commit, ms | 20, 11, 11 | 16, 23, 26 | | 8, 4, 4 |
| Join of 2,000 x 1 MB, s; its first run | 1.37; 1.62 | 1.04; 1.18 | 0.83; 1.68 | 1.37; 2.36 |
| A cluster's first no-ops/s, thousands | 92 | 71 | 105 | 57 |
| Its first chain, s; its first fan-out and join, ms | 1.26; 208 | 1.40; 270 | 1.00; 190 | 1.15; 226 |
| [Fan-out on 1,000 workers](wide-fan-outs.md#results), ms; its first run | 170; 361-434 | 294; 383-414 | 119; 151-156 | |
| The join there, ms | 73 | 81 | 69 | |
| Full payloads, once: p50; small runs' p99; GB | 1.66; 1.86; 58 | 1.62; 1.61; 60 | 1.77; 1.81; 46 | |
| CPU-bound mix, once: p50 / p99 | 2.02 / 5.58 | 1.90 / 5.50 | | |
| The slowest of one user's backlog of wide runs | 6.8-7.1 | 6.2-6.4 | 4.7-5.5 | |
| `bind` with Dask and pandas imported, µs | 17, 30, 30 | 13, 22, 14 | | |
| 3,000 tasks that pass dataclasses, ms | 358, 555, 565 | 356, 454, 374 | | |
| `caravel status` of 5,000 tasks, ms | 474, 610, 647 | 348, 388, 516 | | |
| Import of the client, ms | 215, 306, 298 | 195, 288, 219 | | |
| Start of a local cluster, ms | 795, 907, 844 | 609, 872, 811 | | |

The first run of a bag, of tasks that print and of a 1 MB result also took 3 to 65 ms longer in each pair. The join's cause was not found.
In a process by itself, `bind` took 13 to 20 µs in both versions, so most of its difference is unexplained too.
[On a busy host](#on-a-busy-host), more figures were worse, and could not be repeated.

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

### Where the memory goes

Into more executors. An eighth of this mix (16 workers, runs of up to 750 tasks, no kills) ran twice per version on a busy machine.
At its peak, 0.4.0 had 7.4 and 7.2 GB of proportional set size, and 0.3.0 had 6.1 both times. Below the templates' spawners were 543 and 518 processes with 3.0 and 2.9 GB of
anonymous memory, against 235 and 295 with 1.8 GB. That is nearly the whole difference, although each process is smaller.
The limit for idle executors is unchanged, but it omits the clients' spawners and the executors that are [started early](executor-start.md) for queued tasks.
Their shares were not separated, and nothing was changed.

## The peers, and lower rates

A rate passes if p99 is within twice the ideal's on all three seeds. Each engine went down from `--rate 960`, for 30 s each, and left a rate at its first failure.

| Engine | `--rate` | Seed | Offered tasks/s | Runs | Slowdown | Ideal | CPU ms per task | GB | kB moved per task |
|---|---|---|---|---|---|---|---|---|---|
| Ray actors | 1920 | 1001 | 1,879 | 71 | 4.62 / 5.98 / 12.1 | 1.03 / 1.61 / 3.67 | 17.0 | 52 | 1,065 |
| | 1920 | 1002 | 1,852 | 63 | 4.37 / 6.51 / 8.31 | 1.03 / 1.61 / 2.94 | 14.1 | 53 | 630 |
| | 1920 | 1004 | 1,975 | 55 | 4.37 / 6.28 / 7.40 | 1.03 / 2.46 / 3.30 | 14.6 | 52 | 672 |
| | 960 | 1002, with 14% steal time | 1,234 | 26 | 2.38 / 3.69 / 4.86 | 1.01 / 1.34 / 1.38 | 16.7 | 38 | 664 |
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

Of four earlier runs at `--rate 1920`, only p50 / p99 were kept. Dask had 2.28 / 7.1, 2.48 / 14.6 and 2.46 / 12.3. Ray actors had
3.58 / 6.9 on seed 1001, also with 32 x 32 threads. That run's other options are lost, and may have been better than those above.

The highest passing rates are 1,900 tasks/s for 0.4.0, 490 for Dask and none for Ray. **That ratio of 3.9 is not one of capacities.** We expected every rate below a passing one
to pass. But the ideal's p99 grows with the load faster than ours, so 0.4.0 fails at 599 and 1,234 tasks/s. At the lowest rate, Dask's p99 is lower on two seeds.

The peers' figures for no-ops, single runs, the scene and Dask collections are [from 0.2.1's timings](figures-0.2.1.md), with the same versions of Dask and Ray.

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
| Scene, tiles of 1,024, on two VMs, s | 2.17, 2.08, 1.66 | 2.16, 2.15, 1.87 | | |
| The warm-up | 2.87, 2.81, 2.35 | 2.65, 2.98, 2.48 | | |

An earlier pair had 136,200 no-ops/s against 0.3.0's 87,600, and single runs of 1.06, 1.55, 0.20 and 1.44 s against 1.17, 1.70, 0.29 and 1.28.

| Dask collections on one cluster, s: first run; two more | `5165234` | 0.2.1 |
|---|---|---|
| Tree reduction | 1.38; 0.37, 0.39 | 0.42; 0.36, 0.37 |
| Matrix product | 1.13; 0.71, 0.71 | 1.41; 0.77, 0.79 |
| Tall-skinny QR | 0.51; 0.39, 0.41 | 0.39; 0.36, 0.38 |
| SVD | 0.34; 0.25, 0.25 | 0.30; 0.23, 0.23 |
| Temporal composite | 0.86; 0.80, 0.94 | 0.80; 0.78, 0.81 |

**Four of the five are 6 to 10% slower than in 0.2.1,** and a cluster's first one by a second.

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

## A backlog

`--scenario backlog` on 48 workers and 12 cores of a shared machine, so only a guide. 0.4.0 is `3ef52ba`. There are 19 runs, and the ideal is 1.05 / 5.21 / 5.47.

| | 0.4.0 | 0.3.0 | 0.2.1 |
|---|---|---|---|
| Other users' small runs, p50 | 1.07, 1.08, 1.07 | 1.10, 1.10, 1.11 | 1.14, 1.11, 1.10 |
| Their p99 | 1.16, 1.18, 1.14 | 1.20, 1.22, 1.19 | 1.20, 1.19, 1.26 |
| p99 of all runs | 7.02, 7.14, 6.83 | 6.30, 6.39, 6.23 | 5.53, 4.68, 4.79 |
| Idle slot time while tasks wait, % | 1.8, 1.9, 1.9 | 3.9, 3.1, 2.7 | 1.3, 0.9, 1.0 |

## The public interfaces

Ordinary calls that no change was tuned to, on 4 workers x 8 slots. Cells are ms, as first call/median of the later ones, for three clusters.
The first pair had `5165234`. The other two ran on a slower VM.

| | 0.4.0 | 0.3.0 |
|---|---|---|
| Import the client | 212/215, 299/306, 301/298 | 206/195, 278/288, 220/219 |
| Start a local cluster | 795, 907, 844 | 609, 872, 811 |
| Connect | 1.6, 1.4, 1.4 | 1.1, 1.3, 1.4 |
| A run of one task | 1071/6.5, 1690/8.7, 1511/8.8 | 1111/6.0, 1465/8.1, 1630/8.9 |
| Of 30 tasks | 29/9.3, 25/11.7, 12.8/13.4 | 8.4/9.0, 14.1/15.2, 14.3/15.0 |
| Bind 20,000 tasks | 394/345, 628/598, 645/608 | 307/261, 489/434, 545/270 |
| Run them | 603/551, 803/824, 811/851 | 927/725, 1027/1029, 971/1019 |
| 2,000 tasks that print | 241/180, 296/266, 309/276 | 179/305, 231/378, 263/325 |
| A result of 1 MB | 47/18.5, 51/22, 50/24 | 38/19.1, 48/22, 37/19.1 |
| Of 100 MB | 317/307, 357/415, 377/394 | 321/348, 344/424, 380/383 |
| 300 results of 200 kB | 381/355, 484/436, 487/432 | 435/358, 571/447, 602/516 |
| An argument of 48 MB | 322/306, 418/384, 350/375 | 331/348, 385/388, 393/403 |
| Pass 50,000 dicts | 668/596, 742/1111, 1252/1168 | 648/620, 1062/908, 956/1093 |
| 200 dataframes, each aggregated | 200/140, 228/195, 284/232 | 170/151, 211/170, 260/219 |
| 3,000 tasks that pass dataclasses | 335/358, 502/555, 527/565 | 325/356, 454/454, 472/374 |
| Dask array of 4 chunks | 111/22, 66/25, 73/23 | 54/20, 70/25, 66/25 |
| Of 400 chunks | 612/457, 541/503, 661/595 | 896/699, 731/613, 910/934 |
| Dask dataframe: group | 1002/352, 1360/370, 1225/330 | 915/308, 1264/330, 1222/363 |
| Shuffle | 420/426, 484/526, 603/601 | 657/695, 802/736, 951/779 |
| Dask bag | 150/101, 178/97, 178/100 | 125/88, 127/108, 128/112 |
| 1,000 `delayed` calls | 393/315, 500/319, 590/341 | 331/353, 561/614, 637/663 |
| `caravel --help` | 466/411, 448/516, 468/519 | 323/322, 525/534, 389/535 |
| `submit --wait`, 10 tasks | 744/542, 879/617, 850/696 | 555/461, 883/726, 868/688 |
| `status` | 456/517, 507/528, 524/476 | 368/403, 573/430, 543/539 |
| `result` | 393/388, 501/514, 419/512 | 363/389, 526/556, 544/544 |
| `logs` | 364/363, 519/524, 483/519 | 373/328, 534/536, 552/548 |
| `submit --wait`, 5,000 tasks | 907/942, 1229/1160, 1184/1212 | 804/834, 1373/1255, 1191/1168 |
| `status` | 540/474, 644/610, 530/647 | 386/348, 377/388, 404/516 |
| `result` | 407/405, 545/553, 580/563 | 395/363, 412/556, 608/571 |
| `logs` | 416/454, 597/606, 606/557 | 409/388, 638/612, 620/597 |
| `runs` | 431/484, 569/560, 549/555 | 447/459, 690/587, 631/609 |
| `nodes` | 449/448, 552/567, 584/543 | 455/414, 595/586, 652/578 |
| Close the cluster | 549, 727, 761 | 572, 830, 767 |

In the first pair, a command imported 656 modules instead of 583, and the garbage collector traversed them all. `gc.freeze()` after the
imports cut its CPU time from 0.77 to 0.54 s, against 0.68 for 0.3.0 (medians of 15, on a busy machine). Disabling the collector during the imports gained no more.

## On a busy host

The last VM lost much of its CPU time to other tenants for six minutes. Each figure is from one cluster, and versions had different steal times, so they do not compare.

| | 0.4.0 | 0.3.0 | Other |
|---|---|---|---|
| **`benchmarks.latency --repeats 3`**: steal time | 18% | 23% | Baseline, 14% |
| Start of 8,000 executors, s | 7.2 | 15.7 | 19.7 |
| Fan-out of 5,000, ms | 538 (537-655) | 562 (493-906) | 1,667 (1,650-1,892) |
| Join of 2,000 | 193 (162-241) | 128 (128-142) | 127 (120-149) |
| Submit of 30; of 6,000 tasks | 7.3; 135 | 8.3; 117 | 4.0; 82 |
| **`--scenario backlog`**, 128 workers, 4 shards, 12 s: steal time | 22% | 19% | 0.2.1, 2% |
| All runs; the ideal is 1.01 / 4.38 / 5.91 | 1.71 / 5.86 / 10.6 | 2.05 / 4.49 / 8.31 | 1.11 / 3.25 / 4.46 |
| Other users' small runs | 1.69 / 2.12 / 2.39 | 1.99 / 2.80 / 3.47 | 1.10 / 1.26 / 1.45 |
| CPU ms per task; GB | 8.9; 15 | 9.8; 15 | 2.2; 6 |
| **`benchmarks.executors --runs 100`**: steal time | 1% | 5% | |
| First run on a new cluster; of two further users, s | 3.28; 0.72, 0.67 | 4.26; 1.41, 1.58 | |
| A new executor's CPU ms: NumPy; xarray and scikit-learn | 14.6; 21.0 | 12.4; 29.3 | |
| **The default of `benchmarks.mix`**, for 15 s: steal time | 39% | | |
| Runs unfinished 60 s later, at 6,818 tasks/s | 62 of 99 | | |

That mix got 8 cores on average. At [7 ms per task](density.md) it needs 48, so it would also miss on an idle host.
The performance page therefore takes these benchmarks from earlier commits on idle hosts: [fan-outs](wide-fan-outs.md#results) (`ae290a3`),
[density](density.md) (`31260f5`) and [executor starts](executor-start.md).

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

## Not timed

- Three alternating runs of full payloads, the CPU-bound mix, Dask collections and the benchmarks of the busy host. Of these, the baseline ran only `benchmarks.latency`.
- Full payloads without touched memory, and the peers on today's mix with full payloads.
- Twice the peak for 60 s, the highest rate over five minutes, rates above 1,975 tasks/s on capped links, and the edit loop.
