# N285: `compute` writes serially to a user's stateless target class

**Found by.** A model tester. A model wrote the fix.

**Symptom.** All 16 writes ran in the client. 0.4.0 ran them on workers.

**Cause.** The fix of N195 and N196: nothing verifies that such a target is shared.

**Fix.** None. The result is right, and those losses were worse. `submit` still writes on workers.

**Tests.** `tests/regressions/connectors/own_store_target_runs_in_client.py`, an expected failure.
