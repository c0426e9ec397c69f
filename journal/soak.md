# Soaks and long fault campaigns

## Problem

A cluster runs for months. The tests run for seconds, which shows neither a slow leak nor a rare
combination of faults. Each run below had a virtual machine of 8 cores to itself.

## One-hour soak

```sh
python -m tests.faults.harness campaign --workers 30 --duration 3600 --fault-count 0 --operations
```

The load is 20 runs/s under the promise checker. At the start the harness adds workers and a shard,
restarts every replica and replaces one. Then it keeps draining and restarting workers, revoking users
and deleting old runs. Half of the workers and all replicas keep their processes.

On `b92c146`: 288 operations, 71,225 runs and 1,432,153 executions, none repeated. There was no
violation and no client error, and the longest run took 2.1 s.

| Mean per process, in minutes | 0-10 | 10-20 | 20-30 | 30-40 | 40-50 | 50-60 |
|---|---|---|---|---|---|---|
| Replica heap, MiB | 74.2 | 91.1 | 95.5 | 98.5 | 100.6 | 103.3 |
| Replica WAL, MiB | 25.3 | 31.1 | 31.1 | 31.1 | 31.1 | 31.1 |
| Replica descriptors | 86.8 | 88.5 | 88.8 | 89.0 | 88.9 | 88.8 |
| Worker heap (10 workers), MiB | 22.7 | 23.3 | 23.6 | 23.7 | 23.8 | 23.9 |
| Worker descriptors | 99.7 | 101.9 | 101.9 | 102.6 | 103.3 | 103.4 |

A second hour (`2efdc23`) gave replica heaps of 79.1, 95.8, 99.6, 103.0, 105.5 and 108.6 MiB. Its
checker was stopped before it had a verdict.

## The replicas' heap

It passed the harness's bound of 10% from the third quarter to the last, but it was not flat. The
suspects were the blob cache, which turned out to evict deleted blobs, and the cache of 20,000 finished
run IDs. `/proc/PID/smaps` suggested a third: about a dozen anonymous mappings of 2 to 16 MiB in a
process of 10 to 13 threads. glibc gives each thread a malloc arena, and each arena retains its own peak.

Four soaks of 7 minutes at about 40 runs/s on two shards separated them (`--workers 10 --shards 1
--rate 80 --concurrency 48`; mean heap of six replicas in MiB, one run each):

| Variant | Minute 3 | 4 | 5 | 6 | 7 |
|---|---|---|---|---|---|
| Unchanged | 99.8 | 109.6 | 114.9 | 117.7 | 120.6 |
| 500 cached run IDs | 99.1 | 108.2 | 112.2 | 115.8 | 117.6 |
| One malloc arena (kept) | 85.5 | 89.4 | 92.9 | 95.3 | 97.1 |
| Both | 89.9 | 93.7 | 94.8 | 95.5 | 96.2 |

A replica now uses one arena. That lowered the heap but did not flatten it.

`experiments/soak/sitecustomize.py` then split the heap into malloc's used and free bytes, SQLite's
bytes and Python's blocks. Same load, mean heap in MiB over two minutes, one run each:

| Variant | Minute 6 | 8 | 10 | 12 | 16 | 20 | 24 | 26 |
|---|---|---|---|---|---|---|---|---|
| `43ccbf2` | 105.3 | 109.4 | 111.4 | 113.7 | | | | |
| 8 cached SQL statements instead of 128 | 99.9 | 104.0 | 106.5 | 109.0 | | | | |
| Also `malloc_trim` every 30 s, and 4,096 cached run IDs | 95.9 | 98.1 | 99.0 | 101.1 | 103.7 | 103.9 | 104.0 | 103.0 |

The statement cache was the first guess. It set SQLite's peak (23.8 against 5.6 MiB), not the slope.
Malloc's used bytes stayed near 62 MiB, so nothing leaks there. The slope had two causes. Malloc's free
bytes grew with each new peak and stayed resident. And two bounded tables were filling: the run IDs,
and the ledger's 32,768 blob tombstones, at about 750 a minute for 10 runs/s.

`experiments/soak/worker_growth.py` runs 60,000 tiny runs, each with new code. Both executors stayed at
25.5 MiB. The worker reached 89 MiB at run 25,000, when its code cache was full, and ended at 92.

## Three soaks on separate machines

Three store machines, three worker machines (15 workers) and a client, with TLS, at 30 runs/s on three
shards. The nodes ran from a wheel under the account `caravel`; the replicas and nine workers ran under
systemd 252 with the units of `deploy/`. Each soak began with a rolling restart and a new shard. The other
six workers were drained or terminated throughout. In the first soak a replica moved to a new address with
an empty disk. In the others, one shard was restarted every 10 minutes, with one disk emptied.

| | `a6301f7`, 62 min | `74eb738`, 62 min | `bb5028f` with the deletion fix, 25 min |
|---|---|---|---|
| Runs | 110,822 | 110,282 | 44,078 |
| Executions, none repeated | 2,205,023 | 2,182,681 | 871,766 |
| Violations | 0 | **1,160** | 0 |
| Interval of the means below | 10 min | 10 min | 280 s |
| Replica heap, MiB | 97, 113, 115, 115, 113, 120 | 97, 113, 135, 148, 137, 102 | 90, 95, 95, 95, 96 |
| Worker heap, MiB | 58, 61, 62, 62, 61, 62 | 45, 48, 49, 50, 51, 51 | 45, 45, 46, 47, 48 |

**TLS buffers.** The first soak's workers had 60 MiB, against 24 without TLS. Reference cycles were the
guess, but a full collection found none. OpenSSL's output buffer never shrinks, so each connection kept its
largest write. Frames now enter it in slices of 64 KiB. By itself, on one shard, that cut a worker from 40.5
to 36.8 MiB and a replica from 92.2 to 91.0. Eight uploads of 60 MB took 1.66-2.14 s against 1.36-1.74.
Workers still gained 6 MiB in their first 45 minutes, against 0.5 without TLS (see below).

**The second soak failed.** `caravel delete` made two serial round trips per run, about 40 runs/s here. It
fell behind the load, and nine calls exceeded the harness's 180 s; in the first soak the slowest took 179 s.
The killed commands left no record of what they had deleted, so the checker reported 1,151 lost runs. With
their cutoff times added to a copy of the records, only the nine timeouts remain. The command now has 32
deletions in flight and reaches 350 runs/s.

The failure also explained the rest of the replicas' heap: undeleted runs fill the 64 MiB blob cache. One
machine's replicas stopped at 157 MiB. They fell to 103 after the client got the fix, in minute 45.

## The TLS workers' heap

`experiments/soak/tls_growth.py` shuffles outputs of up to 2 MB among ten workers and four that keep restarting.
It reads the resident size of each connection's buffers: uvloop's receive buffer of 256 KiB, and OpenSSL's two
memory BIOs, which keep their peak (0.6 MiB here). Mean MiB per worker, one run each:

| Variant | Minute | Heap | TLS buffers | The rest | TLS connections |
|---|---|---|---|---|---|
| Connections stay open | 2 | 37.4 | 14.1 | 23.4 | 34 |
| | 16 | 42.2 | 18.0 | 24.2 | 46 |
| Idle connections expire (kept) | 2 | 38.8 | 15.2 | 23.6 | 33 |
| | 10, just after an expiry | 27.7 | 3.8 | 23.9 | 13 |
| | 16 | 40.3 | 16.1 | 24.1 | 32 |
| No TLS | 16 | 22.3 | 0 | 22.3 | 0 |

A worker slowly collected a connection to every peer on both lanes, and each one kept its peak. That is bounded,
but the bound is large for a replica, which every worker eventually uploads to. Idle data and blob connections
now close after a minute. A TLS layer of our own with shared buffers was not built, because it would put Python
code on every message's path.

The rest gains about 7 Python blocks per new peer address, also without TLS, which fits uvloop's cache of 2,048
addresses. 6,000 connections to one address left nothing behind. A steady 0.5 MiB per sample in the first
measurement was the probe's own garbage.

## Soaks with store disks and object storage

The set-up is that of the three soaks above, and includes the move of a replica and the periodic restarts. The
object storage soaks ran at 8 runs/s on machines of one core. Their server was paused for 90% of a minute three
times, and killed for 30 s three times.

| | `be3f8e1`, disks, 48 min | `be3f8e1`, S3, 48 min | `7fe6da2`, disks, 62 min | `7fe6da2`, S3, 62 min |
|---|---|---|---|---|
| Runs | 86,626 | 22,777 | 110,869 | 28,993 |
| Executions, none repeated | 1,731,662 | 454,770 | 2,214,168 | 574,842 |
| Violations | **61** | **63** | 0 | 0 |
| Longest run, s | 2.6 | 34 | 2.4 | 36 |
| Replica heap per 10 min, MiB | 90, 94, 97, 99, 98 | 64, 75, 77, 78, 80 | 85, 90, 91, 94, 95, 99 | 61, 69, 71, 73, 73, 74 |
| Worker heap, MiB | 45, 48, 49, 51, 52 | 39, 42, 43, 43, 44 | 42, 44, 44, 43, 44, 46 | 32, 33, 34, 35, 36, 36 |

**The violations were failed drains.** `caravel worker --name NAME` names its worker `NAME-0`, so `caravel drain
NAME` found none. It now accepts that name if it stands for one worker.

**The heaps are lower, and still rise.** Every sampled process passed the growth limit. Over 50 minutes a worker
gained 2 MiB instead of 7 with disks, but 4 instead of 5 with S3. The next section has the causes.

**One store machine vanished in minute 62** of the last disk soak, for an unknown reason; its memory was under
a third full in minute 34. The load and the final reading of all runs finished on the other two. Its logs and
its samples after minute 30 are lost.

A replica that started on an empty disk logged `no replica has blob_id` 115 times in its first five seconds. That
fits a replay of runs that later entries delete, and every undeleted result was readable. The message now
needs a blob that is still referenced a minute later; fourteen emptied disks in the last two soaks logged none.

## The remaining slope of 0.2.0

`b31645e` ran the disk soak for 125 minutes, with no violation in 223,090 runs.
Mean heap in MiB of six replicas and nine workers:

| Minutes | 0-10 | 10-20 | 20-30 | 40-50 | 60-70 | 80-90 | 100-110 | 110-120 |
|---|---|---|---|---|---|---|---|---|
| Replica | 87.5 | 92.1 | 95.5 | 100.9 | 105.0 | 100.6 | 101.8 | 103.4 |
| Worker | 41.4 | 42.7 | 44.5 | 46.9 | 46.8 | 48.0 | 51.4 | 52.6 |

Replicas were near a plateau after 90 minutes, and workers had none. Beside it, `experiments/soak/sitecustomize.py`
counted every object, container, allocator and TLS buffer under three loads at once, and on S3. There were five causes.

**1. The sampler.** A replica's heap rises by 10 to 13 MiB between two trims, which are 10 s apart. Samples were
10.02 s apart, so they climbed that sawtooth for 75 minutes and then fell off it, as the table shows. At random
intervals the same replicas gave 94.6, 98.2, 101.0, 102.8, 103.9 and 104.6 MiB, per 20 minutes from minute 15. So
the guess that this explained the whole slope was wrong. The harness now samples at random intervals.

**2. Fragmentation in replicas.** Malloc's free bytes rose from 15 to 109 MiB in 40 minutes. Large buffers moved over
ever more pages between two trims. One machine per variant, mean heap in MiB early and late in 13 minutes of three loads:

| mmap threshold | Replica | Its free bytes at the end | Worker | Three replicas' CPU for six 60 MB outputs, s |
|---|---|---|---|---|
| Dynamic (kept for workers) | 92.1, 99.8 | 61-81 | 48.7, 47.4 | 4.1-4.2 |
| 2 MiB, two runs | 87.3, 93.4; 94.6, 101.5 | 52-99 | 49.0, 48.6; 49.2, 49.3 | 3.8-4.0 |
| 1,152 KiB | 94.8, 99.5 | 63-77 | 48.8, 50.2 | |
| 256 KiB (kept for replicas) | 79.2, 83.4, the same from minute 6 | 15-16 | 44.9, 42.8 | 5.3-5.9 |
| 128 KiB | 82.5, 85.1 | 11-13 | 39.5, 41.0 | |

This has a price, since each 1 MiB chunk now gets fresh pages. `c5dcb77` and its parent, alternately: saving a 60 MB
output took 0.36-0.37 s against 0.26-0.30, reading it 0.24-0.28 against 0.20-0.23, and the replicas used 5.9-6.1 s of
CPU against 3.6-4.0. Raising the threshold only during long transfers was not tried. In a worker, 256 KiB more than
doubled the CPU time of an upload, and one malloc arena changed nothing.

**3. A leak in workers.** A worker's `SSLProtocol` objects rose from 55 to 75 in 36 minutes, with 60 open transports.
The excess came with tracebacks: closed connections in reference cycles, each with its TLS buffers. The collector
waits for 20,000 net allocations, and a worker gained about 70 blocks a minute. Nodes now collect every two minutes;
the count then stayed at 59 to 61 from minute 20 on.

**4. Blob tombstones** take about 45 minutes to fill. An expiry would change which receipts a replica accepts, so
0.2.0 and 0.2.1 could diverge in a rolling upgrade. They are packed instead, with the same decisions and snapshots:

| 32,768 tombstones | Memory | Collect 512 blobs | Encode | Restore |
|---|---|---|---|---|
| dict | 4.25 MiB | 0.2-0.3 ms | 0.6-4.7 ms | 4-7 ms |
| Packed (kept) | 1.55 MiB | 4.6-5.2 ms | 0.5-0.6 ms | 24-33 ms |

**5. Caches that fill slowly.** The 4,096 S3 object keys took 40 minutes, and only blobs of several chunks use them.
Finished run IDs now expire after 30 s, and cached blobs after 10 to 20 s without a read. These were not measured
by themselves. SQLite stayed at 5 MiB. Over 900 worker kills, a supervisor gained 0.3 MiB, its launcher 0.25 and the
fork server 0.1, and none of them a descriptor.

With all five changes, under three loads, replicas had 86.1, 85.6, 85.7 and 86.8 MiB per 10 minutes, and workers
47.6, 48.9, 49.6 and 49.4. A worker's free bytes still rose there, from 14 to 34 MiB; trimming keeps them from being
resident. [figures-0.2.1.md](figures-0.2.1.md#soak) has the final soaks.

**A new cause.** In those, the supervisor that [balances the leaders](leader-balance.md) moved between 35 and 47 MiB.
One passed the growth limit by only 0.3 MiB. Its probes were then repeated without the pause (1,000 are 2.8 hours):

| Variant | Probes | Heap after the first 180, MiB |
|---|---|---|
| `c5dcb77` | 1,293 | 31.6-52.7 |
| A collection per probe | 940 | 36.9-47.2 |
| The replicas' malloc settings | 1,150 | 25.2-29.3 |
| Both (kept) | 816 | 24.6-25.0 |

## Truncated JSON

The 14-minute soak failed: the checker reported 1,882 reads of lost runs, whose examples all say
"was deleted". The output of one `caravel delete --older-than --json` had ended after 96 KiB, with exit
code 0, so the harness had no record of that deletion. With `PYTHONUNBUFFERED`, Python drops the rest of
an interrupted write to a pipe. `tests/unit/test_cli_output.py` reproduces that with SIGSTOP; what
interrupted the write in the soak is unknown. The command line now buffers its output by line. The soak
was not repeated.

## 30-minute fault campaigns

```sh
python -m tests.faults.harness campaign --workers 200 --duration 1800 --fault-count 500 \
    --partitions --concurrency 64 --rate 30 --seed 1
```

The 500 faults are of 24 kinds: kills and pauses up to all nodes, reboots, erased, corrupt and
rolled-back disks, and partitions, also one-way.

| Commit, seed | Runs | Executions (repeated) | Restored outputs | Longest run | Violations of P1 to P5 | Tracebacks |
|---|---|---|---|---|---|---|
| `b92c146`, 1 | 52,437 | 1,053,495 (5,606) | 4,508 | 21.3 s | 0 | 1 |
| `fcc9e5d`, 2 | 50,180 | 1,004,949 (5,020) | 3,787 | 20.2 s | 0 | 0 |

The traceback made the first campaign exit with 1. A replica found its history file malformed at a
write, in a campaign that corrupts disks. It exited, restarted as damaged and caught up. The fault
tests had meanwhile found the same exit path ([fault-harness.md](fault-harness.md)), and a replica
now reports a disk error in one line.
