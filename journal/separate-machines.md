# Faults and broadcasts on separate machines

## Problem

On one machine a killed process keeps its page cache, all clocks agree, and no link limits a transfer.
So missing syncs, dependence on clocks and the shape of the relay tree go untested there.

All runs used virtual machines, started with `caravel init`, `store` and `worker`, with TLS. Their
network is a tunnel with a round trip of 2 to 5 ms, and their speeds vary
([scale-out.md](scale-out.md)).

## Faults

One shard on three machines, four worker machines (2 workers of 4 slots each) and one client machine
that runs `python -m tests.faults.harness load`. A power loss kills the machine's processes and drops
their unsynced writes. "With a reboot" also removes the continuity marker. These power losses tear no
4 KiB block, and any sync persists all renames, so torn writes are left to the simulator.

| Fault | Pass 1 (`bf4188c`) | Pass 2 (`d0361f0`) | Pass 3 (`5ca0007`) |
|---|---|---|---|
| Power loss of one replica (with a reboot) | 9 (3) | 13 (5) | 3 (2) |
| Power loss of all replicas (with a reboot of two or all) | 5 (4) | 19 (5) | 3 (2) |
| Power loss of one worker machine, of all | 0, 1 | 10, 0 | 0, 1 |
| Partitions of 6 to 12 s (one-way) | 7 (3) | | 4 (2) |
| Pauses of a machine for 4 to 8 s | 4 | | 3 |
| Disks capped at 20 or 100 operations/s, once during a power loss | 2 | | 1 |
| Two clocks an hour ahead and two an hour behind, during power losses | 1 | | 1 |
| A replica's machine replaced by an empty one | 1 | | 1 |
| **Runs** | 4,017 | 4,347 | 3,818 |
| **Executions (repeated)** | 77,563 (56) | 86,309 (92) | 75,952 (56) |
| **Longest run** | 10.1 s | 9.9 s | 11.0 s |
| **Violations of P1 to P5** | 0 | 0 | 0 |

In pass 1 the checker did report a traceback. The replacement machine had been started on a newer
commit by mistake, received a snapshot with the older history schema, and refused it by name. On the
cluster's own commit it caught up.

The WAL bug that needs a crash, then a power loss during the recovery, was found by the simulator
([simulation.md](simulation.md)). Pass 1 ran with that bug and did not meet it.

## Broadcast on capped links

The goal: 64 readers have a 60 MB output within four times one transfer. Links are capped at
500 Mbit/s, where 60 MB take 0.96 s. Each machine has one worker with one slot. Times run from the
producer's end to the last reader's start, so they include storing the output, the commit and placement.

```sh
python -m benchmarks.broadcast --cluster cluster.toml --task-duration 2 --repeats 5
```

| State | Machines | One reader | 64 readers | Ratio of medians |
|---|---|---|---|---|
| Before (`50f0a05`), 3 runs | 100 | 1.54 s (1.42-1.68) | 6.87 s (6.57-7.92) | 4.5 |
| After (`fcc9e5d`), 5 runs | 98 | 1.52 s (1.15-1.88) | 3.26 s (2.73-3.42) | 2.1 |

The relay was the first suspect, but no worker sent more than three copies, and readers that began
at once mostly had the output after 3 to 4 s. The late readers had begun late. A fetching task
reserved its slot for 0.5 s. After that its worker looked idle and took a second reader. When the
output arrived, that reader had no slot, so an idle worker pulled it and started a new transfer.

Three changes followed, compared with 16 readers on 25 machines (four runs each, one reader 1.0-1.3 s):

| Variant | Median reader | Last reader |
|---|---|---|
| Before | 2.9-3.4 s | 3.5-4.5 s |
| The reservation grows with the input's size, and a long wait is announced to more neighbors | 3.0-3.2 s | 3.2-3.4 s |
| Also two children per relay instead of three (kept) | 2.1-2.6 s | 2.6-3.8 s |

Two children give most readers the output a transfer time earlier. The last reader varies more,
probably because two TCP connections share a link unevenly. On loopback three children are faster
(144-176 ms against 190-244 ms, [data-plane.md](data-plane.md)); a fleet has links, so two won.

With exactly 65 machines for the 65 readers, only 54 to 57 other machines got one, and the rest waited
for a slot. Random placement does not fill the last slots of a cluster at once. That was measured
before the changes only.
