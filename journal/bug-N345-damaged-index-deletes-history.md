# N345: one flipped bit in an index removed the whole history

**Found by.** A model tester, on real processes. 0.4.0 has it too.

**Symptom.** The only replica of a shard started empty, although every row was intact.

**Cause.** The start treated any failed check as a reason to fetch the state from the peers, and removed the file first.

**Fix.** The start first rebuilds the list indices. The only replica of a shard also drops just the corrupt result or archive of a run,
even if a read has already renamed the file. A history that stays unusable, or whose snapshot is, is renamed to `history.corrupt`.

**Attempts and limits.** A shard with peers drops no row, since a peer has it. Damage to the file's structure still empties the replica, and
only SQLite's own recovery tools can then read the renamed file.

**Tests.** `damaged_index_deletes_only_history.py`, with four kinds of damage.

**Cost.** A start on a damaged file checks it up to three times. The renamed file takes space until an operator deletes it.
