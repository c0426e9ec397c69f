# N729: a keyed repeat takes a moved output directory for an emptied one

- **Found by:** a model tester. It is a regression of the fix of N537; 0.4.0 is right.
- **Symptom:** If a task renames the graph's Parquet directory, the true repeat raises `InvalidArgumentError`. If the client renames it, the key gives a second run.
- **Cause:** Building the repeat creates the directory again, as an overwrite does.
- **Test:** `tests/regressions/dask_adapter/keyed_repeat_after_publication_is_refused.py`, an expected failure.

## Given up

The graph has no record of an overwrite, and both leave a new, empty directory. The version without this check returned the first run, and reported
success for a target that the repeat had emptied (N537). That loss is worse.
