# N630: a retry released the data of `get_output` at its completion

- **Found by:** a model tester. The release of stored intermediates caused it; 0.4.0 keeps the data.
- **Symptom:** A retry had a masked array from `get_output` as an input. Once the earlier runs were deleted, the array was gone, and `replay_task` failed.
- **Cause:** A retry marked every stored output of an unverified type as temporary. A first run did the same with `get_output` of a failed run's stored intermediate.
- **Fix:** A retry marks only what was temporary in the failed run, and an import marks no referenced output.
- **Tests:** `retry_releases_referenced_output.py`, `test_referenced_output_is_never_released`.
- **Cost:** Such an input keeps its space until the run is deleted.
