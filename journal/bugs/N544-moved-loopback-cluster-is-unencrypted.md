# N544: A loopback cluster that gets other addresses sends plain text

## Found by

A model tester. 0.4.0 has it too. A model wrote the fix.

## How it showed

After `caravel shard grow` or a move, a cluster that was created on loopback sent arguments unencrypted over the network. The docs said
that traffic is encrypted unless all replicas are on loopback.

## Cause

Only `caravel init` decides on TLS, and only `caravel worker --host` checked later addresses.

## Fix

`caravel shard grow`, `replace` and `init` refuse an address outside loopback for such a cluster. docs/security.md has the steps that turn
on encryption for an existing cluster, which the test follows.

A move is an edit of `cluster.toml`, after which the file equals that of a cluster with `--no-tls`. So a replica's directory gets the empty file
`loopback-only` at its creation and at each start on loopback without TLS. With that file, the replica refuses other addresses without TLS.

The log cannot tell, since it lacks the founding addresses. A key in `cluster.toml` would miss existing clusters, and 0.4.0 would refuse the file.

## Limit

A directory of 0.4.0 has no record of its addresses. If it is moved before its first start under 0.5.0, it gets only the warning, and the changelog says so.

## Test

`tests/regressions/cluster/moved_loopback_cluster_is_unencrypted.py`, `tests/unit/test_loopback_marker.py`.

## Cost

A loopback cluster that is to grow or move without TLS must be stopped and moved, and that file deleted in each replica's directory.
