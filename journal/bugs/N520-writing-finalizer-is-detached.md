# N520: a returned object's finalizer that writes never ran

**Found by.** A model tester. It is a regression; 0.4.0 doesn't have it.

**Symptom.** A `weakref.finalize` callback named `_cleanup`, or one that called `make_archive` and then `rmtree`, wrote no file.

**Cause.** A callback's name counted as a deletion, and the list of writers' names was incomplete.

**Fix.** Only a library's callback is judged by its name. The user's is detached only if each function that it calls is listed as one
that writes nothing. Any other call counts as a write.

**Tests.** `tests/regressions/serialization/writing_finalizer_is_detached.py`.

**Cost.** A finalizer that only deletes, but calls an unlisted function, can delete the original's files, as in 0.4.0. A call of a local
variable, or of a method with `*args`, is not seen.
