# Loads wait for their consumers

## Problem

In `total = add.bind(total, load.bind(i))` every load is ready at once, and only one addition at a time. With 150 loads of 30 MiB
on three workers of 256 MiB, 0.2.1 spilled 4,050 MiB. Larger folds filled the disk and failed.

## Options

Only the last was built. The others were rejected by argument.

| Rule | Why not |
|---|---|
| Depth-first order alone | That is 0.2.1. An idle slot still takes the next load. |
| Hold back every load while memory is full, except the run's first unfinished task | A wide join or `x - x.mean()` must spill anyway, and would run one task at a time. |
| The leader compares the run's live bytes with a limit | Its answer is a heartbeat late, and a worker fills its memory in less. |
| **A budget per worker, and each run may always hold its share of a sequential execution's peak** | Chosen |

The leader computes that peak from the graph and the measured sizes, only when a worker reports a waiting task. The run's first
unfinished task in depth-first order never waits, which guarantees progress. The fold now spills nothing.

Sizes are unknown until a function has run once, so the first wave can overshoot by one output per slot.

## What was wrong at first

- **Joins waited behind loads.** They were ordered by level and index like any task. A reduction of 2,000 x 2 MiB on two workers
  peaked at 120 to 240 MB. Neither larger ranges nor holding the slot through each commit cured it, and the latter took the run
  from about 4 to 7 s on a busy machine. With merges first, it peaks at 50 to 80 MB.
- **Each branch could fill the budget once.** Outputs of later tasks did not count against an earlier task, because they may be
  waiting for it. With three folds, one worker held 16 outputs where 17 fit. They now count unless the task continues a local branch.
- **A full disk was retried on random workers.** With six full workers and one with room, four tries failed the run, 3 of 3 times.
  The retry now goes to a worker with free memory.
- **Slow loads spilled.** A slow task may exceed the budget by four outputs per slot, so that slots do not idle. That also applied to a run
  which filled the budget by itself, and whose consumers were its limit. The fold's test was first given smaller outputs, which hid this.
  The allowance now ends at the whole budget, or at two outputs per slot if that is more. 80 loads of 10 MiB and 0.5 s spilled 10 to 30 MiB, and now nothing.
