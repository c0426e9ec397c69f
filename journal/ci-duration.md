# The duration of CI

## Problem

`.ci/run` took 45 minutes on 32 cores. It ran 4,748 tests three times, on 16 processes. The goal was 20 minutes, and the aim 12.

The first plan was only to run each test once, on more processes. But the first 131 fault tests then took 17 s of CPU time each,
twice the design review's estimate of their duration. So we looked at the cost of a test first.

## What each change gains

The figures are single measurements on a busy machine.

| Change | Before | After | Method |
|---|---|---|---|
| Compile the source first. With `PYTHONDONTWRITEBYTECODE`, every process had compiled what it imported. | 2.4 s; 0.40 s | 1.7 s; 0.21 s | CPU time of a cluster of four workers; duration of `caravel --help` |
| Hide the modules of other tests (below) | 15.8 s | 9.6 s | CPU time of 21 cluster tests after a whole collection. Alone they take 8.1 s. |
| Run only the dependent tests on the other versions, during the main installation | About 24 min, by the review's estimate | 4.0 min, all but 24 s of it during that installation | 32 cores |
| Start no garbage collection during imports | 22.4 s | 18.1 s | CPU time of the collection, in each process |
| Share a cluster among scripts about values | 195 s | 97 s | CPU time of 81 cases in sequence, on the source of 0.4.0 |
| Lower a simulated queue limit that one seed of 300 crossed | 272 s | 2 s | That test, which was the whole run's last 100 s |
| Start the tests' cluster for each module, not for the session | 4.5 GB | 1.4 GB | Peak PSS per pytest process, in 914 integration tests |

Starting the longest tests first was not measured by itself. The longest take 130 s, which is a fifth of the main pass.
Sharing clusters is worth only a few seconds of the whole run, since each of 32 processes starts its own.

The first whole run took **899 s**, with 5,621 tests, beside other test runs that shared all its cores. It lacked the table's last two changes.

| Stage | From, s | To, s |
|---|---|---|
| Installation of the other versions | 0 | 36 |
| Their tests, on 16 processes each | 36 | 275 |
| Installation of the main environment | 0 | 251 |
| Linters and all tests, on 32 processes | 251 | 899 |

In samples from its second half, no core was idle until the last 100 s. The machine's memory use reached 124 of 129 GB.

The second run, with all changes and 5,727 tests, took **751 s** on the same shared cores. Its main pass began at 262 s.

## Two slow tests had one cause

Caravel takes all imported local modules for one program, and sends each attribute of an installed package that any of them may assign.
After pytest's collection that program was the whole suite, with 49 such attributes. `monkeypatch.setattr(os, name, ...)` in one test added
every constant and function of `os`. An assignment to some `__name__` added that attribute for each module that a test passes as a value:
Zarr, SciPy, xarray and Pillow among them.

- `test_output_of_a_task_is_the_result_of_its_graph` captures its function 1,100 times, and each capture pickled about 330 more values.
  So it took 63 s instead of 7.
- In `test_run_with_missing_literals_does_not_block_another_user`, each executor imported those packages, at a low CPU priority. On busy
  cores the other user's task started 5.6 s after it was ready, against 0.01 s in a process with only that test's module. We did not
  reproduce the 25 s. The missing literals were not the cause: with 8 to 40 of them, the other user waited 0.1 s. Our first guess,
  that they held the worker's slots or read permits, was wrong.

`tests/conftest.py` now removes from `sys.modules` the local modules that the running test module does not import. Hiding only `test_*`
modules gained nearly nothing, because helpers patch packages too. The first version left the hidden modules as attributes of their
packages, where a task that imports by name reached them.

The product is unchanged. A user's templates already import the packages of the whole program; the suite had switched only that off.
A program that calls `setattr(os, name, ...)` anywhere pays 22 ms for a new capture instead of 3 ms, and repeated binds reuse a capture.
One trial pickle for all items, instead of one each, saved 15% of that, and was not kept.

## Rejected

| Option | Reason |
|---|---|
| A new pytest process for each batch | Not built. It needs no hiding, but 500 batches would each pay about 3 s, and it replaces xdist. |
| xdist's `worksteal` | It splits by count, so long tests can start last. |
| No `bind` at the import of test modules | The first such call scans all modules, for 3 to 5 s. We removed three, and the cost moved to a fourth. |
| `gc.disable()` during the collection | Dask made it permanent, which revealed [the same bug in executors](bugs/collector-stays-disabled.md). |
| uv for the main environment | It took 23 s for another environment, and pip 97 s. But the cores are busy meanwhile, and pip is what `make test` uses. |

## Tests that depended on the machine's speed

Each changed script of a fixed bug was run on a source from before its fix, and still fails there.

| Tests | Before | Now |
|---|---|---|
| `open_gzip_file_loses_writes`, `reopened_file_loses_writes` | Read 5 s after the run | Read at once |
| `truncated_blob_table_stays_healthy`, `overwritten_log_stays_healthy`, `retry_keeps_temporary_outputs`, `killed_partial_zarr_write_leaves_directory`, `restore_without_fitting_worker_has_wrong_reason` | One look after 5 to 15 s | Poll for as long. A version with 30 to 45 s was [reverted](sharing-check.md#review-of-changed-tests). |
| `counter_subclass_with_attribute_is_quadratic`, `cache_miss_copies_all_globals` | CPU time | Count pickles: 2,001 and 240 with the bugs |
| `repeated_record_is_quadratic` | 8 s on the clock | 8 s of the cluster's CPU time |
| `update_of_many_files_stores_quadratic_data` | File sizes with SQLite's log, within 7% of the limit | The blobs' sizes: 37 kB, a limit of 49, and 206 with the bug |
| `view_of_changing_dict_is_refused` | Its dict grew for as long as it ran | The dict is bounded. |
| N708, N701, K8 | Expected failures that could pass | Strict, with a count of calls, a blocking cell and markers |
| N25 and four fixed bugs | Marked as intermittent without need | No mark |
| `caravel shard` and `caravel nodes` in the shared helpers | One probe of 2 s | Up to three, after a timeout |
| `test_limit_changes_a_history` | One seed of 300 filled a queue of 12 | 50 fill a queue of 4. The promises are checked with both limits. |

Not changed: the two cases of N727 and N153 remain intermittent. Sleeps during which nothing may happen remain, as in
`directory_marker_crashes_replicas` and `abandoned_shard_takes_over_address_entry`: the nodes show no event to wait for, so on a slow
machine these can pass without testing. Scripts that call `caravel nodes` themselves still probe once.

On the source of 0.4.0, 80 of 81 cases had the same verdict on a shared cluster as on their own. The other is a race, and keeps its own.

## The layout of the regression scripts

Their 16 directories were named after testers, and had 12 modules of nearly equal helpers. They are now grouped by package, with one
directory of support modules. Helpers whose behavior differed kept it under distinct names, but all waits now poll every 50 ms, where they
had used 20 to 250.

## At 7,000 tests

A run took 942 to 1,034 s. The sum of its tests' durations was 9,000 s for the scripts, 5,400 for integration, 2,600 for faults, 1,200 for simulations, 700 for unit tests,
and about 8,000 for the other versions. No test had more than 0.6% of that, so there was no single large gain.

| Change | Effect |
|---|---|
| During the collection no module counts as local, so a top-level `bind` analyzes none | 35 s of CPU time in each process become 17. |
| The installation rewrites the assertions once | About 8 s less in each process of the main stage |
| One script checks both bugs of a large deletion | 79 s less |
| `test_scheduling_plugin.py` has its own `--basetemp` | Its 72 s had been the removal of earlier runs' files. |
| The main stage starts when the first of the other versions has ended | No gain in time. Its longest scripts had started among 64 test processes. |

Not done: lower constants for the heaviest scripts, and a faster deletion. That of 80,000 blobs takes 42 s on busy cores, and 47 s with 0.5.0.

With these changes and 7,217 tests, a run took 1,199 s beside other test runs on all its cores. Its main stage began at 365 s. No core was idle for long, so the aim of 750 s was missed.
