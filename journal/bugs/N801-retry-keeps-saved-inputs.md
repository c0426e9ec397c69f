# N801: a retry keeps the inputs that were saved for it

- **Found by:** a model checker, by reading `reuse_durable_outputs`. On a cluster, the tiles stayed stored after the retry had completed and the first run was deleted.
- **Cause:** A retry marks only unverified outputs as temporary again, so its completion releases no others. Its deletion frees them.
- **Fix:** From version 5 of the rules, a retry keeps every mark of the failed run. 0.5.0 marks no output of `get_output`, and 0.4.0 marks nothing, so a retry releases only what its first run would have.
- **Test:** `tests/unit/test_saves_for_retries.py`.
