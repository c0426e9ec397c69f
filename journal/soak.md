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

A replica now uses one arena. The cache stays, because it is bounded and saves a SQLite lookup for
each worker of each finished run. No full hour was run after this change.

**That lowered the heap but has not been shown to flatten it.** In a 14-minute soak at the same rate
(`5ca0007`, 35,582 runs), the means over two minutes were 60.3, 89.2, 97.6, 101.4, 104.5, 107.3 and
109.6 MiB. The cache of run IDs was not yet full. A soak of several hours must show where it ends.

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
