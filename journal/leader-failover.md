# Replacing a lost shard leader

## Problem

Killing a leader at peak delayed runs by 5.0 s at p99, against 3.1 s for other runs, although an idle
shard elects a successor in 40 ms. `experiments/leader-failover/trace_failover.py` samples the successor's
worker count during the mix. Reading the code beside the trace gave three causes:

- 1,000 workers each tried the dead address, shook hands with a follower, and were redirected. The last
  registered after 0.87 s.
- Meanwhile the successor reported a cluster of a few workers, so workers queued whole fan-outs.
- Runs submitted then got the deadline slack of that small cluster, for good.

## Design

Workers and clients keep an idle, authenticated connection to each follower. A replica that wins an election
sends one message on each, and serves it from then on. This replaces the probes that waited at followers.
A link moves only if its leader is gone or silent, because a deposed leader sends that message too. The
price is three connections per worker and shard. For its first 2 s, a leader assumes the previous size of
the cluster.

## Result

Seconds after the fault, at 15,000 tasks/s on 1,000 workers. Samples are 50 ms apart and wait for the
leader's loop. These are all the traces with the present CPU scheduling group; the old code was traced once.

| Fault | First reply as leader | 85% registered | All registered |
|---|---|---|---|
| Kill, `43ccbf2` | 0.17 | 0.68 | 0.87 |
| Kill | 0.37; 0.19; 0.27 | 0.48; 0.26; 0.36 | 0.53; 0.26; 0.42 |
| Pause | 0.83; 0.72 | 0.93; 0.77 | over 2 |

After a pause the election timeout dominates. The late workers had no unanswered message, and move 0.7 s
after their next one.

| `benchmarks.mix --seed 11` | Delay of runs active at a fault, p50 / p99 | Other runs |
|---|---|---|
| `43ccbf2`, 16 s, one kill | 1.39 / 3.76 | 1.07 / 3.14 |
| 16 s, one kill | 0.95 / 2.50 | 0.51 / 2.30 |
| 22 s, two kills | 0.75 / 2.57 | 0.60 / 1.47 |
| 22 s, two pauses | 0.62 / 2.20 | 0.42 / 1.91 |

Delay is against the ideal scheduler, so it includes queueing. The new rows also have four shards and the
changes of [cpu-priorities.md](cpu-priorities.md), so only the first table shows this change by itself.

## A risk that it added

The acceptor used to admit 64 workers per loop iteration. Now one iteration reads the resent commands of
all workers, and on a starved leader it could outlast the election timeout, for each successor in turn. A
150 s run with 16 elections suggested this, but did not prove it. The leader now sends overdue Raft
heartbeats between messages.

Four more reactions to overload added load. They were removed by reasoning, without a measurement:

| Before | Now |
|---|---|
| A leader logged 16 releases per tick, however many were pending. | At most 16 are pending. |
| It released absent workers 2 s after its election. | It waits while known workers still arrive, up to 10 s. |
| Each release repeated every offer, and so did a slow round. | A release offers only new tickets. Overload delays repeats by 4 s. |
| A won election reset the timeout. | From the third term in 20 s, the election and quorum timeouts grow, up to 4 times. |
