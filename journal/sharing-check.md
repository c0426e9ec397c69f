# The check of pins, remainders and planned recovery

A model that had written none of this code listed the promises, recorded histories under faults, and reviewed the tests that changed after 0.5.0.

## Problem

The [history check](fault-harness.md) had only `bytes` as values, and none of its runs read another. So it never made a remainder, never imported a pin,
and never deleted a run whose outputs another one used. A bug in those loses data.

## Promises

| Promise | Source | Check |
|---|---|---|
| A saved run is found until it is deleted, ends, and its status only moves forward | P1, P4 | As before |
| The result equals a sequential run's, also after `retry`, `reuse=` and `get_output` | P2, P3, P5 | Each value has a token of its inputs' tokens, and a payload that the token determines |
| A recomputation has the committed remainder, and no result mixes two values of one task | code-and-values.md, reuse.md | Each unverified value has a nonce in its remainder, which its readers add to their arrays |
| Masked elements, a raster's `source` and a remainder may differ without failing the run | code-and-values.md | They are random in each execution. Only a cancellation or a closed gate may fail a run. |
| A new run holds what it takes, also from another shard, once `submit` has returned | reuse.md, object-storage.md | 40% of the sources are deleted at that moment, and others during the submission |
| Results survive empty disks, a restart of everything, and the restore of a backup | reliability.md, deployment.md | After the faults, each replica is erased in turn. All kept runs are read after a restart, and after a restore that undoes their deletion. |
| Deleting all runs frees all blobs | object-storage.md | No replica has an output file or a small blob, before and after the restore |
| Homes, collectors, lineage copies, second sources and speeds cost only time | P2, P5 | Nodes record each use. A run must end within a bound once faults stop. |
| Unfinished runs of 0.5.0 continue, and its results stay readable | CHANGELOG.md | The same load, killed under 0.5.0 and resumed |

`python -m tests.faults.harness campaign --pipelines` runs this load, and `tests/faults/test_pipeline_campaign.py` runs it for about 20 s.
It found each of four seeded bugs in a campaign of 8 s: ending a referenced pin, never ending one, not repairing pinned blobs, and dropping remainders.

## Campaigns

All ran on three to six cores of a shared machine. **None had a violation.** Planned recoveries are counted once per replica.

| Commit | Cluster | Faults | Runs | Restores | Specs with a remainder | Pins | Imports that copied pins | Planned recoveries | Lineage copies | Second sources | Inputs for collectors |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 75d3c004 | 3 shards | 110 | 190 | 635 | 727 | 538 | 32 | 387 | 110 | 43 | Not counted |
| 4fd609c5 | 3 shards, results of 32 MB, workers of 64 MB | 60 | 135 | 344 | 414 | 362 | 26 | 234 | 10 | 18 | Not counted |
| 1e7be602 | 2 shards, workers of 16 MB | 90 | 275 | 617 | 563 | 589 | 33 | 377 | 33 | 121 | 1,492 |
| 1e7be602 | 32 operations, a third shard added, no partitions | 40 | 228 | 490 | 325 | 699 | 33 | 190 | 25 | 29 | 671 |
| cf83b9b4 | 3 shards, 1,500 bytes of remainders per run | 110 | 250 | 546 | 454 | 679 | 40 | 374 | 23 | 48 | 1,074 |
| cf83b9b4 | 2 shards of 5, results of 32 MB | 90 | 274 | 598 | 680 | 585 | 23 | 433 | 58 | 15 | 722 |
| b7c8e420 | 4 shards, 10 workers of 32 MB | 130 | 461 | 1,191 | 1,076 | 1,635 | 80 | 523 | 58 | 99 | 2,034 |
| 62ab0987 | 3 shards, results of 32 MB | 80 | 162 | 551 | 592 | 467 | 21 | 303 | 68 | 65 | 747 |

- The first two did not yet erase each replica at their end. Rows without "32 MB" lower the threshold for spreading to one byte.
- Unused uploads were collected after 1 or 15 s instead of ten minutes.
- From the third row on, apart from the fourth, two further faults stopped a worker for 80% of the time, or paused its executors.
  They are not in the harness. A campaign had up to 7 attempts to move late starts, and 4 to 11 logged verdicts of a slow worker, so **those two paths are checked only lightly**.
- The earlier load, with partitions: 2,423 runs and 260 faults, at aa0926a3, 70b3894f and 62ab0987.
- Five clusters of 0.5.0 with three shards were killed under load, with 56 unfinished runs. The new release finished, retried, reused and imported their runs
  while workers and leaders were killed: 482 runs in all, with no violation. Three had up to three output files per replica 20 s after all runs were deleted.
  Two of those were restarted with a delay of 15 s for unused uploads, and then had none. The third was not examined.
- A script read 50 MB on three shards as its owner and as another user: by `iter_completed`, `get_partial_result`, `replay_task` and `persist`, after deletions and elections.
- Not checked: a bucket, full disks, and separate machines.

## Two bugs, which no campaign found

Both were new since 0.5.0. Reading the code suggested them, and a script on a real cluster showed each.

1. **A wrong result.** A recomputation joins its buffers to the remainder by digests, which omit masked elements. The red and infrared bands of a fully masked tile
   had one digest, so both got the data of the last one, although their function was deterministic. Matching equal digests in order would fail for a set of bands.
   Such an output is now stored whole. That costs an upload for each fully masked tile of several bands beside an unverified object.
2. **A failed run.** A spec allows for a 1,024th of the run's space for remainders, but the specs of a wide map exist together. With 3,000 remainders of 22 kB on one worker,
   the shard reached 48 MiB and dropped the rest, and a crash failed the run with `DigestMismatch`. Dividing by all tasks would have stored most rasters of a large run.
   The shard now refuses such a commit, as it does one with stale receipts, and the worker uploads the output. The campaign with 1,500 bytes had 2,772 such refusals, counted per replica.

The load missed them because each of its values has one array and a small remainder.

## Review of changed tests

| Change since 0.5.0 | Verdict |
|---|---|
| `tests/faults`: two import paths; `tests/simulation`: renamed attributes, an unused method, paths in docstrings | As strict |
| `recovery_bounds.py` counts an output without a holder as lost | As strict. It counted an evicted output so before, and the record can now say that. |
| `test_cached_copy_replaces_a_lost_output` counts executions instead of restores | Stricter: it also sees an execution that never commits |
| `lowered_limits.py` has a queue of 4 instead of 12 | Stricter: both are checked |
| Two fault tests that are new themselves: chains instead of a stencil, and the repair by a running replica instead of a wiped `blobs` | Each now depends on the code that it tests. The campaigns still delete `blobs`. |
| The move of the regression scripts | Their syntax trees differ only in helpers' names and in constants that moved into them. No script discards its verdict. |
| Finalizer scripts use the guard of 0.5.0, whose tests moved to `test_deletion_guard.py`; `test_finalizers.py` expects refusals | Documented upgrade step |
| Two scripts and one test of reseeded generators are deleted; four scripts of Dask generators accept a refusal | Documented upgrade steps. `repeated_record_is_quadratic` still bounds the time of a refusal. |
| Eleven scripts wrap their value in `StoredValue` | As strict: without it they would no longer reach the store |
| Three scripts count pickles or calls instead of CPU time, and one counts CPU time instead of the clock. Two read their file at once. Marks `intermittent` and `known-issue` are removed. | As strict or stricter |
| `update_of_many_files_stores_quadratic_data` measures blobs without SQLite's log, with a lower limit | As strict for its bug |
| Probes of `caravel shard` and `nodes` are repeated after a timeout | Accepted: a replica that hangs fails each attempt |
| **Five scripts polled for 30 to 50 s instead of 5 to 15** | **Loosened, and restored.** They passed twice on two cores beside eight busy loops. |
| **`test_slow_links.py` is deleted** | `test_slow_workers.py` replaces it, but no test of homes or slow workers noticed a slow collector. **Added** to `test_homes.py`. |
| The drain of an output that was redirected to a reader is no longer tested | Surveys replaced that redirection, and no holder returns after an upgrade. Replay is still tested with version 4. |
| Thresholds in `test_placement_policy.py`, the test of interleaved handles, and `must_claim_start` in `test_lineage.py` | They follow the new placement and recovery |
| The phase `load` in usage and time reports | Documented |
| `deleted_history_space_stays_allocated` waits for the followers within its existing 30 s | As strict |
| **cecf9edb overwrote `test_overlapping_views.py`,** which removed two tests of views | **Restored** |

## A second review

Another model reviewed the changes to the harness. A deletion that itself raised `RunNotFoundError` excused that error, so a run lost just before its deletion would have passed. It no longer does.
A deletion that fails for another reason still excuses later ones, although only an unknown outcome should. That reviewer also accepted the longer silence timeout in `test_blobs_are_stored_once_and_deleted`:
a stall of 0.8 s reproduced its 87 objects, and another test covers the keepalives.

Its campaign on 1acf4e3d (`--pipelines --partitions --shards 3 --duration 120 --fault-count 80 --seed 1210`) had 422 runs, 80 faults and no violation. All 404 deletions succeeded.
