# N63: a lazily opened file lost each executor's last writes

**Found by.** A model tester. A model wrote the fix.

**Symptom.** Eight tasks appended a row through a lazily opened global file. The run completed with six rows.

**Cause.** The executor listed its file objects again only if the set of descriptors and paths had changed. A reopened file has
the same number and path. Errors of the flush were also discarded.

**Fix.** `executor/open_writers.py` lists the objects after every task that leaves a data file open for writing. It runs before
the garbage collection, which can finalize a raw file before its buffer. A failed flush fails the task.

**Tests.** `tests/regressions/executor/reopened_file_loses_writes.py` and `tests/integration/test_open_writers.py`.

**Cost.** One scan of the executor's objects per such task, which includes tasks with a writable SQLite connection: 21 ms for 60,000
objects on a busy machine. Objects that the executor inherited from its template, such as those of imported packages, are skipped.

**What remains.** A remote fsspec file has no descriptor, so one that a task leaves open is not found.
