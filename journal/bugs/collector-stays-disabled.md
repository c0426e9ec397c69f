# A task that sliced a Dask array disabled its executor's garbage collector

**Found by.** A failure of `test_failed_compilation_restores_the_state_of_garbage_collection`, after the test suite had begun to
disable the collector during its imports. Templates did the same, in 0.5.0 too.

**Symptom.** Reference cycles were no longer collected automatically in that executor. Results were right.

**Cause.** `dask.utils.disable_gc` reads `gc.isenabled()` when it decorates a function of `dask.array.slicing`, at import. After each
call it enables the collector only if it was enabled then.

**Fix.** Templates and the test suite set the collector's threshold to 0 during imports instead.

**Test.** `tests/regressions/executor/dask_slicing_disables_garbage_collection.py`.

**Still open.** `pause_garbage_collection` disables the collector while a graph is compiled. A program whose first import of
`dask.array` happens inside that would meet the same. Caravel itself imports no part of Dask there.
