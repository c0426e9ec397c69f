# A dashboard that explains faults

In 0.2.1 a restart left no sign, a hanging task was invisible, an outage looked like a running run, and
only the newest 100 runs could be listed. The constraint: no cost per task, and no new log entries.
Rejected options were reasoned about, not built.

| Problem | Chosen | Rejected |
|---|---|---|
| Events | The launcher gives each process its earlier exits, which it reports; leaders keep disconnects; the dashboard compares samples. A node's name and start time identify one event across the three. | Samples alone miss everything before the dashboard starts. A leader's memory is lost with the leader. The log would need a new stored format. |
| Running tasks | The leader asks the run's owners on request. Workers already keep start times. | Ownership includes queued tasks. Heartbeats would pay while nobody looks. |
| Search | A scan of the existing time index, which covers names, on its own thread. | An FTS5 trigram index needs SQLite 3.34, a migration, more writes per run, and three characters. |
| Lost clicks | Keyed in-place DOM updates, deferred while a button is down. | Pausing during a selection hides live data. |
| Cross-site actions | The token in a custom header. | A fixed `Host` or `Origin` breaks forwarded ports. |

## Indicative timings

`python -m benchmarks.dashboard --runs 200000`, medians of 5, on a machine loaded by other work. The default
of 1.8 million runs has not been measured.

| Operation | ms |
|---|---|
| The newest page, the oldest page, a common substring | 20 to 23 |
| A substring that no run has | 75 |
| A text that matches all 900 users | 523 |
| The page of a run of 100, 6,000 and 100,000 tasks, until its timeline is drawn | 195, 350, 4,007 |

A search without matches is linear, so expect about 0.5 s for 1.8 million runs on one shard.

Wrong guess: that SQLite would stop early in each user's index range. The tie-break on `run_id` is not in the
index, which probably prevents that. A first query now finds the page's oldest time and bounds all scans by it.
The table is from before that change.

After it, with 900,000 runs on a 32-core machine that otherwise ran only `benchmarks.history`, the medians of 5 were:
15 to 23 ms for the first row, 209 ms for an absent substring (289 if not ASCII), 30 ms for all users, 44 ms for one, 202 ms for
a run ID, and 204, 383 and 3,290 ms for the three run pages.
