# N505: a run's stored intermediates left no room for its outputs

- **Found by:** a model tester. The fixes of N133 and [N253](N253-intermediates-fill-store.md) caused it; 0.4.0 completes the run.
- **Symptom:** A run whose outputs needed 89% of the disks never ended, and there was no other run to delete.
- **Cause:** Its masked arrays were stored while the disks were empty, and stayed until its completion, also after their last reader had committed.
- **Fix:** While a replica has less free space than the reserve, the leader logs `ReleaseConsumedOutputs` for each run that has such outputs, once a second.
  They become ordinary outputs, which a later loss recomputes.
- **Rejected:** Releasing each at its last reader's commit. The loss of that reader's output would then bring N133 back on an empty store.
  Releasing unread ones too: their readers' specs name the blob, and would fail with `BlobLost`.
- **Tests:** `stored_intermediates_block_run_outputs.py`, `test_released_intermediate_output_is_recomputed_and_stored_again`.
- **Cost:** A new log command. Below the reserve, N133 can show for a released output, and the leader scans the stored intermediates once a second.
- **Limit:** Intermediates that a run's last tasks have yet to read keep their space: at most about half of what was spare when they were stored.
