# Independent check of 0.4.0

By a model that wrote none of the system. No recorded history lost data or gave a wrong result. Of the [four findings](#findings),
one could leave a task's file half written in a completed run. Another is a known limit that remains open.

FINAL_SECTION

## Promises

| Promise | Stated in | Evidence |
|---|---|---|
| P1 to P4, idempotency keys, no retry spent on a lost worker | reliability.md | Every history |
| P5 | reliability.md | The histories with partitions, and the simulator |
| Once faults stop, a run ends within 10 s plus 3 times its work | reliability.md | Every campaign. The simulator has a bound of its own. |
| A confirmed run survives power loss, and erased, outdated or corrupt disks | reliability.md | Separate VMs, and the campaigns |
| A replaced machine completes no majority | deployment.md | The campaigns, the VMs and the simulator. See finding 4. |
| Without a fault, and during drains, a function executes once | reliability.md | The histories with drains only |
| A fault between a log entry and its reply loses no task | architecture.md | Leaders and workers killed or paused at 12 failpoints |
| Only an unread output is replaced, and one returned graph per task executes | reliability.md, dynamic-graphs.md | Outputs carry the nonces of their ancestors. |
| A run does not complete while a restore that has started is unfinished | side-effects.md | By reading, and a unit test. See finding 1. |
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
- `run_campaign.py` runs that beside the harness's load and the derived load. `--failpoints` adds the harness's nine worker
  failpoints, and three of the leader: before its reply to a claim or delegation, to a commit, and before it offers a restore.
- `run_loads.sh` runs the three loads on any cluster.

The check can fail. Each of these bugs was seeded in a copy, and reported by a campaign of 12 s without faults:

| Seeded bug | Report |
|---|---|
| The limiter admits one task too many | `overlap=3 above limit=2` |
| A returned graph's seeds follow its tasks' indices | The result differs from `run_sequential`. |
| A deletion lowers `run_count` | `run_count=2`, expected 4 |
| A user's clients share executors | A task has the executor of another client. |
| An upload has no checksum, and its ETag is ignored | With damaged uploads, 3 runs had not ended after 150 s. |

## Histories before the last fixes

Runs and executions are those of the harness's load. "Derived" and "Contract" count the checked results of the other two. The machine
had a load average of about 45 on 32 cores, so the durations measure nothing.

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

Three reports came from the check itself:

- With `--operations`, the derived load could not read 44 old runs again. Each is in the record of a `delete --older-than`.
- The first proxy damaged the first upload after any 0.33 s of silence, and so nearly every retry. Submissions then took up to
  40 s. It now damages at most a quarter of the uploads.
- A trial of `run_loads.sh` on 8 slots exceeded the time bound in 22 of 42 runs without a fault. Seven users shared those slots,
  and the bound assumes that a run gets one.

SIMULATOR_SECTION

## Findings

| | Finding | Outcome |
|---|---|---|
| 1 | **A regression from 0.3.0.** A restore that had started became cancellable once its worker was lost or suspected. If no task needed it any more, the run completed, and nothing rewrote a file that the restore had truncated. Found by reading; no history checks side effects. | Fixed in dbfd26c. |
| 2 | Killing the root template during a request logged a traceback. It was finding 8 of 0.3.0. | Fixed in f522198. |
| 3 | `system` seed 4,100,266 ended 16.5 s after its faults, and the bound was 15.7 s. The run waited the documented 12 s for the holder of an output whose restore gave other bytes. | The bound lacked that term, and f8f640f adds it. |
| 4 | Three retired machines can elect a leader of their old membership. | **Open**, and documented. See below. |

### Retired machines that elect a leader

`dynamic` seed 64 at 8997964, and `limited` seed 4,102,316 at 806779b, report two leaders in a term. Both have this history:

1. A member returns with an outdated disk, and is retired before it has caught up.
2. A second member of that membership is emptied, and retired before it has caught up.
3. The third is retired and never learns of it.
4. All three run, and reach each other.

They cannot tell this from a power failure with one empty disk, after which a shard must restart. In seed 64 the old shard then
commits entries and serves. A client whose cluster file names one of its machines could miss a saved run, or save one that is
lost; this was not reproduced with a real client. In the other seed it did not serve within 10 s.

**No client gets a wrong answer within the tolerance that reliability.md now states,** since it forbids step 4 after two such losses.
A replacement is logged by both other members, so an old membership revives only if two of its three have lost that entry. Two
empty disks are refused as a damaged majority, so one loss must be an outdated disk.

That is still a narrower promise than 0.3.0's docs made: each history has at most one damaged member at a time. The simulator's
faults do not exclude it either, so a few seeds in 10,000 fail in this way.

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
| The default of `harness peak` is 128 workers instead of 1,000 | Lighter, at the same rate per worker. No test uses it. |

## Reviewed changes

Reading found no defect but finding 1.

| Change | What was examined |
|---|---|
| Noise between nodes (4275f56) | No byte reaches a decoder before both handshakes. Each direction has its own key and counter, and keys need both ephemeral keys, so a replayed first message yields nothing. A damaged message aborts the connection. There is no closing message, so a truncation looks like a disconnection, and a partial frame is dropped. |
| Raft (cfbff87, ea5ca34, 8594e4f) | They change when messages leave and when a learner is promoted, and no rule of votes, commits or reads. A read still sends its own heartbeats. |
| Restores (5935777, 917f39d, 56caa5c, 022b227, db46c7e) | An output is replaceable only while no successor has been ready. A blocked restore always awaits a live one. The state that no snapshot holds changes no record. |
| Clients' spawners (635d49d, de34c37) | A spawner is named by a 128-bit digest of the whole executor key, and refuses a request or code with another. A template's spawner reads no code. As security.md says, this keeps clients apart, but does not isolate hostile tasks. |
| History version 5 (ca57672) | The migration and each batch of counting are one transaction. A deletion counts an uncounted run first. |
| Pure calls (16309e5) | Only consecutive calls of one function skip the resets. Its globals are immutable, and its arguments are loaded anew. |

## Not covered

Recorded histories at 1,000 workers or at peak load, object storage on separate VMs or on another service, the side effects of tasks
under random faults, the values of `slot_s`, `wait_s` and `stored_size`, Dask collections and `caravel.setup` under random
faults, clock skew, and a soak. Stores of earlier releases were not opened in this check.
