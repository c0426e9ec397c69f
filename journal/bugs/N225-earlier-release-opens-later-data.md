# N225: 0.4.0 opened the directories of 0.5.0

**Found by.** A model tester, on real processes.

**Symptom.** It led the shard instead of exiting with 78.

**Cause.** Only fields had been added, which it ignores.

**Fix.** The write-ahead log has version 4.

**Tests.** `earlier_release_opens_later_data.py`.

**Cost.** None.
