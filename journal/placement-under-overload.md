# Placement under overload: the common rules, and repaired push

## Problem

At the peak, 0.3.0's p99 slowdown was 2.8 to 6.8 times the ideal's. Queues made tasks move, moves cost leader messages and bytes,
and slower commits lengthened the queues. On unseen workloads it was slower than 0.2.1: small runs beside a backlog, short tasks on
popular inputs, iterated neighbor exchange and a repeated fan-out. Three fairness cases failed: a staged run beside long tasks of
equal duration, one user's runs on several shards, and a burst on a cluster that is short of CPU.

[docs/architecture.md](../docs/architecture.md#placement) has the resulting policy, and [claims-inside-commits.md](claims-inside-commits.md) the other
design and the comparison. **The first two fairness cases pass, and a shortage of CPU no longer feeds itself through moves. The goals for the peak are missed:** p50 1.15, 3% of slot time idle while
tasks wait, 3 leader messages per task, and no byte fetched for a task that moves. The numeric constants did not become fewer: 54 for 51 in `worker/scheduling`, and 66 for 61 in `store/leader`.

## Method

Everything is in `experiments/placement-under-overload/`.

- **Model** (`model.py`): the production scheduler and leader on a fake clock, with links, leader CPU and serial executor starts.
  "Mix" is 128 workers at 1,920 tasks/s for 20 s, seeds 1 to 4 pooled (about 690 runs). Its p99 varies by about 0.1 between variants
  that are otherwise equal, so the mean decided. It has no faults and no worker CPU, and it is optimistic: 1.31 / 2.57 on a seed
  where 256 real workers with kills had 1.54 / 3.14.
- **Scenarios** (`run_scenarios.py`): the four workloads through the public client, so that 0.2.1 runs them too.
- **Rules** (`remove_rules.py`): `benchmarks.mix` on real processes, with one rule removed.

The first two changes, one urgency key with each user's work on all shards and moves only to a peer with nothing as urgent
queued, were not measured by themselves when they were made.

## Changes to push, in order

Model, mix. The costs were raised after row 2 (log rounds of 8 + 10 ms for 5 + 4, serial executor starts, 6 shards for 8), to approach real runs.

| Change | p50 / p99 (ideal 1.00 / 1.8) | Mean | kB per task | Leader packets per task |
|---|---|---|---|---|
| 1. Timed samples with backoff for waiting workers | 1.29 / 2.23 | 1.363 | 377 | 3.78 |
| 2. A request waits at the leader for a spare slot; loads list reserved slots | 1.28 / 2.16 | 1.346 | 355 | 3.52 |
| The same, with the higher costs | 1.35 / 2.31 | 1.409 | 370 | 3.29 |
| 3. A user's other runs count only beyond 1 s of the pool | 1.33 / 2.26 | 1.387 | 370 | 3.27 |
| 4. One decision per fan-out; no bias against peers; fetched tasks move by a cost ratio, not after 1 s | 1.28 / 2.32 | 1.360 | 390 | 3.37 |
| 5. A task that is late by t is assumed to wait t more; checked every 50 ms | 1.26 / 2.20 | 1.327 | 438 | 3.77 |
| 6. A running task that is late is not about to end | 1.25 / 2.23 | 1.323 | 456 | 3.86 |

**The estimates of waits were the largest fault.** A trace of late tasks showed many with an estimate of 0.05 s and a wait of 0.5 s,
while 300 to 500 of 1,024 slots were free. The first samples of a function are its shortest tasks, empty and dense tiles share a
function, and a slot that a more urgent chain keeps looks about to be free. A worker in that state has no event, so nothing revised the estimate.

Faults that only real processes or traces showed:

| Fault | Before | After |
|---|---|---|
| A staged run could not see the slots that it had reserved on peers, and an old report made a full peer look free (row 2) | 10.5 to 19.4 s beside tasks of 3 s | 2.8 s, three times |
| Refilling any slot dropped the oldest reservation, usually an urgent run's | Simulator: 6 x 5 layers take 1.77 times their idle time (30 seeds, worst 2.00) | 1.49 (1.61) |
| The last 7 siblings of a wide join were added to a full worker, beside idle ones | 119 tasks on 24 workers: the last started after 94 to 567 ms | 19 to 47 ms |
| Each repeat of a fan-out chose other idle workers, which started new executors | 1,250 tasks on 250 workers: repeats took 262, 625, 356 and 162 ms | The same workers each time; 500 tasks on 100 workers of a loaded machine: 67 to 96 ms |
| Row 2 measured the load after every result | No-op throughput halved | At most every 10 ms |

## Moves on a machine that is short of CPU

32 workers at 480 tasks/s saturate 8 cores (`remove_rules.py 11 ... --scale 0.05 --link-mbit 500`; ideal 1.00 / 1.73). Late tasks moved, each move
started an executor and a fetch, and more tasks became late. The model cannot show this. A move now costs three times the measured slot time outside functions.

| | p50 / p99 | kB per task |
|---|---|---|
| A move costs 1.5 commits | 3.81 / 9.04, 3.32 / 11.3 | 457, 430 |
| No moves | 2.04 / 5.18, 1.74 / 4.43 | 215, 184 |
| And 1.5 start delays | 1.82 / 3.86 | 325 |
| And 6 start delays | 1.77 / 3.44 | 236 |

The factor 3 lies between those, and was not run on this load. It cost 0.02 of the model's mean on healthy machines, so only a delay beyond 20 ms counts.

## Each rule by itself, on real processes

20 workers on one VM of 8 cores, 500 Mbit/s each, 320 tasks/s for 20 s from 16 users, scale 0.04, at 90b3c75. Both seeds overload the cluster for part of
the time. **Each cell is one measurement, and its p99 is one of the slowest two runs.** The later half of seed 13 ran while the VM's host became less loaded. So
differences below about 0.15 of p50 mean nothing.

| Without | Seed 12: p50 / p99 | Seed 13 | Idle while tasks wait, % | kB per task | Successors kept, % |
|---|---|---|---|---|---|
| (Ideal) | 1.17 / 2.61 | 1.53 / 2.81 | | | |
| Nothing | 2.07 / 4.53 | 2.06 / 3.80 | 7.5, 8.3 | 364, 334 | 57, 58 |
| Moves of queued tasks | 1.98 / 4.06 | 2.07 / 4.23 | 6.8, 7.2 | 263, 225 | 62, 63 |
| The start delay in a move's cost | 1.94 / 4.37 | 2.02 / 3.82 | 7.4, 7.7 | 408, 376 | 54, 54 |
| The rule for late tasks | 1.95 / 3.57 | 1.95 / 3.72 | 6.7, 7.0 | 342, 328 | 58, 59 |
| The weight of link time | 1.90 / 3.62 | 2.03 / 3.91 | 7.0, 7.4 | 495, 438 | 56, 57 |
| Reserved slots | **1.84 / 3.53** | **1.90 / 3.69** | 5.2, 4.8 | 386, 362 | 53, 55 |
| Join collection | 2.10 / 3.68 | 1.92 / 3.72 | 7.8, 6.9 | 339, 346 | 56, 55 |
| Prefetch for queued tasks | 2.05 / 4.21 | 1.86 / 3.34 | 8.3, 5.4 | 358, 360 | 58, 57 |
| Aging | 1.61 / 5.59 | 1.39 / 4.40 | 7.7, 3.8 | 374, 378 | 57, 55 |
| Any order between runs | 2.16 / 4.75 | not measured | 5.6 | 259 | 61 |
| The uncounted second of a user's backlog | 2.07 / 3.74 | not measured | 7.7 | 367 | 56 |

On so small and full a cluster, moves gain nothing and cost a third more bytes: they are for free slots elsewhere. Aging buys p99 with much of p50.

**Reservations were a loss.** Limiting them to the slots that the next stage can use left that unchanged: 2.05 / 3.78 and 1.88 / 3.95, against 1.76 / 3.59 and
1.81 / 3.60 without any. The cost was the wait for the commits of slightly more urgent runs, which the model had favored (mean 1.378 against 1.388). That
rule is deleted. With only the gap between the stages of a far more urgent run: **1.69 / 3.01 and 1.79 / 3.56, with 3.8% and 3.9% idle.** The staged run
beside long tasks still takes 2.7 to 3.2 s, and one user's runs on 8 shards delay another's as on one (4.6 s and 4.5 s).

## Results

| p50 / p99 | Commit | Ideal | Result | Idle while tasks wait | Successors kept by their committer |
|---|---|---|---|---|---|
| 256 workers on 64 VMs, seed 603, kills: 0.3.0 | 89e159e | 1.00 / 2.19 | 1.43 / 3.45 | 11.2% | 53% |
| Row 1, on cold VMs | dadc1c9 | | 1.54 / 3.14 | 11.1% | 58% |
| Row 6 | 06cfab2 | | 1.31 / 2.63 | 8.6% | 55% |
| 1,000 workers, seed 403, 91% load | 06cfab2 | 1.03 / 1.96 | 1.43 / 2.87 | 7.6% | 47% |
| 128 workers on one machine, kills, seed 21 (its first run) | eddb562 | 1.00 / 1.61 | **6.76 / 13.5** | 42.5% | 58% |
| Seed 22 | | 1.00 / 2.33 | 1.63 / 4.61 | 12.5% | 59% |
| Seed 23 | | 1.01 / 2.65 | 1.51 / 2.87 | 10.9% | 60% |

Each is one measurement, from before the last change to reservations. In seed 21, 1% of the commits took seconds. The machine's memory was untouched, but the cause was not traced.

The scenarios on one machine of 32 cores, once each, at 68157ea. That is before repeated fan-outs kept their workers.

| Slowdown of successive runs | 0.2.1 | Now |
|---|---|---|
| Small runs beside a backlog, 250 workers: p50, worst | 1.13, 1.36 | 1.14, 1.46 |
| Neighbor exchange, 250 workers | 1.22, 1.26, 1.67, 1.77 | 1.40, 1.32, 1.28, 1.19 |
| Popular inputs, 64 workers | 3.49, 3.29, 3.04 | 4.98, 3.31, 3.25 |
| Fan-out, 250 workers | 1.40, 1.22, 1.18, 1.16, 1.19 | 2.01, 1.56, 1.24, 1.23, 1.25 |
| 5,000-way fan-out on 1,000 workers, ms | 172 (158 to 309) | 607 (289 to 639) |
| Join of 2,000, ms | 72 (69 to 74) | 97 (79 to 127) |

A client's first run starts its executors, which 0.2.1 shared between users. About half of a repeated fan-out's time is the fetch of its small root, which 0.2.1 sent
with the tasks. Most of the rest is serial: 38 ms to place 5,000 tasks and about 90 ms at the leader, on a loaded machine.

The final rules (417f6c2) on 48 workers and 8 cores, alternating with 0.2.1, twice each:

| | 0.2.1 | Now |
|---|---|---|
| Small runs beside a backlog: worst; seconds until all runs end | 1.25, 1.30; 14.8, 15.3 | 1.18, 1.39; 15.5, 16.4 |
| Neighbor exchange: first run; later runs | 1.14, 1.23; 1.09 to 1.20 | 1.22, 1.26; 1.08 to 1.27 |
| Fan-out: first run; later runs | 1.29, 1.34; 1.11 to 1.18 | **1.67, 2.01**; 1.11 to 1.18 |
| Popular inputs: third run | 7.9, 5.7 (4.0 in an earlier series) | 4.5, 6.3 |

**Overload still adds cost.** 20 workers on 8 cores, 16 users, scale 0.01, 25 s, seed 31, no faults, once each:

| | p50 / p99 | Ideal | Idle while tasks wait | kB per task | Leader messages per task | CPU ms per task |
|---|---|---|---|---|---|---|
| 85% load | 1.18 / 1.81 | 1.01 / 1.70 | 2.8% | 128 | 6.1 | 12.8 |
| 1.5 times that for 20 s | 1.66 / 2.92 | 1.44 / 2.86 | 1.9% | 173 | 6.9 | 12.6 |

The second row has further runs, so part of its 35% more bytes may be theirs. Its moves per task rose by a quarter.

## Wrong guesses

- **Old loads are the problem.** With exact loads at the leader, p50 fell only from 1.33 to 1.27. Sampling the newest reports first
  gave a mean of 1.357 for 1.363, a penalty on old reports 1.356, and two loads per task nothing. The newest spare workers stay in
  samples only because reserved slots must be found.
- **A run with few ready tasks should go first,** since it costs little: 1.387 with and without. A milder form, the square root of the ready share, is as
  neutral in the model (1.378 for 1.376). It is kept because the roots of the slowest real runs waited for 0.3 to 1.9 s, and its gain there is not measured.
- **Old urgency keys cause the tail.** With 12 shards a worker's key could be 4 s old. Exact keys gave 1.373 / p99 2.24 for 1.378 / 2.34. Keys are now renewed
  with commands after 0.3 s; with the ready share, that gave 1.371 / 2.28.
- **Aging should be convex.** 5 ln(slowdown)^2 gave 1.372 / 2.30 for 1.378 / 2.34. It was not run on real processes, where aging costs more.
- **The constants matter.** Link weight at most 2: mean 1.357 for 1.363, with 5% more bytes. At least 8: 1.383, with 15% fewer. Aging weight 2 or 8:
  p50 1.26 or 1.33, and no better p99. Prefetch of one task for two: 1.359. A move that must halve the wait: 1.321 for 1.323.
- **Corrections of loads can be rare.** They are 0.3 packets per task. A third of their rate cost 0.02 of the mean and saved 0.06 packets.
