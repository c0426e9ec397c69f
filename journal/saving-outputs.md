# Saving outputs

## Problem

On 200 machines with links of 180 MB/s, commits and uploads took 6.2 s of a mean run of 0.2.1, and leaders suspected
live workers. Every writer sent three copies, all tiles of a map at once, to the event loops that also run consensus.

Unless stated, figures are from `benchmarks/isolated python -m benchmarks.saving --link-mbit 1440 --workers 16 --tiles 200`
on an idle 8-core VM: TLS, three store hosts, links of 180 MB/s, two to five rounds. A map of 500 MB is saved beside small
runs of 13 MB and empty runs. Each cell is the median and the maximum, except as headed.

## Roofline

| Case | Limit |
|---|---|
| 60 MB over one link of 180 MB/s | 0.33 s with one copy, 1.0 s with three |
| A map of 500 MB on three such links | 1.85 s until two copies exist, 2.8 s until three |
| The mix at the peak | 13 runs/s x 82 MB = 1.06 GB/s. Three copies need 18 store links of 180 MB/s, or 3 of 10 GbE. No order or placement changes that; a bucket does. |
| 240 MB, the scene's result, on one machine | Two concurrent `dd conv=fsync` took 0.33 to 0.36 s on a loaded 32-core machine, and 0.46 s with `O_DIRECT`. One took 0.2 s for 500 MB on the VM. |

## What each change gains

| Design | 60 MB alone, s | Map, s | Small run beside it, s | Empty run p99, ms |
|---|---|---|---|---|
| Before (three sessions) | 0.94 to 1.03; 1.10 | 4.1 to 4.6; 4.8 | 0.31 to 0.94; 4.0 | 361 to 1,394 |
| Only a separate blob process | 1.05; 1.05 | 2.8; 3.1 | 1.54; 2.4 | 94 |
| And grants; the writer sends to all three | 1.05; 1.05 | 4.6; 5.4 | 0.24; 0.44 | 43 |
| The writer sends to two | 0.73; 0.74 | 2.7; 2.9 | 0.22; 0.27 | 55 |
| One replica relays to both others | 0.56; 0.75 | 4.6; 4.7 | 0.25; 0.33 | 42 |
| One replica relays to one other | 0.40; 0.41 | 2.9; 3.1 | 0.26; 0.33 | 49 |
| Kept: to two up to 4 MiB, else a relay, with the window below | 0.46; 0.48 | 2.8; 3.0 | 0.28; 0.39 | 58 |

**The process.** A thread would share the GIL, and a second port would change every firewall. So a blob connection starts with one
byte, and the replica passes the socket to its child before TLS. The child queries the replica with blocking calls, which kept
the service and its race analysis (durable-blobs.md) unchanged. A paused replica therefore soon serves no blob, as before.

**Grants.** The receiver tells each sender how many bytes it may send. That bounds the queue in front of its link and gives it
the order, which is by the bytes that each run has saved. The run is part of the blob ID, so no sender supplies a priority.

**Copies.** The commit needs two. The third is the existing repair, at the lowest priority. A chain is as slow as its slowest
member, so a stalled upload also goes to the third replica at the lowest priority. If that finishes first, the chain is slow and not merely queued.
`experiments/saving-outputs/copy-paths.patch` has the other paths. Both patches there apply to the commit that added them.

## The window, and three wrong guesses

| Fixed window | Map, s | Empty run p50; p99, ms |
|---|---|---|
| 0.5 MiB | 3.3 | 12; 33 |
| 1 MiB | 3.0 | 14; 48 |
| 2 MiB | 2.7 | 22; 48 |
| 4 MiB | 2.6 | 25; 55 |

1. *A window of 10 ms at the measured rate adapts to any link.* It collapses when senders answer late, since that lowers the measured rate.
   The replica now pings its peers, and grants more while its own link has no queue. With workers stopped for 50 ms of every 60
   (`with_late_workers.py --workers 8 --tiles 60`), 60 MB went from 2.06 to 0.91 s and the map from 2.44 to 1.16 s.
2. *Capped links on one machine stand for a network.* They have no round trip. On 832 workers with round trips of 5 to 25 ms, the commit phase of the
   critical path was 0.81 s against 0.2.1's 0.33. Blobs up to 4 MiB now go straight to two replicas on reused connections, a run's first
   bytes are granted at once, and the window is at least 4 MiB. `round_trips.py` counts the result; the large cluster was not run again for this entry.

   | Round trips for | 0.2 MB | 1 MB | 3 MB | 5 MB | 60 MB |
   |---|---|---|---|---|---|
   | Before | 1.1 | 2.1 | 2.3 | 2.4 | 10.1 |
   | First version | 4.1 | 4.2 | 6.2 | 11.4 | 159 |
   | Now | 2.1 | 2.1 | 2.1 | 4.3 | 8.5 |

   Those larger windows overflow shallow queues: beside four maps on links of 45 MB/s, a small run took 2.5; 4.4 s, and an empty run's p99 was 317 ms.
   So senders with a round trip below 0.3 ms get a sixth of them, which gave 0.28; 0.31 s and 85 ms.
   400 tiles of 125 kB at 500 Mbit/s also went from 0.93 to 2.04 s (2.44 before any change). The window was not the cause: one worker had all
   tiles and sent each twice. The 4 MiB now count all of a writer's unfinished uploads, which gave 1.40 s against 2.04 on a loaded machine.
   The other figures here precede that change.
3. *A deadline at 50 MB/s per run puts small runs first.* Four maps on links of 45 MB/s each got less, became overdue, and preceded small runs
   (2.0; 6.3 s). The nominal rate is now 1 MB/s. That was not measured apart from the window.

## Scaling beyond one shard's machines

Sizes and links are a quarter of those above (`--link-mbit 360 --tiles 100 --tile-mb 1.25`).

| Store | One map, s | Four at once, s |
|---|---|---|
| 3 hosts | | 8.5; 8.7 |
| 12 hosts, 4 shards, outputs on the run's shard (kept) | 2.2; 2.3 | 3.4; 5.5 |
| The same, with outputs spread over all shards (`spread-over-shards.patch`, timing only) | 1.05; 1.24 | 3.6; 3.8 |

Spreading halves a lone map and trims the tail, but gains nothing in the median once each shard has a map. It would need references, garbage
collection and health across shards, and one shard without a quorum would make nearly every map unreadable. Blob-only nodes have the same
bandwidth and need their own membership, and were not built. Nor was erasure coding.

With a bucket (`with_bucket.py`, SeaweedFS, three rounds on a loaded 32-core machine):

| Path | Map of 125 MB, s | Received by the store hosts, MB |
|---|---|---|
| Through a replica | 2.95; 2.99 | 137 |
| Signed URL (kept) | 1.54; 1.79 | 1 |

durable-blobs.md rejected signed URLs because no replica can then check the digest. The worker now checks it before it sends the last chunk. That also
keeps a cancelled upload, whose buffer is reused, from overwriting a good object. Users get no URL.

## One machine

One array, three alternating sessions on the VM, without each cluster's first blob of that size:

| | Save before, s | Now | Read before, s | Now |
|---|---|---|---|---|
| 60 MB | 0.22 to 0.26 | 0.11 to 0.14 | 0.13 to 0.15 | 0.06 to 0.09 |
| 240 MB | 0.82 to 0.99 | 0.34 to 0.46 | 0.47 to 0.54 | 0.19 to 0.29 |

The first save of 60 MB took 0.36 to 0.45 s and now 0.32 to 0.35; of 240 MB, 1.4 to 1.5 s and now 0.83 to 0.95.
Saving gains from two copies instead of three, and from `sync_file_range` instead of a sync per 2 MiB; they were not measured apart. A read of 240 MB took
120,000 page faults on the client's event loop. Reused frame buffers remove half, and a thread takes the others. The replica's one
core is now the limit. The scene benchmark has no valid new figure: at a load average above 120, one run gave 2.4 s before and 2.8 s after.
