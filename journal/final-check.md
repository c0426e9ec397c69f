# Final independent check

Six checks, each by a model that had not written the system. The latest is first.

## Repeated check after the last fix of 0.2.1, 2ad0b2d

The fix changes only the supervisor of `caravel store --shard 0`. No history had a violation or a traceback.

- Four histories on `caravel store` and `caravel worker` with TLS, leader balancing, node faults and
  partitions: 111 faults, 4,175 runs, 120,834 executions, longest run 15 s. The two with a probe every 0.1 s
  had 19 transfers. At the default interval, three leaders on one host spread in 31 s under load.
- 1,200 `system` and 1,000 `raft` seeds of the simulator pass, from seed 1,100,000 on.
- `make demo`, `pip install .` and the README's example work in a fresh clone, for a user who is not root.
- Peak load (`--shards 4 --duration 75 --seed 604 --concurrency 160 --rate 50`) was correct but slow, so the
  same seed ran three more times, in the order below. Each time, all 991 runs of the mix were correct, and 2
  or 3 recorded runs failed with the documented `DigestMismatch` of a nondeterministic function.

| Commit | Faults | Runs | Executions | Longest run | Mix slowdown, p50 / p99 | CPU per task |
|---|---|---|---|---|---|---|
| 2ad0b2d | 10 | 1,986 | 39,403 | 50 s | 6.01 / 21.8 | 2.29 ms |
| 5f5c164 | 10 | 2,091 | 41,291 | 57 s | 4.99 / 19.1 | 2.24 ms |
| b31645e | 10 | 2,346 | 45,781 | 30 s | 4.05 / 11.9 | 2.16 ms |
| 2ad0b2d | 11 | 3,325 | 65,412 | 21 s | 1.96 / 4.77 | 1.94 ms |

One commit gave both the worst and the best run, so these runs do not rank the commits. The cause of the
variation was not found: steal time under load was at most 2% in the second and third. The changed code does
not execute in this test.

## Check of 0.2.1: the changes from b31645e to 5f5c164

On 5f5c164 no history had a violation, a traceback or an exit that no fault caused. A first pass, on
501c13b and 64a86c5, had [four findings](#findings). None lost data or gave a wrong result.

### Promises

| Promise | Stated in | Evidence |
|---|---|---|
| P1 to P4, idempotency keys, no retry spent on a lost worker | README, reliability.md | Every history below |
| P5 | reliability.md | The histories with partitions, and the simulator |
| A confirmed run survives power loss, reboots and a replaced machine | reliability.md | 23 machines at peak load |
| 0.2.0 upgrades by a rolling restart | CHANGELOG | The upgrades, with clients of both releases |
| A drain repeats no function, also when all neighbors drain | reliability.md, CHANGELOG | 5,735 drains, the longest 2.5 s |
| Outputs are freed above 64 KiB, and a finished run leaves no objects | memory.md | No restore without a fault, also of nondeterministic outputs. In the histories with 5 workers, each ended with 0 bytes. |
| Outputs in object storage survive node faults and a stalled server | object-storage.md | SeaweedFS, paused 5 times |
| Leaders spread by themselves, but not during a rolling restart | deployment.md | Two per machine 37 s after a rolling restart (501c13b), and 65 s after a replaced machine was verified |
| An issued user's task never starts where it can read the secret | security.md | 17,960 tasks tried to read the secret files under faults and upgrades, 2,198 under Landlock. None could. **Finding 1 is the exception.** |
| An array in many closures is uploaded once | code-and-values.md | On 501c13b, 11 kinds of graph equal their sequential result, and a shared generator is still refused. A closure that two tasks use keeps its own copy. |

### Histories

The harness starts nodes without the `caravel` commands, so it has neither task isolation nor leader
balancing. The histories with 5 workers therefore ran its faults against `caravel store` and `caravel worker`,
with an issued user's credentials. Landlock was selected by removing `CAP_SYS_ADMIN`. In them and in the
drains, 60% of the graphs are chains, trees and layers with outputs of 65,400 to 520,000 bytes.

| | Workers | Faults | Runs | Executions | Taken over / restored | Longest run |
|---|---|---|---|---|---|---|
| Peak load | 1,000 | 11 | 3,361 | 67,933 | 28 / 23 | 16 s |
| Peak load with stalls | 1,000 | 13 | 1,426 | 26,918 | 24 / 21 | 42 s |
| Peak load on 23 machines | 1,008 | 12 | 11,381 | 309,244 | 34 / 511 | 22 s |
| Object storage, frequent snapshots | 5 | 28 | 453 | 13,051 | 47 / 193 | 14 s |
| Landlock, partitions, a balancing probe every 0.1 s (8 transfers) | 5 | 30 | 426 | 13,272 | 364 / 823 | 19 s |
| Partitions, `gc.collect` every 0.24 s instead of 120 s | 5 | 30 | 581 | 15,950 | 42 / 257 | 9.4 s |
| Rolling upgrade in random order, with a fault after each node | 5 | 11 | 862 | 24,743 | 38 / 93 | 13 s |
| Rolling upgrade with nondeterministic functions, each executed once | 5 | 0 | 688 | 19,545 | 0 / 0 | 8.3 s |
| Payloads to 60 MB, 200 MB limit | 8 | 20 | 664 | 12,086 | 37 / 30 | 14 s |
| Drains of 30 of 60, 57 of 60 and 29 of 30 workers at once | 30, 60 | 0 | 8,192 | 232,011 | 0 / 0 | 6.0 s |

Four runs failed with `DigestMismatch`, each with a nondeterministic function that has no checkpoint, which
is the documented limit. 3,000 `system` and 2,000 `raft` seeds of the simulator pass, from seed 900,000 on.
On 501c13b, six histories with 5 workers (3,813 runs, 80 faults), 600 `system` seeds and a rolling upgrade
on 8 machines with power loss (1,421 runs) had no violation either.

| The mix beside them | Seed | Offered tasks/s | Correct runs | Slowdown, p50 / p99 |
|---|---|---|---|---|
| Peak load | 533 | 15,622 | All 1,051 | 2.02 / 4.45 |
| With stalls | 535 | 14,116 | All 974 | 6.6 / 18.9 |
| 23 machines, 340 s | 541 | 15,146 | All 4,606 | 1.19 / 4.58 |
| Peak load on c5dcb77 | 531 | 15,770 | All 998 | 2.60 / 6.47 |
| The same on b31645e | 531 | 15,770 | All 998 | 3.55 / 10.3 |

The slowdown on c5dcb77 was above that of the earlier checks, so b31645e ran with the same seed. That is one
run each: it shows no regression, and measures no gain.

The 23 machines had 8 cores each and used TLS: 4 for 8 shards, 16 for workers, half of them with Landlock,
and 3 for clients. Power was cut on one store machine, on all four with a reboot, and twice on a worker
machine. A store machine and a worker machine were destroyed and replaced, which also lost their logs and
execution records. There were four partitions of 8 s, two of them one-way, and two pauses of 6 s. The
replacements delayed the schedule, so the last partition hit only the end of the load, and the second
power loss of a worker machine came after the last submission.

### Findings

| | Finding | Outcome |
|---|---|---|
| 1 | A user's run that 0.2.0 had accepted read `cluster.toml` on a 0.2.1 worker without isolation. | The changelog states the exception. The code is unchanged. |
| 2 | One worker of 5 that cannot hide the secret failed 300 of 435 runs of a user. The checker reports each as a violation. | The manual states it, and the error names the host. **Placement still ignores it.** |
| 3 | The exchange of `cluster.toml` rewrites the previous inode, so a hard link to it changes at the second write. | Unchanged. None of 447,639 concurrent reads was partial. |
| 4 | One of 987 drained workers exited with code 70, after which its supervisor would restart it. A late hand-over had started a fetch on the closed data plane. | Fixed in 5f5c164. |

The 5,735 clean drains do not prove that fix: 5,853 on its parent were clean too. A shutdown that is 0.5 s
longer did not reproduce the exit either. With hand-overs also delayed by up to 0.4 s, 46 of 2,070 drains
exited with code 70 on the parent, and none of 1,980 on 5f5c164, which also logged no traceback.

### Changed tests

| Change | Verdict |
|---|---|
| The resource sampler draws random intervals | Accepted. No interval is longer than before, and the medians and limits are unchanged. |
| `test_full_worker_keeps_one_task_of_a_range` expects 0 tasks for its former input | Accepted as the intended change of placement. Three cases now fix both forward limits exactly. |
| The refused `da.store` in `test_dask_scheduler.py` has a region | Stricter. Unaligned chunks moved to a new test, with and without a lock. |
| A refused namespace sets one environment variable instead of none | As strict. It names the variable. |
| The closure test counts each array's copies instead of the size of all blobs | Stricter for the arrays. It no longer bounds the other blobs. |
| The mutant's signature in `test_fair_sharing.py`, and the attributes that moved to `store.memory` | As strict |

Not covered: object storage on separate machines or with a killed server, Landlock before Linux 6.2, clock
skew, and the new Dask refusals and xarray digests, whose code and tests were only read.

## Repeated check after the last fix, 9aac46c

The check of 86ef713 was repeated in part on 9396e5a. The fix closes the exception for seeds and
`logging.root.handlers`, and its review found no defect.

- All 17 ways to change a seed or an interpreter setting now end with their task.
- On 3 workers with 6 executors, 360 unseeded tasks drew 85,800 numbers from `numpy.random` and `random`,
  all distinct. All 120 tasks that set their own seed returned the sequential result.
- Peak load (`--shards 4 --duration 75 --seed 419 --concurrency 160 --rate 50`): 12 faults, 4,012 runs,
  78,952 executions, 14 tasks taken over, 21 outputs restored, longest run 12 s, no violation. An earlier
  run (seed 417, 3,394 runs, longest 25 s, no violation) used a checkout of 86ef713 by mistake.
- 200 `system` seeds of the simulator pass, from seed 770,000 on. Their 152 partitions are the only new
  evidence for P5, since the peak run has none.

## Full check of 86ef713

### Promises

| Promise | Stated in | Evidence |
|---|---|---|
| P1 to P4, idempotency keys, no retry spent on a lost worker | README, reliability.md | Every history below |
| P5 | reliability.md | The histories with partitions, and the simulator |
| A confirmed run survives power loss, reboots and an erased disk | reliability.md | Separate machines, peak load |
| No promise depends on clocks | reliability.md | The 8 machines, of which 4 had a clock step of an hour |
| A drain repeats no function | reliability.md | 136 drains, no repeated execution |
| A nondeterministic output survives a holder that is unreachable for less than 12 s | reliability.md | 431 runs, none failed by a mismatch |
| A finished or cancelled run leaves no objects, prefetched or not | memory.md | Every worker reported 0 bytes after the drains, pauses and one-way cuts |
| An executor's crash loses no committed output | memory.md | `test_output_writes.py`, `test_executor_faults.py` |
| A directory of 43ccbf2 opens with its unfinished runs | stored-formats.md | Two upgrades with 72 runs in flight |
| Seeds and interpreter settings end with their task | code-and-values.md | **True for 13 of 17 ways to change them**: see below |

### Histories

No history had a violation, a traceback or an exit that no fault caused. 34 runs failed with
`DigestMismatch`, each with a nondeterministic function that has no checkpoint, which is the documented limit.

| | Workers | Faults | Runs | Executions | Taken over / restored | Longest run |
|---|---|---|---|---|---|---|
| Peak load | 1,000 | 12 | 4,416 | 85,345 | 16 / 18 | 18 s |
| Peak load with stalls | 1,000 | 13 | 1,554 | 31,985 | 62 / 93 | 30 s |
| Peak load on 21 machines, with 501 runs of the join load | 1,008 | 12 | 10,051 | 245,933 | 38 / 245 | 15 s |
| Partitions, frequent snapshots | 8 | 25 | 858 | 16,515 | 323 / 439 | 18 s |
| Payloads to 60 MB, 200 MB limit | 8 | 20 | 666 | 12,235 | 8 / 38 | 15 s |
| Joins on 8 machines | 8 | 12 | 1,271 | 156,178 | 619 / 3,700 | 55 s |
| Joins, random faults and partitions | 8 | 22 | 117 | 15,743 | 92 / 664 | 21 s |
| Nondeterministic joins, holders paused for 4 to 10 s | 6 | 5 | 176 | 22,753 | 334 / 507 | 14 s |
| The same with one-way cuts, twice | 6 | 11 | 255 | 32,879 | 208 / 1,705 | 16 s |
| Joins and drains: plain, with a 48 MiB limit, and with TLS connections that expire after 20 ms | 6 | 136 | 470 | 52,243 | 0 / 0 | 3.3 s |
| Upgrade after every node was killed: payloads to 12 MB, and joins | 4 | 2 | 258 | 15,994 | 1,259 / 2,479 | 30 s |

1,200 `system` and 500 `raft` seeds of the simulator pass, from seed 330,000 on.

**The harness missed the new paths again.** Its widest join has 200 inputs, and by default its largest
output has 1.5 MB, so no join is prefetched. The join load adds joins of 400 to 520 inputs, joins of 20 to 30
inputs of mostly 8 MiB, and trees and layers of 1 MB outputs. Two inputs of each join are slow, some of them
then raise, and 15% of the runs get a cancellation. `test_join_faults.py` now covers both kinds of join.

| The mix beside them | Seed | Offered tasks/s | Correct runs | Slowdown, p50 / p99 |
|---|---|---|---|---|
| Peak load | 313 | 14,513 | All 978 | 1.51 / 2.89 |
| With stalls | 315 | 15,730 | All 1,053 | 6.1 / 17.0 |
| 21 machines, 240 s | 311 | 14,803 | All 3,149 | 1.28 / 4.75 |

The commands and the 21 machines were as in the previous check. Power was cut twice on one store machine
(once with its disk erased), twice on all three (once with a reboot) and twice on a worker machine. There
were four partitions, two of them one-way, and two pauses. The 8 machines then continued on the same store.
Their faults included a power loss behind a partition, a 20 s split of the workers, and a power loss of
every store and worker machine at once.

### Two untrue statements in the manual

- A seed outlives its task if it is set on NumPy's global generator object. After a task called
  `scipy.stats.norm.random_state.seed(0)`, the next run's `numpy.random.rand()` was 0.5488 three times of
  three. The same holds for `numpy.random.mtrand._rand.seed` and an assignment to the bit generator's state,
  and an assignment to `logging.root.handlers` also remains. [task-state.md](task-state.md) has the cost of
  detecting it. The manual now states the exception; the code is unchanged.
- reliability.md still described the early commit.

### Changed tests

| Change | Verdict |
|---|---|
| The mutant of `test_spreading_an_urgent_fan_out_shortens_the_small_run` | **Weaker; restored.** The mean slowdown had to be below the mutant's, which was 1.935 on 43ccbf2 and is 2.03 now, above the limit of each seed. The test now also requires 1.935. The system's own mean rose from 1.833 to 1.892. |
| `test_early_commit.py` became `test_output_writes.py` | Stricter for the bytes, which are now random and may not be restored. **It had lost the assertion on the task's log; restored.** |
| `test_executor_faults.py` requires a repeated attempt instead of a restore | Accepted. A restore is now forbidden when only executors die. |
| The harness accepts the digest of either release's encoding | Accepted. Both cover every byte of the value, and the large upgrade no longer gives false reports. |
| The seeded double decrement repeats an input in place of a missing one | Accepted. The join still fires early, and the checker must still report P3. |
| Property tests use fixed examples | As many examples per run, but no new ones. The 49 tests of those files also pass with random examples. |
| `test_stealing_by_size.py` moves 600 MB instead of 2 GB | Accepted. Both are 2 s at the nominal rate of their commit. |
| The allocator's bitmap test, the holder in `test_full_cluster_placement.py`, fixtures and imports | As strict |

Not covered: object storage, Landlock, skew beyond the certificates' margin of a day, and operator
procedures other than drains.

## Earlier check: the changes from 43ccbf2 to be3f8e1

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

**The replacement (2711542): accepted by a second model, which did not write it.** It is as strict for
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
