# State that tasks change, argument snapshots and shared generators

## Problem

The second audit (audit.md) left three silent wrong results: a cached function kept a task's
mutations, `bind` kept a reference to its arguments, and copies of a generator drew equal numbers.

## Functions and modules

| Option | Outcome |
|---|---|
| Load partials, methods and callable objects once per run | Built first. It misses closures and modules, and results within a run still depend on placement. |
| Load every function with mutable data for each task | 129,000 instructions per task for a script with one dict of 10 items, also if it only reads it |
| Import modules for each run | Not built: the first load of the mix's module costs 266,000 instructions |
| Scan the code for writes | Not built: misses aliases, and `numpy.add(a, 1, out=a)` |
| Compare the loaded objects' references by identity, and reload after a change | Chosen |

The first comparison built a list per object, and cost 78,000 instructions per change of run and
529,000 per new code version. Two changes followed. One flat `gc.get_referents` call took a script
function from 25,500 to 17,300. And the client marks modules that hold only imports, constants and
functions, and that no code assigns to, so executors skip the comparison: 10,300 and 295,000.

The price is that a model cached in a module now loads once per run and executor.

## Arguments

`bind` serializes an argument, and the compiler reuses those bytes. A deep copy would be an extra pass,
and would run `__setstate__` in the client. Comparing a shared 60 MB array at each of 6,000 binds would
read 360 GB, so a large object that stays unchanged is compared at doubling intervals and at
submission. A change in such an interval cannot be attributed to a bind, and is refused.

## Generators

Refusing at submission would reject fitted models that hold an unused generator. Reseeding each copy
would make seeded results differ from the plain loop silently. So only a draw is refused.

## Cost

Instructions per task under Valgrind, from `experiments/task-state/workloads.py`, one run each.

| Bind and compile 6,000 tasks | Before | After |
|---|---|---|
| Scalar argument | 32,200 | 32,800 |
| Keyed graph | 44,700 | 44,900 |
| A tuple each | 60,000 | 64,800 |
| A dict each | 66,200 | 84,200 |
| A dataclass each | 147,000 | 181,300 |
| One shared dict | 39,600 | 63,700 |
| One shared 8 MB array | 40,600 | 84,400 |

| Prepare and call a function | Before | After |
|---|---|---|
| Module function, same run | 5,700 | 7,200 |
| Module function, new run | 6,400 | 10,300 |
| Module function, new code version | 266,400 | 294,900 |
| Script function | 3,500 | 17,300 |
| Script function that reads a dict | 3,700 | 24,400 |
| Script function that writes a dict | 4,300 | 129,500 |
| Partial with an 8 MB array | 13,100 | 106,000 |

## Remaining limits

- Within one run, tasks on one executor share the state of modules and script classes.
- A seed given to a global generator, by a task or by a module's import, persists in the executor.
- A generator in a task's output is copied to its readers unchecked.
- A change to a large argument that is undone between two comparisons is missed.
