# N657: after a restore, a later file of a user who was once revoked by name is refused (open)

- **Found by:** a model tester. 0.4.0 accepts the file.
- **Symptom:** A name is revoked and gets a new credential, a backup is taken, and the name gets another one. After the restore, that last file is refused as revoked.
- **Cause:** The revocation of a name covers every credential of that name that the store does not list, so that a restore cannot revive one.
- **Test:** `restore_refuses_reissued_credential.py`, an expected failure.

## Still open

No fix was built. A credential holds only a name, a role and a random ID, so the restored store cannot tell this file from an unlisted one that the revocation was meant for.
Ending the revocation at a reissue would revive those. A fix needs a revocation counter in each credential and on every shard.
The refusal loses nothing, and the restore procedure now says to issue such a file again.
