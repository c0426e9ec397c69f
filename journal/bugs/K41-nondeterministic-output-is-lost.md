# K41: a lost output that differs when recomputed fails its run

**Found by.** It was known before 0.5.0, and a model tester reproduced it.

**Symptom.** `DigestMismatch`, also for deterministic functions whose bytes vary, and at once in a holder's second pause.

**Cause.** Only a copy or equal bytes can keep P2 for an output that a task has read. The 12 s for the holder's return were
counted from its first absence.

**Fix.** Partial. A holder that returns resets the timeout, outputs with unverified types are [stored](N133-nullable-dataframe-fails-after-crash.md),
and a [reused task keeps its seed](N125-reuse-duplicates-random-streams.md).

**Remaining.** Plain data that varies, such as `os.urandom`, `numpy.empty` or a timestamp in an archive, cannot be recognized
before the recomputation. Only storing every output would cover it. `retry` checkpoints the function.

**Tests.** `test_second_absence_of_a_holder_gets_the_whole_timeout`.

**Cost.** None.

## Given up

Once a reader has committed, P2 needs the same bytes, so only a copy from before that commit can help. Nothing shows beforehand which
plain outputs vary, so every output would need that copy.

**Attempt.** A build uploaded every output, within the allowance of [N253](N253-intermediates-fill-store.md). It passed the test below.
But a chain of 61 tasks with 16 MiB outputs took 17 s instead of 0.9 s on a loaded machine: every intermediate result went through
the store, which the engine exists to avoid. The failure also remained beyond the allowance. Without the allowance, a run whose intermediate
output exceeded the free space never committed it. Executing the readers again instead would make two outputs of one task visible.

`checkpoint=True` is that copy for one function, and the error names the function. `partly_fixed_recovery_differs.py K41` is an expected failure.
