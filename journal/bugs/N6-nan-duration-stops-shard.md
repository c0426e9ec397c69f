# N6: a NaN duration stopped all submissions of a shard

**Found by.** A model tester, on 0.4.0.

**Symptom.** After one commit with `duration_s=nan`, the leader scheduled no further round.

**Cause.** The value entered the batcher's moving average, the estimates and the usage totals unchecked.

**Fix.** `TaskOutput`, `TaskFailure` and `Commit` clamp their times when they are constructed or decoded
(`protocol/ranges.py`). That covers the worker, the leader, and logs and snapshots of 0.4.0. A usage total that NaN has made
NULL counts as 0 from then on.

**Tests.** `nan_task_duration_stops_shard.py`, and `tests/unit/test_command_fuzzing.py`.

**Cost.** See N4.
