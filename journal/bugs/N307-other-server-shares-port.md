# N307: Another server could share a running replica's port

## Found by

A model tester who tried this release's security fixes. A model wrote the fix.

## How it showed

A server of the same account with `SO_REUSEPORT` listened on a local replica's port, and got half of its connections. The fix of
N180 caused this.

## Cause

The replica kept that option.

## Fix

The replica clears it once it listens.

## Test

`tests/regressions/store/other_server_shares_replica_port.py`, which failed before the fix.

## Cost

None.
