# N266: A changed constant was read as unchanged

- **Found by:** A model tester, in the fixes of this release.
- **Symptom:** After `JOB.state = DONE; return JOB`, readers had their own `JOB` with the old state.
- **Cause:** The digest of the fix of N58 was equal for all sentinels, for classes of one name, and for functions with other globals.
- **Fix:** It has a sentinel's key and a class's token. Content without such an identity gets no link, and neither does content with a
  function if the task has changed any state.
- **Tests:** `changed_constant_reads_as_unchanged.py`.
- **Cost:** Those constants are copies, as in 0.4.0.
