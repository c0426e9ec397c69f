# N208: a copy's finalizer deleted the original's files

**Found by.** A model tester, on 0.4.0. A model wrote the fix.

**Symptom.** An object that removes its files when it is collected did so in an executor, while the client still used them. A
`TemporaryDirectory` that a task returned was gone before its reader ran.

**Cause.** A copy has the class's finalizer, and the same paths as the original.

**Fix.** `serialization/finalizers.py` records each loaded object that has a Python `__del__`, and each such object that leaves a
task. An audit hook raises `PermissionError` if that `__del__` removes a file or a directory, unless `tempfile` has created it since
the load. A `weakref.finalize` with an existing path is detached when its object leaves a task.

**Rejected.** Suppressing `__del__` loses the rows of a writer that flushes there. Protecting only the paths in the object's
attributes misses computed ones. A weak reference alone cannot identify the copy, since the collector clears it before `__del__`.

**Tests.** `tests/regressions/serialization/copy_finalizer_deletes_files.py` and `tests/integration/test_deletion_guard.py`.

**Cost.** Nothing removes a returned object's files implicitly, so the user calls its `cleanup`. A `__del__` that does not catch the
error stops at its first deletion. A process that has loaded such an object keeps an audit hook: a submission of 100,000 dataclass
instances took 5 to 25% more CPU time after that. Those objects have new output bytes.

**Limits.** Native code, a child process and a remote file system raise no audit event. A library's class with its own pickling
methods is trusted to handle copies.

## Objects without weak references

The guard cannot learn that such an object was freed, and its `id` alone blocked unrelated objects
([N410](N410-new-object-inherits-deletion-guard.md)). So the pickle passes the strings and paths of the object's state to
`create_copy`, and the guard records those objects with the `id`. A deletion is refused if the finalizer's object still holds one of
them, by identity, and the deleted path starts with it. A strong reference would have delayed the finalizer.

A record and its strings stay until another copy has that address. A path that the finalizer computes from other values is not guarded.
The time was not measured; only classes with `__del__` and without `__weakref__` pay it.

## Given up

A finalizer that may also write ([N520](N520-writing-finalizer-is-detached.md)) can delete the original's files. `test_copy_that_writes_deletes_nothing` is the expected failure.

Refusing all of its deletions lost rows ([N403](N403-copy-finalizer-cannot-rewrite-file.md)). A second attempt refused a deletion
only if no write followed it in the bytecode. That passed the expected failure and N403, but broke
`test_finalizer_that_moves_rows_archives_them_once`: the copy appended a spool file to an archive and could not delete it, so the
original's finalizer appended the rows again.

No rule in the executor is right for that class. If the client drops its object after `submit`, the original's finalizer runs before
the task has written, and the copy's must archive and delete the spool. If the client keeps the object and reads the spool after the
run, the copy's must not. Both programs submit the same bytes, and differ only in what the client does later.

## Since 0.6.0

New runs [refuse such objects](../refusing-heuristics.md). The bug remains in runs that 0.5.0 saved, which its test now imitates.
