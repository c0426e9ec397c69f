# N151: a retry ignored a mismatch that was not the first failure

**Found by.** A model tester, on 0.4.0.

**Symptom.** With `finish_branches`, retries failed with the same `DigestMismatch`, because another task had failed first.

**Cause.** The retry read only `record.failure`.

**Fix.** It checkpoints every function with a mismatch in `task_failures`.

**Tests.** `retry_ignores_later_digest_mismatch.py`, and
`test_retry_checkpoints_a_function_whose_mismatch_was_not_the_first_failure`.

**Cost.** None.
