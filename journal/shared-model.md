# One model for thousands of tasks

## Problem

A random forest of 50 trees (19 MB) cost 3.6 ms for each `bind` as a global and 33 ms as an argument. Each task then spent
another 5 or 12 ms before its function ran.

## Changes

`python -m benchmarks.shared_model` has 1,000 tasks on one slot of a 4-core VM. Figures are ms per task, from single runs. Without a
model, a task takes 0.02 to build and 0.11 to run.

| Step | Global: `bind` | Run | Argument: `bind` | Submit | Run |
|---|---|---|---|---|---|
| 0.3.0 | 3.6 | 5.0 | 33.1 | 1.37 | 12.3 |
| A tree is compared by its fields and by write tracking of its buffers; arguments' parts by content | 1.1 | 2.6 | 0.65 | 0.50 | 11.2 |
| Executors keep a slow argument, and map only the literals that are used | 1.0 | 2.1 | 0.50 | 0.64 | 3.6 |
| The 100 arrays of a repeated argument form one literal | 1.1 to 1.3 | 1.9 to 2.6 | 0.52 to 0.65 | 0.18 to 0.22 | 2.5 to 2.8 |
| `map` instead of `bind` | 0.006 | 1.6 to 1.8 | 0.03 | 0.07 to 0.08 | 2.6 to 2.8 |

An argument had never counted as unchanged, because each pickle of a tree creates new arrays, which were compared by identity.

An executor keeps an argument after two loads of over 1 ms, if comparing it is faster than loading it. It keeps 128 MiB at
most, and never reuses a value in another run. One change by a task ends the caching of that value. Large plain arrays load
in microseconds, so they stay shared between executors.

The largest remaining part in a profile is the comparison before each task, with 100 page-table scans.

## Rejected

- `map` could put shared arguments into the function's state, which executors already keep. But the model would vanish from error
  messages and from the fingerprint of an idempotency key, and a loop of `bind` would gain nothing.
- Joining the parts of every argument would store the model once for each wrapper around it. A part joins one bundle at most.
