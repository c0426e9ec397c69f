# Hundreds of code versions

## Problem

With `benchmarks.mix --code-versions 300`, p99 slowdown rose from 2.62 to 4.15 and executor CPU from 332
to 544 µs per task. Each worker read each version's blobs from the store. A run's tasks spread over
hundreds of executors, and each imported the run's module and kept it, up to 256 functions. The goal was
for many versions to cost nearly the same as one. **It was missed.**

## Changes

`experiments/code-versions/measure_loads.py` gives 100 executors 200 tasks each, which have no inputs.
All variants ran at the same time, three times. With 8 versions every task switches environments, and
with 300 every task loads one.

| Variant | Versions | CPU per task, µs | Private KiB |
|---|---|---|---|
| `43ccbf2` | 1 | 244-260 | 2,539-2,557 |
| `9308571` | 1 | 245-253 | 1,645-1,664 |
| `43ccbf2` | 8 | 293-309 | 2,725-2,740 |
| `9308571`: a switch skips unused classes and variables | 8 | 261-269 | 1,840-1,845 |
| `43ccbf2` | 300 | 571-589 | 5,853-5,860 |
| `9308571`: direct import, 12 functions in LRU order | 300 | 453-480 | 2,219-2,308 |
| Not kept: four times the budget for collections | 300 | 454-472 | 2,180-2,261 |
| Not kept: that, and 8 functions, which would miss more often | 300 | 450-464 | 2,078-2,167 |
| The previous row through `importlib` | 300 | 536-552 | 2,248-2,300 |

So a switch costs 17 µs instead of 50, and a load 220 instead of 330. The direct import gains 85 µs.

Two changes need a cluster. Each was disabled in one run on 60 lightly loaded workers with 25 versions:

- The leader sends a plan's inline code before a worker's first spec that needs it. Fetching on a run's
  critical path fell from 5 to 1 ms, and a worker's private memory from 7,538 to 7,224 KiB.
- A task prefers an idle executor that has its function. That run showed no gain in memory, and was too
  short to measure CPU.

Clearing an evicted module's globals would free it without a collection. It was not built, because an
installed package may still hold one of its functions, for example as a logging handler.

## The peak mix

`python -m benchmarks.mix --duration 20 --fault none --seed SEED --code-versions COUNT`, alternating, with
seeds 11, 12 and 13; 123 to 141 versions were in use. `9308571` also has changes to scheduling and the
store, which affect all columns, the slowdown most.

| Commit | Versions | Executor µs per task | GB | p50 | p99 |
|---|---|---|---|---|---|
| `43ccbf2` | 1 | 224, 378, 261 | 40.9, 41.1, 41.1 | 1.17, 1.24, 1.20 | 1.91, 3.79, 1.92 |
| `9308571` | 1 | 155, 189, 149 | 30.9, 31.2, 32.7 | 1.09, 1.13, 1.14 | 1.63, 2.96, 2.12 |
| `43ccbf2` | 300 | 435, 457, 417 | 43.5, 43.2, 43.5 | 1.23, 1.11, 1.39 | 2.43, 2.97, 2.90 |
| `9308571` | 300 | 266, 387, 430 | 35.9, 35.6, 36.8 | 1.16, 1.21, 1.43 | 1.80, 2.54, 3.21 |

With one version the mix gained CPU although tasks without inputs did not. The likely causes are the
input copies and page faults of [process-memory.md](process-memory.md); they were not separated.

## What remains

With 300 versions, an executor's time is 62% interpreter, with a flat profile, and 12% page faults. A
load touches about as much cold memory as a task does. The cost is negligible for a 400 ms task, but on
one machine it uses the CPU that bursts need. Only fewer loads would remove it: a larger cache, at
20 KiB per version in each of 8,000 executors, or placement that keeps a run on fewer executors. A slot
with 256 MiB or more keeps 256 functions, so this bound binds only on a densely packed machine.
