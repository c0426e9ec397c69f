# Independent check of 0.3.0

By a model that wrote none of the system. No history under faults lost data or gave a wrong result. Of the
[eight findings](#findings), three concern classes that are defined inside a task, and two of those were wrong results.

## Repeated check, on 865f314

| | Faults | Runs | Executions | Derived | Taken over / restored | Longest run |
|---|---|---|---|---|---|---|
| Partitions, frequent snapshots | 60 | 683 | 13,676 | 146 | 247 / 210 | 20 s |
| Object storage | 30 | 326 | 6,151 | 101 | 59 / 92 | 23 s |
| Payloads to 60 MB, 64 MiB limit | 30 | 230 | 4,306 | 115 | 106 / 28 | 34 s |
| Wide joins, partitions | 30 | 49 | 7,998 | 107 | 48 / 337 | 16 s |
| 5 busy replicas, 25 ms syncs, partitions | 30 | 295 | 5,392 | 80 | 31 / 16 | 17 s |
| Drains only | | 333 | 7,099 | 120 | 0 / 0 | 28 s |

The checker's only report is one traceback (finding 8). These histories shared 12 cores with the rest of the check.
Also passed: 15 permanent faults (1,936 runs), the operator's steps (793 runs), the upgrade (64 unfinished runs),
0.2.1's programs, and 1,000 seeds of each simulator scenario from 3,200,000 on. The VMs were not repeated.

After the last fix, 02c88b3, the reproducers of findings 5 to 7 give the sequential result, and one more history
with partitions had no violation: 40 faults, 407 runs, 7,408 executions and 105 derived results.

## Check of the relay timeout, on 64b4522

By another model, which wrote neither the system nor its checker.

| `campaign.py --duration 120 --fault-count 30` | Runs | Executions | Derived | Taken over / restored | Longest run |
|---|---|---|---|---|---|
| `--partitions --scale 10 --rate 4 --seed 3300001` | 459 | 8,949 | 298 | 6 / 19 | 10 s |
| `--scale 40 --rate 3 --workers 10 --seed 3300002` (payloads to 60 MB) | 359 | 6,422 | 261 | 139 / 45 | 14 s |

Both had pauses, and neither had a violation. From seed 3,300,000 on, 200 `system` and 200 `dynamic` seeds pass. No node
of these campaigns logged the new timeout, so the evidence for that path is the following:

- **Its test fails with the fix reverted** (the constant kept), after 122 s, on the assertion that no reader timed out.
- **It cannot make a live holder's output count as lost.** Only a redirected transfer can time out, so its reader
  records the relay as failed, never the holder.
- **It cannot livelock a fetch.** The fetch keeps its offset, and after 4 failed relays the holder serves it.
- **It adds load to a congested holder.** In `stalled_holder.py`, a holder sends half of an output and then only
  keepalives. All 30 readers got the right bytes. After stalls of 2, 10 and 45 s the holder had sent 2, 8.5 and 16
  copies, against 2 each before the change (one run each). **Open.**

The change to the P3 checker, 80416f3, was reviewed in this check by a model that did not write it, and is **accepted**.
It exempts only a task that was never ready, in a failed run, with an unread input above the inline limit. An early or
late `ready_index` is still reported. It does not verify that the input was lost.

## Promises

| Promise | Stated in | Evidence |
|---|---|---|
| P1 to P4, idempotency keys, no retry spent on a lost worker | reliability.md | Every history |
| P5 | reliability.md | The histories with partitions, and the simulator |
| A confirmed run survives power loss, reboots, and erased, outdated or partly lost directories | reliability.md | Separate VMs, the campaigns and the operator's steps |
| A replaced machine that boots confirms nothing | deployment.md | The operator's steps and the campaigns |
| Runs end while a tolerated fault lasts | reliability.md | 15 faults that were undone only after the last run |
| Without a fault, and during drains, a function executes once | reliability.md | Three histories, two with a 64 MiB limit |
| Only an unread output is replaced, and one returned graph per task executes | reliability.md, dynamic-graphs.md | Outputs carry the nonces of their ancestors. The simulator replaced 188 outputs. |
| `reuse` and `retry` never mix two values of a task. A source run can be deleted after `submit`. | reuse.md | The derived load |
| `iter_completed` equals `result`. Inputs are private. Another user cannot read a run. | api.md, security.md | The derived load |
| A crash of executors or templates loses no output | reliability.md | One campaign killed 211 of them |
| A final run leaves no object, spill file, fetch or queued task | memory.md | Workers' metrics after each campaign from 9b9be25 on |
| Outputs in a bucket survive node faults and a stalled service | object-storage.md | SeaweedFS, with pauses |
| A store of 0.2.1 opens whole, and its documented programs run | CHANGELOG | [The upgrade](#upgrade-from-021) |

## Method

The harness lacks much of what is new, so `experiments/release-check-0.3/` adds it. Run its scripts with the
repository's root in `PYTHONPATH`.

- `derived_load.py`: three issued users submit a graph, edit a task, submit it with `reuse` of the completed,
  running or cancelled first run, delete that run, and pass results on with `get_output`. Tasks overwrite their
  inputs, draw nonces and return graphs.
- `campaign.py` runs that beside the harness's load. It adds drains, and faults of blob processes and executors.
- `permanent_faults.py`: a campaign undoes each fault within 6 s, which could hide a stall.

## Histories

Runs and executions are those of the harness's load. "Derived" counts the results of the derived load.

| | Commit | Faults | Runs | Executions | Derived | Taken over / restored | Longest run |
|---|---|---|---|---|---|---|---|
| Partitions, frequent snapshots | 0f8b775 | 30 | 755 | 14,910 | | 132 / 108 | 14 s |
| Payloads to 60 MB, 200 MB limit | 0f8b775 | 20 | 495 | 11,110 | | 37 / 25 | 3 s |
| With 32 operator procedures | 0f8b775 | 12 | 1,906 | 38,086 | | 89 / 77 | 2 s |
| Partitions, 70 MB limit | 0f8b775 | 45 | 347 | 6,881 | 123 | 148 / 234 | 22 s |
| Object storage | 75e2691 | 35 | 478 | 9,362 | 170 | 160 / 310 | 11 s |
| 5 replicas, payloads to 60 MB, 64 MiB limit | 75e2691 | 45 | 76 | 1,766 | 55 | 678 / 107 | 49 s |
| Joins of up to 450 inputs, partitions | 75e2691 | 40 | 35 | 7,438 | 95 | 345 / 1,311 | 23 s |
| Drains only | 75e2691 | | 384 | 7,160 | 152 | 0 / 0 | 8 s |
| 6 VMs | 75e2691 | 13 | 3,629 | 72,891 | 548 | 195 / 371 | 21 s |
| Wide joins, 64 MiB limit, twice | 9b9be25 | 120 | 188 | 34,302 | 450 | 2,575 / 5,522 | 24 s |
| Wide joins, drains only | 9b9be25 | | 163 | 26,380 | 507 | 0 / 0 | 21 s |
| 16 workers (finding 1) | 9b9be25 | 170 | 4,334 | 83,332 | 411 | 3,348 / 1,610 | 35 s |
| 3 shards, 100 MB limit | 9b9be25 | 150 | 1,986 | 39,769 | 359 | 719 / 349 | 15 s |
| 6 VMs, disks capped at 60 MiB/s, 0.5% packet loss | d953257 | 7 | 2,091 | 42,753 | 242 | 184 / 251 | 26 s |
| Busy replicas, 25 ms syncs and partitions, with 3 and 5 replicas | 80416f3 | 120 | 1,256 | 24,317 | 316 | 649 / 333 | 34 s |
| Payloads to 60 MB, 64 MiB limit | 80416f3 | 0 | 538 | 10,026 | 159 | 0 / 0 | 13 s |
| Killed and paused executors | d032ac2 | 60 | 824 | 16,104 | 213 | 155 / 54 | 21 s |

The VMs ran `caravel store` and `caravel worker` with TLS, 2 shards, 10 workers, issued users and payloads to
60 MB. Power was cut 14 times: 9 times on all store machines at once, and 4 times with a disk erased afterwards.
Most other histories shared a loaded machine, so their durations measure nothing.

Some runs failed with the documented `DigestMismatch` of a nondeterministic function without a checkpoint. In
the derived load that also happens without a fault, after `reuse` or `retry`. `retry` completed each of those.

Two more histories are incomplete. Their retained outputs filled a 24 GB disk that all nodes shared, 69 runs
failed with the documented `StorageFullError`, and both were stopped. None of their 1,798 completed runs was wrong.

`harness peak` ran on 78d94e0 with 150 workers, once each and without the workflow traces:

| | Offered tasks/s | Faults | Recorded runs | Longest run | Slowdown of the mix, p50 / p99 |
|---|---|---|---|---|---|
| An idle 32-core machine | 1,975 | 14 | 1,772 | 10 s | 3.3 / 9.5 |
| The same with stalls | 1,475 | 7 | 787 | 12 s | 3.2 / 14.4 |
| Beside test suites, at a load average of 480 | | 9 | 338 | 78 s | **Failed:** no leader for 10 s |

No recorded run had a violation. In the last row, a replica waited 119 s for 18 s of CPU, and each shard had 11 terms.

Under the 15 permanent faults all 1,950 runs ended, the longest after 21 s with workers cut off from each other.
`experiments/replacement-check/operate.py` replaced every machine under 0.2.1, upgraded, and then ran nine steps
with returning machines, deleted files, power failures and growth to 5 replicas: 799 runs, all correct.
From seed 3,100,000 on, 1,000 `system` and 1,000 `dynamic` seeds pass on 0f8b775, and 999 of 1,000 `raft` seeds.

## Upgrade from 0.2.1

Every node of 0.2.1 was killed with 168 runs, 66 of them unfinished (`upgrade.py`). Under 0.3.0 their history has
no violation, and each idempotency key gives its run. Eight kinds of value, among them large sets and lists and a
DataFrame, were recomputed and accepted. The code of 0.2.1's README, tutorial.md, api.md, cli.md and dask.md
runs unchanged, as does its `satellite_maps.py`.

## Findings

| | Finding | Outcome |
|---|---|---|
| 1 | The checker reported P3 for 3 failed runs, each with a join that had all its commits and was never ready. A lost, unread input holds its readers back, and a run can fail meanwhile. | The checker was out of date. It now accepts that in a failed run, if an input above 512 bytes has no ready reader. `test_checker.py` reproduces it. |
| 2 | `raft` seed 3,100,646 converges after 36 s, and the limit is 30 s. With one entry in flight and 40 ms syncs it replicates 13 entries/s, and a learner needs 263. | **Open.** It is slow, not stuck. The limit is unchanged. |
| 3 | Twice, a healthy replica counted a missing blob file in `caravel_store_blob_failures_total`, on which operators alert. By the code, a relay read a blob that had been removed. | Fixed in b47392d. |
| 4 | Two simulated scheduling tests had become weaker. | Restored; see below. |
| 5 | **A wrong result, also in 0.2.1.** Each input loaded its own copy of a class that a task had defined, so equal enum members compared unequal at a join. | Fixed in 865f314. **Open** for constants that compare by identity, which dynamic-graphs.md states. |
| 6 | A deterministic task of a returned graph failed with `DigestMismatch` after a worker's loss, if its output had a class that the parent defined. | Fixed in 865f314. |
| 7 | **A wrong result from that fix.** A loaded class keeps its token after a task changes it. Two branches set `type(value).scale` to 2 and 3, and their join reads `[2, 2]`. 0.2.1 gives `[2, 3]`. | Fixed in 02c88b3. |
| 8 | If the root template is killed during a request, Python 3.11 logs the registry's cancelled handler with a traceback. No run failed. | **Open.** |

## Changed tests

| Change | Verdict |
|---|---|
| `test_priority_orders_the_runs_of_one_user` allowed 11.5 s instead of 11 s | **Weaker; restored.** It passes with 11 s. |
| `test_loads_run_in_parallel...` bounds only the loads | The old limit cannot hold with simulated links, which need 10 s. **The join had lost its limit; it has one again.** |
| `test_idle_executors_are_bounded` allows 6 instead of 4, and a shared input may be fetched twice | Looser, as the intended changes of those policies. Accepted. |
| One convergence timeout in `raft_scenario.py` | Stricter |
| Two tests select executors by process name | As strict. The name matches every template and executor, and no other process. |
| `test_argument_snapshots.py` | Stricter for values: a change is seen, not refused. The count of comparisons is no longer bounded, by design. |
| `test_mismatch_directs_readers...` starts the restore before the release | As strict. That order still reaches the mismatch. |
| `test_data_transfers.py` | The tests of UDP, hints and TLS expiry went with their mechanisms. Relays have tighter limits. The pool may have 5 connections instead of 4. |
| The failpoints in `patches.py` | As strict. The test still requires that each one fires. |
| Dask refusals that now assert values | Stricter. Unlocked writes to one Zarr file are still refused. |
| `test_edit_loop_faults.py` and the additions under `tests/faults` | Accepted. Its leader kill is not synchronized with the copy between shards, which the derived load also exercises. |

## Reviewed changes

The tests of 8ceca4a, 2d14906, d654e91 and c82cbeb fail when their fix is reverted, and reading the fixes found no
defect. 966b126 uses a pipeline that large batches already used. A busy notice (84afef6) restarts the election,
check-quorum and reconnection timers, and counts toward no vote, commit or read. One busy follower can keep a
leader without a quorum from stepping down, for as long as it is busy.

Reading 4c72d13, 5931dee, e4c1b8a and 11e4d91 found no defect, and 100 random deep graphs gave their direct results.

Not covered: recorded histories at 1,000 workers or 15,000 tasks/s, object storage and replaced machines on separate VMs, Dask collections under random faults, clock
skew, and a soak.
