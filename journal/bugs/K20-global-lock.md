# K20: A global lock excludes no other task

- **Found by:** Known before this release; a model tester reproduced it.
- **Symptom:** Eight tasks incremented a file under a global `threading.Lock`, and the count was 3.
- **Cause:** Each task has its own copy of the globals, and so a new lock.
- **Tests:** The case K20 of `task_differs_from_direct_call.py`, an expected failure.

## Given up

A lock does not show what it protects. Refusing a task that acquires a global lock was tried. It broke a task whose own threads add to a global
under that lock, which is right today. A lock for the whole cluster would be a new feature, and would make such tasks run one at a time.
`max_concurrency=1` gives the right result.

Two more designs were examined, and not built:

| Design | Why not |
|---|---|
| Refuse a task that writes to a file while it holds such a lock. `wchar` in `/proc/self/io` would show native writes too. | It refuses right programs: each task writes its own netCDF file under a lock, or the tasks of a chain append to one log. It misses a database, since `send` is not counted. |
| A lease from the store for each acquisition | A lock around a lazily loaded model would make all executors load it in sequence, and a lock around a counter would cost a round trip. A paused holder would block the run. |

Tasks in `tests/programs` acquire a global lock that guards only memory, so a refusal of every such lock breaks right programs.
