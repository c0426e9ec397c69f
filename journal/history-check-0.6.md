# The history check of 0.6.0

A model that wrote none of the product's code listed the promises, recorded histories under faults, and seeded bugs to test the checks.
It also [reviewed the changed tests](test-reliability.md#review-of-the-changes-since-032b15dc).

## Promises

The brief has P1 to P5, and the others are from the docs. In the last column, an option names the campaign of
`python -m tests.faults.harness campaign` whose record is checked, and "all" means each of them. A file is a test in `tests/faults/`, unless it has a directory. A word in italics is a scenario of the simulator.

### The brief

| Promise | Check |
|---|---|
| **P1.** A run is saved once the client has its ID, ends as `completed` or `failed`, and is never lost while a majority of each shard is up. | All: each confirmed run is found until its deletion, and ends within a time bound once the faults stop. A refused run executes nothing. |
| **P2.** Exactly one output per task becomes visible, successors read only committed ones, and a deterministic result equals a sequential run's. | All: each result is recomputed from its tokens and nonces. Except with `--pipelines` and `--features`, each execution's inputs are also compared with the committed digests. |
| **P3.** No task starts before its inputs are committed, and each join fires once. | The same digests, and each task's `ready_index` and `commit_index`. A join of 2,000 inputs is only in `test_store_faults.py`. |
| **P4.** Status moves only forward, and a completed run's outputs stay readable. | All: no later answer has a lower status or count, and every result is read again at the end. |
| **P5.** A partition causes no wrong result. | `--partitions`, in one and both directions |

### Durability and recovery

| Promise | Source | Check |
|---|---|---|
| A run ends without an operator after the loss of all workers, of a minority, or for a while of a majority or all nodes. | reliability.md | All |
| A replica with an empty, old or corrupt disk catches up before it counts. | reliability.md | All: disks are erased, rolled back, corrupted and partly deleted. |
| A replaced machine that boots completes no majority. | deployment.md | All, and `test_retired_machines.py` |
| After a power loss of all replicas, every confirmed run is there. | reliability.md | All remove the continuity markers. Only `test_seeded_bugs.py` and *raft* also lose unsynced writes. |
| A lost, paused or drained worker spends no retry. | reliability.md | All: the tasks have `retries=0`. |
| Without a fault, a retry or `speculative`, each function executes once, also while workers drain. | reliability.md | `--fault-count 0` with `--combined` or `--automated`; `test_campaigns.py` |
| A run fails only with a documented cause, and with `DigestMismatch` only for a nondeterministic function without a checkpoint. | reliability.md | All |
| One graph becomes visible of a task that returns different ones. | dynamic-graphs.md | The default load, `--combined`, `--automated`; *dynamic* |
| `retry`, `reuse=` and `get_output` mix no two values of a task, and outlive their source. | reuse.md | `--pipelines`, `--features` |
| A recomputation keeps an output's remainder, and its masked elements may differ. | stored-outputs.md | The same |
| A deleted run stays deleted and leaves no blob. A backup restores all runs. | object-storage.md, deployment.md | The same |
| Drains, rolling restarts, `shard add`, `shard replace` and revocations lose nothing. | deployment.md | `--operations` |
| No node logs a traceback or exits by itself. | reliability.md | All |
| Full disks, failed `fsync`, crashing executors, faulty workers and tasks that kill their workers have their documented effects. | reliability.md, execution.md | No campaign. `test_disk_faults.py`, `test_executor_faults.py`, `test_faulty_workers.py`, `test_worker_faults.py` |
| Stores of earlier releases open, and their unfinished runs continue. | stored-formats.md | Only the keys of 0.5.0, with `--earlier-python`. Otherwise `integration/test_stored_formats.py`, without faults. |

### Features of 0.6.0

| Feature | Promise | Source | Check |
|---|---|---|---|
| Groups | Homes and collectors are hints: their loss costs only time. A join uses collected bytes only with the committed digest. | architecture.md | P2 and P3 in all. `--pipelines` counts the inputs that were sent to a collector. `simulation/test_homes.py` |
| Stripes | A striped output stays readable while a run references it, and is freed afterwards. | object-storage.md | `--features`; *stripes* |
| Buckets | A bucket loses nothing, and keeps no deleted blob. | object-storage.md | `--features --bucket` |
| Lineage copies | A copy changes no result. It bounds the recomputation. | reliability.md | `--pipelines` counts the copies, and checks results. The bound: `test_planned_recovery.py`, *lineages* |
| Items | A reader of `node[key]` gets that item of the committed output, and Dask's exchanges give the sequential result. | patterns.md | `--features`; *items*. That only the item moves: `test_item_exchanges.py` |
| Shared inputs | A relayed literal is intact. | memory.md | `--features` |
| Second attempts | One output is visible, and a file of `write_atomically` is the winner's. A task gets at most three, and none without the option. | stalled-tasks.md | `--combined`; *speculation* |
| Suspension | A suspended task ends. One with `preemptible=False` is never suspended. | suspended-tasks.md | `--combined`; *suspensions* |
| Quotas | A user and a team stay within their slots, except for lost workers and partitioned leaders. No slot stays used. A backup has the quotas. | quotas.md | `--combined`, and the slots only with `--fault-count 0`; *quotas* |
| Pools | A task runs in its pool, and sees only its own GPU. No two tasks hold one device at once. | gpus.md | `--features`, `--automated`; *pools* |
| Packages | A run and its retries see one version, whatever the index publishes. | packages.md | `--features` with `check_locks.py`; `test_package_faults.py` |
| Allowed failures | A run goes on, `failed_count` agrees with its result, and a retry keeps nothing that derives from the failure. | failed-tasks.md | `--features`; *failures* |
| Pipelines | A pipeline's run keeps P1 to P5. A backup has the pipeline. | pipelines.md | `--combined`, `--automated` |
| Schedules | Each time starts exactly one run, unless an outage exceeds 30 s. | pipelines.md | `--combined`. With clock steps: *schedules*, `test_schedule_faults.py` |
| HTTP API | Submission, status, result and cancellation keep P1 to P5, through any server. Any server may be killed, and a repeat with the same key saves no second run. | http-api.md | `--automated` |
| Autoscaling | An empty pool gets workers, and loses them when it is idle. It stays within `--max-workers`, except after a restart or takeover. | autoscaling.md | `--automated` |
| | Runs continue if an autoscaler dies. A drained worker exits with 0. While a shard is down, workers are started, and none is drained. | autoscaling.md | `--automated` |
| Key buckets | A key gives one run: through `submit`, `retry`, `submit_pipeline` and HTTP, from 0.5.0, and while a shard is added. | api.md | `--combined`; `simulation/test_key_transfers.py` |
| Large runs, subsets | Segments and worker subsets keep P1 to P5. | large-runs.md | `--lowered-thresholds`, `--combined`; *segments*, *combined* |

### Promises that no record can check

| Promise | Why | What covers it |
|---|---|---|
| A run ends eventually, and no run starves. | A finite record shows only a time bound. | That bound, and the simulator's |
| No promise depends on a clock or a failure detector. | All nodes of a campaign share one clock, and a record has only the suspicions that occurred. | The simulator, `test_schedule_faults.py` |
| Data is synced before it is confirmed. | A killed process loses no write of the kernel's cache. | Buffered writes in `test_seeded_bugs.py`; *raft*. This check had no real power loss. |
| Status is monotonic between machines. | Their clocks cannot order two requests. The docs promise it for one machine. | *raft* checks linearizable reads. |
| The five rules of what a task sees, seeds, finalizers, Dask's writers and the reasons of `reuse=` | They are about all programs, and the load has a few. | `tests/programs/`, `tests/integration/`, `tests/regressions/`. The [known issues](../docs/known-issues.md) have the exceptions. |
| Private runs, tokens, task isolation and encryption | A record of permitted requests cannot show that nothing else is possible. | `tests/integration/` |
| Placement, fairness, slow workers, the 3% of second attempts, a suspension's duration, and all figures | They are statistics or have exceptions that a client cannot see, and a busy machine changes them. | `tests/simulation/`, the benchmarks |
| A quota or `--max-workers` under faults | The permitted excess depends on which nodes were given up. | Campaigns report the highest count. *quotas* checks each start. |
| A GPU's memory is free for the next executor. | The campaigns have only device names. | `integration/test_gpus.py`, and one measurement in gpus.md |
| Limits, refusals, messages, exit codes and the dashboard | They are no property of a history. | `tests/integration/`, `tests/unit/` |

## New checks

No recorded load had used the autoscaler, or HTTP for more than submissions. `--automated` does:

- The default load runs as a registered pipeline. Four of five reads, and all other requests, go to one of two `caravel serve`. The other reads use the Python client, so the order of statuses is also checked between the two.
- Two autoscalers on different hosts start real `caravel worker` commands, with a scale-down delay of 1 s. The load pauses for 9 s of each 16 s, so the pool empties again and again.
- Every fourth task needs a GPU of another pool.
- Besides the usual faults, servers, autoscalers and their workers are killed and paused.

The harness does not ignore a failed `caravel shard replace`. `retire_replica` runs it through `run_cluster_command`, which asserts the exit code.
`run_step` records that as the fault's error, which stops the faults and is a violation. `wait_until_recovered` then requires every replica to be verified.

## Seeded bugs

The checks of `--features` and `--combined` had never met a seeded bug. `experiments/history-check-0.6/seed_bugs.py` edits a copy of the source, and runs a campaign without faults on it.

| Campaign | Seeded bug | Detected |
|---|---|---|
| `--automated` | The server drops the key; its counts are rounded down; it alters a result's bytes | Each |
| | The autoscaler exceeds its limit; drains while a shard is down; keeps its last worker | Each |
| | Two workers name the same GPU | Yes |
| `--combined` | A key transfer drops its rows; a schedule skips a time; `preemptible=False` is ignored | Each |
| | A worker exceeds its grant of a quota | By two slots, yes. **By one slot, no:** only some functions record their time, so the count is a lower bound. |
| | A losing attempt is not stopped, and may write its file | **Only after two changes of the load** |
| `--features` | A reader gets another item; pins never end; a retry keeps what derives from a failure | Each |
| | One stripe has no reference | Yes, by `check` on the records. The campaign itself still waited for reads when it was ended after 700 s. |
| | Each worker installs its own resolution instead of the lock | **Only by a new check** |

- **Second attempts.** The run's end killed each loser before it could write. And with a quarter of the attempts stalling, the stalls became the function's 90th percentile, so 1 to 7 second attempts won in a campaign.
  With a long last task and a sixteenth, 29 won. My first seeded bug removed only the `StopAttempt` of the log entry, and a script showed that the loser was still killed.
- **Packages.** The check required one version in each result, and a `reuse=` that ran wholly on a newer one passed. The index now gets a release before each retry or reuse too,
  and `check_locks.py` compares a run's version with its source's. It found the bug in its single comparison. A campaign has only a few, so this remains a weak check.

## Campaigns

**No record had a loss, a wrong result, a hang, a traceback or an unexpected exit.** Three of the 25 campaigns reported violations, which [Findings](#findings) explains.
They ran on four shared cores of a machine with a load average of 60 to 290, with 3 to 6 workers. So their time margin was 30 or 60 s instead of 10 s, and their run timeout 60 to 150 s instead of 300 s.

```sh
python -m tests.faults.harness campaign --automated --partitions --workers 3 --duration 100 --fault-count 70 \
    --concurrency 8 --time-margin 60 --run-timeout 150 --seed 6304
```

### The final source, 55769684

In all there were 285 faults, 1,359 runs and 26,164 executions.

| Commit | Seed | Options | Faults | Runs | Executions | Taken over / restored | Other counts | Violations |
|---|---|---|---|---|---|---|---|---|
| 55769684 | 6301 | `--partitions` | 50 | 705 | 13,977 | 356 / 168 | | 0 |
| 55769684 | 6302 | `--features --partitions` | 50 | 72 | 1,265 | 144 / 152 | 92 stripe sets, 555 bundles, 2 lineage copies, 333 collected inputs | 0 |
| 55769684 | 6303 | `--combined --partitions` | 60 | 123 | 2,478 | 119 / 10 | 93 scheduled runs, 556 keys, 19 winning second attempts, 142 suspended tasks | **1** |
| 55769684 | 6304 | `--automated --partitions` | 70 | 82 | 1,691 | 22 / 7 | 28 started workers, 20 drained | 0 |
| 55769684 | 6305 | `--operations --scale 40` | 25 | 187 | 3,478 | 62 / 38 | 16 operations | 0 |
| 55769684 | 6306 | `--features --bucket` | 30 | 62 | 1,097 | 55 / 221 | 399 bundles, 41 lineage copies, 281 collected inputs | 0 |
| 55769684 | 6307 | `--combined` | 0 | 98 | 1,538 | 0 / 0 | 48 scheduled runs, 208 keys, 6 winning second attempts, 99 suspended tasks | 0 |
| 55769684 | 6308 | `--automated` | 0 | 30 | 640 | 0 / 0 | 11 started workers, 11 drained | 0 |

### Earlier commits

In all there were 910 faults, 3,747 runs and 72,842 executions. 55270882 differs from the final source only in the delay of a literal's last copy. c75e4681 is b96843f3 before a rebase.

| Commit | Seed | Options | Faults | Runs | Executions | Taken over / restored | Other counts | Violations |
|---|---|---|---|---|---|---|---|---|
| 032b15dc | 6101 | `--partitions` | 50 | 727 | 15,442 | 110 / 63 | | 0 |
| 032b15dc | 6102 | `--features --partitions` | 50 | 85 | 1,448 | 67 / 163 | 111 stripe sets, 938 bundles, 343 collected inputs | 0 |
| 032b15dc | 6103 | `--automated` | 0 | 24 | 426 | 0 / 0 | 11 started workers, 11 drained | 0 |
| 032b15dc | 6104 | `--automated --partitions` | 80 | 90 | 1,501 | 44 / 52 | 33 started workers, 24 drained | 0 |
| 032b15dc | 6105 | `--pipelines --partitions` | 50 | 202 | 3,588 | 74 / 429 | 12 lineage copies, 1,096 collected inputs | 0 |
| e7ba7899 | 6106 | `--combined --partitions` | 60 | 90 | 2,231 | 158 / 28 | 94 scheduled runs, 504 keys, 3 winning second attempts, 132 suspended tasks | 0 |
| e7ba7899 | 6107 | `--features --bucket` | 40 | 115 | 1,762 | 46 / 137 | 1,118 bundles, 4 lineage copies, 410 collected inputs | 0 |
| e7ba7899 | 6108 | `--operations --replicas 5` | 30 | 537 | 10,225 | 117 / 91 | 20 operations | 0 |
| 056c964c | 6109 | `--combined --partitions` | 60 | 127 | 2,540 | 156 / 44 | 83 scheduled runs, 585 keys, 18 winning second attempts, 136 suspended tasks | **1** |
| 056c964c | 6110 | `--features --partitions` | 50 | 154 | 2,190 | 37 / 166 | 173 stripe sets, 1,193 bundles, 12 lineage copies, 549 collected inputs | 0 |
| 056c964c | 6111 | `--partitions --scale 40` | 50 | 330 | 6,767 | 130 / 190 | | 0 |
| 056c964c | 6112 | `--automated --partitions` | 80 | 170 | 3,163 | 108 / 50 | 33 started workers, 26 drained | **8** |
| c75e4681 | 6112 | `--automated --partitions` | 80 | 188 | 3,652 | 20 / 31 | 28 started workers, 21 drained | 0 |
| 55270882 | 6201 | `--partitions` | 50 | 532 | 10,174 | 202 / 226 | | 0 |
| 55270882 | 6202 | `--features --partitions` | 50 | 82 | 1,210 | 107 / 111 | 78 stripe sets, 698 bundles, 384 collected inputs | 0 |
| 55270882 | 6203 | `--combined --partitions` | 60 | 115 | 2,464 | 114 / 27 | 83 scheduled runs, 565 keys, 12 winning second attempts, 146 suspended tasks | 0 |
| 55270882 | 6204 | `--automated --partitions` | 70 | 179 | 4,059 | 186 / 40 | 25 started workers, 17 drained | 0 |

`check_locks.py` made 12 comparisons in the six campaigns of `--features`, and none differed. Under faults, a pool with a limit of 3 had at most 5 workers, which the docs permit after a takeover.

### Simulator

Each row has 60 seeds of each of the 16 scenarios.

| Commit | First seed | Failed of 960 |
|---|---|---|
| e7ba7899 | 1,600,000 | 1: `items`, seed 1600011 |
| 55270882 | 1,700,000 | 0 |
| **55769684** | 1,800,000 | 0 |

## Findings

1. **An erased replica fails the runs of workers in its cluster directory** (seed 6112, 8 runs): [N950](bugs/N950-replaced-replica-directory-fails-runs.md), open.
   security.md documents that refusal. The harness's autoscaled workers now have their own directories, as on other machines, and the same seed then passed.
2. **A run of low priority waited behind its user's full quota for longer than the run timeout,** in two of the four campaigns of `--combined` with faults. Each ended correctly 4 s after those 150 s, of which up to 130 had faults.
   The timeout was not raised, and neither seed was repeated.
   - Seed 6109: a chain of twelve tasks of 3 s. One of them executed six times. After the last fault it advanced without a pause.
   - Seed 6303, on the final source: a fan-out of 200. No task of it returned for 117 s, and its stall reason named the quota. Samples of the last 50 s, every 4 s, each had tasks of the same user's other runs.
   - That follows the documented queue order. But no record shows that such a run would have ended under an endless load.
3. **The simulator's seed** ended 1.4 s after its bound of 22 s. It is [N803](bugs/N803-two-waits-for-a-worker-that-has-exited.md), which also occurs with two workers that drain at once.
4. Errors of my own load: a fractional `?wait=`, which the server refuses with its cause, and a repeated key whose graph had other options, which got `IdempotencyKeyError`.

## Not checked

- Separate machines, real power losses, and the peak load of 1,000 workers.
- A bucket with partitions, `caravel serve` with TLS, and results as `application/x-npy` under faults.
- Autoscaling together with quotas, installed packages or a failing start command.
- CI does not run `--automated` or `--combined`, since each takes minutes.
