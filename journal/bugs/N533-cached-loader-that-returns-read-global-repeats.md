# N533: a cached loader runs for each task if it reads a library's global object and returns it

**Found by.** A model tester. It is a remaining form of the regression N440; 0.4.0 doesn't have it.

**Symptom.** A loader that called `GRID.rio.bounds()` or `WEIGHTS.max()`, and returned that global, ran again in each task.

**Cause.** The read fills a cache of the library's object. Its pickle then differs from that of the next load, which counts as a change.

**Tests.** `tests/regressions/executor/cached_loader_that_returns_read_global_repeats.py`, an expected failure.

## Given up

An attempt omitted that comparison. Both cases then passed, but `cached_loader_changes_a_library_object` returned
`[6, 6, 3, 3, 3, 3]` in place of six times 6: later tasks got the frame without the loader's change. A repeated load is the lesser bug.
