# N180: A local cluster's port was taken during its start

## Found by

A model's run of `.ci/run` on 0.4.0, beside other clusters with fixed ports. A model wrote the fix.

## How it showed

`LocalCluster` raised `NodeStartError`, because a replica's port was in use.

## Cause

The reservation was a bound socket with `SO_REUSEADDR`, so that the replica could listen too. So could any other server with that
option, before the replica's start or while it was down. The abstract socket excluded only other local clusters.

## Fix

After its bind, the reservation replaces `SO_REUSEADDR` by `SO_REUSEPORT`, and only a local cluster's replicas set that. Another
server's `bind` may still succeed through the kernel's shortcut for reusable ports, but its `listen` fails. The regression scripts
also take fixed ports outside the range, and run in their own network namespaces.

Repeating the start with new ports was considered. It does not protect `restart_node`.

## Test

`test_no_other_server_takes_the_port_of_a_replica_that_is_not_listening`.

## Cost

`caravel store` cannot serve a replica's address while the local cluster that owns it runs.
