# Intermittent test failures

## Problem

One test of 1,300 failed in CI: two clusters had reserved one port with `SO_REUSEADDR`. A suite that passes
once says little about such races.

## Search

| Method | Result |
|---|---|
| Reading the tests for ports, sleeps, shared state and random inputs | Four hazards, none of which was seen to fail |
| The suite once, with 8 to 24 pytest processes on 4 or 8 cores | No failure |
| 61 client, failover and executor tests with 16 processes on 2 cores | No failure, but tests took up to 82 s |
| Repeating the tests whose assertions need an event to occur, 2,400 executions in all | 2 failures, of one test |

The guess was that starving the tests of CPU would expose most races. Repetition found the only one.

## Fixes

| Hazard | Fix |
|---|---|
| The seeded double decrement failed in 2 of 9 runs. Its early join has a missing input, on which `announce_suspected_holders` crashed each leader, at times before the test had read the run. | The seeded bug repeats a committed input instead. Then 40 of 40 runs reported P3. |
| One property test had Hypothesis's deadline of 200 ms, and others drew new examples in each run. | One profile with fixed examples and no deadline |
| CI installed the newest packages. A fresh environment already had a newer `ruff`. | `.ci/constraints.txt` |
| `test_stored_formats.py` released its port before the cluster reserved it. | It holds the port. |
| A blob test assumed a connection to the third replica after an upload to a majority. | It waits for the connection. |
| A count of traced lines was 580 instead of 567. The likely cause is a garbage collection, whose callbacks the tracer counts. | No collection runs while it counts. |
| A test killed a fork server, and then read the name of a child that had already exited. | One helper, which skips such a process |
| The fold that must not spill wrote 50 MiB on busy cores. Slow tasks may exceed the budget by four outputs per slot, which was 80 MiB of 128, so the test asserted a speed. With loads of 0.5 s it spilled 30 MiB, and none without that allowance. | At first, outputs of 2 MiB instead of 10. The original case is back, and [the allowance is bounded](memory-by-scheduling.md). |
| An urgent fetch ended eleventh of 121 on busy cores, where the test allows ninth. A pause looks like an idle link, so the budget adds windows. With its holder's grants delayed by 0.3 s, it ended 41st. | The test allows one window. The fetch then ended second at each delay, and last without its urgency. |

## Remaining limits

Most fault tests ran fewer than ten times, so a failure rate of a few percent could remain unseen.

## Races in tests of 0.5.0

Each failed once in a whole run on a busy machine.

| Test | Cause | Change |
|---|---|---|
| The history checker, `test_imported_outputs_survive_deletion_and_kills` | `Path.rglob` raised when a replica removed a directory. | `find_paths` uses `os.walk`, also in three other test files. |
| `test_close_leaves_nothing_even_with_stopped_nodes` | A listed process ended before its `SIGSTOP`. | Such a process is skipped. The task's daemon must still exist. |
| N91's expected failure | Its thread's event was never seen as set. The cause is unconfirmed; N91 itself may show the caller a copy. | The threads signal through files. |
| N171's expected failure | It passed. By reading, a run that takes over 10 s has a mean below the test's limit. | At first a mark that was not strict; see the review below. |
| `damaged_index_deletes_only_history.py` | Its cleanup called `rglob` after it had killed the supervisor, whose replica was still starting and removed `blobs/v1/partial`. All operator scripts share that cleanup. | `tests/live_files.py`, as below |

### Files of running nodes

On Python 3.11 any `Path.glob` raises if a directory that it has matched disappears, and on all versions a listed file can disappear before
it is read. We read each recursive scan, copy and removal in `tests/`. Those that can meet a running process now use `tests/live_files.py`,
which skips only what no longer exists. No assertion changed, also in `test_replica_health.py` and `test_blob_cluster.py`. The copies and
removals follow a node's exit or ignore errors. In `src/`, such scans read a private staging directory or handle `OSError`.

### Review

A model that had not written the changes above reviewed them.

| Change | Verdict |
|---|---|
| `find_paths` in the checker and two fault tests | As strict. The checker already used `os.walk`; a matching directory would now be an error. The other two find the same paths. |
| `test_close_leaves_nothing_even_with_stopped_nodes` | As strict: each listed process must still be gone after `close`. |
| N91 | Its wait for the thread had lost its `assert`, so after a fix it could have passed without a task. Restored. |
| N171 | The mark is strict again. Carol's second task cannot start until the wait has ended, so the report must name only Bob, at any speed. Before, she could have 0.1 slots. |

### Strict expected failures that depended on timing

These were found by reading, and had not failed.

| Test | Hazard | Change |
|---|---|---|
| K20 | It would pass if no second executor started within 4 s. | The first task holds its lock until another has entered, for up to 30 s. |
| K42 | It would pass if one worker finished all tasks while the other started its executor. | The tasks wait for a second executor, for up to 30 s. |

### Other hazards

| Tests | Hazard | Change |
|---|---|---|
| Two tests of aborted multipart uploads | In reverse order they failed, on the uploads that other tests had left open. | They list the uploads of their own prefix. |
| All that start SeaweedFS | Its Unix sockets in `/tmp` are named after its ports, which servers in other network namespaces could also choose. Found by reading. | `tests/port_locks.py` excludes each port on the whole machine. |
| Three scripts in `history/` | They had to kill a task within its 2 or 3 s. Each failed with a delay of 4 s before the kill. | The first execution lasts until the kill. Each passes with that delay. |
| `superseded_execution_overwrites_file.py` | One writer could exit before another had started. Found by reading, like the rest. | The writers wait until all are paused. |
| `overwritten_log_stays_healthy.py` | It listed staging directories, which a replica renames. | It lists published snapshots. |
| K50, `corrupt_blob_leaves_no_leader.py` | They assumed a third copy of a blob, which follows the commit. | They wait for it. |
| Five scripts that stop a leader | They assumed that no election was in progress. | They wait for a leader. |
| `full_disks_leave_no_leader.py` | The 8 s in which a run shows a full disk included the workers' start. | The first run has 60 s. |
| `test_corruption_under_a_running_leader` | It globbed `**/*` in a replica that had just started. | `glob_paths` returns the same paths in the same order. |
| `many_small_outputs_stall_on_bucket.py` | It took 133 s of its 170 on a busy machine, since its proxy slept under a lock, below its stated rate. | The proxy keeps a schedule. It took 114 s, and 0.4.0 still fails. |

All 69 scripts that are strict expected failures also reached their verdicts with four at a time on two busy cores.
The other scripts with a limit on their duration used at most two thirds of it at a load average of 80 on 32 cores.
The earlier failure of `corrupt_log_deletes_only_history.py` remains unexplained: no node runs during its cleanup.

### Ports of closed clusters, and single probes

`test_user_file_reaches_the_moved_original_and_never_a_copy` once got no status from a reopened replica. Its output does not show which
of two causes it was, so both are removed.

- Any new cluster can take a closed cluster's port. The three tests that rely on such a port use `use_private_store_ports`, whose ports
  are outside the range of other clusters. Clients and the dashboard read the cluster file again, so their tests need no such ports.
- A probe has a timeout of 1 or 2 s. Tests that need its answer repeat it with `tests/probes.py` until there is one, and then assert
  the same. That includes `test_client_faults.py`, `test_recovery.py`, `test_replacements.py` and `test_replica_health.py`.

That test's module also gave every start 5 s. Only the starts that must be refused now have that limit.

A second model reviewed the changes to fault tests for files of running nodes and for probes, and found each as strict as before.

The tests of the changed integration files passed once in a shuffled order. The scripts and test files of the last fixes that we suspected
passed two to eight times each. Tests that read one answer of `caravel shard` or `caravel nodes` can still meet a probe's timeout.

The wait for the end of writes in `test_blob_collection.py` was reviewed too, and is as strict. With the end of one replica's writes delayed
by 0.7 s, two of its cases failed before that change, and none after it. Its four cases then passed 30 times each.

## A slow test in a large process

`test_output_of_a_task_is_the_result_of_its_graph[sequential]` exceeded the suite's 300 s once, at a load of over 100 on 32 cores. It takes 7 s alone, and 63 s
after the collection of all tests. Most of that is the capture of state in its 1,100 nested binds; why that grows was not traced. Its limit is now 900 s.
The cause was [found later](ci-duration.md#two-slow-tests-had-one-cause), and the limit is 300 s again.

## Changes between a6ee711a and d669a779

A model that had made none of these changes reviewed each one that removes or alters an assertion, a limit, a timing or a workload. It is the author of [feature-check.md](feature-check.md), whose own changes to the harness and to `_check_concurrency` are [reviewed below](#the-changes-of-that-reviewer).

| Change | Verdict |
|---|---|
| `_history.py` waits for the metric `store_snapshot_index` instead of a directory | Stricter: a later event, within the same 30 s. The removed `--040` was no test case. |
| `conftest.py` also hides modules that were imported after the collection | As strict: no assertion changes, and a test sees less of the others |
| `test_run_recovery.py` expects no worker error after a decline | As strict: it is still an exact comparison, of a change that the changelog has |
| **`test_relay_faults.py` dropped its assertion on received bytes** | **Loosened, and restored.** It would have passed without any relay. It now takes the largest of 13 samples, since a restart resets a counter. The second sample already had three times the limit. |
| `test_public_names.py` expects four modules instead of one | As strict: still an exact list |
| `test_dask_stored_names.py` became `test_stored_names.py` | As strict for the stored name, with more members and a round trip. The size limit is 120 bytes instead of 100, and the test no longer asserts that `dask_adapter` is absent. Accepted. |
| Five tests of `test_blob_object_storage.py` run without repeated requests | As strict: they count objects, and there were no repeats before. `test_stalled_request_is_repeated_and_leaks_nothing` and the bucket's campaign check leaks with repeats. |
| The same file calls `discard_keys`, and has a size of 11 MiB | Stricter: reads still select among listed objects, and multipart uploads are covered |
| Its test of an unreachable bucket mocks `put_object`, not the socket's error | **Loosened, and restored:** `test_refused_connection_is_a_transfer_error` covers the translation of that error. |
| `s3_proxy.py` keeps connections alive | As strict |
| The simulator's `worker.py`, `data_plane.py` and `runner.py` | As strict: the same default rate and input checks, and late fetches now run |
| The scenario `pools` omits `check_returned_needs`, and gives no task to a machine that declines it | No bug was hidden. With both removed, and a failure accepted once all *capable* machines have declined, 300 seeds passed, with 50 such failures and no refused graph. |
| `tests/simulation/mix` has longer start delays and the client's time | A model's calibration, which makes its limits no easier |
| `test_blob_pins.py` delivers more messages with stripes | The earlier seeds have `stripe_weight=0`, and so the earlier weights |
| `test_striped_results.py` shares a fixture; `test_shared_contents.py`, `test_read_window.py`, `test_time_report.py` and others follow signatures | As strict |
| `test_user_docs.py` also checks each stored member's module; expected failures of N92, N103, N444, N740, N741 and K30 became tests | Stricter |
| `test_idempotency_keys.py` no longer reads `LAUNCH_ID` in its task. `test_random_numbers.py` holds a generator in a later run instead of an earlier one. | Both accept less than before as a correct program. Both are upgrade steps in the changelog. |
| The known issue N701 is marked `intermittent` | Its script may now pass unnoticed. It guards no fixed bug. |

### The changes of that reviewer

A second model, which wrote none of the code or the tests, reviewed these by reading.

| Change | Verdict |
|---|---|
| The shared pipeline harness | As strict as at a6ee711a. The new fields of `Step` and `Task` default to the earlier graphs, and the random draws are the same. Without an allowed failure, `tokens_after_failure` equals `tokens`. `check_allowed_failures` is an addition. Only a campaign with a bucket omits the restored backup and the replicas' directories. |
| `_check_concurrency` counts tasks with an allowed failure | As strict: the earlier scenarios have none. Where there is one, the task is now counted, so an assignment that it kept would be reported. |
| The scenario `pools` | Unchanged since it was added, and the checks of `system` apply to it. It does not simulate `check_returned_needs`, whose refusal `test_gpus.py` tests. The 300 seeds without its relaxations were not repeated. |
| `test_relay_faults.py` | The same limit, faults and seed as when it was added. The largest sample accepts more than the last one did, but the last one was wrong, since a restart resets a counter. Both prove that one model's worth of bytes was relayed. No sample lies between a submission and its fault. |
| **The check for busy workers in `feature_campaign.py`** | **Too weak since it was added, and fixed.** It passed for a worker that missed the probe's timeout. It now waits for each worker's answer. |

### Hazards in the tests added since a6ee711a

That model also read the new cluster and fault tests, and some of the unit tests. Nobody else has reviewed these replacements.

| Hazard | Replacement |
|---|---|
| A test of `test_gpus.py` left the pool `later`, which broke the message that another one matches. That order failed when tried. | The pool's name sorts last. The pattern is unchanged. |
| The same file read one answer of `caravel nodes` | It waits for the same text |
| `test_package_faults.py` called `Path.glob` during evictions | `glob_paths` |
| `test_stopped_attempts.py` needed a worker's answer within 0.25 or 1 s | Its leader waits for 60 s. The blocked time now ends before that query, and the required share is 0.8 instead of 0.7. |

Six files with a shared cluster then passed in reverse order, at a load average of about 100, as did the functions of `test_gpus.py`.
A false suspicion of a worker would still change the exact counts of `test_item_exchanges.py`, `test_allowed_failures.py` and the test without faults in `test_pool_faults.py`.

The last reviewer's own changes were read by a model that had not written them: `feature_campaign.py`, `test_package_faults.py`, `test_stopped_attempts.py` and its patch.
Each is as strict as before. That patch means that no test covers the real timeouts of the leader's query.

## Three failures in one run of CI

| Test | Cause | Change |
|---|---|---|
| `test_seed_of_a_module_applies_to_its_import_only` | An earlier test had imported a submodule after the collection, and only its package was hidden. Reproduced with that order. | Every local module of other tests is hidden. |
| `damaged_index_deletes_only_history.py header` | A snapshot's directory appears before the log refers to it. Reproduced with a delay of 8 s between the two. | The helper waits for the metric `store_snapshot_index`. |
| `test_peak_memory_of_a_reduction_follows_the_slot_count` | The product: merges went to a paused worker. Reproduced by stopping workers at random. My first guess, the rule for overdue tasks, was wrong. | [Two placement fixes](slot-waits.md#the-peak-memory-of-a-reduction). The test is unchanged. |

## Stalls of single processes

CI failed in about every second run, each time in another test. The last failure looked like a leak, and [was none](bugs/N24-large-deletion-leaks-blobs.md).

The first guess was the disk. In a sample of 15 minutes an `fsync` took 6 ms at the median, 67 ms at the 99th percentile and 963 ms at most, so it explains
an occasional election at most. A stall of 0.6 s causes an election, and one of 2 s a suspicion. `tests/disturbance.py` causes both.

The 828 tests added since a8faf9dc ran with 10 processes on 4 cores, and 1,752 stops of 0.3 to 4 s. Six failed:

| Test | Cause | Change |
|---|---|---|
| The campaign of `test_spread_results.py` | It ended before each shard had a pin. | It repeats its faults until each has. |
| `test_benchmark_scale_out.py` | The harness divided by zero if its samples started after the interval. | It omits that utilization. |
| `test_slow_workers.py` | One delayed probe let a task reach the slow worker. | Three consecutive batches must avoid it. |
| The test without faults of `test_pool_faults.py` | A false suspicion repeated a task. | `extend_silence_limit` |
| `test_pool_faults.py` with pauses, `test_pipeline_campaign.py` | The script had stopped templates, which a worker kills. A mere delay does not cause that. | The script skips them. |

`test_allowed_failures.py`, `test_item_edges.py`, `test_dask_exchanges.py`, `test_part_transfers.py` and `test_slow_down_diverts_no_upload` passed, and are unchanged.
So did about 400 tests on the shared cluster. Only a sixth of the scripts about nodes ran in this way. One of them met an election.

The other changes come from reading:

| Hazard | Change |
|---|---|
| Exact counts of executions or bytes without a fault: `test_campaigns.py`, `test_item_exchanges.py`, three drains, five tests of `test_payloads.py`, `test_large_results.py`, `test_stopped_attempts.py` | `extend_silence_limit`. The assertions are the same, but these tests no longer show that an idle machine causes no suspicion. |
| Scripts read the leader, a follower or a node's `pid` from one probe | The support functions wait for an answer. |
| A poll's last call could precede a stall that outlasted its timeout | The last call starts after the timeout. |
| A refusal names its cause only after one attempt, which had 2 or 3 s | `REFUSAL_TIMEOUT_S` is 8 s. |
| `many_small_outputs_stall_on_bucket.py` had 170 s | It has the 17,000 PUT requests that its bucket accepts in that time. |
| `iter_logs_repeats_line_at_cancellation.py` failed if a stalled worker sent no line | Up to 5% of the attempts may lack it. None may repeat it. |
| `short_pause_counts_toward_timeout.py` left its task little time beside the pauses | More pauses, and a timeout that is longer in proportion |
| Raft's replica processes shared the CPU weight of all tests | Each has its own session. |
| Timeouts of a few seconds in a setup, or for a call that never ends with the bug | They are longer. |

`test_sporadic_errors_repeat_only_their_own_requests` counted 485 requests instead of under 260 in an overloaded run of CI. Like its neighbors, it now disables the repeats after a delay.

Rejected: a session for each pytest process, cgroups and a `tmpfs`. Executors have a lower priority than their worker, so a smaller share starves them, and the disk was not the cause.

Verdicts that are a documented time remain, such as the 10 s of `large_deletion_leaks_blobs.py` and `result_timeout_omits_download.py`. The latter took 10.1 s with seven runnable processes per core.

### A run of CI on a starved machine

One run shared its cores with other tests, and its longest tests took three to six times as long as usual. Besides deterministic failures, these failed:

| Test | Cause | Change |
|---|---|---|
| `drain_abandons_outputs_in_short_outage.py` | Its submission had to precede the connection of a worker that is too small. | The worker starts afterwards. |
| `request_burst_livelocks_shard.py` | Its client needs over 10 s of CPU time, and the calls had 60 s. | They have 200 s. 0.4.0 still answers none. |
| A seeded bug of Raft | Its search takes 50 to 90 s of CPU time. | The file's timeout is 900 s. |
| `test_new_object_with_the_address_and_path_of_a_copy_deletes_its_file` | Probably earlier tests had left over 10,000 free blocks of that size. Not reproduced. | It allocates until an address repeats. |

Suspension could let a run pass a task that a test uses to hold a slot. We ran 156 such tests with a limit of 0.03 s for a long task, and almost no condition on urgency.
Only `test_usage.py` failed for that reason, since its expected sum included suspended time.

On 0.4.0 the changed `large_deletion_leaks_blobs.py` fails both checks, with 14,464 blobs and 82 s. The changed scripts of N16, N155 and N360 fail there too.
That of N362 stops in its setup there, and that of N426 was not run on an earlier source.

## Review of the checks for quotas, second attempts and large runs

A model that wrote none of these changes compared each with the check that it replaced.

| Check | Verdict | Change |
|---|---|---|
| The grant check of `quotas` | It replaced nothing, but saw only the starting worker's own grant. A leader could grant any number of slots. | Each start now also checks the sum over all workers, until a worker is suspected. That found [N910](bugs/N910-large-run-leaves-its-quota.md). |
| Its recovery bound | Too loose: it also multiplied the critical path by slots / `max_slots`. | Only the work is divided by the smaller count. |
| `SpeculationChecker`: "an older execution won" | As strict. Without a second attempt it names the exact attempt, where the original names a worker. With one, it accepts any since the last ordinary attempt, and `record_grant` refuses two confirmed ones. | None |
| Its check of `max_concurrency` | Weaker: it ignored the assignment of a task that is not ready or is committed. | The override is deleted. The original check counts a second attempt twice. |
| The time bounds of `test_speculation.py` | They replaced none on main. They are 3, 5, 10 and 10 s for 1.7, 3.0, 6.3 and 5.8 s, and a missed hang takes 3,000 s. They would miss a slowdown of under 60%. | None |
| P3 with deferred tasks | As strict: readiness must still match exactly. It trusts the record's list of deferred tasks, but a seeded bug covers skipped ones and the recovery bound covers stuck ones. | It wrongly refused a retry's reused tasks and roots, which no scenario had combined with segments. |
| Subsets | They changed no check. | None |
| `test_copies_bound_the_recomputation` | Stricter in running all three directions, with the same bound. It no longer covers a worker that receives nothing while its messages keep arriving. Dropped packets cannot cause that with TCP, but a broken proxy can. | None |
| The fan-out of 5,000 in `test_leader_loss_during_a_wide_graph` | As strict as in 0.5.0, but below the threshold of 8,192. So in CI only the simulator has deferred tasks under faults. | None |
| `tests/faults/test_suspensions.py` | The urgent run need no longer finish while long tasks hold every slot, which the manual does not promise once its own tasks are long. Three short runs must instead, and every run must complete. Accepted. | None |
| `test_quota_faults.py` | Stricter: both leaders are always killed. | None |

The reviewer also changed the history check, which needs a review itself: a failed run may have readers of a wide fan-out that were never ready,
and a speculative task may execute twice. Both apply only to the records of `--combined`.

## Review of the changes since fec640e9

A model that wrote none of them read each change to an existing test in `tests/faults`, `tests/regressions` and `tests/integration`. None had to be restored.
Verdicts without a named release or a seeded bug are from reading.

| Change | Verdict |
|---|---|
| `test_slow_workers.py` waits for three batches that avoid the slow worker | It accepts more, but catches its bug: with `is_slow=False` in loads and moves, no three batches avoided it in 120 s. |
| The longer pauses of N155, and the longer timeouts of N119 | As strict. Both scripts fail on 0.4.0, the latter with 0 of 1,101 tasks after 300 s. |
| `large_deletion_leaks_blobs.py` absorbs the script of N15 | Both verdicts remain. The space has 360 s to be freed, instead of 20 s without a change, which is still below the orphan delay. A replica that stalls for over 3 s at the run's end can keep a late upload, and so fail it. |
| N16 counts 17,000 requests instead of 170 s | As strict for repeated uploads. A stall without requests now has 600 s. |
| N360 accepts 5% of attempts without the line | As strict for the repeated line, looser for a missing one |
| `extend_silence_limit` in tests without faults | The same assertions. These tests no longer catch a worker that is suspected without cause. |
| `test_seeded_bugs.py`, `test_spread_results.py` | As strict. A correct system is observed for as long as before, and each repeated campaign is checked. |
| Waits for a leader, a `pid` or a stall reason; longer timeouts of setups and refusals; N362, N426 | As strict |
| Keys with `shard-local:`, `preemptible=False`, and suspended time in `test_usage.py` | They keep the tests' earlier conditions. No other test needs its key on shard 0. |
| The history check exempts deferred readers of a failed run, and speculative tasks from single execution | As strict for the earlier loads, whose graphs lack those fields. Both exemptions are documented behavior, but the second does not check the limit of four executions. |
| The simulator defers a retry's tasks whose inputs are all reused, and counts a second attempt twice | As strict. Without a reused task or a second attempt both checks are unchanged, and both still require an exact match. |
| `test_client_context.py` uses `printenv`; the expected failures of K20, K76, N103 and N800 to N802 became tests | As strict, or stricter. K20 and N103 keep an expected failure for their remaining case. |

### Hazards in the tests added since fec640e9

| Hazard | Change |
|---|---|
| `faults/test_suspensions.py` required its urgent run to complete after each fault. Those tasks last as long as the fault, and a long task suspends no other. With a fault of 40 s, 2 of 6 runs timed out. | Three runs of the load must complete instead, and every run at the end. Faults of 0 to 45 s passed. |
| That test took any stopped process for a suspended executor, which failed once under `tests/disturbance.py`. | It selects executors. My first selection, the workers' descendants, found none. |
| `integration/test_suspensions.py` had to see a suspension within its credit of about 11 s, and counted executions. | A larger credit, and `extend_silence_limit` |
| `test_cluster_commands.py` read the disk sizes of all nodes from one scrape, and `test_quotas.py` a stall reason from one command. | They wait for the same values. |
| `test_quota_faults.py` killed no leader that missed one probe. | It waits for both leaders. |

The 396 new unit, integration and fault tests then had no failure in one run with 7 processes on 3 cores, and 94 stops of up to 10 s.

Two suspected hazards did not show. A withdrawn pool held its task although the workers were paused during the change, in 6 of 6 runs.
The 100 queued runs of `leader_change_crashes_busy_workers.py` do not suspend its recomputation, so they stay queued.

## Margins, measured

Three runs of CI in a row failed, each in other tests. In the last one the host withheld half of the CPU time, and the chain of 10,000 tasks took 270 s instead of 36.
Reading had not found these, so we measured each wait's elapsed time over its limit. The tools are in `experiments/test-reliability/`.
`wait_recorder.py` wraps the client's methods, `subprocess`, `asyncio` and threads. We added its `Wait` to both polling functions by hand. It misses hand-written deadline loops.

### Who waits for a CPU

My first guess was that simulations at nice 0 starve the clusters. But they and the unit tests are a tenth of the suite's time, and autogroup scheduling already limits them:
each cluster is a session, and all pytest processes together were one more. That one session also held every client, mock server and SeaweedFS, and the unit tests' executors at nice 12.
`test_templates_are_bounded` took 307 s instead of 18 that way.

The table is for a ninth of the tests, without those of 40 s or more, with 24 processes on 12 cores. Each row is one run, in this order.
A slowdown is a duration over that in an idle run of CI, for 44 tests of 10 s or more. The waits are seconds in the run queue per second of CPU time.

| Sessions of the pytest processes | Throttle | Slowdown: median, p90, maximum | Waits: replica, worker, executor, pytest | Median run queue | Whole run, s |
|---|---|---|---|---|---|
| One for all | No | 2.2, 3.0, 8.2 | 2.1, 3.9, 6.8, 7.5 | 60 | 247 |
| One each, at nice 0 | No | 3.1, 4.2, 5.0 | 4.8, 8.5, 20.0, 2.7 | 100 | 267 |
| One each, at nice 0 | Yes | 1.9, 2.7, 3.6 | 3.2, 5.8, 10.3, 2.0 | 53 | 267 |
| **One each, at nice 10** | **Yes** | 1.8, 2.3, 2.7 | 1.8, 3.2, 4.3, 6.6 | 48 | 238 |

The throttle delays a test's start while there are over two runnable threads per core, for no longer than the process has run tests. In these runs it counted only the threads of those 12 cores.
The second row confirms the earlier rejection of sessions. At nice 10 all tests together weigh about as much as before, but one test's threads no longer dilute the others.

Rejected: the whole suite at nice 7 or 12, which lifts executors to their replicas' priority. Five tests beside a loaded suite took 182, 174 and 158 s at nice 0, 7 and 12,
and nearly all of the gain was in the test with 100 workers. It would also stop testing the product's priorities.

### What the runs found

The first whole run had 24 processes on 12 cores, beside another whole run on all 32. Its slowdowns were 2.0, 3.9 and 17. Two scripts failed, and two more because of the recorder.
The other failures below are from the samples above and from runs on other versions.

| Finding | Cause | Change |
|---|---|---|
| A replica could not bind its reserved port. | SeaweedFS also listens on 127.0.0.1 with five of its ports, which were ephemeral ones of another address. `ss` shows that; the failed run's listener was not identified. | Its ports are outside the ephemeral range. |
| `test_uninstallable_package_fails_the_run_with_the_reason` took 131 s, and over 300 s on the lower bounds. | uv's burst of connections overflowed the mock index's backlog of 5. With 0.4 s per `accept`, three runs took 92 s with 413 overflows, and 51 s without. That index was also in the starved session. | A backlog of 256, and the sessions |
| The test of a hung import found no import. | The other worker had finished first. | The batch repeats until there is one. |
| 23 tests took over a quarter of pytest's 300 s. | One limit for all | A test of 10 s or more has 30 times its recorded duration. Scripts have 2,400 s. |
| A returned graph timed out at 3,746 of 3,748 tasks. | Probably no stall: its chain of 1,100 always has two open tasks, and ends at 3,879. Three runs on Python 3.14 had no gap of over 0.16 s. | `HANG_TIMEOUT_S` |
| Three waits for large transfers or 60 runs took 26 to 52% of their limits. | | Longer limits |
| The latency count of a pipeline's runs, by reading | A run that ends during an election has no sample. | Two further runs must add two samples, in one of three attempts. |

A second run, with these changes and 36 processes on 18 cores, was stopped after 4,119 of about 7,300 tests, the longest among them. Only four scripts failed, whose other interpreter had been removed.
Its slowdowns were 1.5, 2.5 and 5.4, but it had less foreign load than the first. The two tests of 307 and 131 s took 18 and 6 s. No number of runs that we could afford shows a failure rate of 1 in 20.

Rejected: one large timeout for all waits. Many waits of 60 s prove that something ends before a task's sleep or the product's own timeout does, and nearly all took under a sixth of their limits.

Unchanged, with a margin below 4:

| Wait | Elapsed, s | Limit, s | Reason |
|---|---|---|---|
| A stencil completes during a partition. | 51 and 65 | 120 | It is a fault test's limit, and it grew little with the load. |
| An arena returns its pages. | 30 | 60 | The product's delay is 30 s. |
| Campaigns repeat until each shard has a pin. | 37 to 41 | 120 | That is one campaign, and a last one starts after the limit. |

The peak memory of the reduction was 21 to 32 outputs of its 48, in 28 runs beside a loaded suite.

A whole `.ci/run` then passed in 1,071 s, against 921 s before these changes. Its longest test took 121 s. We did not separate the cost of the throttle from that of new tests and other load.

## Review of the changes since 032b15dc

A model that wrote none of them read each change to a fault test or a regression script. **One script no longer caught its bug, and does again.**

A longer timeout hides a bug that ends by itself. So 28 scripts for which that seemed possible ran on the source before their fix, or on 0.4.0. 21 still failed. The other seven passed:

| Scripts | Cause |
|---|---|
| `two_full_disks_of_five_stall_runs.py` | **Loosened, and restored.** The earlier script failed there. In 240 s, a third replica won an election by chance, after 33 terms. It now also counts the handovers, and fails there in 45 s. |
| `forced_replica_frees_no_space.py`, `killed_partial_zarr_write_leaves_directory.py`, `hung_leader_disk_refuses_runs.py` | The earlier scripts passed there too, so that source shows nothing. |
| `snapshot_transfer_repeats_under_load.py`, `slow_worker_link_never_starts_join.py`, `unfinished_priority_stream_starves_run.py` | They ended within their earlier limits, so the same holds. The first one's bug depends on the machine's speed, and a longer limit makes it easier to miss. |

| Change | Verdict |
|---|---|
| Limits of 5 to 180 s became `HANG_TIMEOUT_S`, or restart while a workload advances, in about 170 scripts | As strict for a hang, a loss or a wrong value. **Looser for time:** these scripts no longer bound a documented delay, such as the seconds in which a deletion frees space, or a hung leader's handover. |
| Four scripts count the tasks that run alone | They catch their bugs, by their author's runs with the fixes reverted. They would miss a bug that releases tasks in pairs, which the earlier 45 or 60 s would probably have caught. |
| `large_deletion_leaks_blobs.py` accepts a run of over 10 s, unless it spans a third of the deletion | As strict for leaks. It fails on 0.4.0 with a share of 0.56. Looser for a stall during which the tables do not shrink. |
| `result_timeout_omits_download.py`, `hung_disk_stalls_reads.py`, `repeated_literal_upload_waits_for_dead_replica.py`, `truncated_blob_table_stays_healthy.py`, `lost_outputs_make_shard_unavailable.py` | Each limit is longer, but below the timer or the duration of its bug. Their author's runs of all but the third fail on 0.4.0. |
| `refused_submit_runs_after_network_outage.py` | As strict: its observation still ends 64 s after the outage's start, and it fails on 0.4.0. |
| `drain_reports_restarted_worker_as_drained.py` | Stricter: the command must not return while the task runs. |
| `iter_logs_repeats_line_at_cancellation.py` | Stricter for the repeated line, which it now looks for in a full count of attempts. Half of all attempts may lack the line, instead of 5%. |
| `saved_runs_fill_disk_with_log.py`, `wait_for_start` and other setups that wait for an event | As strict. `shard_init_drops_grown_replicas.py` now also waits for a follower. |
| `test_slow_workers.py` repeats its batch until the hung import has started | As strict: each batch must end, with one execution per task. |
| `test_campaigns.py` has 500 s for its 60 runs; long tests have timeouts by their recorded durations | As strict: each run keeps its 120 s, and neither limit was a promise. |
| `test_pipelines.py` has three tries for its count of latencies; `test_cpu_priority.py`, `test_payloads.py`, `test_trickling_replica.py` | As strict. The first now requires two new samples from two runs. |
| `resent_graphs_disconnect_worker_forever.py` and `slow_worker_link_never_starts_join.py` wait while their runs advance | As strict for their bugs, which stop all commits. From reading only. |
| `test_stored_formats.py` has a store of 0.6.0 | As strict for the earlier releases. For that store, a patch omits the comparison of a key's code and state. |

The reviewer's own [changes of the harness](history-check-0.6.md#seeded-bugs) were read by the author of the scripts' changes, who accepted them. No assertion was removed.
The autoscaled workers no longer share the replicas' directory, so nothing tests [N950](bugs/N950-replaced-replica-directory-fails-runs.md).
