# Usage, time reports and `max_concurrency`

## Problem

Five real jobs ran unchanged, but nobody could tell who was using the cluster or why a run was slow. A run that waited 8 s for
another user's slot had no stall reason, and its trace called the wait `submit`. A step that called a throttled service could only
retry. The constraint was no new work, message or field per commit. Options that have no numbers were reasoned about, not built.

## Usage

Every figure is derived from the run's record when the run ends, in one pass. The history then adds it to totals that deletion
leaves alone, except for `stored_size`.

| Option | Verdict |
|---|---|
| Sum one row per run | A month is 1.8 million rows, against a limit of 100 ms. |
| Totals per day or hour | A period would be rounded, so two adjacent periods of a few seconds would be wrong. |
| Running totals per user, two seeks per query | The fastest read. But a deletion changes every later row of its user, so deleting old runs is quadratic, and a leader's clock can step back. |
| Totals per user and bucket at seven widths, from 1 µs to 102 days | Chosen. Any period is exact, and is at most 13 ranges. A run or a deletion is seven upserts, which SQL does without the GIL. |

A run counts at its end, so a past period never changes. An unfinished run counts as if it ended now. The leader names those runs to
the query, which says in the same snapshot which of them the file already has; otherwise a run that ends meanwhile counts twice.

A history of 0.3.0 has no totals, and they need every archive decoded. At startup the migration only adds tables and columns. The
writer thread then counts 200 runs or 512 KiB per transaction, for half of its time. Until it is done, `list_usage` raises an error
with the number left: a partial sum would look like an answer. Deleting an uncounted run counts it first. Runs that were deleted before
the upgrade cannot be counted.

Found by reading, before any test ran: `sqlite3` begins a transaction only for a statement that starts with `INSERT`. The first draft
started with `WITH`, so a crash between the totals and the run's mark would have counted the run twice. A test now aborts there.

The totals have no checksums. No log entry's outcome depends on them, but in a file above 128 MiB a flipped bit can go unnoticed.

## Why a run is slow

One function on the client builds the report, with its sentences, for the API, both commands, the dashboard and the benchmarks.
The leader only serves pages of tasks, so a large run does not stall it.

| Question | Chosen | Rejected |
|---|---|---|
| Who held the slots? | 16 instants, spread over the waits. Each shard adds up the runs that cover them: finished ones from a row that survives deletion, and running tasks from a sample of 16 workers. | A log of slot use costs on every task. Decoding the archives of all overlapping runs is exact, but unbounded. |
| Finding the runs that cover an instant | An index on (log2 of the duration, end time), so each range scan is bounded. | R*Tree is an optional module of SQLite. |
| Is a worker slow? | Two thirds of its tasks, and at least three, exceed the other workers' last decile, and its median is 1.5 times theirs. A test limits false alarms on lognormal durations to 2%. | A ratio of medians alone: three tasks are too few. |
| The phase `submit` | Removed. The record cannot tell placement from a wait for the first slot. | A cap, or a rule about when it counts as `queue`. |

Two mistakes showed only on a real cluster:

- A task that had queued for 11 s and then failed once was reported as 95% recovery, by the rule of 0.3.0. A failure now carries its
  attempt's duration, which separates the two and also puts failed attempts into `slot_s`. A lost attempt has no known start, so
  the whole wait before it is still recovery.
- A slow worker counted only for its tasks on the critical path. In a wide run it costs capacity instead, so its share of the work counts too.

## `max_concurrency`

| Option | Verdict |
|---|---|
| The compiler makes task i wait for task i - N | One slow call stalls its whole chain, a failure blocks it, and returned graphs are not covered. |
| A limit in placement | No worker sees all tasks. |
| The store gives no assignment to a ready task above the limit | Chosen. A commit hands the next task to the committer. The state follows from the record, so no format changed. Other runs pay one test for `None` per commit. |

A restore executes the function too. If it needed a permit, the N tasks that wait for it could hold them all; without one, the limit
would not be exact. So a limited function is a checkpoint. The price is that its outputs are stored. `reuse=` does not take an output of
such a function that it might have to restore.

The simulation's scenario `limited` checks after each entry that exactly min(N, ready) tasks are assigned: 2,000 seeds passed, with
89,435 entries in which a task waited. On a real cluster, 572 executions in five returned graphs, with failures, two killed workers and two
killed leaders, peaked at the limit of 3. A worker that is wrongly suspected can still be executing an attempt that has moved on.

## Result

`python -m benchmarks.reports`, once, on an idle 32-core machine, with four shards of one replica. The large history has 1.8 million copies of a
one-task run, from 900 Zipf-distributed users over 31 days. Times are medians (maximums) in ms, of 20 calls or 3 commands.

| Operation | 12 runs | 1.8 million runs |
|---|---|---|
| `list_usage()` | 1.5 (7.5) | 15 (19) |
| `list_usage` of about 30 days with random bounds | 1.2 (1.5) | 30 (37) |
| `caravel usage` | 910 (994) | 1,351 (1,648) |
| `explain_time`, 20 tasks | 4.4 (9.9) | 4.7 (7.9) |
| `explain_time`, 6,000 tasks | 95 (112) | 99 (140) |
| `caravel status`, 20 tasks | 750 (752) | 724 (733) |
| `caravel status`, 6,000 tasks | 838 (860) | 828 (897) |
| `explain_reuse`, 6,000 tasks (3 calls) | 65 (70) | 86 (92) |

A command's time is mostly Python's imports, here without cached bytecode for Caravel's own modules. The timed runs are newer than all the
copies, so the search for slot holders found none; its cost at peak load was not measured.

- With all 1.8 million runs in one file, a month's query took 16 ms of CPU time (21 at most), and the two tables 155 bytes and 24 µs per run.
  That was on a loaded machine.
- The migration of 450,000 runs took 0.33 to 0.39 s at startup. Counting them took 28 s without pauses, so expect a minute. Larger runs take longer.
- The accounting is not free: 0.32 µs per task on each replica, once, when the run ends. That is 1.9 ms for 6,000 tasks.
- 200 empty tasks took 26 ms without a limit, 74 ms with `max_concurrency=4` and 184 ms with 1: a log round per task and permit.

## Attempts that commit nothing

The record had only their total time, and a failure did not count the attempts that it stopped: four tasks of which one raised after 12 s showed 12 s instead of 48.
The total was spread over the run, queueing included, so a waiting run's report named the wrong user. The record now has each such attempt's start and duration.

| How to learn what a failure stops | Verdict |
|---|---|
| The workers report after the run's end | The history's totals for a past period would change. |
| The last heartbeats | They are up to 0.7 s old, omit short tasks and name no task. |
| The leader asks the owners before it logs a failure that may be final | Chosen. A cancellation already does that. It delays that failure by a round trip, and by at most 0.25 s. |

The query is shared by a run's failures, or a thousand failing tasks would each ask a thousand workers. A run that fails through a lost worker or output still omits its other attempts.
