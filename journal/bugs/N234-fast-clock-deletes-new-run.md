# N234: a fast clock made `delete --older-than` delete a new run

**Found by.** A model tester, on real processes.

**Symptom.** A run that had finished seconds ago was deleted as 30 days old.

**Cause.** The command compared its own clock with the leader's times.

**Fix.** It uses the earliest of its own and the leaders' clocks.

**Attempts and limits.** A run that a leader with a slow clock finished still looks older once that clock is corrected.

**Tests.** `skewed_clock_deletes_new_run.py`.

**Cost.** One request per shard.
