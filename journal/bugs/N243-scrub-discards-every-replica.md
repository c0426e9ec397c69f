# N243: the new scrub discarded every replica's history for one corrupt row

**Found by.** A model tester, in a fix of this release.

**Symptom.** A store of 0.4.0 in which N1 had copied one byte lost all its runs a minute after the upgrade.

**Cause.** The scrub of K37 treated damage as a read does: the replica exits and starts empty. All replicas found it at once.
The leader's check after a rejected snapshot (N1) did the same, while the recipient was empty or behind.

**Fix.** Neither ends a replica now. The scrub checks only the indices of lists, and rebuilds them. If the table itself is
damaged, lists fail and the replica is `unverified`. A snapshot's recipient replaces a corrupt row by its own. If it has
none, the leader hands over. After five attempts it sends the file again, and the recipient keeps that run without its result
and tasks. A read of a corrupt row still ends the replica, as in 0.4.0, and damage to the file's structure on every possible
sender still blocks a transfer.

**Tests.** `history_scrub_discards_every_replica.py`, `corrupt_leader_serves_empty_replica.py`, and three tests in
`tests/unit/test_store_history.py`.

**Cost.** A corrupt row that nobody reads stays undetected until a snapshot is sent.
