# N228: `caravel submit` failed with the key of a deleted run

**Found by.** A model tester, on 0.4.0.

**Symptom.** It exited with 1, and printed no ID.

**Cause.** The notice about a repeat read the run's status.

**Fix.** The notice says that the run was deleted.

**Tests.** `keyed_submit_fails_after_deletion.py`.

**Cost.** None.
