# N146: a true repeat with a k-d tree was refused

**Found by.** A model tester, on 0.4.0.

**Symptom.** The same node raised `IdempotencyKeyError` at its second submission.

**Cause.** SciPy's own pickle has pointers, and the fingerprint did not use the stable reducers.

**Fix.** That of [N121](N121-key-ignores-literals.md). A key that 0.4.0 stored for such a graph matched nothing then, and
cannot now.

**Tests.** `idempotency_key_refuses_a_true_repeat.py`, and `test_fingerprints_are_equal_only_for_equal_graphs`.

**Cost.** None.
