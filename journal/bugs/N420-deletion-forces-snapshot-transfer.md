# N420: one deletion made a stopped replica need the whole history

**Found by.** A model tester, on real processes. It was a regression from the fix of [K60](K60-deleted-password-stays-in-log.md).

**Symptom.** A replica missed one deletion, and then all machines rebooted. It had no room for a second history, so the shard had no leader.

**Cause.** The deletion started a snapshot, and a restarted replica has no entries from before its snapshot to send.

**Fix.** The leader's requests carry the last entry that every member has synced. A snapshot for an erasure starts only when the members
have caught up, and is discarded unless all of them hold its last entry.

**Tests.** `deletion_forces_snapshot_without_room.py`.

**Cost.** One integer per request. While a member is down, deleted runs stay in every replica's log until an ordinary snapshot.
