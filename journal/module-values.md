# Shipping module-level values

## Problem

A script set `settings.THRESHOLD = 5` and submitted. Workers ran the module's source again and used
the old value, so the result silently differed from `run_sequential`. The new user's check found it.
The client does not know what the values were right after its own import.

## Options

| Option | Outcome |
|---|---|
| Run the source again in the client and compare | Not built: repeats side effects, and timestamps always differ |
| Record values in an import hook | Not built: misses modules imported before Caravel, and caches differ too |
| Compare with the source's literals | Not built: misses `THRESHOLD = 2 * BASE` |
| Ship all plain globals | Not built: overrides `os.getpid()` and per-run variables, ships `is_initialized` without its state, fills registries twice, and a call log changes the environment at each submission |
| Ship all plain globals except those that a static scan assigns to the process | Chosen |

Unchanged values travel too. That needs no baseline, and it is necessary: a module that ran
`from settings import THRESHOLD` before the assignment must keep the old value.

The exclusion alone would miss `DATA = Path(__file__).parent` followed by `settings.DATA = ...`, so
a write in the code on the submitting stack overrides it.

## Cost

Compiling 30 tasks of a module with 22 globals, median of 500, in three alternating runs on a loaded
machine: 0.21, 0.26 and 0.27 ms before; 0.32, 0.28 and 0.39 ms after. The first compilation, which
scans the code, went from 1.4 to 3.9 ms to 4.7 to 11.5 ms. The cost grows with the shipped globals.

## Objects that are not plain data

`settings.CONFIG.threshold = 5` on a dataclass still gave a silently different result. So did a changed
array, enum, class attribute or function.

| Option | Outcome |
|---|---|
| Refuse every write that the scan finds | Not built: breaks working programs, and misses aliases |
| Replace each global with its unpickled copy | Not built: breaks `is` comparisons with sentinels, and default arguments, also in programs that change nothing |
| Ship the objects that tasks use; the executor compares their bytes with its own and merges differences in place | Chosen |

An unchanged module is therefore never unpickled. A write that cannot be pickled is refused at submission.

The tests compare twelve kinds of change with `run_sequential`. They showed that merging cannot tell
`CONFIG = Config(9)` from a mutation, which matters to `def f(config=CONFIG)`, so such defaults travel
too. Reading the design found three more hazards, each now a test: `from os import environ` would ship
the client's secrets, a shipped random generator would give every executor the same numbers, and
assigning an object would import a module that only the client can import.

Compiling 30 tasks of the tests' module, which has a dozen such objects, took 0.15, 0.22 and 0.26 ms of
CPU before and 0.83, 0.83 and 0.85 ms after (medians of 500, alternating). For a module of functions it
took 0.23 to 0.31 ms before and 0.18 to 0.25 ms after.

## Writes from code that has returned

`LEVEL = int(os.environ.get(...))` is excluded, so an assignment by a helper module, a fixture or a
notebook's function was missed. That code is now scanned too, but only for an excluded name that tasks use,
and only in files that contain the name and its module's name. It may never have run, so it makes the
client's value travel and never refuses a submission.

The new tests cover three more faults:

| Client | Tasks saw | Fix |
|---|---|---|
| Appends to a registry that an import also fills | The import's items twice | The value is assigned after those imports. |
| `MODEL.fit(2)` on an object with a lock | The unfitted object | The other attributes travel, all or none. |
| `del settings.OPTION` | The name | Deleted names travel. |

## Remaining limits

The scan matches bare names. It takes a cache that is written only through a local alias for a
setting, and ships it within the size limit. It misses a method call that changes an object with
a connection. Refusing those would also refuse `CLIENT.upload(...)`.
