# N138: a set of objects failed its run after a worker crash

**Found by.** A model tester, on 0.4.0.

**Symptom.** A task read the output, its worker was killed, and the run failed with `DigestMismatch` although the function is
deterministic.

**Cause.** Sort keys end after 128 objects, and ties kept the order of addresses.

**Fix.** The output is stored durably, as in [N133](N133-nullable-dataframe-fails-after-crash.md). A set with equal sort keys
counts as unverified.

**Tests.** `set_of_objects_fails_after_crash.py`, and `test_output_stability.py`.

**Cost.** One upload per such output.
