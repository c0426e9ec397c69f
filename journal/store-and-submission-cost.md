# The cost of a task in the store and in the client

## Problem

With epochs, returned graphs and placement hints, a saturated leader used 26 µs per commit, against 17 to 22 µs in 0.2.1.
Exact capture at `bind` made a graph with a 30 MB global take 47 ms to submit, and one with a large dict 690 ms to build.

Times are from an idle 8-core VM, in three alternating runs, unless stated. That VM's speed varied by 20% between runs.

## The store

Profiles of both versions gave Raft and the state machine about the same cost. The difference was the hints: 22% of the
leader's time. Times could not resolve single changes, so the table has instructions per task, counted by Cachegrind on the
chains of `benchmarks.apply_cost`. They cover one leader, one follower and the harness, and vary by about 500.

| Change | Instructions saved, of 172,000 |
|---|---|
| Fewer calls and type checks in a commit | 8,100 |
| No join hints for a task inside a chain, and no load check for a single spec | 5,800 |
| One lookup of a run's hints for consecutive results | 2,500 |
| Plan validation by list operations, and fewer calls per root | 2,400 |
| Three more calls inlined, measured together with the removal of the arrays | 1,800 |
| One worker ID string per run, not per commit | 0; the leader has 3 to 5 MB less RSS with all changes |
| No exclusion lookup in the offers of a run without faults | Not resolved |
| Arrays in place of memoryviews for edges | 0. Removed: `edge_arrays.patch`. |

| | 0.2.1 | Before | After |
|---|---|---|---|
| `benchmarks.shard_throughput`: commits/s, thousands | 45.6, 45.3, 45.0 | 39.1, 32.8, 35.0 | 38.8, 42.4, 37.3 |
| Leader, µs per commit | 20.3, 20.8, 21.2 | 25.3, 30.4, 27.9 | 25.3, 23.7, 26.3 |
| One follower | 13.1, 13.7, 13.4 | 12.3, 14.5, 12.9 | 12.3, 11.7, 12.7 |
| `benchmarks.throughput --shards 2 --workers 5 --clients 2 --runs 200`: tasks/s, thousands | 51.9, 48.9, 49.2 | 40.8, 40.4, 41.4 | 40.1, 43.5, 45.1 |
| Leader, µs per task | 30, 30, 30 | 40, 39, 38 | 37, 34, 33 |
| Both followers | 35, 35, 35 | 37, 37, 35 | 35, 33, 31 |
| Workers and executors | 58, 62, 62 | 81, 84, 79 | 84, 78, 77 |
| `benchmarks.single_runs --workers 2 --graphs chain`: ms per hop | 0.74, 0.67, 0.70 | | 0.73, 0.68, 0.78 |

The three replicas together now cost about as much as in 0.2.1, but one shard's peak rate is still 14% lower. The rest is
spread over many lines, most of which first touch one of a run's per-task lists. Storing commits in columns, and one
result message per worker and round, are the next steps. Neither was built: they change the stored format and the worker's protocol.

### Slow rounds

With 832 workers and round trips of 5 to 25 ms, a commit waited 25 ms for its proposal. A partial batch waited for the round
in flight, which adds half a round. It now waits at most 8 ms, with up to four rounds in flight.

`benchmarks.mix` with 32 workers, 400 tasks/s and one shard, with `raft_delay.patch`. Both versions ran at the same time on a
loaded machine, with three seeds.

| Round trip between replicas | Task end to proposal, p50 ms: before | After | Leader µs per task: before | After |
|---|---|---|---|---|
| 2 ms | 8, 44, 26 | 8, 32, 23 | 429, 430, 396 | 433, 420, 423 |
| 20 ms | 18, 50, 34 | 8, 36, 23 | 337, 387, 353 | 444, 438, 419 |

A slow network now has as many rounds, and so costs as much CPU, as a fast one. 0.2.1 had the same wait, so this does not
explain why its figure was 10 ms in the same trial.

## Building and submitting

| Change | Gain by itself, in one run of `benchmarks.graph_building` |
|---|---|
| A replica does not hash a blob again for 10 minutes, unless its file's change time has advanced | 30 tasks with a 30 MB global: 42.5 to 6.7 ms |
| Compare a large dict by its version tag, which Python has before 3.14 | 6,000 binds with 100,000 items: 576 to 63 ms |
| Compare references as the memory of a tuple | 3.1 to 0.7 µs for the 115 of a settings module, on a loaded machine |
| Traverse the graph and its outputs without a call per node | Within the noise of that run |

| Build and submit, ms | 0.2.1, 30 tasks | Now | 0.2.1, 6,000 tasks | Now |
|---|---|---|---|---|
| Plain function | 2.8, 3.4, 2.6 | 2.1, 2.3, 2.3 | 37, 45, 40 | 70, 72, 85 |
| Settings module | 2.9, 3.2, 3.3 | 2.5, 3.1, 2.9 | 38, 47, 45 | 87, 86, 100 |
| And a 30 MB array | 2.9, 4.1, 3.9 | 6.1, 7.5, 6.5 | 32, 47, 45 | 94, 117, 108 |
| And a dict of 100,000 items | 3.2, 3.7, 3.8 | 5.5, 6.6, 6.1 | 39, 37, 41 | 90, 122, 108 |
| A sweep of one global, with a sixth of the tasks | 3.5, 3.4, 3.0 | 11, 11, 11 | 10, 11, 8 | 1,314, 1,752, 1,584 |

0.2.1 ships neither large global, and its sweep is wrong. A `bind` takes 7 µs instead of 0.4, because it reads the working
directory, the umask and each loaded library's options. No notification exists for those. A sweep pickles the
state's classes again at each bind; that was left.

Wrong guesses:

- The 30 MB global was thought to be uploaded at each submission. It was sent once, and then read and hashed by two
  replicas in turn. Caching receipts in the client would save the remaining 3 ms, but a resubmission would then not repair a
  deleted file.
- Raft's membership changes were suspected for the hop. Raft's share of a leader's profile is unchanged.
