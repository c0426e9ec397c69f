# N391: `analyze_tasks` failed on a busy cluster

- **Found by:** A model that repeated `harness peak` on 9 cores. The clients of `benchmarks.mix` exited with this error.
- **Symptom:** `ClusterUnavailableError: no leader ... answered within timeout_s=2`, although the run's shard had just listed its tasks.
  The time report, the trace and the timeline all use this call. The code is the same in 0.4.0.
- **Cause:** The report asks every shard who held the slots, and waits 2 s so that another shard's outage does not delay it. It skipped
  a late shard only if at least one had answered.
- **Fix:** The counts are optional. Without any reply, the report says that it omits them. The run's own data keeps the timeout of 30 s.
- **Test:** `test_report_omits_the_slot_counts_if_no_shard_sends_them_in_time`.
- **Cost:** None.
