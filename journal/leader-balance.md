# Spreading leaders by default

## Problem

Only `caravel shard balance` spread the leaders. With six shards on three loopback hosts, 0.2.0 had 4, 2 and 0 leaders
per host after one start, and 2, 2 and 2 after another. After a rolling restart, one host had all six.

## Options

| Option | Verdict |
|---|---|
| Each leader returns to a fixed preferred replica | Not built. It adds an election to every fault, and undoes the transfer away from a full disk. |
| Each leader probes all replicas | Not built. The probes grow with the square of the shard count, run on the leaders' event loops, and lead to conflicting transfers. |
| The supervisor of shard 0's leader probes every 10 s | Chosen. It reuses the command's algorithm, outside any node. Nothing is balanced while shard 0 has no leader. |

It waits for 30 s without a change, so it stays out of a rolling restart. Each transfer within an hour doubles
that, which bounds the elections that a failing host causes. A replica with a full disk, or one that has lost its
leader, is not chosen.

## Result

One run: 1, 3 and 2 leaders after the start, and 2 each after 34 s. After the rolling restart 0, 6 and 0, and 2 each
after 36 s. The probes first made the supervisor's heap vary by 12 MiB ([soak.md](soak.md)).
