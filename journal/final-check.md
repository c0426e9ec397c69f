# Final independent check

Two checks, each by a model that had not written the system. The later one is first.

## Check of the changes since 43ccbf2

### Promises

| Promise | Stated in | Evidence |
|---|---|---|
| P1 to P4, idempotency keys, no retry spent on a lost worker | README, reliability.md | Every history below |
| P5 | reliability.md | The histories with partitions, and the simulator |
| A confirmed run survives power loss, reboots, and an erased or outdated disk | reliability.md | Separate machines, peak load, campaigns |
| Without a fault a function executes once. An exception, crash, timeout or log belongs to its task | reliability.md, execution.md | `test_executor_faults.py`, and 1,725 simulator seeds |
| An output that is lost between its commit and its write is recomputed | memory.md | `test_executor_faults.py` |
| Inputs are private, also when their memory is recycled | execution.md | The same, with tasks that overwrite or retain arrays |
| No task sees another's change to a function, and no run another's change to a module | code-and-values.md | 45,000 short tasks in 30 runs, with a worker killed: none wrong |
| A directory of 43ccbf2 opens with its runs | stored-formats.md | The upgrade below |

**The harness missed the new paths.** Each of its tasks hashes, encodes JSON and opens a file, and half
of them sleep, while a batch needs tasks below 0.2 ms. They pass only `bytes`, and no fault killed an
executor. `test_executor_faults.py` covers these paths, and fails unless a revocation or an early commit
occurs. The harness also lost the exit code of a node that a later fault restarted. It now reports it.

### Histories

No history had a violation, a traceback or an exit that no fault caused.

| | Commit | Workers | Faults | Runs | Executions | Taken over / restored | Longest run |
|---|---|---|---|---|---|---|---|
| Peak load | 0a4ca5d | 1,000 | 12 | 4,286 | 87,226 | 12 / 26 | 7.8 s |
| Peak load with stalls | 0a4ca5d | 1,000 | 12 | 1,320 | 26,450 | 101 / 72 | 56 s |
| Peak load on 21 machines | 7975d18 | 1,008 | 12 | 8,663 | 170,333 | 12 / 104 | 18 s |
| Partitions, frequent snapshots | 0a4ca5d | 8 | 25 | 930 | 19,946 | 96 / 95 | 15 s |
| Payloads to 60 MB, 200 MB limit | 0a4ca5d | 8 | 20 | 712 | 14,872 | 189 / 72 | 9.1 s |
| Every node paused at random for 50 s, twice | 0a4ca5d | 16 | 745 | 794 | 16,952 | 771 / 757 | 61 s |
| Upgrade after every node was killed | 0a4ca5d | 4 | 1 | 208 | 4,617 | 249 / 223 | 23 s |

Each kind that ran on one machine had also passed on a commit from cb1b730 to b60d52b. On 0a4ca5d, 5,000
`system` and 5,000 `raft` seeds of the simulator pass, from seed 210,000 on.

```sh
harness() { python -m tests.faults.harness "$@"; }
harness peak --directory A --shards 4 --duration 75 --seed 9 --concurrency 160 --rate 50
harness peak --directory B --shards 4 --duration 75 --seed 21 --concurrency 80 --rate 30 --stalls
harness campaign --duration 45 --seed 103 --rate 60 --concurrency 32 --fault-count 25 --partitions \
    --frequent-maintenance
harness campaign --duration 45 --seed 103 --scale 40 --memory-limit 200000000
```

| The mix beside them | Offered tasks/s | Correct runs | Slowdown, p50 / p99 |
|---|---|---|---|
| Peak load, 7ea92b4 and 0a4ca5d | 14,724 | All 1,032, twice | 1.31 / 2.78 and 1.46 / 3.26 |
| With stalls, bd8e2f0 and 0a4ca5d | 15,489 | All 1,076, twice | 12.0 / 31.3 and 8.3 / 23.8 |
| 21 machines, 215 s | 14,809 | All 2,828 | 1.52 / 5.47 |

The 21 virtual machines had 8 cores each and used TLS: 3 for 4 shards, 16 for workers and 2 for clients.
Power was cut twice on one store machine, twice on all three (each kind once with a reboot) and twice on
a worker machine. There were four partitions of 7 or 8 s, two of them one-way, and two pauses of 6 s.
That run precedes the fix below, and was not repeated.

The upgrade had 58 runs in flight, with payloads below 512 KiB. An earlier one with payloads up to 12 MB
made the checker report 72 violations. The harness computes a digest by serializing the value again, and
the two releases encode a large `bytes` differently. Without the comparisons of those digests all 218
runs pass, including the comparison of their self-verifying outputs with the sequential result.

### One fault: the deadlines of a run that is submitted during an election

With stalls, runs of 24 tasks took up to 84 s. Reading the code showed a cause. A resent submission can
reach a new leader before any worker does. `estimate_slot_count` then returned 0, so the run got the
deadlines of a cluster with one slot, and waited behind later runs for as long as a backlog lasted.
It now counts one slot per known worker (0a4ca5d). The longest run then took 56 s. That is one run each,
with different fault timing, so it does not measure the gain. A unit test covers the estimate.

### An exit that remains unconfirmed

One run of the mix, on a machine that stalled for seconds, ended with a refused connection to a node,
and its logs were lost. Three runs of `peak --stalls` and 1,400 random pauses caused no exit. The refusal
does not prove one: `restart_node` waits only 5 s for a worker, which keeps its old address until it is
ready. The mix now prints the log of a node that has exited.

Not covered: large payloads on separate machines, object storage, and clock skew.

### Repeat after the 12 s mismatch timeout (7e096d6, run on 700f9b5)

Peak load (12 faults, 3,760 runs, longest 18 s; 1,032 correct runs of the mix, slowdown 1.79 / 4.53), 2,000
`system` seeds from 220,000, and the upgrade with payloads below 512 KiB (210 runs) had no violation. An
upgrade with larger payloads reported 15, each traced to the two releases' digests of one 1.8 MB value.
The count and time of mismatches are never reset, so a later pause for the same output gets no new 12 s.

## Earlier check: three changes to fault tests

**The small-run test's time measure (d5b536a): more exact than before, but not deterministic. Replaced.**
The large run's tasks sleep, so their overlap with the small run is close to wall time. The small run
waits for a commit and a claim at each step, so a slow disk or CPU raised its measured slowdown.

`tests/simulation/test_fair_sharing.py` runs the production scheduler, shard and Raft on the fake clock.
The graphs, the 4 workers of 4 slots and the limit of 2 are unchanged, and each shape has 10 seeds
instead of one sample. Mean latencies are 5 ms per sync, 0.5 ms per message and 2 ms per fetch.

| Shape | Slowdown | With one mechanism removed |
|---|---|---|
| 5 layers of 6 | 1.77-1.97, 3 seeds above 1.9 | fan-out not spread: 1.77-1.99, 8 seeds above 1.9 |
| chain | 1.16-1.17 | slot not kept: 4.24 (one seed) |
| fork-join | 1.45-1.47 | |

The layers are within 2% of the limit on some seeds, so random failures were to be expected with real
processes. The limit alone does not detect the loss of spreading, so each mechanism has its own test.
The simulator models executors and transfers, so their real overhead is no longer bounded by this test.
The test with real processes still checks the promises, and that the small run ends before the large one.
200 system seeds give identical counters before and after the change to the simulator's setup.

**The replacement (2711542): accepted by a second reviewer, who did not write it.** It is as strict for
scheduling: the graphs, task durations, 16 slots, 80 warm-up commits and limit of 2 are the same, and its
32 tests pass, including one in which the chain exceeds the limit without slot reservation. It is weaker
end to end: latencies are modeled and the client is bypassed, so a regression in real executor, transfer
or disk overhead cannot fail this limit.

**`tests/simulation/promises.py` (33931f2): accepted.** The conditions are unchanged, and are evaluated
on the state in which the store decided. The only histories newly accepted are those in which a lost
worker returned after that decision. It is stricter in two cases: a worker lost after the failure can no
longer justify it, and a cancellation can no longer overwrite an unjustified failure before the check.

**`vars(wal_file).get("unsynced_writes")` (5ca0007): accepted.** It only changes a sync before the first
write, which raised `AttributeError` in the patch itself. Every write is still buffered until its sync,
and lost on SIGKILL.

## Earlier check: faults at peak load, and with large payloads

One machine of 32 cores, 2 shards of 3 replicas. The checker tested the recorded histories against P1 to
P4 of [reliability.md](../docs/reliability.md), the permitted causes of failure, node exits and tracebacks.

```sh
python -m tests.faults.harness peak --directory A --duration 75 --seed 8
python -m tests.faults.harness peak --directory B --duration 75 --seed 9 --concurrency 160 --rate 50
python -m tests.faults.harness campaign --duration 45 --scale 40 --memory-limit 200000000 --workers 8
```

| | Peak A | Peak B | Large payloads |
|---|---|---|---|
| Commit of `src/` | b3ed174 | f11a9cd | b3ed174 |
| Workers x slots | 1,000 x 8 | 1,000 x 8 | 8 x 2 |
| Faults | 13 | 11 | 20 |
| Recorded runs | 711 | 3,082 | 801 |
| Recorded executions | 14,340 | 61,090 | 15,827 |
| Recorded tasks taken over / outputs restored | 2 / 2 | 44 / 64 | 50 / 60 |
| Longest recorded run | 15.2 s | 17.7 s | 7.2 s |
| **Violations / tracebacks** | **0 / 0** | **0 / 0** | **0 / 0** |
| Offered tasks/s of the mix | 15,484 | 14,724 | |
| Correct runs of the mix | 998 of 998 | 1,032 of 1,032 | |
| Slowdown of the mix, p50 / p99 | 2.3 / 6.9 | 2.9 / 8.2 | |

Each peak run had every one of these faults, 6 s each: a worker killed, a worker paused, 100 workers
killed at once, a leader killed, a leader paused and a replica's disk erased. Worker and store faults
overlapped. An erased replica was verified about 13 s after its restart in A. The faults of A hit only 2
recorded tasks, which proves little about takeovers, so B recorded a larger load.

With a fault active most of the time, the cluster fell behind the mix: queueing was the largest part of
the mean critical path (3.9 s and 4.7 s).

The large payloads are 1.6 to 60 MB. Three runs failed with `DigestMismatch`, all with a nondeterministic
function that has no checkpoint, which is the documented limit. After the injected disk corruption, one
replica logged 7 blob reads that failed verification, and no client received a wrong byte.

Not covered here: partitions (P5), separate machines, and the volume spilled to disk, which the harness
does not record.
