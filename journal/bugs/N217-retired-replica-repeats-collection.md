# N217: a retired replica had a blob deleted every 3 s

**Found by.** A model tester, on real processes.

**Symptom.** A slow upload of that blob never succeeded.

**Cause.** It repeats a request for collection until it applies the entry, which it never receives.

**Fix.** A replica sends such requests only while it knows a leader.

**Tests.** `retired_machine_blocks_submission.py`.

**Cost.** None.
