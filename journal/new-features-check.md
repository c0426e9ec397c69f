# A check of the features that are new in 0.3.0

## Method

About 150 small programs, written from the interface and the docs by a checker who wrote none of the code, ran on local clusters
of one to three workers. They covered returned graphs, `node[key]`, task resources, pools, `reuse`, `get_output`, `iter_completed`,
`replay_task`, Dask collections, `persist`, `shared` and `logs --follow`, alone and combined. Expected values came from arithmetic,
`run_sequential` or Dask's synchronous scheduler. Other work loaded the machine, and each figure is from one trial.

## Faults fixed

**A fold spilled if the total was not its first argument.** Tasks were indexed depth first in argument order, so
`total = add.bind(load.bind(i), total)` had every load before the first addition, and a run may hold what a sequential execution
would. The compiler now visits each task's deepest input first, if some task's first input is 8 levels shallower than another.
Other graphs keep their indices. Ordering inputs by creation was rejected: it fails when all loads are bound first.

| 60 loads of 16 MiB on two workers of 256 MiB | Peak MiB on disk before | After |
|---|---|---|
| Submitted | 592 | 0 |
| Each load through `node[key]` | 592 | 0 |
| In a returned graph | 576 | 0 |

Two folds with the total first seemed to spill 256 MiB too. The sampling had probably seen the previous run's files while they were
deleted: with a second between runs they spilled nothing, and the change does not reorder them.

**A class that a task defined for its returned graph depended on placement.** In the defining executor, outputs had the class by
value, so `isinstance` and enum comparisons were silently false. In any other they had only a token, which the client and tasks
outside the graph could not resolve. Two executors could also give one token to classes with different closures. Such a class now
has a unique token, and outputs carry token and definition. The first attempt resolved the token whenever the process knew it, and
failed with `NameError`: a class has its globals only while a function that uses it is active. Now only such a function resolves it.
The cost is that `reuse` treats the tasks that use such a class as changed.

**Replaying a `get_output` task blamed a returned graph.** The error now names the earlier run and its task.

## New examples of known kinds of fault

| Example | Result |
|---|---|
| 12 x 50 ms at priority -100, beside another user's 40 runs at priorities 50 to 89, on 6 slots | 0.4 to 0.7 s |
| The same beside a returned fan-out of 120 x 0.5 s and the rest of those runs | 0.3 to 1.4 s |
| Small runs beside a wide one, where either needs a whole worker's `cpus` or most of its `memory` | At most 0.7 s |
| 600, then 6,000 concurrent runs that each return a graph | 1.0, then 10.2 CPU seconds in replicas and workers |
| 6,000 returned tasks write 15 kB each to descriptor 2, and a last one fails | 4.0 MiB of logs, with the failed task's; 6 MiB more disk per replica |
| `reuse` from a new process after each of 11 edits: global, method, decorator, default, lazily imported module and others | All results right |

## Left alone

- If `reuse` takes a returned graph's whole result, that graph's tasks can still match equal tasks of another returned graph. With
  `draw(n)` returning `n` calls of an unseeded `random.random`, `[draw(3), draw(4), draw(5)]` after `[draw(3), draw(2)]` has 9 distinct
  values of 12. The contract allows it, since the tasks are equal. A seed or an index as an argument avoids it.
- `cpus` refuses a NumPy integer, with a clear message.
