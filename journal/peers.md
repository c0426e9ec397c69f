# Measuring Dask and Ray beside Caravel

A ratio against a badly configured peer means nothing, so each peer got a short search for its best
configuration. The search covered two to four configurations per engine and benchmark at most;
better ones may exist.

Dask 2027.1.0, Ray 2.61.0, a 32-core AMD EPYC VM. Every finished result was checked against a
sequential evaluation (for Dask collections, the last of each series). Neither peer makes a run or its
outputs durable. The VM's host had other tenants: † marks a run in which the virtual CPUs waited
for the host for more than 2 s per second, and ‡ one that shared the VM with another measurement.

Install `.[benchmarks]`. Prefix each peer's command with `benchmarks/isolated`, which leaves loopback
as the only network. "Fused" merges chains before submitting. "Actors" is round-robin over threaded
Ray actors, which bypasses Ray's scheduler and does not retry a lost task.

## Highest mix rate with p99 slowdown of at most 3

    python -m benchmarks.mix --duration 30 --rate RATE --seed SEED OPTIONS

| Engine | OPTIONS | Highest rate, tasks/s | Limit |
|---|---|---|---|
| Ray actors | `--engine ray-actors --workers 64 --slots 128 --clients 24 --submission-lock` | about 11,000 | 2,650 µs of CPU per task |
| Fused Dask | `--engine dask-fused --workers 8 --slots 512 --clients 4` | about 4,500 | scheduler, 220 µs per task |
| Dask | `--engine dask --workers 8 --slots 512 --clients 4` | 1,800 to 2,500 | scheduler, 400 µs per task |
| Ray tasks | `--engine ray --workers 64 --slots 8 --clients 1` | at least 1,000 | the 512 slots; more were not tried |

| Engine | RATE | SEED | Offered tasks/s | p50 | p99 | Ideal p99 |
|---|---|---|---|---|---|---|
| Ray actors ‡ | 2000 | 1 | 2,150 | 1.02 | 1.43 | 1.00 |
| Ray actors | 7000 | 1 | 6,833 | 1.02 | 1.38 | 1.00 |
| Ray actors | 9000 | 1 | 9,177 | 1.07 | 1.59 | 1.00 |
| Ray actors | 11500 | 3 | 10,972 | 1.39 | 2.74 | 1.01 |
| Ray actors | 11500 | 2 | 11,380 | 2.26 | 4.48 | 1.02 |
| Ray actors | 11500 | 1 | 11,934 | 2.09 | 3.81 | 1.01 |
| Ray actors | 15000 | 1 | 15,840 | 5.31 | 8.75 | 1.07 |
| Fused Dask ‡ | 2000 | 1 | 2,150 | 1.25 | 2.05 | 1.01 |
| Fused Dask | 3500 | 1 | 3,433 | 1.26 | 2.22 | 1.02 |
| Fused Dask | 4500 | 2 | 4,422 | 1.37 | 2.42 | 1.03 |
| Fused Dask | 4500 | 1 | 4,444 | 1.68 | 2.96 | 1.02 |
| Fused Dask | 4500 | 3 | 4,571 | 1.28 | 2.57 | 1.08 |
| Fused Dask ‡ | 15000 | 1 | 15,840 | 18.6 | unfinished | 9.27 |
| Dask ‡ | 1500 | 1 | 1,828 | 1.53 | 2.27 | 1.00 |
| Dask ‡ | 2500 | 1 | 2,490 | 1.98 | 4.29 | 1.01 |
| Ray tasks ‡ | 800 | 1 | 1,017 | 1.65 | 2.98 | 2.98 |

At the peak, Ray actors completed 9,850 tasks/s from the first arrival to the last result. Fused Dask
had 162 of 378 runs unfinished 45 s after the arrivals ended; its 4,096 slots are also too few there.
Seeds 1 and 2 at 11500 waited for the host about six times as long as seed 3, so 11,000 may be slightly low.
Thirty seconds of arrivals favor an engine near saturation, because its backlog has no time to grow.

## No-op throughput

    python -m benchmarks.throughput --engine ENGINE OPTIONS

| ENGINE | OPTIONS | Tasks/s, median of 3 (range) |
|---|---|---|
| `ray-actors` | `--workers 24 --slots 2 --clients 24 --streams 2 --runs 144 --submission-lock` | 21,034 (20,854 to 21,459) |
| `dask-fused` | `--workers 8 --slots 1 --streams 2 --runs 48` | 9,736 (8,567 to 9,931); 10,361 once on 16 workers |
| `ray` | `--workers 24 --slots 1 --clients 6 --streams 2 --runs 48 --submission-lock` | 9,493 (8,503 to 10,256) |
| `dask` ‡ | `--workers 8 --slots 1 --streams 1 --runs 16` | 2,462 (2,454 to 3,118) |

## Single runs

Seconds, median of 3 (range) after a warm-up. Caravel is commit b38a2a9 from here on.

    python -m benchmarks.single_runs --engine ENGINE --workers 4 --slots 8

| Graph | Caravel | Ray tasks | Fused Dask | Others |
|---|---|---|---|---|
| 1,000 no-ops in a chain | 1.08 (1.01-1.20) | 2.16 (2.15-2.19) | **0.11** (0.10-0.11) | actors (16 x 2) 1.27, Dask ‡ 6.33 |
| 200 x 30 MB chain | 1.64 (1.60-1.64) | 1.99 (1.99-2.04) | **0.52** (0.45-0.52) | Dask ‡ 1.29, plain loop 0.46 |
| 5,000-way fan-out | **0.24** (0.23-0.26) | 1.09 (1.02-1.11) | 2.02 (1.99-2.13) | actors (16 x 2) 1.45 |
| 2,000 x 1 MB fan-in | 1.37 (1.31-1.40) | **0.61** (0.60-0.61) | 2.13 (1.97-2.33) | `--ray-nodes 4` 2.93 (2.00-3.10) |

Dask passes objects between threads, where Caravel serializes, hashes and commits each output.
Ray on one node reads a fan-in from one shared object store, where Caravel's workers use sockets.

## The map pipeline on 10,980 x 10,980 pixels

    PYTHONPATH=examples python -m benchmarks.scene --engine ENGINE --workers W --slots S

| Engine, W x S | Tiles of 512 | Tiles of 1,024 |
|---|---|---|
| Sequential | 6.4 | 5.7 |
| Caravel, 4 x 8 | **1.95** (1.92-1.97) | 2.12 (2.07-2.28) |
| Caravel, 1 x 32 | | 1.92 (1.89-2.00) |
| Ray tasks, 32 processes | 2.25 (2.24-2.37) | 1.92 (1.87-2.03) |
| Fused Dask, 8 x 4, stealing | 2.75 (2.72-2.87) | 1.64 (1.62-1.72) |
| Fused Dask, 4 x 8 | 3.65 (3.40-3.74) | **1.61** (1.60-1.65) |
| Fused Dask, 1 x 32 | | 2.67 (2.54-2.70) |

At commit 17c0b98 Caravel took 4.5 to 4.8 s. Of that, 1.9 s went to committing the 241 MB output on
three replicas that share one disk, 0.3 s to reading it back, and about 1 s to queueing. Huge pages and
size-aware stealing came in between, but the later VM also had its memory touched in advance, so the
gain cannot be attributed to either.

## Dask collections

    python -m benchmarks.dask_workloads --engine ENGINE --workers 4 --slots 8

| Workload | Caravel | Dask, stealing | Ratio |
|---|---|---|---|
| Tree reduction | 0.45 (0.45-0.47) | 1.55 (1.53-1.61) | 3.4 |
| Matrix product | 0.73 (0.72-0.74) | 0.87 (0.86-0.96) | 1.2 |
| Tall-skinny QR | 0.43 (0.39-0.46) | 0.97 (0.94-0.99) | 2.3 |
| SVD | 0.35 (0.33-0.35) | 0.52 (0.50-0.52) | 1.5 |
| Temporal composite | 0.74 (0.72-0.79) | 1.68 (1.61-1.86) | 2.3 |

In an earlier trace (†) the matrix product's tasks alone took 0.48 s per slot, which leaves a scheduler
little to gain. The SVD sent 596 of its 807 MiB of outputs to other workers.

## Full payloads

    python -m benchmarks.mix --engine ENGINE --workers 32 --slots 8 --scale 1 --seed 3 \
        --fault none --rate RATE --duration DURATION

All three rates submit the same 8 runs (8,747 tasks), so p99 is the slowest run. Among seeds 1 to 8,
seed 3 comes closest to the nominal rate. Cells are p50 / p99 of one measurement.

| RATE, DURATION | Ideal | Caravel | Fused Dask, stealing | Ray tasks, 1 node, `--clients 1` | Ray actors |
|---|---|---|---|---|---|
| 200, 45 | 1.01 / 1.54 | 1.57 / 3.62 | 1.26 / 3.95 | 1.32 / 3.96 | |
| 300, 30 | 1.01 / 1.54 | 1.96 / 4.31 | 1.70 / 4.89 | 1.63 / 4.54 | 9.19 / 11.4 |
| 450, 20 | 1.00 / 1.88 | 2.40 / 4.38 | 2.32 / 5.18 | 2.27 / 4.15 | |
| CPU ms per task | | 71 to 76 | 52 to 57 | 65 to 73 | 96 |
| Peak GB | | 91 to 92 | 96 to 99 | 67 to 76 | 87 |

The three engines are level, and none reaches a p99 of 3. A large run fills all 256 slots whatever the
mean rate, and 602 tasks/s at 70 ms each need 42 cores. Caravel kept 32 to 35% of edge bytes local.

## Settings, and wrong guesses

- "Stealing" is `--work-stealing`: Dask's defaults for work stealing and
  worker saturation (1.1). With full payloads it gave 1.70 / 4.89 against
  1.91 / 4.99. On the scaled mix, work stealing alone raised Dask's p99 from 2.27 to 3.94 (‡).
- Caravel's executors keep freed heap memory, so the peers got `MALLOC_MMAP_MAX_=0` and
  `MALLOC_TRIM_THRESHOLD_`: 200000000 for full payloads and the "stealing" rows, 1000000000 for the other
  scene and single runs except unfused Dask's. Its effect was not measured separately. The first value is
  now the default.
- Dask places a task where its inputs are, unless its group is twice the cluster's thread count.
  `engines/dask_graph.py` therefore names layers and marks fan-outs as data producers. It also fuses
  without the alias task that `fuse_linear_task_spec` adds. The conversion is timed.
- Dask does better with few workers and many threads: at 3,225 tasks/s (†‡) p99 was 3.24 on 8 x 512,
  3.94 on 16 x 256 and 5.78 on 32 x 64.
- We expected the best peer to hold about 5,000 tasks/s. Ray actors hold twice that. With 16 clients
  at 8,095 tasks/s (†), 32 x 256 gave a p99 of 3.21, and 128 x 48 without the submission lock 3.36.
- Ray's worker processes belong to one client. Eight clients that each waited for all their processes
  did not start within 40 s, so clients now start in turn.
- The first full-payload run of Caravel (17c0b98, †) gave 7.8 / 13.4 at 154 ms per task. It ran first
  in a new VM and so paid for the first touch of 90 GB. The later VMs had memory touched in advance.
- The sequential reference held whole layers of payloads, up to 75 GB at full scale. It now keeps one
  word per payload.

## Corrections from a review of the benchmarks

Two published ratios had used a weaker Dask than this search found. The matrix product's 1.3 lacked the allocator
settings, and is 1.0 to 1.1 with them. Fused Dask runs 12,200 to 13,400 no-ops per second on 10 workers, against
9,900 on 8. With those allocator settings and on a quiet host, Ray actors also passed at 11,700 tasks/s. Fused
Dask passed at 5,300 with p99 1.92, and was not tried higher.
