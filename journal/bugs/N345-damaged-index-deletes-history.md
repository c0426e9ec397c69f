# N345, N422, N423: one flipped bit in an index removed the whole history

**Found by.** A model tester, on real processes. 0.4.0 has it too.

**Symptom.** The only replica of a shard started empty, although every row was intact.

**Cause.** The start treated any failed check as a reason to fetch the state from the peers, and removed the file first.

**Fix.** The start first rebuilds the list indices. The only replica of a shard also drops just the corrupt result or archive of a run,
even if a read has already renamed the file. A history that stays unusable, or whose snapshot or log is, is renamed to `history.corrupt`.

**Attempts and limits.** A shard with peers drops no row, since a peer has it. Damage to the file's structure still empties the replica, and
only SQLite's own recovery tools can then read the renamed file.

A second tester found three gaps in the first fix (N422, N423). A corrupt log still removed the file, and SQLite's own log was not renamed with it. The
renamed file could also leave no room for the leader's snapshot, which was a regression. It is now removed in that one case.

**Tests.** `damaged_index_deletes_only_history.py`, `corrupt_log_deletes_only_history.py`, `renamed_history_blocks_recovery.py`.

**Cost.** A start on a damaged file checks it up to three times. The renamed file takes space until an operator deletes it.

**Unexplained.** `corrupt_log_deletes_only_history.py` failed once in CI, and its output was not kept. It passed 60 runs under load, and 72
with a stop at a random time of the start. Reading for it found [N560](N560-force-verify-unlinks-history.md).
