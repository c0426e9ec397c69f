# N691: one idempotency key gave two runs of a Parquet write without `overwrite`

**Found by.** A model tester. It is a regression of the first fix of N537; 0.4.0 doesn't have it.

**Symptom.** If the frame was empty, or a consumer had moved the files, a repeat ran again, and so did the graph's database insert.

**Cause.** A directory without files counted as emptied by an overwrite.

**Fix.** The directory must also have been created after the earlier submission. A graph with a function of the user that no write depends
on never runs again.

**Tests.** `tests/regressions/dask_adapter/keyed_repeat_without_overwrite_runs_twice.py`, and `test_successor_of_an_emptied_target_is_not_repeated`.

**Cost.** [N537](N537-keyed-repeat-of-overwrite-leaves-no-data.md) stays open for Parquet on storage without birth times.
