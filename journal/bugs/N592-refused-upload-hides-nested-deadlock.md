# N592: one run's refused upload became every idle run's stall reason, and a nested run hung

**Found by.** A model tester, on real processes.

**Cause.** The fix of N506 recorded refusals per replica. The false reason replaced the one on which a waiting task releases its memory.

**Fix.** Refusals are recorded per run, by the suffix of the blob ID.

**Test.** `refused_upload_hides_nested_deadlock.py`.

**Cost.** None.
