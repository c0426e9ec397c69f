# N561: a reader could find `cluster.toml` empty

**Found by.** A model, by reading and then with two processes on one core.

**Symptom.** Under continuous writes, 3 of 15,974 reads failed with "is invalid".

**Cause.** Writes exchange the file with its staging file, so the second write truncates the file that a slow reader has open.

**Fix.** A regular file is read until two reads agree. A lock would let any reader block the writers. No read of 12,389 failed.

**Test.** `test_file_that_was_truncated_during_a_read_is_read_again`.

**Cost.** A second read of the file.
