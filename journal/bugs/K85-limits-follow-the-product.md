# K85, K87 to K89 and K95: checks that were loosened when the product changed

- **Found by:** Models' reviews of earlier releases. A model that wrote none of these tests reviewed them again.
- **Cause:** A limit was raised with a new policy. Several were then read from the product's constants, so that raising one would relax its test.
- **Cost:** Under a second of tests.

| Row | Check now |
|---|---|
| K85 | `harness peak` defaults to 1,000 workers and 15,000 tasks/s again, like `benchmarks.mix`. 32 cores cannot sustain that, so the documented command passes the smaller size. The default was not run. |
| K87 | The simulator's term for a mismatch is a literal 14 s, and extends the bound only while every unfinished run has a mismatch of its own. It had covered all runs. 400 seeds each of `system`, `dynamic` and `limited` pass. `test_silent_workers.py` bounds the wait from both sides. The term cannot go, since [the wait is promised](K69-recovery-time-bounds.md#given-up). |
| K88 | The test starts a literal 17 executors. That is five more than the threshold, as 8 was. `test_spawner_policy.py` has the thresholds 12 and 3 as literals. |
| K89 | `test_urgent_input_overtakes_a_large_run_with_the_default_window_count` has the original workload and limit on a fake clock, without the patch of `MAX_WINDOW_COUNT`. |
| K95: idle executors | The limit had become a formula of the product's constants, which gave 10. It is now a literal 10. The policy is a documented eighth of the memory limit, so the former 4 no longer applies. |
| K95: pooled connections | The fifth was the connection of the last request, which is busy when the pool is trimmed. The test now also requires exactly 4 after another trim. |
| K95: aborted uploads, slowdown | Unchanged. [The audit](../audit.md#verdicts-on-two-test-changes) shows why no abort can promise more. The slowdown keeps its workload and limit of 2 on a fake clock. |
| K95: property tests | CI keeps fixed examples, so that chance decides no commit. The five files passed once with `--hypothesis-profile random`. |
