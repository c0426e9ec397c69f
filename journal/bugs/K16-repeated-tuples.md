# K16: A tuple that many rows shared became many tuples

- **Found by:** Model testers of an earlier release, which documented it as a limit.
- **Symptom:** `rows[0]["origin"] is rows[1]["origin"]` was false.
- **Cause:** Columns flatten tuples.
- **Fix:** In arguments and globals, a column that repeats a tuple is stored as objects, and `link_rows` rebuilds each tuple once. Outputs
  still omit the identity of tuples, on which their bytes must not depend.
- **Tests:** The case K16 of `shared_data_becomes_separate_copies.py`.
  The case K16 of `partly_fixed_values_differ.py` is an expected failure for a form that remains.
- **Cost:** One set of IDs per column of tuples. Not measured.

## Given up

The identity of tuples in outputs. It depends on caches and on the executor's history, so the bytes cannot record it. With `keeps_tuples`
in outputs, a list that held two results of `origin(1)`, a function with `lru_cache(2)`, had two digests, depending on whether the cache had
evicted that entry in between. Its recomputation after a worker's loss would fail the run. Equal bytes cannot load with two identities.
