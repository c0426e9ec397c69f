# The figures of 0.2.1

This was the performance page of 0.2.1. Its commands apply to `741dd7c`, and its mix is now `--mix uniform`.
[docs/performance.md](../docs/performance.md) has the current figures.

Figures are from 32-core AMD EPYC VMs with 128 GB and Python 3.11, with three replicas per shard, fsync
and process isolation on, and every result checked. The hosts were shared. VM A keeps its memory.
VM B returns idle memory to its host, and the peak mix costs about 25% more CPU there.
Caravel's figures on VM A are from commit `5f5c164` unless stated, after
`python -m benchmarks.touch_memory 100`. Without that, the kernel's memory compaction on a fresh VM stalled
all 9,000 processes for up to a minute.

Peers are Dask 2027.1.0 and Ray 2.61.0 on VM A, in the best of the few configurations tried
([commands and all points](peers.md)). Neither makes a run durable. "Fused" merges chains before
submitting, and "actors" bypasses Ray's scheduler. Install `.[benchmarks]`, and run peers through
`benchmarks/isolated`, which leaves them only loopback.

**Slowdown** is the time from a run's scheduled arrival until the client has its result, divided by
max(critical path, work / slots). **Ideal** is a central scheduler with no costs on the same arrivals.
The **mix** has Poisson arrivals from 900 users, runs of 30 to 6,000 tasks that sleep 50 to 800 ms, six
graph shapes and two WfCommons traces. Payloads are 1 to 60 MB times `--scale` (default 1/1000); the
inputs of a join are shrunk to 1 GB in total. At the default scale, outputs move as datagrams, so only
[full payloads](#full-payloads) test bulk transfers. Queue order assumes the mix's mean task duration.

## Targets

| | Target | Measured | Met |
|---|---|---|---|
| T1 | Peak: p50 ≤ 1.1, p99 ≤ 1.5, ≤ 1 ms CPU per task, ≤ 32 GB | [Peak load](#peak-load) | No; slowdown in some short runs |
| T2 | 3x the best peer's rate at p99 ≤ 3 | [Capacity](#capacity) | Narrowly, for 30 s |
| T3 | 100,000 no-op tasks/s, 3x the best peer | [Capacity](#capacity) | Yes |
| T4 | 5,000-way fan-out started in 250 ms, with ≤ 16 delegations by its origin | [Latency](#latency) | Yes |
| T5 | 2,000-way join in 150 ms | [Latency](#latency) | Yes |
| T6 | 1.2 ms per hop; submit in 10 / 100 ms | [Latency](#latency) | Yes |
| T7 | Recovery in 0.5 to 3 s; total delay p99 ≤ 5 s | [Faults](#faults-at-peak) | Median recovery; total delay except for pauses |
| T8 | Full payloads: 1.25x ideal, 60% local, 2x the peers | [Full payloads](#full-payloads) | Rate; with touched memory, slowdown on 5 of 7 seeds; locality on 5 of 7 |
| T9 | 30 MB chain: 3 ms per hop; a producer sends ≤ 4 copies | [Full payloads](#full-payloads) | Copies only |
| T10 | Twice the peak: 95% of capacity, small runs p99 ≤ 2 | [Overload](#overload) | Yes, while the overload lasts |
| T11 | T1's slowdown on separate machines; CPU within 20% | [Separate machines](#separate-machines) | CPU; slowdown in 1 of 6 runs |
| T12 | 1.8 million runs: queries in 20 ms, restart in 10 s | [History](#history) | Yes |

## Peak load

`python -m benchmarks.mix --duration SECONDS --seed SEED`: 1,000 workers x 8 slots, 15,000 tasks/s, a
worker killed every 10 s.

| | p50 | p99 | Ideal p99 | CPU ms per task | GB |
|---|---|---|---|---|---|
| **765 s, 10,172 runs, seed 224, `--clients 12`** | **1.13** | **2.01** | 1.36 | 1.45 | 40 |
| 30 s, seeds 221 to 223 (13,800-15,400 tasks/s) | 1.06-1.09 | 1.27-1.54 | 1.06-1.16 | 1.41-1.44 | 33-35 |
| The `baseline` tag, alternating with that row | 1.20-1.29 | 1.86-2.84 | the same | 1.79-1.87 | 44-45 |
| Ray actors, 30 s, seed 1, no kills | 5.31 | 8.75 | 1.07 | 2.65 | |
| Fused Dask, the same arrivals on 4,096 slots | 18.6 | unfinished | 9.27 | | |

All rows are from VM A. Short runs miss the longest bursts, so they understate p99 for every engine.
Steal time is the share of the CPUs that the host gave to other tenants. It was 0.8% in the long run, and
under 0.1% in Caravel's short runs. [Slowdown follows it](peak-load.md): 0.2.0 had p99 3.1 at 4% and
7.9 at 7%.

A task's CPU is 870 µs in workers, 260 in executors, 160 in leaders, 100 in followers, 20 in the client, and
40 elsewhere, because each of 9,000 processes wakes with cold caches. A burst therefore needs 28 of the 32
cores, and waits for a core delay commits and leave slots idle. The cluster starts in 4 to 17 s. With two
shards it used 0.3 cores when idle.

## Code versions

`python -m benchmarks.mix --code-versions 300`. An executor's first task of a version costs about 220 µs
more than its later ones.

| Versions, 30 s of seed 221 on VM A, one run each | p50 | p99 | CPU ms per task | GB |
|---|---|---|---|---|
| 1 | 1.09 | 1.54 | 1.44 | 34 |
| Up to 300 | 1.14 | 1.67 | 1.55 | 40 |

## Capacity

| Tasks/s | Caravel | Ray actors | Fused Dask | Ray tasks | Dask |
|---|---|---|---|---|---|
| Highest measured mix rate at p99 ≤ 3, for 30 s | 37,100 | 11,700 | 5,300 | 1,000 | 1,800 |
| No-op tasks | 124,000 (124,000-126,000) | 21,800 (21,500-22,400) | 12,200 (10,900-12,200) | 9,500 | 2,500 |

Alternating on seeds 221 to 223, Caravel had p99 1.64-2.85 at 32,900-37,100 tasks/s, Ray actors 1.47-2.04 at
9,600-10,000, and fused Dask 1.88-2.00 at 4,300-5,300. A first round of seed 223, with about 25% steal time, gave
14.5, 4.6 and 3.9. Ray actors had 2.23 at 11,700 and 3.24 at 12,900, so Caravel's ratio is between 2.9 and 3.2.
The last two columns were measured separately.

The no-op benchmark has 20 workers x 2 slots, 8 shards, and outputs of 8 bytes that travel in the commit.
The peers alternated with `64a86c5`, which had 121,000-132,000; `baseline` had 42,600. A no-op costs about 205 µs
of CPU, half of it in the store.

```sh
python -m benchmarks.mix --workers 24 --slots 680 --shards 4 --clients 12 --rate 35000 \
    --duration 30 --seed 221 --fault none
python -m benchmarks.throughput
```

## Latency

`python -m benchmarks.latency` on 1,000 idle workers, VM A. Milliseconds, five runs after the first.

| | Median (range) | First |
|---|---|---|
| From a root's end until all 5,000 successors have started | 101 (87-123) | 172 |
| From the end of 2,000 parents until their join starts | 54 (48-57) | 54 |
| Submit of 30 tasks | 3.4 (3.4-4.7) | 4.4 |
| Submit of 6,000 tasks | 54 (50-64) | 58 |

In a further, untimed run of each, every task executed once. The fan-out's origin sent 10 delegations, and
the busiest worker 19.

`python -m benchmarks.single_runs --workers 4 --slots 8`, VM A. Seconds, three runs.

| | Caravel | Ray tasks | Fused Dask |
|---|---|---|---|
| Chain of 1,000 no-ops | 0.97 (0.96-1.04) | 1.86 (1.85-1.90) | **0.10** |
| 5,000-way fan-out and join | **0.17** (0.16-0.23) | 0.98 (0.92-0.99) | 1.91 (1.90-1.96) |
| Chain of 200 x 30 MB; a plain loop takes 0.42 | 1.70 (1.64-1.78) | 1.89 (1.88-1.93) | **0.48** (0.40-0.48) |
| Join of 2,000 x 1 MB | 1.41 (0.86-1.47) | **0.57** (0.56-0.60); 3.41 on 4 nodes of VM B | 2.05 (2.03-2.09) |

A hop of the 30 MB chain costs 6.4 ms over the plain loop, about half of it to copy and hash the output
([profile](early-commit.md#the-roofline-of-a-hop)). Put consecutive steps that take only
milliseconds in one task.

## Faults at peak

`python -m benchmarks.mix --duration 40 --seed 221 --fault FAULT`: four faults, one run each on VM A. Restart
is the time from a fault until a lost task starts again, less the recomputation of its inputs. Delay is
against the ideal scheduler, so it includes recomputation and queueing.

| Fault | Restart, p50 / p99 | Delay of touched runs, p50 / p99 | Delay of runs between faults |
|---|---|---|---|
| `kill-worker` | 0.19 / 1.02 s | 1.1 / 2.9 s | 0.4 / 1.7 s |
| `pause-worker` for 5 s | 2.3 / 3.3 s | 3.2 / 5.5 s | 0.4 / 1.6 s |
| `kill-leader`, of all active runs | none is lost | 0.6 / 3.0 s | 0.5 / 2.0 s |

An overloaded host adds queueing: with 10 to 20% steal time, the three p99 delays were 9, 25 and 14 s. So do long
bursts: over 755 s, `b60d52b` delayed touched runs by 13.2 s at p99. On VM B, commits resume
0.3 to 0.5 s after a leader is killed, and 0.8 to 0.9 s after it is paused.

## Overload

`python -m benchmarks.mix --rate 5000 --flood-rate 25000 --fault none`, seed 221 on VM A. Other users'
72 runs of up to 100 tasks had p50 1.32 and p99 1.74. All runs completed, in 38 GB. From second 10
to the last arrival, throughput was 18,350 tasks/s: 98% of what the slots allow. With the ramp-up and the
final drain it was 92%. With about 8% steal time, the same arrivals gave p99 12.6, 15,200 tasks/s and 57 GB.

## Full payloads

```sh
python -m benchmarks.mix --workers 32 --slots 8 --scale 1 --fault none \
    --seed SEED --rate RATE --duration $((9000 / RATE)) --touch-memory GIB
```

This section's VM returns idle memory to its host and gets it back at 3 GB/s. `--touch-memory` gets about
the run's peak back first. Each seed has 7 to 13 runs, so p99 is the slowest run. The slots allow 600
tasks/s, so 900 is a burst. Each cell is one measurement; Caravel's are from `843925f` to `95d1374`.

| Caravel at 600 tasks/s | p50 / p99 | p99 over ideal | CPU ms per task | GB | Edge bytes on one worker / not moved |
|---|---|---|---|---|---|
| Seed 112 | 1.16 / 1.87 | **1.18** | 13 | 22 | **64%** / 92% |
| Seed 117 | 1.07 / 2.70 | 1.28 | 18 | 28 | **63%** / 92% |
| Seed 118 | 1.41 / 2.18 | **1.12** | 25 | 31 | 50% / 91% |
| Seed 125, with the Montage trace | 1.16 / 2.71 | **1.15** | 21 | 37 | 57% / 83% |
| Seed 112, memory not touched | 1.35 / 2.00 | 1.26 | 31 | 23 | **64%** / 91% |
| Seed 211, `64a86c5` on VM A | 1.54 / 2.91 | **1.16** | 14 | 29 | **71%** |
| Seed 212, the same; it offers 1,630 tasks/s | 1.53 / 5.13 | 1.55 | 16 | 38 | **70%** |
| Seed 213, the same; it offers 370 tasks/s | 1.14 / 2.25 | **0.82** | 11 | 21 | **74%** |

A Montage run needs 30 GB within seconds, so on untouched memory seed 3 had 1.8 to 2.1 times the ideal
p99. In a model of 32 other seeds, 58.5% of edge bytes stay on one worker: from 36% for Montage to 76%
for tile chains. Reaching 62% makes runs 10% slower ([by shape](placement-by-bytes.md#whole-subgraphs)).

A rate passes if p99 is at most 1.25 times the ideal's:

| Seed | p99 over ideal, at tasks/s | 150 | 300 | 450 | 600 | 900 | Highest passing rate | CPU ms per task | GB |
|---|---|---|---|---|---|---|---|---|---|
| 112 | Caravel | | | | **1.18** | **1.17** | at least 900 | 12-13 | 22-25 |
| | Fused Dask | | **1.18** | 1.32 | 1.36 | | 300 | 17-18 | 33-34 |
| | Ray tasks | 1.37 | 1.89 | | | | below 150 | 47-55 | 60 |
| 125 | Caravel | | | | **1.15** | **1.17** | at least 900 | 21-22 | 37-38 |
| | Fused Dask | | 1.98 | | 1.57 | | below 300 | 52-75 | 99-107 |

| `python -m benchmarks.scene` on VM A: 10,980 x 10,980 pixels, s | Caravel | Ray | Fused Dask | Sequential |
|---|---|---|---|---|
| Tiles of 512 | 2.08 (2.06-2.35) | **2.06** (2.04-2.15) | 2.31 (2.28-2.37) | 5.6-7.1 |
| Tiles of 1,024 | 2.16 (2.10-2.20) | **1.21** (1.18-1.22) | 1.58 (1.53-1.64) | 5.7-8.2 |

Caravel's time includes saving 241 MB on three replicas that share one disk, which takes at least 0.6 s, and
reading it back. The peers save nothing.

| `python -m benchmarks.payloads`, s, three or four runs including the first | Plain | `--tls` |
|---|---|---|
| 60 MB read by 5,000 tasks on 200 workers; each receives it once and sends 2 copies per run at most | 1.1-3.4 | 1.7-2.4 |
| Join of 2,000 x 1 MB on 16 workers | 2.0-2.1 | 3.6-4.2 |
| The same with a 100 MB memory limit | 3.9-4.3 | |
| Reduction of 2,000 x 20 MB, at most 620 MB per worker | 1.6-1.8 | |
| 32 chains on 1 worker x 32 slots; on 32 x 1 | 0.49-1.31; 0.50-0.69 | |

One worker receives 2.2 to 3.1 GB/s, or 0.6 to 0.9 GB/s with TLS (`python -m benchmarks.data_plane`).
With TLS on faster links, run several workers per machine.

## Run outputs

`python -m benchmarks.blobs`, one run on VM A. The three replicas share one disk.

| Outputs | Save, s | Read, s | One plain write, s | Other commits meanwhile, p50; max, ms |
|---|---|---|---|---|
| 1,000 of 16 kB | 0.16 | 0.10 | 0.06 | 2.0; 5 |
| One of 60 MB | 0.17 | 0.13 | 0.05 | 4.8; 10 |
| Eight of 60 MB | 0.91 | 0.79 | 0.40 | 21; 95 |

A whole run of 1,000 tasks with 16 kB outputs takes 0.15 s on 8 slots, and its `result()` 0.12 s.

## Dask collections

`python -m benchmarks.dask_workloads --workers 4 --slots 8`, `64a86c5` on VM A. Seconds, three runs. Dask's figure
is the better of those with and without `--work-stealing`.

| | Caravel | Dask distributed | Ratio |
|---|---|---|---|
| Tree reduction | 0.33 (0.32-0.34) | 1.20 (1.20-1.29) | 3.6 |
| Matrix product | 0.71 (0.66-0.72) | 0.78 (0.72-0.80) | 1.1 |
| Tall-skinny QR | 0.31 (0.31-0.32) | 0.78 (0.78-0.79) | 2.5 |
| SVD | 0.20 (0.20-0.20) | 0.44 (0.43-0.44) | 2.2 |
| xarray temporal composite | 0.66 (0.63-0.68) | 1.45 (1.38-1.50) | 2.2 |

The matrix product's `dgemm` calls alone take 0.42 s on 32 cores.

## Separate machines

`python -m benchmarks.scale_out`: the mix at 15 tasks/s per worker for 60 s after a warm-up, with
TLS and a worker killed every 10 s. A 4-core VM has 40 workers, and there is one shard per 125 workers, as in
the [sizing table](../docs/deployment.md#sizing-for-1000-workers). The network was a user-space tunnel with a round
trip of at least 2 ms, and processors can differ by 2x.

| Workers | Machines | Commit | Seeds | p50 | p99 | Ideal p99 | Caravel's CPU ms per task |
|---|---|---|---|---|---|---|---|
| 250 | 11 | `5f5c164` | 231-233 | 1.14, 1.17, 1.13 | 2.42, 3.68, 1.91 | 2.00, 2.99, 1.69 | 2.25-2.31 |
| 1,000 | 30 | `5f5c164` | 231-233 | 1.14, 1.22, 1.105 | 2.01, 2.42, 1.47 | 1.44, 1.60, 1.14 | 2.41-2.54 |
| 4,000 | 118 | `5f5c164` | 231-233 | 1.100, 1.13, 1.104 | 1.47, 1.60, 1.48 | 1.04, 1.12, 1.03 | 2.56-2.61 |
| 1,000, 1 ms added each way | 30 | `5f5c164` | 232 | 1.29 | 3.15 | 1.60 | 2.56 |
| 4,000, the same | 118 | `5f5c164` | 232 | 1.16 | 1.66 | 1.12 | 2.59 |

`python -m benchmarks.broadcast` on 500 Mbit/s links, five runs: the last of 64 readers has a 60 MB input
after 3.78 s (2.96-3.93), and a single reader after 1.39 s (1.02-2.07).

## Soak

Two soaks of 70 minutes on `c5dcb77`, each on seven small VMs with TLS, while workers are drained, a shard added,
replicas restarted and replaced, users revoked and old runs deleted ([commands](../docs/reliability.md#testing-a-cluster)).
Neither had a violation or a repeated execution: 125,155 runs on store disks, and 61,439 on SeaweedFS, which was
slowed and stopped three times. The table has the means of the six replicas and nine workers that ran throughout,
sampled at random intervals. The last column is the process that gained most from minutes 10-20 to 60-70.

| Minutes | 0-10 | 10-20 | 20-30 | 30-40 | 40-50 | 50-60 | 60-70 | Largest sample | Largest gain |
|---|---|---|---|---|---|---|---|---|---|
| Disks: replica heap, MiB | 72.7 | 74.8 | 74.9 | 74.4 | 74.7 | 75.8 | 76.0 | 85.8 | 3.1 |
| Replica WAL, MiB | 30.6 | 31.5 | 31.6 | 31.6 | 31.6 | 31.6 | 31.6 | 31.7 | |
| Replica descriptors | 78 | 78 | 78 | 78 | 78 | 77 | 77 | 82 | |
| Worker heap, MiB | 40.8 | 41.0 | 41.4 | 41.6 | 41.6 | 41.6 | 41.6 | 49.8 | 2.0 |
| Worker descriptors | 93 | 93 | 93 | 93 | 93 | 93 | 93 | 102 | |
| SeaweedFS: replica heap, MiB | 63.1 | 65.6 | 66.0 | 66.9 | 68.8 | 67.7 | 68.2 | 85.6 | 3.1 |
| Replica WAL, MiB | 27.6 | 31.3 | 31.3 | 31.3 | 31.3 | 31.3 | 31.3 | 31.4 | |
| Replica descriptors | 89 | 89 | 90 | 88 | 91 | 89 | 90 | 106 | |
| Worker heap, MiB | 35.4 | 35.7 | 35.8 | 35.8 | 35.7 | 36.4 | 36.3 | 44.8 | 1.4 |
| Worker descriptors | 87 | 87 | 87 | 87 | 86 | 87 | 87 | 99 | |

Executors stayed at 23.6 MiB and launchers at 20.5. Every series passes the harness's growth limit. Replicas gain
1 to 3 MiB in their first hour, of which up to 1.5 are a bounded table of blob tombstones. No longer soak of this
release was run.

The supervisor that balances the leaders was not flat: it moved between 35 and 47 MiB. `2ad0b2d` fixes that. It has
only had a soak of 8 minutes, in which that heap stayed at 32.4 MiB from minute 4 on, and 816 probes in a row, the
work of two hours, within 0.4 MiB after the first 180. [The journal](soak.md) has the causes of growth.

## History

`python -m benchmarks.history`, one run on VM A with 1.8 million copies of a one-task run and a warm cache.
Status has p99 2.9 ms, and the slowest kind of list 2.6 ms. The replicas then use 39, 42 and 68 MB, against
32 MB when empty, and restart in 0.16 s.
