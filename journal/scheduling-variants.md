# Scheduling variants on a real cluster

## Problem

The placement policy, the queue order and the tree's arity came from a model with no CPU cost
([placement.md](placement.md)). Each choice had to be tested by itself on real processes, and against a
central dispatcher.

## Method

`experiments/scheduling-variants/` patches the node processes through `sitecustomize`, so the product
has no switches.

```sh
python experiments/scheduling-variants/run_variant.py VARIANT benchmarks.mix \
    --workers 200 --rate 2500 --duration 30 --fault none --clients 2
```

Every row has the same arrivals: seed 1, 60 runs, 74,710 tasks, 1,600 slots. Every result was correct.

**The figures are rough.** Each row is one run, and with 60 runs p99 is the maximum. Other work shared
the 32 vCPUs; "load" is the load average at the start and the end, which includes the benchmark's own
processes. Repeats of the default differ by 0.01 at p50 and about 0.1 at p90 and the maximum. Runs
whose mean critical path spent over 200 ms in commits (normally 30 ms) were starved of CPU. Those of
`fifo` (p50 2.75) and `oldest-run` (1.60) were repeated. Unless a row says otherwise, it precedes the
two fixes under "Fan-out".

## Placement

"Queue" is the mean queueing time on a run's critical path.

| Variant | p50 | p90 | Max | Queue, ms | Peer messages per task | Local edge bytes | Load |
|---|---|---|---|---|---|---|---|
| Ideal (no cost, central) | 1.00 | 1.19 | 1.51 | | | | |
| `random` | 1.26 | 3.25 | 6.96 | 3,880 | 0.21 | 27% | 230, 133 |
| `tree` | 3.21 | 9.36 | 27.2 | 12,527 | 0.05 | 45% | 133, 49 |
| `tree-forward` | 2.20 | 5.81 | 10.5 | 8,781 | 0.12 | 36% | 229, 126 |
| `default` (tree, forward, pull) | 1.06 | 1.50 | 1.65 | 558 | 1.27 | 27% | 231, 299 |
| `default`, repeated | 1.05 | 1.49 | 1.61 | 541 | 1.34 | 27% | 29, 25 |
| `central` | 1.04 | 1.31 | 1.58 | 314 | 0 | 20% | 299, 357 |
| `tree`, after the fixes | 2.05 | 4.54 | 7.86 | 6,051 | 0.07 | 40% | 69, 78 |
| `tree-forward`, after the fixes | 1.61 | 3.35 | 7.67 | 4,647 | 0.16 | 33% | 388, 179 |
| `default`, after the fixes | 1.05 | 1.39 | 1.56 | 544 | 1.47 | 27% | 193, 102 |

Pulling is what matters: it costs over one message per task, and every policy without it has at least
twice the p90. `random` needs a connection to every worker.

## A central dispatcher

`central` is a separate process with one deadline queue and a credit for each free slot. It uses the
same workers, store and transport. It prefers a task's origin, which then needs no claim. It has no
replication and no recovery, which favors it. In `central-surplus`, workers keep the successors that
they can start; that variant has not been run.

**At 2,500 tasks/s the central dispatcher is better**: it queues 314 ms per run, not 550. Decentralized
placement gains capacity and availability, not latency on a small cluster.

| No-op load (`benchmarks.throughput`) | tasks/s | Dispatcher CPU per task |
|---|---|---|
| `central`, 6 shards, 24 x 32 slots, busy machine | 20,716; 21,159 | 22 µs |
| `default`, 6 shards, 24 x 4 slots, the same minute | 28,650 | |
| `default`, 5 shards, 16 x 4 slots, lightly loaded machine | 38,156; 49,008 | |
| `central`, 5 shards, 16 x 4 slots, the same minute | 211,000 tasks unfinished at a 19 s timeout | |

A slot is idle from its credit until its task is claimed, so `central` needs many slots. Under the mix,
where messages are not batched, the dispatcher used 77 µs per task. By extrapolation one core would
saturate near 13,000 tasks/s, below the peak; batching would raise that, and it was not measured.

## Queue order

| Variant | p50 | p90 | Max | Queue, ms | Load |
|---|---|---|---|---|---|
| `default` (deadline) | 1.05 | 1.49 | 1.61 | 541 | 29, 25 |
| `fifo` (by ready time) | 1.30 | 1.70 | 2.52 | 1,540 | 45, 43 |
| `oldest-run` | 1.11 | 1.49 | 3.46 | 776 | 43, 30 |

## Fan-out

`run_variant.py VARIANT benchmarks.latency --workers 200 --repeats 3`: milliseconds from the root's end
to the start of the last of 1,000 successors, as median (range). Load was 30 to 80 before the fixes.

| Variant | At first | After fix 1 | After fixes 1 and 2 |
|---|---|---|---|
| `serial-fan-out` | 81 (68-117) | 58 (39-262) | |
| `arity-2` | 1,527 (1,212-1,540) | 1,545 (95-1,551) | 46 (39-62) |
| `default` (arity 8) | 1,545 (635-1,552) | 1,532 (96-1,595) | 50 (49-57) |
| `arity-16` | 1,538 (1,527-1,538) | 1,536 (1,534-1,539) | 54 (43-1,509) |

The comparison found two bugs. The tasks take 1.5 s, so some waited for a slot while 600 were free.

1. A queue of one task was announced to one neighbor, which was probably full. A worker that one burst
   has filled now informs all neighbors. On 100 workers the worst of 7 fell from 794 to 110 ms. The
   guess that this was the whole cause was wrong, as the middle column shows.
2. A worker knew only the worker count at its registration. An early worker concluded that the fan-out
   exceeded the cluster, and told a few workers to queue it. The leader now sends the count again when it
   is 20% off.

The arities do not differ at this size. With arity 16, tasks still waited 1.5 s in 2 of 4 fan-outs,
counting the warm-up; with arity 8, in none of 13. The cause was not found. A queue whose neighbors are
all full would explain it.

Serial fan-out is about as fast. It needs a connection to every worker, and its origin sends
124 delegations instead of 8. Both grow with the cluster, so the tree stays.

## Shards

| `--shards` | p50 | p90 | Max | Leaders, µs per task | Followers, µs per task | Load |
|---|---|---|---|---|---|---|
| 1 | 1.05 | 1.49 | 1.61 | 277 | 235 | 29, 25 |
| 2 | 1.04 | 1.31 | 1.64 | 347 | 306 | 45, 29 |
| 4 | 1.05 | 1.49 | 1.85 | 506 | 481 | 30, 45 |

A shard that is not needed only costs CPU: its rounds are smaller, and it has its own heartbeats. A
local cluster therefore has 1 shard, or 2 from 2,048 slots. The threshold counts slots, not workers,
because the commit rate follows them. Group-commit policies are in
[store-group-commit.md](store-group-commit.md).
