# N742: `ufunc.at` writes to a read-only view whose elements overlap

- **Found by:** a model tester. It is a regression of [sending views as views](../intermediates-in-memory.md); 0.5.0 passed a writable copy.
- **Symptom:** A task returns `numpy.broadcast_to(0, (300, 300))`, and its successor calls `numpy.add.at(value, (0, 0), 1)`. All elements become 1, without an error.
- **Cause:** NumPy 2.4 does not check the `writeable` flag there. A direct call of both functions has the same result.
- **Test:** `tests/unit/test_array_views.py`, an expected failure.

## Not attempted

A broadcast could be expanded when it is loaded. It would then be writable and still be sent once, but take its full size in each reader.
Or the executor could compare the digest of each such view's base before and after the task, as it does for `guarded_views`.
