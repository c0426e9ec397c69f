# N143: a checkpoint that was added with `reuse=` was never stored

**Found by.** A model tester, on 0.4.0.

**Symptom.** The step executed in every later run.

**Cause.** It was imported as a non-durable ancestor, and a restore stored nothing.

**Fix.** A restore of a task that is durable in its run uploads its output, as a first execution does ([N120](N120-partition-recomputes-forever.md)).

**Tests.** `checkpoint_added_with_reuse_is_not_stored.py`, and `test_upload_releases_the_slot_and_is_retried_also_for_a_restore`.

**Cost.** That upload.
