# The whole peak at once, in 0.4.0

## Problem

At the peak, [0.3.0](whole-peak.md) had a p99 slowdown of 2.8 to 6.8 times the ideal's. The goal is 1.3, with a p50 of 1.15.
**0.4.0 misses it on every seed: p99 is 1.7 to 2.2 times the ideal's, and p50 is 1.43 to 1.57.** On the same machines and arrivals,
its p99 is 27 to 41% below 0.3.0's. [docs/performance.md](../docs/performance.md) has the slowdowns and the commands, and
`experiments/whole-peak-0.4/` has each whole report, with every shard's commit latency.

## Set-up

250 VMs of 4 cores with four workers x 8 slots each, 12 shards on 12 VMs of 4 cores, and three client VMs. The network is a user-space
tunnel on the VMs' own cores. Plain TCP gave a mean of 261 MB/s per VM (46 to 392; deciles 175 and 338). That gives a payload scale of
0.054; the earlier 0.056 was kept. The seeds were chosen before any result, and each measurement had a new cluster on the same VMs.

The commit is 151f7a9. The releases alternated, and 0.4.0 ran first, on new VMs. To save machine time, 0.3.0 ran only the first 60 s of
each seed. That favors it, since its last runs meet no later load. Each cell is one measurement. The baseline, fcb3125, was not run here.
The mix has gained bursts and uneven tiles, so seed 403 is not the workload of the earlier entry.

## Costs

0.4.0 over 150 s, and in parentheses 0.3.0 over 60 s. All 8,263 runs completed with the right result, and the longest of 0.4.0 took 24 s.

| | Seed 403 | Seed 701 | Seed 702 | Goal |
|---|---|---|---|---|
| Offered slot time | 79% (82%) | 81% (74%) | 77% (75%) | |
| Runs of up to 100 tasks, p50 | 1.30 (1.79) | 1.31 (1.46) | 1.26 (1.37) | |
| Their p99 | 2.86 (3.88) | 2.47 (2.73) | 2.13 (2.30) | |
| Successors kept by their committer | 51% (34%) | 48% (38%) | 53% (46%) | |
| kB moved per task | 704 (1,585) | 794 (1,232) | 675 (889) | |
| Delegations per task | 0.17 (1.30) | 0.19 (0.85) | 0.16 (0.41) | |
| Leader messages per task, in 3.7 packets | 6.8 | 6.9 | 6.7 | 3 |
| A function's end to its log entry, p50 ms | 14 (47) | 16 (32) | 15 (25) | |
| Commit round trip, p50 / p99 ms, as histogram bounds | 30 / 500 | 50 / 500 | 30 / 500 | 10 / 50 |
| Median leader's share of a core | 58% (90%) | 60% (74%) | 58% (68%) | 50% |
| Slot time idle while tasks wait | 12% (20%) | 12% (19%) | 14% (21%) | 3% |
| Slot held beyond its function, ms | 9.6 | 9.5 | 8.5 | **10, met** |
| Workers' CPU ms per task | 5.5 (12.9) | 6.0 (10.8) | 5.3 (8.0) | |
| Executors, tunnel and kernel | 19.7 (25.6) | 20.7 (24.7) | 20.0 (22.0) | |
| Mean critical path: queue, s | 1.64 (3.35) | 1.59 (1.86) | 1.21 (1.36) | |
| Fetch | 0.63 (1.71) | 0.56 (0.94) | 0.23 (0.56) | |
| Commit and upload | 0.34 (0.79) | 0.32 (0.52) | 0.23 (0.42) | |
| Kill to a run's first restart, beyond recomputation, p50 s | 0.40 (1.62) | 0.39 (0.98) | 0.43 (0.80) | 0.2 |
| Delay of runs that lost work, p50 s | 3.9 (13.8) | 3.9 (6.9) | 2.5 (4.5) | |
| Their longest delay | 15.0 (31.7) | **18.6 (17.0)** | **10.0 (9.8)** | 5 |

Functions take 3.3 s of a mean critical path. The delay of a run that lost work is against the ideal scheduler, so most of it is queueing:
wide runs are both the slowest and the likeliest to lose a task. Recovery itself is 18 to 32 ms of a mean critical path.

## The slowest runs

**A few slow VMs make most of the tail.** A wide run has tasks on nearly every VM, and a stage ends with its last task. The worker that
commits last also owns the join. VM 209 had 46 MB/s, and 29% steal time in a sample. VMs 150 and 201 had 108 and 114 MB/s.

| Seed | Slowdown (ideal) | Run | Longest delays |
|---|---|---|---|
| 403 | 7.75 (1.01) | 1,101 tasks | VM 209 fetched a join's 56 MB for 6.3 s. |
| | 7.16 (1.63) | 185, the cluster's first | VM 209 saved an output for 2.5 s. |
| | 5.94 (1.43) | 1,101 | VM 209: a fetch of 2.9 s, and two waits of 1.6 s |
| | 5.42 (1.67) | 43 | VM 150 fetched 14 MB for 4.9 s. |
| | 5.41 (1.77) | 4,091 | VM 209: a wait of 6.5 s |
| 701 | 5.68 (1.35) | 4,701 | VM 201 fetched 23 MB for 13.6 s, after a recovery of 2.2 s. |
| | 5.25 (1.54) | 2,800 | VM 201: a fetch of 3.7 s |
| | 5.20 (1.68) | 5,741 | VM 201: a fetch of 5.7 s |
| | 5.05 (1.52) | 3,110 | VM 209: fetches of 2.3 and 1.7 s |
| | 4.64 (1.00) | 5,409 | VM 209: fetches of 3.7 and 3.1 s |
| 702 | 4.06 (3.43) | 4,713 | Waits for slots in a burst, as under the ideal |
| | 4.05 (2.54) | 4,417 | The same |
| | 3.74 (1.08) | 3,706 | It lost work, and the report counts 5.6 s before one repeated task's commit. That was not traced further. |
| | 3.59 (1.03) | 3,847 | VM 155: a wait of 3.8 s, and 3.3 s to fetch 0.4 MB |
| | 3.55 (1.09) | 4,848, at the same time | VM 155: fetches of 2.5 and 2.3 s |

Of each seed's 20 slowest runs, 16, 14 and 5 had their longest delay on those four VMs of 250. VM 155 was not among the twelve slowest
links at the start, so a test at a worker's start would not find such machines. On seed 701 the shards suspected a worker 8 times.

Placement has since learned to [avoid slow links](slow-machines.md). No machine time was left to measure that at this size.

An earlier commit (06cfab2), on other VMs whose slowest link had 141 MB/s, had 1.43 / 2.87 on the first 40 s of seed 403, against an
ideal of 1.03 / 1.96. Its mean path had 0.12 s of fetches. Both the code and the VMs differ, but on 256 workers the later code is no slower (below).

## Rooflines

| Resource | Limit | Use |
|---|---|---|
| Worker links | 261 MB/s per VM | 15 to 18% on average, and 50% at p99 of one-second samples. **The slowest VM's link equals the mean demand.** |
| Worker cores | 67 ms per task | 26 ms |
| Leaders | One core each | 60%. On two seeds, one shard's p50 round trip was two to three times the others'. |
| Store links | | 6% of a worker VM's rate |
| Scheduling | One global queue with these commit and start latencies, and no transfers, has [p50 1.16](critical-path-waits.md) in the model | 1.43 at best |

The attempts at the rest are [claims inside commits](claims-inside-commits.md), [a cheaper control path](control-path.md) and
[30 other rules](critical-path-waits.md).

## 256 workers

64 worker VMs, 3 shards on 3 VMs, `--rate 3840 --max-run-size 1500 --duration 40 --seed 603`, with kills. That is 425 runs at 80% load, and
the ideal has 1.00 / 2.19. The last row ran on other VMs, with 361 MB/s each instead of 247.

| Commit | p50 / p99 | kB per task |
|---|---|---|
| 0.3.0 | 1.43 / 3.45 | 497 |
| 06cfab2 | 1.31 / 2.63 | |
| 0c2d140, as the first load on new VMs | 1.39 / 2.74 | 427 |
| 31260f5 | 1.29 / 2.56 | 492 |

So p99 is within 1.3 times the ideal's at this size. From the last row to 1,000 workers, leader messages per task rise by 5 to 9%, and CPU per
task by 13 to 19%, against a goal of 10%. The runs there are also up to four times as wide.

**Overload still adds some cost.** With `--overload 1.5 20`, 0c2d140 had 1.83 / 3.85 against an ideal of 1.42 / 3.45. Per task, bytes rose by 17%,
messages by 11% and workers' CPU by 9%, and the machines' CPU fell by 3%; the goal is 15%. 4.5% of slot time was idle while tasks waited. Runs of up to 100 tasks had
1.53 / 2.82, against a goal of 1.5 for p99.

## Too little network

200 of the 250 VMs with one worker each, unscaled payloads, `--rate 3000 --duration 30 --seed 405`, no faults. That seed offers only 1,736
tasks/s in 54 runs. No worker was suspected and no task repeated. A function's end to its log entry took 281 ms at p99, **against 209 for 0.3.0** on
other VMs and the first 20 s, and a goal of 50; the round trip's p99 was at most 70 ms. The 15 runs of up to 100 tasks had p90 slowdown 2.32 (0.3.0: 2.06), and
all runs p50 2.32 and at most 5.96 (2.51 and 9.8). Fetches took 4.2 s of a mean critical path. A join of 1 GB needs 3.8 s on such a link.

## Not measured

Pauses, cuts and the loss of a leader or a machine at this size, overload at this size, and 4,000 workers in the model.

## Wrong guesses

- **That 40 s on one set of VMs predicts 150 s on another.** It predicted 1.5 times the ideal's p99. The slowest of 250 machines decides that figure, and
  neither the model nor one machine's capped links had a slow one.
- **That commits of several seconds were stalls.** The report counted the restore of an unread output as its commit. It now omits restored tasks.
