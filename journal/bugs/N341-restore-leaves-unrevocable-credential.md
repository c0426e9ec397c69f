# N341: After a restore, a credential worked but could not be revoked

## Found by

A model tester. 0.4.0 has it too. A model wrote the fix.

## How it showed

An admin's file that was issued after a backup executed tasks on the restored cluster. `caravel user revoke` did not know its name.

## Cause

A credential is valid by its HMAC unless the log has a revocation, and the command revoked only listed credentials.

## Fix

Revoking a name also records the ID `*NAME` on every shard. With that record, a leader refuses the name's credentials that it does
not list. A later `caravel user issue` of that name therefore records its credential on every shard.

Accepting only listed credentials would refuse those of 0.4.0 on every shard but shard 0. Followers and the handshake ignore the
new record: after a restart, most replicas may not yet have applied the record of a valid newer credential.

## Test

`tests/regressions/cluster/restore_leaves_unrevocable_credential.py`, and `test_issued_credential_works_until_it_is_revoked`.

## Cost

Issuing a credential for a name that was revoked needs every shard. One lookup per request of an issued user.

## Limits

A restore also undoes the revocations since the backup: nothing on the restored disks has them. The procedure now says to repeat
them, or to rotate the secret. An unlisted credential can still reach a replica's status and blobs, but gets no blob ID or run.
