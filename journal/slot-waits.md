# What runs wait for, and how much placement can still gain

**Placement cannot reach 1.4 / 2.5 on these links.** At a fifth of the load, with almost no wait for a slot, the calibrated simulator still has 1.41 / 3.40.
At full load it had 1.82 / 4.57 on held-out seeds, and three fixes give 1.79 / 3.97. No new queue order, group width or reservation paid.

Cells are slowdown p50 / p99, unless they say otherwise. Nothing here ran on separate machines.

## The problem

[On 250 machines](where-the-time-goes.md) the mean critical path waited 1.4 to 1.75 s for a slot or an executor, while 10 to 14% of the slots idled.

## Executors are a small part

A commit now records `executor_wait_s`, and the table has a row for it. With the mix's 900 users on 16 real workers at scale 0.02, and 70% of the machine's CPU time in use,
the mean critical path waited 0.04 s for executors, and 0.86 and 1.37 s for slots (two seeds). With the CPUs saturated it was 0.18 s against 5.5 s.
The simulator's path has 0.11 s for starts, half of it forks. So the starts were left as they are.

## Calibration

```sh
python -m tests.simulation.mix --workers 250 --shards 24 --duration 20 --link-mb-per-s 220 --client-s 0.2 --seeds 1 2 3 4
```

Starts now take 8 ms and forks 30 ms. The link rate is two thirds of the machines' mean, and was chosen to match their fetch time.

| | Slowdown | Waiting; fetching, s | Seismology's join starts, s |
|---|---|---|---|
| Machines, with 0.46 s of saving | 1.95 / 4.59 | 1.4-1.75; 1.2 | 3.4 |
| Simulator, with 0.12 s of saving, seeds 1 to 4 | 1.72 / 4.18 | 1.6; 1.1 | About 4.1 |

So it is pessimistic for one long transfer, and its links differ less than the machines' do.

## The waits

`tests/simulation/mix/waits.py` charges each second of a wait to the slots of the task's worker. Seconds per critical path, on seeds 1 to 4:

| Cause | All runs | Under 80 tasks | 600 or more | At a fifth of the load |
|---|---|---|---|---|
| On an earlier owner, until a move | 0.47 | 0.08 | 0.96 | 0.05 |
| Behind less urgent tasks | 0.25 | 0.27 | 0.16 | 0.04 |
| Behind tasks as urgent: queued; running | 0.20; 0.10 | 0.06; 0.05 | 0.38; 0.13 | 0.01; 0.01 |
| Behind its own group; the rest of its run | 0.18; 0.04 | 0.17; 0.01 | 0.15; 0.07 | 0.06; 0.03 |
| Beside a free slot of its worker | 0.01 | 0.00 | 0.01 | 0.00 |
| Commits and delegations | 0.24 | 0.22 | 0.24 | 0.24 |
| Starts | 0.11 | 0.11 | 0.10 | 0.11 |
| Fetching | 1.11 | 0.29 | 2.18 | 0.92 |

After the first fix below, on two seeds, over 15% of the cluster's slots were free during 0.24 s of 1.41 s of waiting.
During 0.79 s, over 15% of the cluster's starts were of less urgent runs. During 0.38 s neither held. The idle slots are mostly in the troughs between bursts: in a burst, 95% run.

| Bound, on seeds 1 to 4 | Slowdown | Mean |
|---|---|---|
| Unchanged | 1.72 / 4.18 | 1.97 |
| A fifth of the load | 1.41 / 3.40 | 1.61 |
| Payloads scaled by 0.001 | 1.35 / 2.48 | 1.44 |
| One shard, whose leader has every load fresh | 1.68 / 3.72 | 1.87 |
| **Suspension** | 1.69 / 4.41 | 1.93 |

With suspension, a runnable task stops one whose key is higher by 0.8. That one makes no progress, stays on its worker, and resumes for 2 ms.
Runs of under 80 tasks go from 1.48 to 1.38 at p50, but Seismology's p90 goes from 3.9 to 5.0. So it moves the wait to the runs that set p99. This is one policy, not an optimum.

## Three fixes

1. **A join lost its collector.** A worker that owns no task of a shard has no reason to write to it, and after 1.3 s the leader omitted it from all samples unless it was idle.
   A collector is such a worker. Its join then stayed on the last committer, and fetched 1 GB again. This needs many shards, so one machine never showed it.
   By itself, on seeds 1 to 4: 1.72 / 3.73 against 1.72 / 4.18, and a mean of 1.91 against 1.97. That is all of one shard's gain in p99.
2. **A task that leaves its home pays for the whole of a shared input.** By itself, on 1,000 workers and seed 21: 1.69 / 3.53 against 1.74 / 3.57, and 5.9 MB per task against 7.4. On 250 workers it is neutral.
3. **A merge runs where all its inputs are.** The joins of one level of a reduction share a group, so the first one's home took the others, even with all four inputs elsewhere.
   While that worker was paused the inputs accumulated, and a test of peak memory failed. Withholding only the collector, the first attempt, changed nothing.
   Its effect on slowdown was not measured by itself.

| Held-out seeds: slowdown; mean; MB per task | Before | All three |
|---|---|---|
| 250 workers, seeds 11 to 14, 795 runs | 1.82 / 4.57; 2.06; 3.1 | 1.79 / 3.97; 2.01; 2.9 |
| The same without seed 14 | 1.77 / 3.96; 2.00; 3.0 | 1.76 / 4.00; 1.97; 2.8 |
| 250 workers, `rasters`, seeds 15 and 16, 356 runs | 1.81 / 4.27; 2.08; 4.1 | 1.81 / 4.32; 2.04; 4.0 |
| 1,000 workers, runs of up to 6,000 tasks, 12 s, seed 22, only 150 runs | 2.03 / 3.93; 2.13; 7.5 | 1.90 / 3.73; 2.11; 5.9 |

The gain in p99 comes from the few runs that lost a collector, so some seeds show none. The second column also has the other changes that the scheduler had meanwhile.

## The peak memory of a reduction

A reduction of 2,000 arrays on two workers of two slots, which are stopped at random for about 0.15 s. The test's limit is 48 outputs on one worker.
The third fix left rare, larger peaks. In those runs a move of hundreds of sources had included one merge, which turned its defragmentation off.
Now the sources of such a move are defragmented by themselves. This came after the simulations above, and affects only runs of four or more tasks per slot.

| | Runs | Median; maximum | Most cuts between the sources |
|---|---|---|---|
| 0.5.0 | 28 | 24; 28 | |
| Before | | 27; 72 | |
| The third fix | 60 | 26; 115 | 109 |
| And that defragmentation | 60 | 30; 41 | 30 |

The last two series shared six cores among three and four clusters and other work, so the medians cannot be compared. The aim was a maximum of 32. The peaks of 33 to 41 were not traced.

## What did not pay

Each series simulated eight seeds twice, with complementary halves of eight switches. Cells are fitted changes. Repeated switches suggest errors of 0.015 for the mean and the middle, and 0.15 for the tail.
`experiments/slot-waits/trial-switches.patch` has them all. It applies to 322ad190's simulator and 00f70d56's `src`, and reads `V=NAME=value+NAME=value` from the environment.

| Change | Switch | Mean | p40 to p60 | Slowest 3% |
|---|---|---|---|---|
| Groups of 4 for runs of under 250 tasks; 11% more bytes | `W4=250` | +0.02 | +0.03 | -0.08 |
| Any more urgent run keeps its slots between stages | `GAP=0.2+GAPKEY=0.4` | +0.01 | +0.01 | -0.01 |
| A started group keeps its slots against new groups | `GANG=3` | +0.02 | +0.03 | -0.03 |
| A run's ideal duration includes its wide join's link time; two series | `SLACK=1` | -0.04; -0.01 | -0.04; -0.02 | +0.18; +0.38 |
| Aging weight 2; two series | `AGE=2` | -0.03; -0.01 | -0.03; -0.01 | -0.03; -0.19 |
| Aging starts at a slowdown of 2; of 1.5 | `HINGE` | -0.01; +0.02 | -0.04; +0.03 | +0.08; -0.05 |
| The transfers of large joins go last; first | `LS=4`; `LS=-1` | +0.03; +0.02 | -0.01; +0.01 | +0.65; -0.20 |
| Broadcasts go first on links | `BC=5` | -0.02 | -0.02 | -0.03 |
| Eight queued tasks prefetch | `PREF=1` | -0.01 | -0.01 | -0.08 |
| Reductions are collected nearer to their largest inputs | `LOC=2` | +0.01 | +0.01 | +0.17 |
| A wide join avoids workers with much work | `AVOID=0.3` | -0.01 | -0.01 | -0.15 |
| A wide join samples 128 workers, and prefers no recent collector | `RES=1+WS=128` | +0.02 | 0.00 | +0.28 |
| The leader compares a load with 8 move requests | `SCAN=8` | +0.02 | -0.01 | +0.18 |
| Half the return weight | `RET=2` | +0.01 | +0.01 | +0.17 |

**A third design won at 250 workers and lost at 1,000.** `BC=5+PREF=1+NOSUCC=1` had a mean of 2.04 against 1.90 there, on one seed. The likely cause is Montage, whose many broadcasts then go first; it was not traced.

Removing a rule, in the same series:

| Without | Switch | Mean | p40 to p60 | Slowest 3% |
|---|---|---|---|---|
| Reservations between stages | `GAP=0` | +0.01 | 0.00 | +0.12 |
| The ready share in the key | `READY=0` | 0.00 | +0.03 | -0.07 |
| Fetching a join's other inputs during its last one | `NOSIB=1` | +0.02 | +0.01 | +0.11 |
| A committing task's successor in the load | `NOSUCC=1` | -0.01 | -0.01 | +0.07 |
| Prompt corrections of loads: 50 ms per shard for 20 | `CORR=0.05` | +0.03 | +0.02 | +0.03 |

**None was deleted.** These effects are near the noise, but the first and the fourth rule exist for small runs beside large ones and for short tasks, which this mix lacks.
The fourth is the best candidate. At scale 0.01 its removal had a p50 of 1.27 against 1.26, and no-op tasks were not timed.

## For separate machines to decide

- `one-wide-join-per-collector.patch`. A wide join's first inputs understate its size by up to 20 times, so another join may choose the same link. In the slowest tenth of Seismology's runs the collector also
  had 285 MB of other wide joins. The patch reports open wide joins in loads, and announces a backlog that an earlier, larger one hid. On the held-out seeds it has 1.78 / 3.96 at 250 workers, which is no gain,
  1.80 / 4.06 with `rasters`, and 1.83 / 4.33 at 1,000 workers. Where a few links are much faster, more joins choose the same ones.
- `no-recent-collectors.patch`. A recent collector is preferred to a link that is up to a third faster, for its resident pages. That [was measured](wide-joins.md) on loopback, and the simulator has no page faults.

## What stands in the way

- **p99 is Seismology's, and that is one link's time.** Its median is 3.29 at a fifth of the load and 3.46 at full load. Its collector could run about 60 of the 1,100 inputs itself, which would save 5% of the bytes; that was not built.
  The rest needs a faster receiver, or a join that the user writes as a tree.
- **At a fifth of the load, the mean path has 0.92 s of fetching,** 0.46 of it at wide joins and 0.20 at reductions, and 0.67 s of commits, starts, saving and the client.
- Load adds 0.3 at p50. Each order that was tried moved that wait between runs.

## Wrong guesses

- **Scattered free slots cause the waits.** They coincide with a sixth of them.
- **A link-bound run has slack, and should yield its slots.** It does lower the median, but the same key orders its transfers, and the tail grew.
- **A larger sample finds a faster collector.** The tail grew, probably because concurrent joins then agree.
