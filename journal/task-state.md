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

## Seeds and interpreter settings

After a task or a module's import called `numpy.random.seed(0)`, unseeded tasks of any run drew the same
numbers in each executor. `numpy.seterr`, the precision of `decimal` and warning filters leaked alike.

Executor CPU per task that sleeps 0.1 s, so that caches are cold. Each pair ran at the same time, on 8
cores, with 128 or 256 executors.

| Option | Before, µs | After, µs |
|---|---|---|
| Per task: compare one draw with a private copy's (`experiments/task-state/generator_comparison.py`), enter a new `contextvars.Context`, and compare the filters | 234, 250, 253 | 249, 291, 299 |
| Wrappers around the seeding functions instead of the draw | 217, 225, 206, 224 | 237, 246, 228, 251 |
| Wrappers for the filters too, and new contexts only once a task has set a variable. Chosen. | 214 to 265, mean 237 of 6 | 208 to 270, mean 242 of 6 |

A `copy_context()` after each import cost every executor 0.1 MiB of copied pages, so it is conditional too.
The first option takes 0.43 µs in a hot loop, so the guess was that it is free. The wrappers miss a call
of `seed` on NumPy's global `RandomState` object itself.

## Tasks of one run share their modules

This stays. A function whose result depends on an earlier task's write to a module is not deterministic.
The usual write is a cache, such as `global MODEL`, which gives equal results and cannot be told from other
writes. Importing again after each such task would load the model once per task. It would also differ from
`run_sequential`, from a plain loop and from `multiprocessing`, which all share modules.

## Remaining limits

- A generator in a task's output is copied to its readers unchecked.
- A change to a large argument that is undone between two comparisons is missed.
