# N250: a key's fingerprint had the inode of an open dataset

**Found by.** A model tester, on an early fix of this release.

**Symptom.** A repeat after a new download of equal bytes raised `IdempotencyKeyError`.

**Cause.** Arguments had gained the identity of a dataset's file, and the fingerprint follows what is sent.

**Fix.** The fingerprint leaves that identity out. Keys do not see the content of files.

**Tests.** `key_refuses_repeat_after_input_download.py`.

**Cost.** None.
