# N253: stored intermediate outputs filled the store's disk

**Found by.** A model tester, on an early fix of this release.

**Symptom.** A run whose tiles carried an `Affine` never ended, although 0.4.0 completed it.

**Cause.** The fix of [N133](N133-nullable-dataframe-fails-after-crash.md) uploaded every unverified output without a limit,
and kept it until the run's deletion.

**Fix.** A run's completion releases those outputs. Each heartbeat reply also gives the worker an allowance: its share of the
leader's free disk, less a reserve of 8 GiB or half the disk, and less what unfinished runs already hold this way. An output above
the allowance stays on its worker, as in 0.4.0, unless the leader grants more (N504). A bucket has no limit.

**Tests.** `intermediates_fill_store_and_stall_run.py`, and `test_uploaded_intermediate_output_is_stored_until_its_run_completes`.

**Cost.** On a store with little room, or for an output above a worker's share, N133 can show again. `reuse=` of a completed run
recomputes such an output. One `statvfs` per 0.2 s on a leader.

## Given up

An output above the allowance still fails its run with `DigestMismatch` if it is lost after a read and its bytes vary. Its bytes then exist nowhere.

**Attempt.** A build uploaded such an output regardless of the allowance. With an output of 48 MiB and disks of 96 MiB, the task did not commit
in 40 s, even before any fault. That is this bug's first symptom, and 0.4.0 completes such a run. Refusing the run would also break it.

`unverified_output_on_full_store.py` is an expected failure.
