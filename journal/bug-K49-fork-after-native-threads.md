# K49: a fork hung after an earlier task had used Polars

**Found by.** A model, in an earlier release's checks. A model tester reproduced it. A model wrote the fix.

**Symptom.** A task's `multiprocessing.Pool` never returned, and the run never ended.

**Cause.** The fork inherited a thread pool's state without its threads. The direct call has no such pool.

**Fix.** If an executor has threads from an earlier task, and it and its forks have only waited for each other during ten checks,
the worker kills it as a crash. It also ends the idle executors with threads, so that the next attempt starts in a new one.

**Rejected.** A new executor after each task that uses Polars would repeat its import. Restarting at every such fork would repeat
the side effects of tasks whose children never use the library.

**Tests.** The `K49` case of `tests/regressions/known/run_never_ends.py`.

**Cost.** About 12 s and one crash attempt per hang. A few reads of `/proc` per second for each long task in an executor with
threads.

**What remains.** The detection needs `/proc/PID/wchan` and `children`. A child that spins or wakes periodically is not detected.
OpenMP was not tried.
