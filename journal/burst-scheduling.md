# Scheduling during bursts

## Problem

Over 10,097 runs at peak, p99 slowdown was 3.81, where 30 s runs had shown 1.6 to 1.9. The slowest runs
waited 10 s for slots. A policy for that tail cannot be tuned on a few hundred runs, and the model that runs
the production scheduler was too slow for ten thousand. `experiments/burst-scheduling/` therefore has two
compiled models. Unless a row says otherwise, figures are for seed 21 and 755 s. **The policy was tuned on
that seed, and the long real run uses it too**, so that it compares with the earlier one.

## What one global queue can reach

`central_model.py`, with no messages and perfect knowledge:

| Order | Idle slot time per task | Successor latency | p50 | p99 | p99.9 |
|---|---|---|---|---|---|
| The earlier deadlines | 0 | 0 | 1.00 | 1.68 | 3.36 |
| | 20 ms | 0 | 1.04 | 2.10 | 4.78 |
| | 50 ms | 0 | 1.10 | 3.42 | 7.31 |
| | 5 ms | 20 ms | 1.05 | 1.82 | 3.87 |
| Slack of 100 times the run's cluster time, not 7 | 5 ms | 20 ms | 1.04 | 1.71 | 3.21 |
| 30 times its *remaining* cluster time | 5 ms | 20 ms | 1.04 | 1.70 | 2.64 |
| 120 times | 5 ms | 20 ms | 1.04 | 1.47 | 3.22 |
| 500 times | 5 ms | 20 ms | 1.04 | 1.40 | 3.62 |

Idle slot time dominates the tail, and only shortest-remaining-work-first gets below 1.5. It delays a few
large runs instead of every run that a burst overlaps. That part of the slack is capped at 60 s, so
sustained overload cannot starve a large run.

## The same order on 1,000 queues

`distributed_model.py`, with 2 ms messages and 12 ms commits. Counts are per task.

| Policy | p99 | p99.9 | Peer messages | Claims |
|---|---|---|---|---|
| The earlier order and placement | 2.54 | 4.03 | 0.92 | 0.28 |
| Remaining work first (the base of the rows below) | 2.71 | 5.06 | 0.87 | 0.28 |
| A: a full worker keeps 1 task of a range, not 8 | 2.46 | 5.65 | 0.75 | 0.43 |
| B: heartbeats refresh the deadlines of queued tasks | 2.33 | 3.83 | 0.87 | 0.28 |
| C: a full worker pulls more urgent tasks | 1.97 | 4.02 | 1.39 | 0.47 |
| A and B | 3.18 | 6.55 | 0.75 | 0.42 |
| A and C | 1.68 | 3.53 | 1.72 | 0.73 |
| B and C | 1.76 | 3.18 | 1.38 | 0.47 |
| A, B and C | 1.61 | 3.07 | 1.69 | 0.73 |
| Also: such a pull leaves the first 2 tasks, and only nearly finished runs reserve a slot | 1.56 | 3.10 | 0.98 | 0.45 |
| Also: slack grows with depth; only queues over 4 are announced, to 4 neighbors | 1.57 | 3.01 | 0.77 | 0.43 |
| The same, to 2 neighbors | 1.62 | 3.09 | 0.62 | 0.41 |

The product is the last two rows with 3 neighbors. It reserves a slot in stages of at most 64 ready tasks,
and prefetches small inputs. In the production model prefetch alone took the runs over 1.5 from 165 to 161
of 1,540, and the reservation rule to 157.

**The better order alone made things worse.** A run ends with its last task, and each worker's queue held
a different sample of the waiting tasks, with deadlines from the time when the run was still large.

## Shared ranges lost

In late binding, several full workers hold the same tickets and claim one when they have nothing more
urgent (`shared-ranges.patch`). The guess was that it would replace pulls. It gave 2.12 alone, 1.81 with B,
and 1.63 with B and C, at 0.61 messages and 0.57 claims. That equals the kept design, which needs no second
kind of claim in the store.

## Real processes

| Arrivals | Code | p50 | p99 | Ideal p99 |
|---|---|---|---|---|
| 755 s, seed 21 | `5ca0007` | 1.26 | 3.81 | 1.75 |
| | `b60d52b`, with the store and executor changes too | 1.16 | 2.47 | 1.75 |
| 24 s, seed 44, 17,970 tasks/s, no kills | The production scheduler on a fake clock | 1.10 | 1.98 | 1.48 |
| | Real | 1.20 | 2.28 | 1.48 |

In the long run, ten of thirteen minutes had p99 1.56 to 2.30. The first three had 2.74 to 3.75, with the
machine about 85% busy. Runs that no kill touched had 2.26. The remaining gap is CPU: a burst needs
18,800 tasks/s at 1.48 ms, or 28 of 32 cores, and the resulting waits are idle slot time.

A surplus threshold of 0.2 s instead of 0.1 s cut peer messages by 22% at the same p99 in one real run. The
model prefers the lower one, which stays.

Review found a bug that no model had: with long tasks the surplus started at the head of the queue, so two
full workers pulled one task back and forth, 435 times in the simulator.

## Fewer wakes

Each of a worker's four store links had its own silence timer, and each message was written by a deferred
callback. Two rounds of 20 s, seed 11, in worker µs per task:

| | Round 1 | Round 2 |
|---|---|---|
| Before | 1,059 | 972 |
| One timer, and lone messages written at once | 962 | 936 |
| Also Reno instead of BBR | 991 | 910 |

Reno gains nothing for control messages. It stays because transfers had selected CUBIC, which this kernel
allows only for root. Busy workers with no queued task of a shard now poll it every 2 s; the production model counts
0.09 heartbeats per task on one shard. Not built: deferring commit results that carry no successor,
estimated at 4% of the CPU.

## A collapse that was the kernel's

Several runs of over a minute collapsed, with elections, thousands of tasks taken from live workers and
unfinished runs. The guesses were leader starvation, then a disk stall. A timeline showed 60 to 80% I/O
wait with almost no I/O. In a later run the same pattern lasted 40 s, and the blocked processes were in
`migration_entry_wait`, while `kcompactd` used 43 s of CPU: it was moving pages that 9,000 processes map.
No run on memory that had been touched first showed it.

Recovery afterwards was slower than it should be, so these amplifiers were removed: delegations and offers
that repeat while their claims are only queued, unbounded releases by a new leader, and elections without
backoff. Their separate gains were not measured.
