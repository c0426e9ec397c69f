# N421: two full replicas of five elected each other

**Found by.** A model tester, on real processes. It was a regression from the fix of [N354](N354-log-fills-disk.md).

**Symptom.** No task committed, although three replicas had room.

**Cause.** A full leader held back its commits, and handed over to the follower that had answered last, whatever its disk.

**Fix.** It prefers a follower with room for new runs, and then one with room for commits.

**Tests.** `two_full_disks_of_five_stall_runs.py`.

**Cost.** None.
