# Figures that were not measured on the source of 0.6.0

These sections were in docs/performance.md, which defines the terms. The first four are mostly from 0.4.0. The others are from the commits that added their features,
during the work on 0.6.0. [The timings of 0.6.0](release-timings-0.6.md) repeat some of them.

- **†** marks slowdowns that were divided by the path of a run's last task instead of its longest path. That overstates up to a tenth of the runs, those with many
  outputs, so these figures are upper bounds. Their latencies were not kept. Where both are known, it raised p99 from 2.70 to 3.06.

Unless stated, figures are from an idle 32-core VM with 128 GB and Python 3.11, with three replicas per shard, and fsync.
To repeat them, install `.[benchmarks]` and iproute2. First run `python -m benchmarks.touch_memory 80`, since a VM's
first use of a page is slow. Except for real payloads, saving and lineage copies, the figures precede placement by groups, which
[adds about 8% of CPU time](where-the-time-goes.md#what-the-gains-cost-elsewhere) to a task with small payloads, and 7 µs per task to a submission.
All but those of the bucket precede striped outputs, which [shorten saving by up to a third](stripes-on-machines.md) on separate machines.
The journal has every run beside earlier releases, [for the final source](final-timings-0.4.md) and [for those figures](release-timings-0.4.md).

The peers are Dask 2027.1.0 with fused chains, and Ray 2.61.0, in the best of
[a few configurations](peers.md). Neither saves its results. Except for the mix at 80% load, each ran on another VM of that size.
Run them through `benchmarks/isolated`, which leaves them no route out of the machine.

## How does it compare with Dask and Ray?

128 workers x 8 slots share one machine, each on a link of 500 Mbit/s, at 80% load. Only Caravel has encryption, and a
worker killed every 10 s. 128 Ray nodes do not fit in memory, so Ray has 32 actors of 32 threads, on links four times
as fast. A cell is one measurement of 61 to 73 runs, with the share of CPU time that the VM's host withheld.

| Slowdown at scale 0.05, p50 / p99 † | Seed 3001 | Seed 3003 | Seed 3007 | CPU ms per task | GB |
|---|---|---|---|---|---|
| **Caravel** | **2.02 / 5.38** (8%) | **2.31 / 5.56** (13%) | **1.62 / 3.65** (1%) | 11.9-14.7 | 55-58 |
| Ideal, with the longest path | 1.01 / 3.40 | 1.01 / 3.35 | 1.01 / 3.34 | | |
| Dask | 2.67 / 14.7 (5%) | 2.52 / 8.90 (1%) | Not comparable (34%) | 7.9-8.6 | 26-28 |
| Ray actors | 4.94 / 12.6 (4%) | 5.21 / 14.5 (15%) | Not comparable (38%) | 14.4-16.7 | 46-57 |

Caravel has the lowest slowdown here, and uses twice Dask's memory. With unscaled payloads on 20 workers and links of 2,400 Mbit/s, Dask has the lower p99:
5.4 to 5.6 †, against 10 to 17 † for 0.5.0, whose slowest run was saving its results. Both have a p50 of 2.0 to 2.4 †, and the ideal has 1.01 / 2.11.

A rate passes if p99 is within twice the ideal's on seeds 1001, 1002 and 1004. A single figure is from seed 1002.

| p99 over the ideal's, both †, at offered tasks/s | 190, 538, 735 | 599 | 1,234 | 1,879, 1,852, 1,975 | Highest passing rate |
|---|---|---|---|---|---|
| `--rate` | 240 | 480 | 960 | 1920 | |
| **Caravel** | **1.4, 2.0, 1.7** | 2.3 | 2.3 | **1.3, 1.1, 1.2** | 1,900, the highest tried |
| Dask | **1.5, 1.9, 1.7** | 3.3 | 4.7 | 1.9, 5.0, 3.7 | 490 |
| Ray actors | 3.0 | 2.7 | 3.5, on a busy host | 1.9 or 3.3, 2.8, 2.2 | None |

Caravel fails at two lower rates, where the ideal's p99 is only 1.4, so the last column is not a capacity. At the lowest rate, Dask's p99 is as good.

```sh
MIX="benchmarks/isolated python -m benchmarks.mix --scale 0.05 --rate 1920 --duration 40 --seed 3001"  # lower rates: 30 s
$MIX --workers 128 --link-mbit 500
$MIX --workers 128 --link-mbit 500 --engine dask-fused --work-stealing --clients 4
$MIX --workers 20 --link-mbit 2400 --memory-limit-mib 2560 --scale 1 --rate 300 --max-run-size 240 --duration 30 --fault none --seed 8101
$MIX --workers 32 --slots 32 --link-mbit 2000 --engine ray-actors --memory-limit-mib 2048
```

## How does it handle other loads?

Each row is one measurement on one machine, unless it has a range. The peers were not measured on these loads.

| Load | Slowdown, p50 / p99 † | Ideal | CPU ms per task |
|---|---|---|---|
| Unscaled payloads on 32 workers, at 80% load, seeds 3002, 3005 and 3008; 35-45 GB | 1.45-1.62 / 2.95, 2.66, 4.62 | 1.01 / 2.63, 2.01, 4.12 | 30-38 |
| CPU-bound rasterio, xarray and scikit-learn steps of 50 users, at 80% load | 2.02 / 5.58 | 1.14 / 3.89 | 422, with the function |
| 250 workers, 900 users, 2,991 tasks/s, with kills | 1.51-1.78 / 3.7-4.2 | p99 2.24 | 6.9-7.6 |
| 1,000 workers, one user, 6,611 tasks/s | 1.23 / 6.0 | p99 1.57 † | 3.2 |
| One user's backlog and other users' small runs, on 48 workers | p99 5.8 | p99 5.14 | |
| Twice the peak for 60 s on 128 workers, mostly from one user: the others' small runs, with 97% of the slots busy | 1.13 / 1.89 | | |

One machine holds about 3,000 tasks/s from 900 users. The goal, which is the default of `benchmarks.mix`, is 7,500 at 3.5 ms of CPU per task.
The only trial of that default, on a busy host, left 62 of 99 runs unfinished after 60 s.
[Executor starts](density.md) are the largest cost: the mix needs 0.35 per task. By itself,
[a start](executor-start.md) takes about 7 ms of CPU with NumPy, and 11 ms with xarray and scikit-learn.

```sh
python -m benchmarks.mix --workers 32 --rate 450 --scale 1 --max-run-size 1500 --duration 20 --fault none --seed 3002
python -m benchmarks.mix --workers 4 --rate 60 --cpu-bound --users 50 --max-run-size 200 --duration 25 --fault none --seed 1005
python -m benchmarks.mix --workers 250 --rate 3200 --duration 30 --seed 302
python -m benchmarks.mix --workers 48 --shards 2 --clients 4 --scenario backlog --duration 12 --fault none --seed 1001
python -m benchmarks.mix --workers 128 --shards 4 --clients 4 --scenario flood --duration 60 --timeout 15 --fault none --seed 2001
```

The last command leaves that user's queued runs unfinished. The rows with 250 and 1,000 workers ran through `experiments/density/profile_mix.py`.

## What does a task cost?

These are medians and ranges of three runs, after a warm-up.

| | Caravel | Plain loop | Dask | Ray |
|---|---|---|---|---|
| No-op tasks/s | **136,800** (119,500-153,500) | | 12,200 | 21,800 with actors |
| Chain of 1,000 no-ops, s | 0.93 (0.88-0.97) | 0.002 | **0.10** | 1.86 |
| Chain of 200 arrays of 30 MB, s | 1.64 (1.48-1.71) | 0.39 | **0.48** | 1.89 |
| 5,000-way fan-out and join, s | **0.21** (0.16-0.21) | 0.01 | 1.91 | 0.98 |
| Join of 2,000 arrays of 1 MB, s | 0.78 (0.62-0.87) | 1.28 | 2.05 | **0.57** on one node |

Put consecutive steps that take only milliseconds in one task.

| On 1,000 idle workers, while the VM's host withheld 5 to 6% of the CPU time | ms | Goal |
|---|---|---|
| From a task's end until its 5,000 successors have started | 264 (204-266) | 100 |
| The same, on a function's first use | 929 (915-1,073) | |
| From the end of 2,000 tasks until their join starts | 106 (100-113) | 50 |

| Building and submitting a graph, ms | 30 tasks | 6,000 tasks |
|---|---|---|
| A plain function | 3.1 | 98 |
| One that reads a settings module | 2.8 | 112 |
| One that reads a global of 30 MB | 6.8 | 158 |

A run of one task takes 7 to 9 ms from submit to result. A local cluster starts in 0.6 to 0.8 s, and [a command](command-latency.md) such as `caravel status` takes 0.2 to 0.3 s.

```sh
python -m benchmarks.throughput --runs 320 --repeats 1
python -m benchmarks.single_runs --workers 4 --slots 8 --repeats 1
python -m benchmarks.latency
python -m benchmarks.graph_building
```

## How fast is real code?

| Seconds | Caravel | Its first run | Dask | Ray |
|---|---|---|---|---|
| Maps of a scene of 10,980 x 10,980 pixels; sequentially about 8 | 2.08 (1.66-2.17) | 2.81 (2.35-2.87) | 1.58 | **1.21** |
| 256 tasks of 0.4 s that import xarray and scikit-learn | 0.45 | 3.3; a further user's, 0.7 | | |
| 60 MB read by 5,000 tasks, on a cluster of 200 workers | 0.68 (0.67-0.78) | 1.75 | | |
| Dask array: tree reduction | **0.38** | 1.38 | 1.20 | |
| Matrix product | **0.71** | 1.13 | 0.78 | |
| Tall-skinny QR | **0.40** | 0.51 | 0.78 | |
| SVD | **0.25** | 0.34 | 0.44 | |
| xarray temporal composite | **0.87** | 0.86 | 1.45 | |

Caravel's time for the scene includes saving 241 MB on three replicas that share one disk, and reading it back.

```sh
PYTHONPATH=examples python -m benchmarks.scene --tile-sizes 1024 --repeats 1
python -m benchmarks.executors --runs 0
python -m benchmarks.payloads --scenarios broadcast
python -m benchmarks.dask_workloads --slots 8 --repeats 2
```

## Is a bucket as fast?

Four workers and three store hosts share three cores with SeaweedFS, on links of 60 MB/s. Sizes and rates are a fifth of production's.
A proxy adds 30 ms to each request and 60 ms to each connection, and limits a connection to 18 MB/s. The client's link has no limit.

| Seconds | Bucket | Store disks | The links' limit |
|---|---|---|---|
| A run with one result of 120 MB | 2.7-2.8 | 2.1-2.3 | 2.0 |
| Reading it | 2.8-3.0 | 2.1-3.9 | 2.0 |
| A map of 200 MB in 128 tiles | 2.2-2.5 | 2.9-3.7 | 0.8; 2.2 with disks |
| Reading it | 2.0-2.1 | 1.9-2.8 | 1.1 |
| A run of 2.6 MB | 0.20-0.21 | 0.11-0.17 | 0.04 |

With 0.3% of the requests stalled and 1% refused, the slowest of four maps takes 2.6 s, and its read 2.4 s. No real S3 service was measured.

```sh
SAVING="python -m benchmarks.saving --link-mbit 480 --workers 4 --slots 4 --memory-limit-mib 768 \
    --tiles 128 --tile-mb 1.56 --small-mb 2.6 --large-mb 120 --repeats 1"
benchmarks/isolated python -m benchmarks.delayed_bucket --connection-mb-s 18 -- $SAVING
benchmarks/isolated $SAVING
```

## Does a small run wait for long tasks?

Tasks of 300 s hold all 32 slots of 8 workers, which share three cores. A small run [suspends](../docs/suspended-tasks.md) them. It is submitted three times, from 2 s after the long run.

| Small run | On the idle cluster, s | The first time, s | The other times, s |
|---|---|---|---|
| 5 stages of 12 tasks of 0.1 s | 0.58 | 0.65 | 0.67-0.68 |
| 6 chains of 5 such tasks with `cpus=4` | 0.55 | 0.63 | 0.62-0.64 |
| 320 tasks of 0.1 s | 1.10 | 2.16 | 1.21-1.23 |
| 6 tasks of 3 s | 3.09 | 4.14 | 3.06-3.07 |

```sh
python benchmarks/suspensions.py --cases joins cpus very_wide slow_tasks
```

## What does a stall cost?

One step of a run with a 60 MB transfer stalls, on links of 120 MB/s. A trickling link has 5 MB/s. The figures are the added seconds.

| Step | A process is stopped | A link trickles |
|---|---|---|
| A fetch, with another copy | 0-0.1 | 0-0.1 |
| A fetch, with one holder | 2.5-2.8 | 2.9-3.3 |
| A literal's download from a replica | 0.6-1.1 | 0.4-1.0 |
| An upload to a replica | 0.6-1.0 | 2.0-2.5 |
| An executor's start, with all templates stopped | 4.3-4.5 | |

When 2 of 20 workers are [drained](../docs/deployment.md#spot-machines) with 174 to 210 MB each, on links of 15 MB/s, they exit after 13.3 to 14.5 s. No function runs twice.

```sh
benchmarks/isolated python -m benchmarks.stalls --link-mbit 960
benchmarks/isolated python -m benchmarks.spot_notice --link-mbit 120
```

In the mix, 0.2% of the attempts that stand for reads stall for 5 to 20 s. The cells are the p99 slowdown.

| | No stalls | Stalls, with [`speculative=True`](../docs/stalled-tasks.md) | Stalls, without it |
|---|---|---|---|
| 60 simulated workers, 786 runs | 2.59 | 2.62, for 0.3% more slot time | 7.48 |
| 10 real workers on three cores, 100 runs, one trial | 1.61 | 1.62 | 4.05 |

```sh
python -m tests.simulation.mix --workers 60 --shards 6 --duration 40 --stall-share 0.002 --speculative
python -m benchmarks.mix --workers 10 --shards 1 --rate 130 --duration 40 --clients 2 --max-run-size 80 --fault none --seed 2 --stall-share 0.002 --speculative
```

## What does a fault cost?

The delay is against the ideal scheduler, so it includes recomputation and queueing. The first row is from the comparison with
Dask and Ray. The others are from [24 workers x 8 slots on an 8-core VM](immediate-restores.md).

| Fault | Recovery beyond recomputation, median / maximum, s | Delay of the affected runs, median / maximum, s |
|---|---|---|
| One of 128 workers is killed, every 10 s | 0.1-0.3 / 1.0, to a run's first restart | 2.6-6.0 / 13.1 |
| A worker is killed, every 3 s | 0.3 / 1.1 | 1.4-2.8 / 6.5 |
| A worker pauses for 5 s | 2.3 / 2.7 | 3.5-4.1 / 7.2 |
| A machine with four workers is lost | 2.5 / 3.8 | 3.3 / 5.7 |
| A shard leader is killed | No task repeats | 0.8-1.6 / 3.8 |
| A shard leader pauses for 5 s | No task repeats | 1.2 / 2.3 |

An iterative run repeats only the steps since its last [lineage copies](../docs/reliability.md#lineage-copies). A stencil, chain or k-means loop of 15 s that loses a third of its busy workers ends
up to about 4 s later than without the fault (`experiments/planned-recovery/kill_workers.py`, on three cores). In the simulator, a memory-bound run of 20 ms tasks that loses every worker
takes up to 1.4 times as long to recover as to start again. [The journal](planned-recovery.md) has each trial.

## How fast are automated jobs?

These figures are from 3 cores of a shared machine, which also ran the three replicas, the workers and the load generator.

One [`caravel serve`](../docs/http-api.md) process takes 530 to 830 keyed submissions per second from 8 users while the runs wait, and uses 0.6 to 0.9 ms of CPU for each.
At 200 per second, p50 is 5 to 33 ms and p99 12 to 184 ms. If those cores also execute the runs, they finish about 200 per second.
A small result takes 5 ms. An array of 4 MB takes 30 ms as `application/x-npy` and 250 ms as JSON, and one of 100 MB 0.7 s.

```sh
python -m benchmarks.http_api --workers 0    # Without --workers 0, it executes the runs and reads results.
```

[Autoscaling](../docs/autoscaling.md) trades latency for machines. Here the mix, at scale 0.001, rose tenfold for 45 of 150 s, and `--scale-down-delay` was 15 s.
The workers were processes on an idle VM, so they had no boot time. The figures pool 628 runs of seeds 31 to 33. On saturated cores, scaling doubled p99.

| Fleet, of workers with 8 slots | Worker-seconds | p50 / p99 slowdown |
|---|---|---|
| Fixed at 12 | 5,400 | 1.1 / 2.6 |
| Scaled from 0 to 12 | 3,206 | 1.15 / 2.6 |

```sh
python -m benchmarks.autoscaling --fleet scaled --seed 31
```

In [a model](autoscaling.md#policy) of 100 workers with the default delays and a boot of 2 s, the scaled fleet uses 58% of the worker-seconds, and p99 rises from 2.6 to 2.9. With a boot of 30 s, p99 is 16.

When a busy fleet grows from 12 to 120 workers in 10 s, on 5 shared cores, the median new worker starts its first task after 0.1 to 1.1 s. That causes no election or suspicion,
unless other processes saturate the cores.

```sh
python -m benchmarks.fleet_growth --workers 12 --shards 6 --growth-s 10 --task-s 2
```

## How large can a run be?

Unless stated, these figures are from 4 cores of a shared machine, which ran the client, three replicas and the workers.

Beside a run of 250,000 trivial tasks on an idle 32-core VM, the slowest run of one task took 0.34 to 0.51 s. The table is from one [run of 2,000,000](../docs/large-runs.md), on cores that other work had slowed to about a third:

| Step | Duration, s | Longest block of a replica, ms of CPU | Slowest small run, s |
|---|---|---|---|
| Binding the nodes | 15 | | 0.14 |
| `submit` | 46 | Under 40 | 0.16 |
| The first 70% of the tasks, with snapshots | 169 | 75 | 1.9 |
| A transfer of leadership, and the next 15% | 41 | 44 | 3.0 |
| A killed worker, and the next 10% | 24 | 54 | 0.9 |
| The end and the archiving | 27 | 64 | 1.6 |
| `list_tasks` | 44 | 94 | 0.17 |
| `retry`, until its result is archived | 103 | 124 | 0.7 |
| Deleting both | 3 | 113 | 0.6 |

With yet more other work on those cores, small runs took up to 8 s.

```sh
python -m benchmarks.large_runs    # It needs 12 GB. See --tasks and --shape.
```
