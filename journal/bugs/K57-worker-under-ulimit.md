# K57: a worker under a small `ulimit` gave only an errno (fixed earlier)

**Found by.** It was known before 0.5.0.

**Symptom.** It did not reproduce with `ulimit -v` 600000 and 2000000, or `ulimit -f` 10000 and 100000.

**Cause.** The note in replacement-check.md is outdated.

**Fix.** None was needed. The error names the limits and the remedy.

**Tests.** `tests/unit/test_object_store.py`.

**Cost.** None.
