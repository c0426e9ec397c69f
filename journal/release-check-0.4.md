# Independent check of 0.4.0

By models that wrote none of the system. No recorded history gave a wrong result. Of the [eleven findings](#findings), two made a run
hang forever, and four were wrong values from unusual code, without a fault. Findings 4 and 10 remain open.
The [check of the later changes](#check-after-24dd90e) ends at 1d140a9, and has findings 12 to 23. Of those, 14, 20 and 22 are open.

## Repeated check

Runs and executions are those of the harness's load. The next three columns count the checked results of the [other loads](#method).
Seeds are new unless stated. A campaign had 6 or 8 cores of a shared machine, but 4 or 5 on f89e91c, so durations are not benchmarks.

| | Commit | Faults | Runs | Executions | Derived | Contract | Features | Taken over / restored | Longest run |
|---|---|---|---|---|---|---|---|---|---|
| 27 failpoints, partitions | bb3216a | 90 | 998 | 19,287 | 437 | 258 | 324 | 146 / 90 | 13 s |
| Fan-outs on 80 workers, 11 failpoints, partitions | bb3216a | 40 | 299 | 5,661 | 470 | 324 | 83 | 128 / 2 | 9 s |
| Separate faults, 22 failpoints, partitions | bb3216a | 73 | 951 | 19,038 | 607 | 417 | 606 | 100 / 146 | 9 s |
| Wide joins, partitions, 100 MB limit | bb3216a | 30 | 121 | 19,369 | 368 | 246 | | 164 / 283 | 7 s |
| 5 busy replicas, 25 ms syncs, partitions | bb3216a | 30 | 492 | 9,499 | 199 | 105 | | 18 / 22 | 10 s |
| 684 damaged uploads | bb3216a | 35 | 439 | 9,211 | 132 | 201 | | 6 / 8 | 11 s |
| With 24 operator procedures | bb3216a | 20 | 633 | 12,061 | 483 | 324 | | 6 / 2 | 6 s |
| Files, with kills, drains and executor faults | bb3216a | 71 | 449 | 8,261 | 456 | 312 | 398 | 20 / 2 | 5 s |
| Files, with 131 kills of workers and no other worker fault | bb3216a | 229 | 283 | 5,148 | 432 | 342 | 443 | 98 / 70 | 4 s |
| Drains only | bb3216a | | 342 | 7,059 | 241 | 144 | 32 | 0 / 0 | 13 s |
| `fuzz_retries.py` | bb3216a | 0 | | | 1,593 | | | | |
| 8 VMs | bb3216a | 9 | 1,508 | 29,561 | 502 | 423 | 633 | 54 / 66 | 24 s |
| 8 VMs, object storage | bb3216a | 4 | 738 | 14,429 | 235 | 231 | 327 | 30 / 66 | 24 s |
| 14 failpoints, partitions | f89e91c | 65 | 383 | 7,614 | 129 | 60 | 115 | 179 / 152 | 27 s |
| Fan-outs on 80 workers, 7 failpoints, partitions | f89e91c | 25 | 198 | 4,199 | 165 | 90 | 27 | 2 / 0 | 11 s |
| Separate faults, 7 failpoints, partitions: **10 runs over their time bound** | f89e91c | 24 | 441 | 9,093 | 271 | 147 | 215 | 5 / 4 | 25 s |
| 233 damaged uploads: **one run hung** (finding 11) | f89e91c | 28 | 228 | 5,507 | 48 | 45 | | 20 / 16 | 29 s |
| With 12 operator procedures | f89e91c | 20 | 429 | 9,342 | 193 | 114 | | 5 / 6 | 12 s |
| `fuzz_retries.py` | f89e91c | 0 | | | 721 | | | | |
| 524 damaged uploads, with the seed that hung | e7d22e5 | 28 | 350 | 8,479 | 115 | 159 | | 1 / 0 | 16 s |
| 523 damaged uploads | e7d22e5 | 45 | 356 | 7,084 | 97 | 144 | | 28 / 48 | 17 s |

**One run on the VMs exceeded its time bound** (finding 10). With operator procedures, the derived load could not
read 73 and 36 old runs again, each of which is in the record of a `delete --older-than`.

### Separate machines

Three store machines and a spare had one core each, and three machines of two cores had 9 workers. There were 2 shards, with encryption.
A power loss discarded unsynced writes, and the check removed the continuity markers, as a reboot does. The faults were about 20 s apart,
and their times were added to the record, so that the time bound applied.

| Outputs | Faults, in order |
|---|---|
| On store disks | Power loss of all stores. A partition. Power loss of a worker machine. Power loss of all stores, with one disk erased. A one-way partition of the workers. A store machine replaced, and later started again. A partition with that machine and a member on one side. Power loss of all but the client. A paused worker machine. |
| In SeaweedFS | Power loss of all stores. Workers cut off from the bucket. Power loss of all workers. Power loss of all stores, one of which is replaced on the stalled shards. |

Three earlier attempts ran on 56fd0e2:

1. The check had not synced its copies of `cluster.toml`, so no replica started after the first power loss. deployment.md now says to sync.
2. The clients' records were not collected, so P1 to P5 went unchecked. One run was still unfinished a minute after the load.
3. The same seed, with 9 faults, stalled a run again: finding 5. The harness's 1,410 runs had no violation.

### Simulator

| Commit | First seed | Seeds of each of `raft`, `system`, `dynamic` and `limited` | Failed |
|---|---|---|---|
| 8ebe7ea | 4,400,000 and 4,410,000 | 400 and 1,500 | 0 |
| a34e5cd | 4,420,000 | 3,000 | 0 |
| bb3216a | 4,500,000 | 5,000 | 0 |
| bb3216a | 4,510,000 | 5,000, of the first two only | 0 |
| f89e91c | 4,700,000 | 1,500 | 0 |
| e7d22e5 | 4,800,000 | 600 | 0 |

Of earlier seeds, one figure survives: `limited` failed on 1 of 7,200 (finding 4).

### Time bounds without enough CPU

`harness peak` with its defaults reported 3 of 706 runs, the worst at 12.5 s against 10.5 s. It shared 18 cores with other work, at a load
average above 100. The mix sustained 1,137 of 1,799 tasks/s, and the median commit round trip was 150 ms. The three runs began after the
last fault, lost no task and kept committing. On bb3216a with 14 cores of its own it sustained 1,476 tasks/s, and none of 856 runs was
reported; the longest took 9.7 s. The bound assumes spare capacity, which neither had.

The 10 late runs on f89e91c took up to 4.4 s too long, as far as the report lists them. Each began during one of two Dask runs that
started on new executors and took 34 s instead of about 4, on 5 saturated cores. To test that cause, the seed ran again on 12 cores:
its first 24 faults gave no report, and the longest run took 6 s. That supports the explanation, and does not replace the failed row.

## Promises

| Promise | Stated in | Evidence |
|---|---|---|
| P1 to P4, idempotency keys, no retry spent on a lost worker | reliability.md | Every history |
| P5 | reliability.md | The histories with partitions, and the simulator |
| Once faults stop, a run ends within 10 s plus 3 times its work | reliability.md | The repeated check, except finding 10. The simulator has a bound of its own. |
| A confirmed run survives power loss, and erased, outdated or corrupt disks | reliability.md | The VMs for power loss and erased disks, and the campaigns |
| A replaced machine completes no majority | deployment.md | The campaigns, the VMs and the simulator. See finding 4. |
| Without a fault, and during drains, a function executes once | reliability.md | The histories with drains only |
| A fault between a log entry and its reply loses no task | architecture.md | Leaders and workers killed or paused at 12 failpoints |
| Only an unread output is replaced, and one returned graph per task executes | reliability.md, dynamic-graphs.md | Outputs carry the nonces of their ancestors. |
| A run does not complete while a restore that has started is unfinished | side-effects.md | By reading, and a unit test. See finding 1. |
| `write_atomically` shows only whole files. Without a paused or partitioned worker, a completed run's direct writes are whole. | side-effects.md | The feature load |
| Each task starts from its state at `bind`. A setup function runs once per executor. | code-and-values.md | The feature load. See findings 6 to 9. |
| Dask collections and `task.map` give their direct results | dask.md, api.md | The feature load |
| `reuse` and `retry` never mix two values of a task, and a source run can be deleted | reuse.md | The derived load |
| A seeded run equals `run_sequential`, also in returned graphs, takeovers and restores. Its tasks' draws differ. | random-numbers.md | The contract load |
| At most `max_concurrency` committed executions of a function overlap, returned graphs included | api.md | The contract load, and the scenario `limited` |
| Usage counts each run and committed task once, through restarts and deletions | debugging.md | The contract load, after each run |
| An executor serves one client and one version of its code | execution.md | Each task of the contract load |
| A damaged upload to a bucket is sent again | object-storage.md | SeaweedFS behind a proxy that changes one byte |
| A final run leaves no object, spill file, fetch or queued task | memory.md | Workers' metrics after each campaign |

## Method

`experiments/release-check-0.4/` builds on [the check of 0.3.0](release-check-0.3.md). Run its scripts with the repository's root in
`PYTHONPATH`.

- `contract_load.py`: three users connect again and again, with equal function names and other globals. They submit seeded and
  limited graphs, delete some runs, and compare their usage with their own count.
- `feature_load.py`: files, `caravel.setup`, Dask arrays, frames and bags, fan-outs of up to 400 tasks, and sweeps over a global with
  `task.map` and a pure function. In an instrumented copy, 9 of 10 fan-outs sent their root with the delegations.
- `fuzz_retries.py`: the derived load with short tasks and no faults. Before the fix of finding 5 it reports 7 violations in 200 s.
- `stalled_runs.py`: with `--separate-faults`, every run must end before the next faults, which could otherwise end a stall.
- `run_campaign.py` runs the first two beside the harness's load and the derived load. `--failpoints` adds the harness's nine worker
  failpoints, and three of the leader: before its reply to a claim or delegation, to a commit, and before it offers a restore.
- `run_loads.sh` runs the harness's, the derived and the contract load on any cluster.

The check can fail. Each of these bugs was seeded in a copy, and reported by a campaign of 12 s without faults:

| Seeded bug | Report |
|---|---|
| The limiter admits one task too many | `overlap=3 above limit=2` |
| A returned graph's seeds follow its tasks' indices | The result differs from `run_sequential`. |
| A deletion lowers `run_count` | `run_count=2`, expected 4 |
| A user's clients share executors | A task has the executor of another client. |
| An upload has no checksum, and its ETag is ignored | With damaged uploads, 3 runs had not ended after 150 s. |

It can also miss: with the fix of finding 1 reverted, 448 runs under frequent kills left no partial file.

## Histories before the last fixes

The machine was overloaded, so the durations measure nothing. The raw records of the first eight rows are lost, and **their time bound
was never checked**: the script did not pass the margin to the checker. The later rows pass it.

| | Commit | Faults | Runs | Executions | Derived | Contract | Taken over / restored | Longest run |
|---|---|---|---|---|---|---|---|---|
| Partitions, frequent snapshots (finding 2) | 806779b | 40 | 599 | 11,835 | 302 | | 44 / 15 | 6 s |
| Failpoints, 315 damaged uploads | 806779b | 40 | 313 | 6,330 | 63 | 66 | 49 / 46 | 41 s |
| Wide joins, partitions, 100 MB limit | 806779b | 50 | 85 | 14,989 | 300 | 171 | 837 / 1,803 | 37 s |
| 409 damaged uploads, payloads to 30 MB | 59feee3 | 30 | 293 | 5,516 | 62 | 84 | 24 / 6 | 24 s |
| Failpoints, partitions | 59feee3 | 110 | 1,128 | 22,123 | 438 | 261 | 275 / 312 | 17 s |
| Drains only | 59feee3 | | 352 | 7,456 | 183 | 120 | 0 / 0 | 8 s |
| With 20 operator procedures | 59feee3 | 20 | 619 | 12,861 | 330 | 195 | 39 / 14 | 10 s |
| 5 busy replicas, 25 ms syncs, partitions | 59feee3 | 40 | 427 | 8,978 | 199 | 102 | 84 / 56 | 24 s |
| Fan-outs on 80 workers, partitions | 56fd0e2 | 24 | 239 | 4,711 | 265 | 162 | 28 / 16 | 14 s |
| Features, no paused worker | 56fd0e2 | Up to 70 | 240 | 4,445 | 147 | 51 | 11 / 7 | 50 s |
| Features, failpoints, partitions | 56fd0e2 | 50 | 394 | 7,092 | 218 | 105 | 376 / 90 | 38 s |
| Separate faults, with more pauses and full restarts | 3a2c5e0 | 61 | 402 | 7,332 | 1,662 | 261 | 42 / 143 | 19 s |
| Separate faults, features, failpoints | 4ace560 | 58 | 733 | 13,664 | 660 | 354 | 73 / 179 | 43 s |
| 9 replaced machines, partitions | a34e5cd | 120 | 1,123 | 21,133 | 682 | 306 | 176 / 534 | 22 s |

Four reports came from the check itself:

- In the last row, new clients of the contract load found no leader. Every address in their files had been replaced, a documented limit.
- With `--operations`, the derived load could not read 44 old runs again. Each is in the record of a `delete --older-than`.
- The first proxy damaged the first upload after any 0.33 s of silence, and so nearly every retry. Submissions then took up to
  40 s. It now damages at most a quarter of the uploads.
- A trial of `run_loads.sh` on 8 slots exceeded the time bound in 22 of 42 runs without a fault. Seven users shared those slots,
  and the bound assumes that a run gets one.

## Findings

| | Finding | Outcome |
|---|---|---|
| 1 | **A regression from 0.3.0.** A restore that had started became cancellable once its worker was lost or suspected. If no task needed it any more, the run completed, and nothing rewrote a file that the restore had truncated. Found by reading. | Fixed in dbfd26c. |
| 2 | Killing the root template during a request logged a traceback. It was finding 8 of 0.3.0. | Fixed in f522198. |
| 3 | `system` seed 4,100,266 ended 16.5 s after its faults, and the bound was 15.7 s. The run waited the documented 12 s for the holder of an output whose restore gave other bytes. | The bound lacked that term, and f8f640f adds it. |
| 4 | Three retired machines can elect a leader of their old membership. | Fenced in 1cbb83a, except for **one open, documented history**. See below. |
| 5 | **A retry hung forever, also in 0.3.0.** After a `DigestMismatch` in a run with `reuse`, the retry needed the value of a reused returned graph, which no task can restore. It failed again, or waited for a fetch of size 0. It needs no fault, only a rare graph. | Fixed in 97ed26e. |
| 6 | **A wrong value.** After `band = BANDS.pop(); BANDS.add(band)` on a global set, the executor's next task popped another item. | Fixed in 3a2c5e0. |
| 7 | **A wrong value, from 9943942.** A derived capture kept the old result of a `copyreg` reducer that read the swept global. | Fixed in 3a2c5e0. |
| 8 | **Wrong values.** A sweep over an item of a setup value gave `[3, 2, 3]` for `[1, 2, 3]` in `run_sequential`. Two setup values could also stop sharing a list. | Refused since 4ace560, and fixed in edd0ce4. |
| 9 | **A wrong value.** A global `SimpleNamespace` or `OrderedDict` that holds a list is copied if it is inside another argument. A task's write through that argument then misses the global. | Fixed in e862d5d. |
| 10 | After a power loss of all nodes, a run took 19.0 s to fail with a permitted `DigestMismatch`, and its bound was 10.5 s. The election took 4 s. The new leader had not seen the holder exit, so the documented wait of 12 s applied. | **Open.** As in finding 3, the harness's bound lacks that term. It is unchanged. |
| 11 | **A saved blob became unreadable, with object storage.** A replica was killed before it could delete a damaged multipart upload. The retry stored an intact object beside it, but every read took the greatest key, which was the damaged one's. `damaged_duplicate.py` reproduces it. | Fixed in e7d22e5, with which that script passes. The fix needs objects with different bytes to have different ETags. |

The first guesses about finding 5 were wrong. A lost message after a fault was suspected, but 61 separate faults stalled nothing. A large
literal then seemed necessary, but the reproducer hung in some trials with and without one.

### Retired machines that elect a leader

`dynamic` seed 64 at 8997964, and `limited` seed 4,102,316 at 806779b, report two leaders in a term. In both, three retired machines run
together: one with an outdated disk, one emptied, and one that never learned of its removal. They cannot tell this from a power loss
with one empty disk, after which a shard must restart.

[retired-members.md](retired-members.md) has the fence. It leaves the history in which all three have old cluster files, and no current
replica reaches them. A client with an equally old file could then miss a saved run, or save one that is lost. reliability.md states
that limit. The fence changes the two seeds' histories, so its evidence is that entry's scripted tests.

## Changed tests

Every hunk under `tests/` that removes a line since 89e159e was read. No seed changed.

| Change | Verdict |
|---|---|
| `raft_scenario.py` proposes while a learner lags. `test_grants_are_bounded...` allows 2 MiB. | Stricter: both are restored. |
| The simulator's 200 s became 15 s plus twice Graham's bound, and then gained the wait after a mismatch | Stricter than 0.3.0. That wait is read from the product's constants, so raising them would relax the test. |
| `promises.py` exempts limited tasks from the ownership check | As strict: it requires exactly `min(limit, ready)` assignments instead. |
| `test_run_completes_only_after_a_restore_that_has_started` | **Weaker as first changed** (finding 1). As strict with `test_interrupted_restore_is_repeated...`. |
| `test_readers_copy_is_tried_before_a_restore`, `test_restore_does_not_repeat_the_timeout...` | As strict. The release now does what the report did, and the final assertions are unchanged. |
| 17 cases of `test_call_identity.py` went with their module | Accepted, since workers run no top level. **Reuse after an edit of a setup function's modules had no test; it has one now,** which passed at once. |
| `test_task_of_a_wide_run_waits_longer...` has a queue of 0.4 s instead of 1 s | **Looser, as an intended change of policy.** The task now moves at a queue of 0.6 s. The two cases still differ. |
| `test_late_sender_gets_more_grants...` | Accepted for the new mechanism, with a mocked latency. The case of a full link is in `test_fetch_window_admits...`, whose window uploads now share. |
| `test_splitting_work...` allows one second of the pool | **A weaker promise,** new in this release, with exact expected values. |
| The control arm of `test_spreading_an_urgent_fan_out...` | As strict. The limit on the product's arm is unchanged. |
| `test_workers_of_a_fan_out_relay_a_small_input` was split | As strict. Both halves assert exact byte counts, and the holder's is new. |
| `test_trees_of_two_holders_form_no_relay_cycle` | Stricter: the fetches end without the shortened stall timeout. |
| `test_status_explains_tasks_that_wait...` starts both tasks first | As strict. Without that there need be no deadlock to explain. |
| `test_client_spawners.py` runs its clients in a new process | Stricter in the whole suite. The test of two clients now uses the operator for both, with the same assertions. |
| The full-disk tests run in a mount namespace | The same three cases, unchanged. |
| `test_write_to_a_view...[parts]` uses a view | As strict. The earlier case now asserts the right value. |
| `programs/*.txt`, `test_shipped_code.py`, `test_reuse.py`, Dask's writers | They follow the new contract. Each refusal that went became a value, and each value that went became a refusal with its cause. |
| Urgency keys, renames, exit codes of `caravel shard`, phases of the critical path, the file of history version 2 | As strict |
| `test_fold_spills_nothing` has 400 outputs of 2 MiB instead of 80 of 10 MiB | **Looser.** The total and the limit are equal, so it still detects unbounded production. A worker may now hold 64 outputs instead of 12. |
| `test_output_within_its_estimate...` has 16 MiB instead of 8 | As strict: the same assertions, and three more cases |
| The simulator omits a damaged replica's vote delay until two addresses are retired | As strict: it allows more races than the product has. Its faults are unchanged. |
| Raft's unit tests have a new reply field and `retired_addresses`. The seeded bug `retired_quorum` also disables the fence. | As strict |
| One case of `shared_objects.txt` needs pandas 3 | Accepted. Earlier versions do not copy a slice before a write. |
| `test_urgent_input_overtakes...` fixes `MAX_WINDOW_COUNT` at 1 | **Narrower.** The bound is equal, but it no longer covers a budget that has grown. |
| The default of `harness peak` is 128 workers instead of 1,000 | Lighter, at the same rate per worker. No test uses it. |

## Reviewed changes

Reading, and the trials named here, found findings 1 and 6 to 9.

| Change | What was examined |
|---|---|
| Noise between nodes (4275f56) | No byte reaches a decoder before both handshakes. Each direction has its own key and counter, and keys need both ephemeral keys, so a replayed first message yields nothing. A damaged message aborts the connection. There is no closing message, so a truncation looks like a disconnection, and a partial frame is dropped. |
| Raft (cfbff87, ea5ca34, 8594e4f) | They change when messages leave and when a learner is promoted, and no rule of votes, commits or reads. A read still sends its own heartbeats. |
| Restores (5935777, 917f39d, 56caa5c, 022b227, db46c7e) | An output is replaceable only while no successor has been ready. A blocked restore always awaits a live one. The state that no snapshot holds changes no record. |
| Clients' spawners (635d49d, de34c37) | A spawner is named by a 128-bit digest of the whole executor key, and refuses a request or code with another. A template's spawner reads no code. As security.md says, this keeps clients apart, but does not isolate hostile tasks. |
| History version 5 (ca57672) | The migration and each batch of counting are one transaction. A deletion counts an uncounted run first. |
| Pure calls (16309e5, 0c2d140) | 18 functions, most of which write to their state, were each called 300 times in one executor. One differed: finding 6. |
| Derived captures (9943942) | 11 ways to read a swept global, with 150 random assignments each, and `reuse` of a sweep. Only finding 7 differed. |
| Inputs and parts of delegations (f71cb80, 2881d1f, 7556657) | A copy is stored under its verified digest, so a stale one is never read. Fan-outs with a random root read one value under faults. |
| Arrays without a pickler (9d556ae) | 3,192 combinations of type, shape and layout give the pickler's bytes. |
| The fence (1cbb83a) | It only refuses votes and leaders, and a leader with every committed entry passes it. |
| Shared objects in arguments (edd0ce4) | Of 300 random cases, 84 differ from a direct call, against 205 before, and none newly. Without the types of finding 9, none differs. |
| Slow links (d969fc0) | By reading only: it changes placement samples, for about a tenth of a pool at most. No history has a slow link. |

## Check after 24dd90e

**Separate machines were not available, so no real power loss was repeated.** `run_checks.sh` has each campaign's options.
A campaign lasted 110 to 130 s. The columns are those of the [repeated check](#repeated-check).

| Campaign | Commit | Seed | Cores | Faults | Runs | Executions | Derived | Contract | Features | Taken over / restored | Longest run |
|---|---|---|---|---|---|---|---|---|---|---|---|
| `failpoints`: **two replicas exited** (finding 23) | 98097a6 | 5100001 | 7 | 65 | 425 | 7,688 | 181 | 111 | 108 | 248 / 286 | 29 s |
| `separate`: **5 runs over their time bound** | 98097a6 | 5100002 | 7 | 21 | 414 | 7,866 | 204 | 114 | 130 | 46 / 13 | 23 s |
| `wide_joins` | 98097a6 | 5100003 | 7 | 32 | 128 | 15,763 | 209 | 126 | | 42 / 379 | 23 s |
| `fan_outs` | 98097a6 | 5100004 | 7 | 32 | 271 | 5,844 | 213 | 123 | 38 | 41 / 15 | 9 s |
| `slow_store` | 98097a6 | 5100005 | 7 | 32 | 475 | 9,731 | 135 | 72 | | 92 / 48 | 33 s |
| `uploads`, 294 damaged | 98097a6 | 5100011 | 7 | 32 | 291 | 5,452 | 43 | 60 | | 11 / 6 | 21 s |
| `operations`, 16 procedures | 98097a6 | 5100012 | 7 | 18 | 521 | 10,894 | 193 | 87 | | 28 / 13 | 18 s |
| `executors` | 98097a6 | 5100013 | 7 | 65 | 390 | 6,872 | 234 | 135 | 201 | 8 / 3 | 11 s |
| `failpoints` | b1b8dfe | 5200001 | 8 | 60 | 567 | 10,747 | 259 | 165 | 180 | 58 / 233 | 30 s |
| `wide_joins` | b1b8dfe | 5200002 | 8 | 30 | 118 | 16,589 | 453 | 342 | | 0 / 486 | 11 s |
| `uploads`, 641 damaged | b1b8dfe | 5200003 | 8 | 30 | 364 | 7,657 | 136 | 195 | | 15 / 106 | 26 s |
| `operations`, 28 procedures | b1b8dfe | 5200011 | 6 | 15 | 464 | 8,634 | 333 | 258 | | 5 / 7 | 5 s |
| `separate`, with the seed that failed | 4eb24af | 5100002 | 10 | 43 | 506 | 9,799 | 338 | 228 | 261 | 26 / 76 | 9 s |
| `failpoints` | 4eb24af | 5100003 | 10 | 65 | 762 | 13,969 | 382 | 288 | 349 | 87 / 77 | 10 s |
| `failpoints` | 1d140a9 | 5400001 | 9 | 65 | 746 | 14,201 | 367 | 219 | 307 | 69 / 104 | 10 s |

On 98097a6 the test suite shared these cores, the load average reached 131, and the host's steal time was reported at 25 to 33%.
Four of the five late runs began during the first Dask run, which took 35 s instead of about 5. The worst took 22.0 s against 10.7 s.
The late runs on f89e91c had the same pattern. The later row supports a lack of CPU as the cause, but differs in commit and cores,
and does not replace the failed one. A missing bytecode cache was a wrong guess, and so were imports in each executor.

Both `operations` campaigns exit with 1, as before: the derived load could not read 41 and 49 old runs, each of which is in the record
of a `delete --older-than`. Six faults and two procedures replaced a store machine.

| Other check | Commit | Result |
|---|---|---|
| Each simulator scenario, 1,000 seeds from 5,200,000 | b1b8dfe | None failed. |
| The same, 500 seeds from 5,300,000 | 4eb24af | None failed. |
| 68 reproducers of known faults and regression cases | 98097a6, 4eb24af, 1d140a9 | 65 pass, and 3 are refused with their cause. |
| A store of 0.2.1, with 65 of 168 runs unfinished | 98097a6 | It opens, but **57 runs fail** (finding 21). |
| Another, with 63 unfinished | b1b8dfe | No violation |
| A store of 0.3.0 | 98097a6 | `upgrade.py` stopped: it expected a key to match any graph, as only earlier keys do. It now checks the error's run ID. |
| Another, with 56 unfinished | b1b8dfe | It opens, but **48 runs fail** (finding 22). |
| Another, with 47 unfinished, and no unpicklable global | b1b8dfe | No violation |
| `alias_programs.py`: 162 writes to shared data | 1d140a9 | None differs from a direct call, against 37 before e862d5d. 18 are refused, as documented. |
| `reader_programs.py`: 24 programs | 1d140a9 | 22 are equal, and one is finding 20. In one returned graph, a `__setstate__` empties part of another global, as on 98097a6. |
| `fuzz_shared_rows.py` | 1d140a9 | All 750 seeds are equal. Of the first 150, 104 had other identities on 98097a6, and 43 on 4eb24af. |
| `setup_programs.txt`: 10 programs | 1d140a9 | All are equal. |
| Click: 35 invocations, and the options of 149 documented command lines | Before 98097a6 | Only finding 15 |

| | Finding | Outcome |
|---|---|---|
| 12 | Another user could not read a shared run's instances, even with the owner's script. | Fixed in 1e921cb. |
| 13 | An unrelated `payment.transaction = 7` caused the refusal of a setup function's SQLAlchemy session. | Fixed in b816d66. |
| 14 | `bind` queries a setup function's PostgreSQL connection, and rolls back if it was idle. That races with another thread that uses it. Found by reading. | **Open** |
| 15 | A command lost its options at its second lookup in one process. | Fixed in bd7fde6. |
| 16 | `bind` raised `KeyError` for a row with an array from a large global. | Fixed in 4eb24af. |
| 17 | A large list of a global's rows was pickled for each call. 40 binds took 20.9 s and 21 MB, against 0.27 s and 0.3 MB. | 0.42 s and 0.7 MB since 4eb24af |
| 18 | **A wrong value.** An argument was linked to the state that a global's `__setstate__` consumes. | Fixed in 4eb24af. |
| 19 | **A wrong value.** Of two overlapping selections of a global's rows, one kept copies. | Fixed in 1d140a9. |
| 20 | A task fails with `KeyError` if a dictionary of 128 or more rows has a shared row under the key NaN. | Fixed for a global's rows in 1d140a9. **Open** if another part of the arguments has that row, which also failed on 98097a6. |
| 21 | An unfinished run of 0.2.1 failed because its module creates a `struct.Struct`. | Fixed in c42a08e. |
| 22 | An unfinished run of 0.3.0 fails if it uses an unpicklable global. | **Open.** The changelog now says so. |
| 23 | A race in the check: a campaign removed a failpoint's link before the node had read it. | The node now reads it first. No limit or timing changed, and another model reviewed it. |

| Changed test | Verdict |
|---|---|
| `test_fold_spills_nothing` | Stricter: 80 outputs of 10 MiB are restored, also with slow loads. |
| `test_task_of_a_wide_run_waits_longer...`, `test_splitting_work...` | Stricter: both sides of each threshold, and no gain of one second |
| `test_client_spawners.py` starts 17 executors instead of 8 | **Looser, as an intended change of policy.** The count follows the product's constant, so raising that would relax the test. |
| `test_executors_have_their_own_session...` was split | As strict for a separate worker. A local cluster's case asserts the new behavior. |
| `test_slow_links.py` reads the reported load. Others follow renames, Click and the runner's new event. | As strict |

## Not covered

Recorded histories at 1,000 workers or at peak load, fan-outs and damaged uploads on separate VMs, a storage service other than SeaweedFS,
the values of `slot_s`, `wait_s` and `stored_size`, clock skew, and a soak.
The VMs were not repeated after bb3216a.
