# N801: a retry keeps the inputs that were saved for it

- **Found by:** a model checker, by reading `reuse_durable_outputs`. On a cluster, the tiles stayed stored after the retry had completed and the first run was deleted.
- **Cause:** A retry marks only unverified outputs as temporary again, so its completion releases no others. Its deletion frees them.
- **Not fixed:** That condition dates from the fix of a retry that released the data of `get_output`. Removing it needs a check of what the records of earlier releases mark as temporary.
- **Test:** an expected failure in `tests/unit/test_saves_for_retries.py`.
