# N426: a run whose commits waited for disk space did not say so

**Found by.** A model tester, on real processes. It came with the fix of [N354](N354-log-fills-disk.md).

**Symptom.** `caravel status` reported a wait for a slot.

**Cause.** The stall reasons did not know of the held commands.

**Fix.** While they are held, every unfinished run has that stall reason, which names `caravel delete`.

**Tests.** `held_commits_have_no_stall_reason.py`.

**Cost.** None.
