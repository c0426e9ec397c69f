# K90, K91, K93 and K96 to K100: gaps of the checks

Models' reviews of earlier releases listed these gaps. None is a limit that could be restored. A model that wrote none of the tests
examined them on a busy machine. Only `make test` changed: it lists each skipped test with its reason, at no cost.

| Row | Result |
|---|---|
| K90 | The limit of 30 s is unchanged. `raft` seed 3,100,646 passes on a5b3c9c, but no longer has the same history. Its limit of one entry in flight exists only in the simulator. Another seed could still be that slow. |
| K91 | `test_forked_logs.py` now has the histories of [K1](K1-retired-machines-lead.md) and [K4](K4-backup-after-damaged-replacement.md). 400 `limited` seeds passed. **Open:** while K1 is, a new seed can reach it, and the blob audit is still only modeled. |
| K93 | A random campaign can miss any rare fault, so directed tests cover both cases. With the cancellation of started restores put back, all six cases of `test_interrupted_restore_is_repeated_although_no_task_needs_it` fail. `test_blob_object_storage.py` damages two consecutive uploads, and every repeat of a saved one. The campaign's proxy is unchanged. |
| K96 | `test_run_survives_rolling_drains` passed 12 times with each of its two counts, on a machine whose load average was above 100. The large join's drain [passed 48 times](K69-recovery-time-bounds.md#k74-not-reproduced). **Open:** the other fault tests were not repeated. |
| K97 | `.ci/run` installs the tools of the skipped groups, and now also PostgreSQL and PyTorch. **Open:** a missing privilege or tool still skips tests instead of failing CI. The stored code of earlier releases loads only on Python 3.11. |
| K98 | The 13 exclusions are unchanged and strict. By their stated reasons, ten expect tasks to share the client's process, two expect an unsafe write that is refused, and one needs Dask's warning filters. On a5b3c9c, 1,179 tests passed and none failed before the check's limit of 20 minutes; about 2% had not run. CI does not run this suite. |
| K99 | **Open.** With the regression scripts, `make test` took 26 minutes on a busy machine, against a goal of 10. |
| K100 | **Open.** No soak, separate machines, real power loss or recorded history at 1,000 workers was repeated. The campaigns that were repeated [checked their time bound](K69-recovery-time-bounds.md). |
