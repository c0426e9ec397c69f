# N697: a late chunk hid that a keyed repeat had emptied its target

**Found by.** A model tester. 0.4.0 has it too.

**Symptom.** A repeat of `to_zarr(mode="w")` that was built during the first run's last write reported success, with most chunks missing.

**Cause.** The fix of N537 required that no chunk exists.

**Fix.** A directory that was created while the earlier run was active counts as emptied, whatever it contains. Its birth time must also
follow the second in the run's ID, which is by the client's clock. Otherwise a leader with a slow clock would make each true repeat run
again.

**Tests.** `tests/regressions/dask_adapter/keyed_repeat_during_last_write_loses_chunks.py`. It waits for that second, which the tester's
script did not.

**Cost.** An overwrite that is built again within a second of the submission, while that run is active, is missed. That remains a form of
[N537](N537-keyed-repeat-of-overwrite-leaves-no-data.md), as does storage without birth times.
