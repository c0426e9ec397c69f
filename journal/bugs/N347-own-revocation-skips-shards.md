# N347: An admin's revocation of their own credential reached only shard 0

## Found by

A model tester. It was a regression from the fix of N218, and 0.4.0 did not have it. A model wrote the fix.

## How it showed

`caravel user revoke ada` with Ada's admin file failed with "the credential is revoked". The file still read private runs on shard 1.

## Cause

Shard 0 got the revocation first, and the next step read the shard map from shard 0 with that credential.

## Fix

The caller's own credential is revoked last on each shard, and on shard 0 only after all others have confirmed. So the command can be
repeated after an outage. In a repetition, a shard that refuses the credential counts as changed.

## Test

`tests/regressions/cluster/own_revocation_skips_other_shards.py`.

## Cost

None.

## Limits

A shard that is added during the revocation of the caller's own credential may miss it.
