# N543: after a restore, a revocation by ID left the credential valid

**Found by.** A model tester, on real processes.

**Symptom.** `caravel user revoke ID` of a file that was issued after the backup said that it was revoked, and the file still worked.

**Cause.** The fix of N341 took every unlisted argument for a user name.

**Fix.** An unlisted argument of 16 hexadecimal digits is also recorded as a revoked ID.

**Test.** `restore_leaves_unrevocable_credential.py`.

**Cost.** `caravel user list` shows that ID with an empty name, also after a typing error.
