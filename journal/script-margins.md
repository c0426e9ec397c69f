# Regression scripts on a slow machine

## Problem

CI refused a commit because `small_outputs_defer_large_loads.py` was still running after its 45 s, on a host that withheld half of the CPU.
Its fold advanced by 5 tiles per second, which resembled the bug that it guards, [N486](bugs/N486-small-outputs-defer-large-loads.md).

## That was not the bug

A copy of the script recorded when each load and each addition ran. The lead is the median number of later tiles whose loads had started when an addition began.

| Source and machine | Commits after 10, 20 and 30 s | Seconds per tile | Lead | Additions that waited for their tile |
|---|---|---|---|---|
| CI | 1,330, 2,131, 2,243 | 0.20 | | |
| Four cores | 2,188, 2,440, done | 0.08 | 15 | 0 to 2% |
| The same, with four busy loops in sessions of their own | 1,350, 2,185, 2,371 | 0.21 at first | 15 | None |
| N486's fix reverted | 2,072, 2,116, 2,162 | 0.40 | 0 | All |

The third row reproduces CI. The additions are sequential, and each waited 0.15 s for its commit and its inputs, instead of 0.01 s. CI's order of events was
not recorded, but loads that run one at a time cannot exceed 3.3 per second.

Twelve busy loops in the script's own session changed little, since autogroup scheduling gives a whole session one share. Executors have a niceness of 12,
so other sessions slow them far more than the load average suggests.

## Verdicts about speed

Four scripts had limits of 45 or 60 s for about 15 s of work. They now count the loads between whose start and commit no other task of the run was in progress.
A slow machine only lengthens those intervals. The limit is a fifth of the loads. Each case ran once with each source, beside 19 other scripts on four cores.

| Case | Loads | Alone | Alone with the fix reverted |
|---|---|---|---|
| `small_outputs_defer_large_loads` | 250 | 0, in 77 s | 133 |
| `failed_fold`: default, `--small`, `--large` | 299, 1,499, 299 | 0, 2, 0 | 280, 772, 280 |
| `recursive_fold`: default, `--large` | 2,000, 320 | 0, 0 | 1,218, 300 |
| `join_beside_busy_workers`: default, `--large` | 2,000, 400 | 2, 0 | 819, 208 |

Rejected by argument: the overlap of loads alone, because a fold that its consumer limits rightly admits one at a time, and a barrier in the loads, because their duration changes the budget.

| Script | Before | Now | Without the bug, on busy cores | With the bug |
|---|---|---|---|---|
| `large_deletion_leaks_blobs` | A small run has 10 s | A longer one may span under a third of the deletion | 11.7 s and 1%. Other runs had 12.6 and 21.8 s. | 88 s and 56% |
| `result_timeout_omits_download` | 10 s | 30 s, the bug's timer | 6.9 s | 31.5 s |
| `hung_disk_stalls_reads` | 20 s | 29 s, below two timers | 2.3 s | 32.6 to 45.8 s |
| `repeated_literal_upload_waits_for_dead_replica` | 20 s | 30 s, below the timer | Passed | 32.0 s |
| `truncated_blob_table_stays_healthy` | 10 s | 40 s, before the scrub | Passed | Not noticed |
| `lost_outputs_make_shard_unavailable` | 30 s | 90 s | One of four submissions exceeded 30 s | Three of four exceeded 90 s |
| `repeated_record_is_quadratic` | 8 s of CPU time | The same | 0.4 s | Not run |

"With the bug" is 0.4.0, or a reverted line for the repeated literal. No script now checks the documented 10 s of a small run during a deletion.

## Verdicts about hangs

About 170 scripts had limits of 5 to 180 s for a setup, or for an event that never occurs with their bug. They now share `HANG_TIMEOUT_S`, which is 240 s: below
the 300 s of an unanswered bucket request and the 600 s of the orphan delay. A passing script does not wait any longer. Workloads of minutes restart that timeout while they advance.

The scripts about values keep their limits of 90 or 120 s. With three test processes per core they used at most 12% of them.

We recorded each wait's duration and limit, with three test processes per core. These failed there, or with the longest scripts together on four cores:

| Script | Cause | Change |
|---|---|---|
| `large_deletion_leaks_blobs` | Its 10 s, as above. The deletion also took 314 s, and once more than its 360 s. | It waits by progress. A later blob on each replica precedes its sleep for the third copies. |
| `large_run_cannot_be_retried_or_reused` | `submit` with `reuse=` took 44 s, and once more than its default of 60 s. | The shared timeout |
| `slow_worker_link_never_starts_join` | 3,032 of 5,001 tasks after 80 s, and later all in 162 s | It waits by progress, as does `resent_graphs_disconnect_worker_forever`, which took 139 s. |
| `saved_runs_fill_disk_with_log` | Its 120 s sufficed for 8 of 28 runs. It also took a run that lasted 15 s for full disks, and stopped the replicas while they committed: [N935](bugs/N935-lagging-replica-without-room.md). | It waits by progress, and for a stall reason about the disk. |
| `supervisor_ignores_sigterm` | It waited for "ready". A node's command reports once, after at most 5 s, and then says "waiting for the store". My first guess, its limit of 30 s, was wrong. Three other scripts did the same. | `Cluster.wait_for_start`, or a probe |

The others come from reading:

| Hazard | Change |
|---|---|
| `add_worker` and `restart_node` also returned after 5 s | The product: [N936](bugs/N936-added-worker-is-not-registered.md) |
| A drain had to begin within a task's 30 s | The task waits for a file, and the drain must not end before that. |
| A refusal had 7 s after an outage | It has 23 s, and the observation is shorter by as much. |
| Over 5% of cancellations could lack a log line | Such attempts are repeated, up to 100 in all. |
| Four scripts read a file, a size or a state after a sleep | They wait for it. |
| A shard had 10 s for three replies | It has 20 s. |

## What a longer limit can hide

A bug that heals by itself passes. We read the records of the changed scripts for such bugs, and ran 31 cases on 0.4.0. Three first attempts were too loose:

- `truncated_blob_table_stays_healthy` passed with 240 s, since the scrub finds the damage after 60 s.
- `hung_disk_stalls_reads` passed with 40 s.
- The repeated literal passed when one slow submission was allowed, since the bug caused only one in 766.

A model that reviewed the change ran about 20 more on the sources before their fixes, and found a fourth. In `two_full_disks_of_five_stall_runs`, a third replica
won by chance after 32 handovers. It now also fails at the fifth observed handover between the full replicas, of which the fixed source showed none.

Four cases about buckets pass on 0.4.0 before and after the change, since that release lacks their bugs. `corrupt_history_spreads_by_snapshot` passed there once and failed once, and
`supervisor_ignores_sigterm` stopped in its setup. The other 25 fail. The remaining changed scripts were not run with their bugs.

## Result

Each changed script then passed once, most with 10 or 12 at a time on four cores. The longest remaining wait with the shared timeout took 79 s.

## Remaining limits

- Waits that are meant to expire still do, so a slow machine can make such a script miss its bug. It does not make it fail.
- The product's own windows remain, such as the 10 s for a worker that has a package, and the 12 s for a holder's return. A stall of that length at that moment fails their scripts.
- Most requests keep their default timeout of 30 s. The slowest took 6 s with three test processes per core.
