# Worker subsets, exchanged loads, and a fleet that grows tenfold

**Subsets remove most of the messages that grew with the shard count. They hardly change slowdown, because stale loads cost little.** With every load fresh, p50 is lower by only 0.03 at
250 workers and 8 shards, and by 0.06 at 48 shards. Nothing here ran on separate machines.

## Problem

On machines, 4,000 workers on 48 shards needed 9.6 messages per task, against 7.1 for 1,000 on 12. A fifth of the slots idled while tasks waited. Every worker corrected its load on every shard,
after 0.02 s per shard, and sent each one a heartbeat every 9 s.

## Method

```sh
python -m tests.simulation.mix --workers 500 --shards 48 --max-run-size 750 --scale 0.001 --duration 14 --link-mb-per-s 220 --client-s 0.2 --seeds 1
```

This is an eighth of the largest size, with all its shards. Each row is one seed, of 439 runs. Equal designs differ by about 0.02 at p50 and 0.1 at p99. "Wrong" is the share of the passed loads
with a spare slot whose worker had none. The simulator's CPUs take no time, so it cannot show what fewer messages gain on busy machines.

| Before | p50 / p99 | Wait on earlier owners, s | Messages per task | Age of a busy load, s | Wrong |
|---|---|---|---|---|---|
| 1 shard: every load is fresh | 1.27 / 1.86 | 0.28 | 4.86 | 0.06 | 6% |
| 12 shards | 1.29 / 1.95 | 0.34 | 6.62 | 0.46 | 22% |
| 48 shards | 1.33 / 1.96 | 0.45 | 9.10 | 0.91 | 39% |

## Designs

`experiments/worker-subsets/exchanged-loads-and-variants.patch` has these. It applies to 114574c9, and reads `V=NAME=value+NAME=value` from the environment. All have `IDLE=4`, whose
heartbeats fall after the simulated time, so each row lacks about 0.3 messages.

| 48 shards | `V` | p50 / p99 | Messages | Age, s | Wrong |
|---|---|---|---|---|---|
| Only rarer idle heartbeats | | 1.34 / 2.03 | 8.18 | 1.13 | 39% |
| **Exchange:** corrections go to one leader. Each passes a report on to 6 others, every 0.1 s. | `K=1+X=6+REC=0.3+FRESH=0.3` | 1.31 / 1.98 | 7.03, and 8.8 loads between leaders | 0.09 | 27% |
| No subset: sample the latest reports | `K=4+REC=0.3+FRESH=0.15` | 1.33 / 2.02 | 5.77 | 0.17 | 30% |
| 4 subsets per worker; borrow a worker per task | `K=4+SUB=1+FRESH=0.15` | 1.32 / 2.03 | 5.70 | 0.42 | 30% |
| **The same; borrow a worker per 2 tasks** | Also `BOR=2` | 1.31 / 2.00 | 5.57 | 0.39 | 22% |
| 2 subsets per worker | `K=2` | 1.34 / 2.14 | 5.46 | 0.28 | 23% |
| 8 subsets, and faster corrections | `K=8+BOR=3+CD=0.01` | 1.30 / 1.95 | 5.91 | 0.47 | 18% |

**The exchange has the freshest loads and the same slowdown.** But it moves the cost to the leaders, which are the scarcer CPUs, and tasks of all shards still meet on all workers:
0.48 delegations per task against 0.26. At 250 workers and 8 shards it had 1.73 / 3.67 with 7.4 exchanged loads per task, against 1.71 / 3.78 for subsets. At 1,000 and 12 it had 1.33 / 1.84 with 6.8.

**Workers stay registered with all shards.** Connecting to a subset only would also save connections and sessions. But pools, resources, package versions, drains and pins all assume
that a leader knows every worker, and most tasks belong to runs that borrow. It was not built.

## What was added to the winner

| Rule | Reason | Without it, at 48 shards |
|---|---|---|
| A subset has at least 32 workers of a pool or resource | A pool of 8 GPUs would have none in most subsets. | |
| An idle worker corrects all shards | The next wide run may be on any. | 0.2 fewer messages |
| A task that would wait over 3 s may go to any worker with an old spare report | One shard's backlog must reach all slots. With 1 s, it took 0.4 more messages and gained nothing. | The same |
| Slots that stay spare for 0.7 s are reported to all | Long tasks cause no other report. | |

The first form of the last rule corrected one shard per heartbeat interval, the oldest first. That cost 0.17 messages, and reached the shard with the waiting tasks last: they
started after 12.7 to 13.1 s, against 12.0 to 12.4 s with no rule and 9.6 s without subsets.

## Result

Here idle heartbeats have random phases, so all are counted. Rows with * have the first form of that rule.

| Workers; shards; scale | Runs | Before: p50 / p99; messages | With subsets |
|---|---|---|---|
| 250; 8; 1, seed 11 | 193 | 1.77 / 3.94; 6.74 | 1.75 / 3.98; 6.46 |
| The same, seed 12 | 197 | 1.63 / 3.59; 6.42 | 1.62 / 3.62; 6.13 |
| 250; 24; 1, at a quarter of the load, seed 1 | 49 | 1.40 / 3.41; 9.52 | 1.38 / 4.03; 7.51 |
| The same, seeds 2 and 3 | 115 | 1.39 / 3.47; 9.41 | 1.41 / 3.44; 7.37 |
| 1,000; 12; 0.056, seed 7 * | 187 | 1.34 / 1.73; 6.97 | 1.33 / 1.79; 6.60 |
| 500; 48; 0.001, seed 1 * | 439 | 1.33 / 1.90; 8.96 | 1.30 / 1.99; 6.46 |
| 4,000; 48; 0.001, 10 s, seed 7 * | 569 | 1.34 / 1.90; 9.40 | 1.31 / 1.97; 6.71 |

From 1,000 to 4,000 workers, messages per task grew by 35%, as on machines, and now grow by 2%. The smaller size has larger payloads, and so 0.9 notices of consumed outputs;
at equal payloads and 500 workers, the growth from 12 to 48 shards is about 7%. With real payloads at full load, a task also fetches 5% less.

**The simulator does not reproduce the machines' p99 of 6.1 at 4,000 workers,** so its cause is not stale loads. Six starved machines had half of the delays there.
p99 is 0.03 to 0.09 higher with subsets in five of seven rows. Each is within the noise of one seed, but the sign may be real.
The third row's 4.03 is a single slow run, and was not traced.

## An idle cluster

Outside its subsets, a worker's idle heartbeats are rarer by a twelfth of the shard count. At 4,000 workers and 48 shards a leader gets 140 per second instead of 440; shard 0 still gets all.
The price is that those shards keep a silently lost idle worker for up to 96 s instead of 24 s. A task that is sent there moves after 2 s, as before.

The leader's check for silence took 5.0% of a core with 4,000 idle sessions, and takes 3.1%. With 200 real workers and 36 shards, a leader used 3.2% before and 2.9% after, and a worker 0.15% and 0.14%.
That is one simultaneous pair on a busy machine. At that size most of a leader's time is not per worker, and it was not profiled.

## Tenfold growth

```sh
python -m benchmarks.fleet_growth --workers 12 --shards 6 --growth-s 10 --task-s 2
```

Nothing needed a fix: a new worker's first report answers a waiting worker's request for a move. In the simulator, with up to 400 workers and tasks of 0.1 to 30 s, every new worker started a task within 0.08 s.

| 12 to 120 real workers in 10 s, on 5 shared cores | First task, p50, s | The last worker's, s | Duration over its limit | Elections; disconnects |
|---|---|---|---|---|
| Before, 3 times | 0.03, 0.03, 0.49 | 0.15 to 3.3 | 1.15 to 1.19 | 0; 0 |
| With subsets, 5 times | 0.06, 0.11, 0.44, 0.82, 1.07 | 0.8 to 2.4 | 1.16 to 1.21 | 0; 0 |
| With subsets, at a load average of 270 on 32 cores | 13 | Some got none | 2.5 | 1; 0 |

The slower starts coincide with slower launches of the workers, so the cause is probably the five cores. That subsets add nothing to them is shown only in the simulator.

## Wrong guesses

- **Stale loads are why slots idle beside waiting tasks.** At 250 workers, one shard still has 0.29 s of the 0.43 s of waiting on earlier owners.
- **Most tasks are in wide runs, so borrowing would undo the subsets.** Their later stages and moves stay within the subset, and those cause most messages.
