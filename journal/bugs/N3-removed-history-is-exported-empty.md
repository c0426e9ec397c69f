# N3: a leader whose history file was removed exported an empty one

**Found by.** A model tester, on 0.4.0.

**Symptom.** The follower replaced its intact history by the empty file.

**Cause.** The export opened the path again, and SQLite created a missing file.

**Fix.** The export reads through a descriptor and a connection that were opened with the file. A leader thus still sends its
intact, unlinked history. The recipient also refuses a file that is older than the snapshot (N1).

**Tests.** `unlinked_history_destroys_follower_history.py`, and `test_removed_file_is_exported_with_its_runs`.

**Cost.** Two more SQLite connections and one descriptor per replica.
