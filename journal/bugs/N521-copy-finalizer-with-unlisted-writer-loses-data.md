# N521: a copy's `__del__` that rewrites a file with `tofile` wrote nothing

**Found by.** A model tester. It is a regression; 0.4.0 doesn't have it.

**Symptom.** The `unlink` before the write raised `PermissionError`.

**Cause.** The list of writers' names lacked `tofile`.

**Fix.** That of [N520](N520-writing-finalizer-is-detached.md): an unlisted call counts as a write.

**Tests.** `tests/regressions/serialization/copy_finalizer_with_unlisted_writer_loses_data.py`.

**Cost.** That of N520.
