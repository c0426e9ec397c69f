# N690: a finalizer that deletes through a variable is not guarded

- **Found by:** a model tester. It is the cost of the fix of N605. 0.4.0 guards no finalizer, so it has the bug too.
- **Symptom:** A copy's `__del__` with `delete = shutil.rmtree if ... else os.remove; delete(path)` deletes the original's files.
- **Cause:** A callee without a known value may write, and such a finalizer is not guarded (N208).
- **Fix:** A default or closure variable that is a `functools.partial` counts as its function. There is no cost.
- **Test:** `tests/regressions/serialization/finalizer_with_local_callee_deletes_files.py`. The case `partial` passes, and four are expected failures.

## Given up

The version before the fix of N605 ignored these callees, and passed all five cases. It lost the output of `for write in writers: write(path)`,
which 0.4.0 writes. The bytecode of both calls is the same, and the variable's value exists only once the finalizer runs. A returned object's
finalizer must be detached before that.

## Since 0.6.0

New runs [refuse such objects](../refusing-heuristics.md). The bug remains in runs that 0.5.0 saved, which its test now imitates.
