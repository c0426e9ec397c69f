# Equal inputs move once and load once

Figures are from single runs on three cores of a machine that other tests saturated, unless a section says otherwise. So most are CPU times.

## A shared input was unpickled for each task

200 tasks of 50 ms read one output, a table of 50,000 records (3 MB), on four slots. They took 11.2 s, against 3.1 s with a `functools.cache` loader.
Executors already kept slow [literal arguments](shared-model.md), so outputs with several readers now use that cache, keyed by run, function and digest.

| For this table | CPU time |
|---|---|
| A load | 105 ms |
| A load without the garbage collector; not adopted, since `__setstate__` is the user's code | 82 ms |
| Its snapshot, one object at a time | 500 ms |
| Its snapshot, one level of small containers at a time | 98 ms, while a load took 70 |
| A comparison, before each task | 15 ms |

The cache loads again whenever it cannot show that a task gets what a load would give:

- **A private copy.** A mapped input ends with its task. The copy has the same alignment, so that no library computes other bits from it.
- **Generators.** A load marks those of a shared input, so that a draw fails. A cache hit marks them again.
- **Constants.** Two inputs share one copy of an ancestor's constant, through a table that lasts for one task. Such an input is not kept.
- **Native state.** A user's `__setstate__` may open a file, whose position no pickle shows. 0.5.0 kept such an argument, and its next task read from the
  wrong position. That is refused now. A library's object, such as a Polars frame, is still compared by its pickle.
- **Size.** The limit counted serialized bytes, a tenth of this table's memory. It now adds 512 bytes per container.
- **Large arrays beside a slow object.** A 30 MB raster that loads in 2 ms would have been copied and hashed for its third reader. The loads must first have cost 1 ms per MB.

## A global with 2,000 arrays

The guess was the 2,000 IDs in each task's description. But each executor spent 45 s on its second task. Each array had its own file and mapping, and protecting
one reads the process's mappings and descriptors, to find pinned memory. So the cost was quadratic.

| 2,000 arrays of 264 kB, in CPU time of an executor | Second task | Each later task |
|---|---|---|
| Before | 45 s | 47 ms |
| One file and one mapping for a load, one scan for that mapping, and array layouts compared as memory | 0.1 s | 3 ms |

The three changes were measured only together. 1,100 tasks now take 36 s, of which the submission of 528 MB takes 21 s. Before, 200 took 117 s.

A task is still not free: its description lists all IDs, and the worker pins each array, for at most 5 ms. Packing the arrays in the client would end that.
It was not built, because a sweep that changes one array would then store a whole pack for each state. The IDs belong in the task's template instead.

## Reporting

The worker subtracts the time at which it sent a task from the time at which the function started. So `load` includes a setup function that the executor
began before the task arrived, and costs the executor nothing. Below 1 ms it is not recorded.
