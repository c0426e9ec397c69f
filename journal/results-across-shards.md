# Results across shards

## Problem

With real payloads on 250 workers and 24 store machines, saving took 8.15 s of the critical path in the slowest 2% of the runs, while the
store's links were 22% used. A map went to the three machines of its run's shard. saving-outputs.md had rejected spreading it, because that gained
nothing in the median and needs references across shards. But p99 is the number that matters, and it consists of those maps.

## The protocol

The *owner* is the run's shard, and the *holder* is the shard that has the blob.

| Option | Verdict |
|---|---|
| Blob-only nodes, or one blob space over all machines | Not built. Each needs its own membership, repair and garbage collection. |
| A random ID per pin, a logged revocation on the owner, and a further pin for each importing shard | The first design. The owner must remember revocations forever to refuse late commits, or add epochs that writers must learn. |
| The owner's leader obtains the pin before it logs the commit | Not built. It delays and reorders a worker's commands. |
| **A pin names its run, and the run's end is the revocation** | Chosen. The owner logs nothing new and needs no new table. |

A pin's ID is (digest, uploading run R, holder). The holder logs it if the upload's receipts are current, as for any reference. The worker commits
only after that. On the owner, the pin's ID takes the role of the blob ID, so the existing reference counts, history rows, imports and read
tokens cover it. The holder removes the pin when the owner reports: *R is final, and no run references this ID.*

That statement is stable, so its messages may be lost, repeated or delayed, and a deposed leader may make it:

1. A commit creates a reference only to a pin of its own run, and a final run ignores commits.
2. Every other reference copies one that exists when its entry is applied: `AddRetry` needs the failed run, and `AddRun` needs the reference.
3. No other shard references the pin. An import there copies the bytes, as it did before. Clients submit to the source's shard unless they have a key.

The owner reports the pins that an entry releases. The holder also sends it all pins in turn, 256 per second, which finds lost reports, unused pins
and pins that were granted after their run's end. No step reads a clock. A backup of a stopped store is a consistent cut, so it needs nothing more.

Costs of this choice:

- An unused pin lasts until its run ends. So outputs that a run releases early, such as unverified intermediates, are not spread.
- If the owner has never heard of R, it reports nothing. It has then lost its data, and deleting the blobs would make a mistake such as
  an unmounted disk permanent. The price is a leak after a real loss.
- A full pass over a million pins takes an hour.
- A shard that loses a majority of its disks damages the large results of all shards.

5 TB a day in tiles of 7 MB are 700,000 pins a day, so the holder keeps them in the history file, not in its snapshots.

## The writer

The first choice of a shard is the task index times the golden ratio, which is even for any stride. Simultaneous writers all see empty backlogs,
so two random choices would be no better than one. The second choice wins if its backlog is 1.5 times shorter. Replicas rotate likewise, and a clearly slower one goes last.

The first version only spread the blobs. Each row adds one change, on three cores of a busy machine, with 12 store hosts in four shards and links of 10 MB/s.
Cells are from two to five maps, and a small run of 1 MB starts during each.

| Change | 40 MB from one worker: s; MB sent | Small run on that worker, s | 60 MB from 12 workers, s |
|---|---|---|---|
| The run's shard alone | | | 5.4 |
| Spread | | | 1.8 |
| Replicas order by the size of the whole result | 8.0; 80 | 6.6-7.9 | 1.8-1.9 |
| A worker sends four at a time, and pauses them for a small result | 7.9; 80 | 0.6-0.7 | 1.8 |
| Always through a relay | 6.5; 61 | 0.4-0.5 | 1.8-2.0 |
| The third replica's hedge waits for the expected duration | 4.3; 43 | 0.2-0.4 | 1.8-1.9 |
| Limit | 4.1; 41 | 0.2 | 1.0 |

Wrong guesses:

1. *The store's links are the only bottleneck.* Once they were not, the writer's link was. Three receivers had paced it, and now each of its tiles had its own window.
2. *The replicas' order protects small runs.* It counted the bytes that a run had sent to that replica, and a spread map has sent it almost none.
3. *The doubled bytes came from pings that timed out.* None did. They came from two rules for lone uploads: two direct copies up to 4 MiB, and a hedge that assumes 40 MB/s.
4. *Leftover blobs in a test were leaked pins.* The test opened `small.sqlite`, so the replica revoked its receipts and writers moved on. It showed that
   an abandoned copy stayed for ten minutes. The writer now asks for its deletion.

5. *The replica with the best estimate should go first.* Every writer chose the same one, whose outbound link then relayed most of the map. On three hosts,
   500 MB took 2.5 to 3.2 s, against 2.3 to 2.9 s without any probe and a limit of 1.85 s. With the rotation and the later last copy, 141 MB on links of 40 MB/s took
   2.5 to 3.0 s, against 2.7 to 3.8 s before, 2.7 to 3.5 s without a probe, and a limit of 2.35 s. Those are six maps each, in sequence, on a busy machine.
6. *Four uploads fill a worker's link.* Between loaded machines one reaches 36 to 80 MB/s, so a worker now sends eight. That change was not measured by itself.

Two more changes, each measured alone:

| Change | Case | Before, s | After, s |
|---|---|---|---|
| A small result above 4 MiB probes its own shard's replicas too | 8 MB, links of 50 MB/s, one replica at 10 MB/s; 14 runs | 0.8-0.9 in nine runs, else 0.2-0.3 | 0.18-0.26, after 0.85 for the first |
| The last copy starts after 3 s, not 0.5 s. A replica orders only its own flows, and a machine has three replicas. | 1 GB in four waves, nine hosts at 180 MB/s; from the last function, six maps | 0.32-0.64 | 0.16-0.47 |

With one of 12 hosts at a fifth of the others' rate, a map took 1.5 to 1.8 s, as without it.

Placement does not count the upload. 48 tiles of a few milliseconds sometimes stayed on one worker, and took 11 s instead of 1.8.

## Measurements

`benchmarks.saving --link-mbit 1440 --store-hosts 24 --shards 24 --workers 32 --slots 5 --tiles 128 --tile-mb 7.8 --tile-s 0.5 --repeats 2`, on an idle 32-core VM with TLS.
The store was on tmpfs, since 24 hosts would otherwise share one disk, and the links have no delay. Cells are the range of three alternating sessions,
from before the last four changes above.

| | Run's shard | All shards | Limit |
|---|---|---|---|
| From the last function to the last commit of 1 GB, s | 4.3-5.0 | **0.71-0.79** | 3.7 and 0.46, for two copies |
| Reading and loading it, s | 4.2-5.7 | 2.5-2.8; once 4.6 | The client's one core |
| 60 MB alone, s | 0.40-0.46 | 0.40-0.45 | 0.33 |
| A run of 13 MB beside the map: median; slowest, s | 0.14; 0.16-0.51 | 0.17-0.18; 0.36-0.50 | 0.12-0.13 alone |
| The slowest empty run beside the map, ms | 61-83 | 126-154 | 13 alone |

Before, seven of eight small runs met an idle part of the store. Now each meets the map, for a sixth of the time.

A client behind a link of 180 or 368 MB/s read 250 MB of arrays at 94 to 99% of it. At 20 MB/s, with 12 replicas sending at once, it reached only 60%.

On 80 worker and nine store machines, with a third of the real-payload load, saving took 0.32 to 0.35 s of the mean critical path and 0.29 to 0.52 s in the slowest 2%, in three runs.
One run of 0.5.0 had 0.69 and 0.51 s, and another, on slower links, 1.4 and 11.3 s. The slowest map took 1.8 to 2.3 s from its last function to its last commit, against 6.0 s in the first of those.

**The later last copy was taken back.** With 3 s, a shard whose disks filled lacked 29 to 52 blobs on each replica, against 10 to 13 with 0.5 s. After a reboot of all its machines,
no replica had space for them, and all stayed unverified after three deletions (`full_disks_leave_no_leader.py --machines`, three of three trials). Admission does not reserve space for
pending copies, so the delay is part of the disk's margin. The measurements on separate machines had 3 s.

What is left:

- One worker can hold 300 MB of a map, which is a second of its link.
- One blob moves through one chain, so 45 MB take 0.6 to 0.7 s there. [Stripes](striped-outputs.md) came later.
- On nine hosts at over two thirds of their links, a run of 13 MB beside a map took 0.4 to 0.6 s instead of 0.12, part of it waiting for a slot. The replicas of one machine
  do not share their order, and nothing orders a relay's outbound link.

## Checks

`tests/unit/test_blob_pins.py` runs the production state of three shards under random interleavings of uploads, commits, retries, imports, deletions,
collections, restarts with replay, and restores, with lost and repeated messages. It finds three seeded bugs. `tests/faults/test_spread_results.py` does so with real kills.
