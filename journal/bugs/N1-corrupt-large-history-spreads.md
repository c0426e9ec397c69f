# N1: one corrupt byte of a large history reached all replicas

**Found by.** A model tester, on 0.4.0.

**Symptom.** Above 128 MiB, snapshots copied the leader's corrupt history over both intact followers. The run was lost.

**Cause.** The export copied raw pages, and the recipient checked a history only up to 128 MiB, after it had removed its own.

**Fix.** The recipient checks every page, index and row checksum in the staging directory, at any size, and that the file
fits the snapshot's change index. It sends keep-alives meanwhile. On a mismatch it sends `SnapshotRejection` and keeps its
state. The sender then checks its own file, and hands over if that is corrupt (N243). The usage totals have no checksum, so
damage that leaves their pages well-formed is still copied.

**Failed attempts.** Sending rows instead of pages was considered and dropped: `sqlite3` waits for the GIL once per row,
behind a busy leader.

**Tests.** `corrupt_large_history_reaches_all_replicas.py`, and
`test_damage_is_found_by_the_recipient_and_by_the_sender_at_any_size`.

**Cost.** One full read of the history per transfer, on the recipient. Not measured on its own.
