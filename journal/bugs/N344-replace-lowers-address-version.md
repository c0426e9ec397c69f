# N344: `shard replace` lowered `address_version`

**Found by.** A model tester, on real processes.

**Symptom.** A shard had resumed with `address_version = 1` in its machines' files. A replacement saved the operator's file with 0, which
was copied over theirs. The next move, to version 1, was ignored, and the shard had no leader.

**Cause.** The command logged the highest version of any replica, but did not save it.

**Fix.** It saves that version too.

**Tests.** `replace_lowers_address_version.py`.

**Cost.** None.
