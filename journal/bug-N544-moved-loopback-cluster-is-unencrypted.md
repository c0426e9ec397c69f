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

## Still open

A move is an edit of `cluster.toml`, after which the file equals that of a cluster with `--no-tls`. So the nodes start, with a warning, and
the move's procedure has the step. A replica could compare the file with the addresses in its log, and refuse to start. That was not built.

## Test

`tests/regressions/operator/moved_loopback_cluster_is_unencrypted.py`. Its case `move` is an expected failure.

## Cost

A loopback cluster that is to grow without TLS must be stopped and moved first.
