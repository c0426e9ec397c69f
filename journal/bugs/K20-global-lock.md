# K20: A global lock excludes no other task

- **Found by:** Known before this release; a model tester reproduced it.
- **Symptom:** Eight tasks incremented a file under a global `threading.Lock`, and the count was 3.
- **Cause:** Each task has its own copy of the globals, and so a new lock.
- **Tests:** `test_process_guards.py`, and the case K20 of `task_differs_from_direct_call.py`. Its case `K20_database` is an expected failure.

## An update of a file is refused

`executor/lock_guard.py` refuses a task that, while one of its function's locks is held, writes a file that it has read under such a lock.
The state's snapshot already lists those locks, so they stay native objects. An audit hook sees `open` and renames, also those of pandas, and in Dask tasks.
The error comes before the write, and does not depend on timing, so one task shows it. With the modes `r+` and `a+` it comes after the task, since a file lock may still follow.

The first version counted every lock in the snapshot. It refused `path_attribute_trial_differs_from_pickler.py`, whose `cached_property` opens a `numpy.memmap`: Python 3.11 holds a lock of its own there.
So a lock that is an attribute of a library's object does not count. My search of the sources for locks had missed that program, and only the test run found it.

These stay accepted: `max_concurrency=1`, a task that takes a file lock, a file that the task has first written from empty, a read alone, a write alone, an append alone,
`.cache` and `__pycache__`, and the runs of earlier releases.

One right program is now refused: an update under a global lock whose tasks never overlap on that file, as in a chain. The executor does not know the graph.
Its remedy is a lock inside the task. A search of the tests, examples and docs for locks, and a run of those tests, found no such program; the only new refusal is the case K20.

| Cost, in CPU time | Before | After |
|---|---|---|
| A task without a lock | | 0.15 µs more |
| `id`, in an executor that has run a function with a lock | 0.05 µs | 0.26 µs |
| `os.open` and `close` there | 1.0 µs | 2.8 µs, and 6.4 µs under the lock |

Whole runs of 8,000 empty tasks did not resolve that on a loaded machine: 281 to 309 µs of CPU per task before, and 176 to 354 µs after, in four alternating runs.

Real exclusion was examined, and not built. A lock on each opened file deadlocks when two readers both write, and conflicts with the user's own `lockf`.
A lock on its directory is local to one machine under NFS. With either, a paused worker blocks the other tasks.

## Given up

A database, a service and a file that native code opens raise no event that tells a read from a write. Appends and the first creation of a file look the same in right programs:
a log, or a cache that any task may fill. A lock that a setup function creates is not in the snapshot.

A lock does not show what it protects. Refusing a task that acquires a global lock was tried. It broke a task whose own threads add to a global
under that lock, which is right today. A lock for the whole cluster would be a new feature, and would make such tasks run one at a time.
`max_concurrency=1` gives the right result.

Two more designs were examined, and not built:

| Design | Why not |
|---|---|
| Refuse a task that writes to a file while it holds such a lock. `wchar` in `/proc/self/io` would show native writes too. | It refuses right programs: each task writes its own netCDF file under a lock, or the tasks of a chain append to one log. It misses a database, since `send` is not counted. |
| A lease from the store for each acquisition | A lock around a lazily loaded model would make all executors load it in sequence, and a lock around a counter would cost a round trip. A paused holder would block the run. |

Tasks in `tests/programs` acquire a global lock that guards only memory, so a refusal of every such lock breaks right programs.
