# Claims inside commits, against repaired push

## Problem

At the peak, 0.3.0's p99 slowdown was 2.8 to 6.8 times the ideal scheduler's. It gave each task a worker when the task became ready, and
moved it when that guess proved wrong. Moves cost leader messages and bytes, which slowed commits, which lengthened the queues.
An earlier late-binding prototype had won at 500 workers and lost at 1,000, and two designs tied in a C++ model. So both were built.

- **A, repaired push.** The committer places each ready task by a cost in seconds, from sampled loads. The leader adds each delegation
  to the load that it reports, and matches waiting tasks with spare slots. Queues are on the workers.
- **B, claims inside commits.** A task gets a worker when that worker has a free slot. The queue is at the shard.
  1. A commit says how many successors its worker keeps, and carries one *claim* per free slot. The other successors stay *open* at the shard.
     All of them do if an open task's key is lower by 1.5.
  2. A claim that is left over takes the most urgent open task that its worker can run, preferring local inputs, or waits.
  3. Leaders exchange their most urgent open tasks, and pass claims to a clearly more urgent shard. Claims expire after 2 s.
  4. A join runs where its last input ends, unless its bytes are mostly elsewhere. A task that would queue for 150 ms becomes open again.

## Decision

**A stays, because it won at the size that matters:** at 1,000 workers and 91% load it had 1.43 / 2.87 against B's 1.56 / 3.48, and
half of B's idle slot time. It also had the better p99 on the heavier seed at 256 workers. B won most smaller comparisons, with a third fewer
messages and 290 fewer lines of source, so this is the second time that late binding has won at a small size and lost at 1,000 workers.
The deciding comparison is one run each, and it favored A in two ways, listed below.

B is `experiments/claims-inside-commits/claims.patch`, with its tests and its page of the manual. Its last versions passed the unit, fault and simulation tests, and 6,500 further simulator seeds
after one fix (below). Of the integration tests, about 90 did not run, because their cluster failed to start on a loaded machine; one was repeated and passed. The patch replaces three failpoints and one seeded bug that name A's messages.

## Separate machines

256 workers x 8 slots on 64 VMs with encryption, 3 shards, 3,840 tasks/s for 40 s, runs of up to 1,500 tasks, payload scale 0.056, a worker
killed every 10 s, about 425 runs. **Each row is one measurement,** and the VMs' speed varies, so a p99 difference of 0.3 means little.

| Seed, and its ideal p50 / p99 | Design | p50 / p99 | Runs of up to 100 tasks | Idle while tasks wait | Successors kept | kB per task | Leader messages in + out |
|---|---|---|---|---|---|---|---|
| 603, 80% load: 1.00 / 2.19 | 0.3.0 | 1.43 / 3.45 | 1.30 / 2.07 | 11.2% | 53% | 497 | not counted |
| | A, early (first on cold VMs) | 1.54 / 3.14 | 1.39 / 2.36 | 11.1% | 58% | 356 | 2.35 + 3.05 |
| | B, early | 1.33 / 2.85 | 1.23 / 1.90 | 9.3% | 61% | 483 | 1.21 + 2.87 |
| | A | 1.31 / 2.63 | 1.22 / 1.72 | 8.6% | 55% | 445 | 3.04 + 3.17 |
| | B | **1.26 / 2.40** | 1.16 / 1.73 | 9.6% | 58% | 487 | 1.20 + 2.90 |
| | B, claiming ahead, with slot reservations | 1.24 / 2.47 | 1.18 / 1.76 | 7.6% | 57% | 501 | 1.22 + 2.90 |
| 602, higher load: 1.31 / 3.03 | A, early | 1.75 / 4.09 | 1.42 / 2.98 | 6.2% | 54% | 454 | 2.34 + 3.13 |
| | B, early | 1.65 / 3.80 | 1.32 / 2.85 | 8.0% | 61% | 532 | 1.18 + 2.91 |
| | A | 1.71 / **3.25** | 1.39 / 2.45 | 6.4% | 50% | 530 | 3.47 + 3.32 |
| | B | **1.53** / 3.68 | 1.27 / 2.25 | 9.1% | 55% | 587 | 1.17 + 2.98 |
| 603, one slow shard | A | 1.39 / 2.94 | 1.26 / 2.23 | 10.0% | 55% | 415 | 2.98 + 3.12 |
| | B | **1.32** / 2.91 | 1.18 / 1.84 | 12.5% | 56% | 506 | 1.21 + 2.93 |

Every result was correct. B has the better median in every pair, and a third fewer messages. A has the better p99 on seed 602, and mostly fewer idle
slots and fewer bytes. Only B's key had the ready share (below), which would probably help A too.

At full size: 1,000 workers, 12 shards, seed 403 for 40 s, 91% load, ideal 1.03 / 1.96. One run each.

| | p50 / p99 | Runs of up to 100 tasks | Idle while tasks wait | Successors kept | kB per task | Messages in + out + between leaders | Commit p50 / p99, ms |
|---|---|---|---|---|---|---|---|
| A (06cfab2) | **1.43 / 2.87** | 1.22 / 1.84 | 7.6% | 47% | 769 | 3.64 + 3.58 | 30 / 150 |
| B (`overrides.patch`) | 1.56 / 3.48 | 1.19 / 2.25 | 13.9% | 49% | 883 | 1.33 + 3.43 + 0.35 | 30 / 500 |

B ran first, on new VMs, which had also slowed A at 256 workers. It lacked the fix for many shards (see below), which gained 0.01 in the simulated mean.
The likely cause of its loss is the idle time. Under B a slot is empty for a commit, a relay and a fetch after each task, where A has a queued task whose inputs
are local. At 91% load, 6% of the capacity is most of the slack.

## One machine

32 idle cores, three alternating runs, in order. A is commit 5935777.

| | A | B |
|---|---|---|
| No-op tasks/s (`benchmarks.throughput`) | 68,000, 59,600, 65,600 | 79,400, 72,600, 86,200 |
| Worker CPU per no-op, µs | 111, 120, 115 | 72, 76, 68 |
| No-op chain, s (`benchmarks.single_runs`) | 1.30, 1.54, 1.39 | 1.49, 1.39, 1.31 |
| No-op fan-out and join, s | 0.47, 0.42, 0.44 | 0.28, 0.26, 0.26 |
| `benchmarks.hot_inputs`: second run, s; copies per worker | 1.40, 1.03, 0.95; 5.0 to 5.5 | 0.98, 1.01, 0.96; 3.8 to 4.4 |

With too little CPU (32 workers on 8 cores, 480 tasks/s, once each; ideal 1.00 / 1.73), A had 2.10 / 5.74 and B 1.56 / 2.75.
B passes both fairness cases: a staged run beside tasks of 3 s takes 2.7 s, and a run beside a user's backlog takes 4.2 s on 8 shards and 4.1 s on one.

`benchmarks.dask_workloads` on 4 workers x 2 slots, twice each, on a VM whose speed varied by half. Bytes are from three further runs.

| Seconds; MB moved | A | B |
|---|---|---|
| Tree reduction | 0.28, 0.42 | 0.44, 0.27 |
| Matrix product | 1.81, 1.95; 1,504 to 1,672 | **2.33, 2.30**; 1,240 to 1,456 |
| QR | 0.75, 0.75; 91 to 142 | 0.59, 0.85; 96 to 116 |
| SVD | 0.67, 0.68; 199 to 273 | 0.40, 0.67; 118 to 150 |
| Temporal composite | 1.15, 1.62; 77 to 99 | 1.53, 1.47; **264 to 312** |

The likely cause of the slower product is that a worker under B has no queued task whose fetch could overlap a running one. It was not isolated.

## Each rule by itself

`experiments/claims-inside-commits/simulate_mix.py` runs the mix on the production scheduler and leader of either design, in simulated time. Raft,
executors and links are delays; it has no faults and no CPU limits. It ranked the designs as the machines did at 256 workers, and was not run at 1,000. **Except for claiming
ahead, single rules were measured only there.** `sweep.py` varied them, on the variant of B in `overrides.patch`.

128 workers, 1,900 tasks/s for 20 s, 3 shards whose log rounds take 50, 18 and 18 ms; means over seeds 1 to 8, which were also tuned on. The ideal has mean
1.16 and p99 2.33. Equivalent variants differ by about 0.01 in the mean and 0.07 in p99.

| Variant | p50 | Mean | p99 | kB per task | Decision |
|---|---|---|---|---|---|
| A | 1.42 | 1.504 | 2.42 | 425 | |
| **B** | 1.34 | 1.449 | 2.44 | 436 | |
| Without the ready share in the key | 1.38 | 1.470 | 2.39 | 434 | Kept: a lone root waited behind whole runs |
| Claims leave only a shard that has no open task | 1.35 | 1.469 | 2.70 | 419 | Relaying kept |
| No task is returned | 1.35 | 1.460 | 2.43 | 424 | Kept: a task behind long ones would wait for long |
| Idle workers in turn, not those with the most claims first | 1.35 | 1.459 | 2.41 | 438 | Kept |
| No sibling joins a grant to save a transfer | 1.33 | 1.458 | 2.53 | 455 | Kept |
| No preference for the holder of an input | 1.35 | 1.450 | 2.40 | 452 | Kept, for the bytes |
| No claims reserved between stages | 1.33 | 1.447 | 2.38 | 434 | Kept for small runs beside long tasks, which the mix lacks |
| Slot reservations on workers | 1.34 | 1.447 | 2.45 | 433 | **Deleted** |
| And claims ahead for tasks that end within a commit + 50 ms | 1.35 | 1.448 | 2.39 | 437 | **Deleted**, although idle time falls from 7.3 to 5.9% |
| Successors yield at a key difference of 3, not 1.5 | 1.33 | 1.443 | 2.46 | 415 | Not taken: a run of 1/10 of the work would wait behind chains |
| Aging weight 3, not 4 | 1.30 | 1.428 | 2.51 | 427 | Not taken: p99 matters most |

Scenarios in the same simulation, on four seeds:

| Slowdown | A | B |
|---|---|---|
| p99 of small runs beside one user's backlog | 1.68 | 1.31 |
| Neighbor exchange on 250 mostly idle workers, mean | 1.28 | 1.25 |
| Fan-out on 500 idle workers, mean | 1.23 | 1.26 |
| The mix on 256 workers and 12 shards: mean, p99, messages per task | 1.35, 2.25, 6.7 | 1.31, 2.13, 4.0 |

## Wrong guesses and failures

- **Claiming ahead was expected to be essential:** the C++ model had p99 2.49 without it and 2.21 with it. Six variants, at log rounds of 22 and 60 ms, had
  means of 1.385 to 1.421 against 1.366 without. A task that is claimed ahead takes the slot that a chain's successor needs one commit later.
  On machines at 80% load it only cut the idle time, from 9.6 to 7.6%. **Deleting it on that evidence may have been wrong:** it was never tried at
  91% load or 1,000 workers, where idle time decided. It is the first thing to try again.
- **A displaced successor first stayed in its worker's queue,** and the worker claimed more to make up for it. The queued task still took every second
  free slot: a run of 2 s beside another user's chains took 5.3 s (6.3 s without the extra claims). Leaving the successor open fixed that, and made the workers' slot
  reservations needless. At a margin of 0.4 it moved 16% more bytes, so the margin is 1.5.
- **Claims for slots whose task is still fetching** gained nothing: mean 1.368 against 1.366.
- **A rebase dropped a run's mean task duration from its summary.** The field had a default of 0, so committers kept whole fan-outs and then returned
  them: the neighbor exchange had a slowdown of 1.65 instead of 1.26. The field now has no default.
- **Claims expired on a fixed 2 s cycle,** which sometimes ended a small run's reservation between two stages (1 of 12 seeds: 6.2 s instead of 2.6).
  The 2 s now start when a worker has no unused claim; 60 of 60 seeds take under 2.8 s.
- **With 12 shards, successors yielded to other shards' demands that already had their claims,** and only 51% stayed with their committer. Now 57% do.
- Repeating demands every 22 ms instead of every 77 ms, with 12 shards, gains 0.01 in the mean, at 3.5 times the messages between leaders.
- One of 2,500 simulator seeds found replicas that diverged, in either design: a reader that became an output's holder was unknown to a replica
  that had loaded a snapshot.

With full payloads (6 workers on 8 cores, about 30 runs per seed) the designs tied. On three seeds A had 2.00 / 4.20, 1.53 / 2.25 and 1.17 / 1.77,
and B 2.08 / 3.53, 1.50 / 2.39 and 1.16 / 1.95.

## What A took from B

**A task counts as at least 0.1 ms.** Once a no-op's duration was known, A kept up to 4,000 of 5,000 on one of 16 workers; now it keeps 1,500 to 1,900.
On 8 workers and 8 cores, alternating, that fan-out took 0.27, 0.36 and 0.40 s before and 0.27, 0.23 and 0.23 s after. No-op throughput
did not measurably change: 29,600 to 43,600 tasks/s before, and 32,000 to 45,100 after.

**A's messages were not cut,** because no cut saved more than 8% of the packets, and the larger ones seem to lengthen runs. More reports also gave a
higher mean, so differences of about 0.015 are probably noise. Of its 4.3 packets per task in a simulation of 12 shards, 0.44 correct a load, 0.39 ask for
peers and 0.27 answer those. Means of 4 simulated seeds, 192 workers, 3,100 tasks/s, log rounds of 25 ms; the simulation charges nothing for a packet.

| Variant | Packets per task | Mean slowdown |
|---|---|---|
| Unchanged | 4.08 | 1.410 |
| No correction if the worker is full by both figures | 4.03 | 1.413 |
| And report new spare slots to 4 shards only | 3.74 | 1.428 |
| Or only from 90% of the slots | 3.88 | 1.426 |
| Or report lost spare slots only from 90% | 3.96 | 1.417 |
| Ask for peers only if a task would gain 0.1 s; 0.2 s | 3.98; 3.79 | 1.425; 1.443 |
| Repeat that request after 0.3 s at the earliest | 4.00 | 1.419 |
| More reports: new spare slots from 25% of the slots | 4.35 | 1.423 |

## Known defects of B

- With a leader killed every 8 s on 24 saturated workers, two runs waited 13 and 18 s for a slot. The suspected cause: a new leader computes keys before any
  worker has connected, so a run's bound assumes one slot and the run never ages.
- Claims that are passed to a shard which their worker cannot reach are lost for 2 s, until a heartbeat to that shard has gone unanswered.
