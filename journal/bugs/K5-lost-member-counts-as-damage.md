# K5: a lost member counted as damage after its successor voted

**Found by.** It was known before 0.5.0. A model reproduced it in the simulator.

**Symptom.** A second lost disk before its removal stalled the shard.

**Cause.** The quorum counted every member that was declared lost.

**Fix.** It counts only while it is the newest voter of its replica index. A successor that became a voter held every commit and blob.

**Attempts and limits.** The first form asked for a successor that is still a plain voter. Biased seeds then stalled when that successor was
being replaced too. A second loss before the promotion still needs `force-verify`: two of three disks are gone.

**Tests.** `test_second_disk_is_lost_after_the_successor_of_a_lost_member_votes` in `tests/simulation/test_forked_logs.py`.

**Cost.** None.
