# Planned recovery, and copies that bound a lineage

## Problem

A stencil of 50 stages over 32 tiles of 8 MB takes 15 s on 16 workers. When a third of its busy workers were killed at 90%, 0.5.0 was
unfinished after 60 s and 2,079 recomputations. There were three causes:

1. The shard knew which workers were lost, but not which consumed outputs the survivors had evicted. Each was found by a failed fetch.
2. An evicted output has a connected holder, which looked like a partition, so it was recomputed on its reporter.
3. Even a perfect plan goes back to the roots, which costs as much as starting again.

**Kept:** one survey and one plan per loss, and copies on peers after 5 s of lineage. The stencil now ends 2.0 to 2.5 s after the kill.

## Knowing what was evicted

These were compared by argument. Only the last was built.

| Option | Verdict |
|---|---|
| Workers report each eviction and copy to a table on the leader | Every task pays. The table is stale, and an election empties it. |
| The log assumes that every consumed output is gone, and copies cancel restores afterwards | Each loss walks the whole lineage on all replicas, and its roots start before the first cancellation. |
| **The leader asks the run's workers at the loss** | Exact, free without faults, and independent of elections. It costs a round trip and a log round. |

- A restore starts *unplanned*. The leader sends `ListOutputs`, and each worker answers with 8 bytes per stored output, from its index and digest.
  An index alone would name the result of a superseded execution for ever.
- The leader walks back to the stored outputs. It logs `AdoptOutputs` for their workers, and `PlanRestores`, which clears the holder of each evicted output
  and starts all restores. `HandOver` keeps the inputs of those restores from eviction.
- An output that changed after the survey's start does not count as evicted, since its commit may follow its holder's answer.
- The survey ends after 0.5 s. A later answer cancels the restores that have not started. After a mismatch, only the readers that did not answer are tried.
- A holder that has the output and is connected still means a partition, and only then does the reporter recompute it.
- The ready restores go out in one offer, through ordinary placement.

This replaces the three guessed readers of [recovery-delay](recovery-delay.md), which remain only to replay earlier logs, and the guess of a join's collector.

## Copies

The leader adds up each output's lineage since the last copies: its longest path, or its work per slot of the pool if that is more. An output is copied once that
exceeds 50 times its transfer and 2 s. A run's first copy needs 5 s. Every long path is thus cut, without a notion of stages.

`experiments/planned-recovery/thresholds.py` gives the kB per task that one fixed threshold would copy on the Caldera mix at scale 1. 5% of the goal of 3.5 MB are 175 kB.

| Lineage, s | Any size | 50 times the transfer | 100 times |
|---|---|---|---|
| 1 | 7,971 | 816 | 480 |
| 2 | 2,636 | 401 | 239 |
| 3 | 469 | 78 | 44 |
| 4 | 13 | 8 | 4 |

With scaled payloads the size never decides, so the first column applies, and 3 s would cost 8% of today's bytes. But 4 s would nearly exceed the stencil's limit. Hence two thresholds:
the mix's runs end before the first, and a run that has reached it is long.

- **The holder retains its output too.** The peer's fetch may outlast the output's consumption, and a loss of the peer alone then costs nothing.
- **Two generations stay,** so no acknowledgment is needed: a copy that never arrived, or was lost with its source, falls back to the previous one.
- **Outputs that are copied together go to few peers,** preferably ones that own no task of the run. If 6 of 16 workers die, independent peers lose both copies of some
  worker's outputs about nine times in ten, and a stencil's cone then spreads that loss over all tiles. This was calculated, not measured.
- **A second recomputation of one output divides the run's thresholds by 4,** and a third by 16. A rule from the interval between losses was rejected: a wide
  run on 1,000 workers loses one every 10 s, yet each output is safe.
- The leader's record of the copies only serves to release and to replace them. After an election they stay until they are evicted or their run ends.

**Cost on the mix: no byte.** Simulated, on 40 workers at about 80% load, 110,000 tasks each at scale 1, at scale 1 with the traces, and at scale 0.056 (`simulate.py`).
Real, on 12 workers at scale 0.056 with a kill every 10 s, two seeds, 13,800 tasks. One of five simulated mixes with a fifth of the machines lost copied 0.2%.

## Recomputations wait for memory

Restores were exempt from the output budget, so a planned lineage started all its loads at once. They are now deferred like first executions, but count only earlier outputs, because
the later ones may all wait for them. The run's frontier is its first owned restore. A join's restore also skips the claim of its start if no holder can return.

Simulated: 4 workers with 512 MB, outputs of 20 MB, and all workers replaced at 85%. Seconds until the end, and GB spilled. The simulated disk is never a limit, which favors the first row.

| | Fold, loads of 20 ms | Fold, 100 ms | Tree, 20 ms | Tree, 100 ms |
|---|---|---|---|---|
| Exempt | 9.5; 4.4 | 12.0; 4.7 | 3.6; 2.8 | 10.6; 1.0 |
| Deferred | 8.9; 0.02 | | 10.5; 0.04 | |
| **And no claim for a join** | 6.9; 0.04 | 8.9; 0.02 | 7.4; 0.08 | 16.9; 0.04 |
| A new start, extrapolated from 85% | 5.3; 0 | 7.6; 0 | 5.4; 0 | 25.8; 0 |

**So a memory-bound run of short tasks that loses every worker still costs up to 1.4 times a new start.** Each root claims its start, and the restores are spread less evenly. With one or two of the four
workers lost, the folds and trees of 20 ms end after 1.1 to 1.5 s.

## Real kills

On three cores, with every result checked. Seconds from the kill to the end. `kill_workers.py` has 60 stages of 0.25 s, and kills a third of the busy workers. One trial per figure unless stated, mostly beside a second cluster.

| Run | 0.5.0, at 90% | Now, at 90% | At 75 to 84% | At 60% |
|---|---|---|---|---|
| *Without a fault* | 1.5 | 1.5 | 2.4 to 3.8 | 6.0 |
| The stencil above, six trials per column | Over 60, once | 2.0 to 2.5 | 4.7 to 6.3 | |
| A stencil of 24 tiles of 4 MB | | 4.5 | 7.1 | |
| A chain of 4 MB | 15.4 | 2.1 | 4.1 | 8.2 |
| The same as a loop of returned graphs | 15.6 | 2.1 and 4.3 | 6.3 | 8.3 |
| k-means over 24 partitions | 3.3 | 3.4 and 4.0 | 5.5 | 8.2 |

k-means gains nothing: its centers are cached on every reader, which 0.5.0 already guessed. The stencil's kill at 90% falls just after a copy, so the later column is the fairer one.
With the chain's worker killed every 1.5 s, 15 times, it ends after 22.9 s. On 0.5.0 it fails with `WorkerLost`.

The survey's own cost is small. With a kill every 5 s on the simulated mix at scale 1 (`experiments/immediate-restores/simulate.py`, 12 seeds, links of 300 MB/s), the time beyond
recomputation went from 0.22 / 2.9 s to 0.24 / 1.1 s at p50 / p99, and the restores from 1,158 to 948.

## A fifth of the machines stop in silence

On 1,000 workers that delayed the active runs by up to 20.9 s. Sixty busy simulated workers showed only 5.8 s. But each of 12 shards sees most workers without a task of its own, so
`simulate.py --lost-share 0.2 --workers 400 --load 0.06 --seed-count 18` imitates one shard's view, and that reproduced it. Delays in seconds, of 228 active and 304 later runs:

| | Active: p50 / p90 / maximum | Later: p90 |
|---|---|---|
| 0.5.0 | 2.1 / 9.7 / 17.4 | 1.8 |
| Planned recovery, and a holder names no lost relay | 2.3 / 4.0 / 14.6 | 2.0 |
| And a holder must answer a probe within 2 s | 2.3 / 3.8 / 7.7 | 2.0 |
| **And three late hosts have all hosts probed** | 2.2 / 3.7 / 6.2 | 0.2 |

1. **A holder redirected new readers to lost relays,** at 7 s each, twice in the worst run. A worker that joins a run for its recovery has not been told of the losses. With one shard,
   this alone took the maximum from 16.0 to 5.2 s.
2. **A worker that only holds outputs polls the shards in turn,** so each allowed it 12 s of silence, even after a probe.
3. **A lost machine without a task of this shard** was found by giving it one.

The simulation has one shard, so it omits the losses that other shards announce. This was not repeated on separate machines.

## Wrong guesses

- **That finding the evicted ancestors was the whole problem.** Without copies the plan only equals a new start.
- **That the survey had made the 21 s disappear,** after the simulation of busy workers.
- **That restores need no memory budget because they are late.** That held while few started at once.
