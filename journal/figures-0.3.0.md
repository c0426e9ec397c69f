# The figures of 0.3.0

This was the performance page of that release. [docs/performance.md](../docs/performance.md) has the current figures.

A run's **slowdown** is the time from its scheduled arrival until its outputs are durable, divided by
max(critical path, work / slots). **Ideal** is the slowdown under a central scheduler with no costs, on the same
arrivals.

The **mix** has Poisson arrivals from 900 users, and runs of 30 to 6,000 tasks that sleep for 50 to 800 ms. Its
graphs include tile chains, wide joins, shuffles and two WfCommons traces (set `CARAVEL_TRACES` to their
directory). Tasks pass arrays of 1 to 60 MB times `--scale`. Every result is checked.

Unless stated, figures are from an idle 32-core VM with 128 GB and Python 3.11, with default settings: three
replicas per shard, and fsync. To repeat them, install `.[benchmarks]` and iproute2, and first run
`python -m benchmarks.touch_memory 100`, since a VM's first use of a page is slow. Run Dask and Ray
(`--engine`) through `benchmarks/isolated`, which leaves them no route out of the machine. Neither saves its results.

## Does it hold the peak on separate machines?

It holds the rate, but p99 slowdown is 2.8 to 6.8 times the ideal's, and the goal is 1.3.

1,000 workers x 8 slots ran on 250 VMs of 4 cores, and 8 shards on four VMs of 8 cores, with encryption. The load was 15,000 tasks/s for
150 s, and a worker was killed every 10 s. Plain TCP gave 270 MB/s per VM, and from 77 to 496 on single ones. That is 0.056 of 10 GbE per
worker, so the payload scale is 0.056. The VMs' processors vary by up to a factor of 2, and also run the network's tunnel.

| Slowdown, p50 / p99 | Seed 401 | Seed 402 | Seed 403 |
|---|---|---|---|
| **0.3.0**, about 2,000 runs each | **1.62 / 4.73** | **1.52 / 4.89** | **3.59 / 11.3** |
| Ideal | 1.00 / 1.71 | 1.00 / 1.31 | 1.00 / 1.65 |
| 0.3.0, the runs of the first 50 s | 1.57 / 4.33; repeated alone, 1.94 / 4.21 | 1.43 / 3.78 | 2.60 / 8.35 |
| 0.2.1, only those runs | 2.13 / 6.88 | 1.69 / 4.74 | 2.69 / 14.7 |

No result was wrong. One of the 5,968 runs, on seed 402, was unfinished after 114 s. A deadlock that could cause this has since been fixed,
and the measurement has not been repeated. [The journal](whole-peak.md) has the profile, other faults and unscaled payloads.

```sh
python -m benchmarks.link_rate PEER... --start-time TIME         # on all worker machines at once
caravel worker --count 4 --slots 8 --memory-limit 2GiB --name worker-$MACHINE &
# On each worker and store machine. Together, the worker machines kill at 5, 15, ... 145 s.
python -m benchmarks.scale_out measure $! --start-time TIME --duration 150 --kill-at 5 --output machine.json
python -m benchmarks.scale_out load --cluster cluster.toml --workers 1000 --rate 15000 --scale 0.056 --seed 401 \
    --start-time TIME --duration 150 --machine-index 0 --machine-count 2 --output load.json
python -m benchmarks.scale_out report --link-mb-per-s 270 */*.json
```

## How does it compare with Dask and earlier releases?

128 workers x 8 slots share one machine, each on a link of 500 Mbit/s. Only Caravel has encryption, and a worker
killed every 10 s. A cell is one measurement of 59 to 82 runs, so p99 is the slowest run.

```sh
benchmarks/isolated python -m benchmarks.mix --workers 128 --rate 1920 --link-mbit 500 --scale 0.05 \
    --duration 40 --seed 302    # for Dask, add --engine dask-fused --work-stealing --clients 4
```

| Slowdown, p50 / p99 | Seed 303: 1,641 tasks/s | Seed 302: 1,947 | Seed 301: 3,145, an overload | CPU ms per task | GB |
|---|---|---|---|---|---|
| **0.3.0** | 1.44 / 4.65 | 1.85 / 4.49 | 3.50 / 22.6 | 11.2-12.2 | 53-61 |
| Ideal | 1.01 / 3.47 | 1.07 / 3.97 | 3.27 / 9.48 | | |
| 0.2.1 | 1.47 / 4.48 | 1.82 / 6.10 | 2.14 / 22.6 | 6.5-8.0 | 44-54 |
| The baseline, `fcb3125` | 1.44 / 5.36 | 1.68 / 7.09 | 7.00 / 20.4 | 5.5-7.8 | 42-54 |
| Dask 2027.1.0, with fused chains | 1.69 / 6.11 | 2.54 / 8.53 | 2.63 / 25.7 | 5.6-6.6 | 22-26 |

Within capacity, Dask's p99 is 1.3 to 1.9 times Caravel's. Against 0.2.1, p99 is better on only one seed, and the
median is worse under overload. The goal of p50 1.15 is missed, and that of 1.25 times the ideal's p99 is met once.
[The journal](release-timings-0.3.md) has every run.

## What does a task cost?

More than in 0.2.1. These are medians of three alternating runs, with 0.3.0's range.

| | 0.3.0 | 0.2.1 | `fcb3125` |
|---|---|---|---|
| No-op tasks/s | 99,600 (91,700-99,900) | 115,500 | 57,000 |
| Chain of no-ops, ms per hop | 1.17 (1.10-1.26) | 1.03 | 1.10 |
| Chain of 30 MB arrays, ms per hop over a plain loop | 6.2 (6.1-6.5) | 5.8 | 6.9 |
| 5,000-way fan-out and join, s | 0.22 (0.21-0.34) | 0.15 | 0.21 |

```sh
python -m benchmarks.throughput --runs 320 --repeats 1
python -m benchmarks.single_runs --workers 4 --slots 8 --repeats 1
```

Put consecutive steps that take only milliseconds in one task.

An executor serves only one client, and starting one takes [10 to 19 ms of CPU](executor-cost.md). The mix
starts about 0.3 per task. **So one machine no longer holds 1,000 workers at 15,000 tasks/s**, as it did with 0.2.1.
With eight users it sustains about 3,000. At 2,350, one measurement had slowdown 1.18 / 1.72, at 7.7 ms of CPU per task and 50 GB:

```sh
python -m benchmarks.mix --workers 1000 --rate 2000 --scale 0.001 --mix uniform --one-user-per-client \
    --duration 20 --seed 302
```

## How fast is real code?

| | 0.3.0 | 0.2.1 |
|---|---|---|
| Maps of a scene of 10,980 x 10,980 pixels, saved and read, s; sequentially about 8 | 1.85 (1.84-1.87) | 2.19 (2.19-2.22) |
| The same as a cluster's first run | 2.63 (2.39-2.63) | 2.26 (2.07-2.44) |
| First run of 256 tasks of 0.4 s that import xarray and scikit-learn, s | 2.6 (2.4-2.6) | 24 (24-30) |
| CPU-bound mix of 50 users at 1.4 times capacity, p50 / p99, once; ideal 3.76 / 7.93 | 3.37 / 18.8 | 4.13 / 26.0 |

```sh
PYTHONPATH=examples python -m benchmarks.scene --tile-sizes 1024 --repeats 1
python -m benchmarks.executors --runs 0
python -m benchmarks.mix --cpu-bound --users 50 --workers 4 --slots 8 --rate 60 --scale 0.001 \
    --max-run-size 200 --duration 40 --fault none --seed 301
```

## What does a fault cost?

On 24 workers x 8 slots of an 8-core VM, before the last changes of 0.3.0
([command and trials](recovery-delay.md)). The delay is against the ideal scheduler, so it includes
recomputation and queueing.

| Fault | Detected after, s | Delay of the affected runs, median / maximum, s |
|---|---|---|
| A worker is killed, every 2 s | 0.02 | 1.1-1.9 / 5.3 |
| A worker pauses for 5 s | 1.8-2.3 | 3.3 / 3.9 |
| A machine with four workers is lost | 2; up to 9.4 for idle workers | 4.0-4.5 / 10.4 |
| A shard leader is killed | 0.02-0.12 | 0.5 / 1.0 |

## What does an edit cost?

`python -m benchmarks.edit_loop`, with three trivial tasks per tile. Seconds, medians of three.

| | 16 tiles of 30 MB | 2,000 tiles of 10 kB |
|---|---|---|
| First run | 2.05 | 1.08 |
| With [`reuse`](../docs/reuse.md), after a change to the last stage | 0.30 | 1.45 |

Reuse is slower than a new run if the functions take only microseconds.

## What was measured only for 0.2.1?

[Its figures](figures-0.2.1.md) cover the highest sustained rate, twice the peak load, 4,000 workers
and more comparisons. There, Ray actors ran 21,800 no-ops/s and Dask 12,200. Dask was faster on a
single chain, Ray on a wide join, and both on the scene (1.58 and 1.21 s).
