# K49: a fork hung after an earlier task had used Polars

**Found by.** A model, in an earlier release's checks. A model tester reproduced it. A model wrote the fix.

**Symptom.** A task's `multiprocessing.Pool` never returned, and the run never ended.

**Cause.** The fork inherited a thread pool's state without its threads. The direct call has no such pool.

**Fix.** If an executor has threads from an earlier task, and it and its forks have only waited for each other during ten checks,
the worker kills it as a crash. It also ends the idle executors with threads, so that the next attempt starts in a new one.

**Rejected.** A new executor after each task that uses Polars would repeat its import. Restarting at every such fork would repeat
the side effects of tasks whose children never use the library.

**Tests.** The `K49` case of `tests/regressions/worker/run_never_ends.py`.

**Cost.** About 12 s and one crash attempt per hang. A few reads of `/proc` per second for each long task in an executor with
threads.

**Other libraries.** A fork also hung after obstore, and after GDAL's compression threads. DuckDB, PyArrow, Zarr, Numba and SciPy's FFT did
not. For any library, a child now counts as deadlocked if all its threads wait on private futexes without a timeout, since only its own
threads can end those. The case `K49_obstore` shows it. The detection needs `wchan`, `syscall` and `children` in `/proc/PID`.

## Given up

A child that spins or wakes periodically, as one that polls its own stuck thread, cannot be told from one that makes progress. Counting any
waiting child was the first version, and killed pools that waited for a program. The case `K49_polling` is an expected failure.
