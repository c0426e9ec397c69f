# The features since 0.5.0, combined under faults

Second attempts, suspension, quotas, pipelines, the HTTP API, subsets, key buckets and segments had each been tested alone. A model that wrote none of them checked where they meet.

## Promises

These extend P1 to P5 of [the manual](../docs/reliability.md#promises).

| Promise | Source | Check |
|---|---|---|
| A key gives one run: through `submit`, `retry`, `submit_pipeline` and HTTP, from 0.5.0, and after `shard add` | `api.md`, `http-api.md` | All answers for a key have one ID, and the store has no other run with its name. Requests also time out after 10 ms. |
| Each scheduled time gives one run, unless an outage exceeds 30 s | `pipelines.md` | The runs and missed times of a schedule of 2 s are exactly its times. Each result has its time. |
| Second attempts give one visible output and one file | `stalled-tasks.md` | P2's check with nondeterministic functions. Each file has the committed bytes. |
| A task has at most three second attempts, and none without the option | The same | `TaskInfo` of every task |
| Without that option or a fault, a function executes once | `reliability.md` | The execution records of a campaign without faults |
| A suspended task ends | `suspended-tasks.md` | P1's check. A fifth of the runs have long tasks and a low priority. |
| A user and a team stay within their quotas, except for lost workers | `quotas.md` | Overlapping executions without faults, and each start in the simulator. No slot counts as used at the end. |
| A segmented run keeps P1 to P5, and its retry, reuse, cancellation and deletion work | `large-runs.md` | The existing checks, with segments above 6 tasks and a snapshot for each 128 KiB of log |
| A backup has the quotas, teams, pipelines and keys | `deployment.md` | Quotas and pipelines are deleted after a backup, and equal after its restore. A pipeline runs, and every key is repeated. |

## Method

`--lowered-thresholds` makes almost every run a large one, puts each worker in one subset, and moves keys in pages of 3. `--combined` includes it.

```sh
python -m tests.faults.harness campaign --combined --partitions --frequent-maintenance --workers 6 --shards 3 \
    --duration 120 --fault-count 60 --concurrency 10 --time-margin 60 --run-timeout 150 --earlier-python PYTHON_OF_0.5.0
python -m tests.simulation combined --first-seed 911000
```

The simulator's `combined` adds segments, a quota or both to seven other scenarios. The campaigns had 3 cores of a busy machine, hence the margin of 60 s instead of 10 s.

## Results

The checks found one bug of the product, [N910](bugs/N910-large-run-leaves-its-quota.md): after an election, a large run ignored its quota. No campaign had a loss, a wrong answer or a hang.

| Campaign | Shards | Faults | Runs | Keys (requests) | Scheduled runs | Second attempts (won) | Suspended tasks | Most slots of quotas 4 and 7 |
|---|---|---|---|---|---|---|---|---|
| `--features --lowered-thresholds` | 2 | 30 | 62 | | | | | |
| `--pipelines --lowered-thresholds` | 3 | 50 | 128 | | | | | |
| `--combined`, with keys of 0.5.0 | 2 + 1 | 0 | 56 | 255 (582) | 28 | 8 (1) | 67 | 4, 7 |
| The same | 2 + 1 | 50 | 95 | 598 (1,977) | 73 | 18 (8) | 165 | 6, 11 |
| The same, with N910 fixed from here on | 3 + 1 | 60 | 49 | 568 (1,882) | 87 | 12 (2) | 59 | 4, 6 |
| Without keys of 0.5.0 | 3 + 1 | 30 | 64 | 276 (1,191) | 66 | 10 (1) | 39 | 4, 7 |
| The same, without partitions | 3 + 1 | 30 | 67 | 330 (1,342) | 69 | 12 (4) | 98 | 4, 7 |
| With keys of 0.5.0 | 3 + 1 | 0 | 44 | 302 (738) | 28 | 9 (4) | 98 | 4, 6 |
| The same with faults, last, on 0f5d4672 | 3 + 1 | 60 | 92 | 587 (1,921) | 93 | 18 (7) | 139 | 4, 7 |

No scheduled time was missed. The slots are a lower bound, since only deterministic functions that return record their time.

A script also ran nine runs of 11,432 tasks with the real thresholds, a quota, a key and second attempts. It killed both leaders or all replicas seven times in each:
around the submission, in the middle, around the cancellation or failure, the retry, the retry's end and both deletions. Every retry had the right result, and no run remained.

| Simulator | Seeds | Failed |
|---|---|---|
| The 15 existing scenarios, from seed 910000 | 1,950, at least 120 each | 0 |
| `quotas` with the stricter checks | 210 | 0 |
| `combined`, while it was written | 240 | 3: N910, and two [errors of the check](test-reliability.md#review-of-the-checks-for-quotas-second-attempts-and-large-runs) |
| `combined`, afterwards | 540 | 1: [N911](bugs/N911-two-waits-for-a-worker-exceed-the-bound.md), a time bound |

**A full quota delays a user's small runs.** With one, runs of under 1 s of work took up to 64 s under faults. A suspension frees no slot of a quota,
so each step of such a run can wait for the same user's long task, whatever its priority. In a repeat, samples of the running tasks showed that and no stall. The slowest campaign itself was not sampled.

## Not checked

- Runs of over 11,432 tasks, the autoscaler, and a killed `caravel serve`. The faults have random delays, so no record proves that one hit each stage of a segmented run.
- The limits on a suspension's duration, and the 3% for second attempts. Only their own tests check those.
- Second attempts together with suspensions in the simulator, since both scenarios replace its runner. The campaign has both.
- CI runs three seeds of the simulator's scenario, but not `--combined`, which takes minutes.
